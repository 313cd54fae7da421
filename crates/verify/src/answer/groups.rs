//! GROUP BY and aggregates, from rows and from the totals that summaries proved.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use troth_model::{Group, Operator, Tally, Undefined};
use troth_sql::{Aggregate, Aggregation, Formula, Function, Operand};

use super::{AnswerError, Row, budget};

#[derive(Clone, Debug, Default)]
pub struct Groups(BTreeMap<Vec<Operand>, Vec<Total>>);

/// One aggregate of the rows so far.
#[derive(Clone, Debug)]
pub struct Total {
    count: u64,
    /// The sum, the least or the greatest. NULL until a value has been met.
    value: Operand,
    /// For DISTINCT, the values met.
    seen: BTreeSet<Operand>,
}

impl Groups {
    /// Takes roughly the memory that the row adds from `room`, and fails if that is not enough.
    pub fn add(
        &mut self,
        Aggregation { keys, aggregates, .. }: &Aggregation,
        row: &Row,
        room: &mut usize,
    ) -> Result<(), AnswerError> {
        let (mut key, mut room_if_new) = (Vec::with_capacity(keys.len()), *room);
        for part in keys {
            budget::spend(&mut room_if_new, bytes_of([&*key.push_mut(part.evaluate(&row.values)?)]))?;
        }
        if key.iter().any(|part| part.scale() > 0) {
            self.lengthen_key(&key);
        }
        let totals = self.0.entry(key).or_insert_with(|| {
            *room = room_if_new.saturating_sub(64 + aggregates.len() * mem::size_of::<Total>());
            vec![Total::NONE; aggregates.len()]
        });
        totals
            .iter_mut()
            .zip(aggregates)
            .try_for_each(|(total, aggregate)| total.add(aggregate, &row.values, row.group.as_ref(), room))
    }

    /// Gives the group that equals `key`, if there is one, at least as many decimal places.
    #[inline(never)]
    fn lengthen_key(&mut self, key: &[Operand]) {
        if let Some((known, totals)) = self.0.remove_entry(key) {
            self.0.insert(known.into_iter().zip(key.iter().cloned()).map(longer).collect(), totals);
        }
    }

    /// Each group's aggregates and then its keys, in the order of the keys.
    pub fn finish(mut self, aggregation: &Aggregation) -> impl Iterator<Item = Result<Vec<Operand>, Undefined>> {
        if aggregation.keys.is_empty() && self.0.is_empty() {
            self.0.insert(Vec::new(), vec![Total::NONE; aggregation.aggregates.len()]);
        }
        self.0.into_iter().map(|(key, totals)| {
            let results = totals.iter().zip(&aggregation.aggregates).map(|(total, aggregate)| total.result(aggregate));
            results.chain(key.into_iter().map(Ok)).collect()
        })
    }

    /// Roughly the memory that they take.
    pub fn bytes(&self) -> usize {
        let group = |(key, totals): (&Vec<Operand>, &Vec<Total>)| {
            64 + bytes_of(key) + totals.iter().map(Total::bytes).sum::<usize>()
        };
        self.0.iter().map(group).sum()
    }
}

impl Total {
    pub const NONE: Total = Total { count: 0, value: Operand::Null, seen: BTreeSet::new() };

    /// Adds one row, or all the rows of the `group` that it stands for. What it grows by is taken from `room`.
    pub fn add(
        &mut self,
        aggregate: &Aggregate,
        row: &[impl Clone + Into<Operand>],
        group: Option<&Group>,
        room: &mut usize,
    ) -> Result<(), AnswerError> {
        let bytes_before = bytes_of([&self.value]);
        let seen_bytes = self.take_in_row(aggregate, row, group)?;
        budget::spend(room, seen_bytes + bytes_of([&self.value]).saturating_sub(bytes_before))
    }

    /// Returns the memory that it has added to the values met.
    fn take_in_row(
        &mut self,
        aggregate: &Aggregate,
        row: &[impl Clone + Into<Operand>],
        group: Option<&Group>,
    ) -> Result<usize, Undefined> {
        if !aggregate.filter.holds(row)? {
            return Ok(0);
        }
        let argument = aggregate.argument.chosen(row)?;
        if let Some(group) = group.filter(|_| !aggregate.measures.is_empty())
            && let (Formula::Slot(_), scale) = argument.unscaled()
        {
            group.tallies[aggregate.measures.clone()].iter().try_for_each(|tally| match tally {
                Tally::Count(count) => self.count_in(*count),
                Tally::Sum(sum) => {
                    self.take_in(aggregate.function, sum.map_or(Operand::Null, Operand::Int).scaled(scale))
                }
                Tally::Min(value) | Tally::Max(value) => {
                    self.take_in(aggregate.function, Operand::from(value.clone()).scaled(scale))
                }
            })?;
            return Ok(0);
        }
        let mut value = argument.evaluate(row)?;
        if value.is_null() {
            return Ok(0);
        }
        // A value that DISTINCT has met before counts zero times, but its decimal places count: see `longer`.
        let times = match aggregate.distinct {
            true => self.seen.insert(value.clone()).into(),
            false => group.map_or(1, |group| group.rows),
        };
        let seen_bytes = if aggregate.distinct && times > 0 { 32 + bytes_of([&value]) } else { 0 };
        if matches!(aggregate.function, Function::Sum | Function::Mean) {
            value = value.apply_numeric(Operator::Multiply, &Operand::Int(times.into()))?;
        }
        self.count_in(times)?;
        self.take_in(aggregate.function, value).map(|()| seen_bytes)
    }

    pub fn result(&self, aggregate: &Aggregate) -> Result<Operand, Undefined> {
        match aggregate.function {
            Function::Count => Ok(Operand::Int(self.count.into())),
            Function::Sum | Function::Min | Function::Max => Ok(self.value.clone()),
            Function::Mean => self.value.apply_numeric(Operator::Divide, &Operand::Int(self.count.into())),
        }
    }

    pub fn bytes(&self) -> usize {
        // The nodes of a set are partly empty.
        mem::size_of::<Total>() + 32 * self.seen.len() + bytes_of(self.seen.iter().chain([&self.value]))
    }

    fn count_in(&mut self, rows: u64) -> Result<(), Undefined> {
        self.count = self.count.checked_add(rows).ok_or(Undefined::Overflow)?;
        Ok(())
    }

    fn take_in(&mut self, function: Function, value: Operand) -> Result<(), Undefined> {
        let so_far = mem::replace(&mut self.value, Operand::Null);
        self.value = match function {
            _ if value.is_null() => so_far,
            Function::Count => so_far,
            _ if so_far.is_null() => value,
            Function::Sum | Function::Mean => so_far.apply_numeric(Operator::Add, &value)?,
            _ if so_far == value => longer((so_far, value)),
            Function::Min => so_far.min(value),
            Function::Max => so_far.max(value),
        };
        Ok(())
    }
}

/// Of equal numbers, such as 1.0 and 1.00, the one with more decimal places stands for both. To keep the first would
/// let a server choose, since it chooses the order in which rows arrive.
fn longer((one, other): (Operand, Operand)) -> Operand {
    if other.scale() > one.scale() { other } else { one }
}

/// `collect` would leave room for at least four, which the budget does not count.
pub fn collect_exact(
    operands: impl ExactSizeIterator<Item = Result<Operand, Undefined>>,
) -> Result<Vec<Operand>, Undefined> {
    let mut all = Vec::with_capacity(operands.len());
    for operand in operands {
        all.push(operand?);
    }
    Ok(all)
}

pub fn bytes_of<'a>(operands: impl IntoIterator<Item = &'a Operand>) -> usize {
    let text = |operand: &Operand| if let Operand::Bytes(bytes) = operand { bytes.len() } else { 0 };
    operands.into_iter().map(|operand| mem::size_of::<Operand>() + text(operand)).sum()
}
