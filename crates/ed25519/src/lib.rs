//! A server's checks of Ed25519 signatures.
//!
//! The verdicts are those of [`PublicKey::signed`], which follows ZIP 215. On a processor with AVX2 or AVX-512 they are reached
//! sooner, by working on eight curve points at once. Elsewhere, and in every client, the library does the work.
//! Only public values pass through this crate, so nothing in it needs to take constant time.
//! See `journal/2027-01-08-eight-signatures-at-once.md`.

#[cfg(target_arch = "x86_64")]
mod vector;

use rand::CryptoRng;
use troth_model::{PublicKey, Signature};

/// Whether `key` has signed `message`. It is quickest for the keys that sign most often.
pub fn is_signed(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(processor) = vector::Processor::detect().next() {
        return processor.is_signed(key, message, signature);
    }
    key.signed(message, signature)
}

/// Whether every signature is good. Whoever made them must not be able to predict `random`.
pub fn all_signed<M: AsRef<[u8]>>(
    items: impl IntoIterator<Item = (PublicKey, M, Signature)>,
    random: impl CryptoRng,
) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(processor) = vector::Processor::detect().next() {
        return processor.all_signed(items, random);
    }
    PublicKey::all_signed(items, random)
}
