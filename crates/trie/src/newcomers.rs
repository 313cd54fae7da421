//! The segments that have only just entered the cache.
//!
//! The cache protects what is asked for twice. But one reader asks for a new segment again and again: for its top and then its
//! base, and anew whenever it has paused for the disk. If those counted, every donor's rows would push out a busy fund's.
//! LRU-K calls this the correlated reference period.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use troth_model::Hash;

/// A segment stays new until about so many others have come. At the peak that takes 50 ms.
const SLOTS: usize = 256;

/// Each has one slot, which a later one may take from it.
pub struct Newcomers([AtomicU32; SLOTS]);

impl Newcomers {
    pub fn add(&self, place: Hash) {
        let (slot, mark) = self.slot(place);
        slot.store(mark, Relaxed);
    }

    #[inline]
    pub fn has(&self, place: Hash) -> bool {
        let (slot, mark) = self.slot(place);
        slot.load(Relaxed) == mark
    }

    #[inline]
    fn slot(&self, Hash([number, a, b, c, d, ..]): Hash) -> (&AtomicU32, u32) {
        (&self.0[usize::from(number) % SLOTS], u32::from_ne_bytes([a, b, c, d]))
    }
}

impl Default for Newcomers {
    fn default() -> Self {
        Self([const { AtomicU32::new(0) }; _])
    }
}
