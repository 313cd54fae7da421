//! A Bloom filter of the keys in an image. Every insert must check that its primary key is free, and with this filter
//! about 99 in 100 of those checks need no read.
//!
//! The hash needs no secret. A writer who aims at false positives costs a server one read for each look-up, as it could
//! by looking up keys that exist.

use crate::{Shape, run::Item};
use troth_model::{Era, Malformed};
use xxhash_rust::xxh3::xxh3_64;

const BITS_PER_KEY: usize = 10;
const PROBES: u32 = 7;

pub struct Filter(pub Box<[u8]>);

impl Filter {
    pub fn of(shape: &Shape, items: &[Item]) -> Result<Self, Malformed> {
        if shape.id.index != 0 || shape.id.era != Era::Live {
            return Ok(Self(Box::default()));
        }
        let mut bits = vec![0; (items.len() * BITS_PER_KEY).div_ceil(8)];
        for item in items {
            for (byte, mask) in probes(bits.len(), &shape.key_of(item.row)?) {
                bits[byte] |= mask;
            }
        }
        Ok(Self(bits.into()))
    }

    /// An empty filter rules nothing out.
    pub fn may_hold(&self, key: &[u8]) -> bool {
        self.0.is_empty() || probes(self.0.len(), key).all(|(byte, mask)| self.0[byte] & mask != 0)
    }
}

/// Double hashing, with each probe scaled to the filter's length.
fn probes(filter_bytes: usize, key: &[u8]) -> impl Iterator<Item = (usize, u8)> + use<> {
    let hash = xxh3_64(key);
    (0..PROBES).map(move |n| {
        let probe = (hash as u32).wrapping_add(n.wrapping_mul((hash >> 32) as u32));
        let bit = (u64::from(probe) * 8 * filter_bytes as u64) >> 32;
        (bit as usize / 8, 1 << (bit % 8))
    })
}
