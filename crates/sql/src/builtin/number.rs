//! Functions of numbers. As in PostgreSQL, an integer counts as a floating-point number where either would do.

use troth_model::Operator::{Divide, Multiply, Remainder, Subtract};
use troth_model::{Decimal, Undefined};

use super::Class::{Float, Integer, Numeric};
use super::exponential::{exp, ln, log10, pow};
use super::{Builtin, Computed, define, invalid, unsupported};
use crate::{Operand, ValueError};

const OVERFLOW: ValueError = ValueError::Undefined(Undefined::Overflow);
/// PostgreSQL gives an inexact NUMERIC at least this many digits.
const DIGITS_MIN: i32 = 16;

pub static ALL: &[Builtin] = &[
    define("+", &[Float, Float], Float, |a| finite(a[0].float()? + a[1].float()?)),
    define("-", &[Float, Float], Float, |a| finite(a[0].float()? - a[1].float()?)),
    define("*", &[Float, Float], Float, |a| not_vanished(a[0].float()? * a[1].float()?, a)),
    define("/", &[Float, Float], Float, |a| not_vanished(a[0].float()? / divisor(&a[1])?, a)),
    define("-", &[Float], Float, |a| finite(-a[0].float()?)),
    define("abs", &[Float], Float, |a| finite(a[0].float()?.abs())),
    define("round", &[Float], Float, |a| finite(a[0].float()?.round_ties_even())),
    define("floor", &[Float], Float, |a| finite(a[0].float()?.floor())),
    define("floor", &[Numeric], Numeric, |a| Ok(Operand::Int(a[0].number()?.floor()))),
    define("ceil ceiling", &[Float], Float, |a| finite(a[0].float()?.ceil())),
    define("ceil ceiling", &[Numeric], Numeric, |a| {
        Ok(Operand::Int(a[0].number()?.floor() + i128::from(a[0].whole().is_none())))
    }),
    define("trunc", &[Float], Float, |a| finite(a[0].float()?.trunc())),
    define("trunc", &[Numeric], Numeric, |a| truncated(a[0].number()?, 0)),
    define("trunc", &[Numeric, Integer], Numeric, |a| truncated(a[0].number()?, a[1].int()?)),
    define("sign", &[Float], Float, |a| finite(if a[0].float()? == 0.0 { 0.0 } else { a[0].float()?.signum() })),
    define("sign", &[Numeric], Numeric, |a| Ok(Operand::Int(a[0].number()?.digits.signum()))),
    define("div", &[Numeric, Numeric], Numeric, |a| whole_quotient(a[0].number()?, a[1].number()?).map(Operand::Int)),
    define("sqrt", &[Float], Float, |a| finite(a[0].float()?.sqrt())),
    define("sqrt", &[Numeric], Numeric, |a| {
        let number = a[0].number()?;
        // PostgreSQL estimates the root's size from the number's digits in base 10,000.
        let weight =
            number.digits.checked_ilog10().map_or(0, |length| (length as i32 - i32::from(number.scale)).div_euclid(4));
        square_root(number, (DIGITS_MIN - (2 * weight + 1)).max(number.scale.into()))
    }),
    define("power pow ^", &[Float, Float], Float, |a| not_vanished(pow(a[0].float()?, a[1].float()?), a)),
    define("power pow ^", &[Numeric, Numeric], Numeric, power),
    define("exp", &[Float], Float, |a| not_vanished(exp(a[0].float()?), a)),
    define("ln", &[Float], Float, |a| finite(ln(a[0].float()?))),
    define("log log10", &[Float], Float, |a| finite(log10(a[0].float()?))),
    define("exp ln log log10", &[Numeric], Numeric, |_| Err(unsupported("cast this NUMERIC to FLOAT8 first"))),
    define("width_bucket", &[Float, Float, Float, Integer], Integer, |a| {
        let (value, first, last) = (a[0].float()?, a[1].float()?, a[2].float()?);
        width_bucket(a, || Ok((a[3].float()? * (value - first) / (last - first)) as i128))
    }),
    define("width_bucket", &[Numeric, Numeric, Numeric, Integer], Integer, |a| {
        let beyond_first = |n: usize| Computed::Ok(a[n].number()?.apply(Subtract, a[1].number()?)?);
        width_bucket(a, || whole_quotient(beyond_first(0)?.apply(Multiply, a[3].number()?)?, beyond_first(2)?))
    }),
    // These take a count, a sum and a sum of squares.
    define("#var_samp #variance", &[Numeric; 3], Numeric, |a| variance(a, 1)),
    define("#var_pop", &[Numeric; 3], Numeric, |a| variance(a, 0)),
    define("#stddev_samp #stddev", &[Numeric; 3], Numeric, |a| deviation(variance(a, 1)?)),
    define("#stddev_pop", &[Numeric; 3], Numeric, |a| deviation(variance(a, 0)?)),
];

/// Troth has neither infinities nor NaN.
pub fn finite(number: f64) -> Computed {
    match number {
        _ if number.is_nan() => Err(invalid("this function is not defined for this number")),
        _ if number.is_infinite() => Err(OVERFLOW),
        _ => Ok(Operand::Float(number)),
    }
}

/// It is an error for a result to be rounded to zero.
fn not_vanished(result: f64, arguments: &[Operand]) -> Computed {
    if result == 0.0 && !arguments.contains(&Operand::Float(0.0)) { Err(OVERFLOW) } else { finite(result) }
}

pub fn divisor(number: &Operand) -> Computed<f64> {
    Some(number.float()?).filter(|number| *number != 0.0).ok_or(Undefined::DivisionByZero.into())
}

fn truncated(number: Decimal, places: i64) -> Computed {
    let places = i8::try_from(places).map_err(|_| OVERFLOW)?;
    let unit = Decimal::parse(&format!("1e{}", -i32::from(places))).ok_or(OVERFLOW)?;
    Ok(number.apply(Subtract, number.apply(Remainder, unit)?)?.rounded(places)?.into())
}

fn whole_quotient(number: Decimal, by: Decimal) -> Computed<i128> {
    Ok(number.apply(Subtract, number.apply(Remainder, by)?)?.apply(Divide, by)?.floor())
}

fn power(a: &[Operand]) -> Computed {
    let Some(exponent @ 0..=128) = a[1].whole() else {
        return Err(unsupported("a NUMERIC can be raised only to a small whole power; cast it to FLOAT8"));
    };
    let base = a[0].number()?;
    let exact = (0..exponent).try_fold(Decimal::from(1), |product, _| product.apply(Multiply, base.trimmed()))?;
    Ok(exact.rounded(DIGITS_MIN.max(base.scale.into()).try_into().map_err(|_| OVERFLOW)?)?.into())
}

/// Finds one digit of the root for each two of the number, so that only a root that is itself too long overflows.
fn square_root(number: Decimal, scale: i32) -> Computed {
    if number.digits < 0 {
        return finite(f64::NAN);
    }
    let digits = number.digits.to_string() + &"0".repeat((2 * (scale + 1) - i32::from(number.scale)) as usize);
    let (mut root, mut rest) = (0i128, 0i128);
    for pair in digits.as_bytes().rchunks(2).rev() {
        if root > i128::MAX / 1000 {
            return Err(OVERFLOW);
        }
        rest = 100 * rest + pair.iter().fold(0, |sum, digit| 10 * sum + i128::from(digit - b'0'));
        let digit = (0..10).rfind(|digit| (20 * root + digit) * digit <= rest).unwrap_or(0);
        (rest, root) = (rest - (20 * root + digit) * digit, 10 * root + digit);
    }
    Ok(Decimal { digits: (root + 5) / 10, scale: scale.try_into().map_err(|_| OVERFLOW)? }.into())
}

/// `inner` counts the whole buckets before a value that lies between the bounds.
fn width_bucket(a: &[Operand], inner: impl Fn() -> Computed<i128>) -> Computed {
    let (count, direction) = (a[3].int()?, a[1].cmp(&a[2]));
    match (a[0].cmp(&a[1]), a[0].cmp(&a[2])) {
        _ if direction.is_eq() || !(1..i32::MAX.into()).contains(&count) => {
            Err(invalid("buckets need two different bounds and a positive count"))
        }
        (first, _) if first == direction => Ok(0.into()),
        (_, last) if last != direction => Ok((count + 1).into()),
        _ => Ok(Operand::Int(inner()? + 1)),
    }
}

fn variance(a: &[Operand], lost_degrees: i128) -> Computed {
    let (count, sum, squares) = (a[0].number()?, a[1].number()?, a[2].number()?);
    let spread = count.apply(Multiply, squares)?.apply(Subtract, sum.apply(Multiply, sum)?)?;
    Ok(match count.digits - lost_degrees {
        ..=0 => Operand::Null,
        _ if spread.digits <= 0 => 0.into(),
        degrees => spread.apply(Divide, count.apply(Multiply, degrees.into())?)?.into(),
    })
}

fn deviation(variance: Operand) -> Computed {
    variance.decimal().map_or(Ok(Operand::Null), |number| square_root(number, number.scale.into()))
}
