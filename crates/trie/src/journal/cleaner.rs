//! Keeping the log short and memory within its budget. Both are done by writing the oldest records again.
//!
//! A segment gets a new record at every fold, so the oldest records are those of the segments that change least. Copying
//! them to the end of the log lets its start be dropped. When memory is short, the oldest of those that hold some give it up.

use super::Journal;
use crate::{
    Root, Shape, StoreError,
    segment::{Contents, Segment, Spill, Tail},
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
/// Enough tails to fill blocks well.
const SPILLED_TOGETHER_MAX: usize = 256;

#[derive(Default)]
pub struct Cleaner {
    all: OldestRecords,
    /// Only the segments that have a tail or a patch in memory.
    resident: OldestRecords,
    resident_bytes_max: Option<u64>,
}

#[derive(Default)]
struct OldestRecords {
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
    /// Parks tails and patches once they take this much, even if the budget has room for more.
    pub fn limit_resident_bytes(&mut self, bytes: u64) {
        self.cleaner.resident_bytes_max = Some(bytes);
    }

    /// `new_bytes` is how much the save has added to the log.
    pub(super) fn clean(&mut self, shapes: &[Shape], new_bytes: u64) -> Result<(), StoreError> {
        let written_before = self.log.written_bytes();
        while self.excess_bytes() > 0 && self.evict_some(shapes)? {}

        // Copying as much as the save has added keeps the log from growing, and spreads the work over many saves.
        let written_max =
            self.log.written_bytes() + (self.log.written_bytes() - written_before) + new_bytes + SLACK_BYTES;
        let first_copy = self.log.next_record();
        while self.log.size_bytes() > GROWTH_MAX * self.usage.record_bytes + SLACK_BYTES
            && self.log.written_bytes() < written_max
            && self.cleaner.all.least_live() < first_copy
        {
            if let Some(oldest) = self.cleaner.all.pop(&self.saved, self.log.next_record(), |_| true) {
                // A clean tail has not changed since its record was written, and parking it takes no write.
                self.write_again(shapes, &oldest, |contents| matches!(contents.tail, Tail::Clean(_)))?;
            }
            self.log.truncate(self.cleaner.all.least_live());
        }
        Ok(())
    }

    /// How much memory tails and patches should give up.
    fn excess_bytes(&self) -> u64 {
        let room = self.storage.budget.index_bytes().saturating_sub(self.usage.fixed_bytes);
        self.usage.resident_bytes.saturating_sub(room.min(self.cleaner.resident_bytes_max.unwrap_or(u64::MAX)))
    }

    /// Spills or parks the segments with the oldest records. Returns false if none holds any memory.
    ///
    /// A patch is small, and parking it rewrites the base. So it outlasts its tail, until the segment's turn comes again.
    fn evict_some(&mut self, shapes: &[Shape]) -> Result<bool, StoreError> {
        let holds_memory = |segment: &Segment| segment.with_contents(Contents::resident_bytes) > 0;
        let mut spill = Spill::default();
        let mut evicted = Vec::new();
        while self.excess_bytes() > 0 && evicted.len() < SPILLED_TOGETHER_MAX {
            // A new queue would have the segments of this round again.
            if !evicted.is_empty() && self.cleaner.resident.queue.is_empty() {
                break;
            }
            let Some(oldest) = self.cleaner.resident.pop(&self.saved, self.log.next_record(), holds_memory) else {
                return Ok(false);
            };
            let trie = oldest.trie as usize;
            let Some(segment) = self.saved[trie].find_record(&oldest.prefix, oldest.record) else { continue };
            self.usage.subtract(segment);
            if !spill.try_add(&shapes[trie], segment)? {
                segment.park(Access { shape: &shapes[trie], storage: &self.storage })?;
            }
            evicted.push((oldest, segment.clone()));
        }
        let file = &self.storage.file;
        spill.finish(|bytes| file.write(bytes))?;
        for (queued, segment) in evicted {
            self.usage.add(&segment);
            self.log.remove(file, queued.record)?;
            self.log.put(file, queued.trie, &segment)?;
        }
        Ok(true)
    }

    /// Gives the segment a new record, unless the queued one has been removed already.
    fn write_again(
        &mut self,
        shapes: &[Shape],
        queued: &Queued,
        should_park: impl FnOnce(&Contents) -> bool,
    ) -> Result<(), StoreError> {
        let trie = queued.trie as usize;
        let Some(segment) = self.saved[trie].find_record(&queued.prefix, queued.record) else { return Ok(()) };
        if segment.with_contents(should_park) {
            self.usage.subtract(segment);
            segment.park(Access { shape: &shapes[trie], storage: &self.storage })?;
            self.usage.add(segment);
        }
        self.log.remove(&self.storage.file, queued.record)?;
        self.log.put(&self.storage.file, queued.trie, segment)
    }
}

impl OldestRecords {
    /// No live record that was wanted has a lesser number.
    fn least_live(&self) -> u64 {
        self.queue.front().map_or(self.horizon, |oldest| oldest.record)
    }

    /// Takes the oldest record among the segments that are `wanted`.
    fn pop(&mut self, roots: &[Root], next_record: u64, wanted: impl Fn(&Segment) -> bool) -> Option<Queued> {
        if self.queue.is_empty() {
            let mut live = Vec::new();
            for (trie, root) in (0..).zip(roots) {
                let segments = root.segments().filter(|segment| wanted(segment));
                live.extend(segments.map(|segment| (segment.record.load(Relaxed), trie, segment)));
            }
            live.sort_unstable_by_key(|&(record, ..)| record);
            let (oldest, others) = live.split_at((live.len() / QUEUED_SHARE).max(QUEUED_MIN).min(live.len()));
            self.horizon = others.first().map_or(next_record, |&(record, ..)| record);
            for &(record, trie, segment) in oldest {
                self.queue.push_back(Queued { record, trie, prefix: segment.label().prefix.into() });
            }
        }
        self.queue.pop_front()
    }
}
