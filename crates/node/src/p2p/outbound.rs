//! Bounds the messages that wait to be sent to one peer.
//!
//! The network library queues 1,024 messages for each peer, whatever their size. A faulty validator that reads slowly
//! could otherwise make this server hold gigabytes: of blocks that it has asked for, or of gossip that is sent to all.

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use std::{sync::Arc, time::SystemTime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::PeerKey;

/// The library's limit on their number is enough for a channel whose messages are no longer than this.
const SMALL_MESSAGE_BYTES_MAX: usize = 32 << 10;

#[derive(Clone)]
pub enum BoundedSender<S> {
    Small(S),
    /// Each peer is sent its own handle on a broadcast's one buffer, so that a slow peer uses up only its own budget.
    Large(Vec<PeerSender<S>>),
}

#[derive(Clone)]
pub struct PeerSender<S> {
    peer: PeerKey,
    network: S,
    budget: Arc<Semaphore>,
}

pub enum Checked<'a, C> {
    Small(C),
    Large(Vec<(C, &'a Arc<Semaphore>)>),
}

/// A message that counts against its recipient until the network has sent or dropped it.
struct Charged {
    bytes: IoBuf,
    _charge: OwnedSemaphorePermit,
}

impl<S: Clone> BoundedSender<S> {
    /// Messages to a peer beyond `peer_bytes_max` are dropped. An honest peer then asks for what it lacks.
    pub fn new<'a>(
        network: S,
        peers: impl IntoIterator<Item = &'a PeerKey>,
        message_bytes_max: usize,
        peer_bytes_max: usize,
    ) -> Self {
        if message_bytes_max <= SMALL_MESSAGE_BYTES_MAX {
            return Self::Small(network);
        }
        let sender = |peer: &PeerKey| PeerSender {
            peer: peer.clone(),
            network: network.clone(),
            budget: Arc::new(Semaphore::new(peer_bytes_max)),
        };
        Self::Large(peers.into_iter().map(sender).collect())
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for BoundedSender<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Checked<'a, S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let senders = match self {
            Self::Small(network) => return network.check(recipients).map(Checked::Small),
            Self::Large(senders) => senders,
        };
        let mut allowed = Vec::new();
        let mut retry_at = None;
        for PeerSender { peer, network, budget } in
            senders.iter_mut().filter(|sender| is_among(&sender.peer, &recipients))
        {
            match network.check(Recipients::One(peer.clone())) {
                Ok(checked) => allowed.push((checked, &*budget)),
                Err(time) => retry_at = retry_at.max(Some(time)),
            }
        }
        match retry_at {
            Some(time) if allowed.is_empty() => Err(time),
            _ => Ok(Checked::Large(allowed)),
        }
    }
}

impl<C: CheckedSender<PublicKey = PeerKey>> CheckedSender for Checked<'_, C> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        match self {
            Self::Small(network) => network.recipients(),
            Self::Large(peers) => peers.iter().flat_map(|(network, _)| network.recipients()).collect(),
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let peers = match self {
            Self::Small(network) => return network.send(message, priority),
            Self::Large(peers) => peers,
        };
        let bytes = message.into().coalesce();
        let mut outcome = Unreliable::Rejected;
        for (network, budget) in peers {
            let Ok(charge) = budget.clone().try_acquire_many_owned(bytes.len() as u32) else { continue };
            let sent = network.send(charged(bytes.clone(), charge), priority);
            if !outcome.accepted() {
                outcome = sent;
            }
        }
        outcome
    }
}

pub(super) fn is_among(peer: &PeerKey, recipients: &Recipients<PeerKey>) -> bool {
    match recipients {
        Recipients::All => true,
        Recipients::Some(some) => some.contains(peer),
        Recipients::One(one) => one == peer,
    }
}

/// The charge is returned when the network drops the result.
pub(super) fn charged(bytes: IoBuf, charge: OwnedSemaphorePermit) -> Bytes {
    Bytes::from_owner(Charged { bytes, _charge: charge })
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use commonware_p2p::Sender;
    use parking_lot::Mutex;

    /// A network that keeps every message until the test takes it.
    #[derive(Clone, Default)]
    struct Stalled {
        recipients: Vec<PeerKey>,
        unsent: Arc<Mutex<Vec<(PeerKey, IoBufs)>>>,
    }

    impl LimitedSender for Stalled {
        type PublicKey = PeerKey;
        type Checked<'a> = Self;

        fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self, SystemTime> {
            let Recipients::One(peer) = recipients else {
                unreachable!("large messages are sent to one peer at a time")
            };
            Ok(Self { recipients: vec![peer], ..self.clone() })
        }
    }

    impl CheckedSender for Stalled {
        type PublicKey = PeerKey;

        fn recipients(&self) -> Vec<PeerKey> {
            self.recipients.clone()
        }

        fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
            self.unsent.lock().push((self.recipients[0].clone(), message.into()));
            Unreliable::new(Feedback::Ok)
        }
    }

    #[test]
    fn a_peer_that_does_not_read_is_sent_no_more_until_it_does() {
        let [slow, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        let network = Stalled::default();
        let mut sender = BoundedSender::new(network.clone(), [&slow, &honest], 4 << 20, 32 << 20);
        let block = Bytes::from(vec![0; 4 << 20]);
        let mut accepted = |peer: &PeerKey| {
            (0..100).flat_map(|_| sender.send(Recipients::One(peer.clone()), block.clone(), false)).count()
        };
        assert_eq!([&slow, &slow, &honest].map(&mut accepted), [8, 0, 8]);
        network.unsent.lock().clear();
        assert_eq!(accepted(&slow), 8);
    }

    #[test]
    fn broadcasts_wait_for_a_slow_peer_only_within_its_budget_and_still_reach_the_others() {
        let [slow, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        let network = Stalled::default();
        let mut sender = BoundedSender::new(network.clone(), [&slow, &honest], 1 << 20, 32 << 20);
        let gossip = Bytes::from(vec![0; 1 << 20]);
        for _ in 0..100 {
            sender.send(Recipients::All, gossip.clone(), false);
            assert_eq!(network.unsent.lock().extract_if(.., |(peer, _)| *peer == honest).count(), 1);
        }
        assert_eq!(network.unsent.lock().len(), 32);
    }
}
