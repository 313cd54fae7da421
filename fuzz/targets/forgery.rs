//! Any query, with well-formed lies in its proofs. What is accepted must be the plain truth.

#![no_main]

use troth_fuzz::{INSIDER, choices, seed};
use troth_testkit::forgery::FuzzInput;

libfuzzer_sys::fuzz_target!(init: seed("forgery", choices()), |bytes: &[u8]| {
    FuzzInput::new(&INSIDER, bytes).try_a_reply();
});
