//! The nodes of a small subtree in one buffer, in pre-order, which is the order in which a proof visits them.
//!
//! ```text
//! node = u16(kind) u16(rows below) u32(length of the seal) u32(length of the left subtree) seal left? right?
//! ```
//!
//! This form is never stored. A closed page has its number in the place of a left subtree's length.

use crate::{
    Shape, prefetch,
    run::Item,
    seals::{SealBatch, SealId},
};
use smallvec::{SmallVec, smallvec};
use std::{iter, ops::Range, sync::Arc};
use troth_model::Malformed;

const HEADER_BYTES: usize = 12;

#[derive(Clone)]
pub struct Nodes(Arc<[u8]>);

/// One node of a part.
#[derive(Clone, Copy)]
pub struct NodeRef<'a> {
    /// The buffer from this node on.
    bytes: &'a [u8],
    /// The position in the part of the first row below the node.
    first_row: u16,
    /// How many branches of the part above the node have the same first row.
    left_turns: u16,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Row = 0,
    Branch = 1,
    /// A subtree whose nodes are in another buffer. Only in a packed base can it be a single row.
    Page = 2,
    /// The segment's base, which is another part.
    Base = 3,
}

impl Nodes {
    /// A run with its stored seals, beside a base if `base_seal` is not empty. Its pages stay closed unless they are single
    /// rows. It also returns how many are closed.
    pub fn down_to_pages(shape: &Shape, base_seal: &[u8], mut items: &[Item]) -> Result<(Self, usize), Malformed> {
        let (mut builder, mut closed) = (Builder::new(shape, base_seal), 0);
        while let Some(first) = items.first() {
            items.split_off(..usize::from(first.page_rows)).filter(|page| !page.is_empty()).ok_or(Malformed("page"))?;
            builder.join_before(first.fork)?;
            if first.page_rows == 1 {
                builder.leaf(first)?;
            } else {
                builder.closed_page(first.fork, first.page_rows, first.page_seal, closed);
                closed += 1;
            }
        }
        Ok((builder.finish()?, closed as usize))
    }

    /// The same from the fork, the number of rows and the seal of each page. All of them stay closed.
    pub fn of_closed_pages<'s>(
        shape: &Shape,
        pages: impl Iterator<Item = (u16, u16, &'s [u8])>,
    ) -> Result<(Self, usize), Malformed> {
        let (mut builder, mut closed) = (Builder::new(shape, &[]), 0);
        for (fork, rows, seal) in pages {
            builder.join_before(fork)?;
            builder.closed_page(fork, rows, seal, closed);
            closed += 1;
        }
        Ok((builder.finish()?, closed as usize))
    }

    /// A page or a tail with all of its nodes, beside a base if `base_seal` is not empty.
    pub fn down_to_rows<'r>(
        shape: &Shape,
        base_seal: &[u8],
        items: impl Iterator<Item = Item<'r>>,
    ) -> Result<Self, Malformed> {
        let mut builder = Builder::new(shape, base_seal);
        for item in items {
            builder.join_before(item.fork)?;
            builder.leaf(&item)?;
        }
        builder.finish()
    }

    #[inline]
    pub fn root(&self) -> NodeRef<'_> {
        NodeRef { bytes: &self.0, first_row: 0, left_turns: 0 }
    }

    /// The root of a page's nodes, in the place of the closed `page`.
    #[inline]
    pub fn root_at(&self, page: NodeRef) -> NodeRef<'_> {
        NodeRef { bytes: &self.0, first_row: page.first_row, left_turns: page.left_turns }
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch::start_of(&self.0);
    }

    pub fn memory_bytes(&self) -> usize {
        2 * size_of::<usize>() + self.0.len()
    }
}

impl<'a> NodeRef<'a> {
    #[inline]
    pub fn kind(self) -> Kind {
        match self.bytes[0] {
            0 => Kind::Row,
            1 => Kind::Branch,
            2 => Kind::Page,
            _ => Kind::Base,
        }
    }

    /// The positions of the rows below. The range is empty if some of them are in another part.
    #[inline]
    pub fn rows(self) -> Range<u16> {
        self.first_row..self.first_row + u16::from_le_bytes(self.field(2))
    }

    #[inline]
    pub fn left_turns(self) -> u16 {
        self.left_turns
    }

    #[inline(always)]
    pub fn seal(self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..][..u32::from_le_bytes(self.field(4)) as usize]
    }

    /// How many closed pages of its part come before this one.
    #[inline]
    pub fn page_number(self) -> usize {
        u32::from_le_bytes(self.field(8)) as usize
    }

    /// The children of a branch.
    #[inline(always)]
    pub fn children(self) -> [Self; 2] {
        let left =
            Self { bytes: &self.bytes[HEADER_BYTES + self.seal().len()..], left_turns: self.left_turns + 1, ..self };
        let left_bytes = u32::from_le_bytes(self.field(8)) as usize;
        [left, Self { bytes: &left.bytes[left_bytes..], first_row: left.rows().end, left_turns: 0 }]
    }

    #[inline]
    fn field<const BYTES: usize>(self, offset: usize) -> [u8; BYTES] {
        *self.bytes[offset..HEADER_BYTES].first_chunk().expect("the field lies within the header")
    }
}

/// Makes a trie from its leaves, which come from left to right.
struct Builder<'a> {
    seals: SealBatch<'a>,
    /// In post-order, because a branch can be sealed only after its children.
    nodes: SmallVec<[Planned; 96]>,
    /// Those that have no parent yet. Their forks ascend from the second on.
    subtrees: SmallVec<[Subtree; 16]>,
    base: Option<Subtree>,
    bytes: usize,
}

#[derive(Clone, Copy)]
struct Planned {
    kind: Kind,
    rows: u16,
    seal: SealId,
    left_bytes: u32,
}

#[derive(Clone, Copy)]
struct Subtree {
    /// That of its first row.
    fork: u16,
    rows: u16,
    seal: SealId,
    /// The length of all its nodes.
    bytes: u32,
}

impl<'a> Builder<'a> {
    /// Unless `base_seal` is empty, the root will have that base on its left and the leaves on its right.
    #[inline(always)]
    fn new(shape: &'a Shape, base_seal: &[u8]) -> Self {
        let seals = SealBatch::new(shape);
        let mut builder = Self { seals, nodes: SmallVec::new(), subtrees: SmallVec::new(), base: None, bytes: 0 };
        if !base_seal.is_empty() {
            let seal = builder.seals.known(base_seal);
            builder.push(0, Planned { kind: Kind::Base, rows: 0, seal, left_bytes: 0 }, 0);
            builder.base = builder.subtrees.pop();
        }
        builder
    }

    /// Makes the branches that are complete once a leaf with this fork comes next. With 0, that is all of them.
    #[inline(always)]
    fn join_before(&mut self, fork: u16) -> Result<(), Malformed> {
        while let [.., left, right] = self.subtrees[..]
            && right.fork >= fork
        {
            self.subtrees.truncate(self.subtrees.len() - 2);
            self.branch(left.rows + right.rows, left, right)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn closed_page(&mut self, fork: u16, rows: u16, seal: &[u8], number: u32) {
        let seal = self.seals.known(seal);
        self.push(fork, Planned { kind: Kind::Page, rows, seal, left_bytes: number }, 0);
    }

    #[inline(always)]
    fn leaf(&mut self, item: &Item) -> Result<(), Malformed> {
        let seal = self.seals.leaf(item.row)?;
        self.push(item.fork, Planned { kind: Kind::Row, rows: 1, seal, left_bytes: 0 }, 0);
        Ok(())
    }

    #[inline(always)]
    fn branch(&mut self, rows: u16, left: Subtree, right: Subtree) -> Result<(), Malformed> {
        let seal = self.seals.branch(left.seal, right.seal)?;
        self.push(
            left.fork,
            Planned { kind: Kind::Branch, rows, seal, left_bytes: left.bytes },
            left.bytes + right.bytes,
        );
        Ok(())
    }

    #[inline(always)]
    fn push(&mut self, fork: u16, node: Planned, bytes_below: u32) {
        let own_bytes = HEADER_BYTES + self.seals.seal(node.seal).len();
        self.bytes += own_bytes;
        self.nodes.push(node);
        self.subtrees.push(Subtree { fork, rows: node.rows, seal: node.seal, bytes: own_bytes as u32 + bytes_below });
    }

    fn finish(&mut self) -> Result<Nodes, Malformed> {
        self.join_before(0)?;
        let rows = self.subtrees.pop().ok_or(Malformed("run: it has no rows"))?;
        if let Some(base) = self.base {
            self.branch(0, base, rows)?;
        }
        self.seals.hash();
        let mut buffer: Arc<[u8]> = iter::repeat_n(0, self.bytes).collect();
        let bytes = Arc::get_mut(&mut buffer).expect("the buffer is not shared yet");
        // Going backwards meets a branch, then its right subtree, and then its left one.
        let mut starts: SmallVec<[usize; 16]> = smallvec![0];
        for node in self.nodes.iter().rev() {
            let start = starts.pop().expect("every node but the root has a parent");
            let seal = self.seals.seal(node.seal);
            let end = start + HEADER_BYTES + seal.len();
            let (header, seal_bytes) = bytes[start..end].split_at_mut(HEADER_BYTES);
            header[..2].copy_from_slice(&(node.kind as u16).to_le_bytes());
            header[2..4].copy_from_slice(&node.rows.to_le_bytes());
            header[4..8].copy_from_slice(&(seal.len() as u32).to_le_bytes());
            header[8..].copy_from_slice(&node.left_bytes.to_le_bytes());
            seal_bytes.copy_from_slice(seal);
            if node.kind == Kind::Branch {
                starts.extend([end, end + node.left_bytes as usize]);
            }
        }
        Ok(Nodes(buffer))
    }
}
