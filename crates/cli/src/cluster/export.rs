//! `troth cluster export`.

use crate::files;
use anyhow::Result;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};
use troth_model::{Hash, Network};

#[derive(clap::Args)]
#[group(id = "export")]
pub struct Args {
    /// Any network.json of the network, from someone you trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    // With this, the operators of a halted network get a file from as little as one server. It is off because that server may
    // have missed a change, and the file would then trust retired keys. Turn it on only to bring such a network back.
    // See journal/bugs/2027-01-09-bug-N9-export-wrote-a-retired-committee.md.
    /// Write the newest committee that any server proves, even if nothing shows that it is still in office
    #[arg(long)]
    allow_outdated: bool,
    /// Follow the network into the history that a restart has begun. Take its name only from the network's operators
    #[arg(long, value_name = "NAME")]
    accept_restart: Option<Hash>,
}

pub fn run(args: &Args) -> Result<()> {
    Ok(writeln!(
        io::stdout(),
        "{}",
        serde_json::to_string_pretty(&updated(&args.network, args.allow_outdated, args.accept_restart)?)?
    )?)
}

/// Asks the servers in the file at `path` what has changed since it was written.
pub fn updated(path: &Path, may_be_outdated: bool, accepted: Option<Hash>) -> Result<Network> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(troth_server::updated_network(&files::network(path)?, may_be_outdated, accepted))?)
}
