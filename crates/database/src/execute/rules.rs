//! The schema's rules between rows, one named check for each. The reasons given here end up in receipts, under the state root.

use super::{Failure, folded, tables::Tables};
use troth_model::{
    Catalogue, Cell, ColumnId, Condition, Reason, Rule, RuleKind, Rules, Table, TableId, Value,
    reason::{Columns, Constraint, Name},
    row,
};

pub use troth_model::row_rules::*;

/// Fails if the table gains a `NOT NULL` column in the `next` catalogue that any row of the `old` table would lack.
/// That constraint's job would fail too, but only once the column was there to stay.
pub fn fills_required_columns(rules: &Rules, id: TableId, old: &Table, next: &Catalogue) -> Result<(), Reason> {
    let new = &next.tables()[usize::from(id.0)];
    let Some(column) = new.required_column_missing_in(old).filter(|_| rules.has_alterations) else { return Ok(()) };
    Err(Reason::NotNull { table: Name::new(&new.name), column: Name::new(&new.columns[column.index()].name) })
}

pub fn has_every_column(table: &Table, values: &[Value]) -> Result<(), Reason> {
    let expected = table.declared().len() as u32;
    let found = values.len() as u32;
    if found != expected {
        return Err(Reason::WrongColumnCount { table: Name::new(&table.name), expected, found });
    }
    Ok(())
}

pub fn repeated_primary_key(table: &Table, row: &[Cell]) -> Reason {
    let rule = Constraint::new(table, &table.indexes[0].name);
    Reason::UniqueViolation { rule, key: Columns::new(table, &table.primary_key, row) }
}

/// UNIQUE and REFERENCES, for a row that is now in its table.
pub fn fits_among_others(tables: &mut Tables, id: TableId, row: &[Cell]) -> Result<(), Failure> {
    tables.table(id)?.rules.iter().try_for_each(|rule| fits_under(rule, tables, id, row))
}

/// The same for one of the table's rules.
pub fn fits_under(rule: &Rule, tables: &mut Tables, id: TableId, row: &[Cell]) -> Result<(), Failure> {
    let (RuleKind::Unique(columns)
    | RuleKind::UniqueIgnoringCase { columns, .. }
    | RuleKind::UniqueIgnoringUnicodeCase { columns, .. }
    | RuleKind::References { columns, .. }) = &rule.kind
    else {
        return Ok(());
    };
    if columns.iter().any(|&column| row::cell(row, column) == Cell::Null) {
        return Ok(());
    }
    let table = tables.table(id)?;
    let broken = || Constraint::new(table, &rule.name);
    let key = || Columns::new(table, columns, row);
    if let RuleKind::References { parent, parent_columns, .. } = &rule.kind {
        if tables.select(*parent, &holding(parent_columns, columns, row), 1)?.is_empty() {
            let parent = Name::new(&tables.table(*parent)?.name);
            return Err(Failure::Rejected(Reason::MissingParent { rule: broken(), parent, key: key() }));
        }
    } else if !matches!(rule.kind, RuleKind::Unique(_)) {
        if folded::has_twin(tables, id, columns, &rule.kind.foldings(), row)? {
            return Err(Failure::Rejected(Reason::UniqueViolation { rule: broken(), key: key() }));
        }
    } else if tables.select(id, &holding(columns, columns, row), 2)?.len() > 1 {
        return Err(Failure::Rejected(Reason::UniqueViolation { rule: broken(), key: key() }));
    }
    Ok(())
}

/// `columns` hold what `row` has in `sources`.
pub fn holding(columns: &[ColumnId], sources: &[ColumnId], row: &[Cell]) -> Condition {
    let equal = |(&column, &source)| Condition::equal(column, row::cell(row, source).to_value());
    Condition::And(columns.iter().zip(sources).map(equal).collect())
}
