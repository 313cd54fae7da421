//! Eight integers modulo p = 2^255 - 19, one in each lane of the processor's vectors.
//!
//! Code that is generic over [`Field`] is marked `inline(always)`. It is then compiled with the instructions that its
//! caller has chosen. Otherwise it would be just as correct, but each operation would be a call.

mod avx2;
mod ifma;
mod single;

pub use avx2::Avx2Field;
pub use ifma::IfmaField;
pub use single::Element;

use std::array;

pub const LANES: usize = 8;

/// One bit for each lane.
pub type Mask = u8;

pub trait Multiply: Copy {
    fn mul(&self, other: &Self) -> Self;

    #[inline(always)]
    fn square(&self) -> Self {
        self.mul(self)
    }

    /// Raises it to the power (p - 5) / 8, which is 2^252 - 3.
    #[inline(always)]
    fn pow_p58(&self) -> Self {
        // The exponent of `ones[n]` is 2^n ones in binary. Those of 250 = 128 + 64 + 32 + 16 + 8 + 2 are then put in a row.
        let mut ones = [*self; 8];
        for n in 1..8 {
            ones[n] = shift_exponent(&ones[n - 1], 1 << (n - 1), &ones[n - 1]);
        }
        let mut power = ones[7];
        for n in [6, 5, 4, 3, 1] {
            power = shift_exponent(&power, 1 << n, &ones[n]);
        }
        shift_exponent(&power, 2, self)
    }
}

pub trait Field: Multiply {
    /// Proof that the processor has the instructions.
    type Token: Copy;

    fn token(&self) -> Self::Token;
    fn from_lanes(token: Self::Token, lanes: [&Element; LANES]) -> Self;
    fn lane(&self, lane: usize) -> Element;
    /// Takes the lanes of `mask` from `other`.
    fn blend(&self, mask: Mask, other: &Self) -> Self;
    fn add(&self, other: &Self) -> Self;
    fn sub(&self, other: &Self) -> Self;

    #[inline(always)]
    fn splat(token: Self::Token, element: Element) -> Self {
        Self::from_lanes(token, [&element; LANES])
    }

    #[inline(always)]
    fn negate(&self) -> Self {
        Self::splat(self.token(), Element::ZERO).sub(self)
    }

    /// Lane n gets what lane n XOR `distance` held.
    fn swap_lanes(&self, distance: usize) -> Self {
        Self::from_lanes(self.token(), array::from_fn(|lane| self.lane(lane ^ distance)).each_ref())
    }

    fn equals(&self, other: &Self) -> Mask {
        mask_of(array::from_fn(|lane| self.lane(lane).canonical() == other.lane(lane).canonical()))
    }

    fn is_odd(&self) -> Mask {
        mask_of(array::from_fn(|lane| self.lane(lane).canonical()[0] % 2 == 1))
    }
}

#[inline(always)]
pub fn mask_of(lanes: [bool; LANES]) -> Mask {
    lanes.into_iter().rev().fold(0, |mask, is_set| mask << 1 | Mask::from(is_set))
}

/// Squares `base` so many times, and multiplies that by `factor`.
#[inline(always)]
fn shift_exponent<F: Multiply>(base: &F, bits: usize, factor: &F) -> F {
    let mut power = *base;
    for _ in 0..bits {
        power = power.square();
    }
    power.mul(factor)
}
