//! The changes that a draft has yet to apply.
//!
//! Statements run one at a time, and scan few of the tries that they change. So a change is only noted, and all are
//! applied at the end of the block, when the tries and their subtrees can be changed in parallel.

use crate::{Change, run::Edit};
use foldhash::HashMap;
use rayon::prelude::*;
use std::{mem, sync::Arc};

/// A row's bytes, or `None` if it is deleted.
type Row = Option<Arc<[u8]>>;

/// What a series of changes comes to for one key.
#[derive(Debug, PartialEq)]
pub struct NetChange {
    pub key: Vec<u8>,
    pub row: Row,
    /// Whether the trie has a row with this key. Knowing that it has none saves an insert from reading the base.
    pub existed: bool,
}

#[derive(Default)]
pub struct Waiting {
    /// The changes that came before the last look-up: the newest row of each key, and whether the key existed.
    by_key: HashMap<Vec<u8>, (Row, bool)>,
    /// The changes since then, oldest first.
    noted: Vec<Change>,
}

impl NetChange {
    /// A key's changes alternate between inserts and deletes, so the first one tells whether the key existed.
    pub fn first((key, row): Change) -> Self {
        Self { key, existed: row.is_none(), row }
    }

    pub fn edit(&self) -> Edit<'_, '_> {
        (&self.key, self.row.as_deref())
    }
}

impl Waiting {
    pub fn add(&mut self, change: Change) {
        self.noted.push(change);
    }

    /// The last change under `key`.
    pub fn get(&mut self, key: &[u8]) -> Option<&Row> {
        for NetChange { key, row, existed } in self.noted.drain(..).map(NetChange::first) {
            self.by_key.entry(key).or_insert((None, existed)).0 = row;
        }
        self.by_key.get(key).map(|(row, _)| row)
    }

    /// The net change under each key, sorted by key.
    pub fn take(&mut self) -> Vec<NetChange> {
        let Self { by_key, noted } = mem::take(self);
        let earlier = by_key.into_iter().map(|(key, (row, existed))| NetChange { key, row, existed });
        let mut changes = Vec::from_iter(earlier.chain(noted.into_iter().map(NetChange::first)));
        // The sort is stable, so the changes to one key stay in their order.
        changes.par_sort_by(|one, other| one.key.cmp(&other.key));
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
    for change in [put(3, 0), delete(1), put(1, 1), put(4, 0)] {
        waiting.add(change);
    }
    assert_eq!(waiting.get(&[1]), Some(&put(1, 1).1));
    for change in [delete(2), delete(3), delete(4), put(4, 1)] {
        waiting.add(change);
    }
    let net = |(key, row), existed| NetChange { key, row, existed };
    assert_eq!(waiting.take(), [net(put(1, 1), true), net(delete(2), true), net(put(4, 1), false)]);
    assert_eq!(waiting.take(), []);
}
