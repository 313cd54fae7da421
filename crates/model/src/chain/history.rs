//! The names of a network's histories.
//!
//! A network that restarts from a backup or from copies gives up the blocks after them, and begins another *history* with the same
//! keys. The first history is named by the network's id. A later one begins with a *restart header*, which is the last of its epoch,
//! and whose `next_committee` is the new name. So that header's [`EpochProof`] is a quorum's signature on the restart.
//!
//! Votes, headers, stamps and transactions are signed under the name, so none of them counts in another history.

use crate::{Domain, EpochConfig, EpochProof, Hash, Header, Height, digest};
use std::fmt;

const MARK_BYTES: usize = 16;

/// One history of one network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    pub network: Hash,
    pub name: Hash,
}

/// The news that a network has left one history for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restart {
    /// The name of the history that it is in now.
    pub history: Hash,
    /// The last height that the two histories share.
    pub from: Height,
}

impl History {
    /// Returns the history of the epoch that `proofs` lead to.
    pub fn after(network: Hash, proofs: &[EpochProof]) -> Self {
        proofs.iter().fold(network.into(), |history, proof| history.past(&proof.header))
    }

    /// Returns the history that follows `header`, which is this one unless `header` begins another.
    #[must_use]
    pub fn past(self, header: &Header) -> Self {
        if header.is_restart() { Self { name: header.next_committee, ..self } } else { self }
    }

    /// Returns the name, unless it is the first history. That one adds no bytes to any message.
    pub fn later_name(self) -> Option<Hash> {
        (self.name != self.network).then_some(self.name)
    }

    /// Returns the name of the history that the naming block with this digest begins, and whose first epoch is `next`.
    ///
    /// The digest covers the block's date, so a second restart from the same backup gets another name. The first half marks a
    /// header as a restart. The second covers the committee, or retired keys could prove a true name for a chain of their own.
    pub fn name_from(block: Hash, next: &EpochConfig) -> Hash {
        let mut name = digest(Domain::History, [block.0, next.hash().0].as_flattened());
        name.0[..MARK_BYTES].copy_from_slice(&digest(Domain::History, &block.0).0[..MARK_BYTES]);
        name
    }

    /// Whether `name` can be that of a history that the block with this digest begins.
    pub(crate) fn is_marked_by(name: Hash, block: Hash) -> bool {
        name.0[..MARK_BYTES] == digest(Domain::History, &block.0).0[..MARK_BYTES]
    }

    /// Returns what precedes all that validators sign in it.
    pub fn namespace(self) -> Vec<u8> {
        [b"troth/".as_slice(), &self.name.0].concat()
    }
}

/// A network's id stands for its first history.
impl From<Hash> for History {
    fn from(network: Hash) -> Self {
        Self { network, name: network }
    }
}

impl Restart {
    /// Returns the restart that `header` makes, if it makes one.
    pub fn by(header: &Header) -> Option<Self> {
        let from = Height(header.height.0.saturating_sub(1));
        header.is_restart().then_some(Self { history: header.next_committee, from })
    }

    /// Sums up the restarts among `proofs`, if there are any.
    pub fn among(proofs: &[EpochProof]) -> Option<Self> {
        proofs
            .iter()
            .filter_map(|proof| Self::by(&proof.header))
            .reduce(|first, last| Self { from: first.from, ..last })
    }
}

impl fmt::Display for Restart {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the network has restarted from height {}, as history {}", self.from, self.history)
    }
}
