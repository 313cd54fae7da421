//! The shape of a trie. Every server must follow this rule, because it decides the state root. Light clients need not
//! know it: they see ordinary branches and rows.
//!
//! 1. Each row has a [`weight`], which is 1 unless the row is large.
//! 2. The trie is a binary Patricia trie of the rows' keys, down to its *segments*: the largest subtrees that weigh less
//!    than [`SEGMENT_WEIGHT`].
//! 3. A segment's rows *arrive* in the order of their versions, and within a version in the order of their keys. Its
//!    *base* is the first rows to arrive, as few as together weigh at least the segment's weight rounded down to a
//!    multiple of [`FOLD_WEIGHT`]. If that takes one row of the genesis state, it takes them all. The *tail* is the rest.
//! 4. The base and the tail are each a Patricia trie, and the segment is a branch with the base on its left and the
//!    tail on its right. If one of them is empty, the segment is the other.
//!
//! A new row therefore joins the tail and leaves the base alone, until the weight reaches the next multiple of
//! [`FOLD_WEIGHT`] and the tail is *folded* into the base. The shape depends only on the rows and not on how they
//! arrived, so a state sync arrives at the same root as the blocks did.

use crate::varint;
use std::{cmp::Reverse, collections::BinaryHeap};
use troth_model::{
    Era, Malformed,
    wire::{self, Reader},
};

pub const SEGMENT_WEIGHT: u32 = 512;
pub const FOLD_WEIGHT: u32 = 32;
pub(crate) const BYTES_PER_WEIGHT: usize = 128;

/// Stands for the newest version of an empty base.
const BEFORE_ALL_VERSIONS: i64 = i64::MIN;
pub(crate) const GENESIS_VERSION: i64 = 0;

/// Weighing rows bounds the bytes of a segment and of a tail. The cap lets the largest row be a segment by itself.
pub fn weight(row: &[u8]) -> u32 {
    (row.len().div_ceil(BYTES_PER_WEIGHT) as u32).min(SEGMENT_WEIGHT / 2)
}

/// The version at which a row entered its trie: its `_since` among live rows, and its `_until` in a history.
#[inline]
pub(crate) fn version(era: Era, row: &[u8]) -> Result<i64, Malformed> {
    let present_columns_bytes = row.iter().position(|&byte| byte < 0x80).ok_or(Malformed("row"))? + 1;
    let mut reader = Reader(&row[present_columns_bytes..]);
    let since = varint::read(&mut reader)?;
    Ok(wire::from_zigzag(if era == Era::Live { since } else { varint::read(&mut reader)? }))
}

/// A row's place in the order of arrival: its version, and its position in the segment.
pub(crate) type Arrival = (i64, usize);

/// The last arrival in the base of a segment of this `weight`, given the arrival and the weight of each of its rows.
pub(crate) fn last_in_base(weight: u32, mut rows: impl Iterator<Item = (Arrival, u32)>) -> Arrival {
    let mut room_in_tail = weight % FOLD_WEIGHT;
    // Only the newest few rows matter, so the others need not be sorted.
    let mut newest = BinaryHeap::from_iter(rows.by_ref().take(room_in_tail as usize + 1).map(Reverse));
    let oldest_version = |newest: &BinaryHeap<_>| newest.peek().map_or(0, |&Reverse(((version, _), _))| version);
    let mut least_version = oldest_version(&newest);
    for row @ ((version, _), _) in rows {
        if version >= least_version {
            if let Some(mut oldest) = newest.peek_mut().filter(|oldest| oldest.0 < row) {
                *oldest = Reverse(row);
            }
            least_version = oldest_version(&newest);
        }
    }
    for Reverse((arrival, weight)) in newest.into_sorted_vec() {
        match room_in_tail.checked_sub(weight) {
            Some(room) => room_in_tail = room,
            None => return arrival.max((GENESIS_VERSION, usize::MAX)),
        }
    }
    (BEFORE_ALL_VERSIONS, 0)
}

/// Whether two weights round down to the same multiple, so that a segment can go from one to the other without a fold.
pub(crate) fn is_within_one_fold(before: u32, after: u32) -> bool {
    before / FOLD_WEIGHT == after / FOLD_WEIGHT
}
