//! Parameters, and the values of an answer. `uniffi.toml` says what each language makes of a [`Whole`] and a [`Cell`].

use crate::error::{Result, invalid};
use troth_model::{Datum, Decimal, Type, Uuid, time};
use troth_sql::{Heading, Kind};

const OUTSIDE_CALENDAR: &str = "is not within the years 1 to 9998";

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
    /// In whole microseconds. Any nanoseconds of a parameter are dropped.
    Time {
        value: Micros,
    },
    /// Also an enumeration's label. As a parameter it takes the type of what it meets, as quoted text does.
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
    Date {
        value: DateText,
    },
    Uuid {
        value: UuidText,
    },
}

/// UniFFI has no integer of 128 bits, so one crosses as its decimal digits.
pub struct Whole(String);
uniffi::custom_newtype!(Whole, String);

/// A decimal number crosses as its text, such as `-12.50`.
pub struct Digits(String);
uniffi::custom_newtype!(Digits, String);

/// A time crosses as unix microseconds. UniFFI's own timestamps lose their sign in the last second before 1970.
pub struct Micros(i64);
uniffi::custom_newtype!(Micros, i64);

/// A date crosses as its text, such as `2026-03-01`.
pub struct DateText(String);
uniffi::custom_newtype!(DateText, String);

/// A UUID crosses as its text, with hyphens.
pub struct UuidText(String);
uniffi::custom_newtype!(UuidText, String);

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
    Date,
    Uuid,
}

pub fn parameters(sql: &str, cells: Vec<Cell>) -> Result<Vec<Datum>> {
    if let Some(n) = troth_sql::unused_parameter(sql, cells.len()) {
        return Err(invalid(format!("{} values were given, but the statement does not use ${n}", cells.len())));
    }
    let datum = |(Cell(value), n): (Cell, usize)| value.datum().map_err(|fault| invalid(format!("${n} {fault}")));
    cells.into_iter().zip(1..).map(datum).collect()
}

pub fn rows(rows: Vec<Vec<Datum>>) -> Vec<Vec<Cell>> {
    rows.into_iter().map(|row| row.into_iter().map(|datum| Cell(datum.into())).collect()).collect()
}

impl Value {
    /// An error reads on from the parameter's name.
    fn datum(self) -> Result<Datum, &'static str> {
        let integer = |Whole(digits)| digits.parse().map_err(|_| "is not a whole number of at most 128 bits");
        Ok(match self {
            Self::Null => Datum::Null,
            Self::Integer { value } => Datum::Integer(integer(value)?),
            Self::Boolean { value } => Datum::Boolean(value),
            Self::Time { value } => Datum::time(time::from_micros(value.0)).ok_or(OUTSIDE_CALENDAR)?,
            Self::Date { value } => {
                Datum::new(&Type::Date, Type::Date.parse_literal(&value.0).ok_or(OUTSIDE_CALENDAR)?.cell())
            }
            Self::Uuid { value } => Datum::Uuid(Uuid::parse(&value.0).ok_or("is not a UUID")?),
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
            Datum::Time(seconds) => Self::Time { value: Micros(seconds.saturating_mul(time::MICROS)) },
            Datum::PreciseTime(micros) => Self::Time { value: Micros(micros) },
            Datum::Date(seconds) => Self::Date { value: DateText(time::format_date(seconds)) },
            Datum::Uuid(uuid) => Self::Uuid { value: UuidText(uuid.to_string()) },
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
            Kind::Of(Type::Time | Type::TimeWithoutZone | Type::PreciseTime { .. }) => ColumnKind::Time,
            Kind::Of(Type::Text { .. } | Type::Enum { .. } | Type::Char { .. }) | Kind::Interval | Kind::Json => {
                ColumnKind::Text
            }
            Kind::Of(Type::Date) | Kind::Date => ColumnKind::Date,
            Kind::Of(Type::Uuid) => ColumnKind::Uuid,
            Kind::Of(Type::Bytes) => ColumnKind::Bytes,
            Kind::Of(Type::Numeric { .. }) | Kind::Numeric | Kind::Float => ColumnKind::Decimal,
        };
        Self { name: name.clone(), kind }
    }
}
