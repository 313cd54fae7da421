//! The library has other code for each kind of processor, and for small and large batches. Validators must all agree, so these
//! tests hold whichever code this machine runs to verdicts that follow from ZIP 215 alone.

use curve25519_dalek::{Scalar, constants::EIGHT_TORSION};
use troth_model::{PublicKey, SecretKey, Signature};

type Item = (PublicKey, &'static [u8], Signature);

const MESSAGE: &[u8] = b"a write";
/// The library changes its method at 190 points, and its window at 500 and 800.
const BATCH_LENS: [usize; 6] = [0, 8, 100, 200, 512, 900];

fn honest(count: usize) -> Vec<Item> {
    let keys = Vec::from_iter((0..count).map(|n| {
        let mut seed = [0; 32];
        seed[..size_of::<usize>()].copy_from_slice(&n.to_le_bytes());
        SecretKey::from_seed(seed)
    }));
    keys.iter().map(|key| (key.public(), MESSAGE, key.sign(MESSAGE))).collect()
}

/// The eight points of small order, and the six other encodings of them that ZIP 215 accepts.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let y = |first: u8, middle: u8, last: u8| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    };
    let negative_zeros = [y(1, 0, 0x80), y(0xec, 0xff, 0xff)];
    let unreduced = [y(0xed, 0xff, 0x7f), y(0xed, 0xff, 0xff), y(0xee, 0xff, 0x7f), y(0xee, 0xff, 0xff)];
    EIGHT_TORSION.iter().map(|point| point.compress().0).chain(negative_zeros).chain(unreduced).collect()
}

fn small_order_signatures(s: Scalar) -> Vec<Item> {
    let encodings = small_order_encodings();
    let item = |key, r: [u8; 32]| (PublicKey(key), MESSAGE, Signature([r, s.to_bytes()].concat().try_into().unwrap()));
    encodings.iter().flat_map(|&key| encodings.iter().map(move |&r| item(key, r))).collect()
}

fn is_good((key, message, signature): &Item) -> bool {
    key.signed(message, signature)
}

fn is_good_batch(items: &[&[Item]]) -> bool {
    PublicKey::all_signed(items.concat(), rand::rng())
}

#[test]
fn points_of_small_order_are_accepted_alone_and_in_batches_of_every_size() {
    let (odd, honest) = (small_order_signatures(Scalar::ZERO), honest(900));
    assert_eq!(odd.len(), 196);
    assert!(odd.iter().chain(&honest).all(is_good));
    for (len, some) in BATCH_LENS.into_iter().flat_map(|len| odd.chunks(49).map(move |some| (len, some))) {
        assert!(is_good_batch(&[&honest[..len], some]), "among {len}");
    }
    assert!(!small_order_signatures(Scalar::ONE).iter().any(is_good));
}

#[test]
fn a_flipped_bit_is_refused_alone_and_spoils_a_batch_of_any_size() {
    let honest = honest(900);
    for bit in 0..512 {
        let mut forged = honest[bit];
        forged.2.0[bit / 8] ^= 1 << (bit % 8);
        let len = BATCH_LENS[bit % BATCH_LENS.len()];
        assert!(!is_good(&forged) && !is_good_batch(&[&honest[..len], &[forged]]), "bit {bit} among {len}");
    }
}
