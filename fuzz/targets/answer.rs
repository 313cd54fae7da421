//! An answer whose pieces are cut wherever a server likes. Its rows must not change.

#![no_main]

use troth_fuzz::{INSIDER, choices, seed};
use troth_testkit::forgery::FuzzInput;

libfuzzer_sys::fuzz_target!(init: seed("answer", choices()), |bytes: &[u8]| {
    FuzzInput::new(&INSIDER, bytes).try_an_answer();
});
