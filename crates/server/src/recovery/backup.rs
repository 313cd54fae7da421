//! Online backups. A backup is taken as a state sync is, from servers that keep running, and needs no key.
//!
//! ```text
//! network.json     the network, as the first backup was given it
//! state/segments   the state, with its header and the finalization of its block
//! proof-HEIGHT     that block, and what ties the header to a certificate
//! ```
//!
//! The proof of a height is durable before its state is. So saving the state turns one whole backup into the next.

mod folder;
mod original;
mod proof;
mod read;
mod restore;
mod take;

pub use original::Original;
pub use read::check;
pub(crate) use read::proves;
pub use restore::restore;
pub use take::{Sources, take};

use troth_model::Header;

use crate::error::BackupError;

const STATE: &str = "state";
/// Where a first backup's store is made, until it holds a state that can be resumed.
const STATE_DRAFT: &str = "state.draft";

/// What a backup holds.
pub struct Contents {
    pub header: Header,
    /// Every version counts.
    pub rows: u64,
    /// Whether it was taken while no new block came, and so may lack writes that had been confirmed by then.
    pub may_be_stale: bool,
}

/// Whether `dir` is a backup at this `height` that [may be stale](Contents::may_be_stale).
pub(super) fn may_be_stale(dir: &std::path::Path, height: troth_model::Height) -> bool {
    proof::Proof::read(dir, height).is_ok_and(|proof| proof.may_be_stale)
}

/// It is told how many index entries are done, and of about how many, if that is known.
pub type Report<'a> = &'a (dyn Fn(u64, Option<u64>) + Sync);
