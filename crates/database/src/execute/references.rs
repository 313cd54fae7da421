//! Foreign keys from the parent's side: their actions, and the checks that must wait.
//!
//! An action's writes are the signer's own, so `OWNED BY`, `REVOKE` and its scope apply to them. A key is checked at once unless
//! it is deferred, or actions have yet to run. A check that has waited looks at the tables as they are by then, and fails only if some
//! row still refers to a key that no row holds.

use super::{
    Failure,
    rules::{self, holding},
    tables::Tables,
};
use std::{collections::VecDeque, mem};
use troth_model::{
    Cell, ColumnId, Condition, Expression, Reason, ReferentialAction, ReferentialActions, Rule, RuleKind, Table,
    TableId, Value,
    reason::{Columns, Constraint, Name},
    row::{self, Cells},
};

/// What a transaction's foreign keys have yet to do.
#[derive(Default)]
pub struct References<'a> {
    pub cascades: VecDeque<Cascade>,
    after_statement: Vec<Check<'a>>,
    after_transaction: Vec<Check<'a>>,
}

/// One foreign key's action, for all the parents that one write has changed.
pub struct Cascade {
    pub child: TableId,
    /// The rows that refer to each parent, and what to set in them. They are deleted if that is `None`.
    pub writes: Vec<(Condition, Option<Set>)>,
}

pub type Set = Vec<(ColumnId, Expression)>;

#[derive(Clone, Copy)]
struct ForeignKey<'a> {
    child: TableId,
    table: &'a Table,
    rule: &'a Rule,
    columns: &'a [ColumnId],
    parent: TableId,
    parent_columns: &'a [ColumnId],
    actions: ReferentialActions,
}

struct Check<'a> {
    key: ForeignKey<'a>,
    values: Vec<Value>,
    is_of_parent: bool,
}

impl<'a> ForeignKey<'a> {
    fn at(tables: &Tables<'a>, child: TableId, number: usize) -> Result<Option<Self>, Failure> {
        let table = tables.table(child)?;
        let rule = &table.rules[number];
        let RuleKind::References { columns, parent, parent_columns } = &rule.kind else { return Ok(None) };
        let actions = tables.schema().constraints(child).actions[number];
        Ok(Some(Self { child, table, rule, columns, parent: *parent, parent_columns, actions }))
    }

    fn referring_to(tables: &Tables<'a>, parent: TableId) -> Result<Vec<Self>, Failure> {
        let referrers = tables.schema().constraints(parent).referrers.iter();
        referrers.filter_map(|&(child, number)| Self::at(tables, child, number).transpose()).collect()
    }

    fn still_referenced(&self, parent: &Table, row: &[Cell]) -> Failure {
        let (rule, key) =
            (Constraint::new(self.table, &self.rule.name), Columns::new(parent, self.parent_columns, row));
        Failure::Rejected(Reason::StillReferenced { rule, key })
    }
}

impl<'a> References<'a> {
    /// Takes a write whose rows have been replaced. `new` has a row for each of `old`, unless those were deleted.
    pub fn note(
        &mut self,
        tables: &mut Tables<'a>,
        id: TableId,
        old: &[Cells],
        new: &[Cells],
        is_cascade: bool,
    ) -> Result<(), Failure> {
        let table = tables.table(id)?;
        let referrers = if old.is_empty() { Vec::new() } else { ForeignKey::referring_to(tables, id)? };
        referrers.iter().try_for_each(|key| self.plan_action(tables, key, old, new))?;
        let must_wait = |key: &ForeignKey| key.actions.is_deferred || is_cascade || !self.cascades.is_empty();
        let mut waiting = Vec::new();
        for row in new {
            for (number, rule) in table.rules.iter().enumerate() {
                match ForeignKey::at(tables, id, number)?.filter(must_wait) {
                    Some(key) => waiting.extend(Check::of(tables, key, row, false)?),
                    None => rules::fits_under(rule, tables, id, row)?,
                }
            }
        }
        for row in old {
            for key in &referrers {
                tables.work.charge(1)?;
                if must_wait(key) {
                    waiting.extend(Check::of(tables, *key, row, true)?);
                } else if !has_null(key.parent_columns, row) && has_orphan(tables, key, key.parent_columns, row)? {
                    return Err(key.still_referenced(table, row));
                }
            }
        }
        for check in waiting {
            if check.key.actions.is_deferred { &mut self.after_transaction } else { &mut self.after_statement }
                .push(check);
        }
        Ok(())
    }

    fn plan_action(
        &mut self,
        tables: &mut Tables,
        key: &ForeignKey,
        old: &[Cells],
        new: &[Cells],
    ) -> Result<(), Failure> {
        let action = if new.is_empty() { key.actions.on_delete } else { key.actions.on_update };
        if action == ReferentialAction::NoAction {
            return Ok(());
        }
        let mut writes = Vec::new();
        for (n, row) in old.iter().enumerate() {
            let successor = new.get(n);
            let is_kept = |new: &Cells| key.parent_columns.iter().all(|&id| row::cell(new, id) == row::cell(row, id));
            tables
                .work
                .charge(price(key.parent_columns, row) + successor.map_or(0, |new| price(key.parent_columns, new)))?;
            if has_null(key.parent_columns, row) || successor.is_some_and(is_kept) {
                continue;
            }
            let children = holding(key.columns, key.parent_columns, row);
            if action == ReferentialAction::Restrict {
                if !tables.select(key.child, &children, 1)?.is_empty() {
                    return Err(key.still_referenced(tables.table(key.parent)?, row));
                }
                continue;
            }
            let assign = |(&column, &source): (&ColumnId, &ColumnId)| {
                let value = match (action, successor) {
                    (ReferentialAction::Cascade, new) => row::cell(new?, source).to_value(),
                    (ReferentialAction::SetDefault, _) => key.table.columns[column.index()].default.clone(),
                    _ => Value::Null,
                };
                Some((column, Expression::Value(value)))
            };
            let set: Option<Set> = key.columns.iter().zip(key.parent_columns).map(assign).collect();
            tables.work.charge(crate::price::encoded_length(&set) as u64 / 16)?;
            writes.push((children, set));
        }
        self.cascades.extend((!writes.is_empty()).then_some(Cascade { child: key.child, writes }));
        Ok(())
    }

    pub fn end_statement(&mut self, tables: &mut Tables) -> Result<(), Failure> {
        mem::take(&mut self.after_statement).iter().try_for_each(|check| check.run(tables))
    }

    pub fn end_transaction(self, tables: &mut Tables) -> Result<(), Failure> {
        self.after_transaction.iter().try_for_each(|check| check.run(tables))
    }
}

impl<'a> Check<'a> {
    fn of(tables: &mut Tables, key: ForeignKey<'a>, row: &[Cell], is_of_parent: bool) -> Result<Option<Self>, Failure> {
        let columns = if is_of_parent { key.parent_columns } else { key.columns };
        tables.work.charge(price(columns, row))?;
        let values = || columns.iter().map(|&column| row::cell(row, column).to_value()).collect();
        Ok((!has_null(columns, row)).then(|| Self { key, values: values(), is_of_parent }))
    }

    fn run(&self, tables: &mut Tables) -> Result<(), Failure> {
        let Self { key, values, is_of_parent } = self;
        let parent = tables.table(key.parent)?;
        let (table, columns) = if *is_of_parent { (parent, key.parent_columns) } else { (key.table, key.columns) };
        let mut row = vec![Cell::Null; table.columns.len()];
        columns.iter().zip(values).for_each(|(column, value)| row[column.index()] = value.cell());
        if !has_orphan(tables, key, columns, &row)? {
            return Ok(());
        } else if *is_of_parent {
            return Err(key.still_referenced(parent, &row));
        }
        let (rule, parent) = (Constraint::new(table, &key.rule.name), Name::new(&parent.name));
        Err(Failure::Rejected(Reason::MissingParent { rule, parent, key: Columns::new(table, columns, &row) }))
    }
}

/// Whether a row refers to what `row` has in `columns`, although no parent holds that.
fn has_orphan(tables: &mut Tables, key: &ForeignKey, columns: &[ColumnId], row: &[Cell]) -> Result<bool, Failure> {
    Ok(tables.select(key.parent, &holding(key.parent_columns, columns, row), 1)?.is_empty()
        && !tables.select(key.child, &holding(key.columns, columns, row), 1)?.is_empty())
}

fn has_null(columns: &[ColumnId], row: &[Cell]) -> bool {
    columns.iter().any(|&column| row::cell(row, column) == Cell::Null)
}

/// The work of keeping a copy of a key. It bounds the memory of those that wait, at about 16 bytes for each unit.
fn price(columns: &[ColumnId], row: &[Cell]) -> u64 {
    let bytes = columns.iter().map(|&column| 48 + row::cell(row, column).bytes().map_or(0, <[u8]>::len));
    (128 + bytes.sum::<usize>()) as u64 / 16
}
