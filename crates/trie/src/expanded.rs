//! A part of a segment with its nodes and their seals worked out, ready to be walked. This is what the cache holds.
//!
//! Hashing a whole segment would cost ten times as much as reading it, so it is expanded in three kinds of part, each
//! only when a reader opens it: the top with the tail, the base down to its pages, and each page down to its rows.

use crate::{
    Shape,
    run::{self, Item},
    shape::Children,
    with_stack,
};
use std::ops::Range;
use troth_model::Malformed;

#[derive(Default)]
pub struct Expanded {
    /// In post-order, so a branch's right child is just before it and the root is last.
    nodes: Vec<Entry>,
    seals: Vec<u8>,
    rows: Vec<Row>,
    row_bytes: Vec<u8>,
}

struct Entry {
    kind: Kind,
    /// The positions of the rows below. The range is empty if some of them are in another part.
    rows: Range<u16>,
    seal: Range<u32>,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Row,
    Branch {
        left: u16,
    },
    /// A subtree of two or more rows, whose nodes are in another part.
    Page,
    /// The segment's base, which is another part.
    Base,
}

struct Row {
    bytes: Range<u32>,
    fork: u16,
    /// How many branches have this row as their leftmost. In pre-order they come just before it.
    branches: u16,
}

impl Expanded {
    /// A base, in which the pages that have a stored seal stay closed.
    pub fn base(shape: &Shape, items: &[Item]) -> Result<Self, Malformed> {
        let mut expanded = Self::with_rows(items, items.len() / 4);
        expanded.push_subtree(shape, items, 0, true)?;
        Ok(expanded)
    }

    /// A tail with all of its nodes, beside its base if `base_seal` is not empty.
    pub fn top(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<Self, Malformed> {
        let mut expanded = Self::with_rows(items, 2 * items.len() + 1);
        if !base_seal.is_empty() {
            expanded.seals.extend_from_slice(base_seal);
            expanded.push(Kind::Base, 0..0, 0);
        }
        expanded.push_subtree(shape, items, 0, false)?;
        if !base_seal.is_empty() {
            expanded.push_branch(shape, 0, 0..0)?;
        }
        Ok(expanded)
    }

    /// One page of this base, with all of its nodes.
    pub fn page(&self, shape: &Shape, node: u16) -> Result<Self, Malformed> {
        let rows = self.rows_below(node).iter().map(|row| Item::new(self.bytes_of(row), row.fork));
        Self::top(shape, &[], &Vec::from_iter(rows))
    }

    #[inline]
    pub fn root(&self) -> u16 {
        self.nodes.len() as u16 - 1
    }

    #[inline]
    pub fn kind(&self, node: u16) -> Kind {
        self.nodes[usize::from(node)].kind
    }

    #[inline]
    pub fn seal(&self, node: u16) -> &[u8] {
        let seal = &self.nodes[usize::from(node)].seal;
        &self.seals[seal.start as usize..seal.end as usize]
    }

    /// The row of a leaf.
    #[inline]
    pub fn row(&self, node: u16) -> &[u8] {
        self.bytes_of(&self.rows_below(node)[0])
    }

    /// The rows below a node, each with the number of branches that come just before it in pre-order. This needs no
    /// hashing. It returns `None` if some of the rows are in another part.
    #[inline]
    pub fn pre_order(&self, node: u16) -> Option<impl ExactSizeIterator<Item = (u16, &[u8])>> {
        let rows = self.rows_below(node);
        let (_, later) = rows.split_first()?;
        // The first row's own count includes branches above the node. A subtree has one branch fewer than it has rows.
        let before_first = later.len() as u16 - later.iter().map(|row| row.branches).sum::<u16>();
        let branches = move |n, row: &Row| if n == 0 { before_first } else { row.branches };
        Some(rows.iter().enumerate().map(move |(n, row)| (branches(n, row), self.bytes_of(row))))
    }

    /// The only row of this part that could have `key`.
    pub fn candidate(&self, key: &[u8]) -> &[u8] {
        self.bytes_of(&self.rows[run::descend(self.rows.iter().map(|row| row.fork), key)])
    }

    pub fn memory_bytes(&self) -> usize {
        let tables = self.nodes.capacity() * size_of::<Entry>() + self.rows.capacity() * size_of::<Row>();
        size_of::<Self>() + tables + self.seals.capacity() + self.row_bytes.capacity()
    }

    #[inline]
    fn rows_below(&self, node: u16) -> &[Row] {
        let rows = &self.nodes[usize::from(node)].rows;
        &self.rows[rows.start.into()..rows.end.into()]
    }

    #[inline]
    fn bytes_of(&self, row: &Row) -> &[u8] {
        &self.row_bytes[row.bytes.start as usize..row.bytes.end as usize]
    }

    fn with_rows(items: &[Item], expected_nodes: usize) -> Self {
        const USUAL_SEAL_BYTES: usize = 72;
        let mut row_bytes = Vec::with_capacity(items.iter().map(|item| item.row.len()).sum());
        let mut rows = Vec::with_capacity(items.len());
        for item in items {
            let start = row_bytes.len() as u32;
            row_bytes.extend_from_slice(item.row);
            rows.push(Row { bytes: start..row_bytes.len() as u32, fork: item.fork, branches: 0 });
        }
        // Each fork is a branch, whose leftmost row is the nearest earlier one with a lesser fork.
        let mut lesser = Vec::with_capacity(32);
        for (n, item) in items.iter().enumerate().skip(1) {
            while lesser.pop_if(|earlier: &mut usize| items[*earlier].fork > item.fork).is_some() {}
            rows[lesser.last().copied().unwrap_or(0)].branches += 1;
            lesser.push(n);
        }
        let seals = Vec::with_capacity(expected_nodes * USUAL_SEAL_BYTES);
        Self { nodes: Vec::with_capacity(expected_nodes), seals, rows, row_bytes }
    }

    /// `first` is the position of the subtree's first row.
    fn push_subtree(&mut self, shape: &Shape, items: &[Item], first: u16, keeps_pages: bool) -> Result<(), Malformed> {
        let rows = first..first + items.len() as u16;
        let seal_start = self.seals.len();
        if let [only] = items {
            shape.seal_row(only.row, &mut self.seals)?;
            self.push(Kind::Row, rows, seal_start);
        } else if let Some(seal) = run::stored_seal(items).filter(|_| keeps_pages) {
            self.seals.extend_from_slice(seal);
            self.push(Kind::Page, rows, seal_start);
        } else {
            let (left, right) = run::split(items);
            with_stack(|| self.push_subtree(shape, left, first, keeps_pages))?;
            let left_root = self.root();
            with_stack(|| self.push_subtree(shape, right, first + left.len() as u16, keeps_pages))?;
            self.push_branch(shape, left_root, rows)?;
        }
        Ok(())
    }

    /// The right child is the last node so far.
    fn push_branch(&mut self, shape: &Shape, left: u16, rows: Range<u16>) -> Result<(), Malformed> {
        let seal_start = self.seals.len();
        shape.seal_branch(&Children::new(self.seal(left), self.seal(self.root())), &mut self.seals)?;
        self.push(Kind::Branch { left }, rows, seal_start);
        Ok(())
    }

    fn push(&mut self, kind: Kind, rows: Range<u16>, seal_start: usize) {
        self.nodes.push(Entry { kind, rows, seal: seal_start as u32..self.seals.len() as u32 });
    }
}
