//! The field on AVX2, which multiplies four pairs of 32-bit numbers at once.
//!
//! Each limb of an [`Element`] is split into one of 26 bits and one of 25, and exceeds those by less than 2^15. Sums take
//! all eight lanes at once, while a product takes the even lanes and then the odd ones.

use fearless_simd::{Avx2, kernel};
use std::{arch::x86_64::*, array};

use super::{Element, Field, LANES, Mask, Multiply};

type Limbs = [__m256i; 10];

#[derive(Clone, Copy)]
pub struct Avx2Field(Avx2, Limbs);

/// Runs the body for each limb's number. The compiler would not unroll a hundred steps, and they are slow in a loop.
macro_rules! for_each_limb {
    ($n:ident => $body:block) => { for_each_limb!($n in 0 1 2 3 4 5 6 7 8 9 => $body) };
    ($n:ident in $($number:literal)* => $body:block) => { $({ let $n: usize = $number; $body })* };
}

const fn bits(limb: usize) -> i32 {
    26 - limb as i32 % 2
}

const fn mask(limb: usize) -> i32 {
    (1 << bits(limb)) - 1
}

impl Multiply for Avx2Field {
    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        Self(self.0, mul(self.0, &self.1, &other.1))
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self(self.0, square(self.0, &self.1))
    }
}

impl Field for Avx2Field {
    type Token = Avx2;

    #[inline(always)]
    fn token(&self) -> Avx2 {
        self.0
    }

    #[inline(always)]
    fn from_lanes(token: Avx2, lanes: [&Element; LANES]) -> Self {
        let mut limbs = [[[0; LANES]; 2]; 5];
        for (lane, element) in lanes.into_iter().enumerate() {
            for ([low, high], own) in limbs.iter_mut().zip(element.0) {
                (low[lane], high[lane]) = (own as u32 & mask(0) as u32, (own >> bits(0)) as u32);
            }
        }
        Self(token, bytemuck::cast(limbs))
    }

    #[inline(always)]
    fn lane(&self, lane: usize) -> Element {
        let limbs: &[[[u32; LANES]; 2]; 5] = bytemuck::cast_ref(&self.1);
        Element(array::from_fn(|n| u64::from(limbs[n][0][lane]) + (u64::from(limbs[n][1][lane]) << bits(0))))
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
    fn blend(_token: Avx2, a: Limbs, lanes: Mask, b: &Limbs) -> Limbs {
        let lane_bits = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
        let lanes = _mm256_cmpeq_epi32(_mm256_and_si256(_mm256_set1_epi32(lanes.into()), lane_bits), lane_bits);
        let mut chosen = a;
        for_each_limb!(n => { chosen[n] = _mm256_blendv_epi8(a[n], b[n], lanes) });
        chosen
    }
);

kernel!(
    #[inline(always)]
    fn add(token: Avx2, a: Limbs, b: &Limbs) -> Limbs {
        let mut sum = a;
        for_each_limb!(n => { sum[n] = _mm256_add_epi32(a[n], b[n]) });
        carry(token, sum)
    }
);

kernel!(
    #[inline(always)]
    fn sub(token: Avx2, a: Limbs, b: &Limbs) -> Limbs {
        let mut difference = a;
        for_each_limb!(n => {
            let twice_p = _mm256_set1_epi32(2 * (mask(n) - if n == 0 { 18 } else { 0 }));
            difference[n] = _mm256_sub_epi32(_mm256_add_epi32(a[n], twice_p), b[n]);
        });
        carry(token, difference)
    }
);

kernel!(
    /// Moves each limb's excess, which is at most 3, to the next. That of the last comes round as 19 times as much.
    #[inline(always)]
    fn carry(_token: Avx2, sums: Limbs) -> Limbs {
        let mut limbs = sums;
        for_each_limb!(n => {
            let below = (n + 9) % 10;
            let excess = _mm256_srlv_epi32(sums[below], _mm256_set1_epi32(bits(below)));
            let excess = if n == 0 { _mm256_mullo_epi16(excess, _mm256_set1_epi32(19)) } else { excess };
            limbs[n] = _mm256_add_epi32(_mm256_and_si256(sums[n], _mm256_set1_epi32(mask(n))), excess);
        });
        limbs
    }
);

kernel!(
    #[inline(always)]
    fn mul(token: Avx2, a: &Limbs, b: &Limbs) -> Limbs {
        let (even, odd) =
            (mul_even::<false>(token, a, b), mul_even::<false>(token, &odd_lanes(token, a), &odd_lanes(token, b)));
        interleave(token, &even, &odd)
    }
);

kernel!(
    #[inline(always)]
    fn square(token: Avx2, a: &Limbs) -> Limbs {
        let odd = odd_lanes(token, a);
        interleave(token, &mul_even::<true>(token, a, a), &mul_even::<true>(token, &odd, &odd))
    }
);

kernel!(
    /// Moves them to the even lanes.
    #[inline(always)]
    fn odd_lanes(_token: Avx2, a: &Limbs) -> Limbs {
        let mut odd = *a;
        for_each_limb!(n => { odd[n] = _mm256_srli_epi64::<32>(a[n]) });
        odd
    }
);

kernel!(
    #[inline(always)]
    fn interleave(_token: Avx2, even: &Limbs, odd: &Limbs) -> Limbs {
        let mut both = *even;
        for_each_limb!(n => { both[n] = _mm256_or_si256(even[n], _mm256_slli_epi64::<32>(odd[n])) });
        both
    }
);

kernel!(
    /// The products of the even lanes, with zeros in the odd ones. For a square, `a` and `b` are the same.
    #[inline(never)]
    fn mul_even<const IS_SQUARE: bool>(_token: Avx2, a: &Limbs, b: &Limbs) -> Limbs {
        let mut sums = [_mm256_setzero_si256(); 10];
        for_each_limb!(j => {
            // 2^255 is 19. This still fits in 32 bits, and no sum reaches 2^60.
            let wrapped = _mm256_mullo_epi32(b[j], _mm256_set1_epi32(19));
            for_each_limb!(i => {
                if !IS_SQUARE || i <= j {
                    // Two limbs of 25 bits each start half a bit higher than the average limb.
                    let doublings = i32::from(i % 2 == 1 && j % 2 == 1) + i32::from(IS_SQUARE && i < j);
                    let left = _mm256_sllv_epi32(a[i], _mm256_set1_epi32(doublings));
                    let product = _mm256_mul_epu32(left, if i + j < 10 { b[j] } else { wrapped });
                    sums[(i + j) % 10] = _mm256_add_epi64(sums[(i + j) % 10], product);
                }
            });
        });
        // Two chains of carries run side by side. Only limbs 1 and 5 end with an excess, which is below 2^14.
        for_each_limb!(n in 0 4 1 5 2 6 3 7 4 8 9 0 => {
            let mut excess = _mm256_srlv_epi64(sums[n], _mm256_set1_epi64x(bits(n).into()));
            if n == 9 {
                let thrice = _mm256_add_epi64(excess, _mm256_add_epi64(excess, excess));
                excess = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(excess));
            }
            sums[n] = _mm256_and_si256(sums[n], _mm256_set1_epi64x(mask(n).into()));
            sums[(n + 1) % 10] = _mm256_add_epi64(sums[(n + 1) % 10], excess);
        });
        sums
    }
);
