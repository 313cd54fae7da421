//! Ranges of a unique key that no committed row holds, so that inserts into them need no round trip.
//!
//! A check asks only whether its own keys are taken. If a transaction keeps inserting single rows, the check now and then asks
//! for the next key that is taken, and notes the gap up to there. Keys that count upwards then cost a few round trips in all.
//! A gap saves nothing for random keys in a large table, so the queries for gaps grow ever rarer.

use troth_model::{Comparison, Condition, RuleKind, Statement, Table, Value};

use super::keys::Key;
use super::{Effects, Fetch};

/// A gap takes a query of its own for each key, which would only slow a short transaction.
const ASKED_BEFORE_MIN: usize = 4;

#[derive(Clone, Debug)]
pub struct Gap {
    key: Key,
    /// The first value. All in the gap differ from it only in their last column.
    start: Vec<Value>,
    /// What that column holds in the next value that is taken.
    end: Option<Value>,
}

impl Gap {
    /// The query for the end of the gap that begins at `start`.
    pub fn search(key: &Key, start: &[Value]) -> Fetch {
        let part = |(n, (&column, value)): (usize, (_, &Value))| {
            let comparison = if n + 1 == start.len() { Comparison::GreaterOrEqual } else { Comparison::Equal };
            Condition::Compare(column, comparison, value.clone())
        };
        let condition = Condition::And(key.columns.iter().zip(start).enumerate().map(part).collect());
        let gap = Self { key: key.clone(), start: start.into(), end: None };
        Fetch { table: key.table, condition, limit: Some(1), gap: Some(gap) }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// `next` is the row that its query has found.
    pub fn ended_by(self, next: Option<&Vec<Value>>) -> Self {
        Self { end: next.zip(self.key.columns.last()).map(|(row, column)| row[column.index()].clone()), ..self }
    }

    pub fn contains(&self, key: &Key, value: &[Value]) -> bool {
        let last = value.len() - 1;
        self.key == *key
            && self.start[..last] == value[..last]
            && self.start[last] <= value[last]
            && self.end.as_ref().is_none_or(|end| value[last] < *end)
    }
}

/// Whether a key's holders matter to `statements` only as duplicates. A parent must never be missed for an old gap.
pub fn applies(key: &Key, table: &Table, statements: &[Statement]) -> bool {
    let is_self_reference =
        |kind: &RuleKind| matches!(kind, RuleKind::References { parent, .. } if *parent == key.table);
    matches!(statements, [Statement::Insert { table, .. }] if *table == key.table)
        && !key.ignores_case()
        && !table.all_rules().any(|rule| is_self_reference(&rule.kind))
}

/// Whether the next check that asks about `key` should look for a gap.
pub fn is_due(key: &Key, earlier: &Effects) -> bool {
    let asked = earlier.0.iter().filter(|step| step.table == key.table && step.has_asked).count();
    asked >= ASKED_BEFORE_MIN && asked.is_power_of_two()
}
