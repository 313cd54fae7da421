//! Notices a column that a spreadsheet has read by another country's rules.
//!
//! Under US settings it turns 04/03/2026 into 3 April and 1.250 into 1.25, and leaves 13/03/2026 and 25,50 as text.

use super::record::Form;
use anyhow::{Result, bail};
use jiff::{Timestamp, civil::Date, tz::Offset};
use regex::Regex;
use std::{collections::BTreeSet, sync::LazyLock};
use troth_model::Decimal;

const HINT: &str = "import the file that the sheet was made from, or give all the column's cells one type";

#[derive(Default)]
pub struct HalfConverted {
    /// The first line whose date is a text, and the first whose date is a cell that could have been swapped.
    text_date: Option<u64>,
    swappable_date: Option<u64>,
    /// Some date would not be as it is, had a spreadsheet converted all that it could.
    has_counterexample: bool,
    /// How many dates are text, and how many are cells after the 12th, which someone may have typed afterwards.
    text_dates: u64,
    typed_dates: u64,
    /// The days of the column as it is, and with the cells' days and months swapped.
    days: [BTreeSet<Date>; 2],
    /// The first line and the count of the texts with a decimal comma, and of the cells that could have been thousands.
    comma_texts: Option<(u64, u64)>,
    small_cells: Option<(u64, u64)>,
    /// The same for those of the cells that have a fraction. Whole amounts are cells under any country's rules.
    fractional_cells: Option<(u64, u64)>,
}

impl HalfConverted {
    /// `seconds` is the time on the clock that the field was read as.
    pub fn see_time(&mut self, line: u64, text: &str, form: Form, seconds: i64) {
        static YEAR_LAST: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"^[0-9]{1,2}[-/.][0-9]{1,2}[-/.]").expect("the pattern is sound"));
        let Some(time) = Timestamp::from_second(seconds).ok().filter(|_| !self.has_counterexample) else { return };
        let date = Offset::UTC.to_datetime(time).date();
        let other = match (form, Date::new(date.year(), date.day(), date.month())) {
            (Form::Time, Ok(swapped)) => {
                self.swappable_date = self.swappable_date.or((swapped != date).then_some(line));
                swapped
            }
            (Form::Time, Err(_)) => return self.typed_dates += 1,
            (Form::Text, Err(_)) if YEAR_LAST.is_match(text) => {
                self.text_dates += 1;
                self.text_date.get_or_insert(line);
                date
            }
            _ => return self.has_counterexample = true,
        };
        for (days, day) in self.days.iter_mut().zip([date, other]) {
            days.insert(day);
        }
    }

    pub fn see_amount(&mut self, line: u64, text: &str, form: Form, number: Decimal) {
        let tally = match form {
            Form::Number if number.scale <= 3 && (1..1000).contains(&number.floor().abs()) => &mut self.small_cells,
            Form::Text if number.scale > 0 && text.rfind(',') > text.rfind('.') => &mut self.comma_texts,
            _ => return,
        };
        tally.get_or_insert((line, 0)).1 += 1;
        if form == Form::Number && number.scale > 0 {
            self.fractional_cells.get_or_insert((line, 0)).1 += 1;
        }
    }

    /// If so, the dates are those of a sheet in which someone typed a few as text.
    fn swapping_scatters(&self) -> bool {
        let [(span, gap), (swapped_span, swapped_gap)] = self.days.each_ref().map(|days| {
            let gaps =
                days.iter().zip(days.iter().skip(1)).map(|(day, next)| next.duration_since(*day).as_hours() / 24);
            (gaps.clone().sum::<i64>(), gaps.max())
        });
        // Swapping gathers the firsts of all months in January, and leaves a typed date far from them.
        let texts_are_few = 4 * self.days[0].iter().filter(|day| day.day() > 12).count() <= self.days[0].len();
        swapped_span > span + 12 || texts_are_few && swapped_gap > gap
    }

    /// Call it after the last field.
    pub fn check(&self) -> Result<()> {
        if let (Some(cell), Some(text), false) = (self.swappable_date, self.text_date, self.has_counterexample)
            && 3 * self.typed_dates <= self.text_dates
            && !self.swapping_scatters()
        {
            bail!(
                "only dates after the 12th are text, as on line {text}, so a spreadsheet may have \
                 swapped the day and the month on line {cell}; {HINT}"
            );
        }
        if let Some((text, texts)) = self.comma_texts
            && let Some((cell, _)) = self.fractional_cells.into_iter().chain(self.small_cells).find(|it| it.1 <= texts)
        {
            bail!(
                "amounts with a decimal comma are text, as on line {text}, so a spreadsheet may have taken a separator \
                 of thousands for a decimal point on line {cell}; {HINT}"
            );
        }
        Ok(())
    }
}
