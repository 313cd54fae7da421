//! Liveness: adaptive timeouts, leader reputation, and what a validator does while the chain is stalled.

pub mod leader_reputation;
pub mod leader_skip;
pub mod pause;
pub mod rebroadcast;
pub mod timeouts;
