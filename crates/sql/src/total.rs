//! The aggregates that can be worked out as rows come, in any order.

use std::collections::BTreeSet;
use std::mem;

use troth_model::{Group, Operator, Tally, Undefined};

use crate::{Aggregate, Formula, Function, Operand, ValueError};

/// One aggregate of the rows so far.
#[derive(Clone, Debug)]
pub struct Total {
    count: u64,
    /// The sum, the least or the greatest. NULL until a value has been met.
    value: Operand,
    /// For DISTINCT, the values met.
    seen: BTreeSet<Operand>,
}

impl Total {
    pub const NONE: Total = Total { count: 0, value: Operand::Null, seen: BTreeSet::new() };

    /// Adds one row, or all the rows of the `group` that it stands for. Returns the memory that it grows by.
    pub fn add(
        &mut self,
        aggregate: &Aggregate,
        row: &[impl Clone + Into<Operand>],
        group: Option<&Group>,
    ) -> Result<usize, ValueError> {
        let bytes_before = Operand::bytes_of([&self.value]);
        let seen_bytes = self.take_in_row(aggregate, row, group)?;
        Ok(seen_bytes + Operand::bytes_of([&self.value]).saturating_sub(bytes_before))
    }

    /// Returns the memory that it has added to the values met.
    fn take_in_row(
        &mut self,
        aggregate: &Aggregate,
        row: &[impl Clone + Into<Operand>],
        group: Option<&Group>,
    ) -> Result<usize, ValueError> {
        if !aggregate.filter.holds(row)? {
            return Ok(0);
        }
        if let Some(group) = group.filter(|group| aggregate.distinct && group.distinct > 0) {
            return self.count_in(group.distinct).map(|()| 0);
        }
        let argument = aggregate.argument.chosen(row)?;
        if let (Some(group), Some(slot)) = (group, aggregate.measured_slot)
            && !matches!(argument, Formula::Constant(_))
        {
            let tallies = &group.tallies[aggregate.measures.clone()];
            return self.take_in_tallies_of_slot(aggregate.function, argument, row, slot, tallies).map(|()| 0);
        }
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
        // A value that DISTINCT has met before counts zero times, but its decimal places count: see `or_longer`.
        let times = match aggregate.distinct {
            true => self.seen.insert(value.clone()).into(),
            false => group.map_or(1, |group| group.rows),
        };
        let seen_bytes = if aggregate.distinct && times > 0 { 32 + Operand::bytes_of([&value]) } else { 0 };
        if matches!(aggregate.function, Function::Sum | Function::Mean) {
            value = apply(&value, Operator::Multiply, &Operand::Int(times.into()))?;
        }
        self.count_in(times)?;
        self.take_in(aggregate.function, value).map(|()| seen_bytes)
    }

    /// Adds a group in which `argument` only rises or only falls with the column in `slot`. See [`Aggregate::measured_slot`].
    #[inline(never)]
    fn take_in_tallies_of_slot(
        &mut self,
        function: Function,
        argument: &Formula,
        row: &[impl Clone + Into<Operand>],
        slot: usize,
        tallies: &[Tally],
    ) -> Result<(), ValueError> {
        let mut row = Vec::from_iter(row.iter().cloned().map(Into::into));
        let mut value_at = |formula: &Formula, cell: Operand| {
            row[slot] = cell;
            formula.evaluate(&row)
        };
        let [Tally::Min(least), Tally::Max(greatest), sum_and_count @ ..] = tallies else {
            unreachable!("a verified group has the tallies that its scan asks for")
        };
        // If any row overflows, one of these does.
        let ends = [value_at(argument, least.clone().into())?, value_at(argument, greatest.clone().into())?];
        match *sum_and_count {
            _ if ends[0].is_null() => Ok(()),
            [Tally::Sum(Some(sum)), Tally::Count(count)] => {
                let mut unbounded = argument.clone();
                unbounded.ignore_errors_of_rows();
                self.count_in(count)?;
                self.take_in(function, value_at(&unbounded, Operand::Int(sum))?)
            }
            _ => ends.into_iter().try_for_each(|end| self.take_in(function, end)),
        }
    }

    pub fn result(&self, aggregate: &Aggregate) -> Result<Operand, ValueError> {
        match aggregate.function {
            Function::Count => Ok(Operand::Int(self.count.into())),
            Function::Mean => apply(&self.value, Operator::Divide, &Operand::Int(self.count.into())),
            _ => Ok(self.value.clone()),
        }
    }

    /// Adds the rows of `other`. It is not for DISTINCT.
    pub(crate) fn merge(&mut self, function: Function, other: &Total) -> Result<(), ValueError> {
        self.count_in(other.count)?;
        self.take_in(function, other.value.clone())
    }

    pub fn bytes(&self) -> usize {
        // The nodes of a set are partly empty.
        mem::size_of::<Total>() + 32 * self.seen.len() + Operand::bytes_of(self.seen.iter().chain([&self.value]))
    }

    fn count_in(&mut self, rows: u64) -> Result<(), ValueError> {
        self.count = self.count.checked_add(rows).ok_or(Undefined::Overflow)?;
        Ok(())
    }

    fn take_in(&mut self, function: Function, value: Operand) -> Result<(), ValueError> {
        let so_far = mem::replace(&mut self.value, Operand::Null);
        self.value = match function {
            _ if value.is_null() => so_far,
            Function::Count => so_far,
            _ if so_far.is_null() => value,
            Function::Sum | Function::Mean => apply(&so_far, Operator::Add, &value)?,
            _ if so_far == value => so_far.or_longer(value),
            Function::Min => so_far.min(value),
            Function::Max => so_far.max(value),
            Function::Sorted(_) => return Err(Undefined::WrongType.into()),
        };
        Ok(())
    }
}

/// Arithmetic on a sum, which is of numbers or of intervals.
pub fn apply(sum: &Operand, operator: Operator, right: &Operand) -> Result<Operand, ValueError> {
    match sum {
        Operand::Interval(sum) => {
            Ok(Operand::Interval(apply_to_interval(*sum, operator, right).ok_or(Undefined::Overflow)?))
        }
        _ => Ok(sum.apply_numeric(operator, right)?),
    }
}

#[inline(never)]
fn apply_to_interval(sum: crate::Interval, operator: Operator, right: &Operand) -> Option<crate::Interval> {
    match operator {
        Operator::Multiply => sum.times(right.whole()?.try_into().ok()?),
        Operator::Divide => right.float().ok().and_then(|count| sum.scaled(|part| part / count)),
        _ => sum.plus(right.interval().ok()?),
    }
}
