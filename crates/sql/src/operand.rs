//! The values that the client computes with.

use std::cmp::Ordering;

use troth_model::{Decimal, Operator, Scalar, Undefined, Value};

use crate::Interval;
use crate::builtin::Computed;

/// Numbers are equal if their values are, so `2 == 2.0`.
#[derive(Clone, Debug)]
pub enum Operand {
    Null,
    /// Also a NUMERIC without decimal places, and a time, a boolean or a label as a column holds it.
    Int(i128),
    /// A NUMERIC or unix seconds. Its scale is never zero.
    Decimal(Decimal),
    Bytes(Vec<u8>),
    /// It is finite.
    Float(f64),
    Interval(Interval),
}

impl Operand {
    pub fn is_null(&self) -> bool {
        matches!(self, Operand::Null)
    }

    /// `None` is SQL's unknown.
    pub(crate) fn truth(&self) -> Option<bool> {
        if let Operand::Int(n) = self { Some(*n != 0) } else { None }
    }

    /// As a column would hold it, if one could.
    pub(crate) fn to_value(&self) -> Option<Value> {
        match self {
            Operand::Null => Some(Value::Null),
            Operand::Bytes(bytes) => Some(Value::Bytes(bytes.clone())),
            number => number.whole()?.try_into().ok().map(Value::Int),
        }
    }

    pub(crate) fn whole(&self) -> Option<i128> {
        match self {
            Operand::Int(n) => Some(*n),
            other => other.decimal()?.whole(),
        }
    }

    pub(crate) fn decimal(&self) -> Option<Decimal> {
        match *self {
            Operand::Int(n) => Some(n.into()),
            Operand::Decimal(number) => Some(number),
            _ => None,
        }
    }

    /// How many decimal places it is shown with.
    pub fn scale(&self) -> u8 {
        if let Operand::Decimal(number) = self { number.scale } else { 0 }
    }

    /// What tells equal values apart, such as 1.0 and 1.00, or a day and 24 hours.
    pub fn spelling(&self) -> (i32, i32) {
        match self {
            Operand::Interval(interval) => (interval.months, interval.days),
            Operand::Float(number) => (0, (*number == 0.0 && number.is_sign_negative()).into()),
            _ => (0, self.scale().into()),
        }
    }

    /// Whether one can stand for the other in any computation.
    pub(crate) fn is_same_as(&self, other: &Operand) -> bool {
        self == other && self.spelling() == other.spelling()
    }

    /// Of two equal values, the one that stands for both, which for numbers has more decimal places. To keep the first
    /// would let a server choose, since it chooses the order in which rows arrive.
    #[must_use]
    pub fn or_longer(self, other: Operand) -> Operand {
        let rank = |operand: &Operand| (operand.spelling() != (0, 0), operand.spelling());
        if rank(&other) > rank(&self) { other } else { self }
    }

    /// Roughly the memory that `operands` take.
    pub fn bytes_of<'a>(operands: impl IntoIterator<Item = &'a Operand>) -> usize {
        let text = |operand: &Operand| if let Operand::Bytes(bytes) = operand { bytes.len() } else { 0 };
        operands.into_iter().map(|operand| size_of::<Operand>() + text(operand)).sum()
    }

    /// The number that has this integer's digits, the last `scale` of them being decimal places.
    #[must_use]
    pub fn scaled(self, scale: u8) -> Operand {
        if let Operand::Int(digits) = self { Decimal { digits, scale }.into() } else { self }
    }

    /// Multiplies a number by `10^places`. NULL stays as it is.
    pub(crate) fn shifted(&self, places: u8) -> Option<Operand> {
        self.decimal().map_or(Some(self.clone()), |number| number.shifted(places).map(Operand::from))
    }

    /// Arithmetic on integers, in which division drops the remainder. A time with decimal places keeps them.
    pub(crate) fn apply(&self, operator: Operator, right: &Operand) -> Result<Operand, Undefined> {
        let (Operand::Int(left), Operand::Int(right)) = (self, right) else {
            return self.apply_numeric(operator, right);
        };
        match operator.apply(Scalar::Int(*left), Scalar::Int(*right))? {
            Scalar::Int(n) => Ok(Operand::Int(n)),
            _ => Err(Undefined::WrongType),
        }
    }

    /// Arithmetic on NUMERICs.
    pub fn apply_numeric(&self, operator: Operator, right: &Operand) -> Result<Operand, Undefined> {
        let both = self.decimal().zip(right.decimal());
        both.map_or(Ok(Operand::Null), |(left, right)| left.apply(operator, right).map(Operand::from))
    }
}

/// The values of a function's arguments, whose types the binder has checked.
impl Operand {
    pub(crate) fn bytes(&self) -> Computed<&[u8]> {
        if let Operand::Bytes(bytes) = self { Ok(bytes) } else { Err(Undefined::WrongType.into()) }
    }

    pub(crate) fn text(&self) -> Computed<&str> {
        str::from_utf8(self.bytes()?).map_err(|_| Undefined::WrongType.into())
    }

    /// An INTEGER. In a WHERE, arithmetic may have left the range of that type.
    pub(crate) fn int(&self) -> Computed<i64> {
        Ok(self.whole().and_then(|n| i32::try_from(n).ok()).ok_or(Undefined::Overflow)?.into())
    }

    pub(crate) fn number(&self) -> Computed<Decimal> {
        Ok(self.decimal().ok_or(Undefined::WrongType)?)
    }

    #[inline(never)]
    pub(crate) fn float(&self) -> Computed<f64> {
        match self {
            Operand::Float(number) => Ok(*number),
            Operand::Int(n) => Ok(*n as f64),
            _ => self.number()?.to_string().parse().map_err(|_| Undefined::WrongType.into()),
        }
    }

    pub(crate) fn interval(&self) -> Computed<Interval> {
        if let Operand::Interval(interval) = self { Ok(*interval) } else { Err(Undefined::WrongType.into()) }
    }
}

/// NULL comes first and equals itself, as grouping needs.
impl Ord for Operand {
    fn cmp(&self, other: &Operand) -> Ordering {
        match (self, other) {
            (Operand::Int(a), Operand::Int(b)) => a.cmp(b),
            (Operand::Bytes(a), Operand::Bytes(b)) => a.cmp(b),
            (Operand::Float(a), Operand::Float(b)) => a.partial_cmp(b).unwrap_or(Ordering::Equal),
            (Operand::Interval(a), Operand::Interval(b)) => a.length().cmp(&b.length()),
            _ if let Some((a, b)) = self.decimal().zip(other.decimal()) => a.compare(b),
            _ => {
                let class = |operand: &Operand| match operand {
                    Operand::Null => 0u8,
                    Operand::Int(_) | Operand::Decimal(_) => 1,
                    Operand::Bytes(_) => 2,
                    Operand::Float(_) => 3,
                    Operand::Interval(_) => 4,
                };
                class(self).cmp(&class(other))
            }
        }
    }
}

impl PartialOrd for Operand {
    fn partial_cmp(&self, other: &Operand) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Operand {
    fn eq(&self, other: &Operand) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Operand {}

impl From<Value> for Operand {
    fn from(value: Value) -> Operand {
        match value {
            Value::Null => Operand::Null,
            Value::Int(n) => Operand::Int(n.into()),
            Value::Bytes(bytes) => Operand::Bytes(bytes),
        }
    }
}

impl From<Option<bool>> for Operand {
    fn from(truth: Option<bool>) -> Operand {
        truth.map_or(Operand::Null, |truth| Operand::Int(truth.into()))
    }
}

impl From<Decimal> for Operand {
    fn from(number: Decimal) -> Operand {
        if number.scale == 0 { Operand::Int(number.digits) } else { Operand::Decimal(number) }
    }
}

impl From<i64> for Operand {
    fn from(n: i64) -> Operand {
        Operand::Int(n.into())
    }
}

impl From<&str> for Operand {
    fn from(text: &str) -> Operand {
        Operand::Bytes(text.into())
    }
}

impl From<String> for Operand {
    fn from(text: String) -> Operand {
        Operand::Bytes(text.into())
    }
}
