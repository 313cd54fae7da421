//! Bounds what one peer can make this server hold on one channel.
//!
//! The network library has one size limit for all channels, and queues messages by count. A faulty validator could
//! therefore park gigabytes of block-sized junk on a channel that nobody reads yet, such as that for votes while this
//! server starts. So a task empties the library's queue at once, into one that is bounded by each peer's bytes.

use commonware_p2p::{Channel, Message, Receiver};
use commonware_runtime::Quota;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroUsize,
    sync::Arc,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::PeerKey;

#[derive(Debug)]
pub struct BoundedReceiver {
    queue: mpsc::UnboundedReceiver<(Message<PeerKey>, OwnedSemaphorePermit)>,
    capacity: NonZeroUsize,
}

/// The future fills the receiver, and must run from the start. It ends when the network does.
///
/// A peer's messages beyond `peer_bytes_max` are dropped, as they are when the library's own queue is full.
pub fn bounded(
    mut network: impl Receiver<PublicKey = PeerKey>,
    (channel, quota): (Channel, Quota),
    message_bytes_max: usize,
    peer_bytes_max: usize,
) -> (BoundedReceiver, impl Future<Output = ()>) {
    let (accepted, queue) = mpsc::unbounded_channel();
    let receiver = BoundedReceiver { queue, capacity: network.capacity() };
    // Charging small messages this much also holds each peer to one burst of its quota.
    let least_charge = peer_bytes_max / quota.burst_size().get() as usize;
    let drain = async move {
        let mut budgets = BTreeMap::new();
        let mut offenders = BTreeSet::new();
        while let Ok((peer, bytes)) = network.recv().await {
            if bytes.len() > message_bytes_max {
                if offenders.insert(peer.clone()) {
                    tracing::warn!(%peer, channel, bytes = bytes.len(), "a server sends messages that are too long");
                }
                continue;
            }
            let budget = budgets.entry(peer.clone()).or_insert_with(|| Arc::new(Semaphore::new(peer_bytes_max)));
            if let Ok(charge) = budget.clone().try_acquire_many_owned(bytes.len().max(least_charge) as u32) {
                let _ = accepted.send(((peer, bytes), charge)); // The server may be stopping.
            }
        }
    };
    (receiver, drain)
}

impl Receiver for BoundedReceiver {
    type Error = io::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        let (message, _charge) = self.queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        Ok(message)
    }

    fn capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Waiting;
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use commonware_utils::NZU32;
    use futures::executor::block_on;

    /// A faulty peer sends `count` messages while nobody reads, and then an honest peer sends one. Returns how many of
    /// the faulty peer's were kept.
    fn kept(count: usize, bytes: usize, message_bytes_max: usize) -> usize {
        let [faulty, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        let flood = std::iter::repeat_n((faulty, vec![0; bytes]), count);
        let network = Waiting(flood.chain([(honest.clone(), vec![0; message_bytes_max])]).collect());
        let (mut receiver, drain) = bounded(network, (0, Quota::per_second(NZU32!(32))), message_bytes_max, 16 << 20);
        block_on(drain);
        let mut senders = Vec::from_iter(std::iter::from_fn(|| Some(block_on(receiver.recv()).ok()?.0)));
        assert_eq!(senders.pop(), Some(honest));
        senders.len()
    }

    #[test]
    fn a_peer_is_held_to_the_channels_largest_message_and_to_its_own_bytes_and_count() {
        assert_eq!(kept(10, 1001, 1000), 0);
        assert_eq!(kept(10, 4 << 20, 4 << 20), 4);
        assert_eq!(kept(1000, 0, 1000), 32);
    }
}
