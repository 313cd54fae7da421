//! The schema's rules that need only one row or one statement. Validators enforce them, and clients try them beforehand.
//!
//! The reasons given here end up in receipts, under the state root.

use crate::{
    Cell, Column, ColumnId, Condition, Derived, ErasableColumn, Expression, Reason, Rule, RuleKind, Table, TableId,
    Timestamp, Type, Undefined, Value,
    reason::{Columns, Constraint, Name},
    row::{self, Cells},
};

pub fn is_writable(table: &Table) -> Result<(), Reason> {
    match table.rules.iter().find(|rule| rule.kind == RuleKind::System) {
        Some(rule) => Err(Reason::SystemTable { rule: Constraint::new(table, &rule.name) }),
        None => Ok(()),
    }
}

pub fn may_update(table: &Table, set: &[(ColumnId, Expression)]) -> Result<(), Reason> {
    // A hand-made `set` can be long, so it is read once, and not once for each rule.
    let mut is_set = [false; 1 << u8::BITS];
    set.iter().for_each(|(column, _)| is_set[column.index()] = true);
    is_not_revoked(table, |rule| match rule {
        RuleKind::NoUpdate => true,
        RuleKind::NoUpdateOf(column) => is_set[column.index()],
        _ => false,
    })
}

/// Only validators write marks and salts. `is_given` says whether a write has a value for a column.
pub fn gives_no_companion(table: &Table, is_given: impl Fn(ColumnId) -> bool) -> Result<(), Reason> {
    match table.erasable_columns().flat_map(|erasable| erasable.cells().skip(1)).find(|&column| is_given(column)) {
        Some(column) => Err(Reason::UnsettableColumn { table: Name::new(&table.name), number: column.0 }),
        None => Ok(()),
    }
}

pub fn may_delete(table: &Table) -> Result<(), Reason> {
    is_not_revoked(table, |rule| *rule == RuleKind::NoDelete)
}

/// Fails if one of the table's rules forbids the statement, whether or not there is a row to replace.
fn is_not_revoked(table: &Table, forbids: impl Fn(&RuleKind) -> bool) -> Result<(), Reason> {
    match table.rules.iter().find(|rule| forbids(&rule.kind)) {
        Some(rule) => Err(Reason::WriteRevoked { rule: Constraint::new(table, &rule.name) }),
        None => Ok(()),
    }
}

/// The rules that a row can be held to by itself: types, NOT NULL, size and CHECK.
/// Without `now`, a comparison with the block's time is unknown.
pub fn is_sound(table: &Table, row: &[Cell], now: Option<Timestamp>) -> Result<(), Reason> {
    fits_columns(table, row)?;
    table.rules.iter().try_for_each(|rule| meets(table, rule, row, now))
}

/// The same without the table's rules.
pub fn fits_columns(table: &Table, row: &[Cell]) -> Result<(), Reason> {
    let bytes: usize = row.iter().map(|cell| 10 + cell.bytes().map_or(0, <[u8]>::len)).sum();
    if bytes > row::BYTES_MAX {
        let table = Name::new(&table.name);
        return Err(Reason::RowTooLarge { table, bytes: bytes as u32, limit: row::BYTES_MAX as u32 });
    }
    for ((column, &cell), id) in table.columns.iter().zip(row).zip(0..) {
        if (cell == Cell::Null && !column.nullable) || !column.kind.admits(cell) {
            return Err(misfit(table, ColumnId(id), cell));
        }
    }
    Ok(())
}

/// The same for one of the table's rules.
pub fn meets(table: &Table, rule: &Rule, row: &[Cell], now: Option<Timestamp>) -> Result<(), Reason> {
    let constraint = || Constraint::new(table, &rule.name);
    let key = || Columns::new(table, &table.primary_key, row);
    // A CHECK that reads an erasable column reads no other, and speaks of a value that is gone.
    let is_erased = |it: ErasableColumn| rule.kind.reads(it.column) && row::cell(row, it.erased_at) != Cell::Null;
    match is_met_by(&rule.kind, row, now) {
        Ok(true) => Ok(()),
        _ if table.erasable_columns().any(is_erased) => Ok(()),
        Ok(false) => Err(Reason::CheckViolation { rule: constraint(), key: key() }),
        Err(why) => Err(Reason::UndefinedConstraint { rule: constraint(), key: key(), is_group: false, why }),
    }
}

fn is_met_by(rule: &RuleKind, row: &[Cell], now: Option<Timestamp>) -> Result<bool, Undefined> {
    match rule {
        // As in SQL, a CHECK that comes out unknown is met.
        RuleKind::Check(check) => {
            let timed = now.filter(|_| check.mentions(ColumnId::NOW)).map(|_| with_time(row, now));
            Ok(check.strict_truth(timed.as_deref().unwrap_or(row))? != Some(false))
        }
        RuleKind::TextCheck { derived, condition } => {
            let mut values: Vec<Value> = Vec::with_capacity(derived.len());
            for Derived { function, argument } in derived {
                let earlier = argument.index().checked_sub(Derived::id(0).index()).and_then(|n| values.get(n));
                values.push(function.apply(earlier.map_or(row::cell(row, *argument), Value::cell)));
            }
            let mut row = with_time(row, now);
            row.extend(values.iter().map(Value::cell));
            Ok(condition.strict_truth(&row)? != Some(false))
        }
        // Otherwise a writer could keep a row out of a sum by making the sum's filter overflow.
        RuleKind::Balance(balance) => {
            let mut filters = balance.figures.iter().map(|figure| &figure.condition);
            filters.try_for_each(|filter| filter.strictly_selects(row).map(drop)).map(|()| true)
        }
        _ => Ok(true),
    }
}

/// Whether the condition of an update, a delete or a guard selects `row`.
pub fn is_selected(table: &Table, condition: &Condition, row: &[Cell]) -> Result<bool, Reason> {
    condition.strictly_selects(row).map_err(|why| {
        let key = Columns::new(table, &table.primary_key, row);
        Reason::UndefinedCondition { table: Name::new(&table.name), key, why }
    })
}

/// Why the column cannot hold `cell`.
pub fn misfit(table: &Table, column: ColumnId, cell: Cell) -> Reason {
    let Column { name, kind, .. } = &table.columns[column.index()];
    let table = Name::new(&table.name);
    let column = Name::new(name);
    match kind {
        _ if cell == Cell::Null => Reason::NotNull { table, column },
        Type::Text { .. } | Type::Char { .. } if cell.bytes().is_some_and(|text| text.contains(&0)) => {
            Reason::NulInText { table, column }
        }
        Type::Text { chars_max: Some(limit) } if (Type::Text { chars_max: None }).admits(cell) => {
            Reason::TextTooLong { table, column, limit: *limit }
        }
        Type::Char { length } if (Type::Char { length: u32::MAX }).admits(cell) => {
            Reason::TextTooLong { table, column, limit: *length }
        }
        Type::Enum { name, .. } => {
            let expected = Type::Enum { name: Name::new(name).as_str().into(), labels: [].into() };
            Reason::WrongType { table, column, expected }
        }
        _ => Reason::WrongType { table, column, expected: kind.clone() },
    }
}

/// Checked on old rows and new, so that a member can neither take a row nor give one away.
pub fn is_owned_by(member: i64, table: &Table, row: &[Cell]) -> Result<(), Reason> {
    for rule in &table.rules {
        if let RuleKind::OwnedBy(column) = rule.kind
            && row::cell(row, column) != Cell::Int(member)
        {
            let owner = Columns::new(table, &[column], row);
            return Err(Reason::NotOwner { rule: Constraint::new(table, &rule.name), member, owner });
        }
    }
    Ok(())
}

/// `row` with the block's time in the column [`ColumnId::NOW`].
pub fn with_time<'a>(row: &[Cell<'a>], now: Option<Timestamp>) -> Cells<'a> {
    let mut row = Cells::from_slice(row);
    row.resize(ColumnId::NOW.index(), Cell::Null);
    row.push(now.map_or(Cell::Null, |now| Cell::Int(now.int())));
    row
}

/// A dropped table takes no rows, though its text can still be erased.
pub fn is_not_dropped(id: TableId, table: &Table) -> Result<(), Reason> {
    if table.is_dropped() { Err(Reason::UnknownTable { number: id.0 }) } else { Ok(()) }
}

/// A dropped column keeps its values, and has its default in new rows. `set` lists the columns of an UPDATE, and is `None` for an INSERT.
pub fn gives_no_dropped_column(
    table: &Table,
    set: Option<&[(ColumnId, Expression)]>,
    rows: &[Cells],
) -> Result<(), Reason> {
    let is_given = |&id: &ColumnId| match set {
        Some(set) => set.iter().any(|(column, _)| *column == id),
        None => rows.iter().any(|row| row::cell(row, id) != table.columns[id.index()].default.cell()),
    };
    match table.dropped_columns().find(is_given) {
        Some(column) => Err(Reason::UnsettableColumn { table: Name::new(&table.name), number: column.0 }),
        None => Ok(()),
    }
}
