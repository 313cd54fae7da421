//! `troth witness`.

use crate::{files, serve::Process};
use anyhow::Result;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
pub struct Args {
    /// Where the witness keeps its header. It must not be on a disk that could go back with the validators'
    dir: PathBuf,
    /// The network's network.json: all that this witness takes on trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Its secret key. If the members have listed that, it also tells rebooted validators when they need not wait for absent ones
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    process: Process,
}

pub fn run(Args { dir, network, key, process }: Args) -> Result<ExitCode> {
    let run = || {
        let key = key.as_deref().map(files::key).transpose()?;
        anyhow::Ok(troth_server::run_witness(&dir, &files::network(&network)?, key, process.start()?)?)
    };
    run().inspect_err(|_| crate::serve::limit_last_words())?;
    Ok(ExitCode::SUCCESS)
}
