//! Keeps what strangers can make a server hold within bounds: connections, the bytes of large messages, and time.

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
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
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{error::Elapsed, timeout},
};
use troth_model::{Excess, Submission};

use super::{
    cors,
    listener::Listener,
    queue::{Kind, Place, Queue, Verdict},
    sources::Sources,
};
use crate::{Limits, Refusal, overload::Overload};

/// Longer than a client keeps an idle connection, so that it is the client that closes it.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
/// From a request's head to the start of its reply; and for a reply that the phone has stopped reading.
pub const STALL_TIME_MAX: Duration = Duration::from_secs(20);
/// Any connection may hold this much. So a flood of large messages never shuts out the usual ones.
const SMALL_BYTES: usize = 32 << 10;

/// Deals connections in turn to those of `desks` that have room.
pub async fn serve(mut listener: Listener, desks: Vec<Handle>, routes: Router, overload: Overload, limits: Limits) {
    let permits = Arc::new(Semaphore::new(limits.connections.min(Semaphore::MAX_PERMITS)));
    let large_bytes = Arc::new(Semaphore::new(limits.large_message_bytes.min(Semaphore::MAX_PERMITS)));
    let sources = Arc::new(Sources::new());
    let door = || Door {
        routes: TowerToHyperService::new(routes.clone()),
        overload: overload.clone(),
        large_bytes: large_bytes.clone(),
        sources: sources.clone(),
    };
    let desks = Vec::from_iter(desks.into_iter().map(|desk| (desk, Arc::new(door()), Queue::new())));
    let is_swamped = || desks.iter().all(|(.., queue)| queue.is_swamped());
    for (desk, door, queue) in desks.iter().cycle().filter(|(.., queue)| !queue.is_swamped() || is_swamped()) {
        listener.hold_back(is_swamped).await;
        let (stream, source) = listener.accept().await;
        // Closing at once sends the phone to another server. Leaving it in the queue would make it wait.
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let place = queue.join();
        if sources.is_marked(source) {
            place.forfeit();
        }
        let connection = place.clone().hold(door.clone().attend(stream, source, place));
        desk.spawn(async move { drop((connection.await, permit)) });
    }
}

fn kind(target: &Uri) -> Kind {
    match (target.path(), target.query()) {
        // A client made from the OpenAPI description writes the second.
        (_, Some("spare" | "spare=")) => Kind::Spare,
        ("/v1/query" | "/v1/blocks", _) => Kind::Query,
        _ => Kind::Other,
    }
}

struct Door {
    routes: TowerToHyperService<Router>,
    overload: Overload,
    large_bytes: Arc<Semaphore>,
    sources: Arc<Sources>,
}

impl Door {
    async fn attend(self: Arc<Self>, stream: TcpStream, source: IpAddr, place: Arc<Place>) -> io::Result<()> {
        let stream = TokioIo::new(tokio::net::TcpStream::from_std(stream)?);
        let source = Mutex::new(Some(source));
        let pass = service_fn(|request| self.judge(&place, &source, request));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX).max_buf_size(SMALL_BYTES);
        http.auto_date_header(false).serve_connection(stream, pass).await.map_err(io::Error::other)
    }

    /// A connection marks its `source` once at most, so a flood that keeps its connections leaves no mark. An error closes the connection.
    async fn judge(
        &self,
        place: &Place,
        source: &Mutex<Option<IpAddr>>,
        request: Request<Incoming>,
    ) -> Result<Response, Elapsed> {
        let verdict = place.judge(kind(request.uri()));
        if verdict == Verdict::Overloaded {
            self.overload.note_refused_query();
        }
        let response = self.pass(verdict != Verdict::Serve, request).await?;
        if verdict == Verdict::Serve && response.status() == StatusCode::TOO_MANY_REQUESTS {
            place.forfeit();
            source.lock().take().inspect(|&source| self.sources.mark(source));
        }
        place.finish();
        Ok(cors::readable_by_any_page(response))
    }

    async fn pass(&self, is_shed: bool, request: Request<Incoming>) -> Result<Response, Elapsed> {
        // Were this refused, the page would never be shown the refusal.
        if request.method() == Method::OPTIONS {
            return Ok(cors::preflight());
        }
        if is_shed {
            // Left unread, the body would close the connection, and the phone would have to open another.
            timeout(STALL_TIME_MAX, axum::body::to_bytes(Body::new(request.into_body()), SMALL_BYTES)).await?.ok();
            return Ok(self.overload.refusal(Excess::Queries).into_response());
        }
        // A handler reads no more than the largest message, whatever the request says of its length.
        let declared = request.body().size_hint().upper().and_then(|bytes| bytes.try_into().ok());
        let Ok(_room) = self.room(declared.unwrap_or(usize::MAX).min(Submission::BYTES_MAX)) else {
            return Ok(Refusal::Busy.into_response());
        };
        let Ok(response) = timeout(STALL_TIME_MAX, self.routes.call(request)).await?;
        Ok(match self.room(response.body().size_hint().lower() as usize) {
            Ok(None) => response,
            Ok(Some(room)) => {
                let (head, body) = response.into_parts();
                let bytes = axum::body::to_bytes(body, usize::MAX).await.expect("a reply is in memory already");
                Response::from_parts(head, Body::from(Bytes::from_owner(Held { bytes, _room: room })))
            }
            Err(busy) => busy.into_response(),
        })
    }

    fn room(&self, bytes: usize) -> Result<Option<OwnedSemaphorePermit>, Refusal> {
        let take = || self.large_bytes.clone().try_acquire_many_owned(bytes as u32).map_err(|_| Refusal::Busy);
        (bytes > SMALL_BYTES).then(take).transpose()
    }
}

/// A reply that keeps its room until its last byte is sent.
struct Held {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests;
