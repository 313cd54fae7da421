//! The nodes of a small subtree in one buffer, in pre-order, which is the order in which a proof visits them.
//!
//! ```text
//! node = u16(kind) u16(rows below) u32(length of the seal) u32(length of the left subtree) seal left? right?
//! ```
//!
//! This form is never stored. It holds no rows and no positions of rows, so every base that has a page can share its nodes.

use crate::{
    Shape, prefetch,
    run::{self, Item},
    seals::{SealBatch, SealId},
    with_stack,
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
    /// A subtree of two or more rows, whose nodes are in another buffer.
    Page = 2,
    /// The segment's base, which is another part.
    Base = 3,
}

impl Nodes {
    /// A base, in which the pages that have a stored seal stay closed.
    pub fn down_to_pages(shape: &Shape, items: &[Item]) -> Result<Self, Malformed> {
        let mut builder = Builder::new(shape, true);
        builder.subtree(items)?;
        Ok(builder.finish())
    }

    /// A page or a tail with all of its nodes, beside a base if `base_seal` is not empty.
    pub fn down_to_rows(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<Self, Malformed> {
        let mut builder = Builder::new(shape, false);
        let base = (!base_seal.is_empty()).then(|| builder.closed(Kind::Base, 0, base_seal));
        let rows = builder.subtree(items)?;
        if let Some(base) = base {
            builder.branch(0, base, rows)?;
        }
        Ok(builder.finish())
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

struct Builder<'a> {
    seals: SealBatch<'a>,
    /// In post-order, because a branch can be sealed only after its children.
    nodes: SmallVec<[Planned; 64]>,
    keeps_pages_closed: bool,
}

#[derive(Clone, Copy)]
struct Planned {
    kind: Kind,
    rows: u16,
    seal: SealId,
    left_bytes: u32,
    /// The length of the node and all that are below it.
    subtree_bytes: u32,
}

impl<'a> Builder<'a> {
    #[inline]
    fn new(shape: &'a Shape, keeps_pages_closed: bool) -> Self {
        Self { seals: SealBatch::new(shape), nodes: SmallVec::new(), keeps_pages_closed }
    }

    fn subtree(&mut self, items: &[Item]) -> Result<Planned, Malformed> {
        if let [only] = items {
            let seal = self.seals.leaf(only.row)?;
            return Ok(self.push(Kind::Row, 1, seal, [0, 0]));
        }
        if self.keeps_pages_closed
            && let Some(seal) = run::stored_seal(items)
        {
            return Ok(self.closed(Kind::Page, items.len(), seal));
        }
        let (left, right) = run::split(items);
        with_stack(|| {
            let left = self.subtree(left)?;
            let right = self.subtree(right)?;
            self.branch(items.len(), left, right)
        })
    }

    fn closed(&mut self, kind: Kind, rows: usize, seal: &[u8]) -> Planned {
        let seal = self.seals.known(seal);
        self.push(kind, rows, seal, [0, 0])
    }

    fn branch(&mut self, rows: usize, left: Planned, right: Planned) -> Result<Planned, Malformed> {
        let seal = self.seals.branch(left.seal, right.seal)?;
        Ok(self.push(Kind::Branch, rows, seal, [left.subtree_bytes, right.subtree_bytes]))
    }

    #[inline]
    fn push(&mut self, kind: Kind, rows: usize, seal: SealId, [left_bytes, right_bytes]: [u32; 2]) -> Planned {
        let subtree_bytes = (HEADER_BYTES + self.seals.seal(seal).len()) as u32 + left_bytes + right_bytes;
        let node = Planned { kind, rows: rows as u16, seal, left_bytes, subtree_bytes };
        self.nodes.push(node);
        node
    }

    fn finish(mut self) -> Nodes {
        self.seals.hash();
        let length = self.nodes.last().map_or(0, |root| root.subtree_bytes as usize);
        let mut buffer: Arc<[u8]> = iter::repeat_n(0, length).collect();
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
        Nodes(buffer)
    }
}
