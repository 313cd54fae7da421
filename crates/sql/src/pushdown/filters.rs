//! What lets summaries prove an aggregate that has a `FILTER` or a `CASE`.

use troth_model::{Bucket, ColumnId, Comparison, Condition};

use super::Lowering;
use crate::{Aggregate, Dialect, Formula, Operand, Plan};

/// A larger condition, or a band with more edges, would cost more at each node than it is likely to save.
pub const SIZE_MAX: usize = 64;

/// Leaves out of a single table's scan the rows that no aggregate counts. With GROUP BY, they would still make groups.
pub fn skip_uncounted_rows(plan: &mut Plan, dialect: Dialect) {
    let may_skip =
        |aggregate: &Aggregate| aggregate.filter != Formula::TRUE || matches!(aggregate.argument, Formula::Case(_));
    if plan.aggregation.as_ref().and_then(|aggregation| aggregation.aggregates.first()).is_some_and(may_skip) {
        scan_counted_rows(plan, dialect);
    }
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn scan_counted_rows(plan: &mut Plan, dialect: Dialect) {
    let (Some(aggregation), [source]) = (&plan.aggregation, &mut plan.sources[..]) else { return };
    let lowering = Lowering(source.slots.clone());
    let mut counted = Vec::new();
    for aggregate in &aggregation.aggregates {
        // Arithmetic can fail on the client, where a scan would take it for NULL.
        match lowering.for_scan(&rows_counted_by(aggregate), dialect).filter(|rows| !rows.may_be_undefined()) {
            Some(rows) if rows != Condition::TRUE => counted.extend((!counted.contains(&rows)).then_some(rows)),
            _ => return,
        }
    }
    let counted = if counted.len() == 1 { counted.remove(0) } else { Condition::Or(counted) };
    if let Condition::And(conditions) = &mut source.scan.condition
        && aggregation.keys.is_empty()
        && counted.size() <= SIZE_MAX
    {
        conditions.push(counted);
    }
}

fn rows_counted_by(aggregate: &Aggregate) -> Formula {
    match (&aggregate.argument, aggregate.argument.parts()) {
        _ if aggregate.filter != Formula::TRUE => aggregate.filter.clone(),
        (Formula::Case(_), [test, _] | [test, _, Formula::Constant(Operand::Null)]) => test.clone(),
        _ => Formula::TRUE,
    }
}

/// If `test` compares a column with integers: that column, and bands within which the test cannot tell values apart.
pub fn bands_of(test: &Formula, lowering: &Lowering) -> Option<(ColumnId, Bucket)> {
    matches!(test, Formula::Compare(..) | Formula::In(..) | Formula::IsNull(_))
        .then(|| bands_of_comparison(test, lowering))?
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn bands_of_comparison(test: &Formula, lowering: &Lowering) -> Option<(ColumnId, Bucket)> {
    let condition = lowering.condition(test)?;
    let (column, values, from, after) = match &condition {
        Condition::Compare(column, comparison, value) => {
            let from = !matches!(comparison, Comparison::LessOrEqual | Comparison::Greater);
            let after = !matches!(comparison, Comparison::Less | Comparison::GreaterOrEqual);
            (*column, std::slice::from_ref(value), from, after)
        }
        Condition::In(column, values) if values.len() <= SIZE_MAX / 2 => (*column, &values[..], true, true),
        Condition::IsNull(column) => (*column, &[][..], false, false),
        _ => return None,
    };
    let mut edges = Vec::new();
    for value in values {
        let value = value.cell().int()?;
        edges.extend(from.then_some(value).into_iter().chain(value.checked_add(1).filter(|_| after)));
    }
    // The least value of a band stands for it, and that need not be one that a function of the column could take.
    test.parts().iter().any(|part| lowering.cell(part) == Some(column)).then_some((column, Bucket::Band(edges)))
}

/// The tests of a `CASE`, and its values.
pub fn branches(parts: &[Formula]) -> (impl Iterator<Item = &Formula>, impl Iterator<Item = &Formula>) {
    (parts.chunks_exact(2).map(|branch| &branch[0]), parts.chunks(2).filter_map(<[Formula]>::last))
}
