//! The [`Service`] over HTTP.

mod cached;
mod connections;
pub mod cors;
mod followers;
mod lanes;
mod listener;
mod openapi;
mod problem;
mod queue;
mod shares;
mod sources;
mod threads;

use axum::{
    Json,
    body::{Body, Bytes},
    extract::State,
};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout, timeout_at},
};
use troth_model::{Freshness, Hash, Height, Reply, Request, SignedTransaction, Submission, Timestamp};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::usage::{Meter, Usage};
use crate::{Limits, Refusal, Service, Timing, settings::millis};
use lanes::{CHEAP_PAGES, Lanes, cheap_pages};
use openapi::{BINARY, Binary, Busy, Spare};
use threads::Handles;

pub use listener::Listener;
pub use threads::Threads;

/// What `GET /v1/status` says. It is a server's own word, for operators and scripts: nothing proves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Its number in the committee. A mirror has none.
    #[schema(required)]
    pub server: Option<u16>,
    /// Whether it has caught up since it started, and its clock is not known to be wrong.
    pub ready: bool,
    /// How far its clock is ahead of its peers' clocks or of the chain, if by over a second either way. A slow clock's
    /// error is negative.
    #[schema(required)]
    pub clock_error_ms: Option<i64>,
    /// Of its newest header. It has none until it has caught up.
    #[schema(required, value_type = Option<u64>)]
    pub height: Option<Height>,
    /// That header's time, since 1970.
    #[schema(required, value_type = Option<u64>)]
    pub time_ms: Option<Timestamp>,
    /// That header's hash.
    #[schema(required, value_type = Option<String>, pattern = "^[0-9a-f]{64}$")]
    pub header: Option<Hash>,
    /// How many transactions wait for a block.
    pub pending: usize,
    #[serde(flatten)]
    pub usage: Usage,
}

struct Api {
    service: Service,
    meter: Meter,
    lanes: Arc<Lanes>,
    /// Whose turn it is, of the followers, to read the log.
    log_turn: Arc<Mutex<()>>,
    server: Option<u16>,
    floor_wait: Duration,
    receipt_wait: Duration,
}

pub async fn serve(
    listener: Listener,
    threads: Handles,
    service: Service,
    meter: Meter,
    server: Option<u16>,
    timing: Timing,
    limits: Limits,
) {
    let (floor_wait, receipt_wait) = (millis(timing.floor_wait_ms), millis(timing.receipt_wait_ms));
    let (lanes, overload) = (Lanes::new(&threads), service.overload().clone());
    let api = Api { service, meter, lanes, log_turn: Arc::default(), server, floor_wait, receipt_wait };
    let routes = axum::Router::from(routes())
        .fallback(problem::no_such_path)
        .method_not_allowed_fallback(problem::wrong_method)
        .with_state(Arc::new(api));
    connections::serve(listener, threads.desks, routes, overload, limits).await;
}

fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::default()
        .routes(routes!(query, cached::cacheable_query))
        .routes(routes!(submit))
        .routes(routes!(status))
        .routes(routes!(followers::blocks))
        .routes(routes!(followers::time))
        .routes(routes!(openapi::description))
}

/// Answer a query, with proof
#[utoipa::path(
    post,
    path = "/v1/query",
    params(Spare),
    request_body(description = "A `Request`: section 5 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses(
        (status = OK, description = "A `Reply`: section 7 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refusal
    )
)]
async fn query(State(api): State<Arc<Api>>, body: Body) -> Result<Vec<u8>, Refusal> {
    let request = Request::decode(&read(body, Request::BYTES_MAX).await?)?;
    api.dated(request.freshness, api.answer(request)).await
}

/// Take a signed transaction
///
/// Answers the submission's request once the transaction has settled, or after a few seconds in any case.
/// Only a proven receipt in that answer is an outcome. Submitting a transaction again is harmless.
#[utoipa::path(
    post,
    path = "/v1/submit",
    params(Spare),
    request_body(description = "A `Submission`: section 9 of docs/protocol.md", content = Binary, content_type = BINARY),
    responses(
        (status = OK, description = "A `Reply`: section 7 of docs/protocol.md", body = Binary, content_type = BINARY),
        Refusal
    )
)]
async fn submit(State(api): State<Arc<Api>>, body: Body) -> Result<Vec<u8>, Refusal> {
    let Submission { transaction, request } = Submission::decode(&read(body, Submission::BYTES_MAX).await?)?;
    let transaction = SignedTransaction::decode(api.service.network(), &transaction)?;
    let (id, freshness, service) = (transaction.id(), request.freshness, api.service.clone());
    let settled = api.service.settled(id);
    api.lanes.run(CHEAP_PAGES, move || service.offer(transaction.clone())).await?;
    let answer = async {
        timeout(api.receipt_wait, settled).await.unwrap_or(Ok(()))?;
        api.answer(request).await
    };
    api.dated(freshness, answer).await
}

/// Say how this server is doing
#[utoipa::path(get, path = "/v1/status", responses((status = OK, description = "Its own word", body = Status), Busy))]
async fn status(State(api): State<Arc<Api>>) -> Json<Status> {
    let newest = api.service.newest().ok();
    let header = newest.as_ref().map(|newest| &newest.header);
    let clock_error_ms = api.service.clock_error_ms();
    Json(Status {
        server: api.server,
        ready: header.is_some() && clock_error_ms.is_none(),
        clock_error_ms,
        height: header.map(|header| header.height),
        time_ms: header.map(|header| header.time),
        header: header.map(|header| header.hash()),
        pending: api.service.pending(),
        usage: api.meter.read(),
    })
}

impl Api {
    /// Gives `answer` the reading that the phone asked for.
    async fn dated(
        &self,
        freshness: Freshness,
        answer: impl Future<Output = Result<Vec<u8>, Refusal>>,
    ) -> Result<Vec<u8>, Refusal> {
        let (mut reply, reading) = match freshness {
            Freshness::Known => return answer.await,
            Freshness::Nonce(nonce) => {
                let reading = self.service.read_time(nonce);
                (answer.await?, reading.await?)
            }
            Freshness::Strict(nonce) => {
                let height = self.service.newest()?.header.height;
                let reading = self.service.read_time(nonce).await?;
                let passed = timeout(self.receipt_wait, self.service.passed(reading.strict_bound())).await;
                passed.map_err(|_| Refusal::Behind(height))?;
                (answer.await?, reading)
            }
        };
        Reply::add_reading(&mut reply, &reading);
        Ok(reply)
    }

    /// Servers learn of a block at slightly different times, so a phone is often just ahead of an honest one.
    async fn answer(&self, request: Request) -> Result<Vec<u8>, Refusal> {
        let (pages, request) = (cheap_pages(&request.query), Arc::new(request));
        let prove = || {
            let (service, request) = (self.service.clone(), request.clone());
            self.lanes.run(pages, move || service.answer(&request))
        };
        let (mut answer, mut deadline) = (prove().await, None);
        while let Err(Refusal::Behind(height)) = answer {
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + self.floor_wait);
            if timeout_at(deadline, self.service.reached(height.next())).await.is_err() {
                break;
            }
            answer = prove().await;
        }
        answer
    }
}

async fn read(body: Body, bytes_max: usize) -> Result<Bytes, Refusal> {
    // The only other failure is a broken connection, on which no reply will be read.
    axum::body::to_bytes(body, bytes_max).await.map_err(|_| Refusal::TooLarge(bytes_max))
}
