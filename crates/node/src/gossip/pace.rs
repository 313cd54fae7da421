//! Keeps gossip from queueing ahead of votes and blocks on a slow link.
//!
//! All channels to a peer share one connection, and all connections one uplink. What has been handed to those cannot be
//! overtaken. So peers acknowledge gossip, and only a *window* of it is in flight: about what the link has been seen to carry
//! in its shortest round trip and [`QUEUE_TIME`] more.
//!
//! Every peer is sent the same messages, at the pace of the slowest that a quorum needs. So faulty peers can neither
//! stop gossip by their silence, nor speed it up by acknowledging what they have not read.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use crate::PeerKey;

/// How long gossip may make other messages wait.
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// A window shrinks after so many late acknowledgements in a row. Fewer may only mean that a peer was busy.
const LATE_ECHOES: u8 = 3;
/// Sent to 11 peers, this takes a tenth of a second at 30 Mbit/s.
const WINDOW_BYTES_MIN: usize = 32 << 10;
const WINDOW_BYTES_MAX: usize = 8 << 20;
/// An acknowledgement is asked for after so many bytes, so a light load causes hardly any.
const STEP_BYTES: usize = WINDOW_BYTES_MIN / 4;
/// Acknowledgements may be lost, so after this long a step is sent whatever is in flight.
const STALL_TIME_MAX: Duration = Duration::from_millis(250);
/// About five seconds' worth.
const PROBES_MAX: usize = 256;

#[derive(Clone)]
pub struct Pace {
    clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    stream: Arc<Mutex<Stream>>,
}

/// Positions count the bytes of transactions that this server has gossiped since it started.
struct Stream {
    sent: u64,
    /// The last position that peers were asked to acknowledge, and when.
    probed: (u64, SystemTime),
    links: BTreeMap<PeerKey, Link>,
    faults: usize,
}

struct Link {
    acknowledged: u64,
    window: usize,
    round_trip_min: Duration,
    late_echoes: u8,
    /// The shortest round trip among those late acknowledgements.
    late_round_trip_min: Duration,
    probes: VecDeque<Probe>,
}

struct Probe {
    position: u64,
    sent_at: SystemTime,
    /// With its own message.
    bytes_in_flight: u64,
}

impl Pace {
    pub fn new(
        clock: impl Fn() -> SystemTime + Send + Sync + 'static,
        peers: impl IntoIterator<Item = PeerKey>,
        faults: usize,
    ) -> Self {
        let stream = Stream::new(peers, faults, clock());
        Self { clock: Arc::new(clock), stream: Arc::new(stream.into()) }
    }

    /// How many bytes may be sent now.
    pub fn room(&self) -> usize {
        self.stream.lock().room((self.clock)())
    }

    /// What a quorum can be sent at once without delaying it much.
    pub fn window(&self) -> usize {
        self.stream.lock().window()
    }

    /// Returns the position that peers must acknowledge, if that is due. It always is for a message with a piece.
    pub fn note_sent(&self, bytes: usize, has_piece: bool) -> Option<u64> {
        self.stream.lock().note_sent(bytes, has_piece, (self.clock)())
    }

    pub fn note_echo(&self, peer: &PeerKey, position: u64) {
        if let Some(link) = self.stream.lock().links.get_mut(peer) {
            link.note_echo(position, (self.clock)());
        }
    }
}

impl Stream {
    fn new(peers: impl IntoIterator<Item = PeerKey>, faults: usize, now: SystemTime) -> Self {
        let link = || Link {
            acknowledged: 0,
            window: WINDOW_BYTES_MIN,
            round_trip_min: Duration::MAX,
            late_echoes: 0,
            late_round_trip_min: Duration::MAX,
            probes: VecDeque::new(),
        };
        Self { sent: 0, probed: (0, now), links: peers.into_iter().map(|peer| (peer, link())).collect(), faults }
    }

    fn window(&self) -> usize {
        self.at_a_quorum(|link| link.window as u64) as usize
    }

    fn room(&self, now: SystemTime) -> usize {
        let window = self.window();
        match self.at_a_quorum(|link| link.room(self.sent, window)) as usize {
            0 if now >= self.probed.1 + STALL_TIME_MAX => STEP_BYTES,
            room => room,
        }
    }

    /// The greatest value that all but f peers reach. A server without peers has no limit.
    fn at_a_quorum(&self, value: impl Fn(&Link) -> u64) -> u64 {
        let mut values = Vec::from_iter(self.links.values().map(value));
        values.sort_unstable();
        values.get(self.faults).copied().unwrap_or(u64::MAX)
    }

    fn note_sent(&mut self, bytes: usize, has_piece: bool, now: SystemTime) -> Option<u64> {
        self.sent += bytes as u64;
        if !has_piece && self.sent < self.probed.0 + STEP_BYTES as u64 {
            return None;
        }
        self.probed = (self.sent, now);
        for link in self.links.values_mut() {
            if link.probes.len() == PROBES_MAX {
                link.probes.pop_front();
            }
            let bytes_in_flight = self.sent - link.acknowledged;
            link.probes.push_back(Probe { position: self.sent, sent_at: now, bytes_in_flight });
        }
        Some(self.sent)
    }
}

impl Link {
    /// It waits for half a window, or a full link would carry a stream of tiny messages. A quorum's window may be far larger
    /// than this link's, as when peers with large ones have gone down, and half of that would never come.
    fn room(&self, sent: u64, quorums_window: usize) -> u64 {
        let room = (self.acknowledged + self.window as u64).saturating_sub(sent);
        if room >= self.window.min(quorums_window) as u64 / 2 { room } else { 0 }
    }

    /// Messages arrive in order, so whatever came before `position` has arrived or is lost.
    fn note_echo(&mut self, position: u64, now: SystemTime) {
        let Ok(place) = self.probes.binary_search_by_key(&position, |probe| probe.position) else { return };
        let probe = self.probes.drain(..=place).next_back().expect("it was found");
        let round_trip = now.duration_since(probe.sent_at).unwrap_or_default();
        self.acknowledged = position;
        self.round_trip_min = self.round_trip_min.min(round_trip);
        // The link has carried those bytes within that round trip, so it can carry this many within the time allowed.
        let allowed = self.round_trip_min + QUEUE_TIME;
        let ratio = allowed.div_duration_f64(round_trip).min(2.0);
        let carried = (probe.bytes_in_flight as f64 * ratio) as usize;
        self.late_echoes = if round_trip <= allowed { 0 } else { self.late_echoes.saturating_add(1) };
        self.late_round_trip_min =
            if self.late_echoes == 0 { Duration::MAX } else { self.late_round_trip_min.min(round_trip) };
        // The window has long been at its least, so the delay is not gossip's own. The route has become longer.
        if self.late_echoes == u8::MAX {
            (self.round_trip_min, self.late_echoes) = (self.late_round_trip_min, 1);
        }
        // What was lost counts as in flight too, so one acknowledgement can at most double the window.
        self.window = match self.late_echoes {
            0 => carried.clamp(self.window, 2 * self.window).min(WINDOW_BYTES_MAX),
            1..LATE_ECHOES => self.window,
            LATE_ECHOES.. => carried.clamp(self.window / 2, self.window).max(WINDOW_BYTES_MIN),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_cryptography::{Signer, ed25519::PrivateKey};

    /// Sends all that it may for 20 s, to 8 honest peers at `bytes_per_s` and 80 ms, and to 3 that acknowledge at once or never.
    /// Returns the share of that rate which it used, and the longest that a message waited for the link.
    fn flood(bytes_per_s: u32, liars_answer: bool) -> (f64, Duration) {
        let peers = Vec::from_iter((0..11).map(|seed| PrivateKey::from_seed(seed).public_key()));
        let start = SystemTime::UNIX_EPOCH;
        let (mut stream, mut echoes) = (Stream::new(peers.clone(), 3, start), VecDeque::new());
        let (mut free_at, mut wait_max) = (start, Duration::ZERO);
        for now in (0..1000).map(|tick| start + Duration::from_millis(20 * tick)) {
            while let Some((at, position)) = echoes.pop_front_if(|(at, _)| *at <= now) {
                peers[3..].iter().for_each(|peer| stream.links.get_mut(peer).unwrap().note_echo(position, at));
            }
            let room @ 1.. = stream.room(now) else { continue };
            let position = stream.note_sent(room, true, now).unwrap();
            free_at = free_at.max(now) + Duration::from_secs(room as u64) / bytes_per_s;
            wait_max = wait_max.max(free_at.duration_since(now).unwrap());
            echoes.push_back((free_at + Duration::from_millis(80), position));
            for liar in peers[..3].iter().filter(|_| liars_answer) {
                for claimed in [position, u64::MAX] {
                    stream.links.get_mut(liar).unwrap().note_echo(claimed, now);
                }
            }
        }
        (stream.sent as f64 / 20.0 / f64::from(bytes_per_s), wait_max)
    }

    #[test]
    fn gossip_uses_a_link_without_queueing_whatever_three_liars_acknowledge() {
        for (bytes_per_s, liars_answer) in
            [340_000, 1_100_000, 11_000_000].into_iter().flat_map(|n| [(n, false), (n, true)])
        {
            let (used, wait_max) = flood(bytes_per_s, liars_answer);
            assert!(used > 1.0 / 3.0 && wait_max < Duration::from_millis(350), "{bytes_per_s}: {used}, {wait_max:?}");
        }
    }

    /// As in a rolling restart. Those that are down have large windows, and those that are back have small ones.
    #[test]
    fn gossip_keeps_its_pace_when_some_peers_come_back_and_others_go_down() {
        let peers = Vec::from_iter((0..11).map(|seed| PrivateKey::from_seed(seed).public_key()));
        let mut now = SystemTime::UNIX_EPOCH;
        let mut stream = Stream::new(peers.clone(), 3, now);
        for up in [&peers[3..], &peers[..8]] {
            let before = stream.sent;
            for _ in 0..500 {
                let room = stream.room(now).min(300_000);
                let position = (room > 0).then(|| stream.note_sent(room, true, now).unwrap());
                now += Duration::from_millis(20);
                for (peer, position) in up.iter().filter_map(|peer| Some((peer, position?))) {
                    stream.links.get_mut(peer).unwrap().note_echo(position, now);
                }
            }
            assert!(stream.sent - before > 100_000_000, "{} bytes in 10 s", stream.sent - before);
        }
    }

    #[test]
    fn gossip_regains_its_pace_after_a_route_has_become_longer() {
        let (peer, mut now) = (PrivateKey::from_seed(0).public_key(), SystemTime::UNIX_EPOCH);
        let mut stream = Stream::new([peer.clone()], 0, now);
        for round_trip_ms in [20, 120] {
            for _ in 0..500 {
                let position = stream.note_sent(stream.room(now), true, now).unwrap();
                now += Duration::from_millis(round_trip_ms);
                stream.links.get_mut(&peer).unwrap().note_echo(position, now);
            }
            assert_eq!(stream.window(), WINDOW_BYTES_MAX, "at {round_trip_ms} ms");
        }
    }

    #[test]
    fn gossip_goes_on_slowly_though_every_acknowledgement_is_lost() {
        let start = SystemTime::UNIX_EPOCH;
        let mut stream = Stream::new([PrivateKey::from_seed(0).public_key()], 0, start);
        stream.note_sent(stream.room(start), true, start);
        assert_eq!([start, start + STALL_TIME_MAX].map(|now| stream.room(now)), [0, STEP_BYTES]);
    }
}
