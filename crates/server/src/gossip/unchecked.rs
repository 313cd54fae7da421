//! Gossip that has arrived, and waits for its signatures to be checked. A leader's preview may name it meanwhile.

use commonware_p2p::Receiver;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use troth_model::{Hash, SignedTransaction};

use crate::{PeerKey, consensus::read_transactions};

/// More than the longest message. Beyond this, gossip waits in the network's own queue.
const BYTES_MAX: usize = 8 << 20;

#[derive(Clone, Default)]
pub struct Unchecked(Arc<Mutex<VecDeque<Weak<Batch>>>>);

/// One message. It is unchecked until it is dropped.
pub struct Batch {
    pub peer: PeerKey,
    pub transactions: Vec<SignedTransaction>,
    room: OwnedSemaphorePermit,
}

impl Unchecked {
    pub async fn hear(
        self,
        network: Hash,
        mut peers: impl Receiver<PublicKey = PeerKey>,
        checker: mpsc::UnboundedSender<Arc<Batch>>,
    ) {
        let room = Arc::new(Semaphore::new(BYTES_MAX));
        while let Ok((peer, bytes)) = peers.recv().await {
            let Ok(room) = room.clone().acquire_many_owned(bytes.len() as u32).await else { return };
            if let Some(transactions) = read_transactions(network, bytes.as_ref()).filter(|some| !some.is_empty()) {
                let _ = checker.send(self.add(peer, transactions, room)); // The server may be stopping.
            }
        }
    }

    pub fn batches(&self) -> Vec<Arc<Batch>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn add(&self, peer: PeerKey, transactions: Vec<SignedTransaction>, room: OwnedSemaphorePermit) -> Arc<Batch> {
        let (batch, mut batches) = (Arc::new(Batch { peer, transactions, room }), self.0.lock());
        while batches.pop_front_if(|oldest| oldest.strong_count() == 0).is_some() {}
        batches.push_back(Arc::downgrade(&batch));
        batch
    }
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.room.num_permits()
    }
}
