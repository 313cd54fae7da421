//! PostgreSQL's NUMERIC, up to 38 digits.
//!
//! A result has the digits and the scale that PostgreSQL gives it. A quotient is therefore rounded where PostgreSQL
//! rounds it: with exact fractions, `avg(x) * 3 = 1` could be true here and false there. Nothing else is rounded, and a
//! result that needs more digits is an error.

use crate::{Operator, Undefined};
use std::{cmp::Ordering, fmt};

/// The number `digits / 10^scale`. `==` tells 1.0 from 1.00; [`Self::compare`] does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    pub digits: i128,
    /// How many decimal places are shown.
    pub scale: u8,
}

/// PostgreSQL gives a quotient at least this many significant digits.
const QUOTIENT_DIGITS: i32 = 16;

impl Decimal {
    /// Reads `-12.50`, `.5` or `1e3`.
    pub fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, places) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, places].concat().parse().ok().filter(|_| !places.starts_with(['+', '-']))?;
        let scale = i32::try_from(places.len()).ok()?.checked_sub(exponent.parse::<i8>().ok()?.into())?;
        Self::scaled(digits, scale)
    }

    pub fn apply(self, operator: Operator, right: Self) -> Result<Self, Undefined> {
        let scale = self.scale.max(right.scale);
        let aligned = |operate: fn(i128, i128) -> Option<i128>| {
            Some(Self { digits: operate(self.digits_at(scale)?, right.digits_at(scale)?)?, scale })
        };
        let result = match operator {
            Operator::Divide | Operator::Remainder if right.digits == 0 => return Err(Undefined::DivisionByZero),
            Operator::Add => aligned(i128::checked_add),
            Operator::Subtract => aligned(i128::checked_sub),
            Operator::Remainder => aligned(i128::checked_rem),
            Operator::Multiply => {
                let product = self.digits.checked_mul(right.digits).zip(self.scale.checked_add(right.scale));
                product.map(|(digits, scale)| Self { digits, scale })
            }
            Operator::Divide => self.divided_by(right, self.quotient_scale(right).max(scale.into())),
        };
        result.ok_or(Undefined::Overflow)
    }

    /// Rounds a half away from zero. With negative `places` it rounds to tens, hundreds and so on.
    pub fn rounded(self, places: i8) -> Result<Self, Undefined> {
        self.divided_by(1.into(), places.into()).ok_or(Undefined::Overflow)
    }

    pub fn compare(self, other: Self) -> Ordering {
        let scale = self.scale.max(other.scale);
        // Only the number with the smaller scale can overflow, and it is then the one further from zero.
        match (self.digits_at(scale), other.digits_at(scale)) {
            (Some(left), Some(right)) => left.cmp(&right),
            (None, _) => self.digits.cmp(&0),
            (_, None) => 0.cmp(&other.digits),
        }
    }

    /// `None` if it has a fractional part.
    pub fn whole(self) -> Option<i128> {
        self.rounded(0).ok().filter(|whole| whole.compare(self).is_eq()).map(|whole| whole.digits)
    }

    /// The greatest whole number that is not above it.
    pub fn floor(self) -> i128 {
        (0..self.scale).fold(self.digits, |digits, _| digits.div_euclid(10))
    }

    /// The same number, without zeros at the end of its decimal places.
    #[must_use]
    pub fn trimmed(mut self) -> Self {
        while self.scale > 0 && self.digits % 10 == 0 {
            self = Self { digits: self.digits / 10, scale: self.scale - 1 };
        }
        self
    }

    /// Multiplies it by `10^places`.
    pub fn shifted(self, places: u8) -> Option<Self> {
        Self::scaled(self.digits, i32::from(self.scale) - i32::from(places))
    }

    /// `digits / 10^scale`, where the scale may be negative.
    fn scaled(digits: i128, scale: i32) -> Option<Self> {
        Some(Self { digits: shifted(digits, scale.min(0).unsigned_abs())?, scale: scale.max(0).try_into().ok()? })
    }

    fn digits_at(self, larger_scale: u8) -> Option<i128> {
        shifted(self.digits, (larger_scale - self.scale).into())
    }

    /// PostgreSQL estimates a quotient's size from the leading digits of both sides, in base 10,000.
    fn quotient_scale(self, divisor: Self) -> i32 {
        let (weight, leading) = self.leading_group();
        let (divisor_weight, divisor_leading) = divisor.leading_group();
        QUOTIENT_DIGITS - 4 * (weight - divisor_weight - i32::from(leading <= divisor_leading))
    }

    /// The power of 10,000 at which the number starts, and its digit there.
    fn leading_group(self) -> (i32, u128) {
        let size = self.digits.unsigned_abs();
        let Some(length) = size.checked_ilog10() else { return (0, 0) };
        let weight = (length as i32 - i32::from(self.scale)).div_euclid(4);
        let below = 4 * weight + i32::from(self.scale);
        let power = 10u128.pow(below.unsigned_abs());
        (weight, if below < 0 { size * power } else { size / power })
    }

    /// Long division to one digit beyond `scale`, so that only a quotient that is itself too long overflows.
    fn divided_by(self, divisor: Self, scale: i32) -> Option<Self> {
        let by = divisor.digits.unsigned_abs();
        let mut quotient = self.digits.unsigned_abs() / by;
        let mut rest = self.digits.unsigned_abs() % by;
        let shift = scale + i32::from(divisor.scale) - i32::from(self.scale);
        for _ in 0..shift {
            rest = rest.checked_mul(10)?;
            quotient = quotient.checked_mul(10)?.checked_add(rest / by)?;
            rest %= by;
        }
        let mut rounds_up = rest >= by - rest;
        for _ in shift..0 {
            rounds_up = quotient % 10 >= 5;
            quotient /= 10;
        }
        let size = i128::try_from(quotient.checked_add(rounds_up.into())?).ok()?;
        Self::scaled(if (self.digits < 0) == (divisor.digits < 0) { size } else { -size }, scale)
    }
}

fn shifted(digits: i128, places: u32) -> Option<i128> {
    (0..places).try_fold(digits, |digits, _| digits.checked_mul(10))
}

impl From<i128> for Decimal {
    fn from(digits: i128) -> Self {
        Self { digits, scale: 0 }
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let scale = usize::from(self.scale);
        let digits = format!("{:01$}", self.digits.unsigned_abs(), scale + 1);
        let (whole, places) = digits.split_at(digits.len() - scale);
        write!(f, "{}{whole}{}{places}", if self.digits < 0 { "-" } else { "" }, if scale > 0 { "." } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::{Operator::*, *};

    fn number(text: &str) -> Decimal {
        Decimal::parse(text).unwrap()
    }

    /// The results are PostgreSQL 15's.
    #[test]
    fn results_have_the_digits_and_the_scale_of_postgresql() {
        for (left, operator, right, result) in [
            ("1", Divide, "3", "0.33333333333333333333"),
            ("-2", Divide, "3", "-0.66666666666666666667"),
            ("7", Divide, "2.0", "3.5000000000000000"),
            ("48762145", Divide, "100", "487621.450000000000"),
            ("18446744073709551613", Divide, "2", "9223372036854775807"),
            ("1.50", Multiply, "-1e1", "-15.00"),
            ("0.1", Subtract, ".25", "-0.15"),
            ("-7.5", Remainder, "2", "-1.5"),
        ] {
            assert_eq!(number(left).apply(operator, number(right)).unwrap().to_string(), result);
        }
        let rounded = [("2.5", 0), ("-2.5", 0), ("-0.04", 1), ("7", 2), ("1250", -2)];
        let rounded = rounded.map(|(text, places)| number(text).rounded(places).unwrap().to_string());
        assert_eq!(rounded, ["3", "-3", "0.0", "7.00", "1300"]);
    }

    #[test]
    fn a_result_that_is_too_long_is_an_error_but_any_two_numbers_compare() {
        assert_eq!(number("1e38").apply(Add, number("0.1")), Err(Undefined::Overflow));
        assert!(number("1e38").compare(number("1e-100")).is_gt() && number("0.1").compare(number("-1e38")).is_gt());
        assert!(number("1.0").compare(number("1.00")).is_eq());
    }
}
