//! What a validator or a mirror offers clients, whatever the transport. Code that needs only one part takes only that part.

use std::sync::Arc;
use tokio::sync::mpsc;
use troth_database::State;
use troth_model::{Hash, Header, SignedTransaction};
use troth_trie::StoreError;

use crate::{
    Intake, ProvenHeaders, States, Status,
    feed::Feed,
    mempool::Mempool,
    states::proof_cache::ProofCache,
    timekeeper::{Readings, StampRequest},
    veto::SharedVeto,
    veto_context::VetoContext,
};

/// How many transactions may wait for gossip to take them.
const NEWS_MAX: usize = 16_384;

#[derive(Clone)]
pub struct Service {
    pub states: Arc<States>,
    pub intake: Arc<Intake>,
    pub status: Arc<Status>,
    pub readings: Readings,
    pub feed: Arc<Feed>,
    pub veto: SharedVeto,
    pub proven_headers: ProvenHeaders,
}

/// The other ends of a service's queues.
pub struct Inbox {
    pub news: mpsc::Receiver<SignedTransaction>,
    pub wishes: mpsc::Receiver<StampRequest>,
    pub failures: mpsc::Receiver<StoreError>,
}

impl Service {
    pub fn new(network: Hash, mempool: Mempool, feed: Feed, proofs: ProofCache) -> (Self, Inbox) {
        let (to_gossip, news) = mpsc::channel(NEWS_MAX);
        let (to_supervisor, failures) = mpsc::channel(1);
        let (readings, wishes) = Readings::new();
        let status = Arc::new(Status::default());
        let states = Arc::new(States::new(status.clone(), proofs, to_supervisor));
        let intake = Arc::new(Intake::new(network, states.clone(), mempool, to_gossip));
        let (feed, veto) = (Arc::new(feed), SharedVeto::default());
        let proven_headers = ProvenHeaders::default();
        (Self { states, intake, status, readings, feed, veto, proven_headers }, Inbox { news, wishes, failures })
    }

    pub fn veto_context(&self) -> VetoContext {
        VetoContext { states: self.states.clone(), status: self.status.clone(), veto: self.veto.clone() }
    }

    /// Answers clients from this certified state from now on, and wakes those whose writes it settles.
    pub fn publish(&self, header: Header, certificate: &[u8], state: State) {
        let time = header.time;
        self.states.publish(header, certificate, state);
        self.intake.note_published(time);
    }
}
