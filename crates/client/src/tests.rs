//! The client against scripted servers. Their signatures and proofs are real; their time is not.

mod accepting;
mod asking;
mod backlog;
mod budget;
mod cross_checks;
mod crowd;
mod device;
mod framing;
mod full_links;
mod hints;
mod history;
mod known_issues;
mod last_known;
mod late_writes;
#[cfg(feature = "native")]
mod native;
mod overlapping;
mod overload;
mod patience;
mod platform;
mod restarts;
pub(crate) mod stage;
mod stalls;
mod visits;
mod waits;
