//! What tests need to run a database with real proofs, but without consensus or sockets.
//!
//! - [`TestChain`]: one database, and a committee whose keys it holds.
//! - [`forgery`]: replies that lie.
//! - [`wasm_twin`]: the wasm build, held to every verdict of the native one.
//! - [`openhand`] and [`workload`]: the example's tables, rows, writes and queries, from a seed.

pub mod canary;
pub mod forgery;
pub mod hostile_keys;
pub mod openhand;
pub mod postgres;
mod test_chain;
pub mod wasm_twin;
pub mod workload;

pub use test_chain::{Ran, Selected, TestChain, TestClient};
