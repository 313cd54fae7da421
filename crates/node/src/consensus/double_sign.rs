//! Double-sign protection: a validator whose disk was lost, restored or copied must not vote twice in one view.

pub mod vote_tracker;
pub mod vote_record;
pub mod takeovers;
pub mod seconding;
pub mod rejoin;
pub mod vote_store;
pub mod lease;
pub mod rejoin_check;
pub mod guard;
pub mod fence;
