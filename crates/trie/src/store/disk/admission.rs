//! Which reads may stay in the operating system's cache.
//!
//! An index such as "by donor" is read all over, and an image of it is seldom read again before the system has dropped it.
//! Such images would flush out the spilled tails, each of which saves as much for a fifth of the memory. So an image is
//! cached only when it is read for the second time within a while.

use crate::file::BLOCK_BYTES;
use rustix::io::{Errno, ReadWriteFlags};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

/// `RWF_DONTCACHE`, since Linux 6.14. It drops only the pages that the read itself has brought in.
const UNCACHED: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);
/// One read is remembered for so much memory. Those reads would fill about a third of it.
const MEMORY_BYTES_PER_READ: u64 = 64 << 10;

/// The default admits everything.
#[derive(Default)]
pub struct Admission {
    /// The first blocks of recent reads. Each has one slot, which a later read may take from it.
    recent: Box<[AtomicU32]>,
    is_unsupported: AtomicBool,
}

impl Admission {
    pub fn limit_to(&mut self, memory_bytes: u64) {
        self.recent = (0..memory_bytes / MEMORY_BYTES_PER_READ).map(|_| 0.into()).collect();
    }

    /// Calls `read` with the flags for this range, and says whether it read all of it.
    pub fn read(
        &self,
        offset: u64,
        length: usize,
        mut read: impl FnMut(ReadWriteFlags) -> Result<usize, Errno>,
    ) -> Result<bool, Errno> {
        let mut read = |flags| read(flags).map(|bytes| bytes == length);
        if length <= 2 * BLOCK_BYTES || self.recent.is_empty() || self.is_unsupported.load(Relaxed) {
            return read(ReadWriteFlags::empty());
        }
        let block = (offset / BLOCK_BYTES as u64) as u32;
        let slot = &self.recent[block as usize % self.recent.len()];
        let mut outcome = read(if slot.load(Relaxed) == block { ReadWriteFlags::empty() } else { UNCACHED });
        if outcome == Err(Errno::OPNOTSUPP) {
            self.is_unsupported.store(true, Relaxed);
            outcome = read(ReadWriteFlags::empty());
        }
        // A read that would have had to wait is about to be made again, which is no second use.
        if outcome == Ok(true) {
            slot.store(block, Relaxed);
        }
        outcome
    }
}

#[test]
fn an_image_is_cached_from_its_second_whole_read_on_and_a_tail_always() {
    let mut admission = Admission::default();
    admission.limit_to(4 * MEMORY_BYTES_PER_READ);
    let is_cached = |block: u64, length, outcome| {
        let mut last_flags = UNCACHED;
        let _ = admission.read(block * BLOCK_BYTES as u64, length, |flags| {
            last_flags = flags;
            outcome
        });
        last_flags.is_empty()
    };
    let is_image_cached = |block| is_cached(block, 20_000, Ok(20_000));
    assert!(is_cached(2, 3000, Ok(3000)));
    assert!(!is_cached(3, 20_000, Err(Errno::AGAIN)));
    assert_eq!([3, 3, 7, 3].map(is_image_cached), [false, true, false, false]);
    assert!(is_cached(5, 20_000, Err(Errno::OPNOTSUPP)) && is_image_cached(6));
}
