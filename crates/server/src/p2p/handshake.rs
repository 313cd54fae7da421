//! Keeps the validators of two histories from hearing each other.
//!
//! A second history has the keys of the first, so no vote or certificate shows which it belongs to. One finalization of the first
//! would make the second wait for ever for its blocks. So after each start, two validators compare their [positions](position)
//! before any other message passes the [gate] between them.
//!
//! This only drops messages, as a network may, so it cannot harm the engine's safety. A peer's word is not proven. A false one
//! cuts off that peer alone, and it takes over f to stop this server.

mod gate;
mod position;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver, Recipients, Sender};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{Instant, MissedTickBehavior, interval};
use troth_model::{Genesis, wire};
use troth_node::{Error as NodeError, Links, PeerKey, Service, history::FinalBlock, peer_keys};

use gate::{Gate, Gated, PROBE_BYTES_MAX};
use position::{OwnPosition, Position, Verdict};

const ASK_EVERY: Duration = Duration::from_millis(50);
/// A peer that talks for this long without a verdict is let through. It runs an earlier release, or one of the two is replaying
/// its log, which may need the other's signatures.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a start that has met another history waits for enough peers. A liar can cause this wait, so it must end.
const PATIENCE_BESIDE_RIVAL: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
struct Probe {
    /// A number that the sender drew at its start.
    start: u64,
    position: Position,
    /// In a reply, the recipient's `start` and how its position compares. A question has none.
    reply: Option<(u64, Verdict)>,
}

#[derive(Default)]
struct Handshakes {
    start: u64,
    peers: BTreeMap<PeerKey, Peer>,
    first_accepted_at: Option<Instant>,
    /// Until then the gate is shut for all. A peer from before a fork agrees with both histories, and would carry one to the other.
    has_heard_enough: bool,
}

#[derive(Default)]
struct Peer {
    start: Option<u64>,
    is_accepted: bool,
    /// Whether it has been accepted since its `start`, and so need not be asked again.
    is_settled: bool,
    /// When the first and the last message came, of the latest run of those that brought no verdict.
    talking: Option<(Instant, Instant)>,
    /// Its newest block, and when that last showed another history.
    rival: Option<(FinalBlock, Instant)>,
}

/// Puts a gate before `links`. Also returns what opens that, which ends only if this server's history has been given up.
pub fn guard<S: Sender<PublicKey = PeerKey>, R: Receiver<PublicKey = PeerKey>, B>(
    links: Links<S, R, B>,
    service: Service,
    founding: Genesis,
) -> (Links<Gated<S>, Gated<R>, B>, impl Future<Output = NodeError>) {
    let (gate, mut probes) = Gate::new();
    let (links, mut to_peers) = gate.wrap(links);
    let mut send = move |peer, probe| drop(to_peers.send(Recipients::One(peer), gate::tagged(&probe), true));
    let run = async move {
        let mut handshakes = Handshakes { start: rand::random(), ..Handshakes::default() };
        let (mut ticks, mut epoch, mut validators, mut faults) = (interval(ASK_EVERY), None, Vec::new(), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let heard = tokio::select! {
                biased;
                _ = ticks.tick() => None,
                Some(heard) = probes.recv() => Some(heard),
            };
            let (Some(own), now) = (OwnPosition::of(&service), Instant::now()) else { continue };
            if epoch != Some(service.states.epochs.newest_number()) {
                let newest = service.states.epochs.newest(&founding);
                validators = peer_keys(newest.committee()).into_iter().flatten().collect();
                (epoch, faults) = (Some(newest.number()), newest.committee().faults());
            }
            let start = handshakes.start;
            if let Some((peer, bytes)) = heard {
                let Ok(probe) = wire::decode::<Probe>(bytes.as_ref(), PROBE_BYTES_MAX, "probe") else { continue };
                let verdict = own.compare(&probe.position);
                handshakes.hear(&peer, &probe, verdict, now);
                if probe.reply.is_none() {
                    send(peer, Probe { start, position: own.position, reply: Some((probe.start, verdict)) });
                }
            } else {
                gate.take_refused().into_iter().for_each(|peer| handshakes.peer(&peer).note_talk(now));
                for peer in handshakes.unsettled(&validators) {
                    send(peer, Probe { start, position: own.position, reply: None });
                }
            }
            if let Some(own) = own.position.newest()
                && let Some(rival) = handshakes.later_history(own, &validators, faults, now)
            {
                return NodeError::Fork { height: own.height, own: own.hash, certified: rival.hash };
            }
            gate.open_for(handshakes.admitted(&validators, faults, now));
        }
    };
    (links, run)
}

impl Handshakes {
    fn peer(&mut self, key: &PeerKey) -> &mut Peer {
        self.peers.entry(key.clone()).or_default()
    }

    /// `own` is this server's verdict on the probe. Only the one that is ahead can look the other's block up, so it takes both.
    fn hear(&mut self, key: &PeerKey, probe: &Probe, own: Verdict, now: Instant) {
        let theirs = probe.reply.filter(|&(start, _)| start == self.start).map(|(_, verdict)| verdict);
        let peer = self.peer(key);
        peer.is_settled &= peer.start.replace(probe.start) == Some(probe.start);
        match (own, theirs) {
            (Verdict::Forked, _) | (_, Some(Verdict::Forked)) => {
                if peer.rival.is_none() && probe.position.newest().is_some() {
                    tracing::warn!(peer = %key, "a validator has data of another history, so it is not heard");
                }
                let rival = probe.position.newest().map(|block| (block, now)).or(peer.rival);
                *peer = Peer { start: peer.start, rival, ..Peer::default() };
            }
            (Verdict::Consistent, Some(Verdict::Consistent)) => (peer.is_accepted, peer.is_settled) = (true, true),
            (Verdict::Consistent, None) => {}
            _ => peer.note_talk(now),
        }
    }

    /// An accepted peer may yet take another history in, so all are asked until the gate opens.
    /// The network sends nothing to this server's own key.
    fn unsettled(&mut self, validators: &[PeerKey]) -> Vec<PeerKey> {
        validators.iter().for_each(|key| _ = self.peer(key));
        self.peers
            .iter()
            .filter(|(_, peer)| !(peer.is_settled && self.has_heard_enough))
            .map(|(key, _)| key.clone())
            .collect()
    }

    fn among<'a>(&'a self, validators: &'a [PeerKey]) -> impl Iterator<Item = &'a Peer> {
        validators.iter().filter_map(|key| self.peers.get(key))
    }

    /// A block of another history that is dated after `own`, if over f validators have just shown one.
    fn later_history(
        &self,
        own: FinalBlock,
        validators: &[PeerKey],
        faults: usize,
        now: Instant,
    ) -> Option<FinalBlock> {
        let rivals = self.among(validators).filter(|peer| !peer.is_accepted).filter_map(|peer| peer.rival);
        rivals.filter(|&(block, at)| block.time > own.time && now < at + PATIENCE).nth(faults).map(|(block, _)| block)
    }

    /// It waits for as many peers as every start must hear. But some may be in reach only through a relay, so not for long.
    fn admitted(&mut self, validators: &[PeerKey], faults: usize, now: Instant) -> BTreeSet<PeerKey> {
        let accepted =
            BTreeSet::from_iter(self.peers.iter().filter(|(_, it)| it.is_accepted).map(|(key, _)| key.clone()));
        let needed = (2 * faults + 1).min(validators.len().saturating_sub(1 + faults));
        let has_rival = self.among(validators).any(|peer| peer.rival.is_some());
        let patience = if has_rival { PATIENCE_BESIDE_RIVAL } else { PATIENCE };
        self.has_heard_enough |= self.among(validators).filter(|peer| peer.is_accepted).count() >= needed
            || !accepted.is_empty() && now >= *self.first_accepted_at.get_or_insert(now) + patience;
        if self.has_heard_enough { accepted } else { BTreeSet::new() }
    }
}

impl Peer {
    fn note_talk(&mut self, now: Instant) {
        let since = self.talking.filter(|&(_, last)| now < last + PATIENCE).map_or(now, |(first, _)| first);
        self.talking = Some((since, now));
        if now >= since + PATIENCE {
            (self.is_accepted, self.is_settled) = (true, true);
        }
    }
}
