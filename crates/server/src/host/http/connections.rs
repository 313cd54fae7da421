//! Keeps what strangers can make a server hold within bounds: connections, the bytes of large messages, and time.

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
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

use super::queue::{Place, QUERY_WAIT_MAX, Queue, SPARE_WAIT_MAX};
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
            move |request| door.clone().pass(is_shed(&request, &place), request)
        });
        let connection = place.hold(http.serve_connection(TokioIo::new(stream), pass));
        tokio::spawn(async move { drop((connection.await, permit)) });
    }
}

/// A write is never refused for having waited, unless it is spare: there are few, and each member's are limited.
fn is_shed(request: &Request<Incoming>, place: &Place) -> bool {
    match (request.uri().path(), request.uri().query()) {
        (_, Some("spare")) => place.is_overdue(SPARE_WAIT_MAX),
        ("/v1/query", _) => place.is_overdue(QUERY_WAIT_MAX),
        _ => false,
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
mod tests {
    use super::*;
    use std::{
        io::{BufRead, BufReader, Read, Write},
        net::TcpStream,
        thread,
    };

    /// Sends each target at once to a server of one thread, on which any request takes `takes`. Says which were served.
    fn served(targets: &[&str], takes: Duration) -> Vec<bool> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(async { super::super::listen(([127, 0, 0, 1], 0).into()) }).unwrap();
        let address = listener.local_addr().unwrap();
        let send = |phone: &mut TcpStream, target: &str| {
            phone.write_all(format!("POST {target} HTTP/1.1\r\ncontent-length: 2\r\n\r\nhi").as_bytes()).unwrap();
        };
        let mut phones: Vec<_> = targets.iter().map(|_| TcpStream::connect(address).unwrap()).collect();
        phones.iter_mut().zip(targets).for_each(|(phone, target)| send(phone, target));
        runtime.spawn(serve(
            listener,
            Router::new().fallback(async move |_: Bytes| thread::sleep(takes)),
            Limits::default(),
        ));

        let read = move |mut phone: TcpStream| {
            let is_served = is_ok(&phone);
            send(&mut phone, "/v1/status");
            assert!(is_ok(&phone), "a refusal must leave the connection open");
            is_served
        };
        runtime.block_on(runtime.spawn_blocking(move || phones.into_iter().map(read).collect())).unwrap()
    }

    fn is_ok(phone: &TcpStream) -> bool {
        let mut reply = BufReader::new(phone);
        let head: Vec<_> = reply.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap();
        reply.read_exact(&mut vec![0; length]).unwrap();
        assert!(head[0].contains("200") || head[0].contains("429"), "{head:?}");
        head[0].contains("200")
    }

    #[test]
    fn an_overload_refuses_spare_calls_first_and_then_queries_but_no_write() {
        let kinds = ["/v1/query?spare", "/v1/query", "/v1/submit"];
        let served = served(&kinds.repeat(30), Duration::from_millis(4));
        // The last few have no crowd behind them.
        let count = |kind| served[..served.len() - 9].iter().skip(kind).step_by(3).filter(|&&is| is).count();
        assert!(count(0) <= 1 && count(1) <= 7 && count(2) == 27, "{served:?}");
    }

    #[test]
    fn a_late_request_with_few_behind_it_is_served() {
        assert_eq!(served(&["/v1/query?spare"; 4], Duration::from_millis(60)), [true; 4]);
    }
}
