//! Double-sign protection: a validator whose disk was lost, restored or copied must not vote twice in one view.

mod both_copies;
pub mod fence;
pub mod guard;
pub(crate) mod handover;
pub mod incarnations;
pub mod journalled;
pub mod lease;
pub mod loopback;
mod messages;
pub mod promises;
pub mod recovery_votes;
pub mod rejoin;
pub mod rejoin_check;
mod rejoining;
pub mod restart_rule;
pub mod veto_keeper;
pub mod vote_record;
pub mod vote_store;
pub mod vote_tracker;
mod wait_report;
