//! The schema and the proposals in plain words. It does no I/O, so the commands and the console say the same things.

pub mod proposal;
pub mod schema;
pub mod sites;
