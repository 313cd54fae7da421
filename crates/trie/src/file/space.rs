//! The file's free space, as ranges of bytes. The list is never saved: recovery works it out from the extents that are in use.
//!
//! Only whole blocks are handed out. A gap may also begin or end within a block, which is used again once all of it is free.

use super::BLOCK_BYTES;
use crate::StoreError;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A pointer has 32 bits for a block's number.
const FILE_BYTES_MAX: u64 = u32::MAX as u64 * BLOCK;
/// One part in so many of the file may be left in gaps that are too short for a run.
const GAPS_SHARE: u64 = 16;
const LONG_RUN_BLOCKS_MIN: u32 = 16;

/// Maximal gaps between extents. The last gap reaches the greatest size of a file, so the file grows only when no other fits.
#[derive(Default)]
pub struct FreeSpace {
    /// The end of each gap, by its start.
    ends: BTreeMap<u64, u64>,
    /// The number of whole blocks and the start of each gap that has any.
    by_blocks: BTreeSet<(u32, u64)>,
    free_blocks: u64,
}

/// The whole blocks within a range of bytes, as a range of bytes. It may be empty.
pub fn whole_blocks(bytes: &Range<u64>) -> Range<u64> {
    let start = bytes.start.next_multiple_of(BLOCK);
    start..(bytes.end / BLOCK * BLOCK).max(start)
}

fn blocks_in(bytes: &Range<u64>) -> u32 {
    let whole = whole_blocks(bytes);
    ((whole.end - whole.start) / BLOCK) as u32
}

impl FreeSpace {
    pub fn after(first: u64) -> Self {
        let mut free = Self::default();
        free.insert(first..FILE_BYTES_MAX);
        free
    }

    /// Every byte from `first` on that is not in `used`, which is sorted.
    pub fn around(mut first: u64, used: impl IntoIterator<Item = Range<u64>>) -> Result<Self, StoreError> {
        let mut free = Self::default();
        for bytes in used {
            if bytes.start < first {
                return Err(StoreError::Damaged(format!("block {} is used twice", bytes.start / BLOCK)));
            }
            free.insert(first..bytes.start);
            first = bytes.end;
        }
        free.insert(first..FILE_BYTES_MAX);
        Ok(free)
    }

    /// Takes `blocks` from the smallest gap that has them, and returns their bytes.
    pub fn take(&mut self, blocks: u32) -> Result<Range<u64>, StoreError> {
        let Some(&(_, start)) = self.by_blocks.range((blocks, 0)..).next() else {
            return Err(StoreError::Full("its file has reached the largest size, 16 TiB".into()));
        };
        let gap = start..self.ends[&start];
        let first = whole_blocks(&gap).start;
        let taken = first..first + u64::from(blocks) * BLOCK;
        self.remove(gap.clone());
        self.insert(gap.start..taken.start);
        self.insert(taken.end..gap.end);
        Ok(taken)
    }

    /// Takes at least `least` blocks in a row, and up to `wanted`. The file grows for the sake of a longer run only while
    /// its gaps are a small part of it.
    pub fn take_run(&mut self, least: u32, wanted: u32) -> Result<Range<u64>, StoreError> {
        let end = self.used_end();
        let gaps_blocks = self.free_blocks.saturating_sub(blocks_in(&(end..FILE_BYTES_MAX)).into());
        let blocks = match self.longest_gap() {
            Some(longest) if gaps_blocks > end / BLOCK / GAPS_SHARE => wanted.min(longest).max(least),
            _ => wanted.max(least),
        };
        self.take(blocks)
    }

    /// The same for extents that share blocks, which waste part of a block in each run. So the file grows unless it has a long gap.
    pub fn take_long_run(&mut self, least: u32, wanted: u32) -> Result<Range<u64>, StoreError> {
        let longest = self.longest_gap().filter(|&longest| longest >= least.max(LONG_RUN_BLOCKS_MIN));
        self.take(longest.map_or(wanted, |longest| wanted.min(longest)))
    }

    /// The most whole blocks in any gap but the last.
    fn longest_gap(&self) -> Option<u32> {
        let end = self.used_end();
        self.by_blocks.iter().rfind(|&&(_, start)| start != end).map(|&(blocks, _)| blocks)
    }

    /// Where the last extent ends.
    pub fn used_end(&self) -> u64 {
        self.ends.last_key_value().map_or(FILE_BYTES_MAX, |(&start, _)| start)
    }

    /// The first free bytes at or after `offset`, up to the end of their gap.
    pub fn next_gap(&self, offset: u64) -> Option<Range<u64>> {
        let around = self.ends.range(..=offset).next_back().filter(|&(_, &end)| end > offset);
        around.or_else(|| self.ends.range(offset..).next()).map(|(&start, &end)| start.max(offset)..end)
    }

    pub fn give_back(&mut self, mut bytes: Range<u64>) {
        if bytes.is_empty() {
            return;
        }
        if let Some((&start, &end)) = self.ends.range(..bytes.start).next_back()
            && end == bytes.start
        {
            self.remove(start..end);
            bytes.start = start;
        }
        if let Some(&end) = self.ends.get(&bytes.end) {
            self.remove(bytes.end..end);
            bytes.end = end;
        }
        self.insert(bytes);
    }

    fn insert(&mut self, gap: Range<u64>) {
        if !gap.is_empty() {
            self.ends.insert(gap.start, gap.end);
        }
        if let blocks @ 1.. = blocks_in(&gap) {
            self.free_blocks += u64::from(blocks);
            self.by_blocks.insert((blocks, gap.start));
        }
    }

    fn remove(&mut self, gap: Range<u64>) {
        self.free_blocks -= u64::from(blocks_in(&gap));
        self.ends.remove(&gap.start);
        self.by_blocks.remove(&(blocks_in(&gap), gap.start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blocks(numbers: Range<u64>) -> Range<u64> {
        numbers.start * BLOCK..numbers.end * BLOCK
    }

    #[test]
    fn neighbouring_gaps_join_and_the_smallest_that_fits_is_taken() {
        let mut free = FreeSpace::around(2 * BLOCK, [2..10, 12..20, 20..22].map(blocks)).unwrap();
        assert_eq!(free.take(3), Ok(blocks(22..25)));
        assert_eq!(free.take(1), Ok(blocks(10..11)));
        free.give_back(blocks(12..20));
        free.give_back(blocks(10..11));
        assert_eq!(free.take(10), Ok(blocks(10..20)));
        assert!(FreeSpace::around(2 * BLOCK, [2..10, 9..12].map(blocks)).is_err());
    }

    #[test]
    fn a_run_grows_the_file_only_while_its_gaps_are_few() {
        let mut free = FreeSpace::around(2 * BLOCK, [2..10, 13..100].map(blocks)).unwrap();
        assert_eq!(free.take_run(1, 8), Ok(blocks(100..108)));
        free.give_back(blocks(20..25));
        assert_eq!(free.take_run(6, 8), Ok(blocks(108..114)));
        assert_eq!(free.take_run(1, 8), Ok(blocks(20..25)));
        assert_eq!(free.take_run(1, 2), Ok(blocks(10..12)));
    }

    #[test]
    fn a_block_is_used_again_only_once_all_of_it_is_free() {
        let mut free = FreeSpace::around(0, [0..100, 100..5000, 5000..3 * BLOCK]).unwrap();
        free.give_back(100..5000);
        assert_eq!(free.take(1), Ok(blocks(3..4)));
        free.give_back(0..100);
        assert_eq!((free.take(1), free.next_gap(0)), (Ok(blocks(0..1)), Some(BLOCK..5000)));
    }
}
