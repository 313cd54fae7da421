//! An upsert that validators run whole. It aborts for no other write, not even for one that inserts or deletes its row.

use troth_model::{Condition, Expression, Statement, Upsert, Value, row};

use super::conflict::{Assignment, OnConflict, breaks_a_check};
use super::{Row, WritePlan, trial, with_hidden};
use crate::pushdown::{Lowering, for_servers};
use crate::{Dialect, Formula};

impl WritePlan {
    /// Whether only the commit shows how many rows it writes.
    pub fn has_uncertain_count(&self) -> bool {
        let writes_every_row =
            |conflict: &OnConflict| conflict.update.as_ref().is_some_and(|it| it.filter == Formula::TRUE);
        self.rules.has_conditional_writes && !self.on_conflict.iter().all(writes_every_row)
    }

    /// A statement for each of the `proposed` rows, if the caller is told nothing that depends on the rows `found`.
    pub(super) fn as_upserts(
        &self,
        conflict: &OnConflict,
        proposed: &[Vec<Value>],
        found: &[Row],
    ) -> Option<Vec<Statement>> {
        let tells_nothing = match self.is_for_effect {
            true => self.outputs.iter().all(|it| !trial::may_fail_on_other_row(it) && !self.reads_generated(it)),
            false => self.outputs.is_empty() && !self.has_uncertain_count(),
        };
        let is_possible = self.rules.has_conditional_writes
            && tells_nothing
            && self.may_skip_read(conflict, proposed.len())
            && !conflict.sets_an_arbiter();
        let upserts =
            proposed.iter().map(|values| Some(Statement::Upsert(self.upsert(conflict, values, found)?.into())));
        is_possible.then(|| upserts.collect())?
    }

    fn upsert(&self, conflict: &OnConflict, values: &[Value], found: &[Row]) -> Option<Upsert> {
        let proposed = with_hidden(values);
        if breaks_a_check(&self.table, &proposed) {
            return None;
        }
        let key = conflict.candidates(&[values.into()]);
        let mut upsert =
            Upsert { table: self.table_id, row: values.into(), key, set: Vec::new(), filter: Condition::TRUE };
        let Some(update) = &conflict.update else { return Some(upsert) };
        let both = [vec![Value::Null; proposed.len()], proposed.clone()].concat();
        let mut filter = update.filter.clone();
        self.fold_excluded(&mut filter, &both)?;
        upsert.filter = Lowering(0..proposed.len()).for_scan(&for_servers(filter), Dialect::default())?;
        for (column, assignment) in &update.set {
            let value = match assignment {
                Assignment::ByValidators(expression) => expression.clone(),
                Assignment::ByClient(formula) if self.reads_only_excluded(formula) => {
                    Expression::Value(self.stored(&formula.evaluate(&both).ok()?, *column).ok()?)
                }
                Assignment::ByClient(formula) => self.relative_value(*column, formula, &both)?,
            };
            upsert.set.push((*column, value));
        }
        // Validators' arithmetic on digits can overflow where the client's does not.
        let holders = conflict.holders(found);
        if let Some(old) = conflict.keys(&proposed).find_map(|key| *holders.get(&key)?).map(|place| &found[place]) {
            let own = update.set_for(self, &[&old[..], &proposed].concat()).ok()?;
            let theirs = upsert.filter.strictly_selects(&row::cells(old)).ok()?.then_some(&upsert.set);
            let [own, theirs] = [own.as_ref(), theirs].map(|set| set.map(|set| self.updated(old, set)));
            return (own == theirs).then_some(upsert);
        }
        Some(upsert)
    }
}
