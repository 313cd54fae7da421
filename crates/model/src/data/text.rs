//! Functions of one text, for queries and for constraints. They mean what they do in PostgreSQL under the C collation,
//! where only ASCII letters have a case.

use crate::{Cell, ColumnId, Type, Value, regex};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum TextFunction {
    Length = 0,
    OctetLength = 1,
    Lower = 2,
    Upper = 3,
    Trim = 4,
    TrimStart = 5,
    TrimEnd = 6,
    /// Pads a CHAR to its length, for the functions that see its padding.
    Pad(u16) = 7,
    Matches {
        pattern: String,
        ignores_case: bool,
    } = 8,
}

/// A function's value for each row. A CHECK reads the `n`th of these as the column [`Derived::id`] of `n`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Derived {
    pub function: TextFunction,
    /// A declared column, or an earlier derived one.
    pub argument: ColumnId,
}

impl TextFunction {
    /// Those that SQL calls by name.
    pub const NAMED: [(&str, Self); 9] = [
        ("length", Self::Length),
        ("char_length", Self::Length),
        ("character_length", Self::Length),
        ("octet_length", Self::OctetLength),
        ("lower", Self::Lower),
        ("upper", Self::Upper),
        ("btrim", Self::Trim),
        ("ltrim", Self::TrimStart),
        ("rtrim", Self::TrimEnd),
    ];

    pub fn result(&self) -> Type {
        match self {
            Self::Length | Self::OctetLength => Type::Integer32,
            Self::Matches { .. } => Type::Boolean,
            _ => Type::Text { chars_max: None },
        }
    }

    /// It is NULL for anything but text.
    #[inline(never)]
    pub fn apply(&self, cell: Cell) -> Value {
        let Some(text) = cell.bytes().and_then(|bytes| str::from_utf8(bytes).ok()) else { return Value::Null };
        match self {
            Self::Length => Value::Int(text.chars().count() as i64),
            Self::OctetLength => Value::Int(text.len() as i64),
            Self::Lower => Value::Bytes(text.as_bytes().to_ascii_lowercase()),
            Self::Upper => Value::Bytes(text.as_bytes().to_ascii_uppercase()),
            Self::Trim => text.trim_matches(' ').into(),
            Self::TrimStart => text.trim_start_matches(' ').into(),
            Self::TrimEnd => text.trim_end_matches(' ').into(),
            Self::Pad(length) => Value::Bytes(
                [text, &" ".repeat(usize::from(*length).saturating_sub(text.chars().count()))].concat().into(),
            ),
            Self::Matches { pattern, ignores_case } => {
                regex::matches(pattern, *ignores_case, text).map_or(Value::Null, |found| Value::Int(found.into()))
            }
        }
    }
}

impl Derived {
    pub const PER_CHECK_MAX: usize = 32;

    /// `n` must be below [`Self::PER_CHECK_MAX`].
    pub fn id(n: usize) -> ColumnId {
        ColumnId(ColumnId::NOW.0 + 1 + n as u8)
    }
}
