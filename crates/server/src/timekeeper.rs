//! Time readings: gathers phones' nonces under one root, has voters stamp it, and stamps their roots in return.
//!
//! The work is for each batch and not for each nonce, so a flood of nonces costs the peers no more than a trickle.
//! Nothing happens while no phone asks. See `journal/current.md`.

mod round;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::Clock;
use futures::future::{Fuse, FusedFuture, FutureExt};
use std::{collections::VecDeque, iter, pin::pin, time::Duration};
use tokio::sync::mpsc;
use troth_model::{Committee, Founding, Hash, Malformed, SecretKey, Signature, Stamp, StampDomain, Timestamp, wire};

use crate::{Error, PeerKey, peer_keys, runtime::now};
use round::Round;
pub use round::Wish;

/// The pause after each batch. A lone nonce goes at once, and under load batches form by themselves.
const BEAT: Duration = Duration::from_millis(10);
/// A beat with no nonce saves one batch, up to this many, that need not wait for a pause to end. Without them, a nonce
/// that came just after another would wait a whole beat on a server with nothing to do.
const SPARE_BATCHES_MAX: u32 = 8;
pub const BATCH_MAX: usize = 4096;
/// How many nonces may wait for a batch.
pub const WISHES_MAX: usize = 2 * BATCH_MAX;
/// After this many beats the remaining peers are asked too.
const BEATS_UNTIL_LATE: u32 = 20;
/// After this many the phones are told that there is no reading.
const BEATS_MAX: u32 = 200;

/// What servers say to each other about a batch of nonces.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum TimeMessage {
    Ask { root: Hash },
    Tell { root: Hash, time: Timestamp, signature: Signature },
}

impl TimeMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(bytes, 128, "message about the time")
    }
}

enum Asked {
    First,
    Rest,
}

pub struct Timekeeper {
    number: u16,
    key: SecretKey,
    domain: StampDomain,
    committee: Committee,
    servers: Vec<PeerKey>,
    /// Oldest first.
    rounds: VecDeque<Round>,
}

impl Timekeeper {
    pub fn new(founding: &Founding, number: u16, key: &SecretKey) -> Result<Self, Error> {
        let (domain, committee) = (StampDomain::new(founding), founding.committee.clone());
        let servers = peer_keys(&committee)?.into_iter().collect();
        Ok(Self { number, key: key.clone(), domain, committee, servers, rounds: VecDeque::new() })
    }

    /// Blocks its thread while it signs and checks.
    pub async fn run(
        mut self,
        clock: impl Clock,
        mut wishes: mpsc::Receiver<Wish>,
        (mut to_peers, mut from_peers): (impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>),
    ) {
        let (mut pause, mut spare_batches) = (pin!(Fuse::terminated()), 0);
        loop {
            let is_idle = pause.is_terminated();
            let first = tokio::select! {
                biased;
                () = &mut pause => None,
                Some(wish) = wishes.recv(), if is_idle || spare_batches > 0 => Some(wish),
                heard = from_peers.recv() => {
                    let Ok((peer, bytes)) = heard else { return };
                    if let Some(reply) = self.hear(&peer, bytes.as_ref(), now(&clock)) {
                        to_peers.send(Recipients::One(peer), wire::encode(&reply), true);
                    }
                    continue;
                }
            };
            let batch =
                Vec::from_iter(first.into_iter().chain(iter::from_fn(|| wishes.try_recv().ok())).take(BATCH_MAX));
            if batch.is_empty() {
                spare_batches = SPARE_BATCHES_MAX.min(spare_batches + 1);
            } else {
                let mut round = Round::new(batch, self.committee.faults() + 1);
                round.add(self.stamp(round.root(), now(&clock)));
                self.ask(&mut to_peers, &round, Asked::First);
                self.rounds.push_back(round);
            }
            if !pause.is_terminated() {
                spare_batches -= 1;
            } else if !self.rounds.is_empty() {
                self.beat(&mut to_peers);
                pause.set(clock.sleep(BEAT).fuse());
            }
        }
    }

    fn beat(&mut self, to_peers: &mut impl Sender<PublicKey = PeerKey>) {
        self.rounds.retain(|round| round.is_open() && round.beats < BEATS_MAX);
        self.rounds.iter_mut().for_each(|round| round.beats += 1);
        for round in self.rounds.iter().filter(|round| round.beats == BEATS_UNTIL_LATE) {
            self.ask(to_peers, round, Asked::Rest);
        }
    }

    fn ask(&self, to_peers: &mut impl Sender<PublicKey = PeerKey>, round: &Round, asked: Asked) {
        // Any 2f peers include f honest ones, whose stamps make f + 1 with this server's own.
        let (servers, first) = (self.servers.len(), 2 * self.committee.faults());
        let peers = self.servers.iter().cycle().skip(usize::from(self.number) + 1).take(servers - 1).cloned();
        let asked = match asked {
            Asked::First => peers.take(first).collect(),
            Asked::Rest => peers.skip(first).collect(),
        };
        to_peers.send(Recipients::Some(asked), wire::encode(&TimeMessage::Ask { root: round.root() }), true);
    }

    /// Returns what to say in reply.
    fn hear(&mut self, peer: &PeerKey, bytes: &[u8], now: Timestamp) -> Option<TimeMessage> {
        let server = self.servers.binary_search(peer).ok()?;
        match TimeMessage::decode(bytes).ok()? {
            TimeMessage::Ask { root } => {
                let Stamp { time, signature, .. } = self.stamp(root, now);
                Some(TimeMessage::Tell { root, time, signature })
            }
            TimeMessage::Tell { root, time, signature } => {
                let round = self.rounds.iter_mut().find(|round| round.awaits(root, server as u16))?;
                // A phone would blame this server for passing on a bad signature.
                let is_signed = self.committee.0[server].signed(&self.domain.message(root, time), &signature);
                if is_signed {
                    round.add(Stamp { server: server as u16, time, signature });
                }
                None
            }
        }
    }

    fn stamp(&self, root: Hash, time: Timestamp) -> Stamp {
        Stamp { server: self.number, time, signature: self.key.sign(&self.domain.message(root, time)) }
    }
}
