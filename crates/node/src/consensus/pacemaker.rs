//! Liveness: adaptive timeouts, leader reputation, and what a validator does while the chain is stalled.

pub mod timeouts;
pub mod pause;
pub mod leader_skip;
pub mod leader_reputation;
pub mod rebroadcast;
