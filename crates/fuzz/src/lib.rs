//! The targets of fuzzing. Each has honest inputs to start from, and panics if an input breaks what must hold.
//!
//! `fuzz/run` drives them with libFuzzer. This crate's test drives them briefly, with seeded mutations.

mod specimen;
mod targets;
mod typed_specimen;

pub use targets::TARGETS;

pub struct Target {
    pub name: &'static str,
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

fn inputs(all: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<Vec<u8>> {
    all.into_iter().map(|input| input.as_ref().into()).collect()
}

/// Reads an input as a text, a NUL and some data.
fn text_and_data(bytes: &[u8]) -> (String, &[u8]) {
    let end = bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len());
    (String::from_utf8_lossy(&bytes[..end]).into(), bytes.get(end + 1..).unwrap_or_default())
}
