//! What Troth is tried with. No server or phone runs any of it.
//!
//! - [`openhand`]: the example's tables and members.
//! - [`workload`]: Openhand's rows, writes and questions, from a seed.
//! - [`simulation`]: real servers in simulated time, from a seed.
//! - [`cluster`]: a network on one machine, with one process for each server.
//! - [`Solo`]: one database with real proofs, and no consensus.
//! - [`forgery`]: replies that lie.

pub mod cluster;
pub mod forgery;
mod interrupt;
pub mod openhand;
pub mod simulation;
mod solo;
pub mod workload;

pub use interrupt::Interrupt;
pub use solo::{Selected, Solo};
