//! Dates and times as files have them. Each is rewritten in ISO 8601, and then read as SQL reads it.

use super::options::{Dates, Options, RepeatedHour};
use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::{
    Timestamp,
    tz::{AmbiguousOffset, Offset},
};
use regex::{Captures, Regex};
use std::{ops::Range, sync::LazyLock};
use troth_model::{
    Datum, Decimal, Operator, Type, Value,
    time::{self, WrittenTime},
};

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// A spreadsheet's number for 1 January 1970.
const SERIAL_OF_1970: i64 = 25_569;
/// Spreadsheets disagree about the days before March 1900, and six digits are more likely a date such as 260304.
const SERIALS: Range<i128> = 61..100_000;

static DATE_AND_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?ix) ^ (?: (?:mon|tue|wed|thu|fri|sat|sun) [a-z]* [.,]? \s+ )?
        (?: (?<first> [0-9]{1,4}|[a-z]{3,9}) (?:st|nd|rd|th)? (?<gap> [-/\ ]|\.\ ? )
            (?<second> [0-9]{1,2}|[a-z]{3,9}) (?:st|nd|rd|th)? (?<second_gap> [-/\ ]|[.,]\ ? ) (?<third> [0-9]{1,4}) \.?
          | (?<day> [0-9]{1,2}) (?<month> [a-z]{3}) (?<year> [0-9]{2,4}) )
        (?: (?: T | ,?\s+ ) (?<hour> [0-9]{1,2}) (?<rest> :[0-9]{2} (?: :[0-9]{2} (?:\.[0-9]+)? )? )
            \s* (?: (?<half>[ap]) \.?m\.? )? \s* (?<zone> Z|UTC|GMT)? \s* (?<offset> [-+][0-9:]+)? )? $";
    Regex::new(pattern).expect("the pattern is sound")
});

pub fn parse(text: &str, kind: &Type, options: &Options) -> Result<Value> {
    let text = &*super::record::narrow(text);
    let number = Decimal::parse(&text.replace(',', "."));
    if let Ok(seconds) = text.parse::<i128>()
        && (options.unix_seconds || cannot_be_a_date(text))
    {
        let outside = || format!("{text:?} as unix seconds is outside the years 1 to 9998; is it milliseconds?");
        // Tables hold ids that were made from the day in UTC, so the local day cannot be taken in its place.
        let is_on_other_day = |it: i64| it.div_euclid(time::DAY) != (it + offset_at(it, options)).div_euclid(time::DAY);
        ensure!(
            *kind != Type::Date || !i64::try_from(seconds).is_ok_and(is_on_other_day),
            "{text:?} is on another day in --time-zone than in UTC; write the date, or give --time-zone UTC"
        );
        return kind.fit(seconds.into()).with_context(outside);
    }
    let iso = match number {
        Some(number) => from_number(text, number, options),
        None if let Some(value) = read_iso(text, kind, options)? => return Ok(value),
        None => match DATE_AND_TIME.captures(text) {
            Some(parts) => from_parts(&parts, options),
            None => Err(anyhow!("is not a {kind}: write it as 2026-03-01 or 2026-03-01T12:00:00Z")),
        },
    };
    let value = read_iso(&iso.map_err(|flaw| anyhow!("{text:?} {flaw}"))?, kind, options)?;
    let hint = if options.dates.is_some() { "; is --dates right?" } else { "" };
    value.with_context(|| format!("{text:?} names a day or a time of day that does not exist{hint}"))
}

pub fn is_serial(text: &str) -> bool {
    Decimal::parse(&text.replace(',', ".")).is_some_and(|number| SERIALS.contains(&number.floor()))
}

/// What the clocks of the file's zone showed at a stored time, in seconds since 1970.
pub fn local_seconds(value: &Value, kind: &Type, options: &Options) -> Option<i64> {
    let seconds = seconds_of(&Datum::new(kind, value.cell()))?;
    Some(if is_instant(kind) { seconds + offset_at(seconds, options) } else { seconds })
}

/// The day of a stored time in the file's zone, counted from 1970.
pub fn day_of(value: &Value, kind: &Type, options: &Options) -> Option<i64> {
    Some(local_seconds(value, kind, options)?.div_euclid(time::DAY))
}

/// The first value of such a day, if the type has it.
pub fn start_of_day(day: i64, kind: &Type, options: &Options) -> Option<Value> {
    read_iso(time::format(day * time::DAY).split_once('T')?.0, kind, options).ok()?
}

pub fn seconds_of(time: &Datum) -> Option<i64> {
    match *time {
        Datum::Time(seconds) | Datum::Date(seconds) => Some(seconds),
        Datum::PreciseTime(microseconds) => Some(microseconds.div_euclid(1_000_000)),
        _ => None,
    }
}

fn offset_at(seconds: i64, options: &Options) -> i64 {
    let zoned = options.time_zone.as_ref().zip(Timestamp::from_second(seconds).ok());
    zoned.map_or(0, |(zone, instant)| zone.to_offset(instant).seconds().into())
}

/// Whether the type's values depend on a time zone.
pub fn is_instant(kind: &Type) -> bool {
    matches!(kind, Type::Time | Type::PreciseTime { has_zone: true, .. })
}

pub fn has_offset(text: &str) -> bool {
    text.split_once(':').is_some_and(|(_, rest)| rest.contains(['+', '-', 'z', 'Z', 'u', 'U', 'g', 'G']))
}

/// Whether the time has an offset other than 0.
pub fn is_away_from_utc(text: &str) -> bool {
    let offset = text.split_once(':').and_then(|(_, rest)| rest.split_once(['+', '-']));
    offset.is_some_and(|(_, offset)| offset.contains(|digit| matches!(digit, '1'..='9')))
}

/// Returns `None` if the text is no such time.
fn read_iso(text: &str, kind: &Type, options: &Options) -> Result<Option<Value>> {
    // In a file, what follows the date in `2026-03-01 -12:00` may be a time of day.
    if text.split_once(' ').is_some_and(|(date, rest)| !date.contains(':') && rest.starts_with(['+', '-'])) {
        return Ok(None);
    }
    let Some(zone) = options.time_zone.as_ref().filter(|_| is_instant(kind) && !has_offset(text)) else {
        return Ok(kind.parse_literal(text));
    };
    let Some(local) = WrittenTime::parse(text).map(|written| written.without_zone()) else { return Ok(None) };
    let Some(Ok(clock)) = time::checked(local.floor()).map(Timestamp::from_second) else { return Ok(None) };
    let readings = zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(clock));
    let is_repeated = matches!(readings.offset(), AmbiguousOffset::Fold { .. }) && text.contains(':');
    let instant = match options.repeated_hour {
        Some(RepeatedHour::Earlier) if is_repeated => readings.earlier(),
        None if is_repeated && !options.verbatim => bail!(
            "the clocks show {text} twice, before and after they go back; write its offset, or give --repeated-hour \
             earlier or --repeated-hour later"
        ),
        // As in PostgreSQL, a time that the clocks skip is read by the offset from before.
        _ => readings.later(),
    };
    let offset = instant.ok().map(|instant| i128::from(clock.as_second() - instant.as_second()));
    Ok(offset.and_then(|offset| kind.fit(local.apply(Operator::Subtract, offset.into()).ok()?)))
}

fn from_number(text: &str, number: Decimal, options: &Options) -> Result<String> {
    let is_whole = text.bytes().all(|byte| byte.is_ascii_digit());
    match options.dates {
        Some(Dates::Serial) if SERIALS.contains(&number.floor()) => {
            let days: f64 = number.to_string().parse()?;
            let seconds = (days * time::DAY as f64).round() as i64 - SERIAL_OF_1970 * time::DAY;
            Ok(time::format(seconds).replace('Z', ""))
        }
        Some(order @ (Dates::Dmy | Dates::Mdy | Dates::Ymd)) if is_whole && text.len() == 8 => {
            let (first, rest) = text.split_at(if order == Dates::Ymd { 4 } else { 2 });
            let iso = date([first, &rest[..2], &rest[2..]], options)?;
            // Otherwise 20120304 would pass for 20 December 304.
            Some(iso).filter(|iso| matches!(&iso[..2], "19" | "20")).context("is not in the order that --dates states")
        }
        _ if (10_000..100_000).contains(&number.floor()) => bail!(
            "may be a date as a spreadsheet counts them, in days: give --dates serial if it is, or --unix-seconds if \
             it counts seconds since 1970"
        ),
        _ if text.parse::<i128>().is_ok() => bail!(
            "may be a date or a unix time: write it as 2026-03-01, give --dates with the order of a date of eight \
             digits, or give --unix-seconds if it counts seconds since 1970"
        ),
        _ => bail!("is a number with decimals, which names no time: write it as 2026-03-01T12:00:00Z"),
    }
}

fn from_parts(parts: &Captures, options: &Options) -> Result<String> {
    let part = |name| parts.name(name).map(|found| found.as_str());
    let names = if part("first").is_some() { ["first", "second", "third"] } else { ["day", "month", "year"] };
    let has_name = names.iter().any(|&name| parts[name].starts_with(char::is_alphabetic));
    ensure!(
        has_name || part("gap") == part("second_gap"),
        "has unlike marks between its parts: write it as 2026-03-01"
    );
    let date = date(names.map(|name| &parts[name]), options)?;
    let Some(hour) = part("hour") else { return Ok(date) };
    let hour = match (hour.parse::<u8>()?, part("half")) {
        (hour, None) => hour,
        (hour @ 1..=12, Some(half)) => hour % 12 + if half.eq_ignore_ascii_case("p") { 12 } else { 0 },
        _ => bail!("has an hour that does not go with AM or PM: write it as 2026-03-01 13:00"),
    };
    let may_be_span = |offset: &str| offset.starts_with('-') && offset.contains(':') && parts["rest"].len() == 3;
    ensure!(
        part("zone").is_some() || !part("offset").is_some_and(may_be_span),
        "may end in a span of time or in an offset: write it as 2026-03-01T09:00:00-05:00"
    );
    let offset = part("offset").or(part("zone").map(|_| "Z")).unwrap_or("");
    Ok(format!("{date}T{hour:02}{}{offset}", &parts["rest"]))
}

/// A date's own form tells its order if it starts with a full year, or names its month and has a full year.
///
/// A day above 12 would tell it too, but only for that line, and a file is read in one way throughout.
fn date([first, second, third]: [&str; 3], options: &Options) -> Result<String> {
    let is_name = |part: &str| part.starts_with(char::is_alphabetic);
    let (year, month, day) = match options.dates {
        None if is_name(first) && third.len() < 4 => {
            bail!("gives its month by name, but the last number may not be the year; give --dates mdy if it is")
        }
        _ if is_name(first) => (third, first, second),
        _ if first.len() == 4 => (first, second, third),
        _ if is_name(second) && third.len() == 4 => (third, second, first),
        Some(Dates::Ymd) => (first, second, third),
        Some(Dates::Mdy) if !is_name(second) => (third, first, second),
        Some(Dates::Dmy | Dates::Mdy) => (third, second, first),
        _ if is_name(second) => bail!("gives its month by name, but either number may be the year; give --dates dmy"),
        _ => bail!(
            "does not start with a full year, and countries order the parts differently; give --dates dmy if the day \
             comes first, or --dates mdy if the month does"
        ),
    };
    let named = || MONTHS.iter().position(|name| name.starts_with(&month.to_lowercase())).map(|place| place + 1);
    let month = month.parse().ok().or_else(named).context("has no English name of a month: write it as 2026-03-01")?;
    let year = match (year.len(), year.parse::<u16>()) {
        (4, Ok(..1900 | 2100..)) if is_name(first) || is_name(second) => {
            bail!("has a year that may be a time of day: write it as 2026-03-01")
        }
        (4, Ok(year)) => year,
        (2, Ok(year)) => full_year(year, options.years_from)?,
        _ => bail!("has no year of two or four digits where one is expected"),
    };
    Ok(format!("{year:04}-{month:02}-{day:0>2}"))
}

/// The year that ends in these two digits. The clock decides only whether it is refused, and never which it is.
fn full_year(short: u16, first: Option<u16>) -> Result<u16> {
    /// A date that is further ahead is as likely to be one of birth.
    const YEARS_AHEAD_MAX: i16 = 5;
    let start = first.unwrap_or(1969);
    let year = start + (short + 100 - start % 100) % 100;
    ensure!(
        first.is_some() || year as i16 <= Offset::UTC.to_datetime(Timestamp::now()).year() + YEARS_AHEAD_MAX,
        "may be in {} or in {year}: write the year in full, or give --years-from with the earliest that the file can mean",
        year - 100
    );
    Ok(year)
}

/// Whether a whole number has ten digits, no sign or leading zero, and no reading as YYYYMMDDHH in 1900 to 2099.
fn cannot_be_a_date(number: &str) -> bool {
    let is_date_and_hour = || {
        let (date, hour) = number.split_at(8);
        matches!(&date[..2], "19" | "20") && WrittenTime::parse(&format!("{date} {hour}:00")).is_some()
    };
    number.len() == 10 && !number.starts_with(['0', '+', '-']) && !is_date_and_hour()
}
