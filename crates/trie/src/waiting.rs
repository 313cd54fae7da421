//! The changes that a draft has yet to apply.
//!
//! Statements run one at a time, and read few of the tries that they change. So a change is only noted, and all are put
//! in order at the block's end, when the tries go side by side.

use crate::merge::Change;
use foldhash::HashMap;
use rayon::prelude::*;
use std::{mem, sync::Arc};

#[derive(Default)]
pub struct Waiting {
    /// Those that came before the last look-up.
    by_key: HashMap<Vec<u8>, Option<Arc<[u8]>>>,
    /// Those since, oldest first.
    noted: Vec<Change>,
}

impl Waiting {
    pub fn add(&mut self, change: Change) {
        self.noted.push(change);
    }

    /// The last change under `key`.
    pub fn get(&mut self, key: &[u8]) -> Option<&Option<Arc<[u8]>>> {
        self.by_key.extend(self.noted.drain(..));
        self.by_key.get(key)
    }

    /// The last change under each key, sorted by key.
    pub fn take(&mut self) -> Vec<Change> {
        let Self { by_key, noted } = mem::take(self);
        let mut newest_first = Vec::from_iter(noted.into_iter().rev().chain(by_key));
        newest_first.par_sort_by(|(one, _), (other, _)| one.cmp(other));
        newest_first.dedup_by(|(older, _), (newer, _)| older == newer);
        newest_first
    }
}

#[test]
fn the_last_change_under_a_key_counts_whether_or_not_a_look_up_came_between() {
    let (mut waiting, change) = (Waiting::default(), |key: u8, row: u8| (vec![key], Some(Arc::from([row]))));
    [change(3, 0), change(1, 0), change(1, 1), change(4, 0)].into_iter().for_each(|change| waiting.add(change));
    assert_eq!(waiting.get(&[1]), Some(&change(1, 1).1));
    [change(2, 0), (vec![3], None), change(2, 1)].into_iter().for_each(|change| waiting.add(change));
    assert_eq!(waiting.take(), [change(1, 1), change(2, 1), (vec![3], None), change(4, 0)]);
    assert_eq!(waiting.take(), []);
}
