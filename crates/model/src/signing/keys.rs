//! Public keys as curve points, and a cache of them.
//!
//! Decompressing a key costs a third as much as checking a signature in a batch, and the same few keys sign nearly
//! everything. The cache is direct-mapped and has a fixed size. Anyone can evict a key by choosing another for the same
//! slot, but a miss costs only about what each check would cost without the cache.

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use super::PublicKey;

/// A full cache takes 1.7 MB.
const SLOTS: usize = 4096;

static CACHE: [Mutex<Option<Arc<DecompressedKey>>>; SLOTS] = [const { Mutex::new(None) }; SLOTS];

pub struct DecompressedKey {
    /// A point can have several encodings. Each is a key of its own, since a signature covers the encoding.
    pub key: PublicKey,
    /// The verification equation subtracts a multiple of the key.
    pub negated: EdwardsPoint,
    shifted: OnceLock<EdwardsPoint>,
}

impl DecompressedKey {
    /// Returns `None` if `key` is not the encoding of a point on the curve.
    pub fn of(key: &PublicKey) -> Option<Arc<Self>> {
        let slot = &CACHE[slot_of(key)];
        let lock = || slot.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(cached) = lock().as_ref().filter(|cached| cached.key == *key) {
            return Some(cached.clone());
        }
        let negated = -CompressedEdwardsY(key.0).decompress()?;
        let decompressed = Arc::new(Self { key: *key, negated, shifted: OnceLock::new() });
        *lock() = Some(decompressed.clone());
        Some(decompressed)
    }

    /// Returns 2^128 times [`Self::negated`]. It is computed on first use, since batches do not need it.
    pub fn shifted(&self) -> &EdwardsPoint {
        self.shifted.get_or_init(|| {
            let two_to_the_128 = Scalar::from(u128::MAX) + Scalar::ONE;
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&two_to_the_128, &self.negated, &Scalar::ZERO)
        })
    }
}

fn slot_of(key: &PublicKey) -> usize {
    usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % SLOTS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Domain, SecretKey, digest};

    #[test]
    fn keys_that_share_a_slot_cannot_sign_for_each_other() {
        let mut secrets = (0_u32..).map(|n| SecretKey::from_seed(digest(Domain::Batch, &n.to_le_bytes()).0));
        let member = secrets.next().unwrap();
        let forger = secrets.find(|other| slot_of(&other.public()) == slot_of(&member.public())).unwrap();
        for (signer, other) in [(&forger, &member), (&member, &forger), (&forger, &member)] {
            let signature = signer.sign(b"message");
            assert!(signer.public().signed(b"message", &signature));
            assert!(!other.public().signed(b"message", &signature));
        }
    }
}
