//! Feeds each target its honest inputs, and the same few hundred mutations of them in every run.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::panic::catch_unwind;
use troth_fuzz::{TARGETS, Target};

const MUTATIONS: usize = 400;

#[test]
fn every_target_bears_mutations_of_its_honest_inputs() {
    let failed = TARGETS.iter().filter(|target| catch_unwind(|| try_mutations(target)).is_err());
    assert_eq!(Vec::from_iter(failed.map(|target| target.name)), [""; 0]);
}

fn try_mutations(target: &Target) {
    let (seeds, mut random) = ((target.seeds)(), StdRng::seed_from_u64(1));
    for input in seeds.iter().cloned().chain((0..MUTATIONS).map(|_| mutation(&seeds, &mut random))) {
        assert!(catch_unwind(|| (target.run)(&input)).is_ok(), "{} fails on {}", target.name, input.escape_ascii());
    }
}

fn mutation(seeds: &[Vec<u8>], random: &mut StdRng) -> Vec<u8> {
    let (mut input, other) = (seeds.choose(random).unwrap().clone(), seeds.choose(random).unwrap());
    let [at, from] = [&input, other].map(|bytes| random.random_range(0..bytes.len()));
    let (end, piece) =
        (input.len().min(at + random.random_range(0..8)), other[from..].iter().take(random.random_range(0..16)));
    match random.random_range(0..5) {
        0 => input[at] ^= 1 << random.random_range(0..8),
        1 => input[at] = other[from],
        2 => input[at..end].fill(*[0, b'9', 0xff].choose(random).unwrap()),
        3 => input.truncate(at),
        _ => drop(input.splice(at..end, piece.copied())),
    }
    input
}
