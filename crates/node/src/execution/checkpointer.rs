//! Writes certified states to the store, several blocks at a time.
//!
//! No state is saved above the highest certificate, so a block that divides the executors is met again at the next start.
//! Blocks are acknowledged to the log whether or not their states are saved, and a start reads those back from the log.
//! To hold them back would stop each executor at another height, and no header would then get a quorum's signatures.
//!
//! Each state is saved with the certificate of its own header, or else of a later one. So a server that restarts needs only
//! blocks, and no quorum, to reach a state that it can serve to validators.

use commonware_runtime::Clock;
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{Notify, mpsc};
use troth_database::{Checkpoint, Database};
use troth_model::Height;

use super::make_headroom;
use crate::{
    Error, Limits,
    consensus::{UNSAVED_BLOCKS_MAX, has_room_for_batch},
    metrics::{SAVE_SECONDS, timed},
};

const LAST_SAVE_POLL: Duration = Duration::from_millis(2);

pub struct Checkpointer {
    database: Database,
    savable: Savable,
    executed: mpsc::UnboundedReceiver<Exact>,
    interval: Duration,
    limits: Limits,
}

/// The executor's end of the checkpointer.
pub struct Saving {
    database: Database,
    savable: Savable,
    executed: mpsc::UnboundedSender<Exact>,
    unsaved_bytes_max: usize,
}

/// The certifier's end of the checkpointer: the states that may be saved.
#[derive(Clone)]
pub struct Savable(Arc<(Mutex<Offers>, Notify)>);

struct Offers {
    /// The newest state whose own header has a certificate, and that certificate.
    certified: Option<(Checkpoint, Vec<u8>)>,
    /// A later one that has none, and a certificate above it. A server that replays hears only of the newest.
    overtaken: Option<(Checkpoint, Vec<u8>)>,
    /// The state that the server started from, if that has no certificate, as the network's first. It is kept until a save.
    bare: Option<Checkpoint>,
    /// That state with a certificate. It is saved again at once.
    urgent: Option<(Checkpoint, Vec<u8>)>,
    /// Of the newest state that has been offered, or that the server started from, and whether it had its certificate.
    offered: (Height, bool),
    saved: Height,
    is_saving: bool,
    /// Whether the epoch's last state has been offered. It is saved at once, and no other after it.
    is_last: bool,
    /// How many executed blocks the checkpointer has yet to acknowledge.
    unacknowledged: usize,
}

/// Saves after `interval`, or sooner once there are [`Limits::unsaved_bytes`]. `is_certified` says whether the last state was
/// saved with a certificate.
pub fn checkpointer(
    database: Database,
    is_certified: bool,
    interval: Duration,
    limits: Limits,
) -> (Saving, Savable, Checkpointer) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let unsaved_bytes_max = limits.unsaved_bytes.saturating_mul(2);
    let saved = database.checkpoint().height();
    let offered = (saved, is_certified);
    let bare = (!is_certified).then(|| database.checkpoint());
    let offers = Offers {
        certified: None,
        overtaken: None,
        bare,
        urgent: None,
        offered,
        saved,
        is_saving: false,
        is_last: false,
        unacknowledged: 0,
    };
    let savable = Savable(Arc::new((offers.into(), Notify::new())));
    (
        Saving { database: database.clone(), savable: savable.clone(), executed: sender, unsaved_bytes_max },
        savable.clone(),
        Checkpointer { database, savable, executed: receiver, interval, limits },
    )
}

impl Saving {
    /// The log must keep every block from this one on.
    pub fn saved(&self) -> Height {
        self.savable.0.0.lock().saved
    }

    /// Whether the log delivers no further batch of blocks until a save has ended.
    pub fn holds_up_log(&self) -> bool {
        !has_room_for_batch(self.savable.0.0.lock().unacknowledged)
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.database.checkpoint()
    }

    /// Has a block that has been executed acknowledged. Waits if the disk is too far behind.
    ///
    /// It never waits for a certificate, which may lack this very server's next signature. The store bounds the memory of
    /// what is unsaved by itself, and the window lets no further block have transactions.
    pub async fn then_acknowledge(&self, block: Exact, clock: &impl Clock) {
        self.savable.0.0.lock().unacknowledged += 1;
        let _ = self.executed.send(block); // A checkpointer that has failed is already stopping the server.
        while self.database.unsaved_bytes() > self.unsaved_bytes_max && self.savable.has_work() {
            clock.sleep(Duration::from_millis(10)).await;
        }
    }
}

impl Savable {
    /// A quorum has signed a header at `height`, and this server could serve validators again with that certificate.
    pub fn note_certificate(&self, height: Height, certificate: &[u8]) {
        let (mut offers, offered) = (self.0.0.lock(), &self.0.1);
        if let Some(bare) = offers.bare.take_if(|bare| bare.height() <= height) {
            offers.urgent = Some((bare, certificate.into()));
            offered.notify_one();
        }
    }

    /// A quorum has signed this state's header.
    pub fn offer_certified(&self, checkpoint: &Checkpoint, certificate: &[u8]) {
        self.offer((checkpoint.height(), true), |offers| {
            (offers.certified, offers.overtaken) = (Some((checkpoint.clone(), certificate.into())), None);
        });
    }

    /// A quorum has signed a header above this state's.
    pub fn offer_overtaken(&self, checkpoint: &Checkpoint, certificate: &[u8]) {
        self.offer((checkpoint.height(), false), |offers| {
            offers.overtaken = Some((checkpoint.clone(), certificate.into()))
        });
    }

    /// Returns once the epoch's last state is durable, with its own certificate. If the save fails, the server stops.
    pub async fn save_last(&self, checkpoint: &Checkpoint, certificate: &[u8], clock: &impl Clock) {
        {
            let offers = &mut *self.0.0.lock();
            (offers.certified, offers.overtaken, offers.bare, offers.urgent) = (None, None, None, None);
            (offers.certified, offers.is_last) = (Some((checkpoint.clone(), certificate.into())), true);
        }
        self.0.1.notify_one();
        while self.has_work() {
            clock.sleep(LAST_SAVE_POLL).await;
        }
    }

    fn is_last_due(&self) -> bool {
        let offers = self.0.0.lock();
        offers.is_last && offers.certified.is_some()
    }

    fn offer(&self, offer: (Height, bool), keep: impl FnOnce(&mut Offers)) {
        let (mut offers, offered) = (self.0.0.lock(), &self.0.1);
        if offer > offers.offered {
            offers.offered = offer;
            keep(&mut offers);
            offered.notify_one();
        }
    }

    fn has_work(&self) -> bool {
        let offers = self.0.0.lock();
        offers.is_saving || offers.urgent.is_some() || offers.certified.is_some() || offers.overtaken.is_some()
    }

    fn is_urgent(&self) -> bool {
        self.0.0.lock().urgent.is_some()
    }

    /// Also says whether the save is an `urgent` one.
    fn begin_save(&self) -> Option<(Checkpoint, Vec<u8>, bool)> {
        let mut offers = self.0.0.lock();
        let is_urgent = offers.urgent.is_some();
        let checkpoint = offers.urgent.take().or_else(|| offers.certified.take()).or_else(|| offers.overtaken.take());
        offers.is_saving = checkpoint.is_some();
        offers.bare.take_if(|_| checkpoint.is_some());
        checkpoint.map(|(checkpoint, certificate)| (checkpoint, certificate, is_urgent))
    }

    fn end_save(&self, height: Height) {
        let mut offers = self.0.0.lock();
        (offers.saved, offers.is_saving) = (height, false);
    }
}

impl Checkpointer {
    /// Blocks its thread while it saves.
    pub async fn run(mut self, clock: impl Clock) -> Result<(), Error> {
        loop {
            let (mut blocks, mut due) = (Vec::new(), None);
            // Half the log's allowance, so that execution goes on during the save.
            while blocks.len() < UNSAVED_BLOCKS_MAX.get() / 2
                && !self.savable.is_urgent()
                && !self.savable.is_last_due()
            {
                let has_work = self.savable.has_work();
                if has_work && self.database.unsaved_bytes() >= self.limits.unsaved_bytes {
                    break;
                }
                if has_work || !blocks.is_empty() {
                    due.get_or_insert_with(|| clock.current() + self.interval);
                }
                tokio::select! {
                    biased;
                    block = self.executed.recv() => match block {
                        Some(block) => blocks.push(block),
                        None => return Ok(()),
                    },
                    () = self.savable.0.1.notified() => {}
                    () = async { clock.sleep_until(due.expect("the branch is enabled")).await }, if due.is_some() => break,
                }
            }
            blocks.extend(std::iter::from_fn(|| self.executed.try_recv().ok()));
            make_headroom(&self.database, &self.limits);
            if let Some((checkpoint, certificate, is_urgent)) = self.savable.begin_save() {
                let height = checkpoint.height();
                match timed(&SAVE_SECONDS, async { self.database.save_checkpoint(checkpoint, &certificate) }).await {
                    // That state is on the disk already. The next save fails in the same way, and stops the server.
                    Err(failure) if is_urgent => tracing::warn!("a certificate could not be saved: {failure}"),
                    saved => drop(saved?),
                }
                self.savable.end_save(height);
                tracing::debug!(%height, blocks = blocks.len(), "saved");
            }
            self.savable.0.0.lock().unacknowledged -= blocks.len();
            blocks.into_iter().for_each(Exact::acknowledge);
        }
    }
}
