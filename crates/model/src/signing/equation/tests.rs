//! Every verdict must be that of `ed25519-zebra`, the reference for ZIP 215, whether a signature is checked alone or in a batch.

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::VerificationKey;
use std::collections::BTreeSet;

use super::*;
use crate::SecretKey;

/// Returns the reference's verdict, and asserts that each way of checking agrees with it.
fn verdict(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    let expected = VerificationKey::try_from(key.0).is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok());
    let item = (key, message, signature);
    let honest = SecretKey::from_seed([1; 32]);
    let good = (honest.public(), b"good".as_slice(), honest.sign(b"good"));
    for batch in [&[item][..], &[good, item], &[item, good, item]] {
        assert_eq!(holds(&key, message, &signature), expected, "{item:?}");
        assert_eq!(PublicKey::is_good_batch(batch), expected, "{batch:?}");
    }
    expected
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].concat().try_into().unwrap())
}

/// The encodings of every y from p - 1 to 2^255 - 1 and from 0 to 18, with either sign.
fn edge_encodings() -> impl Iterator<Item = [u8; 32]> {
    let high = (0xec..=0xff).map(|first| (first, 0xff));
    let low = (0..19).map(|first| (first, 0));
    high.chain(low).flat_map(|(first, rest)| {
        [0, 0x80].map(|sign| {
            let mut bytes = [rest; 32];
            bytes[0] = first;
            bytes[31] = rest & 0x7f | sign;
            bytes
        })
    })
}

#[test]
fn the_196_signatures_of_small_order_that_zip_215_accepts_are_good() {
    let is_small = |bytes: &_| CompressedEdwardsY(*bytes).decompress().is_some_and(|point| point.is_small_order());
    let canonical = EIGHT_TORSION.map(|point| point.compress().0);
    let encodings = BTreeSet::from_iter(edge_encodings().filter(is_small).chain(canonical));
    assert_eq!(encodings.len(), 14);
    for key in &encodings {
        for r in &encodings {
            assert!(verdict(PublicKey(*key), b"Zcash", signature(*r, [0; 32])));
            assert!(!verdict(PublicKey(*key), b"Zcash", signature(*r, Scalar::ONE.to_bytes())));
        }
    }
}

#[test]
fn an_encoding_at_the_edge_of_the_field_is_good_only_if_its_point_has_small_order() {
    let identity = EIGHT_TORSION[0].compress().0;
    for bytes in edge_encodings() {
        let is_small = CompressedEdwardsY(bytes).decompress().is_some_and(|point| point.is_small_order());
        assert_eq!(verdict(PublicKey(bytes), b"", signature(identity, [0; 32])), is_small);
        assert_eq!(verdict(PublicKey(identity), b"", signature(bytes, [0; 32])), is_small);
    }
}

#[test]
fn torsion_in_the_key_or_in_r_is_ignored() {
    let [secret, nonce] = [7_u8, 11].map(|n| Scalar::from(n).invert());
    for key_torsion in EIGHT_TORSION {
        for r_torsion in EIGHT_TORSION {
            let key = PublicKey((EdwardsPoint::mul_base(&secret) + key_torsion).compress().0);
            let r = (EdwardsPoint::mul_base(&nonce) + r_torsion).compress().0;
            let s = nonce + challenge(&r, &key, b"message") * secret;
            assert!(verdict(key, b"message", signature(r, s.to_bytes())));
            assert!(!verdict(key, b"another", signature(r, s.to_bytes())));
        }
    }
}

#[test]
fn adding_the_order_of_the_group_to_s_makes_a_signature_bad() {
    let secret = SecretKey::from_seed([2; 32]);
    let mut signature = secret.sign(b"message");
    // The order is one more than the scalar -1.
    let mut carry = 1;
    for (byte, added) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(added) + u16::from(carry)).to_le_bytes();
    }
    assert!(!verdict(secret.public(), b"message", signature));
}

#[test]
fn any_flipped_bit_makes_a_signature_bad() {
    let secret = SecretKey::from_seed([1; 32]);
    let honest = [secret.public().0.as_slice(), &secret.sign(b"message").0, b"message"].concat();
    let check = |bytes: &[u8]| {
        let (key, rest) = bytes.split_first_chunk().unwrap();
        let (signature, message) = rest.split_first_chunk().unwrap();
        verdict(PublicKey(*key), message, Signature(*signature))
    };
    assert!(check(&honest));
    for bit in 0..8 * honest.len() {
        let mut changed = honest.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!check(&changed), "bit {bit}");
    }
}

/// From 190 points on, the library multiplies by another algorithm.
#[test]
fn a_batch_of_any_length_with_repeated_keys_fails_for_one_forgery() {
    let messages = Vec::from_iter((0..300_u16).map(u16::to_le_bytes));
    let secrets = Vec::from_iter((0..7).map(|seed| SecretKey::from_seed([seed; 32])));
    let signed = messages.iter().zip(secrets.iter().cycle());
    let items = Vec::from_iter(signed.map(|(message, key)| (key.public(), message.as_slice(), key.sign(message))));
    assert!(PublicKey::is_good_batch(&[]));
    for len in [1, 2, 8, 181, 182, 300] {
        assert!(PublicKey::is_good_batch(&items[..len]));
        for place in [0, len / 2, len - 1] {
            let mut forged = items[..len].to_vec();
            forged[place].0 = secrets[(place + 1) % secrets.len()].public();
            assert_eq!(PublicKey::first_bad_signature(&forged), Some(place));
        }
    }
}
