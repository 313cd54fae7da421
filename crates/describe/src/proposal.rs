//! What a proposal changes, who has approved it, and whether it can still be enacted.

mod alterations;
mod capacity;
mod erasures;
mod fetch;
mod precedents;
pub mod words;

pub use fetch::{Answer, Approved, Entry, Reader, Source, Status};
