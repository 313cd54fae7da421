//! What tests need to run a database with real proofs, but without consensus or sockets.

pub mod workload;
pub mod wasm_twin;
pub mod test_chain;
pub mod hostile_keys;
pub mod forgery;
