//! Keeps what clients can make a server hold within bounds: connections, the bytes of large messages, and time.
//!
//! All strangers share one [`Allocation`], and each validator has its own for state sync. See [`super::pool`] for who is
//! evicted when one is full.

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use parking_lot::Mutex;
use std::{
    io,
    net::{IpAddr, TcpStream},
    sync::Arc,
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore},
    time::timeout,
};

use super::{
    bodies::{self, UNCHARGED_BYTES_MAX},
    cors,
    listener::Listener,
    pool::{Lease, Pool, WaitingFor},
    queue::{Kind, Place, Queue, Verdict},
    sources::Sources,
    validators::Validators,
};
use crate::{
    Limits, Refusal,
    host::{sockets, tls::Acceptor},
};

/// Longer than a client keeps an idle connection, so that it is the client that closes it.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
/// From a request's head to the start of its reply; and for a reply that the phone has stopped reading.
pub const STALL_TIME_MAX: Duration = Duration::from_secs(20);
/// A state sync fetches eight parts at once, in replies of about 2 MiB.
pub const VALIDATOR_CONNECTIONS: usize = 16;
const VALIDATOR_BYTES: usize = 32 << 20;

/// What an endpoint is told about its request.
#[derive(Clone, Copy)]
pub struct Admission {
    /// The validator that sent it, if one did.
    pub validator: Option<usize>,
    /// Whether a query in its place might have been refused, because the server is overloaded.
    pub is_overdue: bool,
}

/// Deals connections in turn to those of `desks` that have room. A mirror has no `validators`.
pub async fn serve(
    mut listener: Listener,
    desks: Vec<Handle>,
    routes: Router,
    validators: Option<Validators>,
    limits: Limits,
) {
    let validator_count = validators.as_ref().map_or(0, Validators::count);
    // An evicted connection keeps its socket until its thread has a turn, so some are left spare.
    let sockets = sockets::available();
    let spare = (sockets / 32 + validator_count * VALIDATOR_CONNECTIONS).min(sockets / 2);
    let shared = Arc::new(Shared {
        acceptor: listener.acceptor(),
        sources: Sources::new(),
        strangers: Allocation::new(limits.connections.min(sockets - spare), limits.large_message_bytes),
        by_validator: (0..validator_count).map(|_| Allocation::new(VALIDATOR_CONNECTIONS, VALIDATOR_BYTES)).collect(),
        validators,
    });
    let sockets = Arc::new(Semaphore::new(sockets));
    let door = || Door { routes: TowerToHyperService::new(routes.clone()), shared: shared.clone() };
    let desks = Vec::from_iter(desks.into_iter().map(|desk| (desk, Arc::new(door()), Queue::new())));
    let is_swamped = || desks.iter().all(|(.., queue)| queue.is_swamped());
    for (desk, door, queue) in desks.iter().cycle().filter(|(.., queue)| !queue.is_swamped() || is_swamped()) {
        listener.hold_back(is_swamped).await;
        let socket = sockets.clone().acquire_owned().await;
        let (stream, source) = listener.accept().await;
        let place = queue.join();
        if shared.sources.is_marked(source) {
            place.forfeit();
        }
        let evicted = Arc::new(Notify::new());
        let slot = Mutex::new(shared.strangers.connections.lease(&evicted));
        let connection = Arc::new(Connection { place, source: Mutex::new(Some(source)), slot, evicted });
        connection.note_progress(WaitingFor::Client);
        let serving = connection.place.clone().hold(door.clone().attend(stream, connection.clone()));
        desk.spawn(async move {
            // Eviction does not wait for a turn, or an overload would delay the release of what the connection holds.
            tokio::select! {
                biased;
                () = connection.evicted.notified() => {}
                _ = serving => {}
            }
            drop(socket);
        });
    }
}

fn kind(target: &Uri) -> Kind {
    match target.path() {
        _ if super::has_flag(target.query(), "spare") => Kind::Spare,
        "/v1/query" | "/v1/blocks" => Kind::Query,
        _ => Kind::Other,
    }
}

struct Allocation {
    connections: Arc<Pool>,
    bytes: Arc<Pool>,
}

struct Shared {
    acceptor: Acceptor,
    sources: Sources,
    validators: Option<Validators>,
    strangers: Allocation,
    by_validator: Vec<Allocation>,
}

struct Door {
    routes: TowerToHyperService<Router>,
    shared: Arc<Shared>,
}

struct Connection {
    place: Arc<Place>,
    /// A connection marks its source once at most, so a flood that keeps its connections leaves no mark.
    source: Mutex<Option<IpAddr>>,
    slot: Mutex<Lease>,
    evicted: Arc<Notify>,
}

impl Allocation {
    fn new(connections: usize, bytes: usize) -> Self {
        Self { connections: Pool::new(connections), bytes: Pool::new(bytes) }
    }
}

impl Connection {
    fn note_progress(&self, waiting_for: WaitingFor) {
        self.slot.lock().renew(1, waiting_for);
    }

    /// It goes by each request, because a reverse proxy sends many clients' requests over one connection.
    fn count_against(&self, allocation: &Allocation) {
        let mut slot = self.slot.lock();
        if !slot.is_from(&allocation.connections) {
            *slot = allocation.connections.lease(&self.evicted);
        }
        slot.renew(1, WaitingFor::Client);
    }
}

impl Door {
    async fn attend(self: Arc<Self>, stream: TcpStream, connection: Arc<Connection>) -> io::Result<()> {
        let stream = TokioIo::new(self.shared.acceptor.accept(tokio::net::TcpStream::from_std(stream)?).await?);
        let pass = service_fn(|request| async { timeout(STALL_TIME_MAX, self.judge(&connection, request)).await? });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX).max_buf_size(UNCHARGED_BYTES_MAX);
        http.auto_date_header(false).serve_connection(stream, pass).await.map_err(io::Error::other)
    }

    /// An error closes the connection.
    async fn judge(&self, connection: &Arc<Connection>, request: Request<Incoming>) -> io::Result<Response> {
        let Shared { sources, validators, strangers, by_validator, .. } = &*self.shared;
        let Connection { place, source, evicted, .. } = &**connection;
        let (mut head, body) = request.into_parts();
        let validator = validators.as_ref().and_then(|validators| validators.authenticate(&head.headers));
        let allocation = validator.map_or(strangers, |validator| &by_validator[validator]);
        connection.count_against(allocation);
        place.set_exempt(validator.is_some());
        let verdict = place.judge(kind(&head.uri));
        head.extensions.insert(Admission { validator, is_overdue: place.is_overdue() });

        // Left unread, the body of a refused request would close the connection, and the client would have to open another.
        let body = bodies::receive(Body::new(body), allocation.bytes.lease(evicted)).await.map_err(io::Error::other)?;
        connection.note_progress(WaitingFor::Server);
        let response = match verdict {
            // Were this refused, the page would never be shown the refusal.
            _ if head.method == Method::OPTIONS => cors::preflight(),
            Verdict::Decline | Verdict::Overloaded => Refusal::Busy.into_response(),
            Verdict::Serve => {
                let Ok(response) = self.routes.call(Request::from_parts(head, Body::from(body))).await;
                response
            }
        };
        if verdict == Verdict::Serve && response.status() == StatusCode::TOO_MANY_REQUESTS {
            place.forfeit();
            source.lock().take().inspect(|&source| sources.mark(source));
        }
        place.finish();

        connection.note_progress(WaitingFor::Client);
        let (head, body) = cors::readable_by_any_page(response).into_parts();
        let reader = connection.clone();
        let body =
            bodies::send(body, allocation.bytes.lease(evicted), move || reader.note_progress(WaitingFor::Client));
        Ok(Response::from_parts(head, body.await))
    }
}

#[cfg(test)]
mod tests;
