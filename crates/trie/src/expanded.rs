//! A part of a segment with its nodes and their seals worked out, ready to be walked. This is what the cache holds.
//!
//! Hashing a whole segment would cost ten times as much as reading it, so it is expanded in steps, each only when a reader
//! gets there. One part is the top with the tail, and another is the base down to its pages. A page that is opened adds
//! only its [`Nodes`], since the base has its rows.

mod nodes;

pub use nodes::{Kind, NodeRef, Nodes};

use crate::{
    Shape, prefetch,
    run::{self, BASE_PAGE_ROWS, Item},
};
use smallvec::SmallVec;
use troth_model::Malformed;

pub struct Expanded {
    pub nodes: Nodes,
    /// One more entry follows the last row, to say where that ends.
    rows: Box<[Row]>,
    row_bytes: Box<[u8]>,
}

struct Row {
    start: u32,
    fork: u16,
    /// How many branches have this row as their leftmost. In pre-order they come just before it.
    branches: u16,
}

impl Expanded {
    /// A base, in which the pages that have a stored seal stay closed.
    pub fn base(shape: &Shape, items: &[Item]) -> Result<Self, Malformed> {
        Ok(Self::new(Nodes::down_to_pages(shape, items)?, items))
    }

    /// A tail with all of its nodes, beside its base if `base_seal` is not empty.
    pub fn top(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<Self, Malformed> {
        Ok(Self::new(Nodes::down_to_rows(shape, base_seal, items)?, items))
    }

    /// All the nodes of one page of this base.
    pub fn page(&self, shape: &Shape, page: NodeRef) -> Result<Nodes, Malformed> {
        let items = self.rows_below(page).windows(2).map(|row| Item::new(self.bytes_of(row), row[0].fork));
        Nodes::down_to_rows(shape, &[], &SmallVec::<[_; BASE_PAGE_ROWS]>::from_iter(items))
    }

    #[inline]
    pub fn root(&self) -> NodeRef<'_> {
        self.nodes.root(0)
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
    #[inline]
    pub fn pre_order<'p>(&'p self, node: NodeRef<'p>) -> Option<impl ExactSizeIterator<Item = (u16, &'p [u8])>> {
        let rows = self.rows_below(node);
        let [_, later @ .., _] = rows else { return None };
        prefetch::start_of(self.bytes_of(rows));
        // The first row's own count includes branches above the node. A subtree has one branch fewer than it has rows.
        let before_first = later.len() as u16 - later.iter().map(|row| row.branches).sum::<u16>();
        let branches = move |n, row: &Row| if n == 0 { before_first } else { row.branches };
        Some(rows.windows(2).enumerate().map(move |(n, row)| (branches(n, &row[0]), self.bytes_of(row))))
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

    fn new(nodes: Nodes, items: &[Item]) -> Self {
        let mut row_bytes = Vec::with_capacity(items.iter().map(|item| item.row.len()).sum());
        let mut rows = Vec::with_capacity(items.len() + 1);
        for item in items {
            rows.push(Row { start: row_bytes.len() as u32, fork: item.fork, branches: 0 });
            row_bytes.extend_from_slice(item.row);
        }
        rows.push(Row { start: row_bytes.len() as u32, fork: 0, branches: 0 });
        // Each fork is a branch, whose leftmost row is the nearest earlier one with a lesser fork.
        let mut lesser = Vec::with_capacity(32);
        for (n, item) in items.iter().enumerate().skip(1) {
            while lesser.pop_if(|earlier: &mut usize| items[*earlier].fork > item.fork).is_some() {}
            rows[lesser.last().copied().unwrap_or(0)].branches += 1;
            lesser.push(n);
        }
        Self { nodes, rows: rows.into(), row_bytes: row_bytes.into() }
    }
}
