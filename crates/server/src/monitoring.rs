//! The port for monitoring: `/metrics`, `/livez` and `/readyz`.
//!
//! It has a thread of its own for as long as the server runs, so it also answers in an overload and during a state sync.

mod exposition;

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_TYPE},
    middleware::map_response,
    response::Response,
    routing::get,
    serve::Listener,
};
use std::{io, net::SocketAddr, path::Path, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{self, Runtime},
};

use crate::http::health;
use exposition::Subject;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Each takes an open file, which the server must not run out of.
const CONNECTIONS_MAX: usize = 8;
/// An idle connection is closed after this long, so that it cannot keep a health check out.
const CONNECTION_LIFE: Duration = Duration::from_secs(5);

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
        let subject = Arc::new(subject);
        let metrics = move || std::future::ready(([(CONTENT_TYPE, OPEN_METRICS)], subject.encode()));
        let router = Router::new()
            .route("/metrics", get(metrics))
            .route("/livez", get(health::livez))
            .route("/readyz", get(health::process_readyz))
            .layer(map_response(|response: Response| std::future::ready(([(CACHE_CONTROL, "no-store")], response))));
        runtime.spawn(serve(listener, router));
        Ok(Self { _runtime: runtime })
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
