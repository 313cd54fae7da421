//! The rules that one row can be held to, for a row that may have values which validators have yet to generate.

use troth_model::{
    Cell, ColumnId, Comparison, Condition, Reason, Rule, RuleKind, Statement, Table, Timestamp, Transaction, Type, row,
    row_rules,
};

use super::effects::{Columns, has};
use crate::write_plan::Row;

/// Whether any member may make such a statement, whatever rows it meets.
pub fn is_allowed(table: &Table, statement: &Statement) -> Result<(), Reason> {
    row_rules::is_writable(table)?;
    match statement {
        Statement::Update { set, .. } => row_rules::may_update(table, set),
        Statement::Delete { .. } => row_rules::may_delete(table),
        _ => Ok(()),
    }
}

/// The columns of a new row whose values are yet to be generated.
pub fn unknown_columns(table: &Table, row: &Row) -> Columns {
    let is_unknown = |n: &usize| table.columns[*n].is_placeholder(row[*n].cell());
    (0..table.columns.len()).filter(is_unknown).fold(1 << ColumnId::SINCE.0, |columns, n| columns | 1 << n)
}

/// Checks a new row's owner, types, NOT NULLs and CHECKs, in PostgreSQL's order.
pub fn is_sound(table: &Table, row: &Row, member: Option<i64>, now: Option<Timestamp>) -> Result<(), Reason> {
    let unknown = unknown_columns(table, row);
    let mut cells = row::cells(row);
    for (n, column) in table.columns.iter().enumerate().filter(|(n, _)| unknown >> n & 1 == 1) {
        cells[n] = if column.kind == Type::Uuid { Cell::Bytes(&[0; 16]) } else { Cell::Int(0) };
    }
    is_owned(table, &cells, unknown, member)?;
    row_rules::fits_columns(table, &cells)?;
    table.rules.iter().try_for_each(|rule| meets(table, rule, &cells, unknown, now))
}

pub fn is_owned(table: &Table, row: &[Cell], unknown: Columns, member: Option<i64>) -> Result<(), Reason> {
    let is_generated = |rule: &Rule| matches!(rule.kind, RuleKind::OwnedBy(column) if has(unknown, column));
    let member = member.filter(|_| !table.rules.iter().any(is_generated));
    member.map_or(Ok(()), |member| row_rules::is_owned_by(member, table, row))
}

pub fn reads_time(rule: &Rule) -> bool {
    condition_of(rule).is_some_and(|condition| condition.mentions(ColumnId::NOW))
}

pub fn mentions_any(columns: Columns, mentions: impl Fn(ColumnId) -> bool) -> bool {
    (0..Columns::BITS as u8).map(ColumnId).any(|column| has(columns, column) && mentions(column))
}

/// A CHECK that reads an unknown value fails only if a part of it is sure to be false. A comparison with the block's time is,
/// if it is false both now and when the longest-lived transaction would expire.
fn meets(table: &Table, rule: &Rule, row: &[Cell], unknown: Columns, now: Option<Timestamp>) -> Result<(), Reason> {
    let Some(condition) = condition_of(rule) else { return row_rules::meets(table, rule, row, None) };
    let reads_unknown = |condition: &Condition| mentions_any(unknown, |column| condition.mentions(column));
    if !reads_unknown(condition) && !reads_time(rule) {
        return row_rules::meets(table, rule, row, None);
    }
    let mut verdict = Ok(());
    condition.for_each_conjunct(&mut |part| {
        let mut rule = rule.clone();
        if let RuleKind::Check(condition) | RuleKind::TextCheck { condition, .. } = &mut rule.kind {
            condition.clone_from(part);
        }
        let broken_at = |time| match row_rules::meets(table, &rule, row, time) {
            Err(reason @ Reason::CheckViolation { .. }) => Some(reason),
            _ => None,
        };
        if !reads_unknown(part)
            && stays_false_between(part)
            && broken_at(now.map(|now| now.after(Transaction::LIFE_MAX))).is_some()
            && let Some(reason) = broken_at(now)
        {
            verdict = Err(reason);
        }
    });
    verdict
}

/// Whether a condition that is false at two times is false at each time between them.
fn stays_false_between(condition: &Condition) -> bool {
    match condition {
        Condition::Or(parts) => parts.iter().all(stays_false_between),
        Condition::Compare(_, comparison, _) | Condition::Formula(_, comparison, _)
            if !matches!(comparison, Comparison::Equal | Comparison::NotEqual) =>
        {
            true
        }
        _ => !condition.mentions(ColumnId::NOW),
    }
}

fn condition_of(rule: &Rule) -> Option<&Condition> {
    if let RuleKind::Check(condition) | RuleKind::TextCheck { condition, .. } = &rule.kind {
        Some(condition)
    } else {
        None
    }
}
