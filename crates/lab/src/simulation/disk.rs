//! A store in memory that can be made to fail.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use troth_trie::{MemoryStore, Snapshot, Store, StoreError, Write};

#[derive(Default)]
pub struct Disk {
    store: MemoryStore,
    full: AtomicBool,
}

impl Disk {
    pub fn copy_of(original: &MemoryStore) -> Self {
        let (disk, entries) = (Self::default(), original.entries());
        let writes: Vec<Write> = entries.iter().map(|(key, value)| (&**key, Some(&**value))).collect();
        disk.commit(&writes).expect("a new disk has room");
        disk
    }

    pub fn set_full(&self, full: bool) {
        self.full.store(full, Ordering::Relaxed);
    }
}

impl Store for Disk {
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
