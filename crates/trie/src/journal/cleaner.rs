//! Keeping the log short.
//!
//! A segment gets a new record at every fold, so the oldest records are those of the segments that change least. Copying
//! them to the end of the log lets its start be dropped.

use super::{Journal, ranking::sorted_lazily};
use crate::{
    Reach, Root, Shape, StoreError,
    interior::{PREFETCHED_TOGETHER, Pins},
    segment::Tail,
    storage::Access,
};
use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

/// The log may grow to this many times the size of its live records. A start reads all of it.
const GROWTH_MAX: u64 = 2;
/// A small log may grow by this much more, and a save may always copy this much.
const SLACK_BYTES: u64 = 64 << 10;
/// Finding the oldest records takes a pass over every segment, so this share of them is queued at once, or this many.
const QUEUED_SHARE: usize = 8;
const QUEUED_MIN: usize = 64;

#[derive(Default)]
pub struct Cleaner {
    /// The live records before `horizon`, oldest first. Some may have been removed since they were queued.
    queue: VecDeque<Queued>,
    horizon: u64,
}

struct Queued {
    record: u64,
    trie: u32,
    /// It leads to the segment for as long as the record is live, since appends only shorten a segment's prefix.
    prefix: Box<[u8]>,
}

impl Journal {
    /// `new_bytes` is how much the save has added to the log.
    pub(super) fn clean(&mut self, shapes: &[Shape], new_bytes: u64) -> Result<(), StoreError> {
        // Copying as much as the save has added keeps the log from growing, and spreads the work over many saves.
        let written_max = self.log.written_bytes() + new_bytes + SLACK_BYTES;
        let first_copy = self.log.next_record();
        while self.log.size_bytes() > GROWTH_MAX * self.usage.record_bytes + SLACK_BYTES
            && self.log.written_bytes() < written_max
            && self.cleaner.least_live() < first_copy
        {
            if let Some(oldest) = self.cleaner.pop(&self.saved, self.log.next_record()) {
                self.write_again(shapes, &oldest)?;
            }
            self.log.truncate(self.cleaner.least_live());
        }
        Ok(())
    }

    /// Copies about `bytes` of the oldest records forward. Returns whether the log then has no frame from before `first_kept`.
    pub(super) fn copy_forward(&mut self, shapes: &[Shape], first_kept: u64, bytes: u64) -> Result<bool, StoreError> {
        let written_max = self.log.written_bytes() + bytes;
        while self.cleaner.least_live() < first_kept && self.log.written_bytes() < written_max {
            if let Some(oldest) = self.cleaner.pop(&self.saved, self.log.next_record()) {
                self.write_again(shapes, &oldest)?;
            }
        }
        self.log.truncate(self.cleaner.least_live());
        Ok(self.cleaner.least_live() >= first_kept)
    }

    /// Gives the segment a new record, unless the queued one has been removed already.
    fn write_again(&mut self, shapes: &[Shape], queued: &Queued) -> Result<(), StoreError> {
        let (trie, pins) = (queued.trie as usize, Pins::default());
        let mut on_path = self.saved[trie].resident_path(&pins, &queued.prefix).filter_map(|tree| pins.stored(tree));
        let Some(segment) = on_path.find(|segment| segment.record.load(Relaxed) == queued.record) else {
            return Ok(());
        };
        // A clean tail has not changed since its record was written, and parking it takes no write.
        if segment.with_contents(|contents| matches!(contents.tail, Tail::Clean(_))) {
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
    fn least_live(&self) -> u64 {
        self.queue.front().map_or(self.horizon, |oldest| oldest.record)
    }

    /// Takes the oldest record.
    fn pop(&mut self, roots: &[Root], next_record: u64) -> Option<Queued> {
        if self.queue.is_empty() {
            let pins = Pins::default();
            let mut live = Vec::new();
            for (trie, root) in (0..).zip(roots) {
                let segments = root.nodes_unordered(&pins, |_| true).filter_map(|tree| pins.stored(tree));
                live.extend(segments.map(|segment| (segment.record.load(Relaxed), trie, segment)));
            }
            let count = (live.len() / QUEUED_SHARE).max(QUEUED_MIN);
            let mut oldest_first = sorted_lazily(live, count + 1, |&(record, ..)| record);
            let oldest = Vec::from_iter(oldest_first.by_ref().take(count));
            self.horizon = oldest_first.next().map_or(next_record, |(record, ..)| record);
            for (record, trie, segment) in oldest {
                self.queue.push_back(Queued { record, trie, prefix: segment.label().prefix.into() });
            }
        }
        if self.queue.len().is_multiple_of(PREFETCHED_TOGETHER) {
            let next = self.queue.iter().take(PREFETCHED_TOGETHER);
            Root::prefetch_each(Reach::Segment, next.map(|next| (&roots[next.trie as usize], &*next.prefix)));
        }
        self.queue.pop_front()
    }
}
