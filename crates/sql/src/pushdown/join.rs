//! Decides where each part of WHERE and ON is applied, and which table is read first.

use std::mem;

use troth_model::{ColumnId, Comparison, Condition, Table, Type, system, wire};

use super::{Lowering, choices::without_choices, spellings};
use crate::{Dialect, Formula, Operand, Plan, Source};

/// A condition is spelt out for a scan only while the scan stays this small, so that no query becomes too long to send.
const SPELT_OUT_SIZE_MAX: usize = 512;
/// A longer condition gets no more spellings, which only narrow it, so that the query can still be sent.
const SPELLINGS_BYTES_MAX: usize = 64 << 10;

/// Some source is not joined to an earlier one on equal columns.
pub struct NoKey;

pub fn place_conditions(plan: &mut Plan, tables: &mut Vec<&Table>, dialect: Dialect) -> Result<(), NoKey> {
    let mut filters = Vec::new();
    mem::replace(&mut plan.filter, Formula::TRUE).split_into(&mut filters);
    for n in 1..plan.sources.len() {
        let (earlier, [source, ..]) = plan.sources.split_at_mut(n) else { unreachable!("n is in range") };
        let mut on = Vec::new();
        mem::replace(&mut source.join.on, Formula::TRUE).split_into(&mut on);
        let in_where = filters.iter().filter(|_| !source.join.left);
        if !on.iter().chain(in_where).any(|part| key(part, source, earlier).is_some()) {
            return Err(NoKey);
        }
        // If WHERE drops every row that found no partner, the join may as well be an inner one.
        let drops_unmatched = |part: &Formula| {
            part.reads_only(&|slot| source.slots.contains(&slot)) && part.holds(&[] as &[Operand]) == Ok(false)
        };
        source.join.left &= !filters.iter().any(drops_unmatched);
        if source.join.left {
            on.retain(|part| !take_condition(source, part, dialect) && !take_key(source, earlier, part));
            source.join.on = Formula::And(on);
        } else {
            filters.extend(on);
        }
    }

    copy_across_keys(&mut filters);
    filters.retain(|part| {
        !plan.sources.iter_mut().any(|source| !source.join.left && take_condition(source, part, dialect))
    });
    if plan.sources.iter().all(|source| !source.join.left) {
        start_with_narrowest(&mut plan.sources, tables, &filters);
    }
    for n in 1..plan.sources.len() {
        let (earlier, [source, ..]) = plan.sources.split_at_mut(n) else { unreachable!("n is in range") };
        filters.retain(|part| source.join.left || !take_key(source, earlier, part));
    }
    let wants_groups = plan.aggregation.is_some() || plan.distinct;
    for source in &mut plan.sources {
        let mut on = Vec::new();
        mem::replace(&mut source.join.on, Formula::TRUE).split_into(&mut on);
        if source.join.left { &mut on } else { &mut filters }
            .retain(|part| !take_spelt_out(source, part, wants_groups, dialect));
        source.join.on = Formula::And(on);
    }
    // An ON or a subquery's WHERE may be what rules out a divisor of zero.
    if dialect >= Dialect::V6 && filters.iter().any(Formula::fails_on_zero) {
        divide_last(&mut filters);
    }
    plan.filter = Formula::And(filters);
    Ok(())
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn divide_last(filters: &mut Vec<Formula>) {
    let mut dividing = Vec::new();
    for part in mem::take(filters) {
        if part.fails_on_zero() { &mut dividing } else { &mut *filters }.push(part);
    }
    filters.append(&mut dividing);
}

fn take_spelt_out(source: &mut Source, part: &Formula, wants_groups: bool, dialect: Dialect) -> bool {
    let used = source.scan.condition.size() + source.left_to_phone.iter().map(Condition::size).sum::<usize>();
    let room = SPELT_OUT_SIZE_MAX.saturating_sub(used);
    let Condition::And(conditions) = &mut source.scan.condition else { unreachable!("a scan starts as TRUE") };
    if part.parts().iter().any(|side| matches!(side, Formula::Text(..))) {
        let implied = spellings::implied_by(part, &Lowering(source.slots.clone())).filter(|implied| {
            let has_bytes_left = || wire::encode(conditions).len() <= SPELLINGS_BYTES_MAX;
            implied.size() <= room && (dialect < Dialect::V5 || has_bytes_left())
        });
        conditions.extend(implied);
        return false;
    }
    let lowered = without_choices(part).and_then(|part| Lowering(source.slots.clone()).for_scan(&part, dialect));
    let fits =
        |condition: &Condition| condition.size() <= room && wire::encode(condition).len() <= 64 * condition.size();
    let Some(condition) = lowered.filter(fits) else { return false };
    // In a scan it would have every row proven. The client can apply it to groups, which summaries prove.
    let is_taken = !(wants_groups && defeats_summaries(&condition));
    if is_taken { conditions } else { &mut source.left_to_phone }.push(condition);
    is_taken
}

/// Whether a summary may fail to decide it, even for rows that agree in every column that it reads.
fn defeats_summaries(condition: &Condition) -> bool {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().any(defeats_summaries),
        Condition::Not(inner) => defeats_summaries(inner),
        other => matches!(other, Condition::Formula(..) | Condition::Like(..)),
    }
}

fn take_condition(source: &mut Source, part: &Formula, dialect: Dialect) -> bool {
    let Condition::And(conditions) = &mut source.scan.condition else { unreachable!("a scan starts as TRUE") };
    let lowered = Lowering(source.slots.clone()).for_scan(part, dialect);
    lowered.map(|condition| conditions.push(condition)).is_some()
}

fn take_key(source: &mut Source, earlier: &[Source], part: &Formula) -> bool {
    key(part, source, earlier).map(|key| source.join.keys.push(key)).is_some()
}

/// If `part` says that a column of `source` equals one of an earlier source: that column, and the other's slot.
fn key(part: &Formula, source: &Source, earlier: &[Source]) -> Option<(ColumnId, usize)> {
    equal_slots(part)?.into_iter().find_map(|(own, other)| {
        source.column_at(own).filter(|_| earlier.iter().any(|source| source.slots.contains(&other))).zip(Some(other))
    })
}

/// Both ways round.
fn equal_slots(part: &Formula) -> Option<[(usize, usize); 2]> {
    let Formula::Compare(Comparison::Equal, sides) = part else { return None };
    let [(&Formula::Slot(a), scale), (&Formula::Slot(b), other_scale)] = sides.each_ref().map(Formula::unscaled) else {
        return None;
    };
    (scale == other_scale).then_some([(a, b), (b, a)])
}

/// `a.x = b.y AND b.y = 7` implies `a.x = 7`, which spares reading all of `a`.
fn copy_across_keys(filters: &mut Vec<Formula>) {
    let pairs = filters.iter().filter_map(equal_slots).flatten().take(2 * troth_model::Query::SCANS_MAX);
    let copies = pairs.filter_map(|(from, to)| {
        let pins = |part: &&Formula| match (part, part.parts()) {
            (Formula::Compare(Comparison::Equal, _), [Formula::Slot(slot), Formula::Constant(_)]) => *slot == from,
            _ => false,
        };
        let mut copy = filters.iter().find(pins)?.clone();
        copy.parts_mut()[0] = Formula::Slot(to);
        Some(copy)
    });
    filters.extend(copies.collect::<Vec<_>>());
}

/// A client has no statistics, so tables are read as written unless the conditions plainly favour a later one.
fn start_with_narrowest(sources: &mut [Source], tables: &mut [&Table], filters: &[Formula]) {
    let narrowest = (0..sources.len()).rev().max_by_key(|&n| narrowness(&sources[n], tables[n]));
    for n in 0..sources.len() {
        let is_joined = |next: &usize| filters.iter().any(|part| key(part, &sources[*next], &sources[..n]).is_some());
        let next = if n == 0 { narrowest } else { (n..sources.len()).find(is_joined) };
        let next = next.expect("every source is joined to an earlier one, so all are connected");
        sources[n..=next].rotate_right(1);
        tables[n..=next].rotate_right(1);
    }
}

/// Whether some column of many values is pinned to few, and whether there is any condition at all.
fn narrowness(source: &Source, table: &Table) -> (bool, bool) {
    let (mut pinned, mut conditioned) = (false, false);
    source.scan.condition.for_each_conjunct(&mut |condition| {
        conditioned = true;
        if let Condition::Compare(column, Comparison::Equal, _) | Condition::In(column, _) = condition {
            pinned |= !matches!(table.columns[column.index()].kind, Type::Boolean | Type::Enum { .. });
        }
    });
    // The network's own tables grow with every block, and are indexed for little but being joined to.
    (pinned && !table.name.starts_with(system::PREFIX), conditioned)
}
