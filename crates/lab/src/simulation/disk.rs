//! What one machine keeps across a crash.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use troth_trie::{MemoryStore, Snapshot, Store, StoreError, Write};

use super::files::Files;

#[derive(Default)]
pub struct Disk {
    pub(super) state: Arc<StateStore>,
    /// The block log and the journal of votes.
    pub(super) log: Arc<Files>,
}

/// A store in memory that can be made to fail. A crash loses whatever was not committed to it.
#[derive(Default)]
pub struct StateStore {
    store: MemoryStore,
    full: AtomicBool,
}

impl Disk {
    /// See [`Files::after_crash`].
    pub(super) fn after_crash(&self, survives: impl FnMut() -> bool) -> Self {
        Self { state: self.state.copy(), log: Arc::new(self.log.after_crash(survives)) }
    }
}

impl StateStore {
    pub fn copy(&self) -> Arc<Self> {
        let (store, entries) = (MemoryStore::default(), self.store.entries());
        let writes: Vec<Write> = entries.iter().map(|(key, value)| (&**key, Some(&**value))).collect();
        store.commit(&writes).expect("memory does not fail");
        Arc::new(Self { store, full: false.into() })
    }

    pub fn set_full(&self, full: bool) {
        self.full.store(full, Ordering::Relaxed);
    }
}

impl Store for StateStore {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        if self.full.load(Ordering::Relaxed) {
            return Err(StoreError::Failed("no space left on the simulated disk".into()));
        }
        self.store.commit(writes)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.store.snapshot()
    }
}
