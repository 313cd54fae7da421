//! Time, always in UTC. Tables hold seconds or decimal fractions of them; headers and expiries hold milliseconds.

use crate::{Decimal, Operator};
use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{ToSpan, civil, tz::Offset};
use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, time::Duration};

/// The times that a table can hold: 0001-01-01 to 9998-12-31.
pub const SECONDS: RangeInclusive<i64> = -62_135_596_800..=253_370_764_799;

/// The most decimal places that a second can have.
pub const PRECISION_MAX: u8 = 6;
pub const MICROS: i64 = 1_000_000;

/// The start of the year 2000. PostgreSQL counts from there, and so it rounds a half away from there.
pub const POSTGRES_EPOCH: i64 = 946_684_800;

/// Unix milliseconds.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// A block's date as programs are given it, in unix microseconds. It is never a whole second, since `AS OF` takes one of those
    /// for its end, and would include the later blocks of that second.
    pub fn exact_micros(self) -> u64 {
        self.0.saturating_mul(1000).saturating_add(u64::from(self.0.is_multiple_of(1000)))
    }

    /// The date that a leader gives a block at this time. It is no whole second, so it stays exact for `AS OF` in a program that
    /// keeps only milliseconds. Validators do not insist on this, and [`Self::exact_micros`] covers the other blocks.
    #[must_use]
    pub fn past_whole_second(self) -> Self {
        Self(self.0.saturating_add(u64::from(self.0.is_multiple_of(1000))))
    }

    #[must_use]
    pub fn after(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    /// As a column holds it.
    pub fn int(self) -> i64 {
        self.0.try_into().unwrap_or(i64::MAX)
    }
}

/// A calendar period. Weeks start on Monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Period {
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
}

const HOUR: i64 = 3600;
pub const DAY: i64 = 24 * HOUR;

impl Period {
    /// The first second of the period that holds `seconds`.
    pub fn start(self, seconds: i64) -> i64 {
        let seconds = clamp(seconds);
        let months = match self {
            Self::Hour => return seconds - seconds.rem_euclid(HOUR),
            Self::Day => return seconds - seconds.rem_euclid(DAY),
            Self::Week => return seconds - (seconds + 3 * DAY).rem_euclid(7 * DAY),
            Self::Month => 1,
            Self::Quarter => 3,
            Self::Year => 12,
        };
        let date = date_of(seconds);
        seconds_at(civil::date(date.year(), date.month() - (date.month() - 1) % months, 1))
    }

    /// The first second of the period after the one that holds `seconds`.
    pub fn next(self, seconds: i64) -> i64 {
        let start = self.start(seconds);
        let months = match self {
            Self::Hour => return start + HOUR,
            Self::Day => return start + DAY,
            Self::Week => return start + 7 * DAY,
            Self::Month => 1,
            Self::Quarter => 3,
            Self::Year => 12,
        };
        seconds_at(date_of(start).saturating_add(months.months()))
    }

    /// Numbers the periods in order, with no gaps, so that neighbours share a subtree in an index.
    pub(crate) fn number(self, seconds: i64) -> i64 {
        let months = || {
            let date = date_of(seconds);
            i64::from(date.year()) * 12 + i64::from(date.month() - 1)
        };
        match self {
            Self::Hour => seconds.div_euclid(HOUR),
            Self::Day => seconds.div_euclid(DAY),
            Self::Week => self.start(seconds).div_euclid(7 * DAY),
            Self::Month => months(),
            Self::Quarter => months() / 3,
            Self::Year => months() / 12,
        }
    }
}

/// Like [`parse_exact`], for a time that must be a whole second.
pub fn parse(text: &str) -> Option<i64> {
    checked(parse_exact(text)?.whole()?)
}

/// Reads unix seconds, or whatever [`WrittenTime::parse`] reads. SQL's quoted times are never unix seconds.
pub fn parse_exact(text: &str) -> Option<Decimal> {
    let seconds = WrittenTime::parse(text).filter(|_| text.parse::<i64>().is_err()).map(WrittenTime::in_utc);
    seconds.or_else(|| Decimal::parse(text)).filter(|seconds| micros(*seconds).is_some())
}

/// Unix seconds as microseconds. `None` if they have more decimal places than that, or are outside [`SECONDS`].
pub fn micros(seconds: Decimal) -> Option<i64> {
    checked(seconds.floor())?;
    seconds.shifted(PRECISION_MAX)?.whole()?.try_into().ok()
}

/// Unix microseconds as seconds.
pub fn from_micros(micros: i64) -> Decimal {
    Decimal { digits: micros.into(), scale: PRECISION_MAX }.trimmed()
}

/// Rounds unix seconds to `precision` decimal places, as PostgreSQL does.
pub fn rounded(seconds: Decimal, precision: u8) -> Option<Decimal> {
    let epoch = Decimal::from(i128::from(POSTGRES_EPOCH));
    let since = seconds.apply(Operator::Subtract, epoch).ok()?;
    since.rounded(precision.try_into().ok()?).ok()?.apply(Operator::Add, epoch).ok()
}

/// A date, with or without a time of day and an offset from UTC.
#[derive(Clone, Copy, Debug)]
pub struct WrittenTime {
    /// The date and the time of day, as unix seconds, with the offset ignored.
    local: i64,
    /// A fraction that rounds up makes this a whole second.
    micros: i64,
    offset: i64,
}

impl WrittenTime {
    /// Reads `2026-03-01` or `20260301`, then optionally `12:00[:00[.25]]`, then optionally `Z`, `UTC` or `+01[:00[:00]]`.
    ///
    /// A general ISO 8601 parser accepts forms that PostgreSQL refuses or reads differently, so this accepts only those.
    pub fn parse(text: &str) -> Option<Self> {
        let mut rest = Scanner(text);
        let year = rest.digits(4).filter(|year| *year > 0)?;
        let has_dashes = rest.skip("-");
        let month = rest.digits(2)?;
        let day = (rest.skip("-") == has_dashes).then(|| rest.digits(2))??;
        let mut local = seconds_at(civil::Date::new(year as i16, month as i8, day as i8).ok()?);
        let (mut micros, mut offset) = (0, 0);
        let has_space = rest.skip(" ");
        // JDBC writes a date with an offset.
        if has_space && rest.0.starts_with(['+', '-']) {
            offset = rest.offset()?;
        } else if has_space || rest.skip("t") {
            local += rest.digits(2).filter(|hours| *hours < 24)? * HOUR + rest.after_colon()? * 60;
            if let Some(seconds) = rest.after_colon() {
                local += seconds;
                if rest.skip(".") {
                    micros = rest.fraction()?;
                }
            }
            rest.skip(" ");
            offset = rest.offset()?;
        }
        rest.0.is_empty().then_some(Self { local, micros, offset })
    }

    /// Unix seconds.
    pub fn in_utc(self) -> Decimal {
        from_micros((self.local - self.offset) * MICROS + self.micros)
    }

    /// Unix seconds, with the offset ignored.
    pub fn without_zone(self) -> Decimal {
        Self { offset: 0, ..self }.in_utc()
    }

    /// The first second of the day that was written.
    pub fn date(self) -> i64 {
        self.local - self.local.rem_euclid(DAY)
    }
}

/// The text that is still to be read.
struct Scanner<'a>(&'a str);

impl Scanner<'_> {
    fn skip(&mut self, prefix: &str) -> bool {
        let split = self.0.split_at_checked(prefix.len()).filter(|(start, _)| start.eq_ignore_ascii_case(prefix));
        split.inspect(|(_, rest)| self.0 = rest).is_some()
    }

    fn digits(&mut self, count: usize) -> Option<i64> {
        let (digits, rest) = self.0.split_at_checked(count)?;
        digits.bytes().all(|digit| digit.is_ascii_digit()).then(|| self.0 = rest)?;
        digits.parse().ok()
    }

    /// Up to nine decimal places, as microseconds. PostgreSQL rounds them in floating point, which decides the ties.
    fn fraction(&mut self) -> Option<i64> {
        let count = Some(self.0.bytes().take_while(u8::is_ascii_digit).count()).filter(|count| *count <= 9)?;
        let fraction = self.digits(count)? as f64 / 10i64.pow(count as u32) as f64;
        Some((fraction * MICROS as f64).round_ties_even() as i64)
    }

    /// Minutes or seconds.
    fn after_colon(&mut self) -> Option<i64> {
        let mut rest = Scanner(self.0.strip_prefix(':')?);
        rest.digits(2).filter(|count| *count < 60).inspect(|_| self.0 = rest.0)
    }

    fn offset(&mut self) -> Option<i64> {
        let is_west = self.skip("-");
        if !is_west && !self.skip("+") {
            return (self.0.is_empty() || self.skip("z") || self.skip("utc")).then_some(0);
        }
        let hours = self.digits(2).filter(|hours| *hours < 16)?;
        let (minutes, seconds) = (self.after_colon(), self.after_colon());
        let minutes = minutes.or_else(|| self.digits(2)).unwrap_or(0);
        let seconds = hours * HOUR + minutes * 60 + seconds.unwrap_or(0);
        (minutes < 60).then_some(if is_west { -seconds } else { seconds })
    }
}

/// `None` if it is outside [`SECONDS`].
pub fn checked(seconds: i128) -> Option<i64> {
    seconds.try_into().ok().filter(|seconds| SECONDS.contains(seconds))
}

/// RFC 3339.
pub fn format(seconds: i64) -> String {
    instant(seconds).to_string()
}

/// RFC 3339, with as many decimal places as it takes.
pub fn format_micros(micros: i64) -> String {
    let fraction = from_micros(micros.rem_euclid(MICROS)).to_string();
    format(micros.div_euclid(MICROS)).replace('Z', &fraction[1..]) + "Z"
}

/// As `2026-03-01`.
pub fn format_date(seconds: i64) -> String {
    format(seconds)[.."2026-03-01".len()].into()
}

fn clamp(seconds: i64) -> i64 {
    seconds.clamp(*SECONDS.start(), *SECONDS.end())
}

fn instant(seconds: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_second(clamp(seconds)).expect("SECONDS lies within the calendar")
}

fn date_of(seconds: i64) -> civil::Date {
    Offset::UTC.to_datetime(instant(seconds)).date()
}

fn seconds_at(date: civil::Date) -> i64 {
    date.duration_since(civil::date(1970, 1, 1)).as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_in_three_ways() {
        for text in ["2026-03-01", "2026-03-01T00:00:00Z", "2026-03-01 01:00:00+01", "2026-03-01 00:00", "1772323200"] {
            assert_eq!(parse(text), Some(1_772_323_200), "{text}");
        }
        assert_eq!(
            parse_exact("1969-12-31 23:59:59.75").and_then(micros).map(format_micros).unwrap(),
            "1969-12-31T23:59:59.75Z"
        );
        for text in ["", "March", "2026-02-30", "2026-03-01T00:00:00.5Z", "99999999999999"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }

    #[test]
    fn offsets_are_read_as_drivers_write_them() {
        for text in ["2026-03-01 +00", "2026-02-28 20:00:00-04:00:00", "2026-03-01 00:19:32+00:19:32"] {
            assert_eq!(parse(text), Some(1_772_323_200), "{text}");
        }
        assert_eq!(parse("2026-03-01 -05"), parse("2026-03-01 05:00"));
        assert_eq!(WrittenTime::parse("2026-03-01 +05:30").unwrap().date(), 1_772_323_200);
        assert_eq!([parse("2026-03-01 +"), parse("2026-03-01 ")], [None; 2]);
    }

    #[test]
    fn periods_follow_the_calendar() {
        let at = parse("2024-02-29T13:14:15Z").unwrap();
        let span = |period: Period| (format(period.start(at)), format(period.next(at)));
        assert_eq!(span(Period::Week), ("2024-02-26T00:00:00Z".into(), "2024-03-04T00:00:00Z".into()));
        assert_eq!(span(Period::Month), ("2024-02-01T00:00:00Z".into(), "2024-03-01T00:00:00Z".into()));
        assert_eq!(span(Period::Quarter), ("2024-01-01T00:00:00Z".into(), "2024-04-01T00:00:00Z".into()));
        assert_eq!(Period::Year.next(i64::MAX), SECONDS.end() + 1);
        assert_eq!(Period::Week.start(i64::MIN), *SECONDS.start());
    }
}
