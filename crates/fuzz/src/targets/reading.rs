//! Any bytes as a time reading. None holds for a nonce that was never stamped, or at a time that was never signed.

use crate::specimen::{TEST_CHAIN, vectors};
use troth_model::{Nonce, TimeReading, wire};
use troth_testkit::TestChain;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(vectors("readings", "reading"))
}

pub fn run(bytes: &[u8]) {
    let Ok(reading) = wire::decode::<TimeReading>(bytes, bytes.len(), "reading") else { return };
    assert!(TEST_CHAIN.trust.check_time(Nonce([9; 32]), &reading).is_err());
    if TEST_CHAIN.trust.check_time(Nonce([7; 32]), &reading).is_ok() {
        assert!(reading.latest().0 - TestChain::FOUNDED.0 <= 2001);
    }
}
