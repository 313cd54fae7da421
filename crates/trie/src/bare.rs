//! A leaf page as the store has it, without seals. A reader that shows all its rows needs none, and working them out
//! costs more than all else that is done with a cold page.
//!
//! A checksum takes their place. It covers the page's own seal as well as its bytes, so a page that is damaged, out of
//! date or in the wrong place does not match the link that leads to it. Execution never relies on this alone.

use crate::page::Kind;
use smallvec::SmallVec;
use std::sync::Arc;
use troth_model::{Malformed, wire::Reader};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

type Checksum = [u8; 8];
/// Each with the number of branches that come just before it in pre-order.
type Rows<'a> = SmallVec<[(usize, &'a [u8]); 48]>;

#[derive(Clone)]
pub struct Bare(Arc<[u8]>);

/// What follows the encoded `nodes` of a page whose root has this `seal`.
pub fn checksum(nodes: &[u8], seal: &[u8]) -> Checksum {
    xxh3_64_with_seed(nodes, xxh3_64(seal)).to_le_bytes()
}

impl Bare {
    /// `None` unless `page` was written as the one with this `seal`.
    pub fn checked(page: &[u8], seal: &[u8]) -> Option<Self> {
        let (nodes, sum) = page.split_last_chunk()?;
        (checksum(nodes, seal) == *sum).then(|| Self(page.into()))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn rows(&self) -> Result<Rows<'_>, Malformed> {
        let mut reader = Reader(&self.0[..self.0.len() - size_of::<Checksum>()]);
        // The subtrees that have no parent yet, each as the place of its leftmost row.
        let (mut rows, mut subtrees) = (Rows::new(), SmallVec::<[usize; 48]>::new());
        while !reader.0.is_empty() {
            let tag = reader.varint()?;
            if tag & 3 == Kind::Row as u64 {
                subtrees.push(rows.len());
                rows.push((0, reader.take((tag >> 2) as usize)?));
            } else {
                subtrees.pop();
                let left = subtrees.last().filter(|_| tag & 3 == Kind::Branch as u64);
                rows[*left.ok_or(Malformed("page"))?].0 += 1;
            }
        }
        Ok(rows)
    }
}
