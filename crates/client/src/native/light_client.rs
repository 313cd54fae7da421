//! A phone with the system's clocks, tokio's sockets and a folder for its home.

use super::{Servers, home::Home, latency_cache::LatencyCache};
use crate::{Call, Client, Delivery, Error, Fault, HintSource, LightClientOn, Limits, Now, Platform, SharedClient};
use std::{
    path::Path,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use tokio::time::Instant;
use troth_model::Checked;

/// One light client. It is cheap to make, and its requests may overlap.
pub type LightClient = LightClientOn<Native>;

#[derive(Debug)]
pub struct Native {
    servers: Servers,
    pub(super) home: Option<Home>,
    latency_cache: Option<LatencyCache>,
    started: Instant,
}

impl LightClient {
    /// A phone that has seen nothing, and keeps what it sees only in memory.
    pub fn new(servers: &Servers, limits: Limits) -> Self {
        let platform = Native { servers: servers.clone(), home: None, latency_cache: None, started: Instant::now() };
        let light_client = Self::on(platform, servers.signature_cache.clone(), servers.urls().len(), limits);
        servers.checked.iter().for_each(|checked| light_client.take_hint(checked));
        light_client
    }

    /// Keeps what it sees in `dir`, and knows what was seen there before.
    /// Each new header then blocks the thread for one small synchronous write.
    pub fn with_home(mut self, dir: &Path) -> Result<Self, Error> {
        let home = Home::open(dir, self.platform.servers.signature_cache.clone())?;
        home.recall(&mut self.client())?;
        let latency_cache = LatencyCache::new(dir, &self.platform.servers);
        self.recall_experience(&latency_cache.read());
        let platform = Arc::get_mut(&mut self.platform).expect("a phone is given its home before it begins a write");
        (platform.home, platform.latency_cache) = (Some(home), Some(latency_cache));
        Ok(self)
    }
}

impl Platform for Native {
    const FETCHES_HINTS: bool = true;

    fn now(&self) -> Now {
        Now { wall: self.servers.environment().wall_time(), steady: self.started.elapsed() }
    }

    fn random(&self) -> [u8; 32] {
        self.servers.environment().random()
    }

    async fn sleep_until(&self, steady: Duration) {
        tokio::time::sleep_until(self.started + steady).await;
    }

    async fn call(&self, call: Call, heard: &AtomicUsize) -> Result<Delivery, Fault> {
        self.servers.call(call, heard).await
    }

    fn can_fetch_hint(&self) -> bool {
        self.servers.can_fetch_hint()
    }

    async fn fetch_hint(&self, source: HintSource) -> Option<Checked> {
        match source {
            HintSource::Datagram => self.servers.ask_for_hint().await,
            HintSource::File => self.servers.fetch_hint().await,
        }
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        match &self.home {
            Some(home) => home.with(client, act).await,
            None => Ok(act(&mut client.lock())),
        }
    }

    fn keep_experience(&self, experience: impl FnOnce() -> Vec<u8>) {
        if let Some(latency_cache) = &self.latency_cache {
            latency_cache.write(&experience());
        }
    }
}
