//! Parameters, and the values of an answer. `uniffi.toml` says what each language makes of a [`Whole`] and a [`Cell`].

use crate::error::{Result, invalid};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use troth_model::{Datum, Decimal, Type, time};
use troth_sql::{Heading, Kind};

#[derive(uniffi::Enum)]
pub enum Value {
    Null,
    /// Exact, also where a sum is beyond 64 bits.
    Integer {
        value: Whole,
    },
    Boolean {
        value: bool,
    },
    /// In whole seconds.
    Time {
        value: SystemTime,
    },
    /// Also an enumeration's label, or a date. As a parameter it takes the type of what it meets, as quoted text does.
    Text {
        value: String,
    },
    Bytes {
        value: Vec<u8>,
    },
    /// A NUMERIC that may have decimal places, such as an average.
    Decimal {
        value: Digits,
    },
}

/// UniFFI has no integer of 128 bits, so one crosses as its decimal digits.
pub struct Whole(String);
uniffi::custom_newtype!(Whole, String);

/// A decimal number crosses as its text, such as `-12.50`.
pub struct Digits(String);
uniffi::custom_newtype!(Digits, String);

/// A [`Value`] in a row or a list of parameters. Python sees through it to a value of its own.
pub struct Cell(Value);
uniffi::custom_newtype!(Cell, Value);

#[derive(uniffi::Record)]
pub struct Column {
    pub name: String,
    pub kind: ColumnKind,
}

#[derive(uniffi::Enum)]
pub enum ColumnKind {
    Integer,
    Boolean,
    Time,
    Text,
    Bytes,
    Decimal,
}

pub fn parameters(sql: &str, cells: Vec<Cell>) -> Result<Vec<Datum>> {
    if let Some(n) = troth_sql::unused_parameter(sql, cells.len()) {
        return Err(invalid(format!("{} values were given, but the statement does not use ${n}", cells.len())));
    }
    let datum = |(Cell(value), n): (Cell, usize)| match value.as_moment(sql, n) {
        Some(moment) => Ok(moment),
        None => value.datum().map_err(|fault| invalid(format!("${n} {fault}"))),
    };
    cells.into_iter().zip(1..).map(datum).collect()
}

pub fn rows(rows: Vec<Vec<Datum>>) -> Vec<Vec<Cell>> {
    rows.into_iter().map(|row| row.into_iter().map(|datum| Cell(datum.into())).collect()).collect()
}

impl Value {
    /// Only `AS OF` takes a time with a fraction of a second, such as a warrant's.
    fn as_moment(&self, sql: &str, number: usize) -> Option<Datum> {
        let Self::Time { value } = self else { return None };
        let since_1970 = value.duration_since(UNIX_EPOCH).ok().filter(|since| since.subsec_nanos() > 0)?;
        troth_sql::moment_parameter(sql, number, since_1970)
    }

    /// An error reads on from the parameter's name.
    fn datum(self) -> Result<Datum, &'static str> {
        let integer = |Whole(digits)| digits.parse().map_err(|_| "is not a whole number of at most 128 bits");
        Ok(match self {
            Self::Null => Datum::Null,
            Self::Integer { value } => Datum::Integer(integer(value)?),
            Self::Boolean { value } => Datum::Boolean(value),
            Self::Time { value } => Datum::Time(seconds(value)?),
            Self::Text { value } => Datum::Text(value),
            Self::Bytes { value } => Datum::Bytes(value),
            Self::Decimal { value } => {
                Datum::Decimal(Decimal::parse(&value.0).ok_or("is not a number of at most 38 digits")?)
            }
        })
    }
}

impl From<Datum> for Value {
    fn from(datum: Datum) -> Self {
        let whole = |n: i128| Whole(n.to_string());
        match datum {
            Datum::Null => Self::Null,
            Datum::Integer(n) => Self::Integer { value: whole(n) },
            Datum::Boolean(value) => Self::Boolean { value },
            Datum::Time(seconds) => Self::Time { value: moment(seconds) },
            Datum::Text(value) => Self::Text { value },
            Datum::Bytes(value) => Self::Bytes { value },
            Datum::Decimal(number) => Self::Decimal { value: Digits(number.to_string()) },
        }
    }
}

impl From<&Heading> for Column {
    fn from(Heading { name, kind, .. }: &Heading) -> Self {
        let kind = match kind {
            Kind::Of(Type::Integer | Type::Integer32 | Type::Integer16) | Kind::WholeNumeric => ColumnKind::Integer,
            Kind::Of(Type::Boolean) => ColumnKind::Boolean,
            Kind::Of(Type::Time | Type::TimeWithoutZone) => ColumnKind::Time,
            Kind::Of(Type::Text { .. } | Type::Enum { .. }) | Kind::Date => ColumnKind::Text,
            Kind::Of(Type::Bytes) => ColumnKind::Bytes,
            Kind::Numeric => ColumnKind::Decimal,
        };
        Self { name: name.clone(), kind }
    }
}

fn moment(seconds: i64) -> SystemTime {
    let distance = Duration::from_secs(seconds.unsigned_abs());
    if seconds < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

fn seconds(moment: SystemTime) -> Result<i64, &'static str> {
    let (sign, distance) = moment.duration_since(UNIX_EPOCH).map_or_else(|before| (-1, before.duration()), |d| (1, d));
    if distance.subsec_nanos() > 0 {
        return Err("has a fraction of a second, which could change what a comparison means; round it");
    }
    let seconds = i64::try_from(distance.as_secs()).ok().map(|seconds| sign * seconds);
    seconds.filter(|seconds| time::SECONDS.contains(seconds)).ok_or("is not within the years 1 to 9998")
}
