//! A Bloom filter of the keys in an image. Every insert must check that its primary key is free, and with this filter
//! about 99 in 100 of those checks need no read.
//!
//! A filter starts with the secret seed of its hash. Otherwise a writer could choose keys that pass it, and have a read
//! made for each look-up that is charged as if it found nothing.

use super::TailBytes;
use crate::{
    Shape,
    run::{Item, Items},
    shape::Keys,
};
use troth_model::{Era, Malformed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const BITS_PER_KEY: usize = 10;
const PROBES: u32 = 7;

type Seed = [u8; 8];

#[derive(Clone)]
pub struct Filter(pub Box<[u8]>);

impl Filter {
    pub fn of(shape: &Shape, runs: &[&[Item]]) -> Result<Self, Malformed> {
        if !is_searched_by_key(shape) {
            return Ok(Self(Box::default()));
        }
        let seed: Seed = rand::random();
        let mut bits = vec![0; (runs.iter().map(|run| run.len()).sum::<usize>() * BITS_PER_KEY).div_ceil(8)];
        let mut keys = Keys::new(shape);
        for item in runs.iter().copied().flatten() {
            for (byte, mask) in probes(seed, bits.len(), keys.of(item.row)?) {
                bits[byte] |= mask;
            }
        }
        Ok(Self([&seed[..], &bits].concat().into()))
    }

    pub fn of_tail(shape: &Shape, tail: &TailBytes) -> Result<Self, Malformed> {
        Self::of(shape, &[&if is_searched_by_key(shape) { tail.read()?.1 } else { Items::default() }])
    }

    /// An empty filter rules nothing out.
    pub fn may_hold(&self, key: &[u8]) -> bool {
        let Some((&seed, bits)) = self.0.split_first_chunk() else { return true };
        probes(seed, bits.len(), key).all(|(byte, mask)| bits[byte] & mask != 0)
    }
}

fn is_searched_by_key(shape: &Shape) -> bool {
    shape.id.index == 0 && shape.id.era == Era::Live
}

/// Double hashing, with each probe scaled to the filter's length.
fn probes(seed: Seed, filter_bytes: usize, key: &[u8]) -> impl Iterator<Item = (usize, u8)> + use<> {
    let hash = xxh3_64_with_seed(key, u64::from_le_bytes(seed));
    (0..PROBES).map(move |n| {
        let probe = (hash as u32).wrapping_add(n.wrapping_mul((hash >> 32) as u32));
        let bit = (u64::from(probe) * 8 * filter_bytes as u64) >> 32;
        (bit as usize / 8, 1 << (bit % 8))
    })
}
