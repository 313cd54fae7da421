//! What one machine keeps across a crash.

use parking_lot::Mutex;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc};
use troth_node::{Step, VoteRecord};
use troth_server::platform::LOG;
use troth_trie::MemoryStore;

use super::files::Files;

#[derive(Default)]
pub struct Disk {
    pub(super) state: Arc<MemoryStore>,
    /// The block log and the journal of votes.
    pub(super) log: Arc<Files>,
    /// Writing it takes no time.
    pub(super) voted: Arc<Mutex<Voted>>,
    /// What else its process has written, such as `servers.json`. A folder has no contents.
    pub(super) other_files: Arc<Mutex<BTreeMap<PathBuf, Option<Vec<u8>>>>>,
}

/// What the folder `voted` holds.
#[derive(Clone, Copy, Default)]
pub struct Voted {
    pub record: VoteRecord,
    pub promise: Step,
    pub liars_max: Option<usize>,
    pub incarnation: Option<u64>,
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
    /// As the founding leaves it.
    pub(super) fn first(state: &MemoryStore) -> Self {
        Self {
            state: Arc::new(state.after_power_loss(0)),
            log: Arc::default(),
            voted: Arc::new(Voted::from(VoteRecord::Last(Step::default())).into()),
            other_files: Arc::new(BTreeMap::from([(LOG.into(), None)]).into()),
        }
    }

    /// The same disk, and not a copy of it.
    pub(super) fn share(&self) -> Self {
        let Self { state, log, voted, other_files } = self;
        Self { state: state.clone(), log: log.clone(), voted: voted.clone(), other_files: other_files.clone() }
    }

    /// See [`Files::after_crash`]. `seed` decides which of the state's unsynced sectors survive.
    pub(super) fn after_crash(&self, seed: u64, survives: impl FnMut() -> bool) -> Self {
        Self {
            state: Arc::new(self.state.after_power_loss(seed)),
            log: Arc::new(self.log.after_crash(survives)),
            voted: Arc::new(Mutex::new(*self.voted.lock())),
            other_files: Arc::new(Mutex::new(self.other_files.lock().clone())),
        }
    }

    /// The same disk, as a server finds it if an operator has vouched for a copy of it.
    pub fn vouched_for(self) -> Self {
        let mut voted = *self.voted.lock();
        if let VoteRecord::Last(vote) = voted.record {
            voted.incarnation = voted.incarnation.max(Some(vote.view));
        }
        Self { voted: Arc::new(Mutex::new(voted)), ..self }
    }

    /// The same disk, as a server finds it if it was restored by copying files, or if an operator has declared a restore.
    pub fn in_doubt(self) -> Self {
        let voted = Voted { record: VoteRecord::Doubtful, liars_max: None, ..*self.voted.lock() };
        Self { voted: Arc::new(Mutex::new(voted)), ..self }
    }
}
