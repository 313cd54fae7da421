//! The liars of `troth cluster up`.
//!
//! Servers keep their own addresses, so `network.json` stays true, and a copy of it leads to the liars.

use crate::liar::{Liars, Lie, Role};
use anyhow::{Context, Result, ensure};
use std::{
    fs,
    path::{Path, PathBuf},
    time::Instant,
};
use tokio::runtime::Runtime;
use troth_cli::cluster::local::PEER_PORT_OFFSET;
use troth_model::Network;

/// Dropping it stops the liars, and removes their file.
pub struct Troupe {
    network_file: PathBuf,
    _liars: Liars,
    _runtime: Runtime,
}

pub fn help() -> String {
    format!("Put a liar in front of a server, as in 3=silent. The kinds are {}", Lie::ALL.map(Lie::name).join(", "))
}

impl Troupe {
    /// The liars take the ports after the last server's.
    pub fn start(dir: &Path, network: &Network, roles: &[Role]) -> Result<Self> {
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

    pub fn network_file(&self) -> &Path {
        &self.network_file
    }
}

impl Drop for Troupe {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.network_file);
    }
}
