//! The engine's simulated network, with a tap on all that a server sends.

use commonware_p2p::{
    Recipients, Sender as _,
    simulated::{self, Link, Oracle, Receiver, Sender, SplitForwarder, SplitOrigin, SplitSender, SplitTarget},
};
use commonware_runtime::{IoBuf, Supervisor, deterministic::Context};
use commonware_utils::{NZUsize, ordered::Set, probability};
use parking_lot::Mutex;
use std::{ops::Deref, sync::Arc, time::Duration};
use troth_model::{Committee, Genesis, Height, PublicKey, SecretKey, Timestamp, wire};
use troth_node::{Channel, Envelope, Epoch, Epochs, Head, Links, PeerKey, PerChannel, epoch_tag, now, split_epoch_tag};

use super::{
    internet::Internet,
    rationing,
    uplinks::{LimitedReceiver, Uplinks},
    watch::{Watch, signed_header},
    withholding,
};
use crate::byzantine::ByzantineNode;

/// 80 ms there and back.
pub const USUAL_LINK: Link =
    Link { latency: Duration::from_millis(40), jitter: Duration::from_millis(10), success_rate: probability!(1.0) };
/// Within one site.
pub const SHORT_LINK: Link = Link { latency: Duration::from_millis(1), jitter: Duration::ZERO, ..USUAL_LINK };
/// A restarted server's question is a number and a 0. Each answer begins with that number and a 1. A second has a 2 there,
/// an incarnation a 3, a reminder of incarnations a 4, a renewal of a lease a 5, a grant a 6, a whole disk's answer a 7, and a promise an 8.
const NUMBER_BYTES: usize = 8;
const SECOND_TAG: u8 = 2;
const INCARNATION_TAG: u8 = 3;
const REMINDER_TAG: u8 = 4;
/// An optional nonce follows, and then an optional incarnation.
const GRANT_TAG: u8 = 6;
/// The rest of an answer that says that nothing was ever signed, and that the witness is not voting either.
const BLANK_TESTIMONY: [u8; 7] = [1, 0, 0, 0, 0, 0, 0];
/// The same from one that claims to vote.
const FALSE_TESTIMONY: [u8; 7] = [1, 0, 0, 0, 0, 1, 0];
/// The first byte of a vote to finalise, and of a finalization.
const FINALITY_TAG: u8 = 2;

type TappedLinks<Forwarder> = Links<
    SplitSender<PeerKey, Context, Forwarder>,
    LimitedReceiver<Receiver<PeerKey>>,
    simulated::Control<PeerKey, Context>,
>;

/// Whether the original gets what a peer sends, and not the copy. The second argument is set for inquiries and incarnations.
pub type Route = fn(usize, bool) -> bool;

#[derive(Clone)]
pub struct Wires {
    oracle: Oracle<PeerKey, Context>,
    uplinks: Uplinks,
    pub shared: Arc<Shared>,
}

pub struct Shared {
    /// Of all machines. A server's number in a story is its place here, whichever epoch it is in.
    pub addresses: Set<PeerKey>,
    /// The epochs that any server has reached, in order.
    epochs: Mutex<Vec<Epoch>>,
    /// Where each server that was started keeps its proofs of epochs.
    pub sources_of_epochs: Mutex<Vec<Epochs>>,
    pub internet: Internet,
    pub watch: Mutex<Watch>,
    pub network_fault: Mutex<Option<NetworkFault>>,
    /// A bit for each server. Byzantine nodes tell the two sides different things.
    pub sides: Mutex<u64>,
    /// Which of its two processes a message reaches, if an honest server runs twice. With `None`, the first gets all.
    pub route: Mutex<Option<Route>>,
    pub stamps_asked: Mutex<usize>,
    pub bytes_relayed: Mutex<usize>,
    pub envelopes_sent: Mutex<usize>,
}

/// What a story may do to everybody's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NetworkFault {
    /// Nothing arrives but restarted servers' questions, and the answers.
    InquiriesOnly,
    /// The same, but every answer says that it never voted. That holds its gate open.
    BlankInquiriesOnly,
    /// Byzantine nodes' answers say that they vote, so that they count among the whole disks.
    TraitorsPassForWhole,
    /// This server votes, but answers no restarted server's question.
    NoAnswersFrom(usize),
    /// No vote arrives, so the chain stands still. Blocks and certificates do.
    NoVotes,
    /// Nobody hears of an incarnation, so no copy can finish its start.
    NoIncarnations,
    /// The only grants of a lease that arrive are those that were asked for.
    OnlyRenewals,
    /// These servers vote, but grant no lease.
    NoGrantsFrom(&'static [usize]),
    /// This server grants every view, and shows no incarnation.
    FalseGrantsFrom(usize),
    /// No leader supplies the transactions that a voter lacks.
    NoAsks,
    /// This server supplies no block that a peer has missed.
    NoOldBlocksFrom(usize),
    /// No server can fetch a block above this height.
    NoOldBlocksAbove(Height),
    /// No signature of a header arrives, and no certificate.
    NoHeaders,
    /// This server gets no signature of a header, and no certificate.
    NoHeadersTo(usize),
    /// This server gets certificates, but no single signature of a header.
    NoSignaturesTo(usize),
    /// This server's signatures of headers, and its certificates, are lost.
    NoHeadersFrom(usize),
    /// So are its votes to finalise, and its finalizations. If the quorum needs it, then it alone learns what is final.
    NoHeadersOrFinalityFrom(usize),
    /// These servers offer to relay messages around missing links, and change each one that they relay.
    RelaysTamper(&'static [usize]),
    /// These servers keep their blocks from the next leaders, and draw their own rounds and all fetches out.
    BlocksWithheld { by: &'static [usize], others_supply: bool },
}

/// One server's end of the wires.
pub struct End {
    pub server: usize,
    pub shared: Arc<Shared>,
    pub senders: Vec<Sender<PeerKey, Context>>,
    byzantine: Option<ByzantineNode>,
    pub true_clock: Context,
}

/// That end, as one message passes through it.
pub struct Tap<'a> {
    end: &'a End,
    /// The message's.
    pub epoch: u64,
}

impl Deref for Tap<'_> {
    type Target = End;

    fn deref(&self) -> &End {
        self.end
    }
}

impl Wires {
    pub async fn new(runtime: &Context, founding: &Genesis, keys: &[SecretKey]) -> Self {
        let all = Committee(keys.iter().map(SecretKey::public).collect());
        let addresses = troth_node::peer_keys(&all).expect("the keys are sound");
        let config = simulated::Config {
            max_size: troth_node::message_bytes_max(founding).expect("the committee is sound"),
            max_peers_per_set: NZUsize!(addresses.len()),
            disconnect_on_block: true,
            tracked_peer_sets: NZUsize!(1),
        };
        let (network, oracle) =
            simulated::Network::new_with_peers(runtime.child("network"), config, addresses.clone()).await;
        network.start();
        let watch = Watch::new(&founding.committee).into();
        let shared = Shared {
            internet: Internet::new(addresses.len()),
            addresses,
            epochs: vec![Epoch::first(founding)].into(),
            sources_of_epochs: Mutex::default(),
            watch,
            network_fault: None.into(),
            sides: 0.into(),
            route: None.into(),
            stamps_asked: 0.into(),
            bytes_relayed: 0.into(),
            envelopes_sent: 0.into(),
        };
        Self { oracle, uplinks: Uplinks::default(), shared: Arc::new(shared) }
    }

    /// Sets, or with `None` cuts, one direction.
    pub async fn set_link(&self, from: usize, to: usize, link: Option<Link>) {
        self.shared.internet.set_latency(from, to, link.as_ref().map(|link| link.latency));
        let [from, to] = [from, to].map(|server| self.shared.addresses[server].clone());
        let _ = self.oracle.remove_link(from.clone(), to.clone()).await; // It may be cut already.
        if let Some(link) = link {
            self.oracle.add_link(from, to, link).await.expect("the network is up");
        }
    }

    pub fn limit_uplinks(&self, runtime: &Context, bytes_per_s: usize) {
        for address in self.shared.addresses.iter() {
            self.uplinks.limit(runtime, address.clone(), bytes_per_s);
        }
    }

    pub async fn limit_downlink(&self, server: usize, bytes_per_s: usize) {
        let address = self.shared.addresses[server].clone();
        self.oracle.limit_bandwidth(address, None, Some(bytes_per_s)).await.expect("the network is up");
    }

    /// Ends every ban, as time does on a real network, and says who had banned whom.
    pub async fn pardon(&self) -> Vec<[usize; 2]> {
        let mut bans = self.oracle.blocked().await.expect("the network is up");
        bans.sort();
        for (by, banned) in bans.clone() {
            self.oracle.unblock(by, banned).await.expect("the network is up");
        }
        let number = |address| self.shared.addresses.position(&address).expect("it is a server's");
        bans.into_iter().map(|(by, banned)| [by, banned].map(number)).collect()
    }

    /// Takes over one of a server's channels, untapped.
    pub async fn open(&self, server: usize, channel: Channel) -> (Sender<PeerKey, Context>, Receiver<PeerKey>) {
        let control = self.oracle.control(self.shared.addresses[server].clone());
        control.register(channel.number(), channel.quota()).await.expect("the network is up")
    }

    /// Links for a server, and for its twin if it has one. Both hear everything. A copy shares the messages by a [`Route`].
    pub async fn connect(
        &self,
        runtime: &Context,
        server: usize,
        byzantine: Option<ByzantineNode>,
        has_copy: bool,
    ) -> Vec<TappedLinks<impl SplitForwarder<PeerKey> + use<>>> {
        let (mut senders, mut receivers) = (Vec::new(), Vec::new());
        for channel in Channel::all() {
            let (sender, receiver) = self.open(server, channel).await;
            senders.push(sender);
            receivers.push(receiver);
        }
        let (is_honest, has_twin) = (byzantine.is_none(), byzantine.as_ref().is_some_and(ByzantineNode::has_twin));
        let hears_gossip = byzantine.as_ref().is_none_or(ByzantineNode::hears_gossip);
        let tap = Arc::new(End {
            server,
            shared: self.shared.clone(),
            senders: senders.clone(),
            byzantine,
            true_clock: runtime.child("tap"),
        });

        let (mut own, mut twins) = (Vec::new(), Vec::new());
        for ((channel, sender), mut receiver) in Channel::all().zip(senders).zip(receivers) {
            let tap = tap.clone();
            let (sender, twins_sender) = sender.split_with(move |twin, to: &Recipients<PeerKey>, bytes: &IoBuf| {
                let (epoch, bytes) = untagged(bytes.as_ref());
                let tap = Tap { end: &tap, epoch };
                tap.pass(twin, channel, to, bytes).map(|to| tap.connected(to))
            });
            if is_honest && matches!(channel, Channel::Votes | Channel::Rejoin | Channel::Envelopes) {
                let (shared, clock) = (self.shared.clone(), runtime.child("clock"));
                let watch = move |(peer, bytes): &(PeerKey, IoBuf)| {
                    shared.arrive(server, peer, channel, untagged(bytes.as_ref()), now(&clock));
                    SplitTarget::Primary
                };
                (receiver, _) = receiver.split_with(runtime.child("arrivals"), watch);
            }
            if channel == Channel::Gossip && !hears_gossip {
                (receiver, _) = receiver.split_with(runtime.child("deafness"), |_: &_| SplitTarget::None);
            }
            if has_twin || has_copy {
                let shared = self.shared.clone();
                let split = move |(peer, _): &(PeerKey, IoBuf)| {
                    let peer = shared.addresses.position(peer).expect("it is a server's");
                    match *shared.route.lock() {
                        _ if has_twin => SplitTarget::Both,
                        Some(route) if !route(peer, channel == Channel::Rejoin) => SplitTarget::Secondary,
                        _ => SplitTarget::Primary,
                    }
                };
                let (own, twins_receiver) = receiver.split_with(runtime.child("twins"), split);
                twins.push((twins_sender, self.uplinks.receiver(server, twins_receiver)));
                receiver = own;
            }
            own.push((sender, self.uplinks.receiver(server, receiver)));
        }
        let blocker = self.oracle.control(self.shared.addresses[server].clone());
        let links = |channels| Links { channels, blocker: blocker.clone() };
        let opened = [own, twins].into_iter().filter(|ends| !ends.is_empty());
        opened.map(|mut ends| links(PerChannel::from_fn(|_| ends.remove(0)))).collect()
    }
}

impl Shared {
    /// Some server must have reached it.
    pub fn epoch(&self, number: u64) -> Epoch {
        let epochs = &mut *self.epochs.lock();
        while let Some(last) = epochs.last().filter(|last| last.number() < number) {
            let proof = self.sources_of_epochs.lock().iter().find_map(|source| source.proof_ending(last.number()));
            epochs.push(last.next((*proof.expect("a server has reached the epoch")).clone()));
        }
        epochs[number as usize].clone()
    }

    pub fn newest_epoch(&self) -> u64 {
        self.sources_of_epochs.lock().iter().map(Epochs::newest_number).max().unwrap_or(0)
    }

    /// The numbers in the story of an epoch's validators.
    pub fn validators(&self, epoch: u64) -> Vec<usize> {
        self.epoch(epoch).committee().0.iter().map(|key| self.machine_of(key)).collect()
    }

    pub fn machine_of(&self, key: &PublicKey) -> usize {
        self.addresses.iter().position(|address| address.as_ref() == key.0).expect("it is a machine's")
    }

    fn arrive(&self, server: usize, peer: &PeerKey, channel: Channel, (epoch, bytes): (u64, &[u8]), now: Timestamp) {
        let peer = self.addresses.position(peer).expect("it is a server's");
        if channel == Channel::Envelopes {
            let is_changed =
                matches!(*self.network_fault.lock(), Some(NetworkFault::RelaysTamper(liars)) if liars.contains(&peer));
            // One that comes from its origin is only to be relayed.
            let Some(envelope) = Envelope::decode(bytes) else { return };
            let origin = self.validators(epoch)[envelope.origin()];
            if origin != peer && !is_changed {
                self.arrive(server, &self.addresses[origin], envelope.channel, (epoch, envelope.message), now);
            }
        } else if channel == Channel::Votes {
            self.watch.lock().saw_arrival(server, peer, epoch, bytes, now);
        } else if is_testimony(channel, bytes) {
            self.watch.lock().knowledge.answered(server, peer, &bytes[..NUMBER_BYTES]);
        }
    }
}

pub fn tagged(epoch: u64, message: &[u8]) -> Vec<u8> {
    [&epoch_tag(epoch), message].concat()
}

pub fn untagged(message: &[u8]) -> (u64, &[u8]) {
    split_epoch_tag(message).expect("every message names its epoch")
}

/// The head with which a proposed block begins on the wire, and the rest of its bytes.
pub fn head_of(block: &[u8]) -> (Head, &[u8]) {
    let mut reader = wire::Reader(block);
    let head = reader.bytes().ok().and_then(Head::decode).expect("a block starts with its head");
    (head, reader.0)
}

fn is_about_finality(channel: Channel, bytes: &[u8]) -> bool {
    matches!(channel, Channel::Votes | Channel::Certificates) && bytes[0] == FINALITY_TAG
}

fn is_testimony(channel: Channel, bytes: &[u8]) -> bool {
    channel == Channel::Rejoin && matches!(bytes[NUMBER_BYTES], 1 | 7)
}

impl Tap<'_> {
    /// Who is to get a message, if anybody.
    fn pass(
        &self,
        twin: SplitOrigin,
        channel: Channel,
        to: &Recipients<PeerKey>,
        bytes: &[u8],
    ) -> Option<Recipients<PeerKey>> {
        let Shared { addresses, watch, network_fault, .. } = &*self.shared;
        let network_fault = *network_fault.lock();
        if is_testimony(channel, bytes)
            && (self.byzantine.is_some() || network_fault == Some(NetworkFault::BlankInquiriesOnly))
        {
            let lie = if network_fault == Some(NetworkFault::TraitorsPassForWhole) {
                FALSE_TESTIMONY
            } else {
                BLANK_TESTIMONY
            };
            self.send(channel, to.clone(), [&bytes[..NUMBER_BYTES], &lie].concat());
            return None;
        }
        let tag = (channel == Channel::Rejoin).then(|| bytes[NUMBER_BYTES]);
        if network_fault == Some(NetworkFault::FalseGrantsFrom(self.server)) && tag == Some(GRANT_TAG) {
            let nonce_end = NUMBER_BYTES + 2 + usize::from(bytes[NUMBER_BYTES + 1]) * NUMBER_BYTES;
            self.send(channel, to.clone(), [&u64::MAX.to_be_bytes(), &bytes[NUMBER_BYTES..nonce_end], &[0]].concat());
            return None;
        }
        if channel == Channel::Proposals {
            watch.lock().saw_proposal(&head_of(bytes).0);
        }
        match (&self.byzantine, channel) {
            (Some(byzantine), _) => return byzantine.pass(self, twin, channel, to, bytes),
            (None, Channel::Votes) => watch.lock().saw_vote(self.server, self.epoch, bytes),
            (None, Channel::Certificates) => {
                watch.lock().saw_certificate(self.server, self.epoch, bytes, &self.shared.validators(self.epoch));
            }
            (None, Channel::HeaderSignatures) => watch.lock().saw_header_message(self.server, bytes),
            (None, Channel::Rejoin) if bytes[NUMBER_BYTES] == 0 => {
                watch.lock().knowledge.asked(self.server, &bytes[..NUMBER_BYTES]);
            }
            (None, Channel::Rejoin) if tag == Some(SECOND_TAG) => {
                watch.lock().saw_second(self.epoch, &bytes[NUMBER_BYTES + 1..])
            }
            (None, Channel::Stamps) => {
                // Answers go to one.
                if let Recipients::Some(asked) = to {
                    *self.shared.stamps_asked.lock() += asked.len();
                }
            }
            (None, Channel::Proposals | Channel::MissingBlocks | Channel::Gossip | Channel::MissingTransactions) => {
                let copies = match to {
                    Recipients::All => addresses.len() - 1,
                    Recipients::Some(some) => some.len(),
                    Recipients::One(_) => 1,
                };
                *self.shared.bytes_relayed.lock() += copies * bytes.len();
            }
            (None, Channel::Envelopes) => *self.shared.envelopes_sent.lock() += 1,
            (None, _) => {}
        }
        let passes = match network_fault {
            Some(NetworkFault::BlocksWithheld { by, .. }) if by.contains(&self.server) => {
                return withholding::pass(self, by, channel, to, bytes);
            }
            Some(NetworkFault::BlocksWithheld { others_supply, .. }) => {
                others_supply || !withholding::is_block(channel, bytes)
            }
            Some(NetworkFault::RelaysTamper(liars))
                if channel == Channel::Envelopes && liars.contains(&self.server) =>
            {
                let mut changed = bytes.to_vec();
                *changed.last_mut().expect("an envelope has a label") ^= 1;
                self.send(channel, to.clone(), changed);
                false
            }
            None | Some(NetworkFault::TraitorsPassForWhole | NetworkFault::RelaysTamper(_)) => true,
            Some(NetworkFault::InquiriesOnly | NetworkFault::BlankInquiriesOnly) => channel == Channel::Rejoin,
            Some(NetworkFault::NoAnswersFrom(mute)) => self.server != mute || !is_testimony(channel, bytes),
            Some(NetworkFault::NoVotes) => channel != Channel::Votes,
            Some(NetworkFault::NoIncarnations) => !matches!(tag, Some(INCARNATION_TAG | REMINDER_TAG)),
            Some(NetworkFault::OnlyRenewals) => tag != Some(GRANT_TAG) || bytes[NUMBER_BYTES + 1] == 1,
            Some(NetworkFault::NoGrantsFrom(misers)) => !misers.contains(&self.server) || tag != Some(GRANT_TAG),
            Some(NetworkFault::FalseGrantsFrom(liar)) => self.server != liar || tag != Some(REMINDER_TAG),
            Some(NetworkFault::NoAsks) => channel != Channel::MissingTransactions,
            Some(NetworkFault::NoOldBlocksFrom(miser)) => self.server != miser || channel != Channel::MissingBlocks,
            Some(NetworkFault::NoOldBlocksAbove(height)) => {
                channel != Channel::MissingBlocks || rationing::height_fetched(bytes) <= Some(height)
            }
            Some(NetworkFault::NoHeaders) => channel != Channel::HeaderSignatures,
            Some(NetworkFault::NoHeadersTo(deaf)) if channel == Channel::HeaderSignatures => {
                return Some(self.only(|peer| peer != deaf, to));
            }
            Some(NetworkFault::NoSignaturesTo(deaf))
                if channel == Channel::HeaderSignatures && signed_header(bytes).is_some() =>
            {
                return Some(self.only(|peer| peer != deaf, to));
            }
            Some(NetworkFault::NoHeadersTo(_) | NetworkFault::NoSignaturesTo(_)) => true,
            Some(NetworkFault::NoHeadersFrom(mute)) => self.server != mute || channel != Channel::HeaderSignatures,
            Some(NetworkFault::NoHeadersOrFinalityFrom(mute)) => {
                self.server != mute || channel != Channel::HeaderSignatures && !is_about_finality(channel, bytes)
            }
        };
        passes.then(|| to.clone())
    }

    pub fn send(&self, channel: Channel, to: Recipients<PeerKey>, bytes: Vec<u8>) {
        self.senders[channel as usize].clone().send(self.connected(to), tagged(self.epoch, &bytes), true);
    }

    /// Those of `recipients` to whom this server has a connection.
    fn connected(&self, recipients: Recipients<PeerKey>) -> Recipients<PeerKey> {
        let internet = &self.shared.internet;
        if internet.is_selective() {
            self.only(|peer| internet.are_connected(self.server, peer), &recipients)
        } else {
            recipients
        }
    }

    /// Those of `recipients` who are on one side.
    pub fn on_side(&self, side: bool, recipients: &Recipients<PeerKey>) -> Recipients<PeerKey> {
        let sides = *self.shared.sides.lock();
        self.only(|peer| (sides >> peer & 1 == 1) == side, recipients)
    }

    pub fn only(&self, is_chosen: impl Fn(usize) -> bool, recipients: &Recipients<PeerKey>) -> Recipients<PeerKey> {
        let peers = self.shared.addresses.iter().enumerate();
        let peers = peers.filter(|&(peer, _)| peer != self.server && is_chosen(peer));
        let is_recipient = |address: &PeerKey| match recipients {
            Recipients::All => true,
            Recipients::Some(some) => some.contains(address),
            Recipients::One(one) => one == address,
        };
        Recipients::Some(peers.map(|(_, address)| address.clone()).filter(is_recipient).collect())
    }
}
