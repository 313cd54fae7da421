//! Calendar periods and their names.

use troth_model::{Period, time};

/// The 400 years after which the calendar repeats.
pub const CYCLE_SECONDS: i64 = 146_097 * time::DAY;

const PERIODS: [(&str, Period); 6] = [
    ("hour", Period::Hour),
    ("day", Period::Day),
    ("week", Period::Week),
    ("month", Period::Month),
    ("quarter", Period::Quarter),
    ("year", Period::Year),
];

pub fn named(name: &str) -> Option<Period> {
    PERIODS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|&(_, period)| period)
}

pub fn period_name(period: Period) -> &'static str {
    PERIODS.iter().find(|(_, known)| *known == period).map_or("", |(name, _)| name)
}
