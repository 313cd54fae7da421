//! Bounds the replies that wait to be sent to one peer.
//!
//! A few bytes ask for a whole block, and the network library queues 1,024 messages for each peer, whatever their size.
//! A faulty validator that asks often and reads slowly could otherwise make this server hold gigabytes.

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use std::{collections::BTreeMap, sync::Arc, time::SystemTime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::PeerKey;

/// Further replies are dropped. An honest peer then asks again, or asks another.
const PEER_BYTES_MAX: usize = 32 << 20;

type Budgets = BTreeMap<PeerKey, Arc<Semaphore>>;

#[derive(Clone)]
pub struct BoundedSender<S> {
    network: S,
    budgets: Arc<Budgets>,
}

pub struct Checked<'a, C> {
    network: C,
    budgets: &'a Budgets,
}

/// A message that counts against its recipient until the network has sent or dropped it.
struct Charged {
    bytes: IoBuf,
    _charge: OwnedSemaphorePermit,
}

impl<S> BoundedSender<S> {
    pub fn new<'a>(network: S, peers: impl IntoIterator<Item = &'a PeerKey>) -> Self {
        let budgets = peers.into_iter().map(|peer| (peer.clone(), Arc::new(Semaphore::new(PEER_BYTES_MAX))));
        Self { network, budgets: Arc::new(budgets.collect()) }
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>> LimitedSender for BoundedSender<S> {
    type PublicKey = PeerKey;
    type Checked<'a> = Checked<'a, S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Checked { network: self.network.check(recipients)?, budgets: &self.budgets })
    }
}

impl<C: CheckedSender<PublicKey = PeerKey>> CheckedSender for Checked<'_, C> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.network.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        // A broadcast is one buffer for all. Charging it would let the slowest peer use up the others' budgets.
        let [peer] = &self.recipients()[..] else { return self.network.send(message, priority) };
        let bytes = message.into().coalesce();
        let charge = |budget: &Arc<Semaphore>| budget.clone().try_acquire_many_owned(bytes.len() as u32).ok();
        let Some(charge) = self.budgets.get(peer).and_then(charge) else { return Unreliable::Rejected };
        self.network.send(Bytes::from_owner(Charged { bytes, _charge: charge }), priority)
    }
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
        unsent: Arc<Mutex<Vec<IoBufs>>>,
    }

    impl LimitedSender for Stalled {
        type PublicKey = PeerKey;
        type Checked<'a> = Self;

        fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self, SystemTime> {
            let Recipients::One(peer) = recipients else { unreachable!("the test sends only replies") };
            Ok(Self { recipients: vec![peer], ..self.clone() })
        }
    }

    impl CheckedSender for Stalled {
        type PublicKey = PeerKey;

        fn recipients(&self) -> Vec<PeerKey> {
            self.recipients.clone()
        }

        fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
            self.unsent.lock().push(message.into());
            Unreliable::new(Feedback::Ok)
        }
    }

    #[test]
    fn a_peer_that_does_not_read_is_sent_no_more_until_it_does() {
        let [slow, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        let network = Stalled::default();
        let mut sender = BoundedSender::new(network.clone(), [&slow, &honest]);
        let block = Bytes::from(vec![0; 4 << 20]);
        let mut accepted = |peer: &PeerKey| {
            (0..100).flat_map(|_| sender.send(Recipients::One(peer.clone()), block.clone(), false)).count()
        };
        assert_eq!([&slow, &slow, &honest].map(&mut accepted), [8, 0, 8]);
        network.unsent.lock().clear();
        assert_eq!(accepted(&slow), 8);
    }
}
