//! Orders functions so that each is like those just before it, which is where a compressor's matches are cheapest.
//!
//! Likeness is the number of short runs of bytes, or *shingles*, that two have in common, and rare ones count for more.
//! The next function is always the one that is most like the last few.

use std::collections::{BTreeSet, HashMap};

const SHINGLE_BYTES: usize = 5;
/// A shingle that is in more functions than this tells nothing about them.
const HOLDERS_MAX: usize = 1000;
/// A function's pull on the next falls to this share with each one that follows it.
const DECAY: f32 = 0.85;
/// Without this floor a pull would decay to a subnormal number, and those are slow.
const PULL_MIN: f32 = 1e-20;
/// It is added to each function's count of shingles, so that the tiniest do not win by one chance match.
const SHINGLES_MIN: usize = 8;

/// Returns the positions of all `bodies`, in the order to write them. The same bodies always give the same order.
pub fn order(bodies: &[Vec<u8>]) -> Vec<usize> {
    let shingles = Vec::from_iter(bodies.iter().map(|body| BTreeSet::from_iter(body.windows(SHINGLE_BYTES))));
    let mut holders = HashMap::<_, Vec<usize>>::new();
    for (function, own) in shingles.iter().enumerate() {
        own.iter().for_each(|shingle| holders.entry(shingle).or_default().push(function));
    }
    let weights = Vec::from_iter(shingles.iter().map(|own| 1.0 / ((own.len() + SHINGLES_MIN) as f32).sqrt()));
    let (mut left, mut ordered) = (Vec::from_iter(0..bodies.len()), Vec::new());
    let mut pulls = vec![0.0f32; bodies.len()];
    while let Some(best) = (0..left.len()).max_by(|&a, &b| pulls[left[a]].total_cmp(&pulls[left[b]])) {
        let next = left.swap_remove(best);
        ordered.push(next);
        pulls.iter_mut().for_each(|pull| *pull = (*pull * DECAY).max(PULL_MIN));
        for others in shingles[next].iter().map(|shingle| &holders[shingle]).filter(|it| it.len() <= HOLDERS_MAX) {
            let rarity = 1.0 / (others.len() as f32).sqrt();
            others.iter().for_each(|&other| pulls[other] += rarity * weights[other]);
        }
    }
    ordered
}
