//! The liars of `troth cluster up`.
//!
//! Servers keep their own addresses, so `network.json` stays true, and a copy of it leads to the liars.

use crate::liar::{Liars, Role};
use anyhow::{Context, Result, ensure};
use std::{
    fs,
    path::{Path, PathBuf},
    str::FromStr,
    time::Instant,
};
use tokio::runtime::Runtime;
use troth_cli::cluster::local::PEER_PORT_OFFSET;
use troth_model::Network;

/// Dropping it stops the liars, and removes their file.
struct ClusterLiars {
    network_file: PathBuf,
    _liars: Liars,
    _runtime: Runtime,
}

pub fn check_role(text: &str) -> Result<String, <Role as FromStr>::Err> {
    text.parse::<Role>().map(|_| text.into())
}

pub fn start(dir: &Path, network: &Network, roles: &[String]) -> Result<Box<dyn AsRef<Path>>> {
    let roles = roles.iter().map(|role| role.parse()).collect::<Result<Vec<Role>, _>>().map_err(anyhow::Error::msg)?;
    Ok(Box::new(ClusterLiars::start(dir, network, &roles)?))
}

impl ClusterLiars {
    /// The liars take the ports after the last server's.
    fn start(dir: &Path, network: &Network, roles: &[Role]) -> Result<Self> {
        let has_room = network.servers.len() + roles.len() <= PEER_PORT_OFFSET.into();
        ensure!(has_room, "a local cluster has ports for {PEER_PORT_OFFSET} servers and liars in all; ask for fewer");
        let last_port = network.servers.last().and_then(|server| server.url.rsplit(':').next()?.parse::<u16>().ok());

        let runtime = Runtime::new()?;
        let first_port = last_port.and_then(|last| last.checked_add(1));
        let liars = runtime.block_on(Liars::start(network, roles, Instant::now(), first_port))?;
        let network_file = dir.join("liars.json");
        fs::write(&network_file, serde_json::to_vec_pretty(liars.network())?)
            .with_context(|| format!("cannot write {}", network_file.display()))?;
        Ok(Self { network_file, _liars: liars, _runtime: runtime })
    }
}

impl AsRef<Path> for ClusterLiars {
    fn as_ref(&self) -> &Path {
        &self.network_file
    }
}

impl Drop for ClusterLiars {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.network_file);
    }
}

#[test]
fn the_help_lists_every_kind_of_liar() {
    use crate::liar::Lie;
    assert_eq!(troth_cli::cluster::LIAR_KINDS, Lie::ALL.map(Lie::name).join(", "));
}
