//! The coefficients for checking a batch of signatures, in code that has no source of randomness.
//!
//! A batch is sound only if whoever made the signatures could not choose them with the coefficients in hand. Otherwise
//! two bad signatures could be made to cancel. So the coefficients come from a hash of every key, message and signature,
//! as in BIP 340's batch verification: a change to any of them draws all the coefficients anew.

use crate::{Domain, Hash, PublicKey, Signature, digest, wire};
use rand_core::{TryCryptoRng, TryRng, utils::next_word_via_fill};
use std::convert::Infallible;

pub struct Coefficients {
    seed: Hash,
    drawn: u64,
}

impl Coefficients {
    pub fn for_batch(items: &[(PublicKey, &[u8], Signature)]) -> Self {
        Self { seed: digest(Domain::Batch, &wire::encode(&items)), drawn: 0 }
    }
}

impl TryRng for Coefficients {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        for chunk in bytes.chunks_mut(size_of::<Hash>()) {
            self.drawn += 1;
            chunk.copy_from_slice(
                &blake3::keyed_hash(&self.seed.0, &self.drawn.to_le_bytes()).as_bytes()[..chunk.len()],
            );
        }
        Ok(())
    }
}

impl TryCryptoRng for Coefficients {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;
    use curve25519_dalek::Scalar;
    use rand_core::Rng;

    fn shifted(mut signature: Signature, by: Scalar) -> Signature {
        let s = Scalar::from_bytes_mod_order(signature.0[32..].try_into().unwrap());
        signature.0[32..].copy_from_slice((s + by).as_bytes());
        signature
    }

    #[test]
    fn errors_that_cancel_under_the_coefficients_of_the_honest_batch_are_caught() {
        // With one key, the library draws the coefficients in the order of the signatures.
        let key = SecretKey::from_seed([1; 32]);
        let honest = [&b"one"[..], b"two"].map(|message| (key.public(), message, key.sign(message)));
        let mut coefficients = Coefficients::for_batch(&honest);
        let [first, second] = [(); 2].map(|()| {
            let mut bytes = [0; 16];
            coefficients.fill_bytes(&mut bytes);
            Scalar::from(u128::from_le_bytes(bytes))
        });
        assert_ne!(first, second);

        let mut forged = honest;
        forged[0].2 = shifted(honest[0].2, second);
        forged[1].2 = shifted(honest[1].2, -first);
        assert!(PublicKey::all_signed(forged, Coefficients::for_batch(&honest)), "the attack needs known coefficients");
        assert_eq!(PublicKey::first_bad_signature(&forged), Some(0));
        assert_eq!(PublicKey::first_bad_signature(&[honest[0], forged[1]]), Some(1));
        assert_eq!(PublicKey::first_bad_signature(&honest), None);
    }
}
