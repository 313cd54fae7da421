//! What Troth is measured and attacked with, on real processes. No server or client runs any of it.
//!
//! - [`commands`]: the binary `troth-lab`.
//! - [`openhand`]: a network with the example's tables and members.
//! - [`Sandbox`]: such a network on this machine, gone when dropped.
//! - [`bench`](mod@bench): load on a schedule, measured and checked.
//! - [`compare`]: the queries that one core answers, beside PostgreSQL.
//! - [`chaos`]: faults under load, and a check of what clients were told.
//! - [`throttle`]: client processes with a phone's CPU, memory and link.
//! - [`liar`]: a proxy that lies to real clients.

pub mod bench;
pub mod chaos;
pub mod commands;
pub mod compare;
pub mod liar;
pub mod openhand;
mod sandbox;
pub mod throttle;

pub use sandbox::{Layout, Sandbox};
