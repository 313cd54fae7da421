//! Lets one epoch after another use the same connections.
//!
//! Every message begins with the number of its epoch. An engine bans a peer whose vote it cannot verify, so it is shown no
//! message of another epoch. Servers cross a boundary some milliseconds apart, so a little of the next epoch's is kept for it.

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender};
use commonware_runtime::{IoBuf, IoBufs};
use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroUsize,
    sync::Arc,
    time::SystemTime,
};
use tokio::sync::{Mutex, OwnedMutexGuard};
use troth_model::wire;

use super::{Channel, PerChannel};
use crate::{Epochs, HeaderMessage, PeerKey};

pub const EPOCH_TAG_BYTES: usize = size_of::<u32>();
/// What is kept of one peer's messages for the next epoch, on one channel. A message counts for at least a 64th of it.
const EARLY_BYTES_MAX: usize = 64 << 10;

/// The ends of all channels, for as long as the server runs.
pub struct Connections<S, R>(PerChannel<(S, Arc<Mutex<Inbound<R>>>)>);

#[derive(Debug)]
struct Inbound<R> {
    network: R,
    early: VecDeque<Message<PeerKey>>,
    early_bytes: BTreeMap<PeerKey, usize>,
}

/// Also serves as its own checked form.
#[derive(Clone, Debug)]
pub struct TaggedSender<S> {
    network: S,
    epoch: u64,
}

pub struct TaggedReceiver<S, R> {
    inbound: OwnedMutexGuard<Inbound<R>>,
    epoch: u64,
    /// What came before the epoch began here.
    kept: VecDeque<Message<PeerKey>>,
    /// Set on the channel of header signatures.
    laggards: Option<(S, Epochs)>,
}

/// What precedes each message of `epoch`.
pub fn epoch_tag(epoch: u64) -> [u8; EPOCH_TAG_BYTES] {
    (epoch as u32).to_le_bytes()
}

/// Returns the epoch of a message, and the rest of it.
pub fn split_epoch_tag(message: &[u8]) -> Option<(u64, &[u8])> {
    message.split_first_chunk().map(|(tag, rest)| (u32::from_le_bytes(*tag).into(), rest))
}

impl<S: Sender<PublicKey = PeerKey>, R: Receiver<PublicKey = PeerKey>> Connections<S, R> {
    pub fn new(channels: PerChannel<(S, R)>) -> Self {
        let inbound = |network| Inbound { network, early: VecDeque::new(), early_bytes: BTreeMap::new() };
        Self(channels.map(|_, (sender, network)| (sender, Arc::new(Mutex::new(inbound(network))))))
    }

    /// The channels of the newest of `epochs`. Those of the epoch before must have been dropped.
    pub fn open(&self, epochs: &Epochs) -> PerChannel<(TaggedSender<S>, TaggedReceiver<S, R>)> {
        let epoch = epochs.newest_number();
        PerChannel::from_fn(|channel| {
            let (sender, inbound) = self.0.get(channel);
            let mut inbound = inbound.clone().try_lock_owned().expect("one epoch runs at a time");
            inbound.early_bytes.clear();
            let kept = std::mem::take(&mut inbound.early);
            let laggards = (channel == Channel::HeaderSignatures).then(|| (sender.clone(), epochs.clone()));
            (TaggedSender { network: sender.clone(), epoch }, TaggedReceiver { inbound, epoch, kept, laggards })
        })
    }
}

impl<S: Sender<PublicKey = PeerKey>, R> TaggedReceiver<S, R> {
    fn keep_for_next_epoch(&mut self, peer: PeerKey, message: &[u8]) {
        let Inbound { early, early_bytes, .. } = &mut *self.inbound;
        let (held, charge) = (early_bytes.entry(peer.clone()).or_default(), message.len().max(EARLY_BYTES_MAX / 64));
        if *held + charge <= EARLY_BYTES_MAX {
            *held += charge;
            early.push_back((peer, message.to_vec().into()));
        }
    }

    /// A peer that still repeats its signature in an epoch that has ended may lack nothing but the last certificate.
    fn help_laggard(&mut self, peer: PeerKey, epoch: u64) {
        if let Some((network, epochs)) = &self.laggards
            && let Some(proof) = epochs.proof_ending(epoch)
        {
            let certificate = wire::encode(&HeaderMessage::Certificate(proof.certificate.clone()));
            Sender::send(
                &mut TaggedSender { network: network.clone(), epoch },
                Recipients::One(peer),
                certificate,
                true,
            );
        }
    }
}

impl<S: Sender<PublicKey = PeerKey>, R: Receiver<PublicKey = PeerKey>> Receiver for TaggedReceiver<S, R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        if let Some(message) = self.kept.pop_front() {
            return Ok(message);
        }
        loop {
            let (peer, bytes) = self.inbound.network.recv().await?;
            match split_epoch_tag(bytes.as_ref()) {
                Some((epoch, _)) if epoch == self.epoch => return Ok((peer, bytes.slice(EPOCH_TAG_BYTES..))),
                Some((epoch, message)) if epoch == self.epoch + 1 => self.keep_for_next_epoch(peer, message),
                // A certificate is not answered, or two servers that have both crossed would never stop.
                Some((epoch, message)) if epoch < self.epoch && HeaderMessage::is_signature(message) => {
                    self.help_laggard(peer, epoch);
                }
                _ => {}
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inbound.network.capacity()
    }
}

impl<S, R> std::fmt::Debug for TaggedReceiver<S, R> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "receiver of epoch {}", self.epoch)
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for TaggedSender<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = TaggedSender<S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(TaggedSender { network: self.network.check(recipients)?, epoch: self.epoch })
    }
}

impl<C: CheckedSender<PublicKey = PeerKey>> CheckedSender for TaggedSender<C> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.network.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let mut message = message.into();
        message.prepend(IoBuf::from(epoch_tag(self.epoch).to_vec()));
        self.network.send(message, priority)
    }
}
