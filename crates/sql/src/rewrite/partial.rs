//! Has one table of a block add up its own rows before it is joined, so that summaries can prove the totals.
//!
//! The table is grouped by all that the rest of the block reads of it. The block then adds up those groups' totals.

use crate::callee::Callee;
use crate::relation::{Block, Input, Origin, Partial};
use crate::{Aggregate, Aggregation, Formula, Function};

/// The slots of partial totals and keys lie beyond those of any table.
const FIRST_SLOT: usize = 1 << 24;

impl Block {
    /// Its conditions must have been distributed.
    pub fn group_early(&mut self) {
        let ignores_copies = match &self.plan.aggregation {
            Some(groups) => groups.aggregates.iter().all(|one| one.distinct),
            None => self.plan.distinct && !self.has_windows(),
        };
        let mut tables = Vec::new();
        find_tables(&mut self.from, false, &mut tables);
        if ignores_copies {
            return tables.into_iter().for_each(|(_, partial, _)| *partial = Some(Partial::default()));
        }
        let Some(groups) = &self.plan.aggregation else { return };
        // As in a plain plan, of equals the last is chosen.
        let chosen = tables.into_iter().rev().find_map(|(slots, partial, is_nullable)| {
            Some((
                split(
                    groups,
                    &|formula| formula.reads_only(&|slot| slots.contains(&slot)) && !formula.is_pending(),
                    is_nullable,
                )?,
                partial,
            ))
        });
        let Some(((partial, combined, values), place)) = chosen else { return };
        let [_, on_groups] = self.plan.formulas_mut();
        on_groups
            .into_iter()
            .for_each(|formula| formula.substitute(&|slot| values.get(slot).cloned().unwrap_or(Formula::Slot(slot))));
        (*place, self.plan.aggregation) = (Some(partial), Some(combined));
    }
}

/// A table's slots, the place for its grouping, and whether an outer join can make up rows of NULLs for it.
type Found<'i> = (std::ops::Range<usize>, &'i mut Option<Partial>, bool);

fn find_tables<'i>(input: &'i mut Input, is_nullable: bool, found: &mut Vec<Found<'i>>) {
    match &mut input.origin {
        Origin::Table(source, partial) => found.push((source.slots.clone(), partial, is_nullable)),
        Origin::Derived { .. } => {}
        Origin::Product(factors) => factors.iter_mut().for_each(|factor| find_tables(factor, is_nullable, found)),
        Origin::Outer { sides, is_full, .. } => {
            let [left, right] = &mut **sides;
            find_tables(left, is_nullable || *is_full, found);
            find_tables(right, true, found);
        }
    }
}

/// The table's part of `groups`, the block's part, and for each slot of an old group its value in terms of a new one.
fn split(
    groups: &Aggregation,
    is_own: &dyn Fn(&Formula) -> bool,
    is_nullable: bool,
) -> Option<(Partial, Aggregation, Vec<Formula>)> {
    let (mut partial, mut aggregates, mut values) = (Partial::default(), Vec::new(), Vec::new());
    let or = |value, otherwise: i64| Formula::Coalesce(vec![value, Formula::Constant(otherwise.into())]);
    for aggregate in &groups.aggregates {
        let Aggregate { function, argument, filter, .. } = aggregate;
        let counts_rows =
            *function == Function::Count && *argument == Formula::Constant(1.into()) && *filter == Formula::TRUE;
        // A row of NULLs has no partial totals, so it must be one that adds nothing, or just one to a count of rows.
        let skips_nulls = matches!(argument.unscaled().0, Formula::Slot(_));
        if aggregate.distinct || !is_own(argument) || !is_own(filter) || (is_nullable && !counts_rows && !skips_nulls) {
            return None;
        }
        let mut total = |function| {
            let slot = FIRST_SLOT + aggregates.len();
            partial.aggregates.push((slot, Aggregate { function, ..aggregate.clone() }));
            let part = if counts_rows { or(Formula::Slot(slot), 1) } else { Formula::Slot(slot) };
            aggregates.push(Aggregate::new(
                if function == Function::Count { Function::Sum } else { function },
                part,
                Formula::TRUE,
            ));
            Formula::Slot(aggregates.len() - 1)
        };
        values.push(match function {
            Function::Count => or(total(Function::Count), 0),
            Function::Mean => Callee::Mean.of(vec![total(Function::Sum), total(Function::Count)]),
            Function::Sorted(_) => return None,
            _ => total(*function),
        });
    }
    let mut keys = groups.keys.clone();
    for key in
        keys.iter_mut().filter(|key| !is_nullable && is_own(key) && !matches!(key.unscaled().0, Formula::Slot(_)))
    {
        let slot = FIRST_SLOT + aggregates.len() + partial.keys.len();
        partial.keys.push((slot, std::mem::replace(key, Formula::Slot(slot))));
    }
    values.extend((aggregates.len()..).map(Formula::Slot).take(keys.len()));
    let mut having = groups.having.clone();
    having.substitute(&|slot| values.get(slot).cloned().unwrap_or(Formula::Slot(slot)));
    Some((partial, Aggregation { keys, aggregates, having }, values))
}
