//! The usual other ways in which a file may have written a line's reference.
//!
//! A table holds only the hash of a reference as it was spelt. A hash that matches is proof, so a wrong guess does no harm.

use super::{Options, meaning, number::Numbers, options::Dates, time};
use itertools::iproduct;
use jiff::{Timestamp, civil::Time, tz::Offset};
use troth_model::{Decimal, Type};
use unicode_normalization::UnicodeNormalization;

#[derive(Clone)]
pub struct Speller {
    pub options: Options,
    /// For each cell of a reference, whether the mapping also stores it as an amount or a time.
    pub are_typed: Vec<bool>,
}

impl Speller {
    /// Those of each cell, starting with its own. A place in such a list means the same style on every line.
    pub fn spellings(&self, reference: &[String]) -> Vec<Vec<String>> {
        let of_cell = |(own, &is_typed): (&String, _)| {
            let text = meaning::tidy(own);
            let mut all = vec![own.clone(), text.nfd().collect(), text.replace(' ', "\u{a0}")];
            match (self.time(&text), self.number(&text)) {
                (Some(time), _) if is_typed => all.extend(times(time, self.options.dates)),
                (_, Some(number)) if is_typed => all.extend(numbers(number)),
                _ => all.extend((1..=12).map(|width| text.replace(' ', &" ".repeat(width)))),
            }
            all
        };
        reference.iter().zip(&self.are_typed).map(of_cell).collect()
    }

    /// What all the spellings of each cell have in common.
    pub fn meanings(&self, reference: &[String]) -> Vec<String> {
        let meaning = |text: String| {
            let typed = || self.number(&text).map(|it| it.to_string()).or_else(|| Some(self.time(&text)?.to_string()));
            text.contains(|letter: char| letter.is_ascii_digit()).then(typed).flatten().unwrap_or(text)
        };
        reference.iter().map(|cell| meaning(meaning::unpadded(cell))).collect()
    }

    fn number(&self, text: &str) -> Option<Decimal> {
        Some(Numbers::new(&Type::Integer, None, &self.options).parse(text).ok()?.number.trimmed())
    }

    /// The time on the clock, as if that were in UTC.
    fn time(&self, text: &str) -> Option<Timestamp> {
        let options = Options { dates: self.options.dates, years_from: self.options.years_from, ..Options::default() };
        let time = time::parse(text, &Type::Time, &options).ok().filter(|_| Decimal::parse(text).is_none())?;
        Timestamp::from_second(time.cell().int()?).ok()
    }
}

fn numbers(number: Decimal) -> Vec<String> {
    let digits = number.to_string().replace('-', "");
    let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
    let forms = iproduct!([(".", ""), (".", ","), (",", ""), (",", ".")], [0, 2]).map(|((mark, gap), places)| {
        let whole = Vec::from_iter(whole.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy)).join(gap);
        let sign = if number.digits < 0 { "-" } else { "" };
        format!("{sign}{whole}{mark}{fraction:0<places$}").trim_end_matches(mark).into()
    });
    forms.collect()
}

/// Only the file's own order of day and month is tried, since the other would name another day.
fn times(time: Timestamp, order: Option<Dates>) -> Vec<String> {
    let time = Offset::UTC.to_datetime(time);
    let parts = match order {
        Some(Dates::Dmy) => &[["%d", "%m"], ["%-d", "%-m"]][..],
        Some(Dates::Mdy) => &[["%m", "%d"], ["%-m", "%-d"]],
        _ => &[],
    };
    let local =
        iproduct!(parts, ["/", ".", "-"], ["%Y", "%y"]).map(|([one, two], gap, year)| [*one, two, year].join(gap));
    let clocks: &[&str] = if time.time() == Time::midnight() { &[""] } else { &[" %T", " %H:%M", "T%T", "T%TZ"] };
    let forms =
        iproduct!(clocks, ["%F".into()].into_iter().chain(local)).map(|(clock, date): (_, String)| date + clock);
    forms.filter_map(|form| jiff::fmt::strtime::format(form, time).ok()).collect()
}
