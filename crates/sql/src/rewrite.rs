//! Rewrites the blocks of a compound query, so that as much as possible is left to plain plans. No rewrite changes the answer.

mod conditions;
pub mod division;
mod flatten;
mod merge;
mod partial;
