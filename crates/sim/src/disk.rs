//! What one machine keeps across a crash.

use parking_lot::Mutex;
use std::sync::Arc;
use troth_node::{Step, VoteRecord};
use troth_trie::MemoryStore;

use super::files::Files;

#[derive(Default)]
pub struct Disk {
    pub(super) state: Arc<MemoryStore>,
    /// The block log and the journal of votes.
    pub(super) log: Arc<Files>,
    /// Writing it takes no time.
    pub(super) voted: Arc<Mutex<Voted>>,
}

/// What the folder `voted` holds.
#[derive(Clone, Copy, Default)]
pub struct Voted {
    pub record: VoteRecord,
    pub promise: Step,
    pub liars_max: Option<usize>,
    pub takeover: Option<u64>,
}

impl Voted {
    /// Ends any doubt and bound.
    pub fn record(&mut self, vote: Step) {
        (self.record, self.liars_max) = (VoteRecord::Last(vote), None);
    }
}

impl From<VoteRecord> for Voted {
    fn from(record: VoteRecord) -> Self {
        Self { record, ..Self::default() }
    }
}

impl Disk {
    /// See [`Files::after_crash`]. `seed` decides which of the state's unsynced sectors survive.
    pub(super) fn after_crash(&self, seed: u64, survives: impl FnMut() -> bool) -> Self {
        Self {
            state: Arc::new(self.state.after_power_loss(seed)),
            log: Arc::new(self.log.after_crash(survives)),
            voted: Arc::new(Mutex::new(*self.voted.lock())),
        }
    }

    /// The same disk, as a server finds it if an operator has vouched for a copy of it.
    pub fn vouched_for(self) -> Self {
        let mut voted = *self.voted.lock();
        if let VoteRecord::Last(vote) = voted.record {
            voted.takeover = voted.takeover.max(Some(vote.view));
        }
        Self { voted: Arc::new(Mutex::new(voted)), ..self }
    }

    /// The same disk, as a server finds it if it was restored by copying files, or if an operator has declared a restore.
    pub fn in_doubt(self) -> Self {
        let voted = Voted { record: VoteRecord::Doubtful, liars_max: None, ..*self.voted.lock() };
        Self { voted: Arc::new(Mutex::new(voted)), ..self }
    }
}
