//! A lying peer cannot keep a state sync from finding the height at which to begin.

use crate::{
    harness::{Site, until},
    rejoining::DATA,
};
use axum::{
    Router,
    body::Bytes,
    http::{Method, StatusCode, Uri},
};
use std::{
    collections::BTreeMap,
    fs,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};
use tokio::{net::TcpListener, runtime::Runtime, time::sleep};
use troth_model::{Header, Height, Reply, Request, system::headers};

/// How far back the liar's headers are: 5 s, which a client accepts.
const STALE_BLOCKS: usize = 20;
/// Long enough for the chain to pass the header that the syncing server has seen.
const ANCHOR_DELAY: Duration = Duration::from_millis(600);

/// Stands between the syncing server and its peers. The first peer that it queries is the one that lies.
#[derive(Default)]
struct Adversary {
    liar: OnceLock<usize>,
    /// True proofs that there is no later header yet, by the height of the header that they are under.
    old_proofs: Mutex<BTreeMap<Height, Bytes>>,
}

async fn relay(method: Method, url: String, body: Vec<u8>) -> (StatusCode, Bytes) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let Ok(response) = client.request(method, url).body(body).send().await else {
        return (StatusCode::BAD_GATEWAY, Bytes::new());
    };
    (response.status(), response.bytes().await.unwrap_or_default())
}

impl Adversary {
    async fn collect_proofs(self: Arc<Self>, url: String, request: Request) {
        loop {
            let (_, reply) = relay(Method::POST, format!("{url}/v1/query"), request.encode()).await;
            if let Ok(decoded) = Reply::decode(&reply) {
                self.old_proofs.lock().unwrap().insert(decoded.header.height, reply.clone());
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// The liar offers no anchor, and says of every recent header that it does not exist yet.
    async fn respond(&self, peer: usize, url: &str, method: Method, uri: Uri, body: Bytes) -> (StatusCode, Bytes) {
        if uri.path() == "/v1/anchor" {
            sleep(ANCHOR_DELAY).await;
            if self.liar.get() == Some(&peer) {
                return (StatusCode::NOT_FOUND, Bytes::new());
            }
        } else if let Ok(request) = Request::decode(&body)
            && *self.liar.get_or_init(|| peer) == peer
            && request.query.scans[0].table == headers::TABLE
            && request.query != Header::query(Height(0))
            && request.freshness.nonce().is_none()
            && let Some((_, old)) =
                self.old_proofs.lock().unwrap().range(request.floor..).rev().take(STALE_BLOCKS).last()
        {
            return (StatusCode::OK, old.clone());
        }
        relay(method, format!("{url}{uri}"), body.into()).await
    }
}

#[test]
fn a_peer_that_answers_under_slightly_old_headers_cannot_stop_a_state_sync() {
    let mut site = Site::new();
    site.up(&["--servers", "4"]);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();

    let runtime = Runtime::new().unwrap();
    let adversary = Arc::new(Adversary::default());
    let mut network = site.network();
    let request = Request::new(Height(0), network.founding.catalogue, Header::query(Height(u64::MAX)));
    runtime.spawn(adversary.clone().collect_proofs(network.servers[1].url.clone(), request));
    for (peer, server) in network.servers.iter_mut().enumerate().skip(1) {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = std::mem::replace(&mut server.url, format!("http://{}", listener.local_addr().unwrap()));
        let adversary = adversary.clone();
        let respond = async move |method, uri, body| adversary.respond(peer, &url, method, uri, body).await;
        runtime.spawn(axum::serve(listener, Router::new().fallback(respond)).into_future());
    }
    site.write("net/server-0/network.json", serde_json::to_string(&network).unwrap());

    site.serve_aloud(0);
    until("server 0 has a state", || site.read("said-0").contains("installed the snapshot"));
}
