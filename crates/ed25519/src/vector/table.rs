//! Checks one signature with no doublings, from tables of multiples of its key and of the base point.
//!
//! 8 (s B - k A - R) must be the identity. Each product is a sum of 64 entries of a table, and each lane adds up eight of them.

use curve25519_dalek::Scalar;
use std::array;

use super::{
    Claim,
    digits::{self, DIGIT_BITS, SCALAR_DIGITS},
    field::{Field, LANES, Mask},
    point::{Addend, Addends, DIGIT_MAX, Points},
};

const PLACES_PER_LANE: usize = SCALAR_DIGITS / LANES;

/// By step, lane and digit: the point times the digit, times 16 to the power of the place for that step and lane. It takes 92 KB.
pub struct Table(Vec<[[Addend; DIGIT_MAX + 1]; LANES]>);

impl Table {
    /// `None` if the point is not on the curve.
    #[inline(always)]
    pub fn new<F: Field>(token: F::Token, point: &[u8; 32]) -> Option<Self> {
        let mut points = Points::<F>::decompress(token, [point; LANES])?;
        for lane in 1..LANES {
            points = points.blend(Mask::MAX << lane, &points.shift(PLACES_PER_LANE * DIGIT_BITS));
        }
        let mut steps = Vec::with_capacity(PLACES_PER_LANE);
        for _ in 0..PLACES_PER_LANE {
            let multiples = points.multiples();
            steps.push(array::from_fn(|lane| multiples.each_ref().map(|multiple| multiple.lane(lane))));
            points = points.shift(DIGIT_BITS);
        }
        Some(Self(steps))
    }

    /// Adds the point times `scalar` to the sum of the lanes of `sum`.
    #[inline(always)]
    fn add_product<F: Field>(&self, token: F::Token, mut sum: Points<F>, scalar: &Scalar) -> Points<F> {
        let digits = digits::of_scalar(scalar);
        for (step, entries) in self.0.iter().enumerate() {
            let digits: [_; LANES] = array::from_fn(|lane| digits[lane * PLACES_PER_LANE + step]);
            let entries = array::from_fn(|lane| &entries[lane][usize::from(digits[lane].unsigned_abs())]);
            sum = sum.add(&Addends::from_lanes(token, entries).with_signs_of(digits));
        }
        sum
    }
}

/// `key` is the table of the claim's key.
#[inline(always)]
pub fn holds<F: Field>(token: F::Token, Claim { r, s, k, .. }: &Claim, key: &Table, base: &Table) -> bool {
    let Some(r) = Points::<F>::decompress(token, [r; LANES]) else { return false };
    let sum = Points::identity(token).blend(1, &r);
    base.add_product(token, key.add_product(token, sum, k), &-s).sum_has_small_order()
}
