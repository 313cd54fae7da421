//! Stands for the app's host, from which each browser gets a publisher's `network.json` with the page.

use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{runtime::Runtime, time::timeout};
use troth_client::{HttpClient, LightClient};
use troth_model::{Checked, Network, Publisher};

const FETCH_EVERY: Duration = Duration::from_secs(1);

/// What the newest file says of the servers.
#[derive(Clone, Default)]
pub struct Hints(Arc<Mutex<Option<Checked>>>);

/// A benchmark has no web host, so the publisher's own port serves its file.
pub fn let_stand_for_host(publisher: &mut Publisher) {
    publisher.file_url.get_or_insert_with(|| [&publisher.url, Publisher::FILE_PATH].concat());
}

impl Hints {
    /// Fetches the file of the network's first publisher for as long as the runtime lasts.
    pub fn follow(network: &Network, runtime: &Runtime) -> Self {
        let hints = Self::default();
        if let Some(url) = network.publishers.first().and_then(|publisher| publisher.file_url.clone())
            && let Ok(http) = HttpClient::new(&network.tls_roots)
        {
            let newest = hints.0.clone();
            runtime.spawn(async move {
                loop {
                    let fetch = http.fetch(axum::http::Request::get(&url).body(Vec::new().into()));
                    if let Ok(Ok(reply)) = timeout(FETCH_EVERY, fetch).await
                        && let Ok(Network { checked, .. }) = serde_json::from_slice(reply.body())
                    {
                        *newest.lock() = checked;
                    }
                    tokio::time::sleep(FETCH_EVERY).await;
                }
            });
        }
        hints
    }

    pub fn give_to(&self, browser: &LightClient) {
        self.0.lock().iter().for_each(|checked| browser.take_hint(checked));
    }
}
