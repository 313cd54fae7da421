//! An answer whose pieces are cut wherever a server likes. Its rows must not change.

use crate::specimen::{INSIDER, choices};
use troth_testkit::forgery::FuzzInput;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(choices())
}

pub fn run(bytes: &[u8]) {
    FuzzInput::new(&INSIDER, bytes).try_an_answer();
}
