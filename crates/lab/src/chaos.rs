//! Real servers under load and faults, and a check of what their clients were told.
//!
//! Clients write down all that they send and get. [`check()`] then holds that [`record`] to the five promises of
//! `docs/guarantees.md`. It shares no code with the servers, and knows only what the documents say.

mod audit;
mod check;
mod client;
mod faults;
pub mod record;
mod relay;
mod site;
mod work;

pub use check::{Promise, Stall, Verdict, Waits, check};

use crate::openhand::{Keys, OpenhandError};
use client::Crowd;
use record::Recorder;
use site::Site;
use std::{
    io,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Runtime;
use troth_cli::{Interrupt, cluster::local::ClusterError};
use troth_client::SetupError;
use troth_model::Network;

/// How long a client waits for one reply.
const TIMEOUT: Duration = Duration::from_secs(30);
/// How long a server may take to answer again, once nothing is wrong.
const RETURN_TIME_MAX: Duration = Duration::from_secs(120);

/// The clients of a run. Give each machine its own seed.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub seed: u64,
    pub clients: u64,
}

/// The faults of a run on this machine.
#[derive(Clone, Copy, Debug)]
pub struct Storm {
    pub servers: usize,
    /// Every other one follows the mirror before it, and the rest follow the servers.
    pub mirrors: usize,
    /// A round has each kind of fault once.
    pub rounds: u64,
    /// How long each lasts.
    pub hold: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum ChaosError {
    #[error(transparent)]
    Openhand(#[from] OpenhandError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Network(#[from] SetupError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line} is not part of a record: {reason}")]
    Record { line: usize, reason: serde_json::Error },
    #[error("the records must all come from one network, and one of them must start by naming it")]
    NotOneNetwork,
    #[error("the plain database failed: {0}")]
    Plain(#[from] rusqlite::Error),
}

/// Founds a network in `dir`, which must be empty, and harms it under load. `binary` is `troth`.
pub fn storm(
    binary: &Path,
    dir: &Path,
    storm: Storm,
    load: Load,
    recorder: &Arc<Recorder>,
    interrupt: &Interrupt,
    mut announce: impl FnMut(&str),
) -> Result<(), ChaosError> {
    let runtime = Runtime::new()?;
    let mut site = Site::start(binary, dir, storm, runtime.handle(), interrupt)?;
    let keys = Keys::read(&dir.join("keys"))?;
    let crowd = runtime.block_on(Crowd::start(&site.network_for_clients(), keys, load, recorder))?;
    for episode in faults::draw(load.seed, storm) {
        announce(&episode.to_string());
        if interrupt.happened() || !episode.play(&mut site, storm.hold, recorder, interrupt)? {
            break;
        }
    }
    runtime.block_on(finish(crowd, site.network(), recorder, interrupt))
}

/// Runs only the clients. The network must have Openhand's tables without the solvency rule, and may hold other rows.
pub fn visit(
    network: &Network,
    keys: Keys,
    load: Load,
    time: Duration,
    recorder: &Arc<Recorder>,
    interrupt: &Interrupt,
) -> Result<(), ChaosError> {
    let runtime = Runtime::new()?;
    let crowd = runtime.block_on(Crowd::start(network, keys, load, recorder))?;
    let began = Instant::now();
    while began.elapsed() < time && !interrupt.happened() {
        thread::sleep(Duration::from_millis(50));
    }
    runtime.block_on(finish(crowd, network, recorder, &Interrupt::default()))
}

async fn finish(
    crowd: Crowd,
    network: &Network,
    recorder: &Arc<Recorder>,
    interrupt: &Interrupt,
) -> Result<(), ChaosError> {
    if interrupt.happened() {
        return Err(OpenhandError::Interrupted.into());
    }
    let sent = crowd.stop().await;
    audit::run(network, &sent, recorder).await?;
    Ok(recorder.flush()?)
}
