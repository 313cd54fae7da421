//! GROUP BY over rows in memory, with the aggregates that need all of a group's rows at once.

use troth_model::{Percentile, at_rank, sorting};

use super::Run;
use super::table::{Table, evaluate_all};
use crate::builtin::Computed;
use crate::{Aggregate, Aggregation, Function, Operand, SortKey, Sorted, Total};

/// Each row of the result holds a group's aggregates, its keys, and the arguments of its context.
pub fn groups(table: &Table, Aggregation { keys, aggregates, .. }: &Aggregation, contexts: &Table, room: usize) -> Run {
    let aggregates = Vec::from_iter(aggregates.iter().map(|aggregate| localised(aggregate, table)));
    let row_keys = table.project(keys, room)?.rows;
    let mut order = Vec::from_iter(0..table.rows.len());
    sorting::sort_by(&mut order, |&a, &b| row_keys[a].cmp(&row_keys[b]));

    let mut result = Table::new((0..aggregates.len() + keys.len()).chain(contexts.slots.iter().copied()).collect());
    let mut has_group = vec![!keys.is_empty(); contexts.rows.len()];
    let mut add = |context: usize, members: &[usize]| {
        let rows = Vec::from_iter(members.iter().map(|&n| &table.rows[n].values[..]));
        let mut values = Vec::with_capacity(result.slots.len());
        for one in &aggregates {
            values.push(aggregate(one, &rows, room)?);
        }
        let key = |place: usize| members.iter().map(|&n| row_keys[n].values[place].clone()).reduce(Operand::or_longer);
        values.extend((0..keys.len()).filter_map(key).chain(contexts.rows[context].values.iter().cloned()));
        result.add(context, values, room)
    };
    for members in order.chunk_by(|&a, &b| row_keys[a] == row_keys[b]) {
        let context = row_keys[members[0]].context;
        has_group[context] = true;
        add(context, members)?;
    }
    (0..contexts.rows.len()).filter(|&context| !has_group[context]).try_for_each(|context| add(context, &[]))?;
    Ok(result.into())
}

fn localised(aggregate: &Aggregate, table: &Table) -> Aggregate {
    let mut aggregate = aggregate.clone();
    aggregate.formulas_mut().for_each(|formula| *formula = table.localised(formula));
    aggregate
}

fn aggregate(aggregate: &Aggregate, rows: &[&[Operand]], room: usize) -> Run<Operand> {
    let Function::Sorted(function) = aggregate.function else {
        let mut total = Total::NONE;
        rows.iter().try_for_each(|row| total.add(aggregate, row, None).map(drop))?;
        return Ok(total.result(aggregate)?);
    };
    // Each entry holds the value, the parameter and the sort keys.
    let formulas =
        [&aggregate.argument, &aggregate.parameter].into_iter().chain(aggregate.order.iter().map(|key| &key.by));
    let (formulas, mut entries) = (Vec::from_iter(formulas.cloned()), Table::default());
    for row in rows {
        if aggregate.filter.holds(row)? {
            entries.add(0, evaluate_all(&formulas, row)?, room)?;
        }
    }
    entries.rows.retain(|entry| !entry.values[0].is_null());
    if aggregate.distinct {
        entries.sort();
        entries.rows.dedup();
    }
    entries.sort_by(&|a, b| SortKey::compare(&aggregate.order, &a.values[2..], &b.values[2..]));
    if let Some(wanted) = aggregate.percentile() {
        let mut counted = Vec::from_iter(entries.rows.into_iter().map(|mut entry| (entry.values.swap_remove(0), 1)));
        if wanted.descending {
            counted.reverse();
        }
        return Ok(percentile(wanted, &counted)?);
    }
    Ok(of_sorted(function, &Vec::from_iter(entries.rows.iter().map(|entry| (&entry.values[0], &entry.values[1]))))?)
}

/// Takes each value with its parameter.
fn of_sorted(function: Sorted, entries: &[(&Operand, &Operand)]) -> Computed {
    if entries.is_empty() {
        return Ok(Operand::Null);
    }
    Ok(match function {
        // Each value but the first comes after the separator of its own row.
        Sorted::Concatenation => {
            let texts = entries.iter().flat_map(|(value, separator)| [separator, value]).skip(1);
            Operand::Bytes(texts.filter_map(|text| text.bytes().ok()).flatten().copied().collect())
        }
        Sorted::Mode => {
            let runs = entries.chunk_by(|a, b| a.0 == b.0);
            runs.rev().max_by_key(|run| run.len()).map_or(Operand::Null, |run| run[0].0.clone())
        }
        // Their fraction is NULL.
        Sorted::DiscretePercentile | Sorted::ContinuousPercentile => Operand::Null,
    })
}

/// Takes the values in ascending order, each with how often it occurs.
pub fn percentile(percentile: Percentile, counted: &[(Operand, u64)]) -> Computed {
    let count = counted.iter().map(|(_, count)| count).sum();
    if count == 0 {
        return Ok(Operand::Null);
    }
    let (ranks, fraction) = percentile.place(count);
    let value_at = |rank| at_rank(counted.iter().map(|(value, count)| (value, *count)), rank);
    let [first, second] = ranks.map(|rank| value_at(rank).expect("a rank is below the count"));
    if fraction == 0.0 { Ok(first.clone()) } else { between(first, second, fraction) }
}

fn between(below: &Operand, above: &Operand, fraction: f64) -> Computed {
    let (Operand::Interval(below), Operand::Interval(above)) = (below, above) else {
        return crate::builtin::number::finite(below.float()? + fraction * (above.float()? - below.float()?));
    };
    let value = || above.plus(below.negated()?)?.scaled(|part| part * fraction)?.plus(*below);
    Ok(Operand::Interval(value().ok_or(troth_model::Undefined::Overflow)?))
}
