//! Where pages end.
//!
//! A page holds a node and its descendants of the same *level*. Lighter ones stand in it as links to pages of their
//! own. A level follows from the rows below, so pages depend only on a trie's contents, as its shape does.

use troth_model::{
    Malformed,
    wire::{self, Reader},
};

const LEAF_PAGE_BYTES: u32 = 2048;
/// Each level is 16 times as heavy as the one below.
const FAN_OUT_BITS: u32 = 4;
/// A writer can choose keys that make a path long while it stays light. Without this, one page would hold all of it.
const PAGE_HEIGHT: u16 = 40;

#[derive(Clone, Copy, Debug)]
pub struct Weight {
    /// Of the rows below. It saturates, far above the last level that matters.
    bytes: u32,
    /// The longest path down to a row.
    pub height: u16,
}

impl Weight {
    pub fn of_row(row: &[u8]) -> Self {
        Self { bytes: (row.len() as u32 + 4).min(LEAF_PAGE_BYTES), height: 0 }
    }

    pub fn of_branch(left: Self, right: Self) -> Self {
        Self { bytes: left.bytes.saturating_add(right.bytes), height: left.height.max(right.height).saturating_add(1) }
    }

    pub fn level(self) -> u8 {
        let by_bytes = (self.bytes.saturating_sub(1) / LEAF_PAGE_BYTES)
            .checked_ilog2()
            .map_or(0, |order| 1 + order / FAN_OUT_BITS);
        (by_bytes + u32::from(self.height / PAGE_HEIGHT)) as u8
    }

    /// It takes 48.
    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(self.bytes) << 16 | u64::from(self.height)
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self { bytes: (bits >> 16) as u32, height: bits as u16 }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        wire::put_varint(out, self.bytes.into());
        wire::put_varint(out, self.height.into());
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { bytes: reader.varint()? as u32, height: reader.varint()? as u16 })
    }
}
