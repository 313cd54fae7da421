//! One SELECT: as a single plain plan if possible, and otherwise stage by stage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::table::{FIRST_ARGUMENT, Row, Table};
use super::{Demand, Evaluation, Run, group, window};
use crate::relation::{Block, Input};
use crate::{Aggregate, Formula, SortKey};

/// Up to this many contexts, a block with a LIMIT is read once for each, so that the limit goes into the scan.
const SEPARATE_CONTEXTS_MAX: usize = 256;

impl Evaluation {
    pub(super) fn block(&mut self, written: &Block, contexts: &Arc<Table>, demand: &Demand) -> Run {
        let mut block = written.clone();
        meet_demand(&mut block, demand, contexts.rows.len() == 1);
        block.formulas_mut().into_iter().try_for_each(|formula| self.settle(formula, contexts))?;
        if contexts.rows.len() == 1 {
            if let Some(table) = self.read(&block, demand.is_answer)? {
                return Ok(table);
            } else if let Some(groups) = self.groups_by_counts(&block, contexts)? {
                let having = block.plan.aggregation.take().map_or(Vec::new(), |groups| groups.having.conjuncts());
                let groups = self.filter(groups, &having)?;
                return self.results(&block, &groups);
            }
        } else if self.is_better_apart(&block, contexts) {
            let mut all = Table::default();
            for Row { context, values } in &contexts.rows {
                let one = self.stage(&mut |this| this.block(written, &Table::context(values.clone()), demand))?;
                one.rows.iter().try_for_each(|row| all.add(*context, row.values.clone(), self.room()))?;
            }
            return Ok(all.into());
        }

        block.from = Input::product([block.from], block.plan.filter.take().conjuncts());
        block.from.distribute();
        block.group_early();
        let mut needed = BTreeSet::new();
        let [on_rows, _] = block.plan.formulas_mut();
        on_rows.iter().for_each(|formula| formula.for_each_slot(&mut |slot| _ = needed.insert(slot)));
        let ignores_copies = block.plan.distinct && block.plan.aggregation.is_none() && !block.has_windows();
        let mut table = self.from(&block.from, contexts, needed, ignores_copies)?;
        if let Some(mut groups) = block.plan.aggregation.take() {
            let having = groups.having.take().conjuncts();
            let mut on_rows =
                groups.keys.iter_mut().chain(groups.aggregates.iter_mut().flat_map(Aggregate::formulas_mut));
            on_rows.try_for_each(|formula| self.resolve(formula, &table))?;
            drop(on_rows);
            table = self.stage(&mut |this| group::groups(&table, &groups, contexts, this.room()))?;
            table = self.filter(table, &having)?;
        }
        self.results(&block, &table)
    }

    /// The select list and the page, from the rows or the groups in `table`.
    fn results(&mut self, block: &Block, table: &Arc<Table>) -> Run {
        let mut results = Vec::from_iter(block.plan.results().cloned());
        results.iter_mut().try_for_each(|formula| self.resolve(formula, table))?;
        let rows = if block.has_windows() {
            let table = window::with_windows(table, &mut results, self.room())?;
            table.project(&results, self.room().saturating_sub(table.bytes))?
        } else {
            table.project(&results, self.room())?
        };
        Ok(page(rows, block).into())
    }

    fn is_better_apart(&self, block: &Block, contexts: &Table) -> bool {
        if block.plan.limit.is_none() || contexts.rows.len() > SEPARATE_CONTEXTS_MAX {
            return false;
        }
        let (mut block, first) = (block.clone(), &contexts.rows[0].values);
        let in_first = |slot: usize| {
            slot.checked_sub(FIRST_ARGUMENT).map_or(Formula::Slot(slot), |n| Formula::Constant(first[n].clone()))
        };
        block.formulas_mut().into_iter().for_each(|formula| formula.substitute(&in_first));
        block.plan.aggregation.is_none()
            && block
                .flattened(&self.compound.catalogue, self.compound.dialect)
                .is_some_and(|plan| self.is_lookup(&plan))
    }

    /// Keeps the rows that meet all the `conditions`. A subquery is asked only about the rows that are still left.
    pub(super) fn filter(&mut self, mut table: Arc<Table>, conditions: &[Formula]) -> Run {
        let (dear, plain): (Vec<_>, Vec<_>) = conditions.iter().cloned().partition(Formula::is_late);
        for condition in (!plain.is_empty()).then_some(Formula::And(plain)).into_iter().chain(dear) {
            table = self.stage(&mut |this| {
                let mut condition = condition.clone();
                this.resolve(&mut condition, &table)?;
                let (condition, mut kept) = (table.localised(&condition), Table::new(table.slots.clone()));
                for row in &table.rows {
                    if condition.holds(&row.values)? {
                        kept.add(row.context, row.values.clone(), this.room())?;
                    }
                }
                Ok(kept.into())
            })?;
        }
        Ok(table)
    }
}

fn meet_demand(block: &mut Block, demand: &Demand, is_alone: bool) {
    demand.conditions.iter().for_each(|condition| block.narrow(condition));
    let ignores_copies = demand.ignores_copies && !block.picks_rows();
    if let Some(columns) = demand.columns.as_ref().filter(|_| !block.plan.distinct || ignores_copies) {
        let outputs = block.plan.outputs.iter_mut().enumerate();
        outputs.filter(|(n, _)| columns.get(*n) != Some(&true)).for_each(|(_, output)| *output = Formula::NULL);
    }
    if ignores_copies {
        block.plan.order.clear();
        // One row is cheaper to prove than a total.
        block.plan.distinct = !(is_alone && demand.rows == Some(1));
    }
    if let Some(enough) = demand.rows.filter(|_| is_alone) {
        block.plan.limit = Some(block.plan.limit.map_or(enough, |limit| limit.min(enough)));
    }
}

/// ORDER BY, DISTINCT, OFFSET and LIMIT, for each context. Each of the `rows` holds the outputs and then the sort keys.
fn page(mut rows: Table, Block { plan, distinct_on, .. }: &Block) -> Table {
    let width = plan.outputs.len();
    rows.sort_by(&|a, b| {
        a.context.cmp(&b.context).then_with(|| SortKey::compare(&plan.order, &a.values[width..], &b.values[width..]))
    });
    if *distinct_on > 0 {
        rows.rows.dedup_by(|a, b| {
            a.context == b.context && a.values[width..][..*distinct_on] == b.values[width..][..*distinct_on]
        });
    }
    let mut first_places = BTreeMap::new();
    let is_first = Vec::from_iter(
        rows.rows.iter().enumerate().map(|(n, row)| !plan.distinct || *first_places.entry(row).or_insert(n) == n),
    );
    let (mut page, mut context, mut count) = (Table::default(), 0, 0);
    for (mut row, _) in rows.rows.into_iter().zip(is_first).filter(|(_, is_first)| *is_first) {
        count = if row.context == context { count + 1 } else { 1 };
        context = row.context;
        if count > plan.offset && plan.rows_needed().is_none_or(|needed| count <= needed) {
            row.values.truncate(width);
            row.values.shrink_to_fit();
            page.push(row);
        }
    }
    page
}
