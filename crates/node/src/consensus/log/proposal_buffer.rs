//! Where the block log finds proposed blocks, and leaves this server's own to be sent.

use commonware_consensus::{
    marshal::{core::Buffer, standard::Standard},
    types::Round,
};
use commonware_cryptography::{Digested, Digestible, blake3::Digest};
use commonware_p2p::Recipients;
use commonware_utils::channel::oneshot;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::sync::mpsc;

use crate::{PeerKey, block::Block};

/// The log has its own copy of a block from the moment that it is voted for.
const BLOCKS_OF_EACH_LEADER: usize = 2;

#[derive(Clone)]
pub struct ProposalBuffer {
    server: PeerKey,
    held: Arc<Mutex<Held>>,
    outbox: mpsc::UnboundedSender<Own>,
}

/// A block of this server's own, and who is to get it.
pub type Own = (Digested<Block>, Recipients<PeerKey>);

#[derive(Default)]
struct Held {
    by_leader: BTreeMap<PeerKey, VecDeque<Digested<Block>>>,
    waiting: Vec<(Digest, oneshot::Sender<Digested<Block>>)>,
}

impl ProposalBuffer {
    pub fn new(server: PeerKey) -> (Self, mpsc::UnboundedReceiver<Own>) {
        let (outbox, own) = mpsc::unbounded_channel();
        (Self { server, held: Arc::default(), outbox }, own)
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.held.lock().find(digest).is_some()
    }

    pub fn put(&self, leader: PeerKey, block: Digested<Block>) {
        let mut held = self.held.lock();
        for (_, waiter) in held.waiting.extract_if(.., |(digest, _)| *digest == block.digest()) {
            let _ = waiter.send(block.clone());
        }
        let blocks = held.by_leader.entry(leader).or_default();
        blocks.push_front(block);
        blocks.truncate(BLOCKS_OF_EACH_LEADER);
    }
}

impl Held {
    fn find(&self, digest: Digest) -> Option<Digested<Block>> {
        self.by_leader.values().flatten().find(|block| block.digest() == digest).cloned()
    }
}

/// A block's commitment is its digest.
impl Buffer<Standard<Block>> for ProposalBuffer {
    type PublicKey = PeerKey;

    async fn find_by_digest(&self, digest: Digest) -> Option<Digested<Block>> {
        self.held.lock().find(digest)
    }

    async fn find_by_commitment(&self, digest: Digest) -> Option<Digested<Block>> {
        self.find_by_digest(digest).await
    }

    fn subscribe_by_digest(&self, digest: Digest) -> Option<oneshot::Receiver<Digested<Block>>> {
        let ((waiter, block), mut held) = (oneshot::channel(), self.held.lock());
        held.waiting.retain(|(_, waiter)| !waiter.is_closed());
        match held.find(digest) {
            Some(found) => drop(waiter.send(found)),
            None => held.waiting.push((digest, waiter)),
        }
        Some(block)
    }

    fn subscribe_by_commitment(&self, digest: Digest) -> Option<oneshot::Receiver<Digested<Block>>> {
        self.subscribe_by_digest(digest)
    }

    fn send(&self, _: Round, block: Digested<Block>, recipients: Recipients<PeerKey>) {
        self.put(self.server.clone(), block.clone());
        let _ = self.outbox.send((block, recipients)); // The server may be stopping.
    }
}
