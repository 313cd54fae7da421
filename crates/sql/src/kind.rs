//! The types of expressions, and which of them go together.

use std::fmt;

use troth_model::time::{self, WrittenTime};
use troth_model::{Cell, Datum, Decimal, Table, Type, Undefined};

use crate::builtin::convert;
use crate::{Interval, Operand};

/// The type of an expression. Its times and numbers may have any decimal places, whereas a column has a fixed count of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Any type that [`Kind::of`] leaves as it is.
    Of(Type),
    /// Held as the first second of the day, so that it compares with times.
    Date,
    /// A NUMERIC that cannot have decimal places, such as a sum of BIGINTs. It is shown as an integer.
    WholeNumeric,
    Numeric,
    /// DOUBLE PRECISION. It is shown as the shortest decimal that stands for it.
    Float,
    /// It is shown as text.
    Interval,
    /// It is held and shown as its text. No column has this type.
    Json,
}

/// In each list, a value of one type converts to any later type without loss.
static WIDENINGS: [&[Kind]; 2] = [
    &[Kind::Of(Type::Integer16), Kind::INTEGER_32, Kind::INTEGER, Kind::WholeNumeric, Kind::Numeric],
    &[Kind::Date, Kind::Of(Type::TimeWithoutZone), Kind::TIME],
];

impl Kind {
    pub(crate) const INTEGER: Kind = Kind::Of(Type::Integer);
    pub(crate) const INTEGER_32: Kind = Kind::Of(Type::Integer32);
    pub(crate) const BOOLEAN: Kind = Kind::Of(Type::Boolean);
    pub const TIME: Kind = Kind::Of(Type::Time);
    pub const TEXT: Kind = Kind::Of(Type::Text { chars_max: None });

    /// The type of a column's values.
    pub fn of(column: &Type) -> Kind {
        match column {
            Type::Numeric { .. } => Kind::Numeric,
            Type::Date => Kind::Date,
            Type::PreciseTime { has_zone: true, .. } => Kind::TIME,
            Type::PreciseTime { has_zone: false, .. } => Kind::Of(Type::TimeWithoutZone),
            other => Kind::Of(other.clone()),
        }
    }

    /// Takes on the labels that its enumeration has gained in `tables`.
    pub fn follow_labels(&mut self, tables: &[Table]) {
        if let Kind::Of(kind) = self
            && let Some(grown) = kind.grown_in(tables)
        {
            *kind = grown.clone();
        }
    }

    pub(crate) fn is_number(&self) -> bool {
        WIDENINGS[0].contains(self)
    }

    /// Dates count.
    pub(crate) fn is_time(&self) -> bool {
        WIDENINGS[1].contains(self)
    }

    pub(crate) fn is_integer(&self) -> bool {
        matches!(self, Kind::Of(kind) if kind.is_integer())
    }

    pub(crate) fn is_text(&self) -> bool {
        matches!(self, Kind::Of(Type::Text { .. }))
    }

    pub fn is_char(&self) -> bool {
        matches!(self, Kind::Of(Type::Char { .. }))
    }

    /// The type that covers values of both, if they can be compared at all.
    pub(crate) fn with(&self, other: &Kind) -> Option<Kind> {
        if self == other {
            return Some(self.clone());
        }
        if self.is_text() && other.is_text() {
            return Some(Kind::TEXT);
        }
        if self.is_char() && (other.is_char() || other.is_text()) {
            return Some(self.clone());
        }
        if self.is_text() && other.is_char() {
            return Some(other.clone());
        }
        if (*self == Kind::Float && other.is_number()) || (self.is_number() && *other == Kind::Float) {
            return Some(Kind::Float);
        }
        let list = WIDENINGS.iter().find(|list| list.contains(self) && list.contains(other))?;
        list.iter().rfind(|kind| *kind == self || *kind == other).cloned()
    }

    /// Reads the text between SQL's quotes as a value of this type.
    pub fn read(&self, text: &str) -> Option<Operand> {
        let time = |seconds: fn(WrittenTime) -> Decimal| {
            let seconds = seconds(WrittenTime::parse(text.trim_ascii())?);
            time::micros(seconds).map(|_| seconds.into())
        };
        match self {
            Kind::Of(Type::Time) => time(WrittenTime::in_utc),
            Kind::Of(Type::TimeWithoutZone) => time(WrittenTime::without_zone),
            Kind::Of(kind) => kind.parse_literal(text).map(Operand::from),
            Kind::Float => convert::read_float(text.trim_ascii()),
            Kind::Interval => Interval::parse(text).map(Operand::Interval),
            Kind::Json => is_empty_json(text).then(|| text.into()),
            Kind::Date => Type::Date.parse_literal(text).map(Operand::from),
            Kind::WholeNumeric | Kind::Numeric => Decimal::parse(text.trim_ascii()).map(Operand::from),
        }
    }

    /// How to write a value of this type.
    pub fn spelling(&self) -> String {
        match self {
            Kind::Of(kind) => kind.spelling(),
            Kind::Date => Type::Date.spelling(),
            Kind::Json => "'[]' or '{}': other JSON cannot be read".into(),
            Kind::Interval => "a length of time, such as '1 month 2 days 03:00'".into(),
            Kind::WholeNumeric | Kind::Numeric | Kind::Float => "a number of at most 38 digits".into(),
        }
    }

    /// Arithmetic can leave the calendar, and [`Self::show`] would give the calendar's last second for such a time.
    pub fn show_checked(&self, operand: Operand) -> Result<Datum, Undefined> {
        match operand {
            Operand::Int(seconds) if self.is_time() && time::checked(seconds).is_none() => Err(Undefined::Overflow),
            Operand::Decimal(seconds) if self.is_time() => Datum::time(seconds).ok_or(Undefined::Overflow),
            Operand::Float(number) => convert::shortest_decimal(number).map(Datum::Decimal).ok_or(Undefined::Overflow),
            _ => Ok(self.show(operand)),
        }
    }

    /// How an answer shows a value of this type.
    pub fn show(&self, operand: Operand) -> Datum {
        match (self, operand) {
            (_, Operand::Null) => Datum::Null,
            (_, Operand::Float(number)) => convert::shortest_decimal(number).map_or(Datum::Null, Datum::Decimal),
            (_, Operand::Interval(interval)) => Datum::Text(interval.to_string()),
            (_, Operand::Decimal(seconds))
                if self.is_time()
                    && let Some(time) = Datum::time(seconds) =>
            {
                time
            }
            (_, Operand::Decimal(number)) => Datum::Decimal(number),
            (Kind::Of(Type::Text { .. }) | Kind::Json, Operand::Bytes(bytes)) => Datum::Text(
                String::from_utf8(bytes).unwrap_or_else(|odd| String::from_utf8_lossy(odd.as_bytes()).into()),
            ),
            (Kind::Of(kind @ (Type::Uuid | Type::Char { .. })), Operand::Bytes(bytes)) => {
                Datum::new(kind, Cell::Bytes(&bytes))
            }
            (_, Operand::Bytes(bytes)) => Datum::Bytes(bytes),
            (kind, Operand::Int(n)) => match (kind, i64::try_from(n)) {
                (Kind::Of(kind), Ok(n)) => Datum::new(kind, Cell::Int(n)),
                (Kind::Date, Ok(seconds)) => Datum::Date(seconds),
                (Kind::Numeric, _) => Datum::Decimal(n.into()),
                _ => Datum::Integer(n),
            },
        }
    }
}

/// These are the only constants of type JSON.
pub(crate) fn is_empty_json(text: &str) -> bool {
    matches!(text, "[]" | "{}")
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Kind::Of(Type::Time) => f.write_str("TIMESTAMPTZ"),
            Kind::Of(Type::TimeWithoutZone) => f.write_str("TIMESTAMP"),
            Kind::Of(Type::Char { .. }) => f.write_str("CHAR"),
            Kind::Of(kind) => kind.fmt(f),
            Kind::Float => f.write_str("DOUBLE PRECISION"),
            Kind::Interval => f.write_str("INTERVAL"),
            Kind::Json => f.write_str("JSON"),
            Kind::Date => f.write_str("DATE"),
            Kind::WholeNumeric | Kind::Numeric => f.write_str("NUMERIC"),
        }
    }
}
