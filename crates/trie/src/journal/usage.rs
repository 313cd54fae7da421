//! How much memory and journal the saved tries take.

use crate::{MemoryBudget, StoreError, segment::Segment};
use borsh::{BorshDeserialize, BorshSerialize};

/// A segment's node, the branch above it and its image's handle, apart from their seals and prefixes.
const NODES_BYTES: usize = 296;
/// What a comb takes in addition: the handle of its spine, and the pointer to its hole.
const COMB_BYTES: usize = 176;
/// The handle of a spilled tail.
const SPILLED_BYTES: usize = 112;
/// A record's fixed fields and lengths.
const RECORD_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// The memory of the interiors and the filters, apart from the pages that are on the disk.
    pub fixed_bytes: u64,
    /// The memory of tails and patches, which can be moved to the disk at the cost of later reads.
    pub resident_bytes: u64,
    /// The size that the log would have with one record for each segment.
    pub record_bytes: u64,
}

impl Usage {
    pub(crate) fn of(segment: &Segment) -> Self {
        let label = segment.label();
        let label_bytes = label.seal.len() + label.prefix.len();
        let (filter_bytes, spilled_filter_bytes, resident_bytes) = segment.with_contents(|contents| {
            let filter_bytes = contents.image.as_ref().map_or(0, |image| image.filter.0.len());
            (filter_bytes, contents.tail.spilled().map(|tail| tail.filter.0.len()), contents.resident_bytes())
        });
        let filter_bytes = filter_bytes + spilled_filter_bytes.unwrap_or(0);
        let spilled_bytes = spilled_filter_bytes.map_or(0, |_| SPILLED_BYTES);
        let comb_bytes = if segment.spine.is_some() { COMB_BYTES } else { 0 };
        Self {
            fixed_bytes: (NODES_BYTES + comb_bytes + spilled_bytes + 2 * label_bytes + filter_bytes) as u64,
            resident_bytes: resident_bytes as u64,
            record_bytes: (RECORD_BYTES + label_bytes + filter_bytes + resident_bytes) as u64,
        }
    }

    pub fn memory_bytes(self) -> u64 {
        self.fixed_bytes + self.resident_bytes
    }

    pub(crate) fn add(&mut self, segment: &Segment) {
        let more = Self::of(segment);
        self.fixed_bytes += more.fixed_bytes;
        self.resident_bytes += more.resident_bytes;
        self.record_bytes += more.record_bytes;
    }

    pub(crate) fn subtract(&mut self, segment: &Segment) {
        let less = Self::of(segment);
        self.fixed_bytes -= less.fixed_bytes;
        self.resident_bytes -= less.resident_bytes;
        self.record_bytes -= less.record_bytes;
    }

    /// Whether a start that has read this much should save and start again. A save moves the excess to the disk, but the
    /// memory that it frees is too scattered to go back to the system.
    pub fn is_far_over(self, budget: MemoryBudget) -> bool {
        self.memory_bytes() / 8 * 7 > budget.index_bytes()
    }

    /// A start must read all that the last save had in memory. Nothing else takes memory yet, so it may use the whole budget.
    pub(super) fn check_fits(self, budget: MemoryBudget) -> Result<(), StoreError> {
        let available_bytes = budget.server_bytes.saturating_add(budget.lent_bytes);
        if self.memory_bytes() <= available_bytes {
            return Ok(());
        }
        Err(StoreError::TooLittleMemory { needed_bytes: self.memory_bytes(), available_bytes })
    }
}
