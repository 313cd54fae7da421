//! What a column can hold. Below the schema there are only integers, bytes and NULL.

use crate::{Decimal, Period, Uuid, time, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, ops::RangeInclusive, sync::Arc};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Type {
    /// BIGINT.
    Integer = 0,
    /// Held as 0 or 1.
    Boolean = 1,
    /// TIMESTAMPTZ(0), and every TIMESTAMPTZ that was declared under version 1 of the rules. Held as unix seconds.
    Time = 2,
    /// Held as the label's position, so labels sort as they were declared.
    Enum {
        name: String,
        /// Shared, since every expression of this type holds them.
        labels: Arc<[String]>,
    } = 3,
    /// UTF-8 without NUL, sorted by its bytes. PostgreSQL's clients would take a NUL for the end of the text.
    Text {
        chars_max: Option<u32>,
    } = 4,
    Bytes = 5,
    /// INTEGER. It is stored as BIGINT is, but its range and its arithmetic are PostgreSQL's for 32 bits.
    Integer32 = 6,
    /// SMALLINT.
    Integer16 = 7,
    /// TIMESTAMP(0). It is stored as TIMESTAMPTZ(0) is, but an offset in its text is ignored.
    TimeWithoutZone = 8,
    /// Held as its digits without the point, so they must also fit in 64 bits.
    Numeric {
        precision: u8,
        scale: u8,
    } = 9,
    /// Held as the first second of the day, so that it compares with times.
    Date = 10,
    /// Held as 16 bytes.
    Uuid = 11,
    /// CHAR(n). Held without the spaces that pad it, since comparisons ignore those.
    Char {
        length: u32,
    } = 12,
    /// A TIMESTAMPTZ or a TIMESTAMP with 1 to 6 decimal places. Held as the digits of its unix seconds, without the point.
    PreciseTime {
        precision: u8,
        has_zone: bool,
    } = 13,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    #[default]
    Null,
    Int(i64),
    Bytes(Vec<u8>),
}

/// A borrowed [`Value`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cell<'a> {
    Null,
    Int(i64),
    Bytes(&'a [u8]),
}

impl Type {
    /// PostgreSQL's limit on the length of a VARCHAR.
    pub const CHARS_MAX: u32 = 10 << 20;
    /// The most digits that always fit in a [`Decimal`].
    pub const PRECISION_MAX: u8 = 38;
    /// The most decimal places of a column. With more, 1 would not fit in 64 bits.
    pub const SCALE_MAX: u8 = 18;

    /// Whether a foreign key can lead from a column of this type to one of type `parent`.
    pub fn can_refer_to(&self, parent: &Self) -> bool {
        let both = |test: fn(&Self) -> bool| test(self) && test(parent);
        self == parent
            || self.scale() == parent.scale() && (both(Self::is_time) || both(Self::is_number))
            || both(|kind| matches!(kind, Self::Char { .. }))
            || both(|kind| matches!(kind, Self::Text { .. }))
    }

    #[inline]
    pub fn holds_bytes(&self) -> bool {
        matches!(self, Self::Text { .. } | Self::Bytes | Self::Uuid | Self::Char { .. })
    }

    /// `None` unless it is one of the integer types.
    pub fn integer_range(&self) -> Option<RangeInclusive<i64>> {
        match self {
            Self::Integer => Some(i64::MIN..=i64::MAX),
            Self::Integer32 => Some(i32::MIN.into()..=i32::MAX.into()),
            Self::Integer16 => Some(i16::MIN.into()..=i16::MAX.into()),
            _ => None,
        }
    }

    pub fn is_integer(&self) -> bool {
        self.integer_range().is_some()
    }

    /// A CHAR counts.
    pub fn is_text(&self) -> bool {
        matches!(self, Self::Text { .. } | Self::Char { .. })
    }

    pub fn is_number(&self) -> bool {
        self.is_integer() || matches!(self, Self::Numeric { .. })
    }

    /// Dates count.
    pub fn is_time(&self) -> bool {
        matches!(self, Self::Time | Self::TimeWithoutZone | Self::PreciseTime { .. } | Self::Date)
    }

    /// Whether it needs [`crate::Rules::has_extended_types`].
    pub fn is_extended(&self) -> bool {
        matches!(self, Self::Numeric { .. } | Self::Date | Self::Uuid | Self::Char { .. } | Self::PreciseTime { .. })
    }

    /// Whether SQL can declare a column with this length, precision and scale.
    pub fn is_within_bounds(&self) -> bool {
        match *self {
            Self::Numeric { precision, scale } => {
                (1..=Self::PRECISION_MAX).contains(&precision) && scale <= Self::SCALE_MAX
            }
            Self::Char { length } => (1..=crate::row::BYTES_MAX as u32).contains(&length),
            Self::PreciseTime { precision, .. } => (1..=time::PRECISION_MAX).contains(&precision),
            _ => true,
        }
    }

    /// How many of the digits that a cell holds are decimal places.
    pub fn scale(&self) -> u8 {
        match self {
            Self::Numeric { scale, .. } | Self::PreciseTime { precision: scale, .. } => *scale,
            _ => 0,
        }
    }

    /// The cell that holds a number, or unix seconds. `None` if it is out of range.
    ///
    /// A NUMERIC and a time are rounded as PostgreSQL rounds them. An integer with decimal places is refused.
    pub fn fit(&self, number: Decimal) -> Option<Value> {
        let digits = match self {
            Self::Numeric { scale, .. } => number.rounded(*scale as i8).ok()?.digits,
            Self::Date => Period::Day.start(time::checked(number.floor())?).into(),
            _ if self.is_time() => time::rounded(number, self.scale())?.digits,
            _ => number.whole()?,
        };
        digits.try_into().ok().filter(|n| self.admits(Cell::Int(*n))).map(Value::Int)
    }

    /// Whether a column of this type may hold `cell`. NULL belongs to every type.
    pub fn admits(&self, cell: Cell) -> bool {
        match (self, cell) {
            (_, Cell::Null) | (Self::Integer, Cell::Int(_)) | (Self::Bytes, Cell::Bytes(_)) => true,
            (Self::Boolean, Cell::Int(n)) => n == 0 || n == 1,
            (Self::Integer32, Cell::Int(n)) => i32::try_from(n).is_ok(),
            (Self::Integer16, Cell::Int(n)) => i16::try_from(n).is_ok(),
            (Self::Time | Self::TimeWithoutZone, Cell::Int(seconds)) => time::SECONDS.contains(&seconds),
            (Self::Numeric { precision, .. }, Cell::Int(n)) => {
                n.unsigned_abs() < 10u64.saturating_pow((*precision).into())
            }
            (Self::Date, Cell::Int(seconds)) => time::SECONDS.contains(&seconds) && seconds % time::DAY == 0,
            (Self::PreciseTime { precision, .. }, Cell::Int(n)) => {
                time::SECONDS.contains(&n.div_euclid(10i64.saturating_pow((*precision).into())))
            }
            (Self::Uuid, Cell::Bytes(bytes)) => bytes.len() == size_of::<Uuid>(),
            (Self::Char { length }, Cell::Bytes(bytes)) => {
                !bytes.ends_with(b" ") && Self::Text { chars_max: Some(*length) }.admits(cell)
            }
            (Self::Enum { labels, .. }, Cell::Int(n)) => (0..labels.len() as i64).contains(&n),
            (Self::Text { chars_max }, Cell::Bytes(bytes)) => {
                !bytes.contains(&0)
                    && str::from_utf8(bytes)
                        .is_ok_and(|text| chars_max.is_none_or(|max| text.chars().count() <= max as usize))
            }
            _ => false,
        }
    }

    /// Like [`Self::parse_literal`], but for text that may hold anything. The error says how to write a value.
    pub fn parse(&self, text: &str) -> Result<Value, String> {
        if text.contains('\0') {
            return Err("this holds a NUL byte, which no text may: remove it".into());
        }
        self.parse_literal(text).ok_or_else(|| format!("{text:?} is not a {self}: write {}", self.spelling()))
    }

    /// Reads the text between SQL's quotes. PostgreSQL reads the same value from whatever this accepts.
    pub fn parse_literal(&self, text: &str) -> Option<Value> {
        let word = text.trim_ascii();
        let among = |words: [&str; 6]| words.iter().any(|known| known.eq_ignore_ascii_case(word));
        let written = || time::WrittenTime::parse(word);
        match self {
            Self::Integer | Self::Integer32 | Self::Integer16 => {
                word.parse().ok().filter(|n| self.admits(Cell::Int(*n))).map(Value::Int)
            }
            Self::Boolean if among(["true", "t", "yes", "y", "on", "1"]) => Some(Value::Int(1)),
            Self::Boolean => among(["false", "f", "no", "n", "off", "0"]).then_some(Value::Int(0)),
            Self::Time | Self::PreciseTime { has_zone: true, .. } => self.fit(written()?.in_utc()),
            Self::TimeWithoutZone | Self::PreciseTime { .. } => self.fit(written()?.without_zone()),
            Self::Date => self.fit(i128::from(written()?.date()).into()),
            Self::Numeric { .. } => self.fit(Decimal::parse(word)?),
            Self::Uuid => Uuid::parse(text).map(|uuid| Value::Bytes(uuid.0.into())),
            Self::Char { .. } => Some(text.trim_end_matches(' ').into()),
            Self::Enum { labels, .. } => labels.iter().position(|label| label == text).map(|n| Value::Int(n as i64)),
            Self::Text { .. } => Some(text.into()),
            // Without `\x`, PostgreSQL takes the characters themselves for the bytes, which is seldom what was meant.
            Self::Bytes if text.is_empty() => Some(text.into()),
            Self::Bytes => hex::decode(text.strip_prefix("\\x")?).ok().map(Value::Bytes),
        }
    }

    /// How to write a value of this type.
    pub fn spelling(&self) -> String {
        match self {
            Self::Integer => "a whole number that fits in 64 bits".into(),
            Self::Integer32 => "a whole number that fits in 32 bits".into(),
            Self::Integer16 => "a whole number that fits in 16 bits".into(),
            Self::Boolean => "true or false".into(),
            Self::Time | Self::TimeWithoutZone | Self::PreciseTime { .. } => {
                "a time, as 2026-03-01, 2026-03-01T12:00:00Z or an unquoted unix time".into()
            }
            Self::Date => "a date, as 2026-03-01".into(),
            Self::Numeric { precision, scale } => {
                let digits = (10i128.saturating_pow((*precision).into()) - 1).min(i64::MAX.into());
                format!("a number from -{0} to {0}", Decimal { digits, scale: *scale })
            }
            Self::Uuid => "32 hex digits, as 123e4567-e89b-12d3-a456-426614174000".into(),
            Self::Enum { labels, .. } => format!("one of {}", labels.join(", ")),
            Self::Text { .. } | Self::Char { .. } => "UTF-8".into(),
            Self::Bytes => "hex digits, as \\x01ff".into(),
        }
    }
}

impl std::fmt::Display for Type {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Integer => f.write_str("BIGINT"),
            Self::Integer32 => f.write_str("INTEGER"),
            Self::Integer16 => f.write_str("SMALLINT"),
            Self::TimeWithoutZone => f.write_str("TIMESTAMP(0)"),
            Self::Boolean => f.write_str("BOOLEAN"),
            Self::Time => f.write_str("TIMESTAMPTZ(0)"),
            Self::Enum { name, .. } => f.write_str(name),
            Self::Text { chars_max: None } => f.write_str("TEXT"),
            Self::Text { chars_max: Some(max) } => write!(f, "VARCHAR({max})"),
            Self::Bytes => f.write_str("BYTEA"),
            Self::Numeric { precision, scale } => write!(f, "NUMERIC({precision}, {scale})"),
            Self::Date => f.write_str("DATE"),
            Self::Uuid => f.write_str("UUID"),
            Self::Char { length } => write!(f, "CHAR({length})"),
            Self::PreciseTime { precision, has_zone } => {
                f.write_str(if *has_zone { "TIMESTAMPTZ" } else { "TIMESTAMP" })?;
                if *precision < time::PRECISION_MAX { write!(f, "({precision})") } else { Ok(()) }
            }
        }
    }
}

impl Value {
    #[inline]
    pub fn cell(&self) -> Cell<'_> {
        match self {
            Self::Null => Cell::Null,
            Self::Int(n) => Cell::Int(*n),
            Self::Bytes(bytes) => Cell::Bytes(bytes),
        }
    }
}

impl<'a> Cell<'a> {
    #[inline]
    pub fn to_value(self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Int(n) => Value::Int(n),
            Self::Bytes(bytes) => Value::Bytes(bytes.to_vec()),
        }
    }

    #[inline]
    pub fn int(self) -> Option<i64> {
        if let Self::Int(n) = self { Some(n) } else { None }
    }

    #[inline]
    pub fn bytes(self) -> Option<&'a [u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }
}

impl From<i64> for Value {
    fn from(n: i64) -> Self {
        Self::Int(n)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Bytes(text.into())
    }
}

/// Values are most of a block, so an integer takes only the bytes that it needs:
/// tags 0 to 8 give that length, and the zigzag bytes follow, lowest first.
const NULL_TAG: u8 = 9;
const BYTES_TAG: u8 = 10;

impl BorshSerialize for Value {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Null => NULL_TAG.serialize(writer),
            Self::Bytes(bytes) => (BYTES_TAG, bytes).serialize(writer),
            Self::Int(n) => {
                let zigzag = ((n << 1) ^ (n >> 63)) as u64;
                let length = 8 - zigzag.leading_zeros() as usize / 8;
                (length as u8).serialize(writer)?;
                writer.write_all(&zigzag.to_le_bytes()[..length])
            }
        }
    }
}

impl BorshDeserialize for Value {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            NULL_TAG => Ok(Self::Null),
            BYTES_TAG => Vec::deserialize_reader(reader).map(Self::Bytes),
            length @ 0..=8 => {
                let (mut bytes, length) = ([0; 8], usize::from(length));
                reader.read_exact(&mut bytes[..length])?;
                if bytes[..length].last() == Some(&0) {
                    return Err(wire::invalid());
                }
                let zigzag = u64::from_le_bytes(bytes);
                Ok(Self::Int((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))
            }
            _ => Err(wire::invalid()),
        }
    }
}
