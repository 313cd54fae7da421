//! Arithmetic on one row, for SET, CHECK and conditions that compare more than a column with a constant.

use crate::{Cell, ColumnId, Function, Period, Value, row, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, ops::RangeInclusive};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expression {
    Column(ColumnId),
    Value(Value),
    /// On 128 bits, for NUMERIC and for the conditions of queries.
    Arithmetic(Operator, Box<Self>, Box<Self>),
    /// The first second of the period that a time falls in.
    StartOf(Period, Box<Self>),
    /// Arithmetic on one of SQL's integer types, which overflows if its result is outside that type.
    Bounded(Width, Operator, Box<Self>, Box<Self>),
    /// It can be decoded only as a value of a `SET`, and needs [`crate::Rules::has_conditional_writes`].
    Call(Function, Box<[Self]>),
}

/// That of SMALLINT, INTEGER or BIGINT.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Width {
    Bits16,
    Bits32,
    Bits64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
    /// Rounds towards zero.
    Divide,
    Remainder,
}

/// What an expression comes to. It is wider than a column, so that `a + b > c` is judged exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scalar<'a> {
    Null,
    Int(i128),
    Bytes(&'a [u8]),
}

/// Why an expression has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Undefined {
    #[error("the arithmetic overflows")]
    Overflow,
    #[error("the arithmetic divides by zero")]
    DivisionByZero,
    /// SQL is checked for types, so only an expression that was made by hand can end in this.
    #[error("the arithmetic is on something that is not a number")]
    WrongType,
}

impl Expression {
    pub fn evaluate<'a>(&'a self, row: &[Cell<'a>]) -> Result<Scalar<'a>, Undefined> {
        self.evaluate_with(&|column| row::cell(row, column).into())
    }

    pub(crate) fn evaluate_with<'a>(
        &'a self,
        columns: &impl Fn(ColumnId) -> Scalar<'a>,
    ) -> Result<Scalar<'a>, Undefined> {
        match self {
            Self::Call(function, parts) => function.apply(parts.len(), &|n| parts[n].evaluate_with(columns)),
            Self::Column(column) => Ok(columns(*column)),
            Self::Value(value) => Ok(value.cell().into()),
            Self::Arithmetic(operator, left, right) => {
                operator.apply(left.evaluate_with(columns)?, right.evaluate_with(columns)?)
            }
            Self::Bounded(width, operator, left, right) => {
                match operator.apply(left.evaluate_with(columns)?, right.evaluate_with(columns)?)? {
                    Scalar::Int(n) if !width.range().contains(&n) => Err(Undefined::Overflow),
                    result => Ok(result),
                }
            }
            Self::StartOf(period, time) => match time.evaluate_with(columns)?.cell()? {
                Cell::Null => Ok(Scalar::Null),
                Cell::Int(seconds) => Ok(Scalar::Int(period.start(seconds).into())),
                Cell::Bytes(_) => Err(Undefined::WrongType),
            },
        }
    }

    pub fn mentions(&self, column: ColumnId) -> bool {
        self.has(&|part| matches!(part, Self::Column(own) if *own == column))
    }

    pub fn has_call(&self) -> bool {
        self.has(&|part| matches!(part, Self::Call(..)))
    }

    fn has(&self, test: &dyn Fn(&Self) -> bool) -> bool {
        test(self)
            || match self {
                Self::Column(_) | Self::Value(_) => false,
                Self::Arithmetic(_, left, right) | Self::Bounded(.., left, right) => left.has(test) || right.has(test),
                Self::StartOf(_, time) => time.has(test),
                Self::Call(_, parts) => parts.iter().any(|part| part.has(test)),
            }
    }

    /// Puts `value` wherever it reads `column`.
    pub fn substitute(&mut self, column: ColumnId, value: &Value) {
        match self {
            Self::Column(own) if *own == column => *self = Self::Value(value.clone()),
            Self::Column(_) | Self::Value(_) => {}
            Self::Arithmetic(_, left, right) | Self::Bounded(.., left, right) => {
                [left, right].into_iter().for_each(|side| side.substitute(column, value));
            }
            Self::StartOf(_, time) => time.substitute(column, value),
            Self::Call(_, parts) => parts.iter_mut().for_each(|part| part.substitute(column, value)),
        }
    }

    /// How many of the result's digits are decimal places, if each column has as many as `of_column` says. It only serves to
    /// show an expression and its value, since evaluation is on the digits alone.
    pub fn scale(&self, of_column: &impl Fn(ColumnId) -> u8) -> u8 {
        match self {
            Self::Column(column) => of_column(*column),
            Self::Arithmetic(Operator::Add | Operator::Subtract, left, right) => {
                left.scale(of_column).max(right.scale(of_column))
            }
            Self::Arithmetic(Operator::Multiply, left, right) => {
                left.scale(of_column).saturating_add(right.scale(of_column))
            }
            _ => 0,
        }
    }

    /// How much work it is to evaluate.
    pub fn size(&self) -> usize {
        match self {
            Self::Column(_) | Self::Value(_) => 1,
            Self::Arithmetic(_, left, right) | Self::Bounded(.., left, right) => 1 + left.size() + right.size(),
            Self::StartOf(_, time) => 4 + time.size(),
            Self::Call(_, parts) => 1 + parts.iter().map(Self::size).sum::<usize>(),
        }
    }

    pub(crate) fn read(reader: &mut impl io::Read, depth: usize) -> io::Result<Self> {
        Self::read_in::<false>(reader, depth)
    }

    /// Reads the list of a `SET`.
    pub(crate) fn read_set(reader: &mut impl io::Read) -> io::Result<Vec<(ColumnId, Self)>> {
        let count = u32::deserialize_reader(reader)?;
        (0..count).map(|_| Ok((ColumnId::deserialize_reader(reader)?, Self::read_in::<true>(reader, 0)?))).collect()
    }

    fn read_in<const IS_SET: bool>(reader: &mut impl io::Read, depth: usize) -> io::Result<Self> {
        let depth = wire::deeper(depth)?;
        let part = |reader: &mut _| Self::read_in::<IS_SET>(reader, depth);
        Ok(match u8::deserialize_reader(reader)? {
            0 => Self::Column(ColumnId::deserialize_reader(reader)?),
            1 => Self::Value(Value::deserialize_reader(reader)?),
            2 => Self::Arithmetic(Operator::deserialize_reader(reader)?, part(reader)?.into(), part(reader)?.into()),
            3 => Self::StartOf(Period::deserialize_reader(reader)?, part(reader)?.into()),
            4 => Self::Bounded(
                Width::deserialize_reader(reader)?,
                Operator::deserialize_reader(reader)?,
                part(reader)?.into(),
                part(reader)?.into(),
            ),
            168 if IS_SET => {
                let (function, count) = <(Function, u32)>::deserialize_reader(reader)?;
                Self::Call(function, (0..count).map(|_| part(reader)).collect::<io::Result<_>>()?)
            }
            _ => return Err(wire::invalid()),
        })
    }
}

/// The tags are written by hand, because explicit discriminants would make every node larger in memory.
impl BorshSerialize for Expression {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Column(column) => (0u8, column).serialize(writer),
            Self::Value(value) => (1u8, value).serialize(writer),
            Self::Arithmetic(operator, left, right) => (2u8, operator, left, right).serialize(writer),
            Self::StartOf(period, time) => (3u8, period, time).serialize(writer),
            Self::Bounded(width, operator, left, right) => (4u8, width, operator, left, right).serialize(writer),
            Self::Call(function, parts) => (168u8, function, parts).serialize(writer),
        }
    }
}

impl BorshDeserialize for Expression {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(reader, 0)
    }
}

impl Width {
    pub const ALL: [Self; 3] = [Self::Bits16, Self::Bits32, Self::Bits64];

    pub fn range(self) -> RangeInclusive<i128> {
        match self {
            Self::Bits16 => i16::MIN.into()..=i16::MAX.into(),
            Self::Bits32 => i32::MIN.into()..=i32::MAX.into(),
            Self::Bits64 => i64::MIN.into()..=i64::MAX.into(),
        }
    }
}

impl Operator {
    pub fn apply<'a>(self, left: Scalar<'a>, right: Scalar<'a>) -> Result<Scalar<'a>, Undefined> {
        let (left, right) = match (left, right) {
            (Scalar::Null, _) | (_, Scalar::Null) => return Ok(Scalar::Null),
            (Scalar::Int(left), Scalar::Int(right)) => (left, right),
            _ => return Err(Undefined::WrongType),
        };
        let result = match self {
            Self::Add => left.checked_add(right),
            Self::Subtract => left.checked_sub(right),
            Self::Multiply => left.checked_mul(right),
            Self::Divide | Self::Remainder if right == 0 => return Err(Undefined::DivisionByZero),
            Self::Divide => left.checked_div(right),
            Self::Remainder => left.checked_rem(right),
        };
        result.map(Scalar::Int).ok_or(Undefined::Overflow)
    }
}

impl<'a> Scalar<'a> {
    /// Narrows it to what a column can hold.
    pub fn cell(self) -> Result<Cell<'a>, Undefined> {
        match self {
            Self::Null => Ok(Cell::Null),
            Self::Int(n) => n.try_into().map(Cell::Int).map_err(|_| Undefined::Overflow),
            Self::Bytes(bytes) => Ok(Cell::Bytes(bytes)),
        }
    }
}

impl<'a> From<Cell<'a>> for Scalar<'a> {
    fn from(cell: Cell<'a>) -> Self {
        match cell {
            Cell::Null => Self::Null,
            Cell::Int(n) => Self::Int(n.into()),
            Cell::Bytes(bytes) => Self::Bytes(bytes),
        }
    }
}
