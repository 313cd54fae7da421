//! One batch of nonces, waiting for enough stamps that agree.

use std::{
    mem,
    time::{Duration, SystemTime},
};
use tokio::sync::oneshot;
use troth_client::Stall;
use troth_model::{Committee, Hash, Stamp, TimeReading, Timestamp, Tree};

use super::peers::{Peers, Plan};

/// How long a narrow stamp waits for better ones, if fewer than 2f + 1 servers answer.
const RESERVE_TIME: Duration = Duration::from_millis(500);
/// In a stall, validators that have not stamped within this time are taken to be away.
pub const QUORUM_WAIT: Duration = Duration::from_secs(1);
pub const CAPPED_AGE_MS: u16 = Stall::CAPPED_AGE.as_millis() as u16;

/// The leaf of a client's nonce or of a mirror's batch, and where to send its reading. Dropping it says that there is none.
pub struct StampRequest {
    pub leaf: Hash,
    pub is_strict: bool,
    pub reading: oneshot::Sender<TimeReading>,
}

pub struct Round {
    epoch: u64,
    /// The sum of the beats that have ended since it began. So neither a step of the clock nor a stall of this server
    /// counts against its peers.
    pub age: Duration,
    pub nonces: usize,
    /// Whether any peer has promptly answered this round or a later one.
    pub has_seen_clear_link: bool,
    /// By the monotonic clock.
    pub started: SystemTime,
    /// Who has not answered, and at what age each was asked. A round outlives its reading, to learn their pace.
    awaited: Vec<(u16, Duration)>,
    unasked: Vec<u16>,
    patience: Duration,
    began: Timestamp,
    batch: Tree,
    /// Those that are not granted yet, with their positions in the batch.
    wishes: Vec<(usize, StampRequest)>,
    /// At most one of each server, earliest first.
    stamps: Vec<Stamp>,
    /// Those that cover less of the past than this server's would, and so are used only for want of better.
    reserves: Vec<Stamp>,
    chain: Chain,
    /// The peers that have answered during a stall, with a stamp or without.
    present: Vec<usize>,
}

/// Whether ordinary readings get 2f + 1 stamps, which prove a stall to their clients. They do only while too few validators
/// answer to make a block. If enough do, the chain may move at any moment, and a few clients had better wait for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Chain {
    CanMove,
    /// The newest header is late. Readings go on as usual, while this round finds out whether a quorum answers.
    Watched,
    /// The newest header is old. Readings wait until it is known whether a quorum answers.
    InDoubt,
    LacksQuorum,
}

impl Round {
    pub fn new(
        epoch: u64,
        wishes: Vec<StampRequest>,
        plan: Plan,
        began: Timestamp,
        started: SystemTime,
        chain: Chain,
    ) -> Self {
        let batch = TimeReading::batch(wishes.iter().map(|wish| wish.leaf));
        let Plan { mut first, patience, rest: mut unasked } = plan;
        if chain != Chain::CanMove || wishes.iter().any(|wish| wish.is_strict) {
            first.append(&mut unasked);
        }
        let wishes = Vec::from_iter(wishes.into_iter().enumerate());
        let awaited = first.into_iter().map(|server| (server, Duration::ZERO)).collect();
        let (stamps, reserves) = Default::default();
        Self {
            epoch,
            age: Duration::ZERO,
            nonces: wishes.len(),
            has_seen_clear_link: false,
            started,
            awaited,
            unasked,
            patience,
            began,
            batch,
            wishes,
            stamps,
            reserves,
            chain,
            present: Vec::new(),
        }
    }

    pub fn root(&self) -> Hash {
        self.batch.hash()
    }

    pub fn asks_all(&self) -> bool {
        self.chain != Chain::CanMove
    }

    pub fn is_open(&self) -> bool {
        !self.wishes.is_empty()
    }

    /// If every peer is late, their messages wait on this server's own link.
    pub fn shows_full_link(&self, peers: &Peers) -> bool {
        let is_overdue = |(server, waited)| peers.is_overdue(server, waited);
        self.is_open() && !self.has_seen_clear_link && !self.awaited.is_empty() && self.awaited().all(is_overdue)
    }

    /// Who has not answered, and for how long.
    pub fn awaited(&self) -> impl Iterator<Item = (u16, Duration)> {
        self.awaited.iter().map(|&(server, asked)| (server, self.age - asked))
    }

    /// How long the server took, unless it was not asked or has answered before.
    pub fn stop_awaiting(&mut self, server: u16) -> Option<Duration> {
        let position = self.awaited.iter().position(|&(awaited, _)| awaited == server)?;
        Some(self.age - self.awaited.swap_remove(position).1)
    }

    /// Whom to ask now, if it has just become late.
    pub fn widen(&mut self) -> Option<Vec<u16>> {
        let is_late = self.is_open() && self.age > self.patience && !self.unasked.is_empty();
        is_late.then(|| {
            self.awaited.extend(self.unasked.iter().map(|&server| (server, self.age)));
            mem::take(&mut self.unasked)
        })
    }

    /// Times that pass are sure to agree with each other, and not just with this server's.
    pub fn is_plausible(&self, time: Timestamp) -> bool {
        time.since(self.began).max(self.began.since(time)) <= TimeReading::SPREAD_MAX / 2
    }

    pub fn keep_in_reserve(&mut self, stamp: Stamp) {
        self.reserves.push(stamp);
    }

    /// Of 2f + 1 stamps, f + 1 are honest. So if the widest are used first, the reading covers as much as an honest one.
    pub fn use_reserves(&mut self, committee: &Committee) {
        if self.stamps.len() + self.reserves.len() > 2 * committee.faults() || self.age >= RESERVE_TIME {
            self.reserves.sort_by_key(|stamp| stamp.coverage.from);
            mem::take(&mut self.reserves).into_iter().for_each(|stamp| self.add(stamp, committee));
        }
    }

    /// Any stamps that agree will do, so one with a wild time is never in the way: it just finds no company.
    pub fn add(&mut self, stamp: Stamp, committee: &Committee) {
        self.stamps.insert(self.stamps.partition_point(|other| other.time < stamp.time), stamp);
        self.grant(committee);
    }

    /// Returns whether `peer` has just made a quorum, together with this server.
    pub fn note_present(&mut self, peer: usize, committee: &Committee) -> bool {
        let is_new = self.chain != Chain::CanMove && !self.present.contains(&peer);
        self.present.extend(is_new.then_some(peer));
        is_new && self.has_quorum(committee)
    }

    fn has_quorum(&self, committee: &Committee) -> bool {
        self.present.len() + 1 >= committee.quorum()
    }

    pub fn note_chain_can_move(&mut self, committee: &Committee) {
        if mem::replace(&mut self.chain, Chain::CanMove) != Chain::CanMove {
            self.grant(committee);
        }
    }

    /// Ends the wait for a quorum once that is due. Returns whether it has just ended without one.
    pub fn end_wait_for_quorum(&mut self, committee: &Committee) -> bool {
        let is_due = self.chain != Chain::CanMove && self.age >= QUORUM_WAIT;
        if is_due {
            self.chain = Chain::LacksQuorum;
            self.grant(committee);
            // If there are too few stamps for a proof, an ordinary reading still tells the time.
            self.note_chain_can_move(committee);
        }
        is_due && !self.has_quorum(committee)
    }

    /// A capped stamp, as from a validator that has just come back, would spoil the proof for a crowd. Returns the others,
    /// unless over `spare` are capped, so that there can be no proof.
    fn uncapped_stamps(&self, spare: usize) -> Option<Vec<Stamp>> {
        let uncapped = Vec::from_iter(self.stamps.iter().filter(|stamp| stamp.header_age_ms != CAPPED_AGE_MS).cloned());
        (self.stamps.len() - uncapped.len() <= spare).then_some(uncapped)
    }

    fn grant(&mut self, committee: &Committee) {
        for is_strict in [false, true] {
            if !is_strict && self.chain == Chain::InDoubt {
                continue;
            }
            let is_proof = !is_strict && self.chain == Chain::LacksQuorum;
            let (needed, spread_max) = TimeReading::shape(committee, is_strict || is_proof);
            let uncapped = is_proof.then(|| self.uncapped_stamps(committee.0.len() - needed)).flatten();
            let usable = uncapped.as_ref().unwrap_or(&self.stamps);
            let agree = |stamps: &&[Stamp]| stamps[needed - 1].time.since(stamps[0].time) <= spread_max;
            let Some(mut stamps) = usable.windows(needed).find(agree).map(<[Stamp]>::to_vec) else { continue };
            stamps.sort_by_key(|stamp| stamp.server);
            for (position, wish) in self.wishes.extract_if(.., |(_, wish)| wish.is_strict == is_strict) {
                drop(wish.reading.send(TimeReading::new(self.epoch, &self.batch, position, stamps.clone()))); // The client may have left.
            }
        }
    }
}
