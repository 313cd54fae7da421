//! Openhand's ledger, the writes that extend it and the questions that donors ask of it, all from one seed.
//!
//! Row `n`, write `n` and question `n` are pure functions of the seed and `n`. So they can be made on any number of
//! cores or machines, and a checker can make any of them again instead of storing it.
//!
//! Recorded baselines ran exactly this work, and a test pins it. New kinds of work must leave it as it is.

mod calendar;
mod dice;
mod entry;
mod ids;
mod ledger;
mod question;
#[cfg(test)]
mod tests;

pub use dice::{Dice, Stream, Zipf};
pub use entry::{Entry, Fund, Kind, Memo};
pub use ids::Ids;
pub use ledger::{Ledger, Names, Scale, Write};
pub use question::{Class, PAGE_ROWS, Question, READING_BYTES_ALLOWED, result_bytes};
