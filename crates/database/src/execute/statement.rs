//! INSERT, UPDATE and DELETE. Each takes some rows out and puts some in, and the rules are checked on both.

use super::{
    rules,
    tables::{Failure, Tables},
};
use std::sync::Arc;
use troth_model::{
    Cell, ColumnId, Expression, Statement, Table, TableId, Value,
    row::{self, Cells},
};

/// Nothing about the statement is taken on trust: its signer may have made it by hand.
pub fn run(tables: &mut Tables, member: i64, statement: &Statement) -> Result<(), Failure> {
    let (Statement::Insert { table: id, .. }
    | Statement::Update { table: id, .. }
    | Statement::Delete { table: id, .. }) = *statement;
    let (table, since) = (tables.table(id)?, Cell::Int(tables.version().0));
    tables.charge(1)?;
    rules::is_writable(table).map_err(Failure::Rejected)?;
    match statement {
        Statement::Insert { rows, .. } => {
            let new = rows.iter().map(|values| inserted(table, since, values)).collect::<Result<Vec<_>, _>>();
            replace(tables, member, id, &[], &new.map_err(Failure::Rejected)?)
        }
        Statement::Update { set, condition, .. } => {
            let old = tables.select(id, condition, usize::MAX)?;
            tables.charge(old.len() as u64 * (set.iter().map(|(_, value)| value.size() as u64).sum::<u64>() / 8))?;
            let new = old.iter().map(|bytes| updated(table, since, set, bytes)).collect::<Result<Vec<_>, _>>()?;
            replace(tables, member, id, &old, &new)
        }
        Statement::Delete { condition, .. } => {
            let old = tables.select(id, condition, usize::MAX)?;
            replace(tables, member, id, &old, &[])
        }
    }
}

fn inserted<'a>(table: &Table, since: Cell<'a>, values: &'a [Value]) -> Result<Cells<'a>, String> {
    rules::has_every_column(table, values)?;
    Ok([since, Cell::Null].into_iter().chain(values.iter().map(Value::cell)).collect())
}

fn updated<'a>(
    table: &Table,
    since: Cell<'a>,
    set: &'a [(ColumnId, Expression)],
    bytes: &'a [u8],
) -> Result<Cells<'a>, Failure> {
    let old = row::decode(table, bytes)?;
    let mut new = old.clone();
    new[ColumnId::SINCE.index()] = since;
    for (id, value) in set {
        let Some(column) = table.columns.get(id.index()).filter(|_| id.index() >= ColumnId::HIDDEN) else {
            return Err(Failure::Rejected(format!("column number {} of {} cannot be set", id.0, table.name)));
        };
        let value = value.evaluate(&old).and_then(|value| value.cell());
        new[id.index()] =
            value.map_err(|error| Failure::Rejected(format!("{}.{}: {error}", table.name, column.name)))?;
    }
    Ok(new)
}

/// All go out before any comes in, and rules between rows are checked last, so the order of rows does not matter:
/// `SET id = id + 1` does not collide with itself.
fn replace(tables: &mut Tables, member: i64, id: TableId, old: &[Arc<[u8]>], new: &[Cells]) -> Result<(), Failure> {
    let table = tables.table(id)?;
    let old_rows = old.iter().map(|bytes| row::decode(table, bytes)).collect::<Result<Vec<_>, _>>()?;
    for (bytes, row) in old.iter().zip(&old_rows) {
        rules::is_owned_by(member, table, row).map_err(Failure::Rejected)?;
        tables.remove(id, bytes)?;
    }
    for row in new {
        rules::is_sound(table, row).and_then(|()| rules::is_owned_by(member, table, row)).map_err(Failure::Rejected)?;
        if tables.get(id, row)?.is_some() {
            return Err(Failure::Rejected(rules::repeated_primary_key(table, row)));
        }
        tables.add(id, row)?;
    }
    new.iter().try_for_each(|row| rules::fits_among_others(tables, id, row))?;
    old_rows.iter().try_for_each(|row| rules::leaves_no_orphan(tables, id, row))
}
