//! The schema's rules, one named check for each. The reasons given here end up in receipts, under the state root.

use super::{Failure, folded, generate, tables::Tables};
use troth_model::{
    Cell, Column, ColumnId, Condition, Derived, Expression, Reason, Rule, RuleKind, Table, TableId, Timestamp, Type,
    Undefined, Value,
    reason::{Columns, Constraint, Name},
    row,
};

pub fn is_writable(table: &Table) -> Result<(), Reason> {
    match table.rules.iter().find(|rule| rule.kind == RuleKind::System) {
        Some(rule) => Err(Reason::SystemTable { rule: Constraint::new(table, &rule.name) }),
        None => Ok(()),
    }
}

pub fn may_update(table: &Table, set: &[(ColumnId, Expression)]) -> Result<(), Failure> {
    // A hand-made `set` can be long, so it is read once, and not once for each rule.
    let mut is_set = [false; 1 << u8::BITS];
    set.iter().for_each(|(column, _)| is_set[column.index()] = true);
    is_not_revoked(table, |rule| match rule {
        RuleKind::NoUpdate => true,
        RuleKind::NoUpdateOf(column) => is_set[column.index()],
        _ => false,
    })
}

pub fn may_delete(table: &Table) -> Result<(), Failure> {
    is_not_revoked(table, |rule| *rule == RuleKind::NoDelete)
}

/// Fails if one of the table's rules forbids the statement, whether or not there is a row to replace.
fn is_not_revoked(table: &Table, forbids: impl Fn(&RuleKind) -> bool) -> Result<(), Failure> {
    match table.rules.iter().find(|rule| forbids(&rule.kind)) {
        Some(rule) => Err(Failure::Rejected(Reason::WriteRevoked { rule: Constraint::new(table, &rule.name) })),
        None => Ok(()),
    }
}

pub fn has_every_column(table: &Table, values: &[Value]) -> Result<(), Reason> {
    let expected = table.declared().len() as u32;
    let found = values.len() as u32;
    if found != expected {
        return Err(Reason::WrongColumnCount { table: Name::new(&table.name), expected, found });
    }
    Ok(())
}

/// The rules that a row can be held to by itself: types, NOT NULL, size and CHECK.
/// Without `now`, a comparison with the block's time is unknown.
pub fn is_sound(table: &Table, row: &[Cell], now: Option<Timestamp>) -> Result<(), Reason> {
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
    table.rules.iter().try_for_each(|rule| meets(table, rule, row, now))
}

/// The same for one of the table's rules.
pub fn meets(table: &Table, rule: &Rule, row: &[Cell], now: Option<Timestamp>) -> Result<(), Reason> {
    let constraint = || Constraint::new(table, &rule.name);
    let key = || Columns::new(table, &table.primary_key, row);
    match is_met_by(&rule.kind, row, now) {
        Ok(true) => Ok(()),
        Ok(false) => Err(Reason::CheckViolation { rule: constraint(), key: key() }),
        Err(why) => Err(Reason::UndefinedConstraint { rule: constraint(), key: key(), is_group: false, why }),
    }
}

fn is_met_by(rule: &RuleKind, row: &[Cell], now: Option<Timestamp>) -> Result<bool, Undefined> {
    match rule {
        // As in SQL, a CHECK that comes out unknown is met.
        RuleKind::Check(check) => {
            let timed = now.filter(|_| check.mentions(ColumnId::NOW)).map(|_| generate::with_time(row, now));
            Ok(check.strict_truth(timed.as_deref().unwrap_or(row))? != Some(false))
        }
        RuleKind::TextCheck { derived, condition } => {
            let mut values: Vec<Value> = Vec::with_capacity(derived.len());
            for Derived { function, argument } in derived {
                let earlier = argument.index().checked_sub(Derived::id(0).index()).and_then(|n| values.get(n));
                values.push(function.apply(earlier.map_or(row::cell(row, *argument), Value::cell)));
            }
            let mut row = generate::with_time(row, now);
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
pub fn is_selected(table: &Table, condition: &Condition, row: &[Cell]) -> Result<bool, Failure> {
    condition.strictly_selects(row).map_err(|why| {
        let key = Columns::new(table, &table.primary_key, row);
        Failure::Rejected(Reason::UndefinedCondition { table: Name::new(&table.name), key, why })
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
    } else if let RuleKind::UniqueIgnoringCase { folded, .. } = &rule.kind {
        if folded::has_twin(tables, id, columns, folded, row)? {
            return Err(Failure::Rejected(Reason::UniqueViolation { rule: broken(), key: key() }));
        }
    } else if tables.select(id, &holding(columns, columns, row), 2)?.len() > 1 {
        return Err(Failure::Rejected(Reason::UniqueViolation { rule: broken(), key: key() }));
    }
    Ok(())
}

/// REFERENCES from the other side, for a row that has been taken out.
pub fn leaves_no_orphan(tables: &mut Tables, id: TableId, row: &[Cell]) -> Result<(), Failure> {
    let table = tables.table(id)?;
    for &(child_id, number) in &tables.schema().constraints(id).referrers {
        let child = tables.table(child_id)?;
        let rule = &child.rules[number];
        tables.work.charge(1)?;
        if let RuleKind::References { columns, parent_columns, .. } = &rule.kind
            && parent_columns.iter().all(|&column| row::cell(row, column) != Cell::Null)
            && tables.select(id, &holding(parent_columns, parent_columns, row), 1)?.is_empty()
            && !tables.select(child_id, &holding(columns, parent_columns, row), 1)?.is_empty()
        {
            let rule = Constraint::new(child, &rule.name);
            let key = Columns::new(table, parent_columns, row);
            return Err(Failure::Rejected(Reason::StillReferenced { rule, key }));
        }
    }
    Ok(())
}

/// `columns` hold what `row` has in `sources`.
fn holding(columns: &[ColumnId], sources: &[ColumnId], row: &[Cell]) -> Condition {
    let equal = |(&column, &source)| Condition::equal(column, row::cell(row, source).to_value());
    Condition::And(columns.iter().zip(sources).map(equal).collect())
}
