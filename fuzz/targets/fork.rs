//! Any bytes as evidence of a fork. Two headers of one history are never taken for one.

#![no_main]

use std::sync::LazyLock;
use troth_fuzz::{TEST_CHAIN, seed, vectors};
use troth_model::Header;
use troth_testkit::forgery::specimen;
use troth_verify::Fork;

/// The history that the test vectors call their own.
static HISTORY: LazyLock<Vec<Header>> = LazyLock::new(|| {
    let mut test_chain = specimen::database();
    let next = |_| {
        test_chain.commit(&[]);
        test_chain.header().clone()
    };
    (0..3).map(next).collect()
});

libfuzzer_sys::fuzz_target!(init: seed("fork", vectors("forks", "evidence")), |bytes: &[u8]| {
    if let Ok(fork) = Fork::decode(bytes, &TEST_CHAIN.trust) {
        assert!(HISTORY.contains(fork.earlier().header()) != HISTORY.contains(fork.later().header()));
    }
});
