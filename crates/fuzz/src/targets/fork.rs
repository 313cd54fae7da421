//! Any bytes as evidence of a fork. Two headers of one history are never taken for one.

use crate::specimen::{TEST_CHAIN, vectors};
use std::sync::LazyLock;
use troth_model::Header;
use troth_verify::Fork;

/// The history that the test vectors call their own.
static HISTORY: LazyLock<Vec<Header>> = LazyLock::new(|| {
    let mut test_chain = crate::specimen::database();
    let next = |_| {
        test_chain.commit(&[]);
        test_chain.header().clone()
    };
    (0..3).map(next).collect()
});

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(vectors("forks", "evidence"))
}

pub fn run(bytes: &[u8]) {
    if let Ok(fork) = Fork::decode(bytes, &TEST_CHAIN.trust) {
        assert!(HISTORY.contains(fork.earlier().header()) != HISTORY.contains(fork.later().header()));
    }
}
