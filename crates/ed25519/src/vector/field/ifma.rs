//! The field on AVX-512 IFMA, which multiplies eight pairs of 52-bit numbers at once.
//!
//! The limbs are those of an [`Element`], and every operation keeps to its bound. That is all that any of them requires:
//! the multiplier reads 52 bits, and a subtraction adds 2p first.

use fearless_simd::{Avx512, kernel};
use std::arch::x86_64::*;

use super::{
    Element, Field, LANES, Mask, Multiply,
    single::{LIMB_BITS, LIMB_MASK},
};

type Limbs = [__m512i; 5];

#[derive(Clone, Copy)]
pub struct IfmaField(Avx512, Limbs);

impl Multiply for IfmaField {
    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        Self(self.0, mul(self.0, &self.1, &other.1))
    }
}

impl Field for IfmaField {
    type Token = Avx512;

    #[inline(always)]
    fn token(&self) -> Avx512 {
        self.0
    }

    #[inline(always)]
    fn from_lanes(token: Avx512, lanes: [&Element; LANES]) -> Self {
        let mut limbs = [[0; LANES]; 5];
        for (lane, element) in lanes.into_iter().enumerate() {
            for (limb, own) in limbs.iter_mut().zip(element.0) {
                limb[lane] = own;
            }
        }
        Self(token, bytemuck::cast(limbs))
    }

    #[inline(always)]
    fn lane(&self, lane: usize) -> Element {
        Element(bytemuck::cast_ref::<_, [[u64; LANES]; 5]>(&self.1).each_ref().map(|limb| limb[lane]))
    }

    #[inline(always)]
    fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self(self.0, blend(self.0, self.1, mask, &other.1))
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        Self(self.0, add(self.0, self.1, &other.1))
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        Self(self.0, sub(self.0, self.1, &other.1))
    }
}

kernel!(
    #[inline(always)]
    fn blend(_token: Avx512, a: Limbs, mask: Mask, b: &Limbs) -> Limbs {
        let mut chosen = a;
        for n in 0..5 {
            chosen[n] = _mm512_mask_blend_epi64(mask, a[n], b[n]);
        }
        chosen
    }
);

kernel!(
    #[inline(always)]
    fn add(token: Avx512, a: Limbs, b: &Limbs) -> Limbs {
        let mut sum = a;
        for n in 0..5 {
            sum[n] = _mm512_add_epi64(a[n], b[n]);
        }
        carry(token, sum)
    }
);

kernel!(
    #[inline(always)]
    fn sub(token: Avx512, a: Limbs, b: &Limbs) -> Limbs {
        let mut difference = a;
        for n in 0..5 {
            let twice_p = _mm512_set1_epi64(2 * (LIMB_MASK as i64 - if n == 0 { 18 } else { 0 }));
            difference[n] = _mm512_sub_epi64(_mm512_add_epi64(a[n], twice_p), b[n]);
        }
        carry(token, difference)
    }
);

kernel!(
    #[inline(always)]
    fn mul(token: Avx512, a: &Limbs, b: &Limbs) -> Limbs {
        let [mut low, mut high] = [[_mm512_setzero_si512(); 10]; 2];
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], a[i], b[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], a[i], b[j]);
            }
        }
        // The multiplier splits a product at bit 52, so a high half counts twice in the next limb. A sum is below 2^56.
        for n in 1..10 {
            low[n] = _mm512_add_epi64(low[n], _mm512_add_epi64(high[n], high[n]));
        }
        // 2^255 is 19. A sum is now below 2^61.
        let mut sums = *a;
        for n in 0..5 {
            let (once, sixteen_times) = (low[n + 5], _mm512_slli_epi64::<4>(low[n + 5]));
            let thrice = _mm512_add_epi64(once, _mm512_add_epi64(once, once));
            sums[n] = _mm512_add_epi64(_mm512_add_epi64(low[n], sixteen_times), thrice);
        }
        carry(token, sums)
    }
);

kernel!(
    /// Moves each limb's excess, which is below 2^13, to the next. That of the last comes round as 19 times as much.
    #[inline(always)]
    fn carry(_token: Avx512, sums: Limbs) -> Limbs {
        let mut limbs = sums;
        for n in 0..5 {
            let kept = _mm512_and_si512(sums[n], _mm512_set1_epi64(LIMB_MASK as i64));
            let excess = _mm512_srli_epi64::<LIMB_BITS>(sums[(n + 4) % 5]);
            limbs[n] = match n {
                0 => _mm512_madd52lo_epu64(kept, excess, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(kept, excess),
            };
        }
        limbs
    }
);
