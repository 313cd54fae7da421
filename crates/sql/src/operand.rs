//! The values that the client computes with.

use std::cmp::Ordering;

use troth_model::{Decimal, Operator, Scalar, Undefined, Value};

/// Numbers are equal if their values are, so `2 == 2.0`.
#[derive(Clone, Debug)]
pub enum Operand {
    Null,
    /// Also a NUMERIC without decimal places, and a time, a boolean or a label as a column holds it.
    Int(i128),
    /// A NUMERIC or unix seconds. Its scale is never zero.
    Decimal(Decimal),
    Bytes(Vec<u8>),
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

/// NULL comes first and equals itself, as grouping needs.
impl Ord for Operand {
    fn cmp(&self, other: &Operand) -> Ordering {
        match (self, other) {
            (Operand::Int(a), Operand::Int(b)) => a.cmp(b),
            (Operand::Bytes(a), Operand::Bytes(b)) => a.cmp(b),
            _ if let Some((a, b)) = self.decimal().zip(other.decimal()) => a.compare(b),
            _ => {
                let class = |operand: &Operand| (!operand.is_null(), matches!(operand, Operand::Bytes(_)));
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
