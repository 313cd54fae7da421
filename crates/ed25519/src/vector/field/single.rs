//! One integer modulo p = 2^255 - 19, as it goes into a lane or comes out of one.

use super::Multiply;

pub const LIMB_BITS: u32 = 51;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// Five limbs of 51 bits, the least significant first. Each may exceed those bits by a little, and is below 2^51 + 2^41.
#[derive(Clone, Copy, Debug)]
pub struct Element(pub [u64; 5]);

impl Element {
    pub const ZERO: Self = Self([0; 5]);
    pub const ONE: Self = Self([1, 0, 0, 0, 0]);

    /// The low 255 bits of a little-endian number, which may be p or more.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let word_at = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes follow"));
        let words = [word_at(0), word_at(6) >> 3, word_at(12) >> 6, word_at(19) >> 1, word_at(24) >> 12];
        Self(words.map(|word| word & LIMB_MASK))
    }

    /// The limbs of the same number below p.
    pub fn canonical(self) -> [u64; 5] {
        // It is below 2p, and it is p or more exactly if adding 19 carries into bit 255.
        let is_too_large = self.0.into_iter().fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
        // To take p away is to add 19 and drop that bit.
        let mut carry = 19 * is_too_large;
        self.0.map(|limb| {
            let sum = limb + carry;
            carry = sum >> LIMB_BITS;
            sum & LIMB_MASK
        })
    }

    /// Each sum is below 2^110.
    #[inline(always)]
    fn from_sums(sums: [u128; 5]) -> Self {
        let [low, high] = [sums.map(|sum| sum as u64 & LIMB_MASK), sums.map(|sum| (sum >> LIMB_BITS) as u64)];
        let carried = |low: [u64; 5], high: [u64; 5]| {
            [low[0] + 19 * high[4], low[1] + high[0], low[2] + high[1], low[3] + high[2], low[4] + high[3]]
        };
        let limbs = carried(low, high);
        Self(carried(limbs.map(|limb| limb & LIMB_MASK), limbs.map(|limb| limb >> LIMB_BITS)))
    }
}

impl Multiply for Element {
    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        let mut sums = [0; 5];
        for i in 0..5 {
            for j in 0..5 {
                // 2^255 is 19.
                sums[(i + j) % 5] += u128::from(self.0[i]) * u128::from(other.0[j] * if i + j < 5 { 1 } else { 19 });
            }
        }
        Self::from_sums(sums)
    }

    #[inline(always)]
    fn square(&self) -> Self {
        let mut sums = [0; 5];
        for i in 0..5 {
            for j in i..5 {
                let left = self.0[i] * if i == j { 1 } else { 2 };
                sums[(i + j) % 5] += u128::from(left) * u128::from(self.0[j] * if i + j < 5 { 1 } else { 19 });
            }
        }
        Self::from_sums(sums)
    }
}
