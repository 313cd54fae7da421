//! The checks for a processor with AVX-512 IFMA, which multiplies eight pairs of 52-bit numbers at once.

mod batch;
mod digits;
mod field;
mod frequent_keys;
mod point;
mod table;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use fearless_simd::{Avx512, Level, kernel};
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};
use std::sync::OnceLock;
use troth_model::{PublicKey, Signature};

use frequent_keys::FrequentKeys;
use table::Table;

/// Fewer signatures are quicker to check one by one.
const BATCH_LEN_MIN: usize = 4;

/// They only save time, so all servers in one process can share them.
static FREQUENT_KEYS: FrequentKeys<Table> = FrequentKeys::new();
static BASE: OnceLock<Table> = OnceLock::new();

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub struct Processor(Avx512);

/// What a signature claims: that `s` times the base point is `r` plus `k` times the key, but for a point of small order.
struct Claim {
    key: PublicKey,
    r: [u8; 32],
    s: Scalar,
    k: Scalar,
}

impl Processor {
    pub fn detect() -> Option<Self> {
        Level::new().as_avx512().map(Self)
    }

    pub fn is_signed(self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        if let Some(table) = FREQUENT_KEYS.get(key) {
            return Claim::new(key, message, signature).is_some_and(|claim| holds(self.0, &claim, &table));
        }
        let is_signed = key.signed(message, signature);
        if is_signed {
            FREQUENT_KEYS.note_miss(key, || make_table(self.0, &key.0));
        }
        is_signed
    }

    pub fn all_signed<M: AsRef<[u8]>>(
        self,
        items: impl IntoIterator<Item = (PublicKey, M, Signature)>,
        mut random: impl CryptoRng,
    ) -> bool {
        let items = Vec::from_iter(items);
        if items.len() < BATCH_LEN_MIN {
            return items.iter().all(|(key, message, signature)| self.is_signed(key, message.as_ref(), signature));
        }
        let claims = items.iter().map(|(key, message, signature)| Claim::new(key, message.as_ref(), signature));
        let claims: Option<Vec<_>> = claims.map(|claim| Some((claim?, random.random()))).collect();
        claims.is_some_and(|claims| all_hold(self.0, &claims))
    }
}

impl Claim {
    /// `None` unless `s` is below the order of the base point.
    fn new(key: &PublicKey, message: &[u8], signature: &Signature) -> Option<Self> {
        let [r, s]: [[u8; 32]; 2] = bytemuck::cast(signature.0);
        let s = Scalar::from_canonical_bytes(s).into_option()?;
        let hash = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message).finalize();
        Some(Self { key: *key, r, s, k: Scalar::from_bytes_mod_order_wide(&hash.into()) })
    }
}

kernel!(
    fn make_table(_token: Avx512, point: &[u8; 32]) -> Option<Table> {
        Table::new(point)
    }
);

kernel!(
    fn holds(_token: Avx512, claim: &Claim, key: &Table) -> bool {
        let base = BASE.get_or_init(|| Table::new(&ED25519_BASEPOINT_COMPRESSED.0).expect("it is on the curve"));
        table::holds(claim, key, base)
    }
);

kernel!(
    fn all_hold(_token: Avx512, claims: &[(Claim, u128)]) -> bool {
        batch::all_hold(claims)
    }
);

#[cfg(test)]
mod tests;
