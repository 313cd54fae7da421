//! The ids of an INSERT, foreseen before it commits. This is for a transaction that cannot [reserve](super::generating) them.
//!
//! Validators count on from the greatest id that the column has held. The transaction reads that id, and so aborts if another
//! takes the next one first. An id can also be taken without a trace, by a row that is inserted and deleted in one transaction.
//! So guards check the ids that were really given.

use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Guard, Order, Range, Rows, Sort, Statement, TableId, Value, Versions,
    system::id_ranges,
};

use super::{Row, WritePlan, admitted, whole_rows};
use crate::{Command, Plan, ValueError, quoted_name};

/// A query for the greatest id that any row has held in a column, or that is reserved.
pub fn greatest_id(catalogue: &Catalogue, id: TableId, column: ColumnId) -> Plan {
    let table = catalogue.table(id).expect("no table is ever taken out of a catalogue");
    if catalogue.rules().has_reserved_values {
        let [name, of_table] = [&table.columns[column.index()].name, &table.name].map(|name| quoted_name(name));
        let sql = format!(
            "SELECT greatest((SELECT max({name}) FROM {of_table} FOR SYSTEM_TIME ALL), \
             (SELECT max(last_id) FROM {} WHERE table_id = {} AND column_id = {}))",
            id_ranges::NAME,
            id.0,
            column.0
        );
        if let Ok(Command::Select(plan)) = crate::parse(&sql, &[], catalogue) {
            return plan;
        }
    }
    let mut plan =
        Plan { limit: Some(1), read_in_order: true, ..whole_rows(id, table, Condition::TRUE, Versions::All) };
    let order = Order::total([Sort { column, descending: true, nulls_first: true }], table, Versions::All);
    plan.sources[0].scan.rows = Some(Rows { order, limit: Some(1) });
    (plan.outputs, plan.headings) =
        (vec![plan.outputs.swap_remove(column.index())], vec![plan.headings.swap_remove(column.index())]);
    plan
}

impl WritePlan {
    /// The first identity column that an INSERT returns.
    pub(super) fn foreseen_identity(&self) -> Option<ColumnId> {
        let mut columns = self.generated_columns();
        let returned = columns.find(|&id| self.table.columns[id.index()].is_identity() && self.returns(id));
        returned.filter(|_| matches!(self.statement, Statement::Insert { .. }))
    }

    /// A query for the greatest id of any row, live or old. `None` unless the write returns new ids.
    pub fn read_of_greatest_id(&self, catalogue: &Catalogue) -> Option<Plan> {
        Some(greatest_id(catalogue, self.table_id, self.foreseen_identity()?))
    }

    /// The rows that would have taken the ids after `greatest`. A write to any other leaves the foreseen ids right.
    pub fn ids_above(&self, greatest: i64) -> Option<Range> {
        let condition = Condition::Compare(self.foreseen_identity()?, Comparison::Greater, greatest.into());
        (!self.is_for_effect).then_some(Range { table: self.table_id, condition, last: None })
    }

    /// How many rows `statements` insert in the table that this writes to.
    pub fn rows_inserted_by(&self, statements: &[Statement]) -> u64 {
        let inserted = |statement: &Statement| match statement {
            Statement::Insert { table, rows } if *table == self.table_id => rows.len() as u64,
            _ => 0,
        };
        statements.iter().map(inserted).sum()
    }

    /// Numbers the new ones among `rows` as validators will, and returns the guards that must follow their INSERT.
    pub(super) fn number(&self, rows: &mut [Row], last_id: i128) -> Result<Vec<Statement>, ValueError> {
        let Some(column) = self.foreseen_identity() else { return Ok(Vec::new()) };
        let new = rows.iter_mut().map(|row| &mut row[column.index()]).filter(|id| **id == Value::PLACEHOLDER);
        let mut last = None;
        for (id, number) in new.zip(last_id + 1..) {
            *id = admitted(number.try_into().ok().map(Value::Int), &self.table.columns[column.index()])?;
            last = Some(id.clone());
        }
        let Some(last) = last else { return Ok(Vec::new()) };
        let guard = |comparison, count| {
            Statement::Guard(Guard::of_count(
                self.table_id,
                Condition::Compare(column, comparison, last.clone()),
                count,
            ))
        };
        Ok(vec![guard(Comparison::Equal, 1), guard(Comparison::Greater, 0)])
    }
}
