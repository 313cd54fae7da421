//! `troth cluster export`.

use crate::files;
use anyhow::Result;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};
use troth_model::Network;

#[derive(clap::Args)]
#[group(id = "export")]
pub struct Args {
    /// Any network.json of the network, from someone you trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&updated(&args.network)?)?)?)
}

/// Asks the servers in the file at `path` what has changed since it was written.
pub fn updated(path: &Path) -> Result<Network> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(troth_server::updated_network(&files::network(path)?))?)
}
