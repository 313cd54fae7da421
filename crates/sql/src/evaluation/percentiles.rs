//! Percentiles of a table's column, from how often each value occurs.
//!
//! A block's percentiles become plain plans that count the rows of each value, and its other aggregates become one more plan.
//! Those counts give the right percentiles whether a proof shows every value, or only [`Wanted::Percentiles`].

use std::collections::BTreeMap;
use std::sync::Arc;

use troth_model::{Percentile, Wanted};

use super::table::Table;
use super::{Evaluation, Run, group};
use crate::relation::Block;
use crate::{Aggregate, Aggregation, Dialect, Formula, Function, Operand, Plan, Sorted, pushdown};

/// The percentiles that one plan gives, since they are of the same values. Each has its place among the block's aggregates.
type Family<'a> = Vec<(usize, &'a Aggregate, Percentile)>;

impl Evaluation {
    /// The groups of a block that has a single context, as [`group::groups`] gives them. It is `None` unless counts can prove
    /// every aggregate that needs all of a group's rows.
    pub(super) fn groups_by_counts(&mut self, block: &Block, context: &Table) -> Run<Option<Arc<Table>>> {
        // Only a network of rules 4 is sure to have no server that cannot read such a scan.
        let is_known = self.compound.dialect >= Dialect::V5 && self.compound.catalogue.rules().has_percentile_proofs;
        let Some(Aggregation { keys, aggregates, .. }) = block.plan.aggregation.as_ref().filter(|_| is_known) else {
            return Ok(None);
        };
        let (families, others) = sort_out(aggregates);
        let counting =
            families.iter().map(|family| self.counting_plan(block, keys, family)).collect::<Option<Vec<_>>>();
        let Some(counting) = counting.filter(|plans| !plans.is_empty()) else { return Ok(None) };
        let totals = if keys.is_empty() && others.is_empty() {
            Table::unit()
        } else {
            let aggregates = others.iter().map(|&place| aggregates[place].clone()).collect();
            let Some(plan) = self.totals_plan(block, Formula::TRUE, keys.clone(), aggregates) else { return Ok(None) };
            self.read_plan(&plan, false)?
        };
        let counts = counting.iter().map(|plan| self.read_plan(plan, false)).collect::<Run<Vec<_>>>()?;

        let mut groups = BTreeMap::new();
        for row in &totals.rows {
            let (key, figures) = row.values.split_at(keys.len());
            let mut values = [&vec![Operand::Null; aggregates.len()], key, &context.rows[0].values].concat();
            others.iter().zip(figures).for_each(|(&place, figure)| values[place] = figure.clone());
            groups.insert(key, values);
        }
        for (family, counts) in families.iter().zip(&counts) {
            for rows in counts.rows.chunk_by(|a, b| a.values[..keys.len()] == b.values[..keys.len()]) {
                // Only an erasure between the two plans can make a new key, and the answer then fails.
                let Some(values) = groups.get_mut(&rows[0].values[..keys.len()]) else { continue };
                for &(place, aggregate, percentile) in family {
                    // The argument is the sorted column, or that column as a float.
                    let mut argument = aggregate.argument.clone();
                    argument.substitute(&|_| Formula::Slot(keys.len()));
                    let counted = rows.iter().map(|row| {
                        let count = row.values[keys.len() + 1].whole().unwrap_or(0) as u64;
                        Ok((argument.evaluate(&row.values)?, count))
                    });
                    values[place] = group::percentile(percentile, &counted.collect::<Run<Vec<_>>>()?)?;
                }
            }
        }
        let mut table = Table::new((0..aggregates.len() + keys.len()).chain(context.slots.iter().copied()).collect());
        groups.into_values().try_for_each(|values| table.add(0, values, self.room()))?;
        Ok(Some(table.into()))
    }

    /// Its rows hold a group's `keys`, a cell of the sorted column that is not NULL, and how many of the group's rows have that.
    fn counting_plan(&self, block: &Block, keys: &[Formula], family: &Family) -> Option<Plan> {
        let Aggregate { order, filter, .. } = family[0].1;
        let cell = order[0].by.unscaled().0;
        let has_value = Formula::Not(Formula::IsNull(cell.clone().into()).into());
        let count = Aggregate::new(Function::Count, Formula::Constant(1.into()), Formula::TRUE);
        let keys = Vec::from_iter(keys.iter().chain([cell]).cloned());
        let mut plan = self.totals_plan(block, Formula::And(vec![filter.clone(), has_value]), keys, vec![count])?;
        // Arithmetic in a FILTER can fail on the client, where a scan would take it for NULL.
        let hides_errors = *filter != Formula::TRUE && plan.sources[0].scan.condition.may_be_undefined();
        if hides_errors || !matches!(cell, Formula::Slot(_)) || !pushdown::groups_as_its_scan(&plan) {
            return None;
        }
        let scan = &mut plan.sources[0].scan;
        scan.totals.as_mut()?.wanted = Wanted::Percentiles(family.iter().map(|member| member.2).collect());
        let table = self.compound.catalogue.table(scan.table)?;
        scan.by_spans()?.ranks_integers(table).then_some(plan)
    }

    /// Its rows hold the `keys` and then the `aggregates`, of those rows of `block` that meet `filter` too.
    fn totals_plan(
        &self,
        block: &Block,
        filter: Formula,
        keys: Vec<Formula>,
        aggregates: Vec<Aggregate>,
    ) -> Option<Plan> {
        let slots = (aggregates.len()..aggregates.len() + keys.len()).chain(0..aggregates.len());
        let plan = Plan {
            filter: Formula::And([block.plan.filter.clone().conjuncts(), filter.conjuncts()].concat()),
            outputs: slots.map(Formula::Slot).collect(),
            aggregation: Some(Aggregation { keys, aggregates, having: Formula::TRUE }),
            ..Plan::EMPTY
        };
        Block { from: block.from.clone(), plan, distinct_on: 0 }
            .flattened(&self.compound.catalogue, self.compound.dialect)
    }
}

/// Returns the families of percentiles, and the places of the other `aggregates`.
fn sort_out(aggregates: &[Aggregate]) -> (Vec<Family<'_>>, Vec<usize>) {
    let (mut families, mut others) = (Vec::<Family>::new(), Vec::new());
    for (place, aggregate) in aggregates.iter().enumerate() {
        let Some(percentile) = aggregate.percentile() else {
            others.push(place);
            continue;
        };
        let has_room = |family: &&mut Family| {
            let first = family[0].1;
            (&first.order[0].by, &first.filter) == (&aggregate.order[0].by, &aggregate.filter)
                && family.len() < Percentile::PER_SCAN_MAX
        };
        match families.iter_mut().find(has_room) {
            Some(family) => family.push((place, aggregate, percentile)),
            None => families.push(vec![(place, aggregate, percentile)]),
        }
    }
    (families, others)
}

impl Aggregate {
    /// It is `None` for other aggregates, and for a percentile whose fraction is NULL.
    pub(super) fn percentile(&self) -> Option<Percentile> {
        let is_continuous = self.function == Function::Sorted(Sorted::ContinuousPercentile);
        let Formula::Constant(fraction) = &self.parameter else { return None };
        let fraction = fraction.float().ok()?.to_bits();
        (is_continuous || self.function == Function::Sorted(Sorted::DiscretePercentile)).then(|| Percentile {
            fraction,
            is_continuous,
            descending: self.order[0].descending,
        })
    }
}
