//! What a quorum signs.

use crate::{
    Condition, Domain, Hash, Height, Moment, Order, Query, Rows, Scan, Timestamp, digest, system::headers, wire,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// A block's header. Its hash is the block's name in consensus, so one certificate covers all of this.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub network: Hash,
    /// A span of blocks with one committee.
    pub epoch: u64,
    pub height: Height,
    /// Later than the parent's.
    pub time: Timestamp,
    /// The round of consensus that made the block.
    pub view: u64,
    pub parent_view: u64,
    /// The number of the server that proposed it.
    pub leader: u16,
    pub parent: Hash,
    /// See [`crate::SignedTransaction::body_hash`].
    pub body: Hash,
    /// The root of the state after the block.
    pub state: Hash,
    /// The committee of the next epoch.
    pub next_committee: Hash,
}

impl Header {
    pub fn hash(&self) -> Hash {
        digest(Domain::Header, &wire::encode(self))
    }

    /// Looks up the header at `height`, which every later state holds.
    pub fn query(height: Height) -> Query {
        let condition = Condition::equal(headers::HEIGHT, i64::try_from(height.0).unwrap_or(i64::MAX).into());
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(headers::TABLE, condition) }] }
    }

    /// Whether it takes a lookup to show what this history holds at `height`. A header names its own parent.
    pub fn needs_lineage_to(&self, height: Height) -> bool {
        self.height.0.saturating_sub(height.0) > 1
    }
}
