//! Powers and logarithms that have the same last digit on every platform, which those of the platforms' libraries do not.
//!
//! They use only the four basic operations, whose results IEEE 754 fixes. Each step has about 100 bits, as the sum of two
//! doubles, so the result is nearly always the double that is nearest to the true value. Libraries that always round
//! correctly need tables that are too large for a browser's download.

use std::f64::consts::{LN_2, LOG10_E, SQRT_2};

/// A number, as its nearest double and the rest.
#[derive(Clone, Copy)]
struct Wide(f64, f64);

const WIDE_LN_2: Wide = Wide(LN_2, 2.319_046_813_846_299_6e-17);
/// The first part has so few bits that its product with any binary exponent is exact.
const SPLIT_LOG10_2: (f64, f64) = (0.301_029_995_663_611_77, 3.694_239_077_158_931e-13);
/// Of either series, the terms after these are below the last bit.
const TERMS: i32 = 24;
/// Beyond this, the exponential is infinite or zero.
const EXPONENT_MAX: f64 = 750.0;

pub fn exp(x: f64) -> f64 {
    Wide(x, 0.0).exp()
}

pub fn ln(x: f64) -> f64 {
    if x > 0.0 { Wide::ln(x).0 } else { f64::NAN }
}

/// It rounds at the same steps as glibc, with which PostgreSQL's results are most often computed.
pub fn log10(x: f64) -> f64 {
    if x <= 0.0 {
        return f64::NAN;
    }
    let (fraction, twos) = reduced(x, if x < 1.0 { 0.5 } else { 1.0 });
    twos * SPLIT_LOG10_2.1 + LOG10_E * ln(fraction) + twos * SPLIT_LOG10_2.0
}

pub fn pow(base: f64, exponent: f64) -> f64 {
    if base < 0.0 {
        let sign = if (exponent / 2.0).fract() == 0.0 { 1.0 } else { -1.0 };
        if exponent.fract() == 0.0 { sign * pow(-base, exponent) } else { f64::NAN }
    } else if exponent == 0.0 {
        1.0
    } else if base == 0.0 {
        if exponent > 0.0 { 0.0 } else { f64::INFINITY }
    } else {
        // A greater exponent gives the same result, but would overflow on the way.
        Wide::ln(base).times(Wide(exponent.clamp(-1e30, 1e30), 0.0)).exp()
    }
}

/// Writes a positive `x` as a number from `least` to under twice that, and the power of two by which to multiply it.
fn reduced(mut x: f64, least: f64) -> (f64, f64) {
    let mut twos = 0.0;
    while x < least {
        (x, twos) = (x * 2.0, twos - 1.0);
    }
    while x >= 2.0 * least && x.is_finite() {
        (x, twos) = (x / 2.0, twos + 1.0);
    }
    (x, twos)
}

impl Wide {
    /// By the series of 2 atanh((x - 1) / (x + 1)).
    fn ln(x: f64) -> Self {
        let (x, twos) = reduced(x, SQRT_2 / 2.0);
        let ratio = Self::sum(x, -1.0).over(Self::sum(x, 1.0));
        let square = ratio.times(ratio);
        let term = |n: i32| Self(2.0, 0.0).over(Self((2 * n + 1).into(), 0.0));
        let series = (0..TERMS).rfold(Self(0.0, 0.0), |rest, n| rest.times(square).plus(term(n)));
        series.times(ratio).plus(WIDE_LN_2.times(Self(twos, 0.0)))
    }

    /// By Taylor's series, once the powers of two are taken out.
    fn exp(self) -> f64 {
        if self.0.abs() > EXPONENT_MAX {
            return if self.0 > 0.0 { f64::INFINITY } else { 0.0 };
        }
        let twos = (self.0 / LN_2).round_ties_even();
        let x = self.plus(WIDE_LN_2.times(Self(-twos, 0.0)));
        let one = Self(1.0, 0.0);
        let series = (1..TERMS).rfold(one, |rest, n| rest.times(x).over(Self(n.into(), 0.0)).plus(one));
        // The whole power of two may be too large or too small for a double.
        let (half, two_to) = (twos as i64 / 2, |power: i64| f64::from_bits(((power + 1023) as u64) << 52));
        series.0 * two_to(half) * two_to(twos as i64 - half)
    }

    /// Knuth's exact sum.
    fn sum(a: f64, b: f64) -> Self {
        let sum = a + b;
        let of_b = sum - a;
        Self(sum, (a - (sum - of_b)) + (b - of_b))
    }

    fn plus(self, other: Self) -> Self {
        let Self(sum, rest) = Self::sum(self.0, other.0);
        Self::sum(sum, rest + self.1 + other.1)
    }

    /// Dekker's product, which splits each double into halves whose products are exact.
    fn times(self, other: Self) -> Self {
        let halves = |x: f64| {
            let shifted = x * f64::from((1 << 27) + 1);
            let high = shifted - (shifted - x);
            (high, x - high)
        };
        let (a, b, product) = (halves(self.0), halves(other.0), self.0 * other.0);
        let rest = a.0 * b.0 - product + a.0 * b.1 + a.1 * b.0 + a.1 * b.1;
        Self::sum(product, rest + self.0 * other.1 + self.1 * other.0)
    }

    fn over(self, other: Self) -> Self {
        let quotient = self.0 / other.0;
        Self::sum(quotient, self.plus(other.times(Self(-quotient, 0.0))).0 / other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_are_within_the_last_bit_of_the_platforms() {
        for n in 1..20_000 {
            let (x, y) = (f64::from(n) * 0.037, f64::from(n % 401 - 200) * 0.53);
            let pairs = [(exp(x), x.exp()), (exp(-x), (-x).exp()), (ln(x), x.ln()), (pow(x, y), x.powf(y))];
            assert!(pairs.iter().all(|(ours, theirs)| ours.to_bits().abs_diff(theirs.to_bits()) <= 1), "{x}, {y}");
            assert!(log10(x).to_bits().abs_diff(x.log10().to_bits()) <= 2, "{x}");
        }
    }

    #[test]
    fn results_that_a_double_can_hold_are_exact() {
        for n in 0..=22 {
            let power = 10u128.pow(n) as f64;
            assert_eq!((pow(10.0, n.into()), log10(power)), (power, n.into()));
        }
        assert_eq!([pow(-2.0, 3.0), pow(-2.0, -2.0), pow(9.0, 0.5), pow(0.0, 0.0)], [-8.0, 0.25, 3.0, 1.0]);
        assert_eq!([pow(2.0, -1074.0), pow(f64::MAX, 1.0), pow(-1.0, f64::MAX)], [5e-324, f64::MAX, 1.0]);
        assert_eq!([exp(0.0), ln(1.0), pow(2.0, 1024.0), pow(0.5, f64::MAX)], [1.0, 0.0, f64::INFINITY, 0.0]);
        assert!([ln(0.0), log10(-1.0), pow(-8.0, 0.5)].iter().all(|result| result.is_nan()));
    }
}
