//! How a server reaches its peers, on a real network or a simulated one.

mod channel;
mod envelope;
mod inbound;
mod outbound;
mod routed_sender;
mod router;
mod tagged;

use commonware_p2p::{BlockedSubscription, Receiver, Recipients, Sender};
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::future;
use rand::Rng;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::mpsc;
use troth_model::{EpochProof, Genesis};

use crate::{
    Context, Engine, Error, Machine, PeerKey, Status,
    block::Chain,
    routes::{self, Routes},
};
pub use channel::{Channel, PerChannel};
pub use envelope::{Envelope, fuzzing as envelope_fuzzing};
use inbound::{BoundedReceiver, Inlet};
use outbound::BoundedSender;
use routed_sender::{Outgoing, RoutedSender, RouterHandle};
pub use router::Identity;
use router::{Effect, Router};
pub use tagged::{Connections, EPOCH_TAG_BYTES, epoch_tag, split_epoch_tag};

/// How many of this validator's own messages may wait for the router to sign them.
const OUTGOING_MESSAGES_MAX: usize = 1024;

pub struct Links<Sender, Receiver, Blocker> {
    pub channels: PerChannel<(Sender, Receiver)>,
    /// Cuts off a peer that is caught lying.
    pub blocker: Blocker,
}

pub struct Config<'a> {
    pub identity: Identity,
    pub chain: &'a Chain,
    pub routes: Routes,
    pub status: Arc<Status>,
    pub bans: BlockedSubscription<PeerKey>,
    pub peer_queue_bytes: usize,
}

/// Connects the [`Router`] to the network, to the channels' queues and to a clock.
struct RouterTask<S> {
    router: Router,
    handle: Arc<RouterHandle>,
    outgoing: mpsc::Receiver<Outgoing>,
    envelopes: (S, BoundedReceiver),
    notices: S,
    inlets: BTreeMap<Channel, Arc<Inlet>>,
    bans: BlockedSubscription<PeerKey>,
    status: Arc<Status>,
}

/// Returns channels that route around missing links, and that bound the bytes which each peer can make this server hold.
/// Their receivers close when the network ends, and so end the parts that read them.
pub fn start<S: Sender<PublicKey = PeerKey>, R: Receiver<PublicKey = PeerKey>>(
    mut runtime: Context<impl Engine, impl Machine>,
    channels: PerChannel<(S, R)>,
    config: Config,
) -> PerChannel<(RoutedSender<BoundedSender<S>>, BoundedReceiver)> {
    let Config { identity, chain, routes, status, bans, peer_queue_bytes } = config;
    let (to_router, outgoing) = mpsc::channel(OUTGOING_MESSAGES_MAX);
    let handle = Arc::new(RouterHandle {
        own: identity.own,
        servers: identity.servers.clone(),
        routes: routes.clone(),
        outgoing: to_router,
    });
    let mut drains = Vec::new();
    let mut inlets = BTreeMap::new();
    let mut senders = BTreeMap::new();
    let mut channels = channels.map(|channel, (sender, network)| {
        let message_bytes_max = channel.message_bytes_max(chain);
        let (inlet, receiver) = inbound::queue(channel, network.capacity(), message_bytes_max, peer_queue_bytes);
        drains.push(drain(network, channel, inlet.clone(), handle.clone()));
        inlets.insert(channel, inlet);
        senders.insert(channel, sender.clone());
        let peers = chain.servers.iter().filter(|&peer| *peer != chain.servers[handle.own]);
        // A peer that is catching up asks for many blocks at once.
        let queues = if channel == Channel::MissingBlocks { 2 } else { 1 };
        let direct = BoundedSender::new(sender, peers, message_bytes_max, queues * peer_queue_bytes);
        (RoutedSender { direct, channel, router: handle.clone() }, receiver)
    });
    // The router must not keep its own queue open, or it would outlive the network.
    inlets.remove(&Channel::Envelopes);
    let task = RouterTask {
        router: Router::new(identity, routes, peer_queue_bytes, &mut runtime),
        handle,
        outgoing,
        envelopes: (senders[&Channel::Envelopes].clone(), channels.take(Channel::Envelopes).1),
        notices: senders[&Channel::ClockProbes].clone(),
        inlets,
        bans,
        status,
    };
    runtime.child("inbound").spawn(|_| future::join_all(drains));
    // A faulty peer can have it check thousands of signatures a second, which must not hold up the votes of direct links.
    runtime.thread("router").spawn(|runtime| task.run(runtime));
    channels
}

/// Empties one of the network library's queues, and notes which links are up.
async fn drain(
    mut network: impl Receiver<PublicKey = PeerKey>,
    channel: Channel,
    inlet: Arc<Inlet>,
    router: Arc<RouterHandle>,
) {
    while let Ok((key, bytes)) = network.recv().await {
        let Some(peer) = router.servers.position(&key) else { continue };
        router.routes.note_heard_directly(peer);
        if channel != Channel::ClockProbes || !router.routes.take_notice(peer, bytes.as_ref()) {
            inlet.push(key, bytes);
        }
    }
}

impl<S: Sender<PublicKey = PeerKey>> RouterTask<S> {
    async fn run(mut self, mut runtime: impl Clock + Rng) {
        let mut next_tick = runtime.current() + routes::TICK;
        loop {
            // A timer is not ready when it is first polled, so it would always lose to a flood of messages.
            if runtime.current() >= next_tick {
                self.tick();
                next_tick = runtime.current() + routes::TICK;
            }
            let tick = runtime.sleep_until(next_tick);
            tokio::select! {
                biased;
                Some(Outgoing { recipients, channel, message, priority }) = self.outgoing.recv() => {
                    for recipient in recipients {
                        let effects = self.router.send(recipient, channel, message.as_ref(), priority);
                        self.apply(effects);
                    }
                }
                received = self.envelopes.1.recv() => {
                    let Ok((key, bytes)) = received else { return };
                    let peer = self.handle.servers.position(&key).expect("only validators' messages are queued");
                    let effect = self.router.receive(peer, bytes, &mut runtime);
                    self.apply(effect);
                }
                () = tick => {}
            }
        }
    }

    fn tick(&mut self) {
        let RouterHandle { servers, routes, .. } = &*self.handle;
        if let Ok(banned) = self.bans.try_recv() {
            servers.iter().enumerate().for_each(|(peer, key)| routes.set_banned(peer, banned.position(key).is_some()));
        }
        for (peer, notice) in self.router.tick() {
            self.notices.send(Recipients::One(servers[peer].clone()), notice, true);
        }
        self.status.note_missing_links(servers.len(), &routes.missing_links());
    }

    fn apply(&mut self, effects: impl IntoIterator<Item = Effect>) {
        let servers = &self.handle.servers;
        for effect in effects {
            match effect {
                Effect::Send { to, envelope, priority } => {
                    self.envelopes.0.send(Recipients::One(servers[to].clone()), envelope, priority);
                }
                Effect::Deliver { origin, channel, message } => {
                    self.inlets[&channel].push(servers[origin].clone(), message);
                }
            }
        }
    }
}

/// The longest message that the network must carry: a full block with its certificate, or with its names. It leaves room
/// for the certificates of any later committee.
pub fn message_bytes_max(founding: &Genesis) -> Result<u32, Error> {
    let chain = Chain::new(founding)?;
    let longest = Channel::all().map(|channel| channel.message_bytes_max(&chain)).fold(0, usize::max);
    Ok((EPOCH_TAG_BYTES + longest + EpochProof::CERTIFICATE_BYTES_MAX) as u32)
}
