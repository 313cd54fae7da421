//! What Troth is tried with. No server or phone runs any of it.
//!
//! - [`openhand`]: the example's tables and members.
//! - [`workload`]: Openhand's rows, writes and questions, from a seed.
//! - [`Solo`]: one database with real proofs, and no consensus.

pub mod openhand;
mod solo;
pub mod workload;

pub use solo::{Selected, Solo};
