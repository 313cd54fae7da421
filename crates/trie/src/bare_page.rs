//! A page that is pruned straight from its rows, without [its nodes](crate::expanded::Nodes).
//!
//! A proof needs no seal for a row that it shows, nor for any node above one, and it needs no hash until it is complete. So
//! a reader seals only the subtrees that it may hide, and hashes those of all its pages together, which fills the
//! processor's vectors. That is quicker than making all of a page's nodes, and adds nothing to the cache.
//! Like rows that are shown whole, these are checked only by their image's checksum.

use crate::{
    PaddedRow, Shape,
    seals::{SealBatch, SealId},
};
use smallvec::SmallVec;
use std::ops::Range;
use troth_model::{Malformed, seal::HASH_BYTES};

const ROWS_MAX: usize = 32;
const NODES_MAX: usize = 2 * ROWS_MAX;

/// The rows of a page, and the shape of the tree above them.
pub struct BarePage<'a> {
    rows: SmallVec<[PaddedRow<'a>; ROWS_MAX]>,
    /// How many rows lie below each node, in pre-order.
    sizes: [u8; NODES_MAX],
}

/// A subtree of a [`BarePage`].
#[derive(Clone, Copy)]
pub struct Subtree {
    /// The place of its top in pre-order.
    node: usize,
    first_row: usize,
    rows: usize,
}

/// The seals that one reader has made for bare pages of one trie. They lack their hashes until they are [filled in](Self::fill_in).
pub struct PendingSeals<'a> {
    batch: SealBatch<'a>,
    /// Those of the current page's nodes.
    of_nodes: [Option<SealId>; NODES_MAX],
}

/// The place in a buffer of a seal that lacks its hash.
pub struct Gap {
    start: usize,
    seal: SealId,
}

impl<'a> BarePage<'a> {
    /// Each row comes with the number of branches just before it in pre-order. `None` if there are too many.
    #[inline]
    pub(crate) fn new(pre_order: impl ExactSizeIterator<Item = (u16, PaddedRow<'a>)>) -> Option<Self> {
        if pre_order.len() > ROWS_MAX {
            return None;
        }
        let (mut page, mut nodes) = (Self { rows: SmallVec::new(), sizes: [0; _] }, 0);
        for (branches, row) in pre_order {
            nodes += usize::from(branches) + 1;
            *page.sizes.get_mut(nodes - 1)? = 1;
            page.rows.push(row);
        }
        // Leaves and branches alternate at random, so both are treated alike.
        for node in (0..nodes).rev() {
            let left = page.sizes[(node + 1) % NODES_MAX];
            let right = page.sizes[(node + 2 * usize::from(left)) % NODES_MAX];
            page.sizes[node] = std::hint::select_unpredictable(page.sizes[node] == 1, 1, left.wrapping_add(right));
        }
        Some(page)
    }

    pub fn rows(&self) -> &[PaddedRow<'a>] {
        &self.rows
    }

    #[inline]
    pub fn top(&self) -> Subtree {
        self.subtree(0, 0)
    }

    /// The left child of a branch.
    #[inline]
    pub fn left_of(&self, branch: Subtree) -> Subtree {
        self.subtree(branch.node + 1, branch.first_row)
    }

    /// What follows all of `subtree` in pre-order.
    #[inline]
    pub fn after(&self, subtree: Subtree) -> Option<Subtree> {
        let first_row = subtree.rows().end;
        (first_row < self.rows.len()).then(|| self.subtree(subtree.node + 2 * subtree.rows - 1, first_row))
    }

    #[inline]
    fn subtree(&self, node: usize, first_row: usize) -> Subtree {
        Subtree { node, first_row, rows: self.sizes[node].into() }
    }
}

impl Subtree {
    /// The positions of its rows in the page.
    #[inline]
    pub fn rows(self) -> Range<usize> {
        self.first_row..self.first_row + self.rows
    }

    /// A bit for each of them, the leftmost lowest.
    #[inline]
    pub fn row_bits(self) -> u64 {
        !(u64::MAX << self.rows) << self.first_row
    }
}

impl<'a> PendingSeals<'a> {
    /// Beyond this a reader should open pages as usual, so that the batch stays in the memory that its thread keeps.
    const BYTES_MAX: usize = 192 << 10;

    pub fn new(shape: &'a Shape) -> Self {
        Self { batch: SealBatch::new(shape), of_nodes: [None; _] }
    }

    pub fn is_full(&self) -> bool {
        self.batch.bytes() > Self::BYTES_MAX
    }

    /// It must be called before any subtree of a page is sealed.
    pub fn begin_page(&mut self) {
        self.of_nodes = [None; _];
    }

    /// The seal of a subtree. Its hash is arbitrary.
    #[inline]
    pub fn seal(&mut self, page: &BarePage, subtree: Subtree) -> Result<&[u8], Malformed> {
        let seal = self.of_nodes[subtree.node].map_or_else(|| self.add(page, subtree), Ok)?;
        Ok(self.batch.seal(seal))
    }

    /// Names the copy of a subtree's [seal](Self::seal) that begins at `start` in some buffer.
    #[inline]
    pub fn gap(&self, subtree: Subtree, start: usize) -> Gap {
        Gap { start, seal: self.of_nodes[subtree.node].expect("the subtree has been sealed") }
    }

    /// Gives the seals in `buffer` their hashes.
    pub fn fill_in(&mut self, gaps: &[Gap], buffer: &mut [u8]) {
        self.batch.hash();
        for &Gap { start, seal } in gaps {
            buffer[start..][..HASH_BYTES].copy_from_slice(&self.batch.seal(seal)[..HASH_BYTES]);
        }
    }

    fn add(&mut self, page: &BarePage, subtree: Subtree) -> Result<SealId, Malformed> {
        let seal = if subtree.rows == 1 {
            self.batch.leaf(page.rows[subtree.first_row].bytes())?
        } else {
            let left = page.left_of(subtree);
            let right = page.after(left).ok_or(Malformed("page"))?;
            let (left, right) = (self.add(page, left)?, self.add(page, right)?);
            self.batch.branch(left, right)?
        };
        self.of_nodes[subtree.node] = Some(seal);
        Ok(seal)
    }
}
