//! When a store is scrubbed of erased values, and of which. [`troth_trie::Journal::begin_scrub`] does the work.
//!
//! A store records how many rows of `troth_erasures` it has been scrubbed of. A scrub begins once the next is old enough, and
//! covers all that the saved state has then. So a member that erases without pause causes one scrub in each delay.

use crate::State;
use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};
use troth_model::{
    Cell, ColumnId, Comparison, Condition, Malformed, TableId, Timestamp, row, system::erasures, wire::Reader,
};
use troth_trie::{ErasedRows, Shape, StoreError};

/// The cells that some rows of `troth_erasures` name.
#[derive(Default)]
pub struct ErasedCells {
    tables: BTreeSet<TableId>,
    /// Their rows' `_since`, which rules out nearly every other row without decoding it.
    versions: HashSet<i64>,
    /// Each with its row, as [`erasures::VERSION`] has it.
    cells: HashSet<(TableId, ColumnId, Vec<u8>)>,
}

impl State {
    /// How many cells have ever been erased.
    pub fn erasures(&self) -> Result<u64, StoreError> {
        self.0.schema.erasures.map_or(Ok(0), |id| self.rows_in(self.0.schema.primary(id)))
    }

    /// Whether the erasure after the first `count` was made at least `delay` before `now`.
    pub(crate) fn has_erasure_due(&self, count: u64, now: Timestamp, delay: Duration) -> Result<bool, StoreError> {
        let mut is_due = false;
        self.for_each_erasure(Comparison::Equal, count + 1, |record| {
            is_due = row::cell(record, erasures::AT).int().is_some_and(|at| now.since(Timestamp(at as u64)) >= delay);
            Ok(())
        })?;
        Ok(is_due)
    }

    /// The cells of all erasures but the first `count`.
    pub(crate) fn erased_cells(&self, count: u64) -> Result<ErasedCells, StoreError> {
        let mut erased = ErasedCells::default();
        self.for_each_erasure(Comparison::Greater, count, |record| {
            const MALFORMED: Malformed = Malformed("record of an erasure");
            let number = |column| row::cell(record, column).int().ok_or(MALFORMED);
            let (table, column) = (TableId(number(erasures::TABLE_ID)? as u16), number(erasures::COLUMN_ID)? as u8);
            let version = row::cell(record, erasures::VERSION).bytes().ok_or(MALFORMED)?;
            erased.tables.insert(table);
            erased.versions.extend(since(version)?);
            erased.cells.insert((table, ColumnId(column), version.into()));
            Ok(())
        })?;
        Ok(erased)
    }

    /// Visits the rows of `troth_erasures` whose numbers compare so with `number`.
    fn for_each_erasure(
        &self,
        comparison: Comparison,
        number: u64,
        mut visit: impl FnMut(&[Cell]) -> Result<(), Malformed>,
    ) -> Result<(), StoreError> {
        let Some(ledger) = self.0.schema.erasures.map(|id| self.0.schema.primary(id)) else { return Ok(()) };
        let wanted = Condition::Compare(erasures::NUMBER, comparison, (number as i64).into());
        let records = self.read_freely(ledger, |search| search.rows(&wanted, usize::MAX))?;
        let table = &self.0.schema.shapes[ledger].table;
        Ok(records.iter().try_for_each(|record| visit(&row::decode(table, record)?))?)
    }
}

impl ErasedRows for ErasedCells {
    fn concern(&self, shape: &Shape) -> bool {
        self.tables.contains(&shape.id.table)
    }

    fn contain(&self, shape: &Shape, bytes: &[u8]) -> Result<bool, Malformed> {
        if since(bytes)?.is_none_or(|since| !self.versions.contains(&since)) {
            return Ok(false);
        }
        let row = row::decode(&shape.table, bytes)?;
        let version = erasures::version_of(&shape.table, &row);
        let mut with_values = shape.table.erasable_columns().filter(|erasable| erasable.has_value(&row));
        Ok(with_values.any(|erasable| self.cells.contains(&(shape.id.table, erasable.column, version.clone()))))
    }
}

/// The `_since` of an encoded row, which is its first cell.
fn since(bytes: &[u8]) -> Result<Option<i64>, Malformed> {
    let mut reader = Reader(bytes);
    (reader.wide()? & 1 == 1).then(|| reader.signed()).transpose()
}
