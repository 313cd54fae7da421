//! Any text as a value of each type. A value that is read is shown as text that reads as the same value.

use crate::typed_specimen::TYPED;
use troth_model::{Alphabet, Datum, Decimal, Table, regex};
use troth_sql::Interval;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs([
        "-12345.678",
        "1.5e3",
        "2026-03-29",
        "2026-03-29T01:30:00.123456+05:30",
        "9998-12-31 23:59:59.9994",
        "123e4567-e89b-12d3-a456-426614174000",
        "1 year -2 mons 3.5 days 04:05:06.7",
        r"^(a|[b-d\d]+){2,3}\.$",
        r"\x00ff",
        "true",
    ])
}

pub fn run(bytes: &[u8]) {
    let text = &*String::from_utf8_lossy(bytes);
    for column in
        ["people", "gifts"].map(|name| TYPED.0.catalogue().find(name).unwrap().1).into_iter().flat_map(Table::declared)
    {
        if let Ok(value) = column.kind.parse(text) {
            let shown = Datum::new(&column.kind, value.cell()).to_string();
            assert_eq!(column.kind.parse(&shown), Ok(value), "{}", column.kind);
        }
    }
    if let Some(number) = Decimal::parse(text) {
        assert!(Decimal::parse(&number.to_string()).unwrap().compare(number).is_eq());
    }
    if let Some(interval) = Interval::parse(text) {
        assert_eq!(Interval::parse(&interval.to_string()).map(Interval::length), Some(interval.length()));
    }
    for alphabet in [Alphabet::Ascii, Alphabet::Unicode] {
        assert_eq!(regex::size(text, alphabet).is_some(), regex::matches(text, true, alphabet, "naïve 1").is_some());
    }
}
