//! The options of every command that acts as a phone.

use crate::files;
use anyhow::{Context, Result};
use std::{env, path::PathBuf, time::Duration};
use troth_client::{LightClient, Limits, Servers};
use troth_model::{Cache, Network, ServerAddress};

#[derive(clap::Args)]
#[group(id = "connect")]
pub struct Args {
    /// The network's network.json: all that this client takes on trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Where this client keeps the newest header that it has seen, and writes whose outcome it has not
    /// [default: ~/.local/state/troth]
    #[arg(long, env = "TROTH_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    /// Ask this server in place of the network's own. May be repeated
    #[arg(long = "server", value_name = "URL")]
    servers: Vec<String>,
    /// How long to try for an answer or a write. A long answer earns more by making progress [default: 20]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    /// Refuse a header that is older than this [default: 10]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    max_age: Option<Duration>,
    // With this, liars that alone are in reach cannot draw an answer out and hand it over old. That gain was not
    // measured. It is off because any bound also refuses an honest long answer on a slow link. Set it when an error is
    // better than old rows. See journal/bugs/2027-01-05-bug-C4-a-liar-held-a-small-answer.md.
    /// Fail a query whose rows are older than this when the last has come. A long answer is otherwise as old as it took
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    max_answer_age: Option<Duration>,
    /// Give up on a server that has sent this many MiB of proof without a row, and on the query after a few [default: 256]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    max_proof: Option<u32>,
    // With this, a crowd shares the replies to any query. It is off because a cache then sees queries that may name a person.
    // Turn it on for queries that anyone may see. See journal/2027-01-10-cached-proofs.md.
    /// Ask a cache first, even for a query that compares columns which network.json does not list as public.
    /// With --server, or if the network lists no cache, the servers' addresses are taken for caches
    #[arg(long)]
    cached: bool,
    /// Ask no cache
    #[arg(long, conflicts_with = "cached")]
    uncached: bool,
}

impl Args {
    pub fn network(&self) -> Result<Network> {
        let mut network = files::network(&self.network)?;
        if !self.servers.is_empty() {
            network.servers = self.servers.iter().map(|url| ServerAddress { url: url.clone() }).collect();
        }
        if self.cached && (network.caches.is_empty() || !self.servers.is_empty()) {
            let cache = |server: &ServerAddress| Cache { url: server.url.clone(), public_columns: Vec::new() };
            network.caches = network.servers.iter().map(cache).collect();
        }
        Ok(network)
    }

    pub fn home(&self) -> Result<PathBuf> {
        self.home.clone().or_else(usual_home).context("there is no home folder to be found; give one with --home")
    }

    /// `usual` has the limits that these options do not set.
    pub fn light_client(&self, usual: Limits) -> Result<LightClient> {
        let (timeout, max_age) = (self.timeout.unwrap_or(usual.timeout), self.max_age.unwrap_or(usual.max_age));
        let max_proof_bytes = self.max_proof.map_or(usual.max_proof_bytes, |mib| u64::from(mib) << 20);
        let limits = Limits {
            timeout,
            max_age,
            max_proof_bytes,
            max_answer_age: self.max_answer_age,
            cache_use: if self.cached || self.uncached { self.cached.into() } else { usual.cache_use },
            learns_addresses: self.servers.is_empty(),
            ..usual
        };
        Ok(LightClient::new(&Servers::new(&self.network()?)?, limits).with_home(&self.home()?)?)
    }
}

pub fn usual_home() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("troth"))
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=1e10).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("write a number of seconds above 0, such as 10 or 0.5")
}
