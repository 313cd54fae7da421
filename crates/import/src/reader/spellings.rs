//! The other ways in which a file may have written a line's reference.
//!
//! A table holds only the hash of a reference as it was spelt. So the spellings that programs give to the same text, number
//! or date are tried in turn. A hash that matches is proof, so a wrong guess does no harm.

use super::{Options, meaning, number::Numbers, options::Dates, time};
use itertools::{Itertools, iproduct};
use jiff::{Timestamp, civil::Time, tz::Offset};
use std::collections::HashSet;
use troth_model::{Decimal, Type};
use unicode_normalization::UnicodeNormalization;

const PADDED_DIGITS_MAX: usize = 40;
const GAP_MAX: usize = 32;
const COMMON_WIDTH_MAX: usize = 12;
/// This is enough for the common spellings of a date, a number and an amount, and for all those of a date and a number.
const COMBINATIONS_MAX: usize = 1 << 14;

/// For each cell of a reference, the place of a spelling among that cell's. The lines of one file mostly share a style.
pub type Style = Vec<usize>;

#[derive(Clone)]
pub struct Speller {
    pub options: Options,
    /// For each cell of a reference, whether the mapping also stores it as an amount or a time.
    pub are_typed: Vec<bool>,
}

/// Those of each cell of one reference, starting with its own.
/// Each says whether it differs in its zeros, so that it may as well be another reference.
pub struct Spellings(Vec<Vec<(Spelling, bool)>>);

/// With whether many programs write it so.
type Spelling = (String, bool);

impl Speller {
    pub fn spellings(&self, reference: &[String]) -> Spellings {
        Spellings(reference.iter().zip(&self.are_typed).map(|(own, &is_typed)| self.of_cell(own, is_typed)).collect())
    }

    /// What all the spellings of each cell have in common.
    pub fn meanings(&self, reference: &[String]) -> Vec<String> {
        reference.iter().map(|cell| self.meaning(cell)).collect()
    }

    fn meaning(&self, cell: &str) -> String {
        let text = meaning::unpadded(cell);
        if !text.contains(|letter: char| letter.is_ascii_digit()) {
            return text;
        }
        let number = self.number(&text).map(|number| number.to_string());
        number.or_else(|| self.time(&text).map(|time| time.to_string())).unwrap_or(text)
    }

    fn of_cell(&self, own: &str, is_typed: bool) -> Vec<(Spelling, bool)> {
        let text = meaning::tidy(own);
        let mut same = Vec::from([own.into(), text.clone(), text.nfd().collect()].map(|text| (text, true)));
        let mut doubtful = Vec::new();
        let number = self.number(&text);
        if let Some(time) = self.time(&text) {
            // A seat such as 1-2-10 reads as a date too.
            let may_be_code = !is_typed && text.len() <= 8 && !text.contains(char::is_alphabetic);
            if may_be_code { &mut doubtful } else { &mut same }.extend(times(time, self.options.dates));
        } else if let Some(number) = number.filter(|_| is_typed) {
            same.extend(numbers(number, &["", "£", "$", "€", " €"]));
            same.extend(padded(&number.to_string()).map(rare));
        } else {
            same.extend(gaps(&text));
            let is_digits = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
            let bare = if is_digits { Some(meaning::of_text(&text)) } else { number.map(|number| number.to_string()) };
            // A spreadsheet leaves the bare number. It never makes 01 of 001.
            match bare {
                Some(bare) if bare != text.replace(',', ".") => {
                    doubtful = vec![(bare.replace('.', ","), true), (bare, true)]
                }
                _ => {
                    doubtful.extend(is_digits.then(|| padded(&text)).into_iter().flatten());
                    doubtful.extend(number.into_iter().flat_map(|number| numbers(number, &[""])).map(rare));
                }
            }
        }
        let doubtful = doubtful.into_iter().map(|spelling| (spelling, true));
        same.into_iter().map(|spelling| (spelling, false)).chain(doubtful).collect()
    }

    fn number(&self, text: &str) -> Option<Decimal> {
        Some(Numbers::new(&Type::Integer, None, &self.options).parse(text).ok()?.number.trimmed())
    }

    /// The time on the clock, as if that were in UTC.
    fn time(&self, text: &str) -> Option<Timestamp> {
        if Decimal::parse(text).is_some() {
            return None;
        }
        let options = Options { dates: self.options.dates, years_from: self.options.years_from, ..Options::default() };
        Timestamp::from_second(time::parse(text, &Type::Time, &options).ok()?.cell().int()?).ok()
    }
}

impl Spellings {
    /// The reference in this style, and whether that differs in its zeros.
    pub fn spelt(&self, style: &Style) -> Option<(Vec<String>, bool)> {
        let cells: Vec<_> = self.0.iter().zip(style).map(|(cell, &place)| cell.get(place)).collect::<Option<_>>()?;
        Some((cells.iter().map(|cell| cell.0.0.clone()).collect(), cells.iter().any(|cell| cell.1)))
    }

    /// Its own, then those with common spellings, and then all.
    pub fn styles(&self) -> impl Iterator<Item = Style> {
        let tiers = [true, false].into_iter().flat_map(move |only_common| {
            (0..self.0.len()).powerset().flat_map(move |changed| {
                let choices = |n| if changed.contains(&n) { self.others(n, only_common) } else { vec![0] };
                (0..self.0.len()).map(choices).multi_cartesian_product()
            })
        });
        tiers.take(COMBINATIONS_MAX)
    }

    /// The places of a cell's distinct spellings, but for its own.
    fn others(&self, cell: usize, only_common: bool) -> Vec<usize> {
        let mut seen = HashSet::new();
        let is_wanted =
            |((text, is_common), _): &'_ (Spelling, _)| (*is_common || !only_common) && seen.insert(text.clone());
        self.0[cell].iter().positions(is_wanted).skip(1).collect()
    }
}

fn rare((text, _): Spelling) -> Spelling {
    (text, false)
}

fn padded(number: &str) -> impl Iterator<Item = Spelling> {
    (2..=PADDED_DIGITS_MAX).map(move |width| (format!("{number:0>width$}"), width <= COMMON_WIDTH_MAX))
}

/// The text with other spaces between its words: in all its gaps, in one of them, or in its first two.
fn gaps(text: &str) -> Vec<Spelling> {
    let words = Vec::from_iter(text.split(' '));
    let gaps = words.len() - 1;
    let spaced = |width_of: &dyn Fn(usize) -> usize| {
        let others = words[1..].iter().enumerate().map(|(gap, word)| " ".repeat(width_of(gap)) + word);
        format!("{}{}", words[0], others.format(""))
    };
    let all = (2..=GAP_MAX).filter(|_| gaps > 0).map(|width| spaced(&|_| width));
    let one =
        iproduct!(0..gaps.min(8), 2..=GAP_MAX).map(|(wide, width)| spaced(&|n| if n == wide { width } else { 1 }));
    let two = iproduct!(2..GAP_MAX / 2, 2..GAP_MAX / 2).filter(|_| gaps > 1);
    let two = two.map(|(first, second)| spaced(&|gap| *[first, second].get(gap).unwrap_or(&1)));
    let spellings = ["\u{a0}", "\t"].map(|space| text.replace(' ', space)).into_iter().chain(all).chain(one).chain(two);
    spellings.enumerate().map(|(width, text)| (text, width <= COMMON_WIDTH_MAX)).collect()
}

/// A currency that starts with a space stands after the digits.
fn numbers(number: Decimal, currencies: &[&str]) -> Vec<Spelling> {
    let digits = number.to_string().replace('-', "");
    let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
    let signs = match number.digits {
        ..0 => [("-", ""), ("-", ""), ("(", ")"), ("", "-"), ("", " DR")],
        _ => [("", ""), ("+", ""), ("", ""), ("", ""), ("", " CR")],
    };
    let marks = [(".", ""), (".", ","), (",", ""), (",", "."), (",", " ")];
    let forms = iproduct!(signs, currencies, marks, 0..=4).map(|((before, after), currency, (mark, gap), places)| {
        let whole = whole.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).join(gap);
        let digits = format!("{whole}{mark}{fraction:0<places$}");
        let digits = digits.trim_end_matches(mark);
        let (first, second) = if currency.starts_with(' ') { (digits, *currency) } else { (*currency, digits) };
        let is_plain = currency.is_empty() || (before, after) == signs[0];
        (format!("{before}{first}{second}{after}"), is_plain && matches!(places, 0 | 2))
    });
    forms.collect()
}

fn times(time: Timestamp, order: Option<Dates>) -> Vec<Spelling> {
    let time = Offset::UTC.to_datetime(time);
    let mut dates = vec![("%F".to_owned(), true)];
    for (gap, year, (day, month)) in iproduct!(["/", "-", ".", " ", ""], ["%Y", "%y"], [("%d", "%m"), ("%-d", "%-m")]) {
        dates.extend(["%b", "%^b", "%B"].map(|name| ([day, name, year].join(gap), false)));
        // A form that could name another day is left out.
        if gap != " " && (!gap.is_empty() || day == "%d") {
            dates.extend((year == "%Y" || order == Some(Dates::Ymd)).then(|| ([year, month, day].join(gap), false)));
            dates.extend((order != Some(Dates::Mdy)).then(|| ([day, month, year].join(gap), !gap.is_empty())));
            dates.extend((order != Some(Dates::Dmy)).then(|| ([month, day, year].join(gap), gap == "/")));
        }
    }
    dates.extend(iproduct!(["%b", "%B"], ["%d", "%-d"]).map(|(month, day)| (format!("{month} {day}, %Y"), false)));
    let clocks: &[&str] = match time.time() {
        clock if clock == Time::midnight() => &[""],
        clock if clock.second() == 0 => &[" %T", " %-H:%M:%S", " %-I:%M:%S %p", " %H:%M", " %-H:%M", " %-I:%M %p"],
        _ => &[" %T", " %-H:%M:%S", " %-I:%M:%S %p"],
    };
    let forms = iproduct!(clocks, &dates)
        .map(|(clock, (date, is_common))| (format!("{date}{clock}"), *is_common && !clock.contains('-')));
    let forms = ["%F %T", "%FT%T", "%FT%TZ"].map(|form| (form.to_owned(), true)).into_iter().chain(forms);
    forms.filter_map(|(form, is_common)| Some((jiff::fmt::strtime::format(form, time).ok()?, is_common))).collect()
}
