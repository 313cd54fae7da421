//! Finding out, at every start and before the engine runs, whether this server has forgotten votes of its own.
//!
//! It asks its peers for their highest certificate, and for the newest thing that they saw it sign. A vote is journalled
//! before it is sent, so a server with an intact journal is never shown a newer one, and may vote at once. That matters:
//! if every restart meant silence, restarting all servers would stop the chain for good.
//!
//! A server that is shown a newer vote, or that has a snapshot and no journal, stays silent through the highest
//! certified view + 2. To vote in view v it needed a certificate for v - 1. Some honest signer of that is among those who
//! answer, and holds a certificate for v - 2 at least. `journal/rejoining.md` says what this does not cover.

use commonware_codec::{Decode, Encode};
use commonware_cryptography::{
    blake3::Digest,
    certificate::{Scheme as _, Verifier},
};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::{Participant, ordered::Quorum, sequence::U64};
use std::{collections::BTreeSet, time::Duration};
use tokio::sync::oneshot;

use super::{
    Scheme, VIEWS_KEPT,
    witness::{Signed, Step, Testimony, Vote, Witness},
};
use crate::{PeerKey, Runtime};

const ASK_EVERY: Duration = Duration::from_millis(100);

pub struct Rejoin {
    pub scheme: Scheme,
    /// It has read the journal.
    pub witness: Witness,
    pub faults: usize,
    /// The view of the snapshot that the state began from, or 0.
    pub snapshot_view: u64,
}

/// What the peers have proven so far. A question is an empty message, and its answer is a [`Testimony`].
struct Inquiry {
    answered: BTreeSet<Participant>,
    highest_view: u64,
    own: Step,
    decide: oneshot::Sender<u64>,
}

impl Rejoin {
    /// Once enough peers have answered, decides the last view to sit out. Answers them for as long as the server runs.
    pub async fn run(
        self,
        mut runtime: impl Runtime,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
        decide: oneshot::Sender<u64>,
    ) {
        let me = self.scheme.me().and_then(|me| me.signer()).expect("a server is in its committee");
        // Up to f peers were outside any one quorum and up to f lie. But up to f may never answer.
        let needed = (2 * self.faults + 1).min(self.scheme.participants().len() - 1 - self.faults);
        let mut inquiry = Some(Inquiry { answered: BTreeSet::new(), highest_view: 0, own: Step::default(), decide });
        let mut next_question = runtime.current();
        loop {
            if let Some(inquiry) = inquiry.take_if(|inquiry| inquiry.answered.len() >= needed) {
                let silent_through = self.silent_through(me, &inquiry);
                let _ = inquiry.decide.send(silent_through); // The server may be stopping.
            }
            let (peer, message) = tokio::select! {
                biased;
                () = runtime.sleep_until(next_question), if inquiry.is_some() => {
                    next_question = runtime.current() + ASK_EVERY;
                    to_peers.send(Recipients::All, Vec::<u8>::new(), true);
                    continue;
                }
                received = from_peers.recv() => match received {
                    Ok(received) => received,
                    Err(_) => return,
                },
            };
            let Some(number) = self.scheme.participants().index(&peer) else { continue };
            if message.is_empty() {
                to_peers.send(Recipients::One(peer), self.witness.testify(number).encode(), true);
            } else if let Some(inquiry) = inquiry.as_mut().filter(|inquiry| !inquiry.answered.contains(&number)) {
                let limit = self.scheme.certificate_codec_config();
                let Ok(testimony) = Testimony::decode_cfg(message, &(limit, limit, ())) else { continue };
                inquiry.answered.insert(number);
                inquiry.weigh(testimony, me, &self.scheme, &mut runtime);
            }
        }
    }

    fn silent_through(&self, me: Participant, &Inquiry { highest_view, own, .. }: &Inquiry) -> u64 {
        let (journalled_certificate, _, journalled_vote) = self.witness.testify(me);
        let has_forgotten = match journalled_vote {
            Some(journalled) => own > journalled.step(),
            // A sound journal has no vote either, if the server has never voted or the engine has pruned its old votes.
            // Silencing that server too could stop the chain for good.
            None => {
                let followed = journalled_certificate.map_or(0, |certificate| certificate.step().view);
                let last_view = own.view.max(self.snapshot_view);
                last_view > 0 && last_view + VIEWS_KEPT.get() >= followed
            }
        };
        if !has_forgotten {
            // Nobody needs a vote in an earlier round, and this covers any there that no peer remembers.
            return highest_view.saturating_sub(1);
        }
        let silent_through = own.view.max(highest_view + 2);
        tracing::info!(?own, silent_through, "this server may have forgotten votes, so it sits some out");
        silent_through
    }
}

/// Makes a decision outlast restarts, after which the peers may no longer remember its grounds. Returns the strictest yet.
pub async fn keep_decision(
    runtime: impl Runtime,
    partition: String,
    silent_through: u64,
) -> Result<u64, metadata::Error> {
    let (kept, key) = (Metadata::init(runtime, metadata::Config { partition, codec_config: () }).await?, U64::new(0));
    let silent_through = silent_through.max(kept.get(&key).copied().unwrap_or(0));
    kept.put_sync(key, silent_through).await?;
    Ok(silent_through)
}

impl Inquiry {
    /// Only signatures count, so a liar can keep nobody silent for longer than the truth would.
    fn weigh(
        &mut self,
        (highest, signed, vote): Testimony,
        me: Participant,
        scheme: &Scheme,
        random: &mut impl Runtime,
    ) {
        for certificate in
            highest.iter().chain(&signed).filter(|certificate| certificate.verify(random, scheme, &Sequential))
        {
            self.highest_view = self.highest_view.max(certificate.step().view);
            if certificate.signers().contains(&me) {
                self.own = self.own.max(certificate.step());
            }
        }
        let is_genuine = |vote: &Vote| match vote {
            Vote::Notarize(vote) => vote.verify(random, scheme, &Sequential),
            Vote::Nullify(vote) => vote.verify::<_, Digest>(random, scheme, &Sequential),
            Vote::Finalize(vote) => vote.verify(random, scheme, &Sequential),
        };
        if let Some(vote) = vote.filter(|vote| vote.signers() == [me]).filter(is_genuine) {
            self.own = self.own.max(vote.step());
        }
    }
}
