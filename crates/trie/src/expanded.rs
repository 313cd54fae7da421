//! A part of a segment with its nodes and their seals worked out, ready to be walked. This is what the cache holds.
//!
//! Hashing a whole segment would cost ten times as much as reading it, so it is expanded in steps, each only when a reader
//! gets there. One part is the top with the tail, and another is the base down to its pages. A page that is opened adds
//! only its [`Nodes`], since the base has its rows. Those stay in the cache for as long as their base does.

mod nodes;

pub use nodes::{Kind, NodeRef, Nodes};

use crate::{
    Shape, prefetch,
    run::{self, Item},
};
use std::sync::{Arc, OnceLock, Weak};
use troth_model::{Malformed, proof::ProofWriter};

pub struct Expanded {
    pub nodes: Nodes,
    /// One more entry follows the last row, to say where that ends.
    rows: Box<[Row]>,
    /// Padding follows the last row.
    row_bytes: Box<[u8]>,
    /// The cache owns them, so a reader that holds an evicted base does not hold the pages that others have opened.
    pages: Option<Weak<OpenedPages>>,
}

/// The nodes of each closed page of a base, once some reader has opened it.
pub type OpenedPages = [OnceLock<Nodes>];

/// A row that can be read and copied in pieces of a fixed length, which takes no branch.
#[derive(Clone, Copy)]
pub struct PaddedRow<'a> {
    padded: &'a [u8],
    length: usize,
}

impl<'a> PaddedRow<'a> {
    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        &self.padded[..self.length]
    }

    /// The row and whatever follows it. There are at least [`ProofWriter::PADDED_ROW_BYTES`].
    #[inline(always)]
    pub fn padded(self) -> &'a [u8] {
        self.padded
    }
}

struct Row {
    start: u32,
    fork: u16,
    /// How many branches have this row as their leftmost. In pre-order they come just before it.
    branches: u16,
}

impl Expanded {
    /// A base with its pages closed, and the place for those that get opened.
    pub fn base(shape: &Shape, items: &[Item]) -> Result<(Self, Arc<OpenedPages>), Malformed> {
        let (nodes, closed) = Nodes::down_to_pages(shape, items)?;
        let pages = Arc::from_iter((0..closed).map(|_| OnceLock::new()));
        Ok((Self { pages: Some(Arc::downgrade(&pages)), ..Self::new(nodes, items) }, pages))
    }

    /// A tail with all of its nodes, beside its base if `base_seal` is not empty.
    pub fn top(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<Self, Malformed> {
        Ok(Self::new(Nodes::down_to_rows(shape, base_seal, items.iter().copied())?, items))
    }

    /// All the nodes of one page of this base.
    pub fn page(&self, shape: &Shape, page: NodeRef) -> Result<Nodes, Malformed> {
        let items = self.rows_below(page).windows(2).map(|row| Item::new(self.bytes_of(row), row[0].fork));
        Nodes::down_to_rows(shape, &[], items)
    }

    /// `None` unless this is a base that is in the cache.
    #[inline]
    pub fn opened_pages(&self) -> Option<Arc<OpenedPages>> {
        self.pages.as_ref()?.upgrade()
    }

    /// Starts to fetch all that a reader needs before it gets to a page or a row.
    #[inline]
    pub fn prefetch(&self) {
        self.nodes.prefetch();
        prefetch::range(self.rows.as_ptr().cast(), size_of_val(&*self.rows));
        if let Some(pages) = self.pages.as_ref().map(Weak::as_ptr) {
            prefetch::range(pages.cast(), pages.len() * size_of::<OnceLock<Nodes>>());
        }
    }

    #[inline]
    pub fn root(&self) -> NodeRef<'_> {
        self.nodes.root()
    }

    /// The seal of the base, if this is the top of a segment that has one.
    pub fn base_seal(&self) -> Option<&[u8]> {
        let [left, _] = (self.root().kind() == Kind::Branch).then(|| self.root().children())?;
        (left.kind() == Kind::Base).then(|| left.seal())
    }

    /// The row of a leaf.
    #[inline]
    pub fn row(&self, leaf: NodeRef) -> &[u8] {
        self.bytes_of(self.rows_below(leaf))
    }

    /// The rows below a node, each with the number of branches that come just before it in pre-order. This needs no
    /// hashing. It returns `None` if some of the rows are in another part.
    #[inline(always)]
    pub fn pre_order(&self, node: NodeRef) -> Option<impl ExactSizeIterator<Item = (u16, PaddedRow<'_>)> + use<'_>> {
        let rows = Some(self.rows_below(node)).filter(|rows| rows.len() > 1)?;
        prefetch::start_of(self.bytes_of(rows));
        // The first row's own count includes branches above the node.
        let mut above = node.left_turns();
        Some(rows.windows(2).map(move |row| (row[0].branches - std::mem::take(&mut above), self.padded(row))))
    }

    #[inline]
    pub fn prefetch_rows(&self, node: NodeRef) {
        prefetch::start_of(self.bytes_of(self.rows_below(node)));
    }

    /// The only row of this part that could have `key`.
    pub fn candidate(&self, key: &[u8]) -> &[u8] {
        let position = run::descend(self.rows.windows(2).map(|row| row[0].fork), key);
        self.bytes_of(&self.rows[position..][..2])
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.nodes.memory_bytes() + size_of_val(&*self.rows) + self.row_bytes.len()
    }

    /// The rows below a node, and the entry after them.
    #[inline]
    fn rows_below(&self, node: NodeRef) -> &[Row] {
        let rows = node.rows();
        &self.rows[rows.start.into()..=rows.end.into()]
    }

    /// The bytes from the first of these entries up to the last.
    #[inline]
    fn bytes_of(&self, rows: &[Row]) -> &[u8] {
        &self.row_bytes[rows[0].start as usize..rows[rows.len() - 1].start as usize]
    }

    /// The row of the first of two entries.
    #[inline(always)]
    fn padded(&self, row: &[Row]) -> PaddedRow<'_> {
        PaddedRow { padded: &self.row_bytes[row[0].start as usize..], length: (row[1].start - row[0].start) as usize }
    }

    fn new(nodes: Nodes, items: &[Item]) -> Self {
        const PADDING: [u8; ProofWriter::PADDED_ROW_BYTES] = [0; _];
        let mut row_bytes = Vec::with_capacity(items.iter().map(|item| item.row.len()).sum::<usize>() + PADDING.len());
        let mut rows = Vec::with_capacity(items.len() + 1);
        for item in items {
            rows.push(Row { start: row_bytes.len() as u32, fork: item.fork, branches: 0 });
            row_bytes.extend_from_slice(item.row);
        }
        rows.push(Row { start: row_bytes.len() as u32, fork: 0, branches: 0 });
        row_bytes.extend_from_slice(&PADDING);
        // Each fork is a branch, whose leftmost row is the nearest earlier one with a lesser fork.
        let mut lesser = Vec::with_capacity(32);
        for (n, item) in items.iter().enumerate().skip(1) {
            while lesser.pop_if(|earlier: &mut usize| items[*earlier].fork > item.fork).is_some() {}
            rows[lesser.last().copied().unwrap_or(0)].branches += 1;
            lesser.push(n);
        }
        Self { nodes, rows: rows.into(), row_bytes: row_bytes.into(), pages: None }
    }
}
