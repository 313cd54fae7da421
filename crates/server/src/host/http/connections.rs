//! Keeps what strangers can make a server hold within bounds: connections, the bytes of large messages, and time.

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::Uri,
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
use std::{sync::Arc, time::Duration};
use tokio::{
    net::TcpListener,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{error::Elapsed, sleep, timeout},
};
use troth_model::Submission;

use super::queue::{QUERY_WAIT_MAX, Queue, SPARE_WAIT_MAX};
use crate::{Limits, Refusal};

/// Longer than a client keeps an idle connection, so that it is the client that closes it.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
/// From a request's head to the start of its reply; and for a reply that the phone has stopped reading.
const STALL_TIME_MAX: Duration = Duration::from_secs(20);
/// Any connection may hold this much. So a flood of large messages never shuts out the usual ones.
const SMALL_BYTES: usize = 32 << 10;

pub async fn serve(listener: TcpListener, routes: Router, limits: Limits) {
    let permits = Arc::new(Semaphore::new(limits.connections.min(Semaphore::MAX_PERMITS)));
    let large_bytes = Semaphore::new(limits.large_message_bytes.min(Semaphore::MAX_PERMITS));
    let door = Arc::new(Door { routes: TowerToHyperService::new(routes), large_bytes: large_bytes.into() });
    let queue = Queue::new();
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX).max_buf_size(SMALL_BYTES).auto_date_header(false);
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(10)).await; // Most likely out of files, until some connection closes.
            continue;
        };
        // Closing at once sends the phone to another server. Leaving it in the queue would make it wait.
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        // These fail only on a connection that is already closed.
        let _ = stream.set_nodelay(true);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(STALL_TIME_MAX));

        let (door, place) = (door.clone(), queue.join());
        let pass = service_fn({
            let place = place.clone();
            move |request: Request<Incoming>| {
                let is_shed = wait_max(request.uri()).is_some_and(|wait_max| place.is_overdue(wait_max));
                door.clone().pass(is_shed, request)
            }
        });
        let connection = place.hold(http.serve_connection(TokioIo::new(stream), pass));
        tokio::spawn(async move { drop((connection.await, permit)) });
    }
}

/// A write is never refused for having waited, unless it is spare: there are few, and each member's are limited.
fn wait_max(target: &Uri) -> Option<Duration> {
    match (target.path(), target.query()) {
        (_, Some("spare")) => Some(SPARE_WAIT_MAX),
        ("/v1/query", _) => Some(QUERY_WAIT_MAX),
        _ => None,
    }
}

struct Door {
    routes: TowerToHyperService<Router>,
    large_bytes: Arc<Semaphore>,
}

impl Door {
    /// An error closes the connection.
    async fn pass(self: Arc<Self>, is_shed: bool, request: Request<Incoming>) -> Result<Response, Elapsed> {
        if is_shed {
            // Left unread, the body would close the connection, and the phone would have to open another.
            timeout(STALL_TIME_MAX, axum::body::to_bytes(Body::new(request.into_body()), SMALL_BYTES)).await?.ok();
            return Ok(Refusal::Busy.into_response());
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
