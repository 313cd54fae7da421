//! Tells a copy of a network from the original. They have the same keys, so only a header that a client has seen can do that.

use anyhow::{Context, Result, ensure};
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use tempfile::TempDir;
use troth_client::{Error, Fault, LightClient, Limits, ServerStatus, Servers, SignatureCache, TrustedState};
use troth_model::{Height, Network};

const QUERY_TIME_MAX: Duration = Duration::from_secs(3);

pub struct Seen {
    home: PathBuf,
    height: Height,
    /// A home that has met a fork refuses both histories, so the query uses a copy.
    copy: TempDir,
}

impl Seen {
    pub fn read(home: &Path, network: &Network) -> Result<Self> {
        let (name, copy) = (format!("{}.seen", network.id), tempfile::tempdir()?);
        let unusable = || format!("{} holds no sound header of this network", home.display());
        let bytes = fs::read(home.join(&name)).with_context(unusable)?;
        let state = TrustedState::decode(&bytes, &SignatureCache::new(network)?).ok().with_context(unusable)?;
        fs::write(copy.path().join(name), bytes)?;
        Ok(Self { home: home.into(), height: state.floor(), copy })
    }

    /// Fails if a running chain lacks that header. The `statuses` must be from after it was read.
    pub async fn check(self, servers: &Servers, statuses: &[Result<ServerStatus, Fault>]) -> Result<()> {
        let limits = Limits { timeout: QUERY_TIME_MAX, learns_addresses: false, ..Limits::default() };
        let is_other = statuses.iter().flatten().all(|status| status.height < Some(self.height))
            || matches!(
                LightClient::new(servers, limits).with_home(self.copy.path())?.header(Height(0)).await,
                Err(Error::Fork(_))
            );
        ensure!(
            !is_other,
            "these servers lack the block {} that the client in {} has seen. They are a copy of the network, or it has \
             started again from a backup",
            self.height,
            self.home.display()
        );
        Ok(())
    }
}
