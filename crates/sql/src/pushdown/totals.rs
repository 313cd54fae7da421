//! Asks scans for totals instead of rows.
//!
//! Rows that agree in every column that anything else reads are alike to the rest of the plan. So a scan may group by
//! those columns, and each group then goes through joins and filters as one row that counts many times.
//! A column that is only compared with constants is grouped by the bands between those.

use troth_model::{Bucket, ColumnId, Grouping, Measure, Period, Rules, Table, Totals, sorting};

use super::{Lowering, filters, monotone};
use crate::{Aggregate, Aggregation, Dialect, Formula, Function, Operand, Plan, Source};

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

/// A count of a column that is never NULL needs no summary of that column.
pub fn count_rows_for_values(plan: &mut Plan, tables: &[&Table]) {
    let Some(aggregation) = &mut plan.aggregation else { return };
    for (source, table) in plan.sources.iter().zip(tables) {
        for count in &mut aggregation.aggregates {
            let column = Lowering(source.slots.clone()).cell(&count.argument);
            let is_never_null =
                |column: ColumnId| column.index() >= ColumnId::HIDDEN && !table.columns[column.index()].nullable;
            if count.function == Function::Count && !count.distinct && column.is_some_and(is_never_null) {
                count.argument = match source.join.keys.first() {
                    // Both are NULL just where the join has found no row.
                    Some((key, _)) if source.join.left => Formula::Slot(source.slots.start + key.index()),
                    _ => Formula::Constant(Operand::Int(1)),
                };
            }
        }
    }
}

/// One source at most is grouped: that with the most to add up, and of equals the last.
pub fn want_groups(plan: &mut Plan, tables: &[&Table], rules: &Rules, dialect: Dialect) {
    let Some(aggregation) = &plan.aggregation else { return };
    let candidates = plan.sources.iter().zip(tables).enumerate().filter_map(|(n, (source, table))| {
        let mut aggregates = aggregation.aggregates.clone();
        let totals = totals_for(source, plan, &aggregation.keys, &mut aggregates, rules, dialect);
        let is_grouped_by = |&column: &ColumnId| totals.group_by.contains(&Grouping { column, bucket: Bucket::Value });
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
    let lowering = Lowering(source.slots.clone());
    let follows_from_totals = |aggregate: &mut Aggregate| {
        aggregate.filter == Formula::TRUE
            && (matches!(aggregate.argument, Formula::Constant(_))
                || measure(aggregate, lowering.cell(&aggregate.argument), &mut totals.measures))
    };
    if windows.iter_mut().map(|window| &mut window.aggregate).all(follows_from_totals) {
        (plan.windows, source.scan.totals) = (windows, Some(totals));
    }
}

fn totals_for(
    source: &Source,
    plan: &Plan,
    keys: &[Formula],
    aggregates: &mut [Aggregate],
    rules: &Rules,
    dialect: Dialect,
) -> Totals {
    let (mut totals, lowering) = (Totals::default(), Lowering(source.slots.clone()));
    let mut read = |formula: &Formula| group_by_what_is_read(formula, &lowering, rules, &mut totals.group_by);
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
        let column = match &aggregate.argument {
            Formula::Case(parts) if rules.has_banded_totals => only_column_of(filters::branches(parts).1, &lowering),
            argument => lowering.cell(argument),
        };
        if measure(aggregate, column, &mut totals.measures) {
            filters::branches(aggregate.argument.parts()).0.for_each(&mut read);
        } else if dialect >= Dialect::V3
            && rules.has_banded_totals
            && !aggregate.argument.unscaled().0.parts().is_empty()
            && let Some(fixed) = monotone::measure(aggregate, &lowering, &mut totals.measures)
        {
            fixed.iter().for_each(&mut read);
        } else {
            read(&aggregate.argument);
        }
    }
    totals
}

/// The column that all the `values` are, apart from the constants.
fn only_column_of<'f>(values: impl Iterator<Item = &'f Formula>, lowering: &Lowering) -> Option<ColumnId> {
    let mut columns = values.filter(|value| !matches!(value, Formula::Constant(_))).map(|value| lowering.cell(value));
    columns.next()?.filter(|&first| columns.all(|other| other == Some(first)))
}

fn group_by_what_is_read(formula: &Formula, lowering: &Lowering, rules: &Rules, group_by: &mut Vec<Grouping>) {
    let read = match formula {
        Formula::StartOf(period, time) => {
            lowering.cell(time).map(|column| (column, period_bucket(*period, time.unscaled().1)))
        }
        Formula::Slot(_) => lowering.column(formula).map(|column| (column, Bucket::Value)),
        _ => filters::bands_of(formula, lowering).filter(|_| rules.has_banded_totals),
    };
    let Some((column, bucket)) = read else {
        return formula.parts().iter().for_each(|part| group_by_what_is_read(part, lowering, rules, group_by));
    };
    match group_by.iter_mut().find(|grouping| grouping.column == column) {
        None => group_by.push(Grouping { column, bucket }),
        // A group has one value for each column, which must serve both readers.
        Some(grouping) => grouping.bucket = common_bucket(&grouping.bucket, &bucket),
    }
}

/// Buckets that each lie wholly within one of `a` and one of `b`.
fn common_bucket(a: &Bucket, b: &Bucket) -> Bucket {
    match (a, b) {
        (&Bucket::Period(a), &Bucket::Period(b)) => Bucket::Period(common_period(a, b)),
        (&Bucket::PrecisePeriod(a, precision), &Bucket::PrecisePeriod(b, _)) => {
            Bucket::PrecisePeriod(common_period(a, b), precision)
        }
        (Bucket::Band(a), Bucket::Band(b)) if a.len() + b.len() <= filters::SIZE_MAX => {
            let mut edges = [&a[..], b].concat();
            sorting::sort(&mut edges);
            edges.dedup();
            Bucket::Band(edges)
        }
        _ => Bucket::Value,
    }
}

pub(super) fn period_bucket(period: Period, precision: u8) -> Bucket {
    if precision == 0 { Bucket::Period(period) } else { Bucket::PrecisePeriod(period, precision) }
}

/// The longest period that lies wholly within one of each.
fn common_period(a: Period, b: Period) -> Period {
    let (shorter, longer) = if (a as u8) < b as u8 { (a, b) } else { (b, a) };
    if shorter == Period::Week && longer != Period::Week { Period::Day } else { shorter }
}

/// Has the scan add up the aggregate itself, if it is of a `column` of the source.
fn measure(aggregate: &mut Aggregate, column: Option<ColumnId>, measures: &mut Vec<Measure>) -> bool {
    let Some(column) = column.filter(|_| !aggregate.distinct) else {
        return false;
    };
    let first = measures.len();
    match aggregate.function {
        Function::Count => measures.push(Measure::Count(column)),
        Function::Sum => measures.push(Measure::Sum(column)),
        Function::Min => measures.push(Measure::Min(column)),
        Function::Max => measures.push(Measure::Max(column)),
        Function::Mean => measures.extend([Measure::Sum(column), Measure::Count(column)]),
        Function::Sorted(_) => return false,
    }
    aggregate.measures = first..measures.len();
    true
}
