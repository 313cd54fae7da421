//! What a quorum signs.

use crate::{
    Condition, Domain, Hash, HeaderId, Height, History, Moment, Order, Query, Rows, Scan, Sort, Timestamp, digest,
    system::headers, wire,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The result of executing a final block. It is a pure function of the chain of blocks, so honest servers agree on it.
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
    /// The number of the server that proposed the block.
    pub leader: u16,
    /// The hash of the header before.
    pub parent: Hash,
    /// The digest by which consensus knows the block.
    pub block: Hash,
    /// The root of the state after the block.
    pub state: Hash,
    /// The hash of an [`crate::EpochConfig`]: the next epoch's if this header is the last of its own, and otherwise its own.
    /// An epoch that began with a restart has the name of its [`History`] in place of that hash.
    pub next_committee: Hash,
}

impl Header {
    pub fn hash(&self) -> Hash {
        digest(Domain::Header, &wire::encode(self))
    }

    pub fn id(&self) -> HeaderId {
        HeaderId { epoch: self.epoch, height: self.height, time: self.time, hash: self.hash() }
    }

    /// Whether it ends its epoch by beginning a new history.
    pub fn is_restart(&self) -> bool {
        History::is_marked_by(self.next_committee, self.block)
    }

    /// Looks up the header at `height`, which every later state holds.
    pub fn query(height: Height) -> Query {
        let condition = Condition::equal(headers::HEIGHT, i64::try_from(height.0).unwrap_or(i64::MAX).into());
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(headers::TABLE, condition) }] }
    }

    /// Looks up the last `count` headers that a state holds.
    pub fn query_newest(count: u64) -> Query {
        let rows = Some(Rows { order: Order(vec![Sort::descending(headers::HEIGHT)]), limit: Some(count) });
        Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(headers::TABLE, Condition::TRUE) }] }
    }

    /// Whether it takes a lookup to show what this history holds at `height`. A header names its own parent.
    pub fn needs_lineage_to(&self, height: Height) -> bool {
        self.height.0.saturating_sub(height.0) > 1
    }
}
