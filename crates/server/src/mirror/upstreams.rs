//! The servers and mirrors that a mirror follows. It believes none of them.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use troth_client::{LightClient, Limits, Servers};
use troth_model::{Header, Height, Network, Timestamp};

use crate::{Error, membership::roster::Roster, recovery::state_sync};

#[derive(Clone)]
pub struct Upstreams {
    pub servers: Servers,
    /// The one that was first with the latest block, and so is probably near.
    pub quickest: UpstreamSelector,
    /// How many at the start of the list are expected to answer. The rest may be long gone.
    regular: usize,
    /// Whether this server is one of those.
    includes_self: bool,
}

/// One of the upstreams, by its place in the list.
#[derive(Clone)]
pub struct UpstreamSelector(Arc<AtomicUsize>);

impl Upstreams {
    pub fn new(roster: &Roster, network: &Network) -> Result<Self, Error> {
        Ok(Self::of(roster.servers(network)?, network.servers.len()))
    }

    /// For a validator that catches up. The blocks that it lacks may be only with one that has left, or with a mirror.
    pub fn everyone(roster: &Roster) -> Result<Self, Error> {
        Ok(Self { includes_self: true, ..Self::of(roster.everyone()?, roster.trust().committee().0.len()) })
    }

    fn of(servers: Servers, regular: usize) -> Self {
        // At random, so that mirrors spread over the voters.
        let mut random = StdRng::from_seed(servers.environment().random());
        let quickest = UpstreamSelector::new(random.random_range(0..regular.min(servers.urls().len())));
        Self { servers, quickest, regular, includes_self: false }
    }

    /// Whether `holds` is true of most of the others that are expected to answer.
    pub fn are_most(&self, holds: impl Fn(usize) -> bool) -> bool {
        let found = (0..self.regular.min(self.count())).filter(|&upstream| holds(upstream)).count();
        2 * found > self.regular - usize::from(self.includes_self)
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
                Err(_) if light_client.is_left_behind() => return Err(Error::NewRole),
                Err(error) => tracing::warn!("this mirror waits for its upstreams: {error}"),
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    /// Fails if they have proven that a restart has ended `epoch` or a later one.
    pub fn check_for_restart(&self, epoch: u64) -> Result<(), Error> {
        let restart = self.servers.signature_cache().trust().restart_since(epoch);
        restart.map_or(Ok(()), |restart| Err(Error::MirrorLeftBehind(restart)))
    }

    /// Returns once [`Self::check_for_restart`] fails.
    pub async fn finds_restart(&self, epoch: u64) -> Error {
        loop {
            match self.check_for_restart(epoch) {
                Ok(()) => tokio::time::sleep(Duration::from_secs(1)).await,
                Err(failure) => return failure,
            }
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
