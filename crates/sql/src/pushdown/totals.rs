//! Asks scans for totals instead of rows.
//!
//! Rows that agree in every column that anything else reads are alike to the rest of the plan. So a scan may group by
//! those columns, and each group then goes through joins and filters as one row that counts many times.

use troth_model::{ColumnId, Grouping, Measure, Period, Table, Totals};

use super::Lowering;
use crate::{Aggregate, Aggregation, Formula, Function, Plan, Source};

/// `SELECT DISTINCT a, b` is `GROUP BY a, b`, which summaries can answer.
pub fn distinct_as_groups(plan: &mut Plan) {
    if !plan.distinct || plan.aggregation.is_some() || !plan.windows.is_empty() {
        return;
    }
    let keys = plan.outputs.clone();
    for formula in plan.outputs.iter_mut().chain(plan.order.iter_mut().map(|key| &mut key.by)) {
        *formula = Formula::Slot(keys.iter().position(|key| key == formula).expect("DISTINCT sorts only by outputs"));
    }
    plan.aggregation = Some(Aggregation { keys, aggregates: Vec::new(), having: Formula::TRUE });
    plan.distinct = false;
}

/// One source at most is grouped: that with the most to add up, and of equals the last.
pub fn want_groups(plan: &mut Plan, tables: &[&Table]) {
    let Some(aggregation) = &plan.aggregation else { return };
    let candidates = plan.sources.iter().zip(tables).enumerate().filter_map(|(n, (source, table))| {
        let mut aggregates = aggregation.aggregates.clone();
        let totals = totals_for(source, plan, &aggregation.keys, &mut aggregates);
        let is_grouped_by = |&column: &ColumnId| totals.group_by.contains(&Grouping { column, period: None });
        // Groups of one row each would gain nothing.
        (!table.primary_key.iter().all(is_grouped_by)).then_some((n, totals, aggregates))
    });
    let Some((n, totals, aggregates)) = candidates.max_by_key(|(_, totals, _)| totals.measures.len()) else { return };
    (plan.sources[n].scan.rows, plan.sources[n].scan.totals) = (None, Some(totals));
    plan.aggregation.iter_mut().for_each(|aggregation| aggregation.aggregates.clone_from(&aggregates));
}

/// A page and the total of all that match, in one scan.
pub fn want_windows(plan: &mut Plan) {
    let [source] = &mut plan.sources[..] else { return };
    if plan.windows.is_empty() || plan.aggregation.is_some() || plan.filter != Formula::TRUE {
        return;
    }
    let (mut windows, mut totals) = (plan.windows.clone(), Totals::default());
    let follows_from_totals = |aggregate: &mut Aggregate| {
        aggregate.filter == Formula::TRUE
            && (matches!(aggregate.argument, Formula::Constant(_)) || measure(aggregate, source, &mut totals.measures))
    };
    if windows.iter_mut().map(|window| &mut window.aggregate).all(follows_from_totals) {
        (plan.windows, source.scan.totals) = (windows, Some(totals));
    }
}

fn totals_for(source: &Source, plan: &Plan, keys: &[Formula], aggregates: &mut [Aggregate]) -> Totals {
    let mut totals = Totals::default();
    let mut read = |formula: &Formula| group_by_what_is_read(formula, source, &mut totals.group_by);
    keys.iter().chain([&plan.filter]).for_each(&mut read);
    for other in &plan.sources {
        read(&other.join.on);
        for &(column, slot) in &other.join.keys {
            read(&Formula::Slot(other.slots.start + column.index()));
            read(&Formula::Slot(slot));
        }
    }
    for aggregate in aggregates {
        read(&aggregate.filter);
        if !measure(aggregate, source, &mut totals.measures) {
            read(&aggregate.argument);
        }
    }
    totals
}

fn group_by_what_is_read(formula: &Formula, source: &Source, group_by: &mut Vec<Grouping>) {
    let (value, period) = match formula {
        Formula::StartOf(period, time) => (&**time, Some(*period)),
        _ => (formula, None),
    };
    let Some(column) = Lowering(source.slots.clone()).column(value) else {
        return formula.parts().iter().for_each(|part| group_by_what_is_read(part, source, group_by));
    };
    match group_by.iter_mut().find(|grouping| grouping.column == column) {
        None => group_by.push(Grouping { column, period }),
        // A group has one value for each column, which must serve both readers.
        Some(grouping) => grouping.period = common_period(grouping.period, period),
    }
}

/// The longest period that lies wholly within one of each. `None` is a second.
fn common_period(a: Option<Period>, b: Option<Period>) -> Option<Period> {
    use Period::*;
    let (a, b) = (a?, b?);
    let (shorter, longer) = if (a as u8) < b as u8 { (a, b) } else { (b, a) };
    Some(if shorter == Week && longer != Week { Day } else { shorter })
}

/// Has the scan add up the aggregate itself, if it is of one of the source's columns.
fn measure(aggregate: &mut Aggregate, source: &Source, measures: &mut Vec<Measure>) -> bool {
    let Some(column) = Lowering(source.slots.clone()).column(&aggregate.argument).filter(|_| !aggregate.distinct)
    else {
        return false;
    };
    let first = measures.len();
    match aggregate.function {
        Function::Count => measures.push(Measure::Count(column)),
        Function::Sum => measures.push(Measure::Sum(column)),
        Function::Min => measures.push(Measure::Min(column)),
        Function::Max => measures.push(Measure::Max(column)),
        Function::Mean => measures.extend([Measure::Sum(column), Measure::Count(column)]),
    }
    aggregate.measures = first..measures.len();
    true
}
