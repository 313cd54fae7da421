//! What a liar does with each request.

use super::{Lie, lies};
use axum::{
    Router,
    body::{Body, Bytes},
    extract::{DefaultBodyLimit, State},
    http::{
        HeaderName, Method, StatusCode, Uri,
        header::{ACCESS_CONTROL_EXPOSE_HEADERS, CONTENT_LENGTH},
    },
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    convert::Infallible,
    future, io,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;
use troth_client::HttpClient;
use troth_model::{Attestation, Catalogue, Request, Submission, wire};
use troth_server::cors;

const QUERY: &str = "/v1/query";
const SUBMIT: &str = "/v1/submit";
const BLOCKS: &str = "/v1/blocks";
const TIME: &str = "/v1/time";

const BUSY: &str = r#"{"status":429,"code":"busy","title":"Busy","detail":"this server is busy; ask another"}"#;
const SLOW_BY: Duration = Duration::from_millis(200);
const TRICKLE_GAP: Duration = Duration::from_millis(100);
/// How many queries a liar keeps stale replies for.
const REPLIES_KEPT: usize = 10_000;

pub struct Proxy {
    pub lie: Mutex<Option<Lie>>,
    from: Instant,
    honest_url: String,
    catalogue: Arc<Catalogue>,
    http: HttpClient,
    first_replies: Mutex<HashMap<Vec<u8>, Bytes>>,
}

/// Refusals pass through as they are.
type Relayed<T = Bytes> = Result<T, (StatusCode, Bytes)>;

impl Proxy {
    pub fn new(
        lie: Lie,
        from: Instant,
        honest_url: &str,
        tls_roots: &[String],
        catalogue: Arc<Catalogue>,
    ) -> io::Result<Self> {
        let http = HttpClient::new(tls_roots).map_err(io::Error::other)?;
        let lie = Mutex::new(Some(lie));
        Ok(Self { lie, from, honest_url: honest_url.into(), catalogue, http, first_replies: Mutex::default() })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new()
            .fallback(async |State(proxy): State<Arc<Self>>, method, uri: Uri, body| {
                cors::readable_by_any_page(proxy.respond(method, &uri, body).await.into_response())
            })
            .layer(DefaultBodyLimit::max(Submission::BYTES_MAX))
            .with_state(self)
    }

    async fn respond(&self, method: Method, uri: &Uri, body: Bytes) -> Relayed<Response> {
        let lie = *self.lie.lock();
        let lie = lie.filter(|_| Instant::now() >= self.from);
        if lie == Some(Lie::Silent) {
            return future::pending().await;
        }
        if method == Method::OPTIONS {
            return Ok(cors::preflight());
        }
        let path = uri.path();
        let target = uri.path_and_query().map_or(path, |target| target.as_str());
        let Some(lie) = lie else {
            // Only the truth comes with a publisher's attestation.
            let (head, reply) = self.fetch(method, target, body).await?.into_parts();
            let attestation = head.headers.get(Attestation::HEADER).map(|value| {
                let name = HeaderName::from_static(Attestation::HEADER);
                [(ACCESS_CONTROL_EXPOSE_HEADERS, name.clone().into()), (name, value.clone())]
            });
            return Ok((attestation, reply).into_response());
        };
        let truth = self.relay(method, target, body.clone());
        // As a cache, it is asked by a GET.
        let in_url = uri.query().and_then(|query| hex::decode(query.strip_prefix("request=")?).ok());
        let (request, transaction) =
            match (path, Request::decode(in_url.as_deref().unwrap_or(&body)), Submission::decode(&body)) {
                (QUERY, Ok(request), _) => (request, None),
                (SUBMIT, _, Ok(submission)) => (submission.request, Some(submission.transaction)),
                (BLOCKS | TIME, ..) => return Self::deliver(lie, truth).await,
                _ => return Ok(truth.await?.into_response()),
            };
        let edited = |edit, truth: Bytes| {
            lies::with_one_row(edit, &request.query, &self.catalogue, &truth).map_or(truth, Bytes::from)
        };
        let reply = match (lie, transaction) {
            (Lie::OmitRow, _) => {
                let truth = truth.await?;
                lies::with_loose_percentile(&request.query, &self.catalogue, &truth)
                    .map_or_else(|| edited(lies::omit, truth), Bytes::from)
            }
            (Lie::AlterRow, _) => edited(lies::alter, truth.await?),
            (Lie::ReplayStale, None) => self.replay(&request).await?,
            (Lie::AnswerAnother, None) => self.ask(&lies::neighbour(request)).await?,
            (Lie::FakeOutcome, Some(transaction)) => {
                let absent = self.ask(&request).await?;
                lies::with_receipt(&transaction, &self.catalogue, &absent).map_or(absent, Bytes::from)
            }
            (Lie::SwallowWrites, Some(_)) => self.ask(&request).await?,
            _ => return Self::deliver(lie, truth).await,
        };
        Ok(reply.into_response())
    }

    /// The lies that need not understand a reply, and so are told to mirrors too.
    async fn deliver(lie: Lie, truth: impl Future<Output = Relayed>) -> Relayed<Response> {
        match lie {
            Lie::Refuse => Err((StatusCode::TOO_MANY_REQUESTS, BUSY.into())),
            Lie::Trickle => Ok(trickle(truth.await?)),
            Lie::Endless => Ok(endless()),
            Lie::Slow => {
                sleep(SLOW_BY).await;
                Ok(truth.await?.into_response())
            }
            _ => Ok(truth.await?.into_response()),
        }
    }

    async fn replay(&self, request: &Request) -> Relayed {
        let query = wire::encode(&request.query);
        let kept = self.first_replies.lock().get(&query).cloned();
        match kept {
            Some(stale) if request.freshness.nonce().is_none() => return Ok(stale),
            Some(stale) => {
                return Ok(lies::with_reading_of(&self.ask(request).await?, &stale).map_or(stale, Bytes::from));
            }
            None => {}
        }
        let reply = self.ask(request).await?;
        let mut kept = self.first_replies.lock();
        if kept.len() < REPLIES_KEPT {
            kept.insert(query, reply.clone());
        }
        Ok(reply)
    }

    async fn ask(&self, request: &Request) -> Relayed {
        self.relay(Method::POST, QUERY, request.encode().into()).await
    }

    async fn relay(&self, method: Method, path: &str, body: Bytes) -> Relayed {
        Ok(self.fetch(method, path, body).await?.into_body())
    }

    async fn fetch(&self, method: Method, path: &str, body: Bytes) -> Relayed<axum::http::Response<Bytes>> {
        let request = axum::http::Request::builder().method(method).uri(format!("{}{path}", self.honest_url));
        let response = self.http.fetch(request.body(body)).await;
        let response = response.map_err(|fault| (StatusCode::BAD_GATEWAY, fault.to_string().into()))?;
        if response.status().is_success() { Ok(response) } else { Err((response.status(), response.into_body())) }
    }
}

fn trickle(reply: Bytes) -> Response {
    let length = [(CONTENT_LENGTH, reply.len())];
    let drops = stream::iter(reply).then(|byte| async move {
        sleep(TRICKLE_GAP).await;
        Ok::<_, Infallible>(vec![byte])
    });
    (length, Body::from_stream(drops)).into_response()
}

/// It names no length, which would give it away at once.
fn endless() -> Response {
    Body::from_stream(stream::repeat(Ok::<_, Infallible>(Bytes::from_static(&[0; 16 << 10])))).into_response()
}
