//! The connections between validators, and the real machine under the engine.

pub mod handshake;
pub mod machine;
pub mod peers;
