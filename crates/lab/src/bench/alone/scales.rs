//! A store that weighs what passes through it, so that a soak can say what the disk holds.

use parking_lot::Mutex;
use std::{collections::HashMap, hash::BuildHasher, sync::Arc};
use troth_model::{Era, system};
use troth_trie::{Load, Snapshot, Store, StoreError, Write, trie_in};

pub struct Scales {
    store: Arc<dyn Store>,
    tally: Mutex<Tally>,
}

#[derive(Clone, Copy, Default)]
pub struct Weights {
    /// Of all commits so far.
    pub committed: u64,
    /// Of the pages that the store holds now. A load has next to none of either kind.
    pub history: u64,
    /// With the other system tables.
    pub receipts: u64,
}

#[derive(Default)]
struct Tally {
    weights: Weights,
    /// By a hash of the address, since this grows with the receipts and counts as the database's memory.
    sizes: HashMap<u64, u64>,
}

impl Scales {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, tally: Mutex::default() }
    }

    pub fn weights(&self) -> Weights {
        self.tally.lock().weights
    }
}

impl Store for Scales {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        let system_tables = system::tables().len();
        let mut tally = self.tally.lock();
        let Tally { weights, sizes } = &mut *tally;
        for &(key, value) in writes {
            let size = value.map_or(0, |value| key.len() + value.len()) as u64;
            weights.committed += size;
            let weight = match trie_in(key) {
                Some(trie) if usize::from(trie.table.0) < system_tables => &mut weights.receipts,
                Some(trie) if trie.era == Era::History => &mut weights.history,
                _ => continue,
            };
            let page = sizes.hasher().hash_one(key);
            let before = if size == 0 { sizes.remove(&page) } else { sizes.insert(page, size) };
            *weight = *weight + size - before.unwrap_or(0);
        }
        drop(tally);
        self.store.commit(writes)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.store.snapshot()
    }

    fn load(&self) -> Result<Box<dyn Load + '_>, StoreError> {
        self.store.load()
    }
}
