//! A lying server: an HTTP proxy in front of an honest one. The server itself has no switch that makes it lie.
//!
//! Only queries are lied about. Where a lie cannot be told, as when there is no row to omit, the truth goes through.

mod lies;

use axum::{
    Router,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
    http::{Method, StatusCode, Uri},
    routing::post,
};
use parking_lot::Mutex;
use std::{collections::HashMap, io, sync::Arc};
use tokio::{net::TcpListener, task::JoinHandle};
use troth_model::{Catalogue, Request, Submission, wire};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Hides a row of the answer behind its true seal, so that every hash still matches.
    OmitRow,
    /// Changes one bit of a row of the answer.
    AlterRow,
    /// Answers a query once, and ever after repeats that reply: a true proof under an old header.
    ReplayStale,
    /// Gives the true proof for a neighbouring query: fund 8 when asked about fund 7.
    AnswerAnother,
}

impl Lie {
    pub const ALL: [Self; 4] = [Self::OmitRow, Self::AlterRow, Self::ReplayStale, Self::AnswerAnother];
}

/// It listens until it is dropped.
pub struct Liar {
    url: String,
    serving: JoinHandle<io::Result<()>>,
}

struct Proxy {
    lie: Lie,
    honest_url: String,
    catalogue: Arc<Catalogue>,
    http: reqwest::Client,
    first_replies: Mutex<HashMap<Vec<u8>, Bytes>>,
}

/// Refusals pass through as they are.
type Relayed = Result<Bytes, (StatusCode, Bytes)>;

/// How many queries a liar keeps stale replies for.
const REPLIES_KEPT: usize = 10_000;

impl Liar {
    /// Listens on a free port of loopback, in front of the server at `honest_url`.
    pub async fn start(lie: Lie, honest_url: &str, catalogue: Arc<Catalogue>) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        let http = reqwest::Client::builder().no_proxy().build().map_err(io::Error::other)?;
        let proxy = Proxy { lie, honest_url: honest_url.into(), catalogue, http, first_replies: Mutex::default() };
        let routes = Router::new()
            .route(QUERY, post(async |State(proxy): State<Arc<Proxy>>, body| proxy.answer(body).await))
            .fallback(async |State(proxy): State<Arc<Proxy>>, method, uri: Uri, body| {
                proxy.relay(method, uri.path(), body).await
            })
            .layer(DefaultBodyLimit::max(Submission::BYTES_MAX))
            .with_state(Arc::new(proxy));
        Ok(Self { url, serving: tokio::spawn(axum::serve(listener, routes).into_future()) })
    }

    pub fn url(&self) -> &str {
        &self.url
    }
}

impl Drop for Liar {
    fn drop(&mut self) {
        self.serving.abort();
    }
}

const QUERY: &str = "/v1/query";

impl Proxy {
    async fn answer(&self, body: Bytes) -> Relayed {
        let Ok(request) = Request::decode(&body) else { return self.relay(Method::POST, QUERY, body).await };
        match self.lie {
            Lie::OmitRow => self.forge(&request, lies::omit).await,
            Lie::AlterRow => self.forge(&request, lies::alter).await,
            Lie::ReplayStale => self.replay(&request).await,
            Lie::AnswerAnother => self.ask(&lies::neighbour(request)).await,
        }
    }

    async fn forge(&self, request: &Request, edit: lies::Edit) -> Relayed {
        let truth = self.ask(request).await?;
        Ok(lies::with_one_row(edit, &request.query, &self.catalogue, &truth).map_or(truth, Bytes::from))
    }

    async fn replay(&self, request: &Request) -> Relayed {
        let query = wire::encode(&request.query);
        if let Some(stale) = self.first_replies.lock().get(&query) {
            return Ok(stale.clone());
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
        let unreachable = |error: reqwest::Error| (StatusCode::BAD_GATEWAY, error.to_string().into());
        let request = self.http.request(method, format!("{}{path}", self.honest_url)).body(body);
        let response = request.send().await.map_err(unreachable)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(unreachable)?);
        if status.is_success() { Ok(body) } else { Err((status, body)) }
    }
}
