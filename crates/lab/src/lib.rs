//! What Troth is tried with. No server or phone runs any of it.
//!
//! - [`openhand`]: the example's tables and members.
//! - [`workload`]: Openhand's rows, writes and questions, from a seed.
//! - [`simulation`]: real servers in simulated time, from a seed.
//! - [`cluster`]: a network on one machine, with one process for each server.
//! - [`Sandbox`]: such a network, founded with the workload and gone when dropped.
//! - [`bench`](mod@bench): load on a schedule, measured and checked.
//! - [`compare`]: the queries that one core answers, beside PostgreSQL.
//! - [`chaos`]: faults under load, and a check of what clients were told.
//! - [`throttle`]: client processes with a phone's CPU, memory and link.
//! - [`Solo`]: one database with real proofs, and no consensus.
//! - [`forgery`]: replies that lie, and [`liar`]: a proxy that tells them to real clients.
//! - [`twin`]: the wasm build, held to every verdict of the native one.

pub mod bench;
pub mod chaos;
mod commands;
pub mod compare;
pub mod liar;
pub mod openhand;
mod sandbox;
pub mod throttle;

pub use sandbox::{Layout, Sandbox};
pub use troth_cli::interrupt::Interrupt;
pub use troth_testkit::test_chain::{Handset, Ran, Selected, Solo};
