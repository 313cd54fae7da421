//! When each row is written. The calendar advances by rows, not by the clock: a month for so many.

use super::Scale;
use std::ops::Range;
use troth_model::Period;

#[derive(Debug)]
pub(super) struct Calendar {
    rows_per_month: u64,
    /// The ledger opens part of the way through a month. This many rows would have filled the part before.
    skipped: u64,
    /// The first second of each month, from the one in which the ledger opens.
    months: Vec<i64>,
}

/// After this many months of writes, the calendar stands still.
const MONTHS_AHEAD: u64 = 1200;

impl Calendar {
    /// The first row to be written after the founding is dated `scale.today`.
    pub fn new(scale: &Scale) -> Self {
        let Scale { rows, rows_per_month, today, .. } = *scale;
        let this_month = span(Period::Month, today);
        let rows_this_month = (today - this_month.start) as u64 * rows_per_month / seconds_in(&this_month);
        let months_before = rows.saturating_sub(rows_this_month).div_ceil(rows_per_month);
        let first = (0..months_before).fold(this_month.start, |month, _| Period::Month.start(month - 1));
        let months = std::iter::successors(Some(first), |&month| Some(Period::Month.next(month)));
        Self {
            rows_per_month,
            skipped: months_before * rows_per_month + rows_this_month - rows,
            months: months.take((months_before + MONTHS_AHEAD) as usize).collect(),
        }
    }

    pub fn time_of(&self, row: u64) -> i64 {
        let (month, place) = self.locate(row);
        match self.months.get(month..month + 2) {
            Some(&[start, end]) => start + (seconds_in(&(start..end)) * place / self.rows_per_month) as i64,
            _ => self.months[self.months.len() - 1],
        }
    }

    /// The first row written in the same month as `row`.
    pub fn first_of_month(&self, row: u64) -> u64 {
        row.saturating_sub(self.locate(row).1)
    }

    fn locate(&self, row: u64) -> (usize, u64) {
        let place = row + self.skipped;
        ((place / self.rows_per_month) as usize, place % self.rows_per_month)
    }
}

pub(super) const DAY: i64 = 86_400;

/// The whole calendar period that holds `time`.
pub(super) fn span(period: Period, time: i64) -> Range<i64> {
    period.start(time)..period.next(time)
}

fn seconds_in(span: &Range<i64>) -> u64 {
    (span.end - span.start) as u64
}
