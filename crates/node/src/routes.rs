//! Which links are up, and which validators can relay messages where one is missing.
//!
//! Every validator probes its peers' clocks each second, so a link that stays silent for longer is missing. A validator that
//! misses a link tells its peers that it *wants* the other end's messages. Each peer that has a link to both ends then
//! *offers* to the other end to relay them. No notice is sent while all links are up.
//!
//! Notices need no signature. An offer counts only for a link that is missing, and messages go through f + 1 of the relays
//! that offer, or through all if there are fewer. So false offers cannot displace every honest relay.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use troth_model::wire;

pub(crate) const TICKS_PER_SECOND: u32 = 4;
pub(crate) const TICK: Duration = Duration::from_millis(1000 / TICKS_PER_SECOND as u64);
/// A link that has been silent for this long is missing, and a notice that has not been repeated for this long is void.
const SILENT_TICKS_MAX: u64 = 2 * TICKS_PER_SECOND as u64;
/// Notices share a channel with clock probes, none of which begins with this byte.
const NOTICE_TAG: u8 = u8::MAX;

/// Peers go by their numbers in the committee.
#[derive(Clone)]
pub struct Routes(Arc<Mutex<Table>>);

struct Table {
    own: usize,
    faults: usize,
    tick: u64,
    peers: Vec<Peer>,
}

/// Times are in ticks. Every link counts as up at the start.
#[derive(Clone, Default)]
struct Peer {
    heard_directly_at: u64,
    heard_through_relay_at: Option<u64>,
    notice: Notice,
    notice_at: u64,
    is_banned: bool,
}

/// Each value is a nonce that the recipient of the relayed messages has chosen.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Notice {
    /// The peers whose messages the sender wants to have relayed to it.
    wanted: BTreeMap<u16, u64>,
    /// The peers to which the sender offers to relay the messages of this notice's recipient.
    offered: BTreeMap<u16, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Offer {
    pub relay: usize,
    pub nonce: u64,
}

/// A notice names each validator at most once.
pub(crate) fn notice_bytes_max(servers: usize) -> usize {
    1 + 2 * size_of::<u32>() + servers * (size_of::<u16>() + size_of::<u64>())
}

impl Routes {
    pub fn new(own: usize, servers: usize, faults: usize) -> Self {
        Self(Arc::new(Table { own, faults, tick: 0, peers: vec![Peer::default(); servers] }.into()))
    }

    /// Whether `peer` has not been heard lately, even through a relay. If that is so of more than f, none counts as absent,
    /// since the network may merely be slow.
    pub fn is_absent(&self, peer: usize) -> bool {
        let table = self.0.lock();
        let is_silent = |peer| !table.is_linked(peer) && !table.is_heard_through_relay(peer);
        is_silent(peer) && table.others().filter(|&other| is_silent(other)).count() <= table.faults
    }

    /// Whether `peer` was heard in the last second. A validator repeats its signature of a header twice as often.
    pub fn is_present(&self, peer: usize) -> bool {
        let table = self.0.lock();
        let Peer { heard_directly_at, heard_through_relay_at, .. } = table.peers[peer];
        let heard_at = heard_directly_at.max(heard_through_relay_at.unwrap_or(0));
        peer == table.own || table.tick - heard_at < TICKS_PER_SECOND as u64
    }

    pub(crate) fn missing_links(&self) -> Vec<u16> {
        self.0.lock().missing_links().map(|peer| peer as u16).collect()
    }

    pub(crate) fn note_heard_directly(&self, peer: usize) {
        let table = &mut *self.0.lock();
        table.peers[peer].heard_directly_at = table.tick;
    }

    pub(crate) fn note_heard_through_relay(&self, peer: usize) {
        let table = &mut *self.0.lock();
        table.peers[peer].heard_through_relay_at = Some(table.tick);
    }

    /// A ban closes a link on purpose, so no relay may replace that link.
    pub(crate) fn set_banned(&self, peer: usize, is_banned: bool) {
        self.0.lock().peers[peer].is_banned = is_banned;
    }

    pub(crate) fn is_banned(&self, peer: usize) -> bool {
        self.0.lock().peers[peer].is_banned
    }

    /// Returns whether this message from the channel of clock probes was a notice.
    pub(crate) fn take_notice(&self, peer: usize, message: &[u8]) -> bool {
        let Some(bytes) = message.strip_prefix(&[NOTICE_TAG]) else { return false };
        let table = &mut *self.0.lock();
        if let Ok(notice) = wire::decode(bytes, notice_bytes_max(table.peers.len()), "notice of missing links") {
            table.peers[peer].notice = notice;
            table.peers[peer].notice_at = table.tick;
        }
        true
    }

    /// Advances the time by one [`TICK`], and returns the notices to send. They go over missing links too, which is how
    /// both ends learn that such a link is back.
    pub(crate) fn tick(&self, nonce_for: impl Fn(usize) -> u64) -> Vec<(usize, Vec<u8>)> {
        let table = &mut *self.0.lock();
        table.tick += 1;
        let wanted = table.missing_links().filter(|&peer| !table.peers[peer].is_banned);
        let wanted = BTreeMap::from_iter(wanted.map(|peer| (peer as u16, nonce_for(peer))));
        let notice_for = |origin| {
            let offer = |recipient| Some((recipient as u16, table.nonce_if_wanted(origin, recipient)?));
            let notice = Notice { wanted: wanted.clone(), offered: table.others().filter_map(offer).collect() };
            (notice != Notice::default()).then(|| (origin, wire::encode(&(NOTICE_TAG, notice))))
        };
        table.others().filter_map(notice_for).collect()
    }

    /// Whether this validator is to relay the messages of `origin` to `recipient`.
    pub(crate) fn relays_between(&self, origin: usize, recipient: usize) -> bool {
        self.0.lock().nonce_if_wanted(origin, recipient).is_some()
    }

    /// The peers whose messages must go through relays.
    pub(crate) fn relayed_peers(&self) -> Vec<usize> {
        let table = self.0.lock();
        table.missing_links().filter(|&peer| table.offers(peer).next().is_some()).collect()
    }

    /// Whether `peer` itself has shown that it misses the link. An offer alone may be a lie, meant to divert the messages
    /// of a link that is only slow.
    pub(crate) fn is_heard_through_relay(&self, peer: usize) -> bool {
        self.0.lock().is_heard_through_relay(peer)
    }

    /// The relays through which to send each message for `recipient`.
    pub(crate) fn relays_to(&self, recipient: usize) -> Vec<Offer> {
        let table = self.0.lock();
        table.offers(recipient).take(table.faults + 1).collect()
    }
}

impl Table {
    fn is_recent(&self, tick: u64) -> bool {
        self.tick - tick <= SILENT_TICKS_MAX
    }

    fn is_linked(&self, peer: usize) -> bool {
        peer == self.own || self.is_recent(self.peers[peer].heard_directly_at)
    }

    fn is_heard_through_relay(&self, peer: usize) -> bool {
        self.peers[peer].heard_through_relay_at.is_some_and(|tick| self.is_recent(tick))
    }

    fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.peers.len()).filter(|&peer| peer != self.own)
    }

    fn missing_links(&self) -> impl Iterator<Item = usize> {
        self.others().filter(|&peer| !self.is_linked(peer))
    }

    fn notice_of(&self, peer: usize) -> Option<&Notice> {
        self.peers.get(peer).filter(|peer| self.is_recent(peer.notice_at)).map(|peer| &peer.notice)
    }

    fn nonce_if_wanted(&self, origin: usize, recipient: usize) -> Option<u64> {
        self.notice_of(recipient)?.wanted.get(&(origin as u16)).copied().filter(|_| self.is_linked(origin))
    }

    /// Each pair of validators starts at another relay, which spreads the load.
    fn offers(&self, recipient: usize) -> impl Iterator<Item = Offer> {
        let relays = (0..self.peers.len()).map(move |step| (self.own + recipient + step) % self.peers.len());
        relays.filter(move |_| !self.peers[recipient].is_banned).filter_map(move |relay| {
            Some(Offer { relay, nonce: *self.notice_of(relay)?.offered.get(&(recipient as u16))? })
        })
    }
}
