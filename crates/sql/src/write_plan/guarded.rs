//! An upsert that needs to report no read, and so does not abort on a hot row.
//!
//! If each proposed row meets an existing one, and validators can compute the new values, the client has used only the fact
//! that those rows exist. A guard checks that at the commit, and an UPDATE then works on the row as it is by that time.

use troth_model::{ColumnId, Condition, Expression, Guard, RuleKind, Statement, Value};

use super::conflict::{Assignment, DoUpdate, OnConflict};
use super::{Row, WritePlan, trial};
use crate::Formula;
use crate::pushdown::Lowering;

impl WritePlan {
    /// Guards take more bytes and work than a range, so a transaction with more rows or statements reports its reads.
    pub const GUARDED_ROWS_MAX: usize = 32;

    /// Whether the existing rows' values decide nothing but what `SET` computes.
    pub(super) fn may_be_guarded(&self, conflict: &OnConflict, rows: usize) -> bool {
        let is_settled = |output: &Formula| match self.is_for_effect {
            true => !trial::may_fail_on_other_row(output),
            false => {
                conflict.update.is_some()
                    && output.reads_only(&|slot| slot >= ColumnId::HIDDEN && !self.is_set_from_row(conflict, slot))
            }
        };
        self.may_skip_read(conflict, rows)
            && self.outputs.iter().all(is_settled)
            && conflict.update.as_ref().is_none_or(|update| self.reads_only_excluded(&update.filter))
    }

    /// What both this form and [`super::upserts`] demand.
    pub(super) fn may_skip_read(&self, conflict: &OnConflict, rows: usize) -> bool {
        // The existing rows would decide the order of the statements.
        let refers_to_itself = (self.table.all_rules())
            .any(|rule| matches!(rule.kind, RuleKind::References { parent, .. } if parent == self.table_id));
        rows <= if refers_to_itself { 1 } else { Self::GUARDED_ROWS_MAX }
            && !self.has_read_tables
            && !conflict.reads(ColumnId::SINCE)
    }

    fn is_set_from_row(&self, conflict: &OnConflict, slot: usize) -> bool {
        self.assignment_of(conflict, slot).is_some_and(|assignment| match assignment {
            Assignment::ByClient(formula) => !self.reads_only_excluded(formula),
            Assignment::ByValidators(value) => {
                (0..self.table.columns.len() as u8).any(|id| value.mentions(ColumnId(id)))
            }
        })
    }

    fn assignment_of<'c>(&self, conflict: &'c OnConflict, slot: usize) -> Option<&'c Assignment> {
        conflict.update.iter().flat_map(|update| &update.set).find(|(id, _)| id.index() == slot).map(|(_, to)| to)
    }

    /// Checks that the row with the primary key of `old` exists, and still has its values in the columns of `arbiter`, and in
    /// those that the transaction has been shown.
    pub(super) fn guard_of(&self, conflict: &OnConflict, old: &Row, arbiter: &[ColumnId]) -> Statement {
        let is_shown = |id: &ColumnId| {
            !self.is_for_effect && self.returns(*id) && self.assignment_of(conflict, id.index()).is_none()
        };
        let columns = (0..old.len() as u8).map(ColumnId).filter(|id| !arbiter.contains(id) && is_shown(id));
        let columns = Vec::from_iter(arbiter.iter().copied().chain(columns));
        Statement::Guard(Guard::of_count(self.table_id, self.same_row(old, &columns), 1))
    }

    /// True of a row that equals `old` in its primary key, and in the `other` columns.
    pub(super) fn same_row(&self, old: &Row, other: &[ColumnId]) -> Condition {
        let key = &self.table.primary_key;
        let columns = key.iter().chain(other.iter().filter(|column| !key.contains(column)));
        let is_same = |&column: &ColumnId| match &old[column.index()] {
            Value::Null => Condition::IsNull(column),
            value => Condition::equal(column, value.clone()),
        };
        Condition::And(columns.map(is_same).collect())
    }

    /// Replaces each value of `set` that was computed from the existing row by an expression, if validators can evaluate all.
    pub(super) fn relative_set(
        &self,
        update: &DoUpdate,
        mut set: Vec<(ColumnId, Expression)>,
        both: &[Value],
    ) -> Option<Vec<(ColumnId, Expression)>> {
        for ((id, value), (_, assignment)) in set.iter_mut().zip(&update.set) {
            if let Assignment::ByClient(formula) = assignment
                && !self.reads_only_excluded(formula)
            {
                *value = self.relative_value(*id, formula, both)?;
            }
        }
        Some(set)
    }

    pub(super) fn relative_value(&self, column: ColumnId, formula: &Formula, both: &[Value]) -> Option<Expression> {
        let (mut formula, columns) = (formula.clone(), &self.table.columns);
        self.fold_excluded(&mut formula, both)?;
        Lowering(0..columns.len()).assignment(formula, &columns[column.index()].kind, self.rules)
    }

    pub(super) fn fold_excluded(&self, formula: &mut Formula, both: &[Value]) -> Option<()> {
        if self.reads_only_excluded(formula) {
            *formula = Formula::Constant(formula.evaluate(both).ok()?);
        }
        formula.parts_mut().iter_mut().try_for_each(|part| self.fold_excluded(part, both))
    }

    pub(super) fn reads_only_excluded(&self, formula: &Formula) -> bool {
        formula.reads_only(&|slot| slot >= self.table.columns.len())
    }
}
