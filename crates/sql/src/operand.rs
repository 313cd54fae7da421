//! The values that the phone computes with. Nothing here rounds or wraps: sums are wide, and means are fractions.

use std::cmp::Ordering;
use std::fmt;

use troth_model::{Datum, Operator, Scalar, Type, Undefined, Value};

/// The type of an expression.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    Of(Type),
    /// What AVG gives. No column holds one.
    Mean,
}

#[derive(Clone, Debug)]
pub enum Operand {
    Null,
    /// Also a time, a boolean or a label, held as a column holds it.
    Int(i128),
    /// The denominator is never zero.
    Fraction(i128, u64),
    Bytes(Vec<u8>),
}

impl Kind {
    pub(crate) const INTEGER: Kind = Kind::Of(Type::Integer);
    pub(crate) const BOOLEAN: Kind = Kind::Of(Type::Boolean);
    pub const TIME: Kind = Kind::Of(Type::Time);
    pub(crate) const TEXT: Kind = Kind::Of(Type::Text { chars_max: None });

    /// Times count, because a time may be written as unix seconds.
    pub(crate) fn is_number(&self) -> bool {
        matches!(self, Kind::Of(Type::Integer | Type::Time) | Kind::Mean)
    }

    /// The type that covers values of both, if they can be compared at all.
    pub(crate) fn with(&self, other: &Kind) -> Option<Kind> {
        match (self, other) {
            _ if self == other => Some(self.clone()),
            (Kind::Of(Type::Text { .. }), Kind::Of(Type::Text { .. })) => Some(Kind::TEXT),
            _ if !self.is_number() || !other.is_number() => None,
            (Kind::Mean, _) | (_, Kind::Mean) => Some(Kind::Mean),
            _ => Some(Kind::TIME),
        }
    }

    /// How an answer shows a value of this type.
    pub fn show(&self, operand: Operand) -> Datum {
        match (self, operand) {
            (_, Operand::Null) => Datum::Null,
            (_, Operand::Fraction(sum, count)) => Datum::Mean { sum, count },
            (Kind::Of(Type::Text { .. }), Operand::Bytes(bytes)) => Datum::Text(
                String::from_utf8(bytes).unwrap_or_else(|odd| String::from_utf8_lossy(odd.as_bytes()).into()),
            ),
            (_, Operand::Bytes(bytes)) => Datum::Bytes(bytes),
            (kind, Operand::Int(n)) => match (kind, i64::try_from(n)) {
                (Kind::Of(kind), Ok(n)) => Datum::new(kind, troth_model::Cell::Int(n)),
                _ => Datum::Integer(n),
            },
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Kind::Of(kind) => kind.fmt(f),
            Kind::Mean => f.write_str("NUMERIC"),
        }
    }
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
            Operand::Int(n) => i64::try_from(*n).ok().map(Value::Int),
            Operand::Fraction(..) => None,
            Operand::Bytes(bytes) => Some(Value::Bytes(bytes.clone())),
        }
    }

    pub fn apply(&self, operator: Operator, right: &Operand) -> Result<Operand, Undefined> {
        match (self, right) {
            (Operand::Null, _) | (_, Operand::Null) => Ok(Operand::Null),
            (Operand::Int(left), Operand::Int(right)) => {
                match operator.apply(Scalar::Int(*left), Scalar::Int(*right))? {
                    Scalar::Int(n) => Ok(Operand::Int(n)),
                    _ => Err(Undefined::WrongType),
                }
            }
            _ if matches!(operator, Operator::Divide | Operator::Remainder) && *right == Operand::Int(0) => {
                Err(Undefined::DivisionByZero)
            }
            _ => self
                .fraction()
                .zip(right.fraction())
                .and_then(|(a, b)| fractions(operator, a, b))
                .ok_or(Undefined::Overflow),
        }
    }

    pub(crate) fn absolute(self) -> Result<Operand, Undefined> {
        if self < Operand::Int(0) { Operand::Int(0).apply(Operator::Subtract, &self) } else { Ok(self) }
    }

    /// To the nearest whole number, and a half away from zero.
    pub(crate) fn rounded(self) -> Operand {
        let Operand::Fraction(above, below) = self else { return self };
        let (whole, rest) = (above / i128::from(below), above % i128::from(below));
        Operand::Int(whole + 2 * rest / i128::from(below))
    }

    fn fraction(&self) -> Option<(i128, i128)> {
        match *self {
            Operand::Int(n) => Some((n, 1)),
            Operand::Fraction(above, below) => Some((above, below.into())),
            _ => None,
        }
    }

    /// Numbers compare by their whole parts first, so that no product overflows.
    fn compare_numbers(&self, other: &Operand) -> Option<Ordering> {
        let ((a, b), (c, d)) = (self.fraction()?, other.fraction()?);
        let rest = |above: i128, below: i128, by: i128| above.rem_euclid(below).unsigned_abs() * by.unsigned_abs();
        Some((a.div_euclid(b), rest(a, b, d)).cmp(&(c.div_euclid(d), rest(c, d, b))))
    }
}

fn fractions(operator: Operator, (a, b): (i128, i128), (c, d): (i128, i128)) -> Option<Operand> {
    let (left, right) = (|| a.checked_mul(d), || c.checked_mul(b));
    let (above, below) = match operator {
        Operator::Add => (left()?.checked_add(right()?)?, b.checked_mul(d)?),
        Operator::Subtract => (left()?.checked_sub(right()?)?, b.checked_mul(d)?),
        Operator::Multiply => (a.checked_mul(c)?, b.checked_mul(d)?),
        Operator::Divide => (left()?.checked_mul(c.signum())?, right()?.checked_abs()?),
        Operator::Remainder => (left()?.checked_rem(right()?)?, b.checked_mul(d)?),
    };
    Some(Operand::Fraction(above, u64::try_from(below).ok().filter(|below| *below != 0)?))
}

/// NULL comes first and equals itself, as grouping needs.
impl Ord for Operand {
    fn cmp(&self, other: &Operand) -> Ordering {
        match (self, other) {
            (Operand::Int(a), Operand::Int(b)) => a.cmp(b),
            (Operand::Bytes(a), Operand::Bytes(b)) => a.cmp(b),
            _ => {
                let class = |operand: &Operand| (!operand.is_null(), matches!(operand, Operand::Bytes(_)));
                self.compare_numbers(other).unwrap_or_else(|| class(self).cmp(&class(other)))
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

#[cfg(test)]
mod tests {
    use super::{Operand::*, Operator::*, *};

    #[test]
    fn fractions_compare_exactly_where_floats_cannot() {
        assert!(Fraction(i128::MAX, u64::MAX) > Fraction(i128::MAX - 1, u64::MAX));
        assert!(Fraction(-7, 2) < Int(-3) && Fraction(-7, 2) > Int(-4) && Fraction(-8, 2) == Int(-4));
        assert!(Null < Fraction(i128::MIN, 1));
    }

    #[test]
    fn arithmetic_on_a_mean_stays_exact() {
        assert_eq!(Fraction(7, 2).apply(Divide, &Int(-3)), Ok(Fraction(-7, 6)));
        assert_eq!(Int(1).apply(Subtract, &Fraction(1, 3)), Ok(Fraction(2, 3)));
        assert_eq!(Fraction(7, 2).apply(Remainder, &Int(2)), Ok(Fraction(3, 2)));
        assert_eq!(Fraction(7, 2).apply(Divide, &Int(0)), Err(Undefined::DivisionByZero));
        assert_eq!(Fraction(i128::MAX, 2).apply(Add, &Int(1)), Err(Undefined::Overflow));
        let rounded = [Fraction(5, 2), Fraction(-5, 2), Fraction(7, 3), Fraction(-1, 3)].map(Operand::rounded);
        assert_eq!(rounded, [Int(3), Int(-3), Int(2), Int(0)]);
    }
}
