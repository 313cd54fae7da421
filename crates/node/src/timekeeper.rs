//! Time readings: gathers clients' nonces under one root, has voters stamp it, and stamps their roots in return.
//!
//! The work is for each batch and not for each nonce, so a flood of nonces costs the peers no more than a trickle.
//! Nothing happens while no client asks. `docs/consensus.md` says what a reading proves.

mod peers;
mod readings;
mod round;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver, Recipients, Sender};
use futures::future::{Fuse, FusedFuture, FutureExt};
use std::{
    collections::VecDeque,
    iter,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::mpsc;
use troth_client::Stall;
use troth_model::{
    Committee, Coverage, Hash, Malformed, SecretKey, Signature, Stamp, StampDomain, TimeReading, Timestamp, wire,
};

use crate::{
    Epoch, Error, PeerKey, Status,
    clock_check::ClockCheck,
    peer_keys,
    runtime::{WallClock, elapsed},
};
use peers::Peers;
pub use readings::Readings;
pub use round::StampRequest;
use round::{CAPPED_AGE_MS, Chain, Round};

/// The pause after each batch. A lone nonce goes at once, and under load batches form by themselves.
const BEAT: Duration = Duration::from_millis(10);
/// The pause of a busy server with no core to spare. If its clients have a long round trip to wait for as well, it takes a crowd.
const LONG_BEAT: Duration = Duration::from_millis(20);
/// A beat with no nonce saves one batch, up to this many, that need not wait for a pause to end. Without them, a nonce
/// that came just after another would wait a whole beat on a server with nothing to do.
const SPARE_BATCHES_MAX: u32 = 8;
/// Late stamps make each batch ask every peer, which fills the link further. So once they queue for this long, batches are
/// spaced out for a while. On an empty link they can seem to queue for 50 ms, since round trips are measured in beats.
const QUEUEING_TO_SPACE_OUT: Duration = Duration::from_millis(80);
const SPACING: Duration = Duration::from_millis(100);
const SPACING_LIFE: Duration = Duration::from_secs(10);
/// Each batch takes several signatures here and at the peers. So batches are also spaced out for this long after it has
/// had to refuse new clients.
const OVERLOAD_LIFE: Duration = Duration::from_secs(2);
/// A batch takes about as much time and as many packets as five queries. Once so many nonces wait, spacing it out further would
/// save a few percent, and make each of them wait. On a full link it asks every peer, so there it is spaced out all the same.
/// See `journal/2027-01-10-what-a-query-waits-for.md`.
const AMPLE_BATCH: usize = 48;
/// For so long after a round has found no quorum, later ones prove the stall without waiting for one.
const NO_QUORUM_LIFE: Duration = Duration::from_millis(500);
/// It starts to look for a quorum this soon, so that the crowd need not wait when the proof is due. Each query that waited
/// would hedge, which can fill the links over which the stamps must come.
const WATCH_AFTER: Duration = Stall::LENGTH_FOR_WRITES_MIN.saturating_sub(round::QUORUM_WAIT);
/// Until then, only one round in this time asks all peers.
const WATCH_INTERVAL: Duration = Duration::from_millis(200);
/// The time between batches that prove a stall, each of which asks all peers.
const STALL_SPACING: Duration = Duration::from_millis(50);
/// In a stall, the rounds of the last [`USUAL_AGE_MAX`] are all kept. So many nonces in those are a crowd.
const CROWD_NONCES_MIN: usize = 128;
/// A crowd gets the proof until the chain moves, or for so long after a quorum is back. Without it, each query would take
/// its old header to three more servers, and could keep the chain from moving at all.
const CROWD_PROOF_LIFE: Duration = Duration::from_secs(5);
pub const BATCH_MAX: usize = 4096;
/// How many nonces may wait for a batch.
pub const WISHES_MAX: usize = 2 * BATCH_MAX;
/// At this age the clients are told that there is no reading, unless some peer is far away.
const USUAL_AGE_MAX: Duration = Duration::from_secs(2);
/// A reading may take this much longer than the round trip to the furthest peer, which may be one that it needs.
const ROUND_TRIP_MARGIN: Duration = Duration::from_secs(1);
/// No peer can make it wait longer. Stamps from further away could not be in one strict reading with this server's.
///
/// The wait cannot make an answer look newer than it is, since a client counts all the time since it sent its nonce.
const AGE_MAX: Duration = Duration::from_secs(4);

/// What servers say to each other about a batch of nonces.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum TimeMessage {
    Ask {
        root: Hash,
    },
    Tell {
        root: Hash,
        time: Timestamp,
        header_age_ms: u16,
        coverage: Coverage,
        signature: Signature,
    },
    /// The peer is there, but has yet to check its clock.
    CannotTell {
        root: Hash,
    },
}

impl TimeMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(bytes, 128, "message about the time")
    }
}

pub struct Timekeeper {
    number: u16,
    key: SecretKey,
    epoch: u64,
    domain: StampDomain,
    committee: Committee,
    servers: Vec<PeerKey>,
    peers: Peers,
    clock_check: ClockCheck,
    status: Arc<Status>,
    /// Oldest first.
    rounds: VecDeque<Round>,
    /// It counts down by beats.
    spacing_left: Duration,
    /// So does this. See [`NO_QUORUM_LIFE`].
    no_quorum_left: Duration,
    /// And this. See [`CROWD_PROOF_LIFE`].
    crowd_proof_left: Duration,
    /// By the monotonic clock. Beats stop while no client asks, and those counts with them.
    last_beat: SystemTime,
}

impl Timekeeper {
    pub fn new(
        epoch: &Epoch,
        number: u16,
        key: &SecretKey,
        clock_check: ClockCheck,
        status: Arc<Status>,
    ) -> Result<Self, Error> {
        let (domain, committee) = (StampDomain::of_epoch(epoch.history(), epoch.number()), epoch.committee().clone());
        let servers = Vec::from_iter(peer_keys(&committee)?);
        let peers = Peers::new(number, servers.len() as u16, committee.faults());
        Ok(Self {
            epoch: epoch.number(),
            number,
            key: key.clone(),
            domain,
            committee,
            servers,
            peers,
            clock_check,
            status,
            rounds: VecDeque::new(),
            spacing_left: Duration::ZERO,
            no_quorum_left: Duration::ZERO,
            crowd_proof_left: Duration::ZERO,
            last_beat: SystemTime::UNIX_EPOCH,
        })
    }

    /// It shares a thread with the mesh and the engine, so it must never wait for a disk or a busy lock.
    pub async fn run(
        mut self,
        clock: impl WallClock,
        wishes: &mut mpsc::Receiver<StampRequest>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let (mut pause, mut beat, mut spare_batches) = (pin!(Fuse::terminated()), BEAT, 0);
        let mut held_for = Duration::ZERO;
        loop {
            let is_idle = pause.is_terminated();
            let first = tokio::select! {
                biased;
                () = &mut pause => {
                    self.age_rounds(beat, &clock, &mut to_peers);
                    let is_ample = wishes.len() >= AMPLE_BATCH && self.proof_left().is_zero() && !self.status.link_is_full();
                    held_for = if is_ample { Duration::ZERO } else { held_for.saturating_sub(beat) };
                    if !held_for.is_zero() {
                        pause.set(clock.sleep(beat).fuse());
                        continue;
                    }
                    None
                }
                Some(wish) = wishes.recv(), if is_idle || spare_batches > 0 && held_for.is_zero() => Some(wish),
                heard = from_peers.recv() => {
                    let Ok((peer, bytes)) = heard else { return };
                    if let Some(reply) = self.hear(&peer, bytes.as_ref(), &clock) {
                        to_peers.send(Recipients::One(peer), wire::encode(&reply), true);
                    }
                    continue;
                }
            };
            let batch =
                Vec::from_iter(first.into_iter().chain(iter::from_fn(|| wishes.try_recv().ok())).take(BATCH_MAX));
            let (is_busy, is_crowd) = (batch.len() > 1 && spare_batches == 0, batch.len() >= AMPLE_BATCH);
            if batch.is_empty() {
                spare_batches = SPARE_BATCHES_MAX.min(spare_batches + 1);
            } else {
                // A lone client fills no link.
                held_for = if batch.len() > 1 { SPACING.min(self.spacing_left) } else { Duration::ZERO };
                held_for = held_for.max(STALL_SPACING.min(self.proof_left()));
                self.begin_round(batch, &clock, &mut to_peers);
            }
            if !pause.is_terminated() {
                spare_batches -= 1;
            } else if !self.rounds.is_empty() {
                beat = if is_busy { self.busy_beat(is_crowd) } else { BEAT };
                pause.set(clock.sleep(beat).fuse());
            }
        }
    }

    /// Smaller batches take more packets too, so a link that has lately been full rules them out.
    fn busy_beat(&self, is_crowd: bool) -> Duration {
        let has_room = self.status.has_spare_core() && self.spacing_left.is_zero() && !self.status.link_is_full();
        if !has_room && (is_crowd || self.peers.are_enough_near()) { LONG_BEAT } else { BEAT }
    }

    fn begin_round(
        &mut self,
        batch: Vec<StampRequest>,
        clock: &impl WallClock,
        to_peers: &mut impl Sender<PublicKey = PeerKey>,
    ) {
        let is_watching = |round: &Round| round.asks_all() && round.age < WATCH_INTERVAL;
        let chain = match self.chain(clock) {
            Chain::Watched if self.rounds.iter().any(is_watching) => Chain::CanMove,
            chain => chain,
        };
        let mut round = Round::new(
            self.epoch,
            batch,
            self.peers.plan(),
            self.clock_check.steady_time(clock),
            clock.current(),
            chain,
        );
        if let Some(stamp) = self.stamp(round.root(), clock) {
            round.add(stamp, &self.committee);
        }
        ask(to_peers, &self.servers, round.awaited().map(|(server, _)| server), round.root());
        self.rounds.push_back(round);
    }

    fn chain(&self, clock: &impl WallClock) -> Chain {
        // In a committee of 3f + 1, the stamps of a proof would themselves be a quorum.
        let can_be_proven = TimeReading::shape(&self.committee, true).0 < self.committee.quorum();
        let certified = self.status.certified_time();
        let age = self.clock_check.steady_time(clock).since(certified);
        if !can_be_proven || certified == Timestamp(0) || age < WATCH_AFTER {
            Chain::CanMove
        } else if !self.proof_left().is_zero() {
            Chain::LacksQuorum
        } else if age < Stall::LENGTH_MIN {
            Chain::Watched
        } else {
            Chain::InDoubt
        }
    }

    /// For how long readings will go on proving a stall, unless the chain moves.
    fn proof_left(&self) -> Duration {
        self.no_quorum_left.max(self.crowd_proof_left)
    }

    fn age_rounds(&mut self, beat: Duration, clock: &impl WallClock, to_peers: &mut impl Sender<PublicKey = PeerKey>) {
        self.no_quorum_left = self.no_quorum_left.saturating_sub(beat);
        let has_moved = self.chain(clock) == Chain::CanMove;
        self.crowd_proof_left = if has_moved { Duration::ZERO } else { self.crowd_proof_left.saturating_sub(beat) };
        let has_crowd = !has_moved && self.rounds.iter().map(|round| round.nonces).sum::<usize>() >= CROWD_NONCES_MIN;
        for round in &mut self.rounds {
            round.age += beat;
            round.awaited().for_each(|(server, waited)| self.peers.still_silent(server, waited));
            round.use_reserves(&self.committee);
            if has_moved {
                round.note_chain_can_move(&self.committee);
            } else if round.end_wait_for_quorum(&self.committee) {
                self.no_quorum_left = NO_QUORUM_LIFE;
                if has_crowd {
                    self.crowd_proof_left = CROWD_PROOF_LIFE;
                }
            }
            if let Some(rest) = round.widen() {
                ask(to_peers, &self.servers, rest, round.root());
            }
        }
        self.status.note_lacks_quorum(!has_moved && !self.proof_left().is_zero());
        let age_max = || (self.clock_check.longest_round_trip(clock) + ROUND_TRIP_MARGIN).min(AGE_MAX);
        self.rounds.retain(|round| match round.is_open() {
            true => round.age < USUAL_AGE_MAX || round.age < age_max(),
            false => round.age < USUAL_AGE_MAX && round.awaited().next().is_some(),
        });
        self.last_beat = clock.current();
        self.peers.age(beat);
        let queueing = self.peers.queueing();
        self.status.note_link_is_full(self.rounds.iter().any(|round| round.shows_full_link(&self.peers)));
        if self.status.take_overload() {
            self.spacing_left = self.spacing_left.max(OVERLOAD_LIFE);
        }
        self.spacing_left =
            if queueing > QUEUEING_TO_SPACE_OUT { SPACING_LIFE } else { self.spacing_left.saturating_sub(beat) };
    }

    /// Returns what to say in reply.
    fn hear(&mut self, peer: &PeerKey, bytes: &[u8], clock: &impl WallClock) -> Option<TimeMessage> {
        let server = self.servers.binary_search(peer).ok()?;
        match TimeMessage::decode(bytes).ok()? {
            TimeMessage::Ask { root } => {
                let Some(Stamp { time, header_age_ms, coverage, signature, .. }) = self.stamp(root, clock) else {
                    return Some(TimeMessage::CannotTell { root });
                };
                Some(TimeMessage::Tell { root, time, header_age_ms, coverage, signature })
            }
            TimeMessage::CannotTell { root } => {
                self.note_present(root, server);
                None
            }
            TimeMessage::Tell { root, time, header_age_ms, coverage, signature } => {
                self.note_present(root, server);
                self.take(root, Stamp { server: server as u16, time, header_age_ms, coverage, signature }, clock);
                None
            }
        }
    }

    fn note_present(&mut self, root: Hash, peer: usize) {
        let is_prompt = |(server, waited)| usize::from(server) == peer && !self.peers.is_overdue(server, waited);
        if let Some(last) = self.rounds.iter().position(|round| round.root() == root && round.awaited().any(is_prompt))
        {
            self.rounds.range_mut(..=last).for_each(|round| round.has_seen_clear_link = true);
        }
        for round in self.rounds.iter_mut().filter(|round| round.root() == root) {
            if round.note_present(peer, &self.committee) {
                self.no_quorum_left = Duration::ZERO;
                if self.crowd_proof_left.is_zero() {
                    round.note_chain_can_move(&self.committee);
                }
            }
        }
    }

    fn take(&mut self, root: Hash, stamp: Stamp, clock: &impl WallClock) {
        let (server, time) = (stamp.server, stamp.time);
        let mut rounds = self.rounds.iter_mut().filter(|round| round.root() == root);
        let Some((waited, round)) = rounds.find_map(|round| Some((round.stop_awaiting(server)?, round))) else {
            return;
        };
        // A client would blame this server for passing on a bad signature. One that is not needed is not checked.
        let voter = &self.committee.0[usize::from(server)];
        let message = || self.domain.message(root, time, stamp.header_age_ms, stamp.coverage);
        let is_forged = round.is_open() && !voter.signed(&message(), &stamp.signature);
        // A client goes by the stamp that covers least, so one liar's would have it refuse every header.
        let is_unfit = is_forged || !self.clock_check.covers_enough(&stamp, self.status.certified_time(), clock);
        if is_unfit || !round.is_plausible(time) {
            self.peers.was_useless(server);
        } else {
            self.peers.answered(server, waited, elapsed(clock, round.started).saturating_sub(round.age));
        }
        if round.is_open() && !is_unfit {
            // Such a stamp does for a query, but would hide the age of an answer that was saved earlier.
            if self.clock_check.covers_less(&stamp, clock) {
                self.peers.was_narrow(server);
                round.keep_in_reserve(stamp);
            } else {
                round.add(stamp, &self.committee);
            }
            round.use_reserves(&self.committee);
        }
        // Earlier questions were lost. They must not go on counting against a peer that is back.
        let earlier = self.rounds.iter_mut().take_while(|round| round.root() != root);
        for round in earlier.filter(|round| !round.is_open()) {
            round.stop_awaiting(server);
        }
    }

    /// A clock that is known to be wrong stamps nothing: with f liars, its stamp could pass an old header off as current.
    fn stamp(&self, root: Hash, clock: &impl WallClock) -> Option<Stamp> {
        let (time, coverage) = self.clock_check.time_to_sign(self.status.executed_view(), clock)?;
        let header_age_ms = self.header_age_ms(time, clock);
        let signature = self.key.sign(&self.domain.message(root, time, header_age_ms, coverage));
        Some(Stamp { server: self.number, time, header_age_ms, coverage, signature })
    }

    /// Returns the age to sign, which shows a stall only while this server itself finds no quorum. Otherwise a faulty server
    /// could collect a proof just before the chain moves again, and end queries that honest servers would answer.
    fn header_age_ms(&self, time: Timestamp, clock: &impl WallClock) -> u16 {
        let age_ms = time.since(self.status.certified_time()).as_millis().try_into().unwrap_or(u16::MAX);
        let lacks_links = || self.status.missing_links().len() + self.committee.quorum() > self.servers.len();
        let is_proving = || self.proof_left() > elapsed(clock, self.last_beat);
        if age_ms <= CAPPED_AGE_MS || is_proving() || lacks_links() { age_ms } else { CAPPED_AGE_MS }
    }
}

fn ask(
    to_peers: &mut impl Sender<PublicKey = PeerKey>,
    servers: &[PeerKey],
    asked: impl IntoIterator<Item = u16>,
    root: Hash,
) {
    let asked = asked.into_iter().map(|server| servers[usize::from(server)].clone()).collect();
    to_peers.send(Recipients::Some(asked), wire::encode(&TimeMessage::Ask { root }), true);
}
