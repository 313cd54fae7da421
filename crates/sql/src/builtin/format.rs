//! `to_char` and `to_date`. A pattern that is not known here is refused, since PostgreSQL may give it a meaning.

use jiff::civil::DateTime;
use troth_model::{Period, Undefined};

use super::Class::{Date, Numeric, Text, Timestamp, TimestampTz};
use super::time::{civil, make_date, of_date};
use super::{Builtin, Computed, check_length, define, invalid, unsupported};
use crate::Operand;

pub static ALL: &[Builtin] = &[
    define("to_char", &[TimestampTz, Text], Text, of_time),
    define("to_char", &[Timestamp, Text], Text, of_time),
    define("to_char", &[Date, Text], Text, of_time),
    define("to_char", &[Numeric, Text], Text, of_number),
    define("to_date", &[Text, Text], Date, to_date),
];

const MONTHS: &str = "January February March April May June July August September October November December";
const DAYS: &str = "Monday Tuesday Wednesday Thursday Friday Saturday Sunday";

/// A pattern, the field that it shows, and its width. One that starts another comes after it.
const PATTERNS: [(&str, &str, usize); 26] = [
    ("YYYY", "year", 4),
    ("YY", "short year", 2),
    ("IYYY", "isoyear", 4),
    ("IW", "week", 2),
    ("IDDD", "", 0),
    ("ID", "isodow", 1),
    ("Q", "quarter", 1),
    ("MM", "month", 2),
    ("MONTH", "month's name", 9),
    ("MON", "month's name", 3),
    ("WW", "week of year", 2),
    ("DAY", "day's name", 9),
    ("DY", "day's name", 3),
    ("DDD", "doy", 3),
    ("DD", "day", 2),
    ("D", "day of week", 1),
    ("HH24", "hour", 2),
    ("HH12", "hour of twelve", 2),
    ("HH", "hour of twelve", 2),
    ("MI", "minute", 2),
    ("SSSS", "", 0),
    ("SS", "second", 2),
    ("MS", "millisecond", 3),
    ("US", "microsecond", 6),
    ("AM", "half of day", 2),
    ("PM", "half of day", 2),
];

enum Part<'f> {
    Literal(&'f str),
    Field { field: &'static str, written: &'f str, width: usize, is_padded: bool },
}

/// The longest period throughout which `field` stays the same.
pub fn period_of(field: &str) -> Option<Period> {
    Some(match field {
        "year" | "short year" | "decade" | "century" | "millennium" => Period::Year,
        "quarter" => Period::Quarter,
        "month" | "month's name" => Period::Month,
        "day" | "dow" | "isodow" | "doy" | "week" | "isoyear" | "week of year" | "day's name" | "day of week" => {
            Period::Day
        }
        "hour" | "hour of twelve" | "half of day" => Period::Hour,
        _ => return None,
    })
}

/// The same for all the fields of a format.
pub fn period_of_format(format: &str) -> Option<Period> {
    parts(format).ok()?.iter().try_fold(Period::Year, |longest, part| match part {
        Part::Literal(_) => Some(longest),
        Part::Field { field, .. } => Some(std::cmp::min_by_key(longest, period_of(field)?, |period| *period as u8)),
    })
}

fn parts(mut rest: &str) -> Computed<Vec<Part<'_>>> {
    let unknown = || unsupported("this format has a pattern that Troth lacks; put plain letters in double quotes");
    let mut parts = Vec::new();
    while let Some(first) = rest.chars().next() {
        let (part, after) = if first == '"' {
            let (text, after) =
                rest[1..].split_once('"').filter(|(text, _)| !text.contains('\\')).ok_or_else(unknown)?;
            (Part::Literal(text), after)
        } else if !first.is_ascii_alphabetic() && first != '\\' {
            let (text, after) = rest.split_at(first.len_utf8());
            (Part::Literal(text), after)
        } else {
            let bare = rest.strip_prefix("FM").or(rest.strip_prefix("fm"));
            let found = PATTERNS.iter().find_map(|&(pattern, field, width)| {
                let (written, after) = bare.unwrap_or(rest).split_at_checked(pattern.len())?;
                let is_small = |text: &str| !text.contains(|letter: char| letter.is_ascii_uppercase());
                let is_meant = written.eq_ignore_ascii_case(pattern)
                    && (written == pattern
                        || is_small(written)
                        || (field.ends_with("name") && is_small(&written[1..])));
                is_meant.then_some((Part::Field { field, written, width, is_padded: bare.is_none() }, after))
            });
            found.filter(|(part, _)| !matches!(part, Part::Field { field: "", .. })).ok_or_else(unknown)?
        };
        parts.push(part);
        rest = after;
    }
    Ok(parts)
}

fn of_time(a: &[Operand]) -> Computed {
    let (time, format, mut text) = (civil(&a[0])?, a[1].text()?, String::new());
    check_length(3 * format.len())?;
    for part in parts(format)? {
        match part {
            Part::Literal(literal) => text += literal,
            Part::Field { field, written, width, is_padded } => {
                let padded = if is_padded { width } else { 0 };
                text += &match name_of(field, time).map(|name| format!("{name:padded$.width$}")) {
                    None => format!("{:0padded$}", number_of(field, time)),
                    Some(name) if written.ends_with(char::is_uppercase) => name.to_ascii_uppercase(),
                    Some(name) if written.starts_with(char::is_lowercase) => name.to_ascii_lowercase(),
                    Some(name) => name,
                };
            }
        }
    }
    Ok(if format.is_empty() { Operand::Null } else { text.into() })
}

fn name_of(field: &str, time: DateTime) -> Option<&'static str> {
    match field {
        "month's name" => MONTHS.split(' ').nth(time.month() as usize - 1),
        "day's name" => DAYS.split(' ').nth(time.weekday().to_monday_zero_offset() as usize),
        "half of day" => Some(if time.hour() < 12 { "AM" } else { "PM" }),
        _ => None,
    }
}

fn number_of(field: &str, time: DateTime) -> i64 {
    match field {
        "short year" => i64::from(time.year() % 100),
        "week of year" => i64::from((time.day_of_year() + 6) / 7),
        "day of week" => time.weekday().to_sunday_one_offset().into(),
        "hour" => time.hour().into(),
        "hour of twelve" => i64::from((time.hour() + 11) % 12 + 1),
        "minute" => time.minute().into(),
        "second" => time.second().into(),
        "millisecond" => time.millisecond().into(),
        "microsecond" => i64::from(time.subsec_nanosecond() / 1000),
        _ => of_date(field, time.date()).expect("every other pattern shows a field of the date"),
    }
}

/// Takes the numbers of the year, the month and the day, with the format's own signs between them.
fn to_date(a: &[Operand]) -> Computed {
    let (mut rest, mut found) = (a[0].text()?, [None; 3]);
    let misfit = || invalid("this text does not fit its format, which may have only YYYY, MM and DD, each once");
    for part in parts(a[1].text()?)? {
        match part {
            Part::Literal(literal) => rest = rest.strip_prefix(literal).ok_or_else(misfit)?,
            Part::Field { field, width, .. } => {
                let place = ["year", "month", "day"].iter().position(|known| *known == field);
                let (digits, after) = rest.split_at(rest.bytes().take(width).take_while(u8::is_ascii_digit).count());
                let place = place.filter(|&place| found[place].is_none()).ok_or_else(misfit)?;
                (found[place], rest) = (Some(digits.parse().map_err(|_| misfit())?), after);
            }
        }
    }
    make_date(found[0].filter(|_| rest.is_empty()).ok_or_else(misfit)?, found[1].unwrap_or(1), found[2].unwrap_or(1))
}

/// Formats such as `FM999,990.00`.
fn of_number(a: &[Operand]) -> Computed {
    let format = a[1].text()?.to_ascii_uppercase().replace('G', ",").replace('D', ".");
    let (is_padded, format) = format.strip_prefix("FM").map_or((true, &*format), |rest| (false, rest));
    let (before, after) = format.split_once('.').unwrap_or((format, ""));
    let is_digit = |mark| mark == '9' || mark == '0';
    if !before.split(',').all(|group| !group.is_empty() && group.chars().all(is_digit))
        || !after.chars().all(is_digit)
        || format.ends_with('.')
    {
        return Err(unsupported("a number's format may have only FM, 9, 0, commas and a point, as in 'FM999,990.00'"));
    }
    let rounded = a[0].number()?.rounded(after.len().try_into().map_err(|_| Undefined::Overflow)?)?.to_string();
    let size = rounded.trim_start_matches('-');
    let (whole, mut places) = size.split_once('.').unwrap_or((size, ""));
    if !is_padded {
        places = &places[..places.trim_end_matches('0').len().max(after.trim_end_matches('9').len())];
    }
    let mut digits = if whole == "0" && !places.is_empty() { "" } else { whole }.chars().rev().peekable();
    let (first_zero, mut reversed) = (before.find('0').unwrap_or(before.len()), String::new());
    for (at, mark) in before.char_indices().rev() {
        if digits.peek().is_some() || at >= first_zero {
            reversed.push(if mark == ',' { mark } else { digits.next().unwrap_or('0') });
        }
    }
    if digits.next().is_some() {
        return Err(invalid("this number has more digits than its format"));
    }
    reversed.extend(rounded.starts_with('-').then_some('-'));
    let (whole, width) = (String::from_iter(reversed.chars().rev()), if is_padded { before.len() + 1 } else { 0 });
    Ok([&*" ".repeat(width.saturating_sub(whole.len())), &*whole, if after.is_empty() { "" } else { "." }, places]
        .concat()
        .into())
}
