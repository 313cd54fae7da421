//! Functions of one text, for queries and for constraints. They mean what they do in PostgreSQL in the locale that their
//! [`Alphabet`] stands for.

use crate::{Alphabet, Case, Cell, ColumnId, Folding, Type, Value, regex};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum TextFunction {
    Length = 0,
    OctetLength = 1,
    AsciiLower = 2,
    AsciiUpper = 3,
    Trim = 4,
    TrimStart = 5,
    TrimEnd = 6,
    /// Pads a CHAR to its length, for the functions that see its padding.
    Pad(u16) = 7,
    AsciiMatches {
        pattern: String,
        ignores_case: bool,
    } = 8,
    Lower = 88,
    Upper = 89,
    Matches {
        pattern: String,
        ignores_case: bool,
    } = 90,
}

/// A function's value for each row. A CHECK reads the `n`th of these as the column [`Derived::id`] of `n`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Derived {
    pub function: TextFunction,
    /// A declared column, or an earlier derived one.
    pub argument: ColumnId,
}

impl From<Folding> for TextFunction {
    fn from(Folding(case, alphabet): Folding) -> Self {
        if case == Case::Lower { Self::Lower } else { Self::Upper }.within(alphabet)
    }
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

    /// The same function for the letters of `alphabet`. This one is for those of Unicode.
    #[must_use]
    pub fn within(self, alphabet: Alphabet) -> Self {
        match self {
            _ if alphabet == Alphabet::Unicode => self,
            Self::Lower => Self::AsciiLower,
            Self::Upper => Self::AsciiUpper,
            Self::Matches { pattern, ignores_case } => Self::AsciiMatches { pattern, ignores_case },
            _ => self,
        }
    }

    /// `None` if the function does not depend on one.
    pub fn alphabet(&self) -> Option<Alphabet> {
        match self {
            Self::AsciiLower | Self::AsciiUpper | Self::AsciiMatches { .. } => Some(Alphabet::Ascii),
            Self::Lower | Self::Upper | Self::Matches { .. } => Some(Alphabet::Unicode),
            _ => None,
        }
    }

    /// Present for `lower` and `upper`.
    pub fn folding(&self) -> Option<Folding> {
        match self {
            Self::AsciiLower | Self::Lower => Some(Folding(Case::Lower, self.alphabet()?)),
            Self::AsciiUpper | Self::Upper => Some(Folding(Case::Upper, self.alphabet()?)),
            _ => None,
        }
    }

    /// The regular expression that the function matches, and its alphabet.
    pub fn pattern(&self) -> Option<(&str, Alphabet)> {
        let (Self::AsciiMatches { pattern, .. } | Self::Matches { pattern, .. }) = self else { return None };
        Some((pattern, self.alphabet()?))
    }

    pub fn result(&self) -> Type {
        match self {
            Self::Length | Self::OctetLength => Type::Integer32,
            Self::AsciiMatches { .. } | Self::Matches { .. } => Type::Boolean,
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
            Self::Lower => Value::Bytes(Folding(Case::Lower, Alphabet::Unicode).text(text).into()),
            Self::Upper => Value::Bytes(Folding(Case::Upper, Alphabet::Unicode).text(text).into()),
            Self::AsciiLower => Value::Bytes(text.as_bytes().to_ascii_lowercase()),
            Self::AsciiUpper => Value::Bytes(text.as_bytes().to_ascii_uppercase()),
            Self::Trim => text.trim_matches(' ').into(),
            Self::TrimStart => text.trim_start_matches(' ').into(),
            Self::TrimEnd => text.trim_end_matches(' ').into(),
            Self::Pad(length) => Value::Bytes(
                [text, &" ".repeat(usize::from(*length).saturating_sub(text.chars().count()))].concat().into(),
            ),
            Self::AsciiMatches { pattern, ignores_case } | Self::Matches { pattern, ignores_case } => {
                let found = self.alphabet().and_then(|alphabet| regex::matches(pattern, *ignores_case, alphabet, text));
                found.map_or(Value::Null, |found| Value::Int(found.into()))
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
