//! The publisher's TCP port, on which it attests and serves its file. It admits and bounds connections as a server's port does.

use axum::{
    Router,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
    http::{StatusCode, header::CACHE_CONTROL},
    routing::{get, post},
};
use futures::FutureExt;
use std::{future::pending, io, path::PathBuf, sync::Arc, time::Duration};
use troth_model::{Attestation, Hash, Publisher};
use troth_node::Limits;

use super::{Signer, read};
use crate::{
    folder::network_text,
    host::sockets,
    transport::{
        admission::{connection_table::ConnectionTable, listener::Listener},
        connections,
        early_reading::{BeginReading, EarlyReading},
        routing::Handler,
        threads::Threads,
    },
};

/// Each server and mirror keeps a few dozen at most.
const CONNECTIONS_MAX: usize = 8192;
const CONNECTION_BYTES_MAX: usize = 128 << 20;
const MESSAGE_BYTES_MAX: usize = 32 << 20;

/// Dropping it closes the port. Unlike [`Threads`], it may be dropped in a task.
pub struct Serving(Option<Threads>);

impl Drop for Serving {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|threads| threads.stop(Duration::ZERO));
    }
}

pub fn serve(listener: Listener, file: PathBuf, signer: Arc<Signer>) -> io::Result<Serving> {
    // It is written out anew, which leaves out any credentials that an operator has put in since the last check.
    let text = move || read(&file).map(|network| ([(CACHE_CONTROL, "no-cache")], network_text(&network).into_bytes()));
    let serve_file = async move || text().or(Err(StatusCode::SERVICE_UNAVAILABLE));
    let routes = Router::new()
        .route(Attestation::PUBLISHER_PATH, post(attest))
        .route(Publisher::FILE_PATH, get(serve_file))
        .layer(DefaultBodyLimit::max(size_of::<Hash>()))
        .with_state(signer);
    let handler: Handler = Arc::new(move |request| request.route(routes.clone()).boxed());
    let no_reading: BeginReading = Arc::new(|nonce| EarlyReading::new(nonce, pending()));

    sockets::make_room_for_sockets()?;
    let limits = Limits {
        connections: CONNECTIONS_MAX,
        connection_bytes: CONNECTION_BYTES_MAX,
        large_message_bytes: MESSAGE_BYTES_MAX,
        ..Limits::default()
    };
    let (table, threads) = (ConnectionTable::new(&limits, sockets::available(), 1, 0), Threads::start(1, 1)?);
    connections::serve(listener, threads.handles().io_threads, &table, &handler, &no_reading, None);
    Ok(Serving(Some(threads)))
}

async fn attest(State(signer): State<Arc<Signer>>, root: Bytes) -> Result<Vec<u8>, StatusCode> {
    let root = Hash(root[..].try_into().map_err(|_| StatusCode::BAD_REQUEST)?);
    let lease = signer.lease.lock().filter(|(_, lease)| !lease.left().is_zero());
    let (key, (epoch_start, _)) = signer.key.as_ref().zip(lease).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(key.sign(&Attestation::message(epoch_start, root)).0.into())
}
