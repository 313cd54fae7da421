//! Scalars in base 16, with digits from -8 to 7 and the least significant first. Signed digits halve the tables of multiples.

use curve25519_dalek::Scalar;

pub const DIGIT_BITS: usize = 4;
pub const SCALAR_DIGITS: usize = 64;
/// A batch with a bad signature passes with a chance of 2^-128.
pub const COEFFICIENT_DIGITS: usize = 32;

/// It has an 8 in every place. The digits of a number are those of the number plus this, each less 8.
const BIAS: u128 = u128::MAX / 15 * 8;

pub fn of_scalar(scalar: &Scalar) -> [i8; SCALAR_DIGITS] {
    let [low, high] = bytemuck::cast::<_, [[u8; 16]; 2]>(scalar.to_bytes()).map(u128::from_le_bytes);
    let (low, carry) = low.overflowing_add(BIAS);
    // A scalar is below 2^253, so this cannot overflow.
    let high = high + BIAS + u128::from(carry);
    bytemuck::cast([unbias(low), unbias(high)])
}

/// One of 2^128 coefficients, and its digits.
pub fn coefficient(random: u128) -> (Scalar, [i8; COEFFICIENT_DIGITS]) {
    (Scalar::from(random) - Scalar::from(BIAS), unbias(random))
}

fn unbias(biased: u128) -> [i8; 32] {
    let bytes = biased.to_le_bytes();
    std::array::from_fn(|place| (bytes[place / 2] >> (place % 2 * DIGIT_BITS) & 15) as i8 - 8)
}
