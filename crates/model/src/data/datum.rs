//! A value as an answer shows it: with its type, and with room for an exact sum.

use crate::{Cell, Decimal, Type, time};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datum {
    Null,
    Integer(i128),
    Boolean(bool),
    /// Unix seconds.
    Time(i64),
    /// Text, an enumeration's label, or a date such as `2026-03-01`.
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
            (_, Cell::Int(n)) => Self::Integer(n.into()),
            (Type::Text { .. }, Cell::Bytes(bytes)) => Self::Text(String::from_utf8_lossy(bytes).into_owned()),
            (_, Cell::Bytes(bytes)) => Self::Bytes(bytes.to_vec()),
        }
    }

    /// A parameter that was written with the name of its type, as programs without our types write it.
    pub fn spelt(kind: &str, text: &str) -> Option<Self> {
        match kind {
            "integer" => text.parse().ok().map(Self::Integer),
            "boolean" => text.parse().ok().map(Self::Boolean),
            "time" => time::parse(text).map(Self::Time),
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
            Self::Text(text) => f.write_str(text),
            Self::Bytes(bytes) => write!(f, "\\x{}", hex::encode(bytes)),
            Self::Decimal(number) => number.fmt(f),
        }
    }
}
