//! Gossip that has arrived, and waits for its signatures to be checked. A leader's block may name it meanwhile.

use commonware_p2p::Receiver;
use commonware_runtime::Clock;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use troth_model::{History, SignedTransaction};

use super::BATCH_BYTES;
use crate::{PeerKey, block::read_transactions};

/// The longest transaction, added to a batch that was all but full.
pub const MESSAGE_BYTES_MAX: usize = BATCH_BYTES + size_of::<u32>() + SignedTransaction::BYTES_MAX;
/// Beyond this, a peer's gossip is dropped unread. To wait for room would hold up the others'.
pub(super) const PEER_BYTES_MAX: usize = 2 << 20;
/// Beyond this, gossip waits in the network's own queue.
const BYTES_MAX: usize = 8 << 20;
/// How long a peer goes unheard after it sent what no honest server ever does.
const DISGRACE: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub struct Unchecked {
    batches: Arc<Mutex<VecDeque<Weak<Batch>>>>,
    unheard_until: Arc<Mutex<BTreeMap<PeerKey, SystemTime>>>,
}

/// One message. It is unchecked until it is dropped.
pub struct Batch {
    pub peer: PeerKey,
    pub transactions: Vec<SignedTransaction>,
    /// Its bytes, out of the peer's and out of all.
    room: [OwnedSemaphorePermit; 2],
}

impl Unchecked {
    /// Decodes only what there is room for, and so keeps the pace of the `checker`.
    pub async fn hear(
        self,
        clock: impl Clock,
        history: History,
        mut peers: impl Receiver<PublicKey = PeerKey>,
        checker: mpsc::UnboundedSender<Arc<Batch>>,
    ) {
        let (room, mut shares) = (Arc::new(Semaphore::new(BYTES_MAX)), BTreeMap::new());
        while let Ok((peer, bytes)) = peers.recv().await {
            if self.is_disgraced(&peer, clock.current()) {
                continue;
            }
            if bytes.len() > MESSAGE_BYTES_MAX {
                self.disgrace(&peer, clock.current(), "too long a batch");
                continue;
            }
            let share = shares.entry(peer.clone()).or_insert_with(|| Arc::new(Semaphore::new(PEER_BYTES_MAX)));
            let Ok(share) = share.clone().try_acquire_many_owned(bytes.len() as u32) else { continue };
            let Ok(room) = room.clone().acquire_many_owned(bytes.len() as u32).await else { return };
            match read_transactions(history, bytes.as_ref()).filter(|some| !some.is_empty()) {
                Some(some) => drop(checker.send(self.add(peer, some, [share, room]))), // The server may be stopping.
                None => self.disgrace(&peer, clock.current(), "a malformed batch"),
            }
        }
    }

    pub(super) fn is_disgraced(&self, peer: &PeerKey, now: SystemTime) -> bool {
        self.unheard_until.lock().get(peer).is_some_and(|until| *until > now)
    }

    pub(super) fn disgrace(&self, peer: &PeerKey, now: SystemTime, offence: &str) {
        let earlier = self.unheard_until.lock().insert(peer.clone(), now + DISGRACE);
        if earlier.is_none_or(|until| until <= now) {
            tracing::warn!(%peer, "a server passed on {offence}; its gossip is ignored for a while");
        }
    }

    pub fn batches(&self) -> Vec<Arc<Batch>> {
        self.batches.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn add(
        &self,
        peer: PeerKey,
        transactions: Vec<SignedTransaction>,
        room: [OwnedSemaphorePermit; 2],
    ) -> Arc<Batch> {
        let (batch, mut batches) = (Arc::new(Batch { peer, transactions, room }), self.batches.lock());
        while batches.pop_front_if(|oldest| oldest.strong_count() == 0).is_some() {}
        batches.push_back(Arc::downgrade(&batch));
        batch
    }
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.room[0].num_permits()
    }
}
