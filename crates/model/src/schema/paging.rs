//! The rule that every table can be paged by its primary key, whatever keys its writers choose. State sync depends on it.
//!
//! Two things make it true. Summaries keep primary keys whole, so a cursor can fall between any two rows. And a primary
//! key is short enough that the proof of a page's two ends always fits in a reply. That needs a limit, because a writer
//! who adds a key for every bit of a long one makes a path as deep as that key has bits, with a long seal beside each step.

use crate::{Era, KEY_BYTES_MAX, Slot, Table, Version, seal::HASH_BYTES};

/// The most that the seals beside the two ends of a page can take, in the live rows and the history together.
pub const PAGE_ENDS_BYTES_MAX: usize = (5 << 20) - (128 << 10);

/// Each of a page's two ends is a path in each of two tries.
const PATHS: usize = 4;
/// The longest varint of 64 bits, and of 128.
const NUMBER_BYTES: usize = 10;
const SUM_BYTES: usize = 19;

impl Table {
    /// The most bytes that a primary key may take in its index. It is less if that index summarises many columns.
    pub fn primary_key_bytes_max(&self) -> usize {
        let slots = &self.indexes[0].layout(Era::History).slots;
        let is_whole_key = |slot: &Slot| slot.bytes_kept == Some(u16::MAX);
        let slot_bytes = |slot: &Slot| match slot.bytes_kept {
            _ if is_whole_key(slot) => 2 * 2,
            Some(kept) => NUMBER_BYTES + 2 * (1 + usize::from(kept) + 8),
            None => NUMBER_BYTES * (2 + usize::from(slot.nullable)) + SUM_BYTES * usize::from(slot.summed),
        };
        // A seal takes this much, and also two primary keys if those hold text or bytes.
        let seal = HASH_BYTES + NUMBER_BYTES + slots.iter().map(slot_bytes).sum::<usize>();

        // In the history a version follows the primary key. A path has at most one step for each bit of both.
        let version = size_of::<Version>();
        let room = PAGE_ENDS_BYTES_MAX / (PATHS * 8);
        let with_version = if slots.iter().any(is_whole_key) {
            // The greatest n for which n * (seal + 2 * (n - version)) <= room.
            let rest = seal - 2 * version;
            ((rest * rest + 8 * room).isqrt() - rest) / 4
        } else {
            room / seal
        };
        with_version.min(KEY_BYTES_MAX).saturating_sub(version)
    }
}
