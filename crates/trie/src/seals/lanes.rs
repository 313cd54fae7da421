//! BLAKE3 of many short inputs at once, with one input in each lane of the processor's vectors.
//!
//! The `blake3` crate uses vectors in this way only for the chunks of one long input, and its kernels take only whole
//! blocks. A node is one to three blocks long and ends in a partial one. So this is the compression function of the BLAKE3
//! specification (section 2.2), for keyed inputs of one chunk. The tests compare it with the crate at every length.

use super::arena::{Padded, SLACK_BYTES};
use fearless_simd::{Level, dispatch, prelude::*};
use troth_model::{Domain, digest};

/// The most inputs that are hashed together. A processor with narrower vectors takes them in several turns.
pub const LANES: usize = 16;
/// It must be at most 1,024, since a longer input is a tree of several chunks. With its slack it fills 15 blocks.
pub const INPUT_BYTES_MAX: usize = 15 * BLOCK_BYTES - SLACK_BYTES;

const BLOCK_BYTES: usize = 64;
const IV: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// Fewer inputs than this are quicker to hash one by one.
const INPUTS_MIN: usize = 2;

/// Inputs that wait to be hashed together.
pub struct Lanes {
    level: Level,
    inputs: [Input; LANES],
    lengths: [u32; LANES],
    count: usize,
    hashes: [HashBytes; LANES],
}

type HashBytes = [u8; 32];

/// It has further room for the zeros that pad an input, and for the end of a copy.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Input([u8; INPUT_BYTES_MAX + SLACK_BYTES]);

impl Lanes {
    pub fn new() -> Self {
        Self {
            level: Level::new(),
            inputs: [Input([0; _]); LANES],
            lengths: [0; LANES],
            count: 0,
            hashes: [[0; _]; LANES],
        }
    }

    /// Adds the input that is `first` followed by `second`. There must be a free lane, and the input must fit in it.
    #[inline]
    pub fn push(&mut self, first: Padded, second: Padded) {
        let Input(input) = &mut self.inputs[self.count];
        let length = first.length + second.length;
        copy(first, input);
        copy(second, &mut input[first.length..]);
        input[length..][..BLOCK_BYTES].fill(0);
        self.lengths[self.count] = length as u32;
        self.count += 1;
    }

    /// Empties the lanes, and returns what [`digest`] would for each input, in the order in which they were added.
    pub fn finish(&mut self, domain: Domain) -> &[HashBytes] {
        if self.count < INPUTS_MIN || cfg!(target_endian = "big") {
            for lane in 0..self.count {
                self.hashes[lane] = digest(domain, &self.inputs[lane].0[..self.lengths[lane] as usize]).0;
            }
        } else {
            dispatch!(self.level, simd => self.hash_with(simd, domain));
        }
        self.lengths = [0; LANES];
        &self.hashes[..std::mem::take(&mut self.count)]
    }

    // Everything from here on must be inlined, or it is compiled without the instructions that `dispatch` has found.
    #[inline(always)]
    fn hash_with<S: Simd>(&mut self, simd: S, domain: Domain) {
        let width = S::u32s::LEN;
        for first in (0..self.count).step_by(width) {
            let lanes = first..first + width;
            let words = hash_chunks(simd, domain, &self.inputs[lanes.clone()], &self.lengths[lanes.clone()]);
            store_hashes::<S>(words, &mut self.hashes[lanes]);
        }
    }
}

/// Most seals take one piece of a fixed length. A copy of their exact length would branch unpredictably.
#[inline(always)]
fn copy(from: Padded, to: &mut [u8]) {
    to[..SLACK_BYTES].copy_from_slice(&from.bytes[..SLACK_BYTES]);
    if from.length > SLACK_BYTES {
        to[SLACK_BYTES..from.length].copy_from_slice(&from.bytes[SLACK_BYTES..from.length]);
    }
}

/// Takes as many inputs as a vector has lanes, and returns the eight words of their hashes.
#[inline(always)]
fn hash_chunks<S: Simd>(simd: S, domain: Domain, inputs: &[Input], lengths: &[u32]) -> [S::u32s; 8] {
    let zero = S::u32s::splat(simd, 0);
    let mut chaining_value = [zero; 8];
    for (word, bytes) in chaining_value.iter_mut().zip(domain.key().as_chunks().0) {
        *word = S::u32s::splat(simd, u32::from_le_bytes(*bytes));
    }
    let lengths = S::u32s::from_slice(simd, lengths);
    // Even an empty input has one block.
    let ends = lengths.max(1);
    for offset in (0..ends.reduce_max()).step_by(BLOCK_BYTES) {
        let remaining = lengths - offset;
        let flags = S::u32s::splat(simd, if offset == 0 { KEYED_HASH | CHUNK_START } else { KEYED_HASH });

        // Words 12 and 13 count the chunks, and stay zero.
        let mut state = [zero; 16];
        state[..8].copy_from_slice(&chaining_value);
        for n in 0..4 {
            state[8 + n] = S::u32s::splat(simd, IV[n]);
        }
        state[14] = remaining.min(BLOCK_BYTES as u32);
        state[15] = remaining.simd_le(BLOCK_BYTES as u32).select(flags | (CHUNK_END | ROOT), flags);
        compress::<S>(&mut state, load_blocks(simd, inputs, offset as usize));

        let has_block = ends.simd_gt(offset);
        for n in 0..8 {
            chaining_value[n] = has_block.select(state[n] ^ state[n + 8], chaining_value[n]);
        }
    }
    chaining_value
}

/// Loads one block of each input, transposed so that vector `n` holds word `n` of every block.
#[inline(always)]
fn load_blocks<S: Simd>(simd: S, inputs: &[Input], offset: usize) -> [S::u32s; 16] {
    let mut vectors = [S::u32s::splat(simd, 0); 16];
    for (n, vector) in vectors.iter_mut().enumerate() {
        let start = n * S::u8s::LEN;
        let bytes = &inputs[start / BLOCK_BYTES].0[offset + start % BLOCK_BYTES..][..S::u8s::LEN];
        *vector = S::u8s::from_slice(simd, bytes).bitcast();
    }
    // Each pass moves the lowest bit of a word's position to the top, so four turn (input, word) into (word, input).
    for _ in 0..4 {
        let before = vectors;
        for n in 0..8 {
            (vectors[n], vectors[n + 8]) = before[2 * n].deinterleave(before[2 * n + 1]);
        }
    }
    vectors
}

/// The reverse of [`load_blocks`], for eight words.
#[inline(always)]
fn store_hashes<S: Simd>(mut vectors: [S::u32s; 8], hashes: &mut [HashBytes]) {
    for _ in 0..3 {
        let before = vectors;
        for n in 0..4 {
            (vectors[2 * n], vectors[2 * n + 1]) = before[n].interleave(before[n + 4]);
        }
    }
    for (vector, place) in vectors.iter().zip(hashes.as_flattened_mut().chunks_exact_mut(S::u8s::LEN)) {
        vector.to_bytes().store_slice(place);
    }
}

/// The seven rounds are written out, so that permuting the message costs nothing when the program runs.
#[inline(always)]
fn compress<S: Simd>(state: &mut [S::u32s; 16], mut message: [S::u32s; 16]) {
    round::<S>(state, &mut message);
    round::<S>(state, &mut message);
    round::<S>(state, &mut message);
    round::<S>(state, &mut message);
    round::<S>(state, &mut message);
    round::<S>(state, &mut message);
    round::<S>(state, &mut message);
}

/// Mixes the columns and then the diagonals, and permutes the message for the next round.
#[inline(always)]
fn round<S: Simd>(state: &mut [S::u32s; 16], message: &mut [S::u32s; 16]) {
    let words = *message;
    mix::<S>(state, [0, 4, 8, 12], words[0], words[1]);
    mix::<S>(state, [1, 5, 9, 13], words[2], words[3]);
    mix::<S>(state, [2, 6, 10, 14], words[4], words[5]);
    mix::<S>(state, [3, 7, 11, 15], words[6], words[7]);
    mix::<S>(state, [0, 5, 10, 15], words[8], words[9]);
    mix::<S>(state, [1, 6, 11, 12], words[10], words[11]);
    mix::<S>(state, [2, 7, 8, 13], words[12], words[13]);
    mix::<S>(state, [3, 4, 9, 14], words[14], words[15]);
    for n in 0..16 {
        message[n] = words[MESSAGE_PERMUTATION[n]];
    }
}

/// The specification's function G.
#[inline(always)]
fn mix<S: Simd>(state: &mut [S::u32s; 16], [a, b, c, d]: [usize; 4], first: S::u32s, second: S::u32s) {
    state[a] = state[a] + first + state[b];
    state[d] = rotate_right::<S>(state[d] ^ state[a], 16);
    state[c] += state[d];
    state[b] = rotate_right::<S>(state[b] ^ state[c], 12);
    state[a] = state[a] + second + state[b];
    state[d] = rotate_right::<S>(state[d] ^ state[a], 8);
    state[c] += state[d];
    state[b] = rotate_right::<S>(state[b] ^ state[c], 7);
}

#[inline(always)]
fn rotate_right<S: Simd>(words: S::u32s, bits: u32) -> S::u32s {
    (words >> bits) | (words << (32 - bits))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    /// Every width of vector that this processor has.
    fn levels() -> Vec<Level> {
        let best = Level::new();
        #[cfg(target_arch = "x86_64")]
        let narrower = [best.as_avx2().map(Level::Avx2), best.as_sse4_2().map(Level::Sse4_2)];
        #[cfg(not(target_arch = "x86_64"))]
        let narrower = [None];
        narrower.into_iter().flatten().chain([best, Level::baseline()]).collect()
    }

    #[test]
    fn every_length_beside_any_others_has_the_hash_that_the_blake3_crate_gives() {
        let mut random = StdRng::seed_from_u64(1);
        for level in levels() {
            // The lanes are reused, so what an earlier input leaves behind must not matter.
            let mut lanes = Lanes { level, ..Lanes::new() };
            for length in 0..=INPUT_BYTES_MAX {
                for (domain, count) in [(Domain::Leaf, LANES), (Domain::Branch, random.random_range(1..=LANES))] {
                    let mut inputs =
                        Vec::from_iter((1..count).map(|_| vec![0; random.random_range(0..=INPUT_BYTES_MAX)]));
                    inputs.insert(random.random_range(0..count), vec![0; length]);
                    for input in &mut inputs {
                        random.fill_bytes(input);
                        let (bytes, middle) =
                            ([input, &[0xff; SLACK_BYTES][..]].concat(), random.random_range(0..=input.len()));
                        lanes.push(
                            Padded { bytes: &bytes, length: middle },
                            Padded { bytes: &bytes[middle..], length: input.len() - middle },
                        );
                    }
                    let expected = Vec::from_iter(inputs.iter().map(|input| digest(domain, input).0));
                    assert_eq!(lanes.finish(domain), expected, "{level:?}, {length} bytes");
                }
            }
        }
    }
}
