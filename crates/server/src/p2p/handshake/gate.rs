//! Drops the messages to and from peers that have not been admitted, and picks the probes out of those that come.

use commonware_p2p::{LimitedSender, Message, Receiver, Recipients};
use parking_lot::{Mutex, RwLock};
use std::{collections::BTreeSet, num::NonZeroUsize, sync::Arc, time::SystemTime};
use tokio::sync::mpsc;
use troth_model::wire;
use troth_node::{Channel, Links, PeerKey, epoch_tag, split_epoch_tag};

pub const PROBE_BYTES_MAX: usize = 256;
/// A probe travels as a message of this epoch, which earlier releases ignore. They would ban a peer that used a new channel.
const PROBE_EPOCH: u64 = u32::MAX as u64;
const PROBE_CHANNEL: Channel = Channel::Rejoin;
const WAITING_PROBES_MAX: usize = 1024;

pub struct Gate {
    admitted: RwLock<BTreeSet<PeerKey>>,
    refused: Mutex<BTreeSet<PeerKey>>,
    probes: mpsc::Sender<(PeerKey, Vec<u8>)>,
}

/// Either end of a channel.
#[derive(Clone)]
pub struct Gated<T> {
    network: T,
    channel: Channel,
    gate: Arc<Gate>,
}

pub fn tagged(probe: &impl borsh::BorshSerialize) -> Vec<u8> {
    wire::encode(&(epoch_tag(PROBE_EPOCH), probe))
}

impl Gate {
    /// It is shut for all. Also returns the queue of encoded probes.
    pub fn new() -> (Arc<Self>, mpsc::Receiver<(PeerKey, Vec<u8>)>) {
        let (probes, heard) = mpsc::channel(WAITING_PROBES_MAX);
        (Arc::new(Self { admitted: RwLock::default(), refused: Mutex::default(), probes }), heard)
    }

    /// Also returns the sender for probes, which reaches all peers.
    pub fn wrap<S: Clone, R, B>(self: &Arc<Self>, links: Links<S, R, B>) -> (Links<Gated<S>, Gated<R>, B>, S) {
        let mut for_probes = None;
        let channels = links.channels.map(|channel, (sender, receiver)| {
            if channel == PROBE_CHANNEL {
                for_probes = Some(sender.clone());
            }
            (
                Gated { network: sender, channel, gate: self.clone() },
                Gated { network: receiver, channel, gate: self.clone() },
            )
        });
        (Links { channels, blocker: links.blocker }, for_probes.expect("links have every channel"))
    }

    pub fn open_for(&self, peers: BTreeSet<PeerKey>) {
        *self.admitted.write() = peers;
    }

    /// The peers whose messages it has dropped since the last call.
    pub fn take_refused(&self) -> BTreeSet<PeerKey> {
        std::mem::take(&mut self.refused.lock())
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for Gated<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = S::Checked<'a>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let admitted = self.gate.admitted.read();
        let recipients = match recipients {
            Recipients::All => Recipients::Some(admitted.iter().cloned().collect()),
            Recipients::Some(peers) => Recipients::Some(peers.into_iter().filter(|it| admitted.contains(it)).collect()),
            Recipients::One(peer) if admitted.contains(&peer) => Recipients::One(peer),
            Recipients::One(_) => Recipients::Some(Vec::new()),
        };
        drop(admitted);
        self.network.check(recipients)
    }
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for Gated<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let (peer, bytes) = self.network.recv().await?;
            match split_epoch_tag(bytes.as_ref()) {
                Some((PROBE_EPOCH, probe)) if self.channel == PROBE_CHANNEL && probe.len() <= PROBE_BYTES_MAX => {
                    drop(self.gate.probes.try_send((peer, probe.to_vec()))); // Its sender asks again.
                }
                _ if self.gate.admitted.read().contains(&peer) => return Ok((peer, bytes)),
                _ => drop(self.gate.refused.lock().insert(peer)),
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.network.capacity()
    }
}

impl<T> std::fmt::Debug for Gated<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "gated end of {:?}", self.channel)
    }
}
