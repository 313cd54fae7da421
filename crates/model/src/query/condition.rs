//! A condition on one table's rows, and its truth for one row. As in SQL, that may be unknown.

use crate::{Cell, ColumnId, Expression, Scalar, Value, row, sorting, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{cmp::Ordering, fmt, io};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// True if empty.
    And(Vec<Self>),
    /// False if empty.
    Or(Vec<Self>),
    Not(Box<Self>),
    Compare(ColumnId, Comparison, Value),
    /// The values are sorted and distinct: see [`Condition::among`].
    In(ColumnId, Vec<Value>),
    IsNull(ColumnId),
    /// In the pattern, `%` is any text, `_` is any one character, and `\` makes the next one literal.
    Like(ColumnId, String),
    /// Any other comparison. Summaries say nothing of it, so it prunes nothing.
    /// Undefined arithmetic is NULL in a query, and an error in a write: see [`Condition::strict_truth`].
    Formula(Expression, Comparison, Expression),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Comparison {
    Less,
    LessOrEqual,
    Equal,
    NotEqual,
    GreaterOrEqual,
    Greater,
}

impl Comparison {
    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        // A table, because a jump here would be mispredicted at every node of a proof.
        let [less, equal, greater] = [1, 2, 4];
        let holds_if: u8 = match self {
            Self::Less => less,
            Self::LessOrEqual => less | equal,
            Self::Equal => equal,
            Self::NotEqual => less | greater,
            Self::GreaterOrEqual => greater | equal,
            Self::Greater => greater,
        };
        holds_if >> (ordering as i8 + 1) & 1 == 1
    }
}

/// As SQL writes it.
impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Less => "<",
            Self::LessOrEqual => "<=",
            Self::Equal => "=",
            Self::NotEqual => "<>",
            Self::GreaterOrEqual => ">=",
            Self::Greater => ">",
        })
    }
}

impl Condition {
    pub const TRUE: Self = Self::And(Vec::new());

    pub fn equal(column: ColumnId, value: Value) -> Self {
        Self::Compare(column, Comparison::Equal, value)
    }

    pub fn among(column: ColumnId, mut values: Vec<Value>) -> Self {
        sorting::sort(&mut values);
        values.dedup();
        Self::In(column, values)
    }

    /// Whether the condition is true of `row`, as WHERE demands.
    #[inline]
    pub fn selects(&self, row: &[Cell]) -> bool {
        let is_true = |conjunct: &Self| match conjunct {
            // Nearly all that is tested compares integers, and is spared a call.
            Self::Compare(column, comparison, Value::Int(value)) if let Cell::Int(n) = row::cell(row, *column) => {
                comparison.holds(n.cmp(value))
            }
            _ => conjunct.truth(row) == Some(true),
        };
        self.conjuncts().iter().all(is_true)
    }

    /// The parts of the outermost AND, or else the whole.
    #[inline]
    pub(crate) fn conjuncts(&self) -> &[Self] {
        if let Self::And(parts) = self { parts } else { std::slice::from_ref(self) }
    }

    /// `None` is SQL's unknown.
    pub fn truth(&self, row: &[Cell]) -> Option<bool> {
        let known = |column: &ColumnId| Some(row::cell(row, *column)).filter(|cell| *cell != Cell::Null);
        match self {
            Self::And(parts) => decided_by(false, parts, row),
            Self::Or(parts) => decided_by(true, parts, row),
            Self::Not(inner) => inner.truth(row).map(|truth| !truth),
            Self::Compare(_, _, Value::Null) => None,
            Self::Compare(column, comparison, value) => Some(comparison.holds(known(column)?.cmp(&value.cell()))),
            Self::In(_, values) if values.is_empty() => Some(false),
            Self::In(column, values) => {
                let cell = known(column)?;
                let found = values.binary_search_by(|value| value.cell().cmp(&cell)).is_ok();
                (found || values[0] != Value::Null).then_some(found)
            }
            Self::IsNull(column) => Some(known(column).is_none()),
            Self::Like(column, pattern) => {
                Some(known(column)?.bytes().is_some_and(|text| crate::like::matches(pattern, text)))
            }
            Self::Formula(left, comparison, right) => match (left.evaluate(row).ok()?, right.evaluate(row).ok()?) {
                (Scalar::Null, _) | (_, Scalar::Null) => None,
                (left, right) => Some(comparison.holds(left.cmp(&right))),
            },
        }
    }

    /// Calls `visit` on each of the conditions that this one joins by AND.
    pub fn for_each_conjunct<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        match self {
            Self::And(parts) => parts.iter().for_each(|part| part.for_each_conjunct(visit)),
            other => visit(other),
        }
    }

    pub fn mentions(&self, column: ColumnId) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(|part| part.mentions(column)),
            Self::Not(inner) => inner.mentions(column),
            Self::Compare(own, ..) | Self::In(own, _) | Self::IsNull(own) | Self::Like(own, _) => *own == column,
            Self::Formula(left, _, right) => left.mentions(column) || right.mentions(column),
        }
    }

    /// Roughly how many comparisons it takes to judge one node.
    pub fn size(&self) -> usize {
        match self {
            Self::And(parts) | Self::Or(parts) => 1 + parts.iter().map(Self::size).sum::<usize>(),
            Self::Not(inner) => 1 + inner.size(),
            Self::Compare(..) | Self::IsNull(_) => 1,
            Self::In(_, values) => (values.len() + 2).ilog2() as usize,
            // What follows a `%` may be tried at every byte of the text.
            Self::Like(_, pattern) => {
                1 + pattern.len() / 4 + pattern.split_once('%').map_or(0, |(_, rest)| 4 * rest.len())
            }
            Self::Formula(left, _, right) => left.size() + right.size(),
        }
    }

    fn read(reader: &mut impl io::Read, depth: usize) -> io::Result<Self> {
        fn get<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let depth = wire::deeper(depth)?;
        let parts =
            |reader: &mut _| (0..get::<u32>(reader)?).map(|_| Self::read(reader, depth)).collect::<io::Result<_>>();
        Ok(match get::<u8>(reader)? {
            0 => Self::And(parts(reader)?),
            1 => Self::Or(parts(reader)?),
            2 => Self::Not(Self::read(reader, depth)?.into()),
            3 => Self::Compare(get(reader)?, get(reader)?, get(reader)?),
            4 => Self::among(get(reader)?, get(reader)?),
            5 => Self::IsNull(get(reader)?),
            6 => Self::Like(get(reader)?, get(reader)?),
            7 => Self::Formula(Expression::read(reader, depth)?, get(reader)?, Expression::read(reader, depth)?),
            _ => return Err(wire::invalid()),
        })
    }
}

/// One false part decides an AND, and one true part an OR.
fn decided_by(decisive: bool, parts: &[Condition], row: &[Cell]) -> Option<bool> {
    let mut truth = Some(!decisive);
    for part in parts {
        match part.truth(row) {
            Some(found) if found == decisive => return Some(decisive),
            Some(_) => {}
            None => truth = None,
        }
    }
    truth
}

/// The tags are written by hand, because explicit discriminants would make every node larger in memory.
impl BorshSerialize for Condition {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::And(parts) => (0u8, parts).serialize(writer),
            Self::Or(parts) => (1u8, parts).serialize(writer),
            Self::Not(inner) => (2u8, inner).serialize(writer),
            Self::Compare(column, comparison, value) => (3u8, column, comparison, value).serialize(writer),
            Self::In(column, values) => (4u8, column, values).serialize(writer),
            Self::IsNull(column) => (5u8, column).serialize(writer),
            Self::Like(column, pattern) => (6u8, column, pattern).serialize(writer),
            Self::Formula(left, comparison, right) => (7u8, left, comparison, right).serialize(writer),
        }
    }
}

impl BorshDeserialize for Condition {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(reader, 0)
    }
}
