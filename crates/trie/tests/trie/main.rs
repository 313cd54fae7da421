//! The tries and their store, against a plain sorted map and a direct transcription of the rule for a trie's shape.
//!
//! Random tests run a fixed range of seeds. `SEEDS=10000 cargo test -p troth-trie` runs more.

mod combs;
mod crashes;
mod damage;
mod effort;
mod model;
mod packing;
mod paging;
mod range_proofs;
mod reference;
mod resources;
mod shape;
mod threads;
mod world;

use rayon::prelude::*;

/// Runs `test` for each seed, and names the seed if it fails.
fn for_each_seed(usual_count: u64, test: impl Fn(u64) + Sync + std::panic::RefUnwindSafe) {
    seeds(usual_count).into_par_iter().for_each(|seed| {
        assert!(std::panic::catch_unwind(|| test(seed)).is_ok(), "seed {seed} failed");
    });
}

/// The ordinary seeds, half as many again whose writers choose keys that make combs, and as many whose worlds page their interiors.
/// Each kind has a few more whose worlds pack their images at once.
fn seeds(usual_count: u64) -> Vec<u64> {
    let count = std::env::var("SEEDS").map_or(usual_count, |count| count.parse().expect("SEEDS is a number"));
    let from = |first: u64, count: u64| first..first + count;
    let paging = [0, model::FIRST_HOSTILE_SEED].map(|first| from(first + model::PAGING_SEEDS_OFFSET, count / 2));
    let kinds = [from(0, count), from(model::FIRST_HOSTILE_SEED, count / 2)].into_iter().chain(paging);
    let packing = |seeds: &std::ops::Range<u64>| from(seeds.start + model::PACKING_SEEDS_OFFSET, count.div_ceil(6));
    kinds.flat_map(|seeds| [packing(&seeds), seeds]).flatten().collect()
}
