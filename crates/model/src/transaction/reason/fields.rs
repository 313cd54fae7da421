//! The fields of a [`crate::Reason`]. Each is cut to a fixed size when it is made.
//!
//! They hold names and values, not positions in the catalogue, so a client needs only the receipt to explain it.

use crate::{Cell, ColumnId, Comparison, Datum, Decimal, Guard, Scalar, Table, Type, row, time};
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

const NAME_BYTES_MAX: usize = 128;
const COLUMNS_MAX: usize = 8;
/// Enough for the 40 characters that a message shows.
const TEXT_BYTES_MAX: usize = 160;
/// Enough for a hash or a key.
const BINARY_BYTES_MAX: usize = 32;

/// The name of a table, a column, an index or a constraint, as the catalogue has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Name(Box<str>);

/// A constraint, and the table that declares it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Constraint {
    pub table: Name,
    pub name: Name,
}

/// A value with its type. Text and bytes keep only their start, so text may end within a character.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Sample {
    Null = 0,
    Integer(i128) = 1,
    Boolean(bool) = 2,
    Time(i64) = 3,
    /// Text, an enumeration's label, or the text of a date, a UUID or a time with decimal places.
    Text(Vec<u8>) = 4,
    Bytes(Vec<u8>) = 5,
    Decimal {
        digits: i128,
        scale: u8,
    } = 6,
    /// Text or bytes that a receipt may not keep. `place` counts the texts before it in the transaction, if that has it.
    Withheld {
        place: Option<u32>,
        is_binary: bool,
    } = 88,
}

/// What a row holds in some of its columns. It shows as `id = 7 and kind = gift`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Columns(pub(super) Vec<(Name, Sample)>);

/// What the two sides of a comparison came to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Comparands {
    pub left: Sample,
    pub comparison: Comparison,
    pub right: Sample,
}

impl Comparands {
    /// Whether they are the sides of a [`Guard::of_count`].
    pub fn are_counts(&self) -> bool {
        let counts = i128::from(Guard::COUNT_MARK)..i128::from(Guard::COUNT_MARK + Guard::COUNT_MAX as i64);
        [&self.left, &self.right].iter().all(|side| matches!(side, Sample::Integer(n) if counts.contains(n)))
    }

    pub(super) fn as_guard_failure(&self) -> String {
        if self.are_counts() {
            "another write has taken an id that an INSERT returned, or changed how many rows a write touches, or the schema that an upsert went by".into()
        } else {
            format!("a guard failed: {self} is not true")
        }
    }
}

impl Name {
    pub fn new(name: &str) -> Self {
        Self(name[..name.floor_char_boundary(NAME_BYTES_MAX)].into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Constraint {
    pub fn new(table: &Table, name: &str) -> Self {
        Self { table: Name::new(&table.name), name: Name::new(name) }
    }
}

impl Sample {
    /// The value of an expression whose last `scale` digits are decimal places.
    pub fn scaled(scalar: Scalar, scale: u8) -> Self {
        match scalar {
            Scalar::Int(digits) if scale > 0 => Self::Decimal { digits, scale },
            _ => scalar.into(),
        }
    }

    pub(super) fn of_bytes(bytes: &[u8], is_binary: bool) -> Self {
        if is_binary { Self::Bytes(start(bytes, BINARY_BYTES_MAX)) } else { Self::Text(start(bytes, TEXT_BYTES_MAX)) }
    }

    fn new(kind: &Type, cell: Cell) -> Self {
        match (kind, cell) {
            (Type::Boolean, Cell::Int(n)) => Self::Boolean(n != 0),
            (Type::Numeric { scale, .. }, _) => Self::scaled(cell.into(), *scale),
            (Type::Date | Type::Uuid | Type::PreciseTime { .. }, _) if cell != Cell::Null => {
                Scalar::Bytes(Datum::new(kind, cell).to_string().as_bytes()).into()
            }
            (_, Cell::Int(seconds)) if kind.is_time() => Self::Time(seconds),
            (Type::Enum { labels, .. }, Cell::Int(n)) if kind.admits(cell) => {
                Scalar::Bytes(labels[n as usize].as_bytes()).into()
            }
            (Type::Bytes, Cell::Bytes(bytes)) => Self::of_bytes(bytes, true),
            _ => Scalar::from(cell).into(),
        }
    }
}

impl From<Scalar<'_>> for Sample {
    fn from(scalar: Scalar) -> Self {
        match scalar {
            Scalar::Null => Self::Null,
            Scalar::Int(n) => Self::Integer(n),
            Scalar::Bytes(bytes) => Self::of_bytes(bytes, false),
        }
    }
}

fn start(bytes: &[u8], most: usize) -> Vec<u8> {
    bytes[..bytes.len().min(most)].to_vec()
}

impl Columns {
    pub fn new(table: &Table, columns: &[ColumnId], row: &[Cell]) -> Self {
        let sample = |&id: &ColumnId| {
            let column = &table.columns[id.index()];
            (Name::new(&column.name), Sample::new(&column.kind, row::cell(row, id)))
        };
        Self(columns.iter().take(COLUMNS_MAX).map(sample).collect())
    }

    /// Each column's name, and as much of its value as was kept.
    pub fn texts(&self) -> impl Iterator<Item = (&str, String)> {
        self.0.iter().map(|(name, value)| match value {
            Sample::Text(bytes) => (name.as_str(), String::from_utf8_lossy(bytes).into()),
            _ => (name.as_str(), value.to_string()),
        })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Display for Constraint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Integer(n) => write!(f, "{n}"),
            Self::Boolean(truth) => write!(f, "{truth}"),
            Self::Time(seconds) => f.write_str(&time::format(*seconds)),
            &Self::Decimal { digits, scale } => Decimal { digits, scale }.fmt(f),
            Self::Text(bytes) => write!(f, "{:.40}", String::from_utf8_lossy(bytes)),
            Self::Bytes(bytes) => write!(f, "\\x{}", hex::encode(bytes)),
            Self::Withheld { .. } => f.write_str("(withheld)"),
        }
    }
}

impl fmt::Display for Columns {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let columns: Vec<_> = self.0.iter().map(|(name, value)| format!("{name} = {value}")).collect();
        f.write_str(&columns.join(" and "))
    }
}

impl fmt::Display for Comparands {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let quoted = |side: &Sample| if let Sample::Text(_) = side { format!("'{side}'") } else { side.to_string() };
        write!(f, "{} {} {}", quoted(&self.left), self.comparison, quoted(&self.right))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, Reason, wire};

    #[test]
    fn the_largest_reason_is_within_the_limit() {
        let long = "€".repeat(5000);
        let mut table = Table::new(&long);
        let text = Column::required(&long, Type::Text { chars_max: None });
        let columns: Vec<_> = (0..Table::COLUMNS_MAX).map(|_| table.add_column(text.clone())).collect();
        let row = vec![Cell::Bytes(long.as_bytes()); table.columns.len()];
        let side = Sample::from(Scalar::Bytes(long.as_bytes()));
        let reason = Reason::GroupViolation {
            rule: Constraint::new(&table, &long),
            group: Columns::new(&table, &columns, &row),
            found: Box::new(Comparands { left: side.clone(), comparison: Comparison::Less, right: side }),
        };
        assert!(wire::encode(&reason).len() <= Reason::BYTES_MAX);
        assert!(reason.to_string().contains(&format!(" = {} and ", "€".repeat(40))));
    }
}
