//! Fetches publishers' [`Attestation`]s for the clients that ask for one, so that they need no connection of their own for it.
//!
//! The nonces of a few milliseconds form one batch. Its root goes to every publisher, and the first true signature is passed on.
//! A reply never fails for want of one, since its client can cross-check instead.

use axum::http::{HeaderName, HeaderValue, header::ACCESS_CONTROL_EXPOSE_HEADERS};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, sleep, timeout},
};
use troth_client::{Call, Fault, Servers};
use troth_model::{Attestation, Hash, Network, Nonce, PublicKey, Publisher, ServerAddress, Signature};
use troth_node::Status;

use crate::{membership::roster::Roster, transport::routing::Response};

/// The pause after each batch, which bounds the calls that a publisher gets from one server. A time reading waits as long.
const BEAT: Duration = Duration::from_millis(10);
/// The pause of a server that has no core to spare. Its time readings wait as long, and a reply needs both.
const LONG_BEAT: Duration = Duration::from_millis(20);
const BATCH_MAX: usize = 4096;
/// A publisher that gives no true signature in this time counts as silent. No reply waits for it until it has given one.
/// A reply without an attestation costs a call to every server, so the wait is nearly as long as a client's turn.
const WAIT_MAX: Duration = Duration::from_millis(1200);
/// A late call may still end, so that the next one finds its connection open.
const CALL_TIME_MAX: Duration = Duration::from_secs(3);
/// Each call to a publisher needs a connection. While so many are under way to each one, the batches grow instead.
const CALLS_MAX: usize = 16;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How often the list of publishers is read from the roster, in which an operator may have replaced `network.json`.
const RELOAD_EVERY: Duration = Duration::from_secs(5);

pub struct Attestations {
    roster: Roster,
    status: Arc<Status>,
    /// The task behind it starts with the first wish.
    wishes: OnceLock<mpsc::Sender<Wish>>,
}

struct Wish {
    nonce: Nonce,
    attestation: oneshot::Sender<Attestation>,
}

struct Link {
    publisher: Publisher,
    server: Servers,
    calls: Arc<Semaphore>,
    /// When to call it next, while it counts as silent.
    probe_at: Mutex<Option<Instant>>,
    /// When its last true signature came.
    signed_at: Mutex<Option<Instant>>,
}

impl Attestations {
    pub fn new(roster: Roster, status: Arc<Status>) -> Self {
        Self { roster, status, wishes: OnceLock::new() }
    }

    /// Begins to fetch the attestation that a request with this `query` string asks for, if it asks for one.
    pub fn begin(&self, query: Option<&str>) -> Option<oneshot::Receiver<Attestation>> {
        let value = query?.split('&').find_map(|part| part.strip_prefix(Attestation::PARAMETER)?.strip_prefix('='))?;
        let nonce = Nonce(hex::FromHex::from_hex(value).ok()?);
        let wishes = self.wishes.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(BATCH_MAX);
            tokio::spawn(relay(self.roster.clone(), self.status.clone(), receiver));
            sender
        });
        let (attestation, receiver) = oneshot::channel();
        wishes.try_send(Wish { nonce, attestation }).ok().map(|()| receiver)
    }
}

/// Adds the attestation to a successful `response`, if one comes.
pub async fn attach(mut response: Response, attestation: oneshot::Receiver<Attestation>) -> Response {
    if response.status.is_success()
        && let Ok(attestation) = attestation.await
    {
        let value = HeaderValue::try_from(hex::encode(attestation.encode())).expect("hex digits are a valid value");
        response.headers.extend([
            (HeaderName::from_static(Attestation::HEADER), value),
            (ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static(Attestation::HEADER)),
        ]);
    }
    response
}

async fn relay(roster: Roster, status: Arc<Status>, mut wishes: mpsc::Receiver<Wish>) {
    let mut links = Vec::new();
    let mut reload_at = Instant::now();
    let mut batch = Vec::new();
    while wishes.recv_many(&mut batch, BATCH_MAX).await > 0 {
        if Instant::now() >= reload_at {
            links = links_to_publishers(&roster, &links);
            reload_at = Instant::now() + RELOAD_EVERY;
        }
        // A link that stays full for as long as a call may take falls silent, so this ends.
        while links.iter().any(|link| link.is_heard()) && !links.iter().any(|link| link.is_heard() && link.has_room()) {
            sleep(BEAT).await;
            batch.extend(std::iter::from_fn(|| wishes.try_recv().ok()).take(BATCH_MAX - batch.len()));
        }
        tokio::spawn(grant(std::mem::take(&mut batch), &links, roster.trust().epoch_start()));
        sleep(if status.has_spare_core() { BEAT } else { LONG_BEAT }).await;
    }
}

/// Keeps those of the `old` links that are still wanted, with their connections.
fn links_to_publishers(roster: &Roster, old: &[Arc<Link>]) -> Vec<Arc<Link>> {
    let network = roster.network();
    let open = |publisher: &Publisher| {
        let servers = vec![ServerAddress { url: publisher.url.clone() }];
        let server = roster.servers(&Network { servers, epochs: Vec::new(), ..network.clone() });
        let server = server.inspect_err(|error| tracing::warn!(%error, "a publisher cannot be called")).ok()?;
        Some(Arc::new(Link {
            publisher: publisher.clone(),
            server: server.apart(CALLS_MAX),
            calls: Semaphore::new(CALLS_MAX).into(),
            probe_at: Mutex::new(None),
            signed_at: Mutex::new(None),
        }))
    };
    let kept = |publisher: &Publisher| old.iter().find(|link| link.publisher == *publisher).cloned();
    network.publishers.iter().filter_map(|publisher| kept(publisher).or_else(|| open(publisher))).collect()
}

/// Begins the calls at once, and returns the task that passes on the first signature.
fn grant(wishes: Vec<Wish>, links: &[Arc<Link>], epoch_start: Hash) -> impl Future<Output = ()> + use<> {
    let batch = Nonce::batch(wishes.iter().map(|wish| wish.nonce));
    let root = batch.hash();
    let mut calls =
        FuturesUnordered::from_iter(links.iter().filter_map(|link| link.clone().begin_call(epoch_start, root)));
    async move {
        while let Some(ended) = calls.next().await {
            let Ok(Some((publisher, signature))) = ended else { continue };
            for (position, wish) in (0..).zip(wishes) {
                let path = batch.path(position.into()).collect();
                drop(wish.attestation.send(Attestation { publisher, signature, position, path })); // The client may have left.
            }
            return;
        }
    }
}

impl Link {
    fn is_heard(&self) -> bool {
        self.probe_at.lock().is_none()
    }

    fn has_room(&self) -> bool {
        self.calls.available_permits() > 0
    }

    /// Calls the publisher in a task of its own, since dropping a call would close its connection. It returns `None` if the
    /// result is not worth waiting for.
    fn begin_call(
        self: Arc<Self>,
        epoch_start: Hash,
        root: Hash,
    ) -> Option<oneshot::Receiver<Option<(PublicKey, Signature)>>> {
        let (now, permit) = (Instant::now(), self.calls.clone().try_acquire_owned().ok()?);
        let is_silent = match &mut *self.probe_at.lock() {
            Some(at) if now < *at => return None,
            Some(at) => {
                *at = now + PROBE_EVERY;
                true
            }
            None => false,
        };
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            let call = Call::new(0, Attestation::PUBLISHER_PATH.into(), root.0.into());
            let mut call = std::pin::pin!(self.server.send(Call { bytes_max: 1 << 10, ..call }));
            let prompt = timeout(WAIT_MAX, &mut call).await.ok();
            let is_late = prompt.is_none();
            // A publisher that is busy with its first check refuses at once, which holds up no reply, and signs a moment later.
            let lacks_lease = matches!(prompt, Some(Err(Fault::Refused { status: 503, .. })));
            let signature = prompt.and_then(|reply| reply.ok()?.body[..].try_into().ok()).map(Signature);
            // A publisher that has yet to hear of a new epoch signs for the old one, which no client of this server could use.
            let message = Attestation::message(epoch_start, root);
            let signature = signature.filter(|signature| self.publisher.key.signed(&message, signature));
            if signature.is_some() {
                *self.signed_at.lock() = Some(Instant::now());
                *self.probe_at.lock() = None;
            } else if !lacks_lease && (!is_late || self.signed_at.lock().is_none_or(|at| at < now)) {
                // Had it signed another batch meanwhile, this call would merely have lost packets.
                *self.probe_at.lock() = Some(Instant::now() + PROBE_EVERY);
            }
            _ = sender.send(signature.map(|signature| (self.publisher.key, signature)));
            if is_late {
                drop(timeout(CALL_TIME_MAX, call).await);
            }
            drop(permit);
        });
        (!is_silent).then_some(receiver)
    }
}
