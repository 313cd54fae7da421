//! The port for monitoring: `/metrics`, `/livez` and `/readyz`.
//!
//! It has a thread of its own for as long as the server runs, so it also answers in an overload and during a state sync.
//! The metrics need the disk, so they are gathered on another thread, and a disk that hangs holds up no health check.

mod exposition;

use axum::{
    Router,
    http::{
        StatusCode,
        header::{CACHE_CONTROL, CONTENT_TYPE},
    },
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
    serve::Listener,
};
use std::{io, net::SocketAddr, path::Path, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{self, Runtime},
    sync::Mutex,
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use super::health;
use exposition::Subject;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Each takes an open file, which the server must not run out of.
const CONNECTIONS_MAX: usize = 8;
/// An idle connection is closed after this long, so that it cannot keep a health check out.
const CONNECTION_LIFE: Duration = Duration::from_secs(5);
/// Once the metrics have taken so long, further requests for them are refused, or they would take all the connections.
const GATHERING_WAIT_MAX: Duration = Duration::from_secs(1);

/// The port closes when this is dropped.
pub struct Monitoring {
    _runtime: Runtime,
}

impl Monitoring {
    /// It only warns if it cannot listen, because a server without metrics is still needed for its votes.
    pub fn start(address: Option<SocketAddr>, dir: &Path, memory_bytes: u64) -> Option<Self> {
        let address = address?;
        Self::listen(address, Subject { dir: dir.into(), memory_bytes })
            .inspect_err(|cause| {
                tracing::warn!("no metrics are served, because `metrics_listen` is {address}: {cause}")
            })
            .ok()
    }

    fn listen(address: SocketAddr, subject: Subject) -> io::Result<Self> {
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(1).thread_name("monitoring").enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind(address))?;
        let gatherer = Arc::new(Gatherer { subject: Arc::new(subject.into()), began: Instant::now().into() });
        let metrics = move || gatherer.clone().respond();
        let router = Router::new()
            .route("/metrics", get(metrics))
            .route("/livez", get(health::livez))
            .route("/readyz", get(health::process_readyz))
            .layer(map_response(|response: Response| std::future::ready(([(CACHE_CONTROL, "no-store")], response))));
        runtime.spawn(serve(listener, router));
        Ok(Self { _runtime: runtime })
    }
}

/// Gathers the metrics for one request at a time.
struct Gatherer {
    subject: Arc<Mutex<Subject>>,
    /// When it last began to.
    began: parking_lot::Mutex<Instant>,
}

impl Gatherer {
    async fn respond(self: Arc<Self>) -> Response {
        let deadline = *self.began.lock() + GATHERING_WAIT_MAX;
        let Ok(subject) = timeout_at(deadline, self.subject.clone().lock_owned()).await else {
            return (StatusCode::SERVICE_UNAVAILABLE, "an earlier request still waits for the disk\n").into_response();
        };
        *self.began.lock() = Instant::now();
        let text = spawn_blocking(move || subject.encode()).await;
        text.map(|text| ([(CONTENT_TYPE, OPEN_METRICS)], text))
            .or(Err(StatusCode::INTERNAL_SERVER_ERROR))
            .into_response()
    }
}

/// Each connection serves one request. Those over the limit wait in the kernel's queue.
async fn serve(mut listener: TcpListener, router: Router) {
    let mut connections = tokio::task::JoinSet::new();
    loop {
        if connections.len() >= CONNECTIONS_MAX {
            connections.join_next().await;
        }
        let (socket, _): (TcpStream, _) = Listener::accept(&mut listener).await;
        let service = hyper_util::service::TowerToHyperService::new(router.clone());
        let exchange = hyper::server::conn::http1::Builder::new()
            .keep_alive(false)
            .serve_connection(hyper_util::rt::TokioIo::new(socket), service);
        connections.spawn(tokio::time::timeout(CONNECTION_LIFE, exchange));
    }
}
