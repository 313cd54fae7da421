//! The file's free blocks. The list is never saved: recovery works it out from the extents that are in use.

use crate::StoreError;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// One part in so many of the file may be left in gaps that are too short for a run.
const GAPS_SHARE: u32 = 16;

/// Maximal gaps between extents. The last gap reaches the greatest block number, so the file grows only when no other fits.
#[derive(Default)]
pub struct FreeSpace {
    /// The end of each gap, by its start.
    ends: BTreeMap<u32, u32>,
    /// The length and the start of each gap.
    by_length: BTreeSet<(u32, u32)>,
    free_blocks: u32,
}

impl FreeSpace {
    pub fn after(first: u32) -> Self {
        let mut free = Self::default();
        free.insert(first..u32::MAX);
        free
    }

    /// Every block from `first` on that is not in `used`, which is sorted.
    pub fn around(mut first: u32, used: impl IntoIterator<Item = Range<u32>>) -> Result<Self, StoreError> {
        let mut free = Self::default();
        for blocks in used {
            if blocks.start < first {
                return Err(StoreError::Damaged(format!("block {} is used twice", blocks.start)));
            }
            free.insert(first..blocks.start);
            first = blocks.end;
        }
        free.insert(first..u32::MAX);
        Ok(free)
    }

    /// Takes `count` blocks from the smallest gap that has them, and returns the first.
    pub fn take(&mut self, count: u32) -> Result<u32, StoreError> {
        let Some(&(length, start)) = self.by_length.range((count, 0)..).next() else {
            return Err(StoreError::Full("its file has reached the largest size, 16 TiB".into()));
        };
        self.remove(start..start + length);
        self.insert(start + count..start + length);
        Ok(start)
    }

    /// Takes at least `least` blocks in a row, and up to `wanted`. The file grows for the sake of a longer run only while
    /// its gaps are a small part of it.
    pub fn take_run(&mut self, least: u32, wanted: u32) -> Result<Range<u32>, StoreError> {
        let file_blocks = self.ends.last_key_value().map_or(u32::MAX, |(&start, _)| start);
        let gaps_blocks = self.free_blocks.saturating_sub(u32::MAX - file_blocks);
        let longest_gap = self.by_length.iter().rfind(|&&(_, start)| start != file_blocks);
        let count = match longest_gap {
            Some(&(length, _)) if gaps_blocks > file_blocks / GAPS_SHARE => wanted.min(length).max(least),
            _ => wanted.max(least),
        };
        self.take(count).map(|first| first..first + count)
    }

    pub fn give_back(&mut self, mut blocks: Range<u32>) {
        if let Some((&start, &end)) = self.ends.range(..blocks.start).next_back()
            && end == blocks.start
        {
            self.remove(start..end);
            blocks.start = start;
        }
        if let Some(&end) = self.ends.get(&blocks.end) {
            self.remove(blocks.end..end);
            blocks.end = end;
        }
        self.insert(blocks);
    }

    fn insert(&mut self, gap: Range<u32>) {
        if !gap.is_empty() {
            self.free_blocks += gap.end - gap.start;
            self.ends.insert(gap.start, gap.end);
            self.by_length.insert((gap.end - gap.start, gap.start));
        }
    }

    fn remove(&mut self, gap: Range<u32>) {
        self.free_blocks -= gap.end - gap.start;
        self.ends.remove(&gap.start);
        self.by_length.remove(&(gap.end - gap.start, gap.start));
    }
}

#[test]
fn neighbouring_gaps_join_and_the_smallest_that_fits_is_taken() {
    let mut free = FreeSpace::around(2, [2..10, 12..20, 20..22]).unwrap();
    assert_eq!(free.take(3), Ok(22));
    assert_eq!(free.take(1), Ok(10));
    free.give_back(12..20);
    free.give_back(10..11);
    assert_eq!(free.take(10), Ok(10));
    assert!(FreeSpace::around(2, [2..10, 9..12]).is_err());
}

#[test]
fn a_run_grows_the_file_only_while_its_gaps_are_few() {
    let mut free = FreeSpace::around(2, [2..10, 13..100]).unwrap();
    assert_eq!(free.take_run(1, 8), Ok(100..108));
    free.give_back(20..25);
    assert_eq!(free.take_run(6, 8), Ok(108..114));
    assert_eq!(free.take_run(1, 8), Ok(20..25));
    assert_eq!(free.take_run(1, 2), Ok(10..12));
}
