//! Who the validators are and where, and what a candidate checks before it joins them.

pub mod preflight;
pub mod roster;
