//! How a client learns the time without trusting its own clock, a block's date, or any one server.
//!
//! It sends a [`Nonce`]. The server gathers nonces under one Merkle root, and voters sign that root together with what
//! their clocks say. None of them could have signed before the nonce was drawn.

use crate::{Committee, Domain, Genesis, Hash, History, Signature, Timestamp, Tree, digest, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// A voter waits out a block that is dated further than this ahead of its own clock.
pub const CLOCK_SKEW_MAX: Duration = Duration::from_millis(500);

/// How a client will judge the age of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Freshness {
    /// By a reading that it already holds.
    Known = 0,
    /// By a reading of this nonce, which must come with the reply.
    Nonce(Nonce) = 1,
    /// By a strict reading of this nonce, and the header must be dated after [`TimeReading::strict_bound`].
    Strict(Nonce) = 2,
}

/// Bytes that nobody could foresee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nonce(pub [u8; 32]);

/// What the clocks of f + 1 voters said, some time after a nonce was drawn. A strict reading has 2f + 1 stamps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeReading {
    /// The epoch whose validators made the stamps, which sign it.
    #[borsh(serialize_with = "wire::write_varint", deserialize_with = "wire::read_varint")]
    pub epoch: u64,
    /// The nonce's place in its batch, and its path to the batch's root.
    pub position: u32,
    #[borsh(serialize_with = "wire::write_short_list", deserialize_with = "wire::read_short_list")]
    pub path: Vec<Hash>,
    /// In the order of the servers' numbers.
    pub stamps: Vec<Stamp>,
}

/// One voter's signature on a batch's root, the time, and how far the chain had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub server: u16,
    pub time: Timestamp,
    /// How old the newest header was that it knew a quorum to have signed. The greatest value means that or more.
    pub header_age_ms: u16,
    pub coverage: Coverage,
    pub signature: Signature,
}

/// The dates of the headers whose ages a stamp's time tells, even if clocks have been set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    /// An earlier header may be of any age, since too many servers have restarted or lost time after it.
    pub from: Timestamp,
    /// A later header may be as old as this date, since the stamper has not heard from enough servers after it.
    pub until: Timestamp,
}

/// What precedes all that a stamp signs. No vote and no stamp of another network or history starts the same way.
#[derive(Clone, Debug)]
pub struct StampDomain(Vec<u8>);

impl Freshness {
    pub fn nonce(self) -> Option<Nonce> {
        match self {
            Self::Known => None,
            Self::Nonce(nonce) | Self::Strict(nonce) => Some(nonce),
        }
    }
}

impl Nonce {
    pub fn batch(nonces: impl IntoIterator<Item = Self>) -> Tree {
        TimeReading::batch(nonces.into_iter().map(Self::leaf))
    }

    pub fn leaf(self) -> Hash {
        digest(Domain::Nonce, &self.0)
    }
}

impl Coverage {
    pub const FULL: Self = Self { from: Timestamp(0), until: Timestamp(u64::MAX) };

    /// The most that the age of a header with this `date` can be at `time`, if that is known.
    pub fn age(self, date: Timestamp, time: Timestamp) -> Option<Duration> {
        (date >= self.from).then(|| time.since(date.min(self.until)))
    }
}

impl TimeReading {
    /// Room for a voter's batch, and for those of the mirrors on the way to it.
    pub const PATH_MAX: usize = 32;
    /// How far apart f + 1 stamps may be, and how far honest servers' clocks may differ.
    pub const SPREAD_MAX: Duration = Duration::from_secs(1);
    /// An honest server's stamp is never earlier than this before the date of any header that it has signed.
    pub const LEAD_MAX: Duration = Duration::from_secs(1);

    /// How many stamps a reading has, and how far apart they may be.
    ///
    /// A strict reading may need every honest server. So it allows for their clocks, and as much again for the way to them.
    pub fn shape(committee: &Committee, is_strict: bool) -> (usize, Duration) {
        let factor = if is_strict { 2 } else { 1 };
        (factor as usize * committee.faults() + 1, factor * Self::SPREAD_MAX)
    }

    /// A leaf is a nonce's, or the root of a mirror's batch.
    pub fn batch(leaves: impl IntoIterator<Item = Hash>) -> Tree {
        Tree::new(Domain::Nonces, &Vec::from_iter(leaves))
    }

    pub fn new(epoch: u64, batch: &Tree, position: usize, stamps: Vec<Stamp>) -> Self {
        Self { epoch, position: position as u32, path: batch.path(position).collect(), stamps }
    }

    /// From a reading of the root of `batch`, the reading of its leaf at `position`.
    #[must_use]
    pub fn below(&self, batch: &Tree, position: usize) -> Self {
        let mut reading = Self::new(self.epoch, batch, position, self.stamps.clone());
        reading.position |= self.position << reading.path.len();
        reading.path.extend(&self.path);
        reading
    }

    /// The root that the stamps must have signed, if this is a reading of `leaf`.
    pub fn root(&self, leaf: Hash) -> Hash {
        Tree::climb(Domain::Nonces, leaf, self.position as usize, &self.path)
    }

    /// One stamp is honest and was made after the nonce. So when the nonce was drawn, it was no later than this.
    pub fn latest(&self) -> Timestamp {
        self.stamps.iter().map(|stamp| stamp.time).max().unwrap_or(Timestamp(u64::MAX))
    }

    /// What every stamp covers, since any one of them may be the honest one.
    pub fn coverage(&self) -> Coverage {
        self.stamps.iter().fold(Coverage::FULL, |all, Stamp { coverage, .. }| Coverage {
            from: all.from.max(coverage.from),
            until: all.until.min(coverage.until),
        })
    }

    /// How old the newest certified header was. One stamp is honest, so liars can only make this too small.
    pub fn header_age(&self) -> Duration {
        Duration::from_millis(self.stamps.iter().map(|stamp| stamp.header_age_ms).min().unwrap_or(0).into())
    }

    /// If this is a strict reading, no header that was certified when the nonce was drawn is dated later.
    ///
    /// Any 2f + 1 servers include an honest signer of that header, whose stamp obeys [`Self::LEAD_MAX`] whatever its
    /// clock says. The one honest server among f + 1 may never have heard of the header.
    pub fn strict_bound(&self) -> Timestamp {
        self.latest().after(Self::LEAD_MAX)
    }
}

impl StampDomain {
    /// For epoch 0.
    pub fn new(founding: &Genesis) -> Self {
        Self::of_epoch(founding.id().into(), 0)
    }

    /// A stamp counts only in the epoch in which it was made. So a validator that stays on cannot date the last headers of
    /// the old epoch for a client that has not heard of the change. The domain of epoch 0 has no number.
    pub fn of_epoch(history: History, epoch: u64) -> Self {
        let epoch = if epoch == 0 { Vec::new() } else { epoch.to_le_bytes().into() };
        let mut prefix = Vec::new();
        wire::put_bytes(&mut prefix, &[&history.namespace(), b"_TIME".as_slice(), &epoch].concat());
        Self(prefix)
    }

    /// The bytes to sign.
    pub fn message(&self, root: Hash, time: Timestamp, header_age_ms: u16, coverage: Coverage) -> Vec<u8> {
        let [time, from, until] = [time, coverage.from, coverage.until].map(|date| date.0.to_le_bytes());
        [self.0.as_slice(), &root.0, &time, &header_age_ms.to_le_bytes(), &from, &until].concat()
    }
}
