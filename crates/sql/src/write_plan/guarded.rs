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
        // They would decide the order of the statements.
        let refers_to_itself = (self.table.all_rules())
            .any(|rule| matches!(rule.kind, RuleKind::References { parent, .. } if parent == self.table_id));
        rows <= if refers_to_itself { 1 } else { Self::GUARDED_ROWS_MAX }
            && self.outputs.iter().all(|output| self.is_for_effect && !trial::may_fail_on_other_row(output))
            && !self.has_read_tables
            && !conflict.reads(ColumnId::SINCE)
            && conflict.update.as_ref().is_none_or(|update| self.reads_only_excluded(&update.filter))
    }

    /// Checks that the row with the primary key of `old` exists, and still has its values in the columns of `arbiter`.
    pub(super) fn guard_of(&self, old: &Row, arbiter: &[ColumnId]) -> Statement {
        Statement::Guard(Guard::of_count(self.table_id, self.same_row(old, arbiter), 1))
    }

    /// True of a row that equals `old` in its primary key, and in the `other` columns.
    pub(super) fn same_row(&self, old: &Row, other: &[ColumnId]) -> Condition {
        let key = &self.table.primary_key;
        let columns = key.iter().chain(other.iter().filter(|column| !key.contains(column)));
        Condition::And(columns.map(|&column| Condition::equal(column, old[column.index()].clone())).collect())
    }

    /// Replaces each value of `set` that was computed from the existing row by an expression, if validators can evaluate all.
    pub(super) fn relative_set(
        &self,
        update: &DoUpdate,
        mut set: Vec<(ColumnId, Expression)>,
        both: &[Value],
    ) -> Option<Vec<(ColumnId, Expression)>> {
        let columns = &self.table.columns;
        for ((id, value), (_, assignment)) in set.iter_mut().zip(&update.set) {
            if let Assignment::ByClient(formula) = assignment
                && !self.reads_only_excluded(formula)
            {
                let mut formula = formula.clone();
                self.fold_excluded(&mut formula, both)?;
                *value = Lowering(0..columns.len()).assignment(formula, &columns[id.index()].kind)?;
            }
        }
        Some(set)
    }

    fn fold_excluded(&self, formula: &mut Formula, both: &[Value]) -> Option<()> {
        if self.reads_only_excluded(formula) {
            *formula = Formula::Constant(formula.evaluate(both).ok()?);
        }
        formula.parts_mut().iter_mut().try_for_each(|part| self.fold_excluded(part, both))
    }

    fn reads_only_excluded(&self, formula: &Formula) -> bool {
        formula.reads_only(&|slot| slot >= self.table.columns.len())
    }
}
