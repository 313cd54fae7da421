//! A run of neighbouring segments, with the seals that tie them to the root of their trie. A state sync copies a trie in these.
//!
//! ```text
//! proof = node*                                  in post-order. An empty trie has none
//! node  = 0 bytes(row) | 1 bytes(seal) | 2       a row, a sealed subtree or a branch
//!       | 3 bytes(image) | 4 bytes(image)        the base of a packed image, or its base and its tail
//! ```
//!
//! The root's hash shows that the rows are neighbours in the tree, but within a segment the tree's order is not that of the keys.
//! A liar could therefore open a base and hide its tail. So a proof has a *margin* at each end where it hides rows: further rows
//! that together weigh as much as no segment can. The innermost row of a margin is then in another segment than all that is hidden
//! beyond it, and its key bounds theirs.

mod packed;
mod prove;
mod verify;

pub use prove::RangeProof;
pub use verify::ProvenRange;

use crate::{Shape, walk::PostOrder};
use troth_model::{
    ColumnId, Era, Malformed, Summary, Version, row,
    seal::HASH_BYTES,
    wire::{self, Reader},
};

const ROW: u8 = 0;
const SEALED: u8 = 1;
const BRANCH: u8 = 2;
const PACKED_BASE: u8 = 3;
const PACKED_SEGMENT: u8 = 4;

/// What a row or a seal counts as beyond its length, so that a limit on bytes also bounds their number.
const BYTES_PER_LEAF: usize = 32;

/// The rows that a proof must not hide, as far as it goes.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    /// The least [`Shape::position_of`] a row.
    pub from: &'a [u8],
    /// The first position that is not wanted.
    pub to: Option<&'a [u8]>,
    /// The receiver has the rows that entered the trie up to this version.
    pub after: Option<Version>,
    /// It has no use for rows that were written after this one.
    pub through: Version,
}

impl Wanted<'_> {
    /// Whether a subtree may hold a row of the wanted versions. It fails unless `seal` is exactly one seal.
    fn has_versions(&self, shape: &Shape, seal: &[u8]) -> Result<bool, Malformed> {
        const ROWS_MAX: u64 = 1 << 44;
        let (mut reader, mut summary) = (Reader(seal), Summary::default());
        reader.take(HASH_BYTES)?;
        shape.layout().read(&mut reader, &mut summary)?;
        reader.finish()?;
        if summary.count > ROWS_MAX {
            return Err(Malformed("seal: it has too many rows"));
        }
        let entered = if shape.id.era == Era::Live { ColumnId::SINCE } else { ColumnId::UNTIL };
        let newest = summary.bounds(entered).and_then(|bounds| bounds.greatest.int()).unwrap_or(i64::MAX);
        let oldest = summary.bounds(ColumnId::SINCE).and_then(|bounds| bounds.least.int()).unwrap_or(i64::MIN);
        Ok(oldest <= self.through.0 && self.after.is_none_or(|after| newest > after.0))
    }
}

fn put(out: &mut Vec<u8>, node: PostOrder) {
    let (tag, bytes) = match node {
        PostOrder::Branch => return out.push(BRANCH),
        PostOrder::Sealed(seal) => (SEALED, seal),
        PostOrder::Row(row) => (ROW, row),
    };
    out.push(tag);
    wire::put_bytes(out, bytes);
}

impl Shape {
    /// The key that a row has in its index's history, or will have there. Both tries of the index are in this order.
    pub fn position_of(&self, row: &[u8]) -> Result<Vec<u8>, Malformed> {
        Ok(self.key.of(&row::decode(&self.table, row)?, Era::History))
    }
}
