//! The order of the statements that an upsert comes to.
//!
//! Validators check keys after each of those, whereas SQL checks foreign keys after the whole upsert. So if the table refers
//! to itself, each statement must come after those that make a parent for it, free a unique value for it, or take away the
//! children of a key that it changes.

use troth_model::{ColumnId, RuleKind, Statement, Value};

use super::conflict::Holders;
use super::{Row, WritePlan};

/// The write of one row.
pub struct Step<'a> {
    pub statement: Statement,
    /// The row that it replaces.
    pub old: Option<&'a Row>,
}

/// `written` has the new row of each step.
pub fn statements(plan: &WritePlan, steps: &[Step], written: &[Row]) -> Vec<Statement> {
    let mut statements = Vec::new();
    for n in sorted(plan, steps, written).unwrap_or_else(|| (0..steps.len()).collect()) {
        match (statements.last_mut(), steps[n].statement.clone()) {
            (Some(Statement::Insert { rows, .. }), Statement::Insert { rows: mut more, .. }) => rows.append(&mut more),
            (_, statement) => statements.push(statement),
        }
    }
    statements
}

/// A topological order of the steps. It is `None` if they are to stay as written, as when they wait in a circle.
///
/// The inserts count as one, since they may refer to each other and must keep their order for their ids.
fn sorted(plan: &WritePlan, steps: &[Step], written: &[Row]) -> Option<Vec<usize>> {
    let first_insert = steps.iter().position(|step| step.old.is_none());
    let node = |n: usize| first_insert.filter(|_| steps[n].old.is_none()).unwrap_or(n);
    let mut waits = vec![0usize; steps.len()];
    let mut followers = Vec::from_iter(steps.iter().map(|_| Vec::new()));
    for_each_dependency(plan, steps, written, &mut |earlier, later| {
        if node(earlier) != node(later) {
            waits[node(later)] += 1;
            followers[node(earlier)].push(node(later));
        }
    })?;
    let mut ready = Vec::from_iter((0..steps.len()).rev().filter(|&n| node(n) == n && waits[n] == 0));
    let mut order = Vec::new();
    while let Some(next) = ready.pop() {
        let end = if Some(next) == first_insert { steps.len() } else { next + 1 };
        order.extend((next..end).filter(|&n| node(n) == next));
        for &later in &followers[next] {
            waits[later] -= 1;
            if waits[later] == 0 {
                ready.push(later);
            }
        }
    }
    (order.len() == steps.len()).then_some(order)
}

/// Calls `note` with each step that must precede another, and that other. It is `None` if the table does not refer to itself,
/// or if a step frees a value of a key that ignores case.
fn for_each_dependency(
    plan: &WritePlan,
    steps: &[Step],
    written: &[Row],
    note: &mut dyn FnMut(usize, usize),
) -> Option<()> {
    // The values that step `n` puts into `columns`, or else takes out of them.
    let changed = |n: usize, columns: &[ColumnId], is_put: bool| {
        let key = |row: &Row| Vec::from_iter(columns.iter().map(|column| row[column.index()].clone()));
        let (old, new) = (steps[n].old.map(key), Some(key(&written[n])));
        let key = if old == new {
            None
        } else if is_put {
            new
        } else {
            old
        };
        key.filter(|key| !key.contains(&Value::Null)).map(|key| (0, key))
    };
    // Pairs each step that changes a value in `many` with the only one that changes the same value in the key `one`.
    let mut link = |one: (&[ColumnId], bool), many: (&[ColumnId], bool)| {
        let mut holders = Holders::new();
        for n in 0..steps.len() {
            changed(n, one.0, one.1).map(|key| holders.insert(key, Some(n)));
        }
        for n in 0..steps.len() {
            match changed(n, many.0, many.1).and_then(|key| *holders.get(&key)?) {
                Some(holder) if many.1 => note(holder, n),
                Some(holder) => note(n, holder),
                None => {}
            }
        }
    };
    let (mut refers_to_itself, mut has_unknown_dependency) = (false, false);
    link((&plan.table.primary_key, false), (&plan.table.primary_key, true));
    for rule in plan.table.all_rules() {
        match &rule.kind {
            RuleKind::References { columns, parent, parent_columns, .. } if *parent == plan.table_id => {
                refers_to_itself = true;
                link((parent_columns, true), (columns, true));
                link((parent_columns, false), (columns, false));
            }
            RuleKind::Unique(columns) => link((columns, false), (columns, true)),
            RuleKind::UniqueIgnoringCase { columns, .. } | RuleKind::UniqueIgnoringUnicodeCase { columns, .. } => {
                has_unknown_dependency |= (0..steps.len()).any(|n| changed(n, columns, false).is_some());
            }
            _ => {}
        }
    }
    (refers_to_itself && !has_unknown_dependency).then_some(())
}
