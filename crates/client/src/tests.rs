//! The client against scripted servers. Their signatures and proofs are real; their time is not.

mod accepting;
mod asking;
mod backlog;
mod crowd;
mod framing;
mod hints;
mod history;
mod known_issues;
mod last_known;
mod late_writes;
#[cfg(feature = "native")]
mod native;
mod overlapping;
mod platform;
mod restarts;
mod slotted_retries;
pub(crate) mod stage;
mod stalls;
mod visits;
mod waits;
