//! Where validators gossip about each other's addresses and about epochs.

use axum::{Extension, body::Body, extract::State};
use futures::FutureExt;
use std::{io, sync::Arc};
use troth_model::wire;

use super::{
    Admission, Api, BeginReading, ConnectionTable, EarlyReading, Handler, Listener, Refused, Response, Threads,
    openapi::{BINARY, Binary},
    read,
};
use crate::{
    host::sockets,
    membership::roster::{Gossip, Roster},
    transport::{connections, tls::Acceptor},
};
use troth_node::{Limits, Refusal};

/// Exchange signed addresses and the proofs of epochs
///
/// A validator that gets no headers calls this at every address that it knows. A server answers even before it has caught up.
#[utoipa::path(
    post,
    path = "/v1/peers",
    request_body(description = "A `Gossip`: section 10 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses(
        (status = OK, description = "A `Gossip`: section 10 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refused
    )
)]
pub async fn peers(
    State(api): State<Arc<Api>>,
    admission: Extension<Admission>,
    body: Body,
) -> Result<Vec<u8>, Refused> {
    let (body, roster) = (read(body, Gossip::BYTES_MAX).await?, api.roster.clone());
    let answer = move || Ok::<_, Refusal>(wire::encode(&roster.answer(&Gossip::decode(&body)?)));
    Ok(api.worker_pools.run_costly(&admission.caller, answer).await?)
}

/// Takes part in gossip at `address`, and refuses all else, until the result is dropped outside any async task.
///
/// A validator that has lost its disk may know of no peer that still runs. It must hear from them before it can fetch a state.
pub fn serve_gossip_alone(
    address: std::net::SocketAddr,
    acceptor: Acceptor,
    roster: Roster,
    limits: &Limits,
) -> io::Result<Threads> {
    let threads = Threads::start(1, 1)?;
    let io_threads = threads.handles().io_threads;
    let listener = {
        let _runtime = io_threads[0].enter();
        Listener::bind(address)?.with_acceptor(acceptor)
    };
    let no_reading: BeginReading = Arc::new(|nonce| EarlyReading::new(nonce, async { Err(Refusal::CatchingUp) }));
    let table = ConnectionTable::new(limits, sockets::available(), 1, 0);
    connections::serve(listener, io_threads, &table, &gossip_handler(roster), &no_reading, None);
    Ok(threads)
}

pub fn gossip_handler(roster: Roster) -> Handler {
    Arc::new(move |request| {
        let reply = match request.target.path() {
            "/v1/peers" => Gossip::decode(&request.body).map(|theirs| roster.answer(&theirs)).map_err(Refusal::from),
            _ => Err(Refusal::CatchingUp),
        };
        Response::binary(reply.map(|ours| wire::encode(&ours)).map_err(Refused::from)).boxed()
    })
}
