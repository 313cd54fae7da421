//! A node's seal: its hash, followed by its summary.
//!
//! A parent's hash covers both children's whole seals. So a server that hides a subtree cannot change what the
//! subtree's summary says of it, nor move part of one sum into another.

use crate::{Cell, Domain, Hash, Layout, Malformed, digest};

pub const HASH_BYTES: usize = size_of::<Hash>();

/// Appends the seal of a row, given both as `bytes` and decoded.
#[inline]
pub fn leaf(layout: &Layout, bytes: &[u8], row: &[Cell], out: &mut Vec<u8>) {
    out.extend_from_slice(&digest(Domain::Leaf, bytes).0);
    layout.summarise(row, out);
}

/// Appends the seal of a branch. `children` is the left seal, of `left_length` bytes, and then the right.
#[inline]
pub fn branch(layout: &Layout, children: &[u8], left_length: usize, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let (left, right) = children.split_at(left_length);
    out.extend_from_slice(&digest(Domain::Branch, children).0);
    layout.merge(summary(left), summary(right), out)
}

#[inline]
pub fn hash(seal: &[u8]) -> Hash {
    Hash(*seal.first_chunk().expect("a seal starts with its hash"))
}

#[inline]
pub fn summary(seal: &[u8]) -> &[u8] {
    &seal[HASH_BYTES..]
}
