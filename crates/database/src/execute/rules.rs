//! The schema's rules, one named check for each. The reasons given here end up in receipts, under the state root.

use super::{Failure, tables::Tables};
use troth_model::{Cell, ColumnId, Condition, Datum, RuleKind, Table, TableId, Value, row};

pub fn is_writable(table: &Table) -> Result<(), String> {
    match table.rules.iter().find(|rule| rule.kind == RuleKind::System) {
        Some(rule) => Err(format!("{}: only the network itself writes to {}", rule.name, table.name)),
        None => Ok(()),
    }
}

pub fn has_every_column(table: &Table, values: &[Value]) -> Result<(), String> {
    match table.declared().len() {
        columns if columns == values.len() => Ok(()),
        columns => Err(format!("{} has {columns} columns, and the row has {}", table.name, values.len())),
    }
}

/// The rules that a row can be held to by itself: types, NOT NULL, size and CHECK.
pub fn is_sound(table: &Table, row: &[Cell]) -> Result<(), String> {
    let bytes: usize = row.iter().map(|cell| 10 + cell.bytes().map_or(0, <[u8]>::len)).sum();
    if bytes > row::BYTES_MAX {
        return Err(format!("the row of {} takes {bytes} bytes, and the most is {}", table.name, row::BYTES_MAX));
    }
    for (column, &cell) in table.columns.iter().zip(row) {
        if cell == Cell::Null && !column.nullable {
            return Err(format!("{}.{} may not be NULL", table.name, column.name));
        }
        if !column.kind.admits(cell) {
            return Err(format!("{}.{} must be a {}", table.name, column.name, column.kind));
        }
    }
    // As in SQL, a CHECK that comes out unknown is met.
    match table
        .rules
        .iter()
        .find(|rule| matches!(&rule.kind, RuleKind::Check(check) if check.truth(row) == Some(false)))
    {
        Some(rule) => {
            Err(format!("{}: the row with {} fails this CHECK", rule.name, describe(table, &table.primary_key, row)))
        }
        None => Ok(()),
    }
}

/// Checked on old rows and new, so that a member can neither take a row nor give one away.
pub fn is_owned_by(member: i64, table: &Table, row: &[Cell]) -> Result<(), String> {
    for rule in &table.rules {
        if let RuleKind::OwnedBy(column) = rule.kind
            && row::cell(row, column) != Cell::Int(member)
        {
            let owner = describe(table, &[column], row);
            return Err(format!("{}: member {member} may write only its own rows, not one with {owner}", rule.name));
        }
    }
    Ok(())
}

pub fn repeated_primary_key(table: &Table, row: &[Cell]) -> String {
    format!("{}: another row has {}", table.indexes[0].name, describe(table, &table.primary_key, row))
}

/// UNIQUE and REFERENCES, for a row that is now in its table.
pub fn fits_among_others(tables: &mut Tables, id: TableId, row: &[Cell]) -> Result<(), Failure> {
    let table = tables.table(id)?;
    for rule in &table.rules {
        let (RuleKind::Unique(columns) | RuleKind::References { columns, .. }) = &rule.kind else { continue };
        if columns.iter().any(|&column| row::cell(row, column) == Cell::Null) {
            continue;
        }
        let broken = |what: &str| Failure::Rejected(format!("{}: {what} {}", rule.name, describe(table, columns, row)));
        if let RuleKind::References { parent, parent_columns, .. } = &rule.kind {
            if tables.select(*parent, &holding(parent_columns, columns, row), 1)?.is_empty() {
                return Err(broken(&format!("no row of {} goes with", tables.table(*parent)?.name)));
            }
        } else if tables.select(id, &holding(columns, columns, row), 2)?.len() > 1 {
            return Err(broken("another row has"));
        }
    }
    Ok(())
}

/// REFERENCES from the other side, for a row that has been taken out.
pub fn leaves_no_orphan(tables: &mut Tables, id: TableId, row: &[Cell]) -> Result<(), Failure> {
    let table = tables.table(id)?;
    for (child_id, child) in (0..).map(TableId).zip(tables.schema().catalogue.tables()) {
        for rule in &child.rules {
            if let RuleKind::References { columns, parent, parent_columns } = &rule.kind
                && *parent == id
                && parent_columns.iter().all(|&column| row::cell(row, column) != Cell::Null)
                && tables.select(id, &holding(parent_columns, parent_columns, row), 1)?.is_empty()
                && !tables.select(child_id, &holding(columns, parent_columns, row), 1)?.is_empty()
            {
                let key = describe(table, parent_columns, row);
                return Err(Failure::Rejected(format!(
                    "{}: rows of {} still refer to the row with {key}",
                    rule.name, child.name
                )));
            }
        }
    }
    Ok(())
}

/// `columns` hold what `row` has in `sources`.
fn holding(columns: &[ColumnId], sources: &[ColumnId], row: &[Cell]) -> Condition {
    let equal = |(&column, &source)| Condition::equal(column, row::cell(row, source).to_value());
    Condition::And(columns.iter().zip(sources).map(equal).collect())
}

/// Such as `id = 7`. Long values are cut, so that a rejection cannot be used to store them.
pub fn describe(table: &Table, columns: &[ColumnId], row: &[Cell]) -> String {
    let one = |&id: &ColumnId| {
        let column = &table.columns[id.index()];
        match Datum::new(&column.kind, row::cell(row, id)) {
            Datum::Null => format!("{} = NULL", column.name),
            datum => format!("{} = {:.40}", column.name, datum.to_string()),
        }
    };
    columns.iter().map(one).collect::<Vec<_>>().join(" and ")
}
