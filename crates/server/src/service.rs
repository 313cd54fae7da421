//! What a server offers phones, whatever the transport. Nothing here waits for a block's execution.

use arc_swap::ArcSwapOption;
use std::sync::Arc;
use tokio::sync::{Notify, mpsc, oneshot};
use troth_database::{Inadmissible, ProveError, State};
use troth_model::{Hash, Header, Height, Malformed, Reply, Request, SignedTransaction, TransactionId};
use troth_trie::StoreError;

use crate::pending::Pending;

/// How many transactions may wait for their signatures to be checked.
const OFFERS_MAX: usize = 4096;

#[derive(Clone)]
pub struct Service(Arc<Shared>);

struct Shared {
    network: Hash,
    newest: ArcSwapOption<Newest>,
    advanced: Notify,
    pending: Pending,
    offers: mpsc::Sender<Offer>,
    failures: mpsc::Sender<StoreError>,
}

/// The other ends of a service's queues.
pub(crate) struct Inbox {
    pub offers: mpsc::Receiver<Offer>,
    pub failures: mpsc::Receiver<StoreError>,
}

pub(crate) struct Offer {
    pub transaction: SignedTransaction,
    pub reply: oneshot::Sender<Result<(), Refusal>>,
}

/// What answers come from: the last final state whose header has a certificate of its own.
pub struct Newest {
    pub header: Header,
    pub(crate) state: State,
    /// The header and certificate, encoded once for all replies.
    head: Vec<u8>,
}

/// Why a server did not do as it was asked. It proves nothing: another server may do it.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the request is over {0} bytes; split it")]
    TooLarge(usize),
    #[error("the signature is not the signer's, or was made for another network")]
    BadSignature,
    #[error(transparent)]
    Inadmissible(Inadmissible),
    #[error("the query cannot be answered: {0}")]
    Unanswerable(&'static str),
    #[error("this server has no room for more transactions; try again soon, or ask another")]
    Busy,
    #[error("this server has not caught up since it started; ask another")]
    CatchingUp,
    #[error("this server is at height {0}, and the request is about a later one; ask another")]
    Behind(Height),
    #[error("this server is stopping; ask another")]
    Stopping,
}

impl Service {
    pub(crate) fn new(network: Hash, pending: Pending) -> (Self, Inbox) {
        let ((offers, offered), (failures, failed)) = (mpsc::channel(OFFERS_MAX), mpsc::channel(1));
        let shared = Shared { network, newest: None.into(), advanced: Notify::new(), pending, offers, failures };
        (Self(Arc::new(shared)), Inbox { offers: offered, failures: failed })
    }

    pub fn network(&self) -> Hash {
        self.0.network
    }

    /// How many transactions wait for a block.
    pub fn pending(&self) -> usize {
        self.0.pending.len()
    }

    pub fn newest(&self) -> Result<Arc<Newest>, Refusal> {
        self.0.newest.load_full().ok_or(Refusal::CatchingUp)
    }

    /// The bytes of a [`Reply`] under the newest header.
    pub fn answer(&self, request: &Request) -> Result<Vec<u8>, Refusal> {
        let newest = self.0.newest.load();
        let Newest { header, state, head } = newest.as_deref().ok_or(Refusal::CatchingUp)?;
        if header.height < request.floor {
            return Err(Refusal::Behind(header.height));
        }
        let mut reply = Vec::with_capacity(16 << 10);
        match state.prove(request, head, &mut reply) {
            Ok(()) => Ok(reply),
            Err(ProveError::Unanswerable(why)) => Err(Refusal::Unanswerable(why)),
            Err(ProveError::NotYet(height)) => Err(Refusal::Behind(height)),
            Err(ProveError::Store(failure)) => Err(self.fail(failure)),
        }
    }

    /// Takes a transaction. Once this returns, it is pending here, or its fate can already be proven.
    pub async fn offer(&self, transaction: SignedTransaction) -> Result<(), Refusal> {
        let (reply, answer) = oneshot::channel();
        self.0.offers.try_send(Offer { transaction, reply }).map_err(|_| Refusal::Busy)?;
        answer.await.unwrap_or(Err(Refusal::Stopping))
    }

    /// Waits until the newest header is at `height` or above.
    pub async fn reached(&self, height: Height) -> Arc<Newest> {
        loop {
            let advanced = self.0.advanced.notified();
            match self.newest() {
                Ok(newest) if newest.header.height >= height => return newest,
                _ => advanced.await,
            }
        }
    }

    /// Waits until the newest state proves how a transaction ended, or that it never will be included.
    pub async fn settled(&self, id: TransactionId) -> Result<(), Refusal> {
        let mut newest = self.reached(Height(0)).await;
        while newest.header.time <= id.expiry && !newest.state.has_receipt(id).map_err(|failure| self.fail(failure))? {
            newest = self.reached(newest.header.height.next()).await;
        }
        Ok(())
    }

    pub(crate) fn publish(&self, header: Header, certificate: &[u8], state: State) {
        let (height, head) = (header.height, Reply::head(&header, certificate));
        if self.0.newest.swap(Some(Arc::new(Newest { header, state, head }))).is_none() {
            tracing::info!(%height, "caught up, and answering");
        }
        self.0.advanced.notify_waiters();
    }

    /// Stops the server, whose store can no longer be relied on.
    pub(crate) fn fail(&self, failure: StoreError) -> Refusal {
        drop(self.0.failures.try_send(failure)); // The first failure is enough.
        Refusal::Stopping
    }
}
