//! Working out the summaries of a tree's nodes from the bottom up.
//!
//! A parent nearly always comes just after its children. So summaries of integers stay decoded on a stack until their
//! parent takes them, and are decoded from their bytes only if they are not at its top.

use troth_model::{Cell, IntegerBounds, IntegerSummary, Layout, Malformed};

pub struct Summariser<'a> {
    layout: &'a Layout,
    has_only_integers: bool,
    /// The nodes that have no parent yet: the name and the number of rows of each.
    stack: Vec<(usize, u64)>,
    /// The columns of those nodes, in the same order.
    columns: Vec<IntegerBounds>,
    /// The summary that was worked out last.
    encoded: Vec<u8>,
}

/// A node's name and its encoded summary. The name is any number that no other node in use has.
pub type Child<'c> = (usize, &'c [u8]);

impl<'a> Summariser<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let has_only_integers = layout.has_only_integers();
        Self { layout, has_only_integers, stack: Vec::new(), columns: Vec::new(), encoded: Vec::with_capacity(128) }
    }

    #[inline]
    pub fn leaf(&mut self, name: usize, row: &[Cell]) -> &[u8] {
        self.encoded.clear();
        if !self.has_only_integers {
            self.layout.summarise(row, &mut self.encoded);
            return &self.encoded;
        }
        let start = self.push_columns();
        let mut summary = IntegerSummary { layout: self.layout, count: 0, columns: &mut self.columns[start..] };
        summary.add_row(row);
        summary.encode(&mut self.encoded);
        self.stack.push((name, summary.count));
        &self.encoded
    }

    #[inline]
    pub fn branch(&mut self, name: usize, left: Child, right: Child) -> Result<&[u8], Malformed> {
        self.encoded.clear();
        if !self.has_only_integers {
            self.layout.merge(left.1, right.1, &mut self.encoded)?;
            return Ok(&self.encoded);
        }
        let mut take = |(child, _): Child| self.stack.pop_if(|(name, _)| *name == child).map(|(_, count)| count);
        let right_count = take(right);
        let left_count = take(left);
        if left_count.or(right_count).is_none() {
            self.push_columns();
        }

        // The parent takes the place of the first of its children that are on the stack.
        let width = self.layout.slots.len();
        let second_count = left_count.and(right_count);
        let end = self.columns.len() - second_count.map_or(0, |_| width);
        let (columns, second) = self.columns[end - width..].split_at_mut(width);
        let mut summary =
            IntegerSummary { layout: self.layout, count: left_count.or(right_count).unwrap_or(0), columns };
        summary.add(second_count.unwrap_or(0), second)?;
        if left_count.is_none() {
            summary.add_encoded(left.1)?;
        }
        if right_count.is_none() {
            summary.add_encoded(right.1)?;
        }
        summary.encode(&mut self.encoded);
        self.stack.push((name, summary.count));
        self.columns.truncate(end);
        Ok(&self.encoded)
    }

    /// Returns where they start.
    #[inline]
    fn push_columns(&mut self) -> usize {
        let start = self.columns.len();
        self.columns.resize(start + self.layout.slots.len(), IntegerBounds::NO_VALUES);
        start
    }
}
