//! Carries the messages of every channel through third validators wherever a link is missing.
//!
//! The rest of the validator does not know which way a message took. [`Routes`] chooses the relays, and an [`Envelope`]
//! authenticates each message from end to end. See `journal/2027-01-08-route-around-missing-links.md`.
//!
//! No liar can use up an honest validator's quota. Each link's quota is divided among the validators whose messages may
//! cross it, and a recipient charges an origin only for new messages that it has signed. Nobody is banned for an envelope.
//!
//! An origin keeps using the link itself until the other end is heard through a relay, so a false offer diverts
//! nothing. A message that took both ways can arrive twice. After a bad signature, the recipient ignores that relay's
//! messages from that origin for 10 s.
//!
//! A Byzantine origin gets each channel's quota a second time through relays, but no more memory, and a validator that
//! has banned it takes none of its relayed messages. It can make its own links go missing, but cannot fill those
//! between honest validators. Each carries at most 1 MiB a second of large messages on its behalf, and as much of small
//! ones, after a burst of 8 MiB.

#[cfg(test)]
mod tests;

use commonware_cryptography::ed25519::PrivateKey;
use commonware_runtime::IoBuf;
use commonware_utils::ordered::Set;
use rand::{Rng, RngExt};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use troth_model::SecretKey;

use super::{
    Channel,
    channel::ENVELOPE_OVERHEAD_BYTES,
    envelope::{Envelope, Label, Session},
    outbound::charged,
};
use crate::{
    Epoch, Error, PeerKey,
    consensus::signer,
    peer_keys,
    routes::{Routes, TICKS_PER_SECOND},
};

/// After a bad signature, envelopes from that relay in that origin's name are ignored for this long. Either may have lied.
const DISTRUST_TICKS: u32 = 10 * TICKS_PER_SECOND;
/// The network library queues 1,024 messages for each link, and liars must not be able to fill that queue.
const QUEUED_ENVELOPES_PER_LANE_MAX: usize = 64;
const OVERFLOWING_ENVELOPES_MAX: usize = 128;
/// Only an envelope of up to this size keeps its priority. Votes, certificates and stamps are smaller.
const SMALL_ENVELOPE_BYTES_MAX: usize = 4 << 10;
/// A lane carries this much in small envelopes, and as much again in large ones, so that blocks never keep votes out.
/// A liar can make its own links go missing at will, and could otherwise fill the links between honest validators.
const LANE_BYTES_PER_SECOND: usize = 1 << 20;
/// How much of that rate a lane can save up for a burst.
const LANE_BURST_BYTES: usize = 8 * LANE_BYTES_PER_SECOND;

/// What a validator signs its envelopes with, and checks its peers' envelopes against.
pub struct Identity {
    pub(super) own: usize,
    pub(super) servers: Set<PeerKey>,
    key: PrivateKey,
    namespace: Vec<u8>,
}

pub(super) struct Router {
    identity: Identity,
    routes: Routes,
    run: u64,
    next_sequence: u64,
    /// By origin.
    sessions: Vec<Session>,
    /// By relay and origin, the ticks that are left.
    distrusted: BTreeMap<(usize, usize), u32>,
    /// By recipient. An honest validator keeps to each channel's quota, whichever way its messages go.
    sent: QuotaUse,
    /// By origin.
    received: QuotaUse,
    /// By the peer at the end of the link, and by the validator beyond that link or before it.
    lanes: BTreeMap<(usize, usize), Lane>,
    lane_bytes: usize,
    overflow_bytes: usize,
    /// By link, the room for envelopes that do not fit in their lanes.
    overflow: Vec<Arc<Semaphore>>,
}

/// One validator's share of a link.
struct Lane {
    sent_this_tick: u32,
    /// The bytes that were sent lately in small and in large envelopes. Each drains at [`LANE_BYTES_PER_SECOND`].
    small_bytes: usize,
    large_bytes: usize,
    queue: Arc<Semaphore>,
}

/// How many messages count against each peer's quota on each channel. They drain away at the quota's rate.
#[derive(Default)]
struct QuotaUse(BTreeMap<(usize, Channel), u32>);

#[derive(Debug)]
pub(super) enum Effect {
    Send { to: usize, envelope: IoBuf, priority: bool },
    Deliver { origin: usize, channel: Channel, message: IoBuf },
}

impl Identity {
    pub fn new(epoch: &Epoch, own: u16, key: &SecretKey) -> Result<Self, Error> {
        let namespace = [&epoch.namespace()[..], b"_ENVELOPE"].concat();
        Ok(Self { own: own.into(), servers: peer_keys(epoch.committee())?, key: signer(key), namespace })
    }
}

impl Router {
    /// At most `peer_queue_bytes` of envelopes wait for each link. The lanes share an eighth, which leaves room for a block.
    pub fn new(identity: Identity, routes: Routes, peer_queue_bytes: usize, random: &mut impl Rng) -> Self {
        let servers = identity.servers.len();
        let overflow_bytes = peer_queue_bytes / 8 * 7;
        Self {
            identity,
            routes,
            run: random.random(),
            next_sequence: 0,
            sessions: (0..servers).map(|_| Session::new(random.random())).collect(),
            distrusted: BTreeMap::new(),
            sent: QuotaUse::default(),
            received: QuotaUse::default(),
            lanes: BTreeMap::new(),
            lane_bytes: peer_queue_bytes / 8 / servers,
            overflow_bytes,
            overflow: (0..servers).map(|_| Arc::new(Semaphore::new(overflow_bytes))).collect(),
        }
    }

    /// Renews the quotas, and returns the notices to send.
    pub fn tick(&mut self) -> Vec<(usize, Vec<u8>)> {
        self.sent.drain();
        self.received.drain();
        self.lanes.values_mut().for_each(Lane::tick);
        self.distrusted.retain(|_, ticks_left| {
            *ticks_left -= 1;
            *ticks_left > 0
        });
        self.routes.tick(|origin| self.sessions[origin].nonce)
    }

    /// Sends a message of this validator's own through the relays to `recipient`.
    pub fn send(&mut self, recipient: usize, channel: Channel, message: &[u8], priority: bool) -> Vec<Effect> {
        if self.sent.count(recipient, channel) >= channel.messages_per_s().get() {
            return Vec::new();
        }
        self.sent.add(recipient, channel);
        self.next_sequence += 1;
        // Honest relays pass on the same nonce, so one signature usually serves all of them.
        let mut by_nonce = BTreeMap::new();
        let through_relays = self.routes.relays_to(recipient).into_iter().filter_map(|offer| {
            // The charge comes first, so that a message which is dropped is neither hashed nor copied.
            let charge = self.charge(offer.relay, recipient, ENVELOPE_OVERHEAD_BYTES + message.len())?;
            let Identity { own, key, namespace, .. } = &self.identity;
            let label = Label {
                origin: *own as u16,
                recipient: recipient as u16,
                nonce: offer.nonce,
                run: self.run,
                sequence: self.next_sequence,
                channel: channel as u8,
                priority,
            };
            let seal = || IoBuf::from(Envelope::seal(label, message, namespace, key));
            let envelope = by_nonce.entry(offer.nonce).or_insert_with(seal).clone();
            Some(Effect::send(offer.relay, envelope, priority, charge))
        });
        through_relays.collect()
    }

    /// Relays or opens an envelope that has come over the link from `peer`.
    pub fn receive(&mut self, peer: usize, bytes: IoBuf, random: &mut impl Rng) -> Option<Effect> {
        let envelope = Envelope::decode(bytes.as_ref())?;
        let origin = envelope.origin();
        let recipient = usize::from(envelope.label.recipient);
        if recipient == self.identity.own {
            let deliver = || Effect::Deliver {
                origin,
                channel: envelope.channel,
                message: bytes.slice(ENVELOPE_OVERHEAD_BYTES..),
            };
            self.accept(peer, &envelope, random).then(deliver)
        } else if origin == peer && self.routes.relays_between(origin, recipient) {
            let charge = self.charge(recipient, origin, bytes.len())?;
            Some(Effect::send(recipient, bytes.clone(), envelope.label.priority, charge))
        } else {
            None
        }
    }

    fn accept(&mut self, relay: usize, envelope: &Envelope, random: &mut impl Rng) -> bool {
        let origin = envelope.origin();
        let Some(session) = self.sessions.get_mut(origin) else { return false };
        // Messages that left at the quota's rate can arrive closer together.
        let is_over_quota =
            self.received.count(origin, envelope.channel) >= 2 * envelope.channel.messages_per_s().get();
        let is_ignored = self.routes.is_banned(origin) || self.distrusted.contains_key(&(relay, origin));
        if is_ignored || is_over_quota || session.is_replay(envelope.label) {
            return false;
        }
        if !envelope.is_signed_by(&self.identity.namespace, &self.identity.servers[origin]) {
            tracing::warn!(
                relay,
                origin,
                "a relayed message has a bad signature, so one of these two servers is faulty"
            );
            self.distrusted.insert((relay, origin), DISTRUST_TICKS);
            return false;
        }
        if session.is_from_other_run(envelope.label) {
            // The origin has restarted, and numbers its messages afresh. A new nonce voids all that it sent before.
            *session = Session::new(random.random());
            return false;
        }
        session.accept(envelope.label);
        self.received.add(origin, envelope.channel);
        self.routes.note_heard_through_relay(origin);
        true
    }

    /// Charges an envelope for the link to `to` against the lane of `party`. Returns `None` if there is no room for it.
    fn charge(&mut self, to: usize, party: usize, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let per_tick = Channel::Envelopes.messages_per_s().get() / TICKS_PER_SECOND / self.sessions.len() as u32;
        let lane = self.lanes.entry((to, party)).or_insert_with(|| Lane::new(self.lane_bytes));
        let sent_bytes = if bytes <= SMALL_ENVELOPE_BYTES_MAX { &mut lane.small_bytes } else { &mut lane.large_bytes };
        if lane.sent_this_tick >= per_tick || *sent_bytes >= LANE_BURST_BYTES {
            return None;
        }
        lane.sent_this_tick += 1;
        let take =
            |queue: &Arc<Semaphore>, least: usize| queue.clone().try_acquire_many_owned(bytes.max(least) as u32).ok();
        let charge = take(&lane.queue, self.lane_bytes / QUEUED_ENVELOPES_PER_LANE_MAX)
            .or_else(|| take(&self.overflow[to], self.overflow_bytes / OVERFLOWING_ENVELOPES_MAX))?;
        *sent_bytes += bytes;
        Some(charge)
    }
}

impl Effect {
    fn send(to: usize, envelope: IoBuf, priority: bool, charge: OwnedSemaphorePermit) -> Self {
        // A liar's large envelopes must not get ahead of this validator's own votes and proposals.
        let priority = priority && envelope.len() <= SMALL_ENVELOPE_BYTES_MAX;
        Self::Send { to, envelope: charged(envelope, charge).into(), priority }
    }
}

impl Lane {
    fn new(queue_bytes: usize) -> Self {
        Self { sent_this_tick: 0, small_bytes: 0, large_bytes: 0, queue: Arc::new(Semaphore::new(queue_bytes)) }
    }

    fn tick(&mut self) {
        self.sent_this_tick = 0;
        for bytes in [&mut self.small_bytes, &mut self.large_bytes] {
            *bytes = bytes.saturating_sub(LANE_BYTES_PER_SECOND / TICKS_PER_SECOND as usize);
        }
    }
}

impl QuotaUse {
    fn count(&self, peer: usize, channel: Channel) -> u32 {
        self.0.get(&(peer, channel)).copied().unwrap_or(0)
    }

    fn add(&mut self, peer: usize, channel: Channel) {
        *self.0.entry((peer, channel)).or_default() += 1;
    }

    fn drain(&mut self) {
        for ((_, channel), count) in &mut self.0 {
            *count = count.saturating_sub(channel.messages_per_s().get() / TICKS_PER_SECOND);
        }
    }
}
