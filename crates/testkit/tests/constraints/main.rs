//! Ways to get a row past a constraint, and that each of them fails.

mod arithmetic;
mod catalogue;
mod nul;
mod sums;
