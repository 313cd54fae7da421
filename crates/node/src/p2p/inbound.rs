//! Bounds what one peer can make this server hold on one channel.
//!
//! The network library has one size limit for all channels, and queues messages by count. A faulty validator could
//! therefore park gigabytes of block-sized junk on a channel that nobody reads yet, such as that for votes while this
//! server starts. So a task empties the library's queue at once, into one that is bounded by each peer's bytes.

use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroUsize,
    sync::Arc,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Channel;
use crate::PeerKey;

#[derive(Debug)]
pub struct BoundedReceiver {
    queue: mpsc::UnboundedReceiver<(Message<PeerKey>, OwnedSemaphorePermit)>,
    capacity: NonZeroUsize,
}

/// Fills a [`BoundedReceiver`]. A peer's messages have one budget, whether they come directly or through a relay.
pub struct Inlet {
    queue: mpsc::UnboundedSender<(Message<PeerKey>, OwnedSemaphorePermit)>,
    channel: Channel,
    message_bytes_max: usize,
    peer_bytes_max: usize,
    budgets: Mutex<BTreeMap<PeerKey, Arc<Semaphore>>>,
    offenders: Mutex<BTreeSet<PeerKey>>,
}

/// The receiver closes when the inlet is dropped.
pub fn queue(
    channel: Channel,
    capacity: NonZeroUsize,
    message_bytes_max: usize,
    peer_bytes_max: usize,
) -> (Arc<Inlet>, BoundedReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let inlet = Inlet {
        queue: sender,
        channel,
        message_bytes_max,
        peer_bytes_max,
        budgets: Mutex::default(),
        offenders: Mutex::default(),
    };
    (Arc::new(inlet), BoundedReceiver { queue: receiver, capacity })
}

impl Inlet {
    /// A peer's messages beyond its budget are dropped, as they are when the library's own queue is full.
    pub fn push(&self, peer: PeerKey, bytes: IoBuf) {
        if bytes.len() > self.message_bytes_max {
            if self.offenders.lock().insert(peer.clone()) {
                let channel = self.channel.number();
                tracing::warn!(%peer, channel, bytes = bytes.len(), "a server sends messages that are too long");
            }
            return;
        }
        // Charging small messages this much also holds each peer to one burst of its quota.
        let least_charge = self.peer_bytes_max / self.channel.quota().burst_size().get() as usize;
        let new_budget = || Arc::new(Semaphore::new(self.peer_bytes_max));
        let budget = self.budgets.lock().entry(peer.clone()).or_insert_with(new_budget).clone();
        if let Ok(charge) = budget.try_acquire_many_owned(bytes.len().max(least_charge) as u32) {
            let _ = self.queue.send(((peer, bytes), charge)); // The server may be stopping.
        }
    }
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
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use futures::executor::block_on;

    /// A faulty peer sends `count` messages while nobody reads, and then an honest peer sends one. Returns how many of
    /// the faulty peer's were kept.
    fn kept(count: usize, bytes: usize, message_bytes_max: usize) -> usize {
        let [faulty, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        let flood = std::iter::repeat_n((faulty, vec![0; bytes]), count);
        let (inlet, mut receiver) = queue(Channel::Proposals, NonZeroUsize::MAX, message_bytes_max, 16 << 20);
        for (peer, bytes) in flood.chain([(honest.clone(), vec![0; message_bytes_max])]) {
            inlet.push(peer, bytes.into());
        }
        drop(inlet);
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
