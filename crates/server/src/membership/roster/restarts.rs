//! What a roster does about restarts, beyond following their proofs as it does any epoch's.

use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::time::timeout;
use troth_client::Call;
use troth_model::{EpochProof, Hash, Reply};

use super::Roster;
use crate::Error;

/// How long a server has to send each batch of its proofs.
const PROOFS_WAIT: Duration = Duration::from_secs(10);

impl Roster {
    /// The newest epoch that `network.json` proves. The operator has accepted every restart before it.
    pub fn file_epoch(&self) -> u64 {
        self.known.borrow().file_epoch
    }

    /// Forgets the ends of `epoch` and all later ones, if each is a restart. Those change no committee, so the same validators can
    /// restart once more from before them.
    pub fn forget_restarts_from(&self, epoch: u64) {
        if self.trust().proofs().iter().skip(epoch as usize).all(|proof| proof.header.is_restart()) {
            self.forget_epochs_after(epoch);
        }
    }

    /// Takes the history with this `name` from any server that proves it from the genesis on, whatever epochs that gives up.
    pub(super) async fn accept_restart(&self, name: Hash) -> Result<(), Error> {
        let servers = self.everyone()?;
        let ask = async |server| {
            let mut theirs = self.trust().as_of(0);
            while theirs.history().name != name {
                let call = Call::new(server, format!("/v1/epochs?after={}", theirs.epoch()), Vec::new());
                let sent = servers.send(Call { bytes_max: Reply::EPOCHS_BYTES_MAX, ..call });
                let reply = timeout(PROOFS_WAIT, sent).await.ok()?.ok()?;
                let later = theirs.follow(&EpochProof::decode_all(&reply.body).ok()?).ok()?;
                if later.epoch() == theirs.epoch()
                    || EpochProof::encode_all(later.proofs()).len() > EpochProof::ALL_BYTES_MAX
                {
                    return None;
                }
                theirs = later;
            }
            // Only a restart explains that they part from the known proofs. Retired keys could have signed any other end.
            let own = self.trust();
            let mut ends = own.proofs().iter().zip(theirs.proofs().iter()).map(|(a, b)| (&a.header, &b.header));
            let is_explained = ends.find(|(a, b)| a != b).is_none_or(|(a, b)| a.is_restart() || b.is_restart());
            is_explained.then_some(theirs)
        };
        // An earlier name of the known way must not bring back the committees that have been retired since.
        let own = self.trust();
        if name == own.id() || own.proofs().iter().any(|proof| proof.header.next_committee == name) {
            return Ok(());
        }
        let mut replies = FuturesUnordered::from_iter((0..servers.urls().len()).map(ask));
        while let Some(reply) = replies.next().await {
            if let Some(theirs) = reply {
                self.update(|known| {
                    known.change_history(theirs.into());
                    true
                });
                return Ok(());
            }
        }
        Err(Error::UnknownHistory(name))
    }
}
