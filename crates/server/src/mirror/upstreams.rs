//! The servers and mirrors that a mirror follows. It believes none of them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use troth_client::{LightClient, Limits, Servers};
use troth_model::{Header, Height, Network, Timestamp};

use crate::{Error, state_sync};

#[derive(Clone)]
pub struct Upstreams {
    pub servers: Servers,
    /// The one that was first with the latest block, and so is probably near.
    pub quickest: UpstreamSelector,
}

/// One of the upstreams, by its place in the list.
#[derive(Clone)]
pub struct UpstreamSelector(Arc<AtomicUsize>);

impl Upstreams {
    pub fn new(network: &Network) -> Result<Self, Error> {
        let servers = Servers::new(network)?;
        // At random, so that mirrors spread over the voters.
        let quickest = UpstreamSelector::new(rand::random_range(0..servers.urls().len()));
        Ok(Self { servers, quickest })
    }

    pub fn count(&self) -> usize {
        self.servers.urls().len()
    }

    pub fn url(&self, upstream: usize) -> &str {
        self.servers.urls().nth(upstream).unwrap_or_default()
    }

    /// Asks until one of them proves the header at `height`. Also returns the network's time, so that a mirror needs
    /// no clock of its own.
    pub async fn header(&self, height: Height) -> Result<(Header, Timestamp), Error> {
        let light_client = LightClient::new(&self.servers, Limits::default());
        loop {
            match light_client.header(height).await.map(|accepted| (accepted.value.into_inner(), accepted.warrant)) {
                Ok((Some(header), warrant)) => return Ok((header, warrant.header.header().time.after(warrant.age))),
                Ok((None, _)) => {
                    tracing::warn!("this mirror's state is at height {height}, which no upstream has reached")
                }
                Err(troth_client::Error::Fork(fork)) => return Err(Error::Failed(fork.to_string())),
                Err(error) => tracing::warn!("this mirror waits for its upstreams: {error}"),
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    /// Asks until one of them proves a recent header.
    pub async fn newest(&self) -> Result<Header, Error> {
        let (light_client, query) = (LightClient::new(&self.servers, Limits::default()), Header::query(Height(0)));
        Ok(state_sync::ask_until_proven(&light_client, &query).await?.warrant.header.header().clone())
    }
}

impl UpstreamSelector {
    pub fn new(upstream: usize) -> Self {
        Self(Arc::new(upstream.into()))
    }

    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, upstream: usize) {
        self.0.store(upstream, Ordering::Relaxed);
    }
}
