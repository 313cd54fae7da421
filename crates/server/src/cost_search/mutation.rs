//! Mutations that know nothing of the formats, except that a list is a 32-bit count followed by its items.

use rand::{RngExt, rngs::StdRng};

use super::{Input, Target};

const BYTES_MAX: usize = 6 << 20;
const TAKE_COPIES: [Target; 3] = [Target::Gossip, Target::Proposal, Target::Block];
const COPIES_MAX_BITS: u32 = 15;

pub fn mutate(parent: &Input, random: &mut StdRng) -> Input {
    let mut input = parent.clone();
    for _ in 0..random.random_range(1..=3) {
        let bytes = &mut input.bytes;
        // Half of the changes are near the start, where a long input has its structure.
        let reach = if random.random() { bytes.len() } else { bytes.len().min(160) };
        let at = random.random_range(0..reach);
        match random.random_range(0..8) {
            0 => bytes[at] = random.random(),
            1 => bytes[at] = random.random_range(0..10),
            2 => bytes.insert(at, random.random_range(0..10)),
            3 if bytes.len() > 1 => drop(bytes.remove(at)),
            4 => drop(repeat(bytes, at, random)),
            5 if TAKE_COPIES.contains(&input.target) => input.copies = any_size(COPIES_MAX_BITS, random),
            _ => lengthen_a_list(bytes, at, random),
        }
    }
    input
}

/// Repeats some bytes at `at`, and returns how many copies it added.
fn repeat(bytes: &mut Vec<u8>, at: usize, random: &mut StdRng) -> usize {
    let item = bytes[at..bytes.len().min(at + any_size(7, random))].to_vec();
    let times = any_size(18, random).min(BYTES_MAX.saturating_sub(bytes.len()) / item.len().max(1));
    bytes.splice(at..at, item.repeat(times));
    times
}

/// Takes the next four bytes that could be a count for one, and guesses how long the first item is.
fn lengthen_a_list(bytes: &mut Vec<u8>, from: usize, random: &mut StdRng) {
    let count_at = |at: usize| Some((at, u32::from_le_bytes(*bytes[at..].first_chunk()?)));
    let Some((at, count)) = (from..bytes.len()).filter_map(count_at).find(|(_, count)| (1..1 << 18).contains(count))
    else {
        return;
    };
    let count = count + repeat(bytes, at + 4, random) as u32;
    bytes[at..at + 4].copy_from_slice(&count.to_le_bytes());
}

/// Small and large numbers are equally likely.
fn any_size(bits: u32, random: &mut StdRng) -> usize {
    let bits = random.random_range(0..=bits);
    random.random_range(1..=1 << bits)
}
