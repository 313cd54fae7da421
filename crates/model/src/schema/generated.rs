//! Values that only validators know: the block's time, the next id and a random UUID.
//!
//! An inserted row, or a column's default, asks for one with a placeholder. That is empty bytes, which no column of times,
//! integers or UUIDs can hold. The column's type says which of the three is meant.

use crate::{Cell, Column, ColumnId, Table, Type, Value};

impl Value {
    pub const PLACEHOLDER: Self = Self::Bytes(Vec::new());
}

impl ColumnId {
    /// No table has this column. In a `SET` or a `CHECK` it is the block's time, and is of the type [`Type::NOW`].
    pub const NOW: Self = Self((Self::HIDDEN + Table::COLUMNS_MAX) as u8);
}

impl Type {
    /// Blocks are dated in milliseconds.
    pub const NOW: Self = Self::PreciseTime { precision: 3, has_zone: true };
}

impl Column {
    /// Whether validators replace `cell` when it is inserted in this column.
    pub fn is_placeholder(&self, cell: Cell) -> bool {
        matches!(cell, Cell::Bytes([])) && (self.kind.is_time() || self.kind == Type::Uuid || self.is_identity())
    }

    pub fn has_generated_default(&self) -> bool {
        self.is_placeholder(self.default.cell())
    }

    /// Whether validators number its rows. No member may then choose its value, or it could take another's next id.
    pub fn is_identity(&self) -> bool {
        self.kind.is_integer() && self.default == Value::PLACEHOLDER
    }
}
