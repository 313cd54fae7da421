//! Eight integers modulo p = 2^255 - 19, one in each lane of the vectors.
//!
//! Each has five limbs of 51 bits. Every operation returns limbs below 2^51 + 2^18, which is all that any of them requires:
//! the multiplier reads 52 bits, and a subtraction adds 2p first.

use std::arch::x86_64::*;

pub const LANES: usize = 8;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// One integer, with its least significant limb first.
pub type Limbs = [u64; 5];
/// One bit for each lane.
pub type Mask = u8;

pub const ZERO: Limbs = [0; 5];
pub const ONE: Limbs = [1, 0, 0, 0, 0];
const TWICE_P: Limbs = [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

#[derive(Clone, Copy)]
pub struct Field([__m512i; 5]);

/// The low 255 bits of a little-endian number, which may be p or more.
pub fn limbs_of(bytes: &[u8; 32]) -> Limbs {
    let word_at = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes follow"));
    [word_at(0), word_at(6) >> 3, word_at(12) >> 6, word_at(19) >> 1, word_at(24) >> 12].map(|word| word & LIMB_MASK)
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn splat(limbs: Limbs) -> Self {
        Self::from_lanes([&limbs; LANES])
    }

    #[inline]
    pub fn from_lanes(lanes: [&Limbs; LANES]) -> Self {
        Self(std::array::from_fn(|limb| bytemuck::cast(lanes.map(|lane| lane[limb]))))
    }

    #[inline]
    pub fn lane(&self, lane: usize) -> Limbs {
        self.0.map(|limb| bytemuck::cast::<_, [u64; LANES]>(limb)[lane])
    }

    /// Takes the lanes of `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn blend(mut self, mask: Mask, other: &Self) -> Self {
        for n in 0..5 {
            self.0[n] = _mm512_mask_blend_epi64(mask, self.0[n], other.0[n]);
        }
        self
    }

    /// Lane n gets what lane n XOR `distance` held.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn swap_lanes(mut self, distance: u64) -> Self {
        let sources = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), splat(distance));
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(sources, *limb);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add(mut self, other: &Self) -> Self {
        for n in 0..5 {
            self.0[n] = _mm512_add_epi64(self.0[n], other.0[n]);
        }
        self.carry()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn sub(mut self, other: &Self) -> Self {
        for (n, twice_p) in TWICE_P.into_iter().enumerate() {
            self.0[n] = _mm512_sub_epi64(_mm512_add_epi64(self.0[n], splat(twice_p)), other.0[n]);
        }
        self.carry()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn negate(&self) -> Self {
        Self::splat(ZERO).sub(self)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        // The multiplier splits a product at bit 52, so a high half counts twice in the next limb. A sum is below 2^56.
        for n in 1..10 {
            low[n] = _mm512_add_epi64(low[n], _mm512_add_epi64(high[n], high[n]));
        }
        // 2^255 is 19. A sum is now below 2^61.
        let mut limbs = [splat(0); 5];
        for n in 0..5 {
            let (once, sixteen_times) = (low[n + 5], _mm512_slli_epi64::<4>(low[n + 5]));
            let thrice = _mm512_add_epi64(once, _mm512_add_epi64(once, once));
            limbs[n] = _mm512_add_epi64(_mm512_add_epi64(low[n], sixteen_times), thrice);
        }
        Self(limbs).carry()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn square(&self) -> Self {
        self.mul(self)
    }

    /// Raises it to the power (p - 5) / 8, which is 2^252 - 3.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn pow_p58(&self) -> Self {
        // `ones_n` is the power whose exponent is n ones in binary.
        let ones_2 = self.shift_exponent(1, self);
        let ones_4 = ones_2.shift_exponent(2, &ones_2);
        let ones_5 = ones_4.shift_exponent(1, self);
        let ones_10 = ones_5.shift_exponent(5, &ones_5);
        let ones_20 = ones_10.shift_exponent(10, &ones_10);
        let ones_25 = ones_20.shift_exponent(5, &ones_5);
        let ones_50 = ones_25.shift_exponent(25, &ones_25);
        let ones_100 = ones_50.shift_exponent(50, &ones_50);
        let ones_200 = ones_100.shift_exponent(100, &ones_100);
        let ones_250 = ones_200.shift_exponent(50, &ones_50);
        ones_250.shift_exponent(2, self)
    }

    /// Squares it `bits` times, and multiplies that by `factor`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn shift_exponent(mut self, bits: u32, factor: &Self) -> Self {
        for _ in 0..bits {
            self = self.square();
        }
        self.mul(factor)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn equals(&self, other: &Self) -> Mask {
        let mut bits = splat(0);
        for limb in self.sub(other).canonical() {
            bits = _mm512_or_si512(bits, limb);
        }
        _mm512_cmpeq_epi64_mask(bits, splat(0))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_odd(&self) -> Mask {
        _mm512_test_epi64_mask(self.canonical()[0], splat(1))
    }

    /// The limbs of the same number below p.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn canonical(&self) -> [__m512i; 5] {
        // It is below 2p, and it is p or more exactly if adding 19 carries into bit 255.
        let mut carry = splat(19);
        for limb in self.0 {
            carry = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, carry));
        }
        // To take p away is then to add 19 and drop that bit.
        carry = _mm512_madd52lo_epu64(splat(0), carry, splat(19));
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            (*limb, carry) = (_mm512_and_si512(sum, splat(LIMB_MASK)), _mm512_srli_epi64::<LIMB_BITS>(sum));
        }
        limbs
    }

    /// Moves each limb's excess, which is below 2^13, to the next. That of the last comes round as 19 times as much.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn carry(self) -> Self {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = _mm512_and_si512(*limb, splat(LIMB_MASK));
        }
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], _mm512_srli_epi64::<LIMB_BITS>(self.0[4]), splat(19));
        for (limb, below) in limbs[1..].iter_mut().zip(self.0) {
            *limb = _mm512_add_epi64(*limb, _mm512_srli_epi64::<LIMB_BITS>(below));
        }
        Self(limbs)
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn splat(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}
