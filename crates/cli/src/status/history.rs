//! Tells which history the servers are in. A restart proves its own. A copy of a network has the same name as the original, so
//! only a header that a client has seen can tell those two apart.

use anyhow::{Context, Result, ensure};
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use tempfile::TempDir;
use troth_client::{Error, Fault, LightClient, Limits, ServerStatus, Servers, SignatureCache, TrustedState};
use troth_model::{Height, History, Network, Restart};

const QUERY_TIME_MAX: Duration = Duration::from_secs(3);

/// The restart that began the servers' history, if one did.
pub async fn last_restart(servers: &Servers, is_halted: bool) -> Option<Restart> {
    let trust = servers.signature_cache().trust();
    // Only a query shows that the file proves epochs of a history that was given up.
    if trust.epoch() > 0
        && !is_halted
        && let Err(Error::Restarted(restart)) = LightClient::new(servers, limits()).header(Height(0)).await
    {
        return Some(restart);
    }
    trust.restart_since(trust.proofs().iter().rposition(|proof| proof.header.is_restart())? as u64)
}

fn limits() -> Limits {
    Limits { timeout: QUERY_TIME_MAX, learns_addresses: false, ..Limits::default() }
}

pub struct Seen {
    home: PathBuf,
    height: Height,
    history: Option<History>,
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
        Ok(Self { home: home.into(), height: state.floor(), history: state.history(), copy })
    }

    /// Fails if a running chain lacks that header. The `statuses` must be from after it was read.
    pub async fn check(self, servers: &Servers, statuses: &[Result<ServerStatus, Fault>]) -> Result<()> {
        // `servers` have followed every restart, and would have the home do the same.
        if let Some(restart) = self.history.and_then(|seen| servers.signature_cache().trust().restart_after(seen.name))
        {
            return Err(Error::Restarted(restart).into());
        }
        let answer = LightClient::new(servers, limits()).with_home(self.copy.path())?.header(Height(0)).await;
        if let Err(restarted @ Error::Restarted(_)) = answer {
            return Err(restarted.into());
        }
        let is_other = statuses.iter().flatten().all(|status| status.height < Some(self.height))
            || matches!(answer, Err(Error::Fork(_)));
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
