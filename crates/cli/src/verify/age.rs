//! The network's time, for `--max-age`. The network may run ahead of this machine's clock for good, once its servers' clocks
//! have been fast. By that clock alone, a saved answer would then look new for as long.

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use tokio::runtime::Runtime;
use troth_client::{Error, LightClient, Limits, Servers, SignatureCache};
use troth_model::{Network, ServerAddress, Timestamp};

/// How long the other servers have to tell of later epochs, once one has answered. A client's cross-check waits as long.
const CROSS_CHECK_WAIT: Duration = Duration::from_secs(2);

/// A client for each server, since no liar may speak for another.
pub struct Clocks {
    runtime: Runtime,
    servers: Vec<(Servers, LightClient)>,
    faults: usize,
    /// Present if no server has told the time.
    failure: Option<Error>,
}

impl Clocks {
    /// Asks every server for the time.
    pub fn read(network: &Network) -> Result<Self> {
        let faults = SignatureCache::new(network)?.trust().committee().faults();
        let limits = Limits { learns_addresses: false, ..Limits::default() };
        let alone = |server: &ServerAddress| {
            let alone = Servers::new(&Network { servers: vec![server.clone()], ..network.clone() })?;
            let client = LightClient::new(&alone, limits);
            anyhow::Ok((alone, client))
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let servers = network.servers.iter().map(alone).collect::<Result<Vec<_>>>()?;
        let failure = runtime.block_on(async {
            let mut replies = FuturesUnordered::from_iter(servers.iter().map(|(_, client)| client.time()));
            let mut failure = None;
            while let Some(reply) = replies.next().await {
                let Err(error) = reply else {
                    _ = tokio::time::timeout(CROSS_CHECK_WAIT, replies.count()).await;
                    return None;
                };
                failure = Some(error);
            }
            failure
        });
        Ok(Self { runtime, servers, faults, failure })
    }

    /// Teaches `trust` the epochs that the servers have proven, so that it refuses what retired keys have signed since.
    pub fn share_epochs(&self, trust: &SignatureCache) -> Result<()> {
        let proven = self.servers.iter().map(|(alone, _)| alone.signature_cache().trust());
        proven.into_iter().try_for_each(|proven| super::follow(proven.proofs(), trust))
    }

    /// No time reading makes an answer look too new, but a liar's can make it look old. So the answer counts as older than
    /// `most` only once f + 1 servers have said so, or the others have failed.
    pub fn age_of(&self, date: Timestamp, most: Duration) -> Result<Duration> {
        if let Some(error) = &self.failure {
            bail!("its age is unknown, since no server told the network's time: {error}");
        }
        self.runtime.block_on(async {
            let mut replies = FuturesUnordered::from_iter(self.servers.iter().map(|(_, client)| client.age_of(date)));
            let mut ages = Vec::new();
            while ages.len() <= self.faults
                && let Some(reply) = replies.next().await
            {
                match reply {
                    Ok(Some(age)) if age <= most => return Ok(age),
                    reply => ages.extend(reply),
                }
            }
            let least = ages.into_iter().flatten().min();
            least.context("its age is unknown, since most servers have restarted or had their clocks set back after it")
        })
    }
}
