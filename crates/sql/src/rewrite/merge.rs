//! Merges a query of a view, or of a subquery in FROM, into that inner query. Its totals, order and limit can then go into scans.

use super::division::failing_on_zero;
use crate::relation::Block;
use crate::{Dialect, Formula, Plan};

/// Each use of an inner column copies its formula, and each level of nesting could multiply those copies.
const COPIED_NODES_MAX: usize = 4096;

impl Block {
    /// `inner` must be this block's only input, and take no arguments.
    pub fn merged_into(&self, inner: &Block, dialect: Dialect) -> Option<Block> {
        let is_grouped_twice = self.plan.aggregation.is_some() && inner.plan.aggregation.is_some();
        // These see rows in the order in which they come.
        let needs_order = self.has_windows() || self.distinct_on > 0 || self.plan.aggregation.is_some();
        if inner.picks_rows()
            || inner.plan.distinct
            || inner.has_windows()
            || is_grouped_twice
            || inner.plan.outputs.iter().any(Formula::has_subquery)
            || (needs_order && !inner.plan.order.is_empty() && !self.is_plain_total())
        {
            return None;
        }
        let (mut outer, mut copied) = (self.plan.clone(), 0);
        let [on_rows, _] = outer.formulas_mut();
        let sizes = Vec::from_iter(inner.plan.outputs.iter().map(|output| output.size() - 1));
        on_rows.iter().for_each(|formula| formula.for_each_slot(&mut |slot| copied += sizes[slot]));
        if copied > COPIED_NODES_MAX {
            return None;
        }
        on_rows.into_iter().for_each(|formula| formula.substitute(&|slot| inner.plan.outputs[slot].clone()));
        // The condition may now compute, and a scan would take an overflow or a division by zero there for NULL.
        if dialect >= Dialect::V6 && copied > 0 {
            outer.filter.ignore_errors_of_rows();
            outer.filter = failing_on_zero(outer.filter.take());
        }

        let mut merged = inner.clone();
        outer.filter.take().conjuncts().into_iter().for_each(|condition| merged.add_condition(condition));
        if outer.order.is_empty() && outer.aggregation.is_none() && !outer.distinct {
            outer.order = merged.plan.order;
        }
        let plan =
            Plan { filter: merged.plan.filter, aggregation: merged.plan.aggregation.or(outer.aggregation), ..outer };
        Some(Block { from: merged.from, plan, distinct_on: self.distinct_on })
    }

    /// Whether it has groups, and the order of their rows does not matter.
    fn is_plain_total(&self) -> bool {
        let is_plain = |aggregate: &crate::Aggregate| !matches!(aggregate.function, crate::Function::Sorted(_));
        self.plan.aggregation.as_ref().is_some_and(|groups| groups.aggregates.iter().all(is_plain))
    }
}
