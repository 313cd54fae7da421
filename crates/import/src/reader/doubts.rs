//! Doubts that no single value raises or settles, but only its whole column.

use super::{
    Options,
    number::{Amount, Point, Sign, code_of},
    options::Dates,
    time::{parse, seconds_of},
};
use anyhow::{Result, bail};
use std::fmt;
use troth_model::{Datum, Type, time};

/// The first value of each kind that the column has had.
#[derive(Default)]
pub struct Doubts {
    unsigned: Option<Example>,
    credit: Option<Example>,
    without_currency: Option<Example>,
    with_currency: Option<(Example, String)>,
    doubtful_point: Option<Example>,
    has_decimal_point: bool,
    /// The first two currencies that the formats of cells show.
    shown_currencies: Vec<(Example, String)>,
    /// How many more of the cells show none than show one.
    surplus_of_plain_cells: i64,
    /// A time of day with no zone, and one with an offset from UTC.
    local_times: [Option<Example>; 2],
    /// A date that exists only with its day and month swapped, and the order in which it does.
    swapped: Option<(Example, &'static str)>,
    /// With what else it could be.
    odd_year: Option<(Example, &'static str)>,
}

struct Example {
    line: u64,
    text: String,
}

impl Doubts {
    /// `is_signed` says that only its sign tells which way the money goes.
    pub fn see_amount(&mut self, line: u64, text: &str, amount: &Amount, is_signed: bool) {
        let example = || Example { line, text: text.into() };
        match amount.point {
            Point::Absent => {}
            Point::Decimal => self.has_decimal_point = true,
            Point::Doubtful => _ = self.doubtful_point.get_or_insert_with(example),
        }
        if amount.number.digits == 0 {
            return;
        }
        match amount.sign {
            Sign::Absent => _ = self.unsigned.get_or_insert_with(example),
            Sign::Credit if is_signed => _ = self.credit.get_or_insert_with(example),
            _ => {}
        }
        match &amount.currency {
            Some(currency) => _ = self.with_currency.get_or_insert_with(|| (example(), currency.clone())),
            None => _ = self.without_currency.get_or_insert_with(example),
        }
    }

    /// For a sheet's number, with the currency that its format shows.
    pub fn see_format(&mut self, line: u64, text: &str, currency: Option<&str>) {
        self.surplus_of_plain_cells += if currency.is_some() { -1 } else { 1 };
        let is_new = |currency: &&str| self.shown_currencies.iter().all(|(_, seen)| code_of(seen) != code_of(currency));
        if let Some(currency) = currency.filter(is_new).filter(|_| self.shown_currencies.len() < 2) {
            self.shown_currencies.push((Example { line, text: text.into() }, currency.into()));
        }
    }

    pub fn see_local_time(&mut self, line: u64, text: &str, has_offset: bool) {
        self.local_times[usize::from(has_offset)].get_or_insert_with(|| Example { line, text: text.into() });
    }

    pub fn has_local_time(&self) -> bool {
        self.local_times[0].is_some()
    }

    /// For a text that is no value of its column.
    pub fn see_unread(&mut self, line: u64, text: &str, kind: &Type, options: &Options) {
        let (other, name) = if options.dates == Some(Dates::Dmy) { (Dates::Mdy, "mdy") } else { (Dates::Dmy, "dmy") };
        let is_stated = kind.is_time() && matches!(options.dates, Some(Dates::Dmy | Dates::Mdy));
        if is_stated && parse(text.trim(), kind, &Options { dates: Some(other), ..options.clone() }).is_ok() {
            self.swapped.get_or_insert_with(|| (Example { line, text: text.into() }, name));
        }
    }

    pub fn see_time(&mut self, line: u64, text: &str, value: &Datum) {
        /// The mean length of a Gregorian year. The ranges below need not be exact to the day.
        const YEAR: i64 = 146_097 * time::DAY / 400;
        let Some(seconds) = seconds_of(value) else { return };
        let other = match 1970 + seconds.div_euclid(YEAR) {
            1300..1500 => "a date of the Hijri or the Persian calendar",
            2400..2700 => "a date of the Thai calendar",
            // A spreadsheet shows the numbers from 1990 to 2060 as these days.
            1905 if ("1905-06-12"..="1905-08-21").contains(&text) => "a year in a cell that has the format of a date",
            _ => return,
        };
        // A unix time names no year.
        if text.len() == 8 || text.parse::<i64>().is_err() {
            self.odd_year.get_or_insert_with(|| (Example { line, text: text.into() }, other));
        }
    }

    /// Call it after the last value. A file whose fields are separated by commas is taken to have decimal points.
    pub fn check(&self, options: &Options, is_comma_separated: bool) -> Result<()> {
        if let Some((example, order)) = &self.swapped {
            bail!(
                "{example} is a date only with its day and month swapped, so every other date may be misread too; give \
                 --dates {order} if the file has that order, or else mend that line"
            );
        }
        if let (Some(credit), Some(unsigned), None) = (&self.credit, &self.unsigned, options.cr) {
            bail!(
                "{credit} may have the sign of {unsigned}, or the opposite one, as a refund among a card's charges \
                 has; give --cr positive if it is the same, or --cr negative if it is the opposite"
            );
        }
        if let (Some((named, currency)), Some(plain), None) =
            (&self.with_currency, &self.without_currency, &options.currency)
        {
            bail!(
                "{named} names a currency and {plain} does not, so they may differ; convert it, or give --currency \
                 '{currency}' if all the amounts are in that"
            );
        }
        match (&self.shown_currencies[..], &options.currency) {
            ([(one, its), (other, others)], _) => bail!(
                "{one} is shown in {its} and {other} in {others}; convert one, or give the currency a column of its own"
            ),
            ([(cell, shown)], Some(stated)) if code_of(shown) != code_of(stated) => {
                bail!("{cell} is shown in {shown}, but --currency is {stated}; convert it")
            }
            // A few cells that lack the format of the others are ordinary.
            ([(cell, shown)], None) if self.surplus_of_plain_cells > 0 => bail!(
                "{cell} is shown in {shown} and most amounts in no currency, so they may differ; convert it, or give \
                 --currency '{shown}' if all the amounts are in that"
            ),
            _ => {}
        }
        if let ([Some(bare), Some(with_offset)], false) = (&self.local_times, options.verbatim) {
            bail!(
                "{bare} has no offset, so it may be in UTC or in the zone of {with_offset}; give --time-zone, even if \
                 it is UTC"
            );
        }
        if let Some(example) = &self.doubtful_point
            && !(self.has_decimal_point || is_comma_separated || options.verbatim)
        {
            bail!(
                "in {example}, the point may mark decimals or separate thousands; give --decimal point or --decimal \
                 comma"
            );
        }
        if let Some((example, other)) = self.odd_year.as_ref().filter(|_| !(options.gregorian || options.verbatim)) {
            bail!("{example} may be {other}; write the date that is meant, or give --gregorian if it is as written");
        }
        Ok(())
    }
}

impl fmt::Display for Example {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?} on line {}", self.text, self.line)
    }
}
