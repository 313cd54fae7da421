//! The checks for a processor with AVX2 or AVX-512.

mod batch;
mod digits;
mod field;
mod frequent_keys;
mod point;
mod table;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use fearless_simd::{Avx2, Avx512, Level, Simd};
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};
use std::sync::OnceLock;
use troth_model::{PublicKey, Signature};

use field::{Avx2Field, IfmaField};
use frequent_keys::FrequentKeys;
use table::Table;

/// They only save time, so all servers in one process can share them.
static FREQUENT_KEYS: FrequentKeys<Table> = FrequentKeys::new();
static BASE: OnceLock<Table> = OnceLock::new();

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub enum Processor {
    Ifma(Avx512),
    Avx2(Avx2),
}

/// What a signature claims: that `s` times the base point is `r` plus `k` times the key, but for a point of small order.
struct Claim {
    key: PublicKey,
    r: [u8; 32],
    s: Scalar,
    k: Scalar,
}

impl Processor {
    /// Each kind that this one can act as, the quickest first.
    pub fn detect() -> impl Iterator<Item = Self> {
        let level = Level::new();
        level.as_avx512().map(Self::Ifma).into_iter().chain(level.as_avx2().map(Self::Avx2))
    }

    pub fn is_signed(self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        if let Some(table) = FREQUENT_KEYS.get(key) {
            return Claim::new(key, message, signature).is_some_and(|claim| self.holds(&claim, &table));
        }
        let is_signed = key.signed(message, signature);
        if is_signed {
            FREQUENT_KEYS.note_miss(key, || self.make_table(&key.0));
        }
        is_signed
    }

    pub fn all_signed<M: AsRef<[u8]>>(
        self,
        items: impl IntoIterator<Item = (PublicKey, M, Signature)>,
        mut random: impl CryptoRng,
    ) -> bool {
        let items = Vec::from_iter(items);
        // Any batch takes 252 doublings in each lane, so the library is quicker for a short one.
        let batch_len_min = if matches!(self, Self::Ifma(_)) { 4 } else { 32 };
        if items.len() < batch_len_min {
            return PublicKey::all_signed(items, random);
        }
        let claims = items.iter().map(|(key, message, signature)| Claim::new(key, message.as_ref(), signature));
        let claims: Option<Vec<_>> = claims.map(|claim| Some((claim?, random.random()))).collect();
        claims.is_some_and(|claims| self.all_hold(&claims))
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

/// Compiles `$work` once for each kind of processor, with `$field` as that kind's field, and runs it.
macro_rules! on_processor {
    ($processor:expr, |$token:ident, $field:ident| $work:expr) => {
        match $processor {
            Processor::Ifma($token) => {
                type $field = IfmaField;
                $token.vectorize(
                    #[inline(always)]
                    || $work,
                )
            }
            Processor::Avx2($token) => {
                type $field = Avx2Field;
                $token.vectorize(
                    #[inline(always)]
                    || $work,
                )
            }
        }
    };
}

impl Processor {
    fn make_table(self, point: &[u8; 32]) -> Option<Table> {
        on_processor!(self, |token, F| Table::new::<F>(token, point))
    }

    fn holds(self, claim: &Claim, key: &Table) -> bool {
        let base = BASE.get_or_init(|| self.make_table(&ED25519_BASEPOINT_COMPRESSED.0).expect("it is on the curve"));
        on_processor!(self, |token, F| table::holds::<F>(token, claim, key, base))
    }

    fn all_hold(self, claims: &[(Claim, u128)]) -> bool {
        on_processor!(self, |token, F| batch::all_hold::<F>(token, claims))
    }
}

#[cfg(test)]
mod tests;
