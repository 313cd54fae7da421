//! Replaces what is pending in a formula by values: `now()`, arguments and subqueries.

use std::sync::Arc;

use super::table::{FIRST_ARGUMENT, Table};
use super::{Demand, Evaluation, Outcome, Run};
use crate::callee::Callee;
use crate::lookup::Lookup;
use crate::relation::Test;
use crate::{Dialect, Formula, Operand};

/// A larger value is worked out for each row, since constants count towards no budget.
const CONSTANT_BYTES_MAX: usize = 4096;

impl Evaluation {
    /// Works out all in `formula` that is the same for every row. Scans can then take those values as constants.
    pub(super) fn settle(&mut self, formula: &mut Formula, contexts: &Table) -> Run<()> {
        formula.parts_mut().iter_mut().try_for_each(|part| self.settle(part, contexts))?;
        let are_constants = |parts: &[Formula]| parts.iter().all(|part| matches!(part, Formula::Constant(_)));
        match (formula.callee(), &contexts.rows[..]) {
            (Some(Callee::Now), _) => *formula = Formula::Constant(self.now.clone()),
            (Some(Callee::Argument(n)), [only]) => *formula = Formula::Constant(only.values[*n].clone()),
            (Some(Callee::Argument(n)), _) => *formula = Formula::Slot(FIRST_ARGUMENT + n),
            (Some(Callee::Subquery(subquery)), _) if are_constants(&formula.parts()[subquery.test.width()..]) => {
                self.look_up(formula, &Table::unit(), &[])?;
            }
            _ => {}
        }
        if !are_constants(formula.parts())
            || matches!(formula, Formula::Slot(_) | Formula::And(_))
            || formula.is_pending()
        {
            return Ok(());
        }
        // An error is left for the rows that come to it, since a CASE may guard it. A scan would take it for NULL, so it stays
        // with the client, as does a divisor of zero.
        let keeps_errors = self.compound.dialect >= Dialect::V6;
        match formula.evaluate(&[] as &[Operand]) {
            Err(_) if keeps_errors => *formula = Callee::OnClient.of(vec![formula.take()]),
            Ok(value)
                if keeps_errors && value == Operand::Int(0) && matches!(formula.callee(), Some(Callee::OnClient)) => {}
            Ok(value) if Operand::bytes_of([&value]) <= CONSTANT_BYTES_MAX => *formula = Formula::Constant(value),
            _ => {}
        }
        Ok(())
    }

    /// Answers the subqueries of `formula` for the rows of `table` that come to them.
    pub(super) fn resolve(&mut self, formula: &mut Formula, table: &Table) -> Run<()> {
        self.resolve_guarded(formula, table, &mut Vec::new())
    }

    /// Only the rows that meet all the `guards` come to `formula`. For the others, a subquery might fail.
    fn resolve_guarded(&mut self, formula: &mut Formula, table: &Table, guards: &mut Vec<Formula>) -> Run<()> {
        // A window also reads the rows that do not come to it.
        let guards = if let Some(Callee::Window(_)) = formula.callee() { &mut Vec::new() } else { guards };
        let outer_guards = guards.len();
        for n in 0..formula.parts().len() {
            guards.extend(guard_of(formula, n));
            self.resolve_guarded(&mut formula.parts_mut()[n], table, guards)?;
            guards.truncate(outer_guards);
        }
        self.look_up(formula, table, guards)
    }

    fn look_up(&mut self, formula: &mut Formula, table: &Table, guards: &[Formula]) -> Run<()> {
        let Formula::Call(callee, parts) = formula else { return Ok(()) };
        let Callee::Subquery(subquery) = &**callee else { return Ok(()) };
        let demand = match subquery.test {
            Test::Value => Demand { rows: Some(2), ..Demand::default() },
            Test::Exists => {
                Demand { columns: Some(Vec::new()), ignores_copies: true, rows: Some(1), ..Demand::default() }
            }
            Test::Any(..) => Demand { ignores_copies: true, ..Demand::default() },
        };
        let found = self.once(&mut |this| {
            let contexts = table.contexts(&parts[subquery.test.width()..], guards, this.room())?;
            let found = this.relation(&subquery.relation, &contexts.table, &demand)?;
            let lookup = Lookup::new(
                subquery.test,
                contexts.places,
                found.rows.iter().map(|row| (row.context, row.values.clone())),
            );
            Ok(Outcome::Lookup(Arc::new(Callee::Lookup(lookup)), contexts.table.bytes + found.bytes))
        })?;
        let Outcome::Lookup(found, _) = found else { unreachable!("every run meets the stages in the same order") };
        match &*found {
            Callee::Lookup(lookup) if let Some(plain) = lookup.spelt_out(parts) => *formula = plain,
            _ => *callee = found,
        }
        Ok(())
    }
}

/// If `formula` is a CASE whose part `n` has a subquery, the condition under which a row comes to that part.
fn guard_of(formula: &Formula, n: usize) -> Option<Formula> {
    let Formula::Case(parts) = formula else { return None };
    if !parts[n].has_subquery() {
        return None;
    }
    let (earlier_branches, own_condition) = parts[..n].as_chunks::<2>();
    let passed = earlier_branches.iter().flat_map(|[condition, _]| [condition.clone(), Formula::NULL]);
    let guard = Formula::Case(passed.chain([Formula::And(own_condition.into())]).collect());
    // Windows are worked out only after subqueries.
    (!guard.is_pending()).then_some(guard)
}
