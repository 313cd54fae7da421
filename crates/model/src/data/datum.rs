//! A value as an answer shows it: with its type, and with room for an exact sum.

use crate::{Cell, Decimal, Type, Uuid, time};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datum {
    Null,
    Integer(i128),
    Boolean(bool),
    /// Unix seconds.
    Time(i64),
    /// Unix microseconds that are not a whole second. [`Datum::time`] chooses between this and [`Datum::Time`].
    PreciseTime(i64),
    /// The first second of the day.
    Date(i64),
    Uuid(Uuid),
    /// Text, or an enumeration's label.
    Text(String),
    Bytes(Vec<u8>),
    Decimal(Decimal),
}

impl Datum {
    pub fn new(kind: &Type, cell: Cell) -> Self {
        match (kind, cell) {
            (_, Cell::Null) => Self::Null,
            (Type::Boolean, Cell::Int(n)) => Self::Boolean(n != 0),
            (Type::Time | Type::TimeWithoutZone, Cell::Int(seconds)) => Self::Time(seconds),
            (Type::Enum { labels, .. }, Cell::Int(n)) if kind.admits(cell) => Self::Text(labels[n as usize].clone()),
            (Type::Date, Cell::Int(seconds)) => Self::Date(seconds),
            (Type::Numeric { .. } | Type::PreciseTime { .. }, Cell::Int(digits)) => {
                let number = Decimal { digits: digits.into(), scale: kind.scale() };
                Self::time(number).filter(|_| kind.is_time()).unwrap_or(Self::Decimal(number))
            }
            (Type::Uuid, Cell::Bytes(bytes)) if let Ok(bytes) = bytes.try_into() => Self::Uuid(Uuid(bytes)),
            (Type::Char { length }, Cell::Bytes(bytes)) => {
                let text = String::from_utf8_lossy(bytes).into_owned();
                let padding = " ".repeat((*length as usize).saturating_sub(text.chars().count()));
                Self::Text(text + &padding)
            }
            (_, Cell::Int(n)) => Self::Integer(n.into()),
            (Type::Text { .. }, Cell::Bytes(bytes)) => Self::Text(String::from_utf8_lossy(bytes).into_owned()),
            (_, Cell::Bytes(bytes)) => Self::Bytes(bytes.to_vec()),
        }
    }

    /// The time that is this many unix seconds, if a column could hold it.
    pub fn time(seconds: Decimal) -> Option<Self> {
        let micros = time::micros(seconds)?;
        Some(if micros % time::MICROS == 0 { Self::Time(micros / time::MICROS) } else { Self::PreciseTime(micros) })
    }

    /// A parameter that was written with the name of its type, as programs without our types write it.
    pub fn spelt(kind: &str, text: &str) -> Option<Self> {
        match kind {
            "integer" => text.parse().ok().map(Self::Integer),
            "boolean" => text.parse().ok().map(Self::Boolean),
            "time" => time::parse_exact(text).and_then(Self::time),
            "bytes" => hex::decode(text).ok().map(Self::Bytes),
            _ => None,
        }
    }
}

/// NULL shows as nothing, as in psql.
impl fmt::Display for Datum {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Null => Ok(()),
            Self::Integer(n) => write!(f, "{n}"),
            Self::Boolean(truth) => write!(f, "{truth}"),
            Self::Time(seconds) => f.write_str(&time::format(*seconds)),
            Self::PreciseTime(micros) => f.write_str(&time::format_micros(*micros)),
            Self::Date(seconds) => f.write_str(&time::format_date(*seconds)),
            Self::Uuid(uuid) => uuid.fmt(f),
            Self::Text(text) => f.write_str(text),
            Self::Bytes(bytes) => write!(f, "\\x{}", hex::encode(bytes)),
            Self::Decimal(number) => number.fmt(f),
        }
    }
}
