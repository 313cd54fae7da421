//! What Troth is tried with. No server or phone runs any of it.
//!
//! - [`openhand`]: the example's tables and members.
//! - [`workload`]: Openhand's rows, writes and questions, from a seed.
//! - [`simulation`]: real servers in simulated time, from a seed.
//! - [`Solo`]: one database with real proofs, and no consensus.
//! - [`forgery`]: replies that lie.

pub mod forgery;
pub mod openhand;
pub mod simulation;
mod solo;
pub mod workload;

pub use solo::{Selected, Solo};
