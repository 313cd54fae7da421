//! Window functions. Each takes one sort, and then about constant time for each row, however wide its frame is.

use std::cmp::Ordering;
use std::ops::Range;

use troth_model::{Operator, Undefined, sorting};

use super::table::{FIRST_ARGUMENT, Table};
use super::{EvaluationError, Run, Stop};
use crate::builtin::{Computed, invalid, time};
use crate::callee::Callee;
use crate::relation::{Bound, FrameUnit, WindowCall, WindowFunction};
use crate::{Aggregate, Formula, Operand, SortKey, Total};

/// The values of windows lie in the slots from this one on.
const FIRST_SLOT: usize = FIRST_ARGUMENT / 2;

/// Adds a column for each window function in `formulas`, and has them read those.
pub fn with_windows(table: &Table, formulas: &mut [Formula], room: usize) -> Run<Table> {
    let mut table = table.clone();
    formulas.iter_mut().try_for_each(|formula| add_columns(&mut table, formula, room))?;
    Ok(table)
}

fn add_columns(table: &mut Table, formula: &mut Formula, room: usize) -> Run<()> {
    let Some(Callee::Window(call)) = formula.callee() else {
        return formula.parts_mut().iter_mut().try_for_each(|part| add_columns(table, part, room));
    };
    let inputs = table.project(formula.parts(), room.saturating_sub(table.bytes))?.rows;
    let first_key = call.arguments + call.partition;
    let partition = |n: usize| (inputs[n].context, &inputs[n].values[call.arguments..first_key]);
    let compare = |a: usize, b: usize| {
        SortKey::compare(&call.order, &inputs[a].values[first_key..], &inputs[b].values[first_key..])
    };
    let mut order = Vec::from_iter(0..inputs.len());
    sorting::sort_by(&mut order, |&a, &b| partition(a).cmp(&partition(b)).then_with(|| compare(a, b)));

    for members in order.chunk_by(|&a, &b| partition(a) == partition(b)) {
        let (mut starts, mut groups) = (vec![0], Vec::new());
        for peers in members.chunk_by(|&a, &b| compare(a, b).is_eq()) {
            groups.resize(groups.len() + peers.len(), starts.len() - 1);
            starts.push(groups.len());
        }
        let rows = members.iter().map(|&n| &inputs[n].values[..]).collect();
        let (partition, mut sliding) = (Partition { call, rows, starts, groups }, Sliding::default());
        for (place, &n) in members.iter().enumerate() {
            let values = &mut table.rows[n].values;
            values.reserve_exact(1);
            table.bytes += Operand::bytes_of([&*values.push_mut(partition.value(place, &mut sliding)?)]);
            if table.bytes > room {
                return Err(Stop::Failed(EvaluationError::TooLarge));
            }
        }
    }
    *formula = Formula::Slot(*table.slots.push_mut(FIRST_SLOT + table.slots.len()));
    Ok(())
}

struct Partition<'a> {
    call: &'a WindowCall,
    /// The values of the call's parts for each row, in the window's order.
    rows: Vec<&'a [Operand]>,
    /// Where each group of rows that tie in that order starts, and where the last one ends.
    starts: Vec<usize>,
    /// The group of each row.
    groups: Vec<usize>,
}

impl Partition<'_> {
    /// Rows must be asked for in order.
    fn value(&self, place: usize, sliding: &mut Sliding) -> Computed {
        use WindowFunction::*;
        let (arguments, group, count) = (&self.rows[place][..self.call.arguments], self.groups[place], self.rows.len());
        let number = |n: usize| Operand::Int(n as i128);
        let value_at = |place: Option<usize>| place.map_or(Operand::Null, |place| self.rows[place][0].clone());
        let positive = |n: &Operand| {
            usize::try_from(n.int()? - 1)
                .map(|n| n + 1)
                .map_err(|_| invalid("this window function needs a number above zero"))
        };
        Ok(match self.call.function {
            RowNumber => number(place + 1),
            Rank => number(self.starts[group] + 1),
            DenseRank => number(group + 1),
            PercentRank => Operand::Float(self.starts[group] as f64 / (count - 1).max(1) as f64),
            CumulativeShare => Operand::Float(self.starts[group + 1] as f64 / count as f64),
            Tile if self.rows[0][0].is_null() => Operand::Null,
            Tile => {
                // The first tiles have one row more than the others.
                let tiles = positive(&self.rows[0][0])?;
                let (size, larger) = (count / tiles, count % tiles);
                number(1 + if place < larger * (size + 1) { place / (size + 1) } else { (place - larger) / size })
            }
            Lag | Lead | NthValue if arguments.get(1).is_some_and(Operand::is_null) => Operand::Null,
            Lag | Lead => {
                let distance = arguments.get(1).map_or(Ok(1), Operand::int)?;
                match usize::try_from(place as i64 + if self.call.function == Lag { -distance } else { distance }) {
                    Ok(other) if other < count => value_at(Some(other)),
                    _ => arguments.get(2).cloned().unwrap_or(Operand::Null),
                }
            }
            FirstValue => value_at(self.frame(place)?.next()),
            LastValue => value_at(self.frame(place)?.next_back()),
            NthValue => value_at(self.frame(place)?.nth(positive(&arguments[1])? - 1)),
            Aggregate(function) => {
                let aggregate = crate::Aggregate::new(function, Formula::Slot(0), Formula::Slot(1));
                sliding.total(&aggregate, &self.rows, self.frame(place)?)?.result(&aggregate)?
            }
        })
    }

    fn frame(&self, place: usize) -> Computed<Range<usize>> {
        Ok(self.edge(place, &self.call.frame.start, false)?..self.edge(place, &self.call.frame.end, true)?)
    }

    /// The place of the first row of the frame, or if `is_end` that after its last.
    fn edge(&self, place: usize, bound: &Bound<Operand>, is_end: bool) -> Computed<usize> {
        let (unit, count) = (self.call.frame.unit, self.rows.len());
        let steps = match bound {
            Bound::First => return Ok(0),
            Bound::Last => return Ok(count),
            Bound::Current => 0,
            Bound::Preceding(offset) | Bound::Following(offset) if unit == FrameUnit::Range => {
                let key = self.call.arguments + self.call.partition;
                let is_down = matches!(bound, Bound::Preceding(_)) != self.call.order[0].descending;
                let limit = [shifted(&self.rows[place][key], offset, is_down)?];
                let beyond = if is_end { Ordering::Greater } else { Ordering::Equal };
                return Ok(self
                    .rows
                    .partition_point(|row| SortKey::compare(&self.call.order, &row[key..], &limit) < beyond));
            }
            Bound::Preceding(offset) => -offset.number()?.digits,
            Bound::Following(offset) => offset.number()?.digits,
        };
        let moved =
            |from: usize, most: usize| (from as i128 + steps + i128::from(is_end)).clamp(0, most as i128) as usize;
        Ok(if unit == FrameUnit::Rows {
            moved(place, count)
        } else {
            self.starts[moved(self.groups[place], self.starts.len() - 1)]
        })
    }
}

fn shifted(value: &Operand, offset: &Operand, is_down: bool) -> Computed {
    match offset {
        _ if value.is_null() => Ok(Operand::Null),
        Operand::Interval(by) => time::moved(value, by.times(if is_down { -1 } else { 1 }).ok_or(Undefined::Overflow)?),
        _ => Ok(value.apply_numeric(if is_down { Operator::Subtract } else { Operator::Add }, offset)?),
    }
}

/// The total of a frame that moves forward, by a queue of two stacks. Nothing is ever subtracted, so it suits `min` too.
struct Sliding {
    frame: Range<usize>,
    /// The frame is cut in two here.
    middle: usize,
    /// For each row before the middle, from the last, the total from that row up to the middle.
    front: Vec<Total>,
    /// The total from the middle on.
    back: Total,
}

impl Default for Sliding {
    fn default() -> Self {
        Sliding { frame: 0..0, middle: 0, front: Vec::new(), back: Total::NONE }
    }
}

impl Sliding {
    fn total(&mut self, aggregate: &Aggregate, rows: &[&[Operand]], frame: Range<usize>) -> Computed<Total> {
        if frame.is_empty() {
            return Ok(Total::NONE);
        }
        // A frame of months can move back a little, since the last days of a month may all be moved to one day.
        if frame.start > self.middle || frame.start + self.front.len() < self.middle || frame.end < self.frame.end {
            *self = Sliding { frame: frame.clone(), middle: frame.end, ..Sliding::default() };
            let mut total = Total::NONE;
            for row in rows[frame.clone()].iter().rev() {
                total.add(aggregate, row, None)?;
                self.front.push(total.clone());
            }
        }
        rows[self.frame.end..frame.end].iter().try_for_each(|row| self.back.add(aggregate, row, None).map(drop))?;
        let mut total = self.back.clone();
        if frame.start < self.middle {
            total.merge(aggregate.function, &self.front[self.middle - frame.start - 1])?;
        }
        self.frame = frame;
        Ok(total)
    }
}
