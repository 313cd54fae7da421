//! The tables of the keys that sign most often.

use parking_lot::RwLock;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use troth_model::PublicKey;

/// Their tables take 7 MB.
const KEYS_MAX: usize = 80;
/// A table takes as long to make as two checks without one. So however many keys sign, tables add little to their cost.
const MISSES_PER_TABLE: usize = 32;

pub struct FrequentKeys<T> {
    tables: RwLock<BTreeMap<PublicKey, Arc<T>>>,
    misses: AtomicUsize,
}

impl<T> FrequentKeys<T> {
    pub const fn new() -> Self {
        Self { tables: RwLock::new(BTreeMap::new()), misses: AtomicUsize::new(0) }
    }

    pub fn get(&self, key: &PublicKey) -> Option<Arc<T>> {
        self.tables.read().get(key).cloned()
    }

    /// Call it for a good signature whose key has no table. The more often a key signs, the sooner it gets one.
    pub fn note_miss(&self, key: &PublicKey, make_table: impl FnOnce() -> Option<T>) {
        let misses = self.misses.fetch_add(1, Relaxed);
        let Some(table) = misses.is_multiple_of(MISSES_PER_TABLE).then(make_table).flatten() else { return };
        let mut tables = self.tables.write();
        if tables.len() == KEYS_MAX {
            let evicted = *tables.keys().nth(misses / MISSES_PER_TABLE % KEYS_MAX).expect("it has so many");
            tables.remove(&evicted);
        }
        tables.insert(*key, Arc::new(table));
    }
}

#[test]
fn few_tables_are_made_and_kept_and_a_frequent_key_mostly_has_its_own() {
    let (keys, mut made, mut hits) = (FrequentKeys::new(), 0, 0);
    for n in 0..100_000_u32 {
        let number = if n % 5 == 0 { 0 } else { n };
        let key = PublicKey(bytemuck::cast([number; 8]));
        match keys.get(&key) {
            Some(table) => hits += usize::from(*table == 0 && number == 0),
            None => keys.note_miss(&key, || Some(number).inspect(|_| made += 1)),
        }
    }
    assert_eq!(keys.tables.read().len(), KEYS_MAX);
    assert!(made <= 100_000 / MISSES_PER_TABLE && hits > 17_000, "{made} tables, {hits} hits");
}
