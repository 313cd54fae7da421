//! What Troth is tried with. No server or phone runs any of it.
//!
//! - [`workload`]: Openhand's rows, writes and questions, from a seed.
//! - [`Solo`]: one database with real proofs, and no consensus.

mod solo;
pub mod workload;

pub use solo::Solo;
