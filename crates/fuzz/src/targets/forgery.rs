//! Any query, with well-formed lies in its proofs. What is accepted must be the plain truth.

use crate::specimen::{INSIDER, choices};
use troth_testkit::forgery::FuzzInput;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(choices())
}

pub fn run(bytes: &[u8]) {
    FuzzInput::new(&INSIDER, bytes).try_a_reply();
}
