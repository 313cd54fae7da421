//! Working out the summaries of a tree's nodes from the bottom up.
//!
//! A parent nearly always comes just after its children. So summaries of integers stay decoded on a stack until their
//! parent takes them, and are decoded from their bytes only if they are not at its top.

use super::integers::{self, IntegerBounds, IntegerSummary, RowColumn};
use crate::{Shape, shape::LabelBytes};
use smallvec::SmallVec;
use troth_model::{
    Layout, Malformed, Table,
    row::{self, Cells},
    wire::Reader,
};

const USUAL_DEPTH: usize = 12;

pub struct Summariser<'a> {
    layout: &'a Layout,
    table: &'a Table,
    /// `None` if the layout summarises text or bytes.
    integer_columns: Option<Vec<RowColumn>>,
    /// The nodes that have no parent yet: the name and the number of rows of each.
    stack: Vec<(usize, u64)>,
    /// The columns of those nodes, in the same order.
    columns: Vec<IntegerBounds>,
    /// It starts with the summary that was worked out last.
    encoded: Vec<u8>,
}

/// A node's name, and bytes that start with its summary. The name is any number that no other node in use has.
pub type Child<'c> = (usize, &'c [u8]);

impl<'a> Summariser<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        let layout = shape.layout();
        Self {
            layout,
            table: &shape.table,
            integer_columns: integers::row_columns(
                layout,
                shape.table.columns.iter().map(|column| column.kind.holds_bytes()),
            ),
            stack: Vec::with_capacity(USUAL_DEPTH),
            columns: Vec::with_capacity(USUAL_DEPTH * layout.slots.len()),
            encoded: vec![0; integers::room_bytes(layout)],
        }
    }

    #[inline]
    pub fn leaf(&mut self, name: usize, row: &[u8]) -> Result<&[u8], Malformed> {
        let Some(row_columns) = &self.integer_columns else {
            let mut cells = Cells::new();
            row::read(self.table, &mut Reader(row), &mut cells)?;
            self.encoded.clear();
            self.layout.summarise(&cells, &mut self.encoded);
            return Ok(&self.encoded);
        };
        let start = self.columns.len();
        self.columns.resize(start + self.layout.slots.len(), IntegerBounds::NO_VALUES);
        let mut summary = IntegerSummary { layout: self.layout, count: 0, columns: &mut self.columns[start..] };
        summary.set_to_row(row_columns, row)?;
        self.stack.push((name, summary.count));
        Ok(summary.encode(&mut self.encoded))
    }

    #[inline]
    pub fn branch(&mut self, name: usize, left: Child, right: Child) -> Result<&[u8], Malformed> {
        if self.integer_columns.is_none() {
            self.encoded.clear();
            self.layout.merge(left.1, right.1, &mut self.encoded)?;
            return Ok(&self.encoded);
        }
        let width = self.layout.slots.len();
        let mut take = |(child, _): Child| self.stack.pop_if(|(name, _)| *name == child).map(|(_, count)| count);
        let right_count = take(right);
        let left_count = take(left);
        if left_count.or(right_count).is_none() {
            self.columns.resize(self.columns.len() + width, IntegerBounds::NO_VALUES);
        }

        // The parent takes the place of the first of its children that are on the stack.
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
        let encoded = summary.encode(&mut self.encoded);
        self.stack.push((name, summary.count));
        self.columns.truncate(end);
        Ok(encoded)
    }
}

/// Appends the summary of the rows of both, for a branch that is made by itself.
#[inline]
pub fn merge_summaries(layout: &Layout, left: &[u8], right: &[u8], out: &mut LabelBytes) -> Result<(), Malformed> {
    if !integers::has_only_integers(layout) {
        let mut summary = Vec::with_capacity(left.len() + right.len());
        return layout.merge(left, right, &mut summary).map(|()| out.extend_from_slice(&summary));
    }
    let mut columns = SmallVec::<[_; 10]>::new();
    columns.extend(layout.slots.iter().map(|_| IntegerBounds::NO_VALUES));
    let mut summary = IntegerSummary { layout, count: 0, columns: &mut columns };
    summary.add_encoded(left)?;
    summary.add_encoded(right)?;
    out.extend_from_slice(summary.encode(&mut SmallVec::<[u8; 512]>::from_elem(0, integers::room_bytes(layout))));
    Ok(())
}
