//! The [`Service`] over HTTP.

mod cached;
mod connections;
pub mod cors;
mod followers;
mod lanes;
mod listener;
mod problem;
mod queue;
mod shares;
mod sources;
mod threads;

use axum::{
    Json, Router,
    body::{Body, Bytes},
    extract::State,
    routing::{get, post},
};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};
use troth_model::{Freshness, Hash, Height, Reply, Request, SignedTransaction, Submission, Timestamp};

use super::usage::{Meter, Usage};
use crate::{Limits, Refusal, Service, Timing, settings::millis};
use lanes::{CHEAP_PAGES, Lanes, cheap_pages};
use threads::Handles;

pub use listener::Listener;
pub use threads::Threads;

/// What `GET /v1/status` says. It is a server's own word, for operators and scripts: nothing proves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Its number in the committee. A mirror has none.
    pub server: Option<u16>,
    /// Whether it has caught up since it started. Until then it has no header to tell of.
    pub ready: bool,
    pub height: Option<Height>,
    pub time_ms: Option<Timestamp>,
    pub header: Option<Hash>,
    /// How many transactions wait for a block.
    pub pending: usize,
    #[serde(flatten)]
    pub usage: Usage,
}

#[derive(Clone)]
struct Api {
    service: Service,
    meter: Meter,
    lanes: Arc<Lanes>,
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
    let routes = Router::new()
        .route("/v1/query", post(query).get(cached::query))
        .route("/v1/submit", post(submit))
        .route("/v1/status", get(status))
        .merge(followers::routes(service.clone(), lanes.clone()))
        .fallback(problem::no_such_path)
        .method_not_allowed_fallback(problem::wrong_method)
        .with_state(Api { service, meter, lanes, server, floor_wait, receipt_wait });
    connections::serve(listener, threads.desks, routes, overload, limits).await;
}

async fn query(State(api): State<Api>, body: Body) -> Result<Vec<u8>, Refusal> {
    let request = Request::decode(&read(body, Request::BYTES_MAX).await?)?;
    api.dated(request.freshness, api.answer(request)).await
}

/// Answers the submission's request once the transaction has settled, or after a while in any case.
async fn submit(State(api): State<Api>, body: Body) -> Result<Vec<u8>, Refusal> {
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

async fn status(State(api): State<Api>) -> Json<Status> {
    let newest = api.service.newest().ok();
    let header = newest.as_ref().map(|newest| &newest.header);
    Json(Status {
        server: api.server,
        ready: header.is_some(),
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
