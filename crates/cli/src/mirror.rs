//! `troth mirror`.

use crate::{files, serve::Process};
use anyhow::Result;
use std::{net::SocketAddr, path::PathBuf, process::ExitCode};
use troth_server::Mirror;

#[derive(clap::Args)]
pub struct Args {
    /// Where the mirror keeps its state. It fetches one, unless DIR/data/state is copied from a stopped server
    dir: PathBuf,
    /// The network's network.json: all that this mirror takes on trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Where phones reach it, such as 0.0.0.0:7400
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Follow this server or mirror in place of the network's voters. May be repeated
    #[arg(long, value_name = "URL")]
    follow: Vec<String>,
    #[command(flatten)]
    process: Process,
}

pub fn run(Args { dir, network, listen, follow, process }: Args) -> Result<ExitCode> {
    let run = || anyhow::Ok(Mirror { network: files::network(&network)?, listen, follow }.run(&dir, process.start()?)?);
    run().inspect_err(|_| crate::serve::limit_last_words())?;
    Ok(ExitCode::SUCCESS)
}
