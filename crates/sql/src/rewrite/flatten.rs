//! Makes a block one plain plan, if it is no more than that.

use troth_model::{Catalogue, Versions};

use crate::callee::Callee;
use crate::relation::{Block, Bound, FrameUnit, Input, Origin, WindowFunction};
use crate::{Aggregate, Dialect, Formula, Function, Plan, Window, pushdown};

impl Block {
    /// The plan has been pushed down, and its scans fit in a request.
    pub fn flattened(&self, catalogue: &Catalogue, dialect: Dialect) -> Option<Plan> {
        let mut plan = self.plan.clone();
        add_sources(&self.from, &mut plan)?;
        let mut aggregates = plan.aggregation.iter().flat_map(|groups| &groups.aggregates);
        let needs_whole_groups = aggregates.any(|aggregate| matches!(aggregate.function, Function::Sorted(_)));
        if needs_whole_groups || self.distinct_on > 0 || !(1..=pushdown::TABLES_MAX).contains(&plan.sources.len()) {
            return None;
        }
        let joins = Vec::from_iter(plan.sources.iter().map(|source| source.join.on.clone()));
        let mut read = Vec::new();
        let [on_rows, _] = plan.formulas_mut();
        on_rows
            .iter()
            .map(|formula| &**formula)
            .chain(&joins)
            .for_each(|formula| formula.for_each_slot(&mut |slot| read.push(slot)));
        for source in &mut plan.sources {
            source.reads_versions = read.contains(&source.slots.start) || source.scan.versions == Versions::All;
        }
        for (output, formula) in plan.outputs.iter_mut().enumerate().filter(|_| !plan.distinct) {
            if let Some(aggregate) = total_of_all_rows(formula) {
                plan.windows.push(Window { output, aggregate });
                *formula = Formula::NULL;
            }
        }
        if plan.formulas_mut().iter().flatten().any(|formula| formula.is_pending())
            || joins.iter().any(Formula::is_pending)
        {
            return None;
        }
        let tables = plan.sources.iter().map(|source| catalogue.table(source.scan.table)).collect::<Option<_>>()?;
        pushdown::push(&mut plan, tables, catalogue.rules(), dialect).ok()?;
        Some(plan).filter(|plan| pushdown::fits_in_request(plan) && !pushdown::rereads_tables(plan, catalogue))
    }
}

fn add_sources(input: &Input, plan: &mut Plan) -> Option<()> {
    match &input.origin {
        Origin::Table(source, None) => plan.sources.push((**source).clone()),
        Origin::Product(factors) => factors.iter().try_for_each(|factor| add_sources(factor, plan))?,
        Origin::Outer { sides, on, is_full: false } if let Origin::Table(right, None) = &sides[1].origin => {
            add_sources(&sides[0], plan)?;
            let join = &mut plan.sources.push_mut((**right).clone()).join;
            (join.on, join.left) = (Formula::And([&on[..], &sides[1].filter].concat()), true);
        }
        _ => return None,
    }
    plan.filter = Formula::And([plan.filter.take().conjuncts(), input.filter.clone()].into_iter().flatten().collect());
    Some(())
}

/// The aggregate, if `formula` is just one `OVER ()`.
fn total_of_all_rows(formula: &Formula) -> Option<Aggregate> {
    let (Callee::Window(window), [argument, filter]) = (formula.callee()?, formula.parts()) else { return None };
    let WindowFunction::Aggregate(function) = window.function else { return None };
    let is_whole = window.frame.unit == FrameUnit::Range && matches!(window.frame.start, Bound::First);
    (is_whole && !argument.is_pending() && !filter.is_pending())
        .then(|| Aggregate::new(function, argument.clone(), filter.clone()))
}
