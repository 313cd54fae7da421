//! Working out the summaries of a tree's nodes from the bottom up.
//!
//! A parent nearly always comes just after its children. So summaries of integers stay decoded on a stack until their
//! parent takes them, and are decoded from their bytes only if they are not at its top.

use super::{
    arena::{Arena, Span},
    integers::{self, IntegerBounds, IntegerSummary, RowColumns},
};
use crate::{
    Shape,
    scratch::{Pool, Reusable, Scratch},
    shape::LabelBytes,
};
use std::{cell::RefCell, thread::LocalKey};
use troth_model::{
    Layout, Malformed, Table, Value,
    row::{self, Cells},
    seal::HASH_BYTES,
    wire::Reader,
};

pub struct Summariser<'a> {
    layout: &'a Layout,
    table: &'a Table,
    /// `None` if the layout summarises text, bytes or a column with a fill.
    integer_columns: Option<RowColumns>,
    stack: Scratch<Stack>,
    /// The newest node's number of rows.
    count: u64,
    /// The newest node's summary, if it is not of integers.
    encoded: Vec<u8>,
}

/// The nodes that have no parent yet.
#[derive(Default)]
struct Stack {
    /// The seal and the number of rows of each.
    nodes: Vec<(Span, u64)>,
    /// Their columns in the same order, and then those of the newest node.
    columns: Vec<IntegerBounds>,
}

/// A node's seal, and bytes that start with its summary.
pub type Child<'c> = (Span, &'c [u8]);

impl<'a> Summariser<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        let layout = shape.layout();
        Self {
            layout,
            table: &shape.table,
            integer_columns: integers::row_columns(
                layout,
                shape.table.columns.iter().map(|column| column.kind.holds_bytes()),
            )
            .filter(|_| layout.slots.iter().all(|slot| shape.table.columns[slot.column.index()].fill == Value::Null)),
            stack: Scratch::default(),
            count: 0,
            encoded: Vec::new(),
        }
    }

    pub fn clear(&mut self) {
        self.stack.clear();
    }

    /// Summarises a row. [`Self::write_seal`] must come next.
    #[inline]
    pub fn leaf(&mut self, row: &[u8]) -> Result<(), Malformed> {
        let Some(row_columns) = &self.integer_columns else { return self.leaf_with_bytes(row) };
        let columns = self.stack.newest(self.layout);
        columns.fill(IntegerBounds::NO_VALUES);
        self.count = 1;
        IntegerSummary { layout: self.layout, count: 0, columns }.set_to_row(row_columns, row)
    }

    #[inline(never)]
    fn leaf_with_bytes(&mut self, row: &[u8]) -> Result<(), Malformed> {
        let mut cells = Cells::new();
        row::read(self.table, &mut Reader(row), &mut cells)?;
        self.encoded.clear();
        self.layout.summarise(&cells, &mut self.encoded);
        Ok(())
    }

    /// Summarises the rows of two nodes. [`Self::write_seal`] must come next.
    #[inline]
    pub fn branch(&mut self, left: Child, right: Child) -> Result<(), Malformed> {
        if self.integer_columns.is_none() {
            self.encoded.clear();
            return self.layout.merge(left.1, right.1, &mut self.encoded);
        }
        let width = self.layout.slots.len();
        let mut take = |(child, _): Child| self.stack.nodes.pop_if(|(seal, _)| *seal == child).map(|(_, count)| count);
        let right_count = take(right);
        let left_count = take(left);
        if left_count.or(right_count).is_none() {
            self.stack.newest(self.layout).fill(IntegerBounds::NO_VALUES);
        }

        // The parent takes the place of the first of its children that are on the stack.
        let depth = self.stack.nodes.len();
        let (columns, second) = self.stack.columns[depth * width..].split_at_mut(width);
        let mut summary =
            IntegerSummary { layout: self.layout, count: left_count.or(right_count).unwrap_or(0), columns };
        if let Some(second_count) = left_count.and(right_count) {
            summary.add(second_count, second)?;
        }
        if left_count.is_none() {
            summary.add_encoded(left.1)?;
        }
        if right_count.is_none() {
            summary.add_encoded(right.1)?;
        }
        self.count = summary.count;
        Ok(())
    }

    /// Appends the newest node's seal, with a gap for its hash.
    #[inline]
    pub fn write_seal(&mut self, arena: &mut Arena) -> Span {
        if self.integer_columns.is_none() {
            return arena.append(HASH_BYTES, &self.encoded);
        }
        let columns = self.stack.newest(self.layout);
        let summary = IntegerSummary { layout: self.layout, count: self.count, columns };
        let length =
            summary.encode(&mut arena.room(HASH_BYTES + integers::room_bytes(self.layout))[HASH_BYTES..]).len();
        let seal = arena.commit(HASH_BYTES + length);
        self.stack.nodes.push((seal, self.count));
        seal
    }
}

impl Stack {
    #[inline(always)]
    fn newest(&mut self, layout: &Layout) -> &mut [IntegerBounds] {
        place(&mut self.columns, layout, self.nodes.len())
    }
}

impl Reusable for Stack {
    const KEPT_BYTES_MAX: usize = 32 << 10;

    fn pool() -> &'static LocalKey<Pool<Self>> {
        thread_local!(static POOL: Pool<Stack> = Pool::default());
        &POOL
    }

    fn clear(&mut self) {
        // A node's columns are set before they are read.
        self.nodes.clear();
    }

    fn memory_bytes(&self) -> usize {
        self.nodes.capacity() * size_of::<(Span, u64)>() + self.columns.capacity() * size_of::<IntegerBounds>()
    }
}

/// The columns of the node at `depth` in the stack.
#[inline(always)]
fn place<'c>(columns: &'c mut Vec<IntegerBounds>, layout: &Layout, depth: usize) -> &'c mut [IntegerBounds] {
    let width = layout.slots.len();
    if columns.len() < (depth + 1) * width {
        columns.resize((depth + 1) * width, IntegerBounds::NO_VALUES);
    }
    &mut columns[depth * width..][..width]
}

/// Appends the summary of the rows of both, for a branch that is made by itself.
#[inline]
pub fn merge_summaries(layout: &Layout, left: &[u8], right: &[u8], out: &mut LabelBytes) -> Result<(), Malformed> {
    thread_local!(static BUFFERS: RefCell<(Vec<IntegerBounds>, Vec<u8>)> = RefCell::default());
    BUFFERS.with_borrow_mut(|(columns, encoded)| {
        if !integers::has_only_integers(layout) {
            encoded.clear();
            return layout.merge(left, right, encoded).map(|()| out.extend_from_slice(encoded));
        }
        let columns = place(columns, layout, 0);
        columns.fill(IntegerBounds::NO_VALUES);
        let mut summary = IntegerSummary { layout, count: 0, columns };
        summary.add_encoded(left)?;
        summary.add_encoded(right)?;
        encoded.resize(integers::room_bytes(layout), 0);
        out.extend_from_slice(summary.encode(encoded));
        Ok(())
    })
}
