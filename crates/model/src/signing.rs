//! Ed25519, checked by the ZIP-215 rules.
//!
//! The consensus engine checks by those rules, so everyone must. Under a stricter set, one faulty signer could make a
//! certificate that servers accept and clients refuse. They also make a batch agree with its signatures checked singly.

mod coefficients;

use borsh::{BorshDeserialize, BorshSerialize};
use coefficients::Coefficients;
use curve25519_dalek::{
    Scalar,
    edwards::{CompressedEdwardsY, EdwardsPoint},
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

#[derive(Clone)]
pub struct SecretKey(SigningKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a key is one line of 64 hex digits")]
pub struct BadKey;

impl PublicKey {
    pub fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        // A batch of one gives the same verdict, and spares a browser the download of a second algorithm and its table.
        if cfg!(target_family = "wasm") {
            return Self::is_good_batch(&[(*self, message, *signature)]);
        }
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok())
    }

    /// Anyone can sign for a key of small order, so such keys are refused when they are registered.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_none_or(|point| point.is_small_order() || !is_torsion_free(point))
    }

    /// Whether every one is good. About twice as fast as checking each, and faster still when keys repeat.
    pub fn all_signed<M: AsRef<[u8]>>(
        items: impl IntoIterator<Item = (Self, M, Signature)>,
        random: impl rand_core::CryptoRng,
    ) -> bool {
        let mut batch = batch::Verifier::new();
        for (key, message, signature) in items {
            batch.queue((VerificationKeyBytes::from(key.0), signature.0.into(), message.as_ref()));
        }
        batch.verify(random).is_ok()
    }

    /// Returns the index of the first bad signature. They are checked as one batch, and singly only if that fails.
    pub fn first_bad_signature(items: &[(Self, &[u8], Signature)]) -> Option<usize> {
        if Self::is_good_batch(items) {
            return None;
        }
        items.iter().position(|(key, message, signature)| !key.signed(message, signature))
    }

    fn is_good_batch(items: &[(Self, &[u8], Signature)]) -> bool {
        Self::all_signed(items.iter().copied(), Coefficients::for_batch(items))
    }
}

impl SecretKey {
    /// `seed` must be random and secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Reads what a key file holds.
    pub fn from_hex(text: &str) -> Result<Self, BadKey> {
        hex::FromHex::from_hex(text.trim()).map(Self::from_seed).map_err(|_| BadKey)
    }

    pub fn to_hex(&self) -> String {
        hex::encode(self.seed())
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

/// Whether the group's order times `point` is the identity. The library's own method would add its constant-time
/// multiplication to a browser's first download.
fn is_torsion_free(point: EdwardsPoint) -> bool {
    let order_less_one = Scalar::ZERO - Scalar::ONE;
    (EdwardsPoint::vartime_multiscalar_mul([order_less_one], [point]) + point).is_identity()
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the secret key of {}", self.public())
    }
}

#[cfg(test)]
#[test]
fn torsion_is_found_as_the_library_finds_it() {
    for multiple in 0..20u64 {
        for torsion in curve25519_dalek::constants::EIGHT_TORSION {
            let point = EdwardsPoint::mul_base(&multiple.into()) + torsion;
            assert_eq!(is_torsion_free(point), point.is_torsion_free());
        }
    }
}
