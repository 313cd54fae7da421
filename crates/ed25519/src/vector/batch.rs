//! Checks many signatures by one equation: with a random z for each, 8 (Σ z R + Σ z k A - Σ z s B) is the identity.
//!
//! The terms of one key are merged. The sum is taken by Straus's method, with each lane adding up every eighth term.

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use std::{array, collections::BTreeMap};

use super::{
    Claim,
    digits::{self, DIGIT_BITS, SCALAR_DIGITS},
    field::{Field, LANES},
    point::{Addends, Points},
};

/// Each claim comes with 128 random bits.
#[inline(always)]
pub fn all_hold<F: Field>(token: F::Token, claims: &[(Claim, u128)]) -> bool {
    let (mut by_key, mut of_base) = (BTreeMap::<_, Scalar>::new(), Scalar::ZERO);
    let mut short_terms = Vec::with_capacity(claims.len());
    for (Claim { key, r, s, k }, random) in claims {
        let (z, digits) = digits::coefficient(*random);
        short_terms.push((r, digits));
        *by_key.entry(&key.0).or_default() += z * k;
        of_base -= z * s;
    }
    let long_terms = by_key.into_iter().chain([(&ED25519_BASEPOINT_COMPRESSED.0, of_base)]);
    let long_terms = Vec::from_iter(long_terms.map(|(point, scalar)| (point, digits::of_scalar(&scalar))));

    let mut by_place = vec![Points::<F>::identity(token); SCALAR_DIGITS];
    if add_terms(token, &mut by_place, &short_terms).is_none() || add_terms(token, &mut by_place, &long_terms).is_none()
    {
        return false;
    }
    let mut sum = Points::identity(token);
    for place in by_place.iter().rev() {
        sum = sum.shift(DIGIT_BITS).add(&place.addends());
    }
    sum.sum_has_small_order()
}

/// Adds each point, times each digit of its scalar, to the sum for that digit's place. `None` if a point is not on the curve.
#[inline(always)]
fn add_terms<F: Field, const DIGITS: usize>(
    token: F::Token,
    by_place: &mut [Points<F>],
    terms: &[(&[u8; 32], [i8; DIGITS])],
) -> Option<()> {
    for terms in terms.chunks(LANES) {
        let nothing = (terms[0].0, [0; DIGITS]);
        let terms: [_; LANES] = array::from_fn(|lane| terms.get(lane).unwrap_or(&nothing));
        let multiples = Points::decompress(token, terms.map(|(point, _)| *point))?.multiples();
        for (place, sum) in by_place[..DIGITS].iter_mut().enumerate() {
            *sum = sum.add(&Addends::select(&multiples, terms.map(|(_, digits)| digits[place])));
        }
    }
    Some(())
}
