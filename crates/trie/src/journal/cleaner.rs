//! Keeping the log short and memory within its budget. Both are done by writing the oldest records again.
//!
//! A segment gets a new record at every fold, so the oldest records are those of the segments that change least. Copying
//! them to the end of the log lets its start be dropped. When memory is short, the same segments are parked on the way.

use super::Journal;
use crate::{
    Root, Shape, StoreError,
    segment::{Segment, Tail},
    storage::Access,
};
use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

/// The log may grow to this many times the size of its live records. A start reads all of it.
const GROWTH_MAX: u64 = 2;
/// A small log may grow by this much more, and a save may always copy this much.
const SLACK_BYTES: u64 = 64 << 10;
/// Finding the oldest records takes a pass over every segment, so this share of them is queued at once.
const QUEUED_SHARE: usize = 8;

#[derive(Default)]
pub struct Cleaner {
    /// Every live record before `horizon`, oldest first. Some may have been removed since they were queued.
    queue: VecDeque<Queued>,
    horizon: u64,
    resident_bytes_max: Option<u64>,
}

struct Queued {
    record: u64,
    trie: u32,
    /// It leads to the segment for as long as the record is live, since appends only shorten a segment's prefix.
    prefix: Box<[u8]>,
}

impl Journal {
    /// Parks tails and patches once they take this much, even if the budget has room for more. Tests need it: a budget
    /// that is sure to hold a small trie's crown holds its tails too.
    pub fn limit_resident_bytes(&mut self, bytes: u64) {
        self.cleaner.resident_bytes_max = Some(bytes);
    }

    /// Copies at most about as many bytes as the save has written, unless memory is over its budget.
    pub(super) fn clean(&mut self, shapes: &[Shape], new_bytes: u64) -> Result<(), StoreError> {
        let written_max = self.log.written_bytes() + new_bytes + SLACK_BYTES;
        let first_copy = self.log.next_record();
        loop {
            let is_over_budget = self.usage.is_over(self.storage.budget)
                || self.cleaner.resident_bytes_max.is_some_and(|most| self.usage.resident_bytes > most);
            let is_too_long = self.log.size_bytes() > GROWTH_MAX * self.usage.record_bytes + SLACK_BYTES;
            if !is_over_budget && (!is_too_long || self.log.written_bytes() >= written_max) {
                return Ok(());
            }
            if self.cleaner.queue.is_empty() {
                self.cleaner.refill(&self.saved, self.log.next_record());
            }
            let oldest = self.cleaner.queue.pop_front_if(|oldest| oldest.record < first_copy);
            if let Some(oldest) = &oldest {
                self.copy_forward(shapes, oldest, is_over_budget)?;
            }
            self.log.truncate(self.cleaner.oldest_live());
            if oldest.is_none() {
                return Ok(());
            }
        }
    }

    fn copy_forward(&mut self, shapes: &[Shape], queued: &Queued, is_over_budget: bool) -> Result<(), StoreError> {
        let trie = queued.trie as usize;
        let found = self.saved[trie].descend(&queued.prefix);
        let Some(segment) = found.filter(|segment| segment.record.load(Relaxed) == queued.record) else {
            return Ok(());
        };
        // A clean tail has not changed since its record was written, and parking it takes no write.
        if is_over_budget || segment.with_contents(|contents| matches!(contents.tail, Tail::Clean(_))) {
            self.usage.subtract(segment);
            segment.park(Access { shape: &shapes[trie], storage: &self.storage })?;
            self.usage.add(segment);
        }
        self.log.remove(&self.storage.file, queued.record)?;
        self.log.put(&self.storage.file, queued.trie, segment)
    }
}

impl Cleaner {
    /// No live record has a lesser number.
    fn oldest_live(&self) -> u64 {
        self.queue.front().map_or(self.horizon, |oldest| oldest.record)
    }

    fn refill(&mut self, roots: &[Root], next_record: u64) {
        let mut live = Vec::new();
        for (trie, root) in (0..).zip(roots) {
            live.extend(root.segments().map(|segment| (segment.record.load(Relaxed), trie, segment)));
        }
        live.sort_unstable_by_key(|&(record, ..)| record);
        let (oldest, others) = live.split_at(live.len().div_ceil(QUEUED_SHARE));
        self.horizon = others.first().map_or(next_record, |&(record, ..)| record);
        let queue = |&(record, trie, segment): &(u64, u32, &Segment)| Queued {
            record,
            trie,
            prefix: segment.label().prefix.into(),
        };
        self.queue.extend(oldest.iter().map(queue));
    }
}
