//! The changes that a draft has yet to apply.
//!
//! Statements run one at a time, and scan few of the tries that they change. So a change is only noted, and all are
//! applied at the end of the block, when the tries and their subtrees can be changed in parallel.

use crate::{Change, run::Edit};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use rayon::prelude::*;
use smallvec::SmallVec;
use std::{hash::BuildHasher, mem, ops::Range, sync::Arc};

/// A key. One of a usual length needs no allocation.
pub type KeyBytes = SmallVec<[u8; 72]>;

/// Sorting fewer changes takes less time than waking another thread.
const PARALLEL_SORT_MIN: usize = 8192;

/// A row's bytes, or `None` if it is deleted.
type Row = Option<Arc<[u8]>>;

/// What a series of changes comes to for one key.
#[derive(Debug, PartialEq)]
pub struct NetChange {
    pub key: KeyBytes,
    pub row: Row,
    /// Whether the trie has a row with this key. Knowing that it has none saves an insert from reading the base.
    pub existed: bool,
}

#[derive(Default)]
pub struct Waiting {
    /// The keys of the changes, one after another.
    keys: Vec<u8>,
    /// Oldest first, each with the place of its key.
    changes: Vec<(Range<usize>, Row)>,
    /// The position of each key's newest change, among those that came before the last look-up.
    newest: HashTable<u32>,
    hasher: RandomState,
    indexed: usize,
}

impl NetChange {
    /// A key's changes alternate between inserts and deletes, so the first one tells whether the key existed.
    pub fn first((key, row): Change) -> Self {
        Self::of(&key, row)
    }

    fn of(key: &[u8], row: Row) -> Self {
        Self { key: KeyBytes::from_slice(key), existed: row.is_none(), row }
    }

    pub fn edit(&self) -> Edit<'_, '_> {
        (&self.key, self.row.as_deref())
    }
}

impl Waiting {
    pub fn add(&mut self, key: &[u8], row: Row) {
        self.changes.push((self.keys.len()..self.keys.len() + key.len(), row));
        self.keys.extend_from_slice(key);
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    /// A copy of the changes after the first `count`.
    pub fn after(&self, count: usize) -> Self {
        let changes = &self.changes[count..];
        let start = changes.first().map_or(self.keys.len(), |(key, _)| key.start);
        let changes = changes.iter().map(|(key, row)| (key.start - start..key.end - start, row.clone())).collect();
        Self { keys: self.keys[start..].to_vec(), changes, ..Self::default() }
    }

    /// The last change under `key`.
    pub fn get(&mut self, key: &[u8]) -> Option<&Row> {
        let Self { keys, changes, newest, hasher, indexed } = self;
        let key_at = |position: &u32| &keys[changes[*position as usize].0.clone()];
        let hash_at = |position: &u32| hasher.hash_one(key_at(position));
        for position in mem::replace(indexed, changes.len()) as u32..changes.len() as u32 {
            newest.entry(hash_at(&position), |other| key_at(other) == key_at(&position), hash_at).insert(position);
        }
        let position = newest.find(hasher.hash_one(key), |position| key_at(position) == key)?;
        Some(&changes[*position as usize].1)
    }

    /// The net change under each key, sorted by key.
    pub fn take(&mut self) -> Vec<NetChange> {
        let Self { keys, mut changes, .. } = mem::take(self);
        let key_of = |(key, _): &(Range<usize>, Row)| &keys[key.clone()];
        // The sort is stable, so the changes to one key stay in their order.
        if changes.len() < PARALLEL_SORT_MIN {
            changes.sort_by_key(key_of);
        } else {
            changes.par_sort_by_key(key_of);
        }
        let first = |(key, row): (Range<usize>, Row)| NetChange::of(&keys[key], row);
        let mut changes = Vec::from_iter(changes.into_iter().map(first));
        changes.dedup_by(|later, first| {
            let is_same_key = later.key == first.key;
            if is_same_key {
                first.row = later.row.take();
            }
            is_same_key
        });
        changes.retain(|change| change.existed || change.row.is_some());
        changes
    }
}

#[test]
fn the_first_change_tells_whether_a_key_existed_and_the_last_what_it_holds() {
    let put = |key: u8, row: u8| (vec![key], Some(Arc::from([row])));
    let delete = |key: u8| (vec![key], None);
    let mut waiting = Waiting::default();
    for (key, row) in [put(3, 0), delete(1), put(1, 1), put(4, 0)] {
        waiting.add(&key, row);
    }
    assert_eq!(waiting.get(&[1]), Some(&put(1, 1).1));
    for (key, row) in [delete(2), delete(3), delete(4), put(4, 1)] {
        waiting.add(&key, row);
    }
    let net = |change, existed| NetChange { existed, ..NetChange::first(change) };
    assert_eq!(waiting.take(), [net(put(1, 1), true), net(delete(2), true), net(put(4, 1), false)]);
    assert_eq!(waiting.take(), []);
}
