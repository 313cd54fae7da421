//! PostgreSQL's INTERVAL. No column holds one, so only the client knows of it.

use std::fmt;

use troth_model::time::{self, DAY, MICROS};

pub const MINUTE_MICROS: i64 = 60 * MICROS;
pub const HOUR_MICROS: i64 = 60 * MINUTE_MICROS;
pub const DAY_MICROS: i64 = DAY * MICROS;
/// Wherever a month must be measured in days.
const MONTH_DAYS: i32 = 30;

/// The parts are kept apart, since months differ in length. `==` tells 1 day from 24 hours; [`Self::length`] does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

/// The spellings of each unit. The first five are those that `12:30:00` stands for.
const UNITS: [(&str, Interval); 11] = [
    ("microsecond microseconds us usec usecs", Interval::new(0, 0, 1)),
    ("millisecond milliseconds ms msec msecs", Interval::new(0, 0, 1000)),
    ("second seconds s sec secs", Interval::new(0, 0, MICROS)),
    ("minute minutes m min mins", Interval::new(0, 0, MINUTE_MICROS)),
    ("hour hours h hr hrs", Interval::new(0, 0, HOUR_MICROS)),
    ("day days d", Interval::new(0, 1, 0)),
    ("week weeks w", Interval::new(0, 7, 0)),
    ("month months mon mons", Interval::new(1, 0, 0)),
    ("year years y yr yrs", Interval::new(12, 0, 0)),
    ("decade decades", Interval::new(120, 0, 0)),
    ("century centuries", Interval::new(1200, 0, 0)),
];
const SECONDS: usize = 2;

impl Interval {
    pub const fn new(months: i32, days: i32, micros: i64) -> Self {
        Self { months, days, micros }
    }

    /// Reads `1 year 2.5 days 03:00 ago` and its like, or ISO 8601's `P1Y2DT3H`.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.strip_prefix('P').map_or_else(|| Some(text.to_ascii_lowercase()), iso_in_words)?;
        let mut words = text.split_ascii_whitespace().peekable();
        let (mut total, mut units_met) = (Self::default(), 0u32);
        while let Some(word) = words.next() {
            if word == "ago" && words.peek().is_none() && units_met != 0 {
                return total.negated();
            }
            let (part, units) = if word.contains(':') {
                (clock(word)?, 0b11111)
            } else {
                let (number, unit) = word.split_at(word.find(|c: char| c.is_ascii_alphabetic()).unwrap_or(word.len()));
                let unit = if unit.is_empty() { words.next().unwrap_or("s") } else { unit };
                let place = UNITS.iter().position(|(names, _)| names.split(' ').any(|name| name == unit))?;
                let units = if place == SECONDS && number.contains('.') { 0b111 } else { 1 << place };
                (UNITS[place].1.counted(number)?, units)
            };
            total = total.plus(part).filter(|_| units_met & units == 0)?;
            units_met |= units;
        }
        (units_met != 0).then_some(total)
    }

    /// `number` of this unit. A fraction of a year is rounded to months.
    fn counted(self, number: &str) -> Option<Self> {
        let (whole, places) = number.split_once('.').unwrap_or((number, "0"));
        let count: i64 = if number.starts_with('.') { 0 } else { whole.parse().ok()? };
        let is_plain = !places.is_empty() && places.bytes().all(|digit| digit.is_ascii_digit());
        let fraction: f64 = format!("0.{places}").parse().ok().filter(|_| is_plain)?;
        let fraction = if number.starts_with('-') { -fraction } else { fraction };
        let rest = if self.months > 1 {
            Self::new((fraction * f64::from(self.months)).round_ties_even() as i32, 0, 0)
        } else {
            let days = fraction * f64::from(self.months * MONTH_DAYS + self.days);
            let micros = days.fract() * DAY_MICROS as f64 + fraction * self.micros as f64;
            Self::new(0, days as i32, micros as i64 + micros.fract().round_ties_even() as i64)
        };
        self.times(count)?.plus(rest)
    }

    /// In microseconds, as it is compared with others.
    pub fn length(self) -> i128 {
        (i128::from(self.months) * i128::from(MONTH_DAYS) + i128::from(self.days)) * i128::from(DAY_MICROS)
            + i128::from(self.micros)
    }

    pub(crate) fn plus(self, other: Self) -> Option<Self> {
        let (months, days) = (self.months.checked_add(other.months)?, self.days.checked_add(other.days)?);
        Some(Self::new(months, days, self.micros.checked_add(other.micros)?))
    }

    pub(crate) fn times(self, count: i64) -> Option<Self> {
        let times = |part: i32| i32::try_from(count.checked_mul(part.into())?).ok();
        Some(Self::new(times(self.months)?, times(self.days)?, count.checked_mul(self.micros)?))
    }

    pub(crate) fn negated(self) -> Option<Self> {
        self.times(-1)
    }

    /// Multiplies or divides each part by `scale`. Fractions of months become days, and fractions of days become time.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Option<Self> {
        let to_six_places = |number: f64| (number * 1e6).round_ties_even() / 1e6;
        let whole = |number: f64| i32::try_from(number as i64).ok();
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_six_places(months.fract() * f64::from(MONTH_DAYS));
        let seconds = to_six_places((days.fract() + spilt_days - spilt_days.trunc()) * DAY as f64);
        let carried_days = (seconds / DAY as f64).trunc();
        let micros = (scale(self.micros as f64) + (seconds - carried_days * DAY as f64) * 1e6).round_ties_even();
        let days = whole(days.trunc() + carried_days + spilt_days.trunc())?;
        Some(Self::new(whole(months)?, days, (micros as i128).try_into().ok()?))
    }
}

/// `-12:30` or `12:30:15.5`.
fn clock(word: &str) -> Option<Interval> {
    let mut parts = word.strip_prefix(['-', '+']).unwrap_or(word).split(':');
    let (hours, minutes, seconds) = (parts.next()?, parts.next()?, parts.next().unwrap_or("0"));
    let is_below = |digits: &str, limit| !digits.starts_with('+') && digits.parse::<u32>().is_ok_and(|n| n < limit);
    if parts.next().is_some()
        || !is_below(hours, u32::MAX)
        || !is_below(minutes, 60)
        || !is_below(seconds.split('.').next()?, 60)
    {
        return None;
    }
    let size = Interval::parse(&format!("{hours} h {minutes} m {seconds} s"))?;
    if word.starts_with('-') { size.negated() } else { Some(size) }
}

fn iso_in_words(text: &str) -> Option<String> {
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut words = String::new();
    for (half, units, m) in [(date, "YMWD", "mon"), (time, "HMS", "min")] {
        for field in half.split_inclusive(|c: char| !c.is_ascii_digit() && c != '.' && c != '-') {
            field.ends_with(|unit| units.contains(unit)).then_some(())?;
            words += &(field.replace('M', m).to_ascii_lowercase() + " ");
        }
    }
    Some(words)
}

/// As `1 year 2 mons -3 days +04:05:06.5`.
impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (mut space, mut plus) = ("", "");
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                write!(
                    f,
                    "{space}{}{count} {unit}{}",
                    if count > 0 { plus } else { "" },
                    if count == 1 { "" } else { "s" }
                )?;
                (space, plus) = (" ", if count < 0 { "+" } else { "" });
            }
        }
        if self.micros == 0 && !space.is_empty() {
            return Ok(());
        }
        let (sign, seconds) = (if self.micros < 0 { "-" } else { plus }, (self.micros / MICROS).abs());
        let fraction = time::from_micros((self.micros % MICROS).abs()).to_string();
        write!(f, "{space}{sign}{:02}:{:02}:{:02}{}", seconds / 3600, seconds / 60 % 60, seconds % 60, &fraction[1..])
    }
}
