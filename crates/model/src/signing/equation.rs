//! The verification equation of ZIP 215, for one signature and for a batch.
//!
//! A signature `(R, s)` by the key `A` on the message `M` is good if `A` and `R` encode points on the curve, canonically
//! or not, `s` is less than the order of the base point `B`, and
//!
//! ```text
//! [8]([s]B - [k]A - R) = 0        where k = SHA-512(R, A, M)
//! ```
//!
//! `ed25519-zebra` checks the same equation, and the tests compare the verdicts. It has no way to reuse the work that
//! depends only on the key, which is why the equation is written out here. See `journal/2027-01-08-a-cheaper-intake.md`.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    scalar::HalfWidthScalar,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use rand_core::CryptoRng;
use sha2::{Digest, Sha512};

use super::{PublicKey, Signature, keys::DecompressedKey};

/// Checks one signature.
pub fn holds(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let Some(Terms { r, s, k }) = Terms::decode(key, message, signature) else { return false };
    let Some(a) = DecompressedKey::of(key) else { return false };
    // [k]A = [low]A + [high]([2^128]A), and the two products share 128 doublings where one would need 253.
    let halves = k.as_bytes().as_chunks().0;
    let [low, high] = [halves[0], halves[1]].map(HalfWidthScalar::from_bytes);
    let expected_r = EdwardsPoint::vartime_triple_scalar_mul_basepoint(&low, &a.negated, &high, a.shifted(), &s);
    (expected_r - r).mul_by_cofactor().is_identity()
}

/// The sum of many signatures' equations, each multiplied by a random coefficient of 128 bits. If any signature is bad,
/// the sum is zero with a probability of at most 2^-128.
pub struct Batch {
    /// The base point comes first. Each distinct key is here once, and so is each signature's `R`.
    points: Vec<EdwardsPoint>,
    scalars: Vec<Scalar>,
    /// Each key with its index in `points`. A batch is short enough for a linear search.
    keys: Vec<(PublicKey, usize)>,
}

impl Batch {
    pub fn new() -> Self {
        Self { points: vec![ED25519_BASEPOINT_POINT], scalars: vec![Scalar::ZERO], keys: Vec::new() }
    }

    /// Returns `None` if the key or the signature does not decode, which makes the signature bad.
    #[must_use]
    pub fn add(
        &mut self,
        key: &PublicKey,
        message: &[u8],
        signature: &Signature,
        random: &mut dyn CryptoRng,
    ) -> Option<()> {
        let Terms { r, s, k } = Terms::decode(key, message, signature)?;
        let key_index = self.index_of(key)?;
        let mut bytes = [0; size_of::<u128>()];
        random.fill_bytes(&mut bytes);
        let coefficient = Scalar::from(u128::from_le_bytes(bytes));
        self.scalars[0] += coefficient * s;
        self.scalars[key_index] += coefficient * k;
        // The point is negated and not the coefficient, which would then be twice as long.
        self.points.push(-r);
        self.scalars.push(coefficient);
        Some(())
    }

    pub fn holds(&self) -> bool {
        EdwardsPoint::vartime_multiscalar_mul(&self.scalars, &self.points).mul_by_cofactor().is_identity()
    }

    fn index_of(&mut self, key: &PublicKey) -> Option<usize> {
        if let Some(&(_, index)) = self.keys.iter().find(|(other, _)| other == key) {
            return Some(index);
        }
        let index = self.points.len();
        self.points.push(DecompressedKey::of(key)?.negated);
        self.scalars.push(Scalar::ZERO);
        self.keys.push((*key, index));
        Some(index)
    }
}

/// What one signature puts into the equation.
struct Terms {
    r: EdwardsPoint,
    s: Scalar,
    k: Scalar,
}

impl Terms {
    fn decode(key: &PublicKey, message: &[u8], signature: &Signature) -> Option<Self> {
        let halves = signature.0.as_chunks().0;
        let [r, s] = [halves[0], halves[1]];
        Some(Self {
            s: Scalar::from_canonical_bytes(s).into_option()?,
            r: CompressedEdwardsY(r).decompress()?,
            k: challenge(&r, key, message),
        })
    }
}

/// It hashes the encodings as they were received, also those that are not canonical.
fn challenge(r: &[u8; 32], key: &PublicKey, message: &[u8]) -> Scalar {
    let hash = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message).finalize();
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

#[cfg(test)]
mod tests;
