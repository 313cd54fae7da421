//! Each way of checking is compared with the library. A processor without the instructions has nothing to compare.

use curve25519_dalek::{
    EdwardsPoint,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
};
use rand::{SeedableRng, rngs::StdRng};
use troth_model::SecretKey;

use super::{
    field::{Element, Field, Multiply},
    *,
};

type Item = (PublicKey, Vec<u8>, Signature);

fn honest(random: &mut StdRng, keys: u8) -> Item {
    let key = SecretKey::from_seed([random.random_range(0..keys); 32]);
    let message = Vec::from_iter((0..random.random_range(0..200)).map(|_| random.random::<u8>()));
    let signature = key.sign(&message);
    (key.public(), message, signature)
}

/// Returns the library's verdict, having seen that a table and a batch give the same.
fn verdict(item: &Item, random: &mut StdRng) -> bool {
    let (key, message, signature) = item;
    let expected = key.signed(message, signature);
    let mut batch = Vec::from_iter((0..random.random_range(0..20)).map(|_| honest(random, 12)));
    batch.insert(random.random_range(0..=batch.len()), item.clone());
    for processor in Processor::detect() {
        let (claim, table) = (Claim::new(key, message, signature), processor.make_table(&key.0));
        let by_table = claim.zip(table).is_some_and(|(claim, table)| processor.holds(&claim, &table));
        assert_eq!(by_table, expected, "{item:?}");
        assert_eq!(processor.is_signed(key, message, signature), expected, "{item:?}");
    }
    check_batch(&batch, expected, random);
    expected
}

/// The equation of a batch is tried even on one that is too short to be worth it.
fn check_batch(batch: &[Item], expected: bool, random: &mut StdRng) {
    for processor in Processor::detect() {
        let claims = batch.iter().map(|(key, message, signature)| Claim::new(key, message, signature));
        let claims: Option<Vec<_>> = claims.map(|claim| Some((claim?, random.random()))).collect();
        assert_eq!(claims.is_some_and(|claims| processor.all_hold(&claims)), expected, "{batch:?}");
    }
    assert_eq!(crate::all_signed(batch.to_vec(), random), expected, "{batch:?}");
}

/// Every encoding whose y is within 40 of 0 or of 2^255, and so all that are not canonical, and those of the points of small order.
fn odd_encodings() -> Vec<[u8; 32]> {
    let with_low_byte = |low, rest| std::array::from_fn(|n| if n == 0 { low } else { rest });
    let ys = (0..40).flat_map(|n| [with_low_byte(n, 0), with_low_byte(255 - n, 255)]);
    let ys = ys.chain(EIGHT_TORSION.map(|point| point.compress().0));
    let mut all =
        Vec::from_iter(ys.flat_map(|y| {
            [0, 128].map(|sign| std::array::from_fn(|n| if n == 31 { y[n] & 127 | sign } else { y[n] }))
        }));
    all.sort_unstable();
    all.dedup();
    all
}

fn signature_of(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature(bytemuck::cast([r, s]))
}

#[test]
fn honest_signatures_pass_and_none_with_a_flipped_bit_does() {
    let random = &mut StdRng::seed_from_u64(1);
    for bit in 0..8 * (32 + 64) {
        let mut item = honest(random, 200);
        assert!(verdict(&item, random));
        *item.0.0.iter_mut().chain(&mut item.2.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!verdict(&item, random));
    }
}

#[test]
fn of_all_odd_encodings_exactly_the_196_pairs_of_zip_215_pass() {
    let random = &mut StdRng::seed_from_u64(2);
    let item = |key, r| (PublicKey(key), b"Zcash".to_vec(), signature_of(r, [0; 32]));
    let identity = EdwardsPoint::default().compress().0;
    let mut small = odd_encodings();
    small.retain(|&point| verdict(&item(point, identity), random) & verdict(&item(identity, point), random));
    let pairs = small.iter().flat_map(|&key| small.iter().map(move |&r| item(key, r)));
    assert_eq!(pairs.filter(|item| verdict(item, random)).count(), 196);
}

#[test]
fn points_of_small_order_may_be_added_to_the_key_and_to_r() {
    let random = &mut StdRng::seed_from_u64(3);
    for (in_key, in_r) in EIGHT_TORSION.into_iter().flat_map(|one| EIGHT_TORSION.map(|other| (one, other))) {
        let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(random.random()));
        let key = PublicKey((ED25519_BASEPOINT_POINT * secret + in_key).compress().0);
        let r = (ED25519_BASEPOINT_POINT * nonce + in_r).compress().0;
        let k = Claim::new(&key, b"mixed", &signature_of(r, [0; 32])).unwrap().k;
        // The second would do for the point opposite to R.
        for (s, expected) in [(k * secret + nonce, true), (k * secret - nonce, false)] {
            assert_eq!(verdict(&(key, b"mixed".to_vec(), signature_of(r, s.to_bytes())), random), expected);
        }
    }
}

#[test]
fn an_s_that_is_not_reduced_is_refused() {
    let random = &mut StdRng::seed_from_u64(4);
    let mut item = honest(random, 1);
    // This adds the order of the base point, as -1 and a carry.
    let mut carry = 1;
    for (byte, more) in item.2.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(more) + u16::from(carry)).to_le_bytes();
    }
    assert!(!verdict(&item, random));
}

#[test]
fn a_forgery_is_found_at_every_place_of_a_batch_and_two_do_not_cancel() {
    let random = &mut StdRng::seed_from_u64(5);
    let shift = |(.., signature): &mut Item, by: Scalar| {
        let [r, s]: [[u8; 32]; 2] = bytemuck::cast(signature.0);
        *signature = signature_of(r, (Scalar::from_bytes_mod_order(s) + by).to_bytes());
    };
    for (len, keys) in [(0, 1), (1, 1), (4, 1), (7, 7), (8, 200), (9, 2), (16, 200), (17, 200), (100, 40)] {
        let batch = Vec::from_iter((0..len).map(|_| honest(random, keys)));
        check_batch(&batch, true, random);
        for place in 0..len {
            let mut forged = batch.clone();
            shift(&mut forged[place], Scalar::ONE);
            check_batch(&forged, false, random);
            shift(&mut forged[(place + 1) % len], -Scalar::ONE);
            check_batch(&forged, len == 1, random);
        }
    }
}

#[test]
fn digits_add_up_to_their_scalar() {
    let sum = |digits: &[i8]| {
        let value = |digit: i8| Scalar::from((digit + 8) as u8) - Scalar::from(8_u8);
        digits.iter().rev().fold(Scalar::ZERO, |sum, &digit| sum * Scalar::from(16_u8) + value(digit))
    };
    for number in [0, 1, u128::MAX / 15 * 7, u128::MAX / 15 * 7 + 1, u128::MAX / 15 * 8, u128::MAX] {
        let (coefficient, digits) = digits::coefficient(number);
        assert_eq!(sum(&digits), coefficient);
        for scalar in [Scalar::from(number), -Scalar::from(number)] {
            assert_eq!(sum(&digits::of_scalar(&scalar)), scalar);
        }
    }
}

const LIMB_MAX: u64 = (1 << 51) + (1 << 41) - 1;

fn check_field<F: Field>(token: F::Token, elements: [Element; 3]) {
    let [a, b, c] = elements.map(|element| F::splat(token, element));
    let results = [a.add(&b), a.sub(&b), a.mul(&b), a.square(), a.negate()].map(|result| result.lane(0));
    let [product, square] = [elements[0].mul(&elements[1]), elements[0].square()];
    assert!(
        results.iter().chain([&product, &square]).flat_map(|one| one.0).all(|limb| limb <= LIMB_MAX),
        "{elements:?}"
    );
    let pairs = [
        (a.mul(&b), F::splat(token, product)),
        (a.square(), F::splat(token, square)),
        (a.square(), a.mul(&a)),
        (a.add(&b).mul(&c), a.mul(&c).add(&b.mul(&c))),
        (a.sub(&b).mul(&c), a.mul(&c).sub(&b.mul(&c))),
        (a.mul(&b).mul(&c), a.mul(&b.mul(&c))),
    ];
    assert!(pairs.iter().all(|(left, right)| left.equals(right) == 255), "{elements:?}");
    assert_eq!(a.add(&F::splat(token, Element::ONE)).equals(&a), 0, "{elements:?}");
    // The modulus is odd.
    assert_eq!(a.is_odd() ^ a.negate().is_odd(), !a.equals(&F::splat(token, Element::ZERO)), "{elements:?}");
}

/// Random signatures would almost never reach the limbs at which a carry can go wrong.
#[test]
fn each_field_keeps_its_laws_and_its_bound_on_extreme_limbs() {
    let random = &mut StdRng::seed_from_u64(6);
    let extremes = [0, 1, (1 << 51) - 20, (1 << 51) - 19, (1 << 51) - 18, (1 << 51) - 1, 1 << 51, LIMB_MAX];
    for _ in 0..100_000 {
        let mut limb = || extremes.get(random.random_range(0..9)).copied().unwrap_or(random.random_range(0..LIMB_MAX));
        let elements = [(); 3].map(|()| Element([(); 5].map(|()| limb())));
        Processor::detect().for_each(|processor| match processor {
            Processor::Ifma(token) => check_field::<IfmaField>(token, elements),
            Processor::Avx2(token) => check_field::<Avx2Field>(token, elements),
        });
    }
}
