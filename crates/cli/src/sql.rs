//! `troth sql`.

mod complete;
mod describe;
mod runner;
mod script;
mod shell;

use crate::{
    files,
    show::{Format, Report},
    verify::Archive,
};
use anyhow::{Context, Result};
use runner::Runner;
use std::{
    env,
    io::{self, BufReader, IsTerminal},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};
use troth_client::{Limits, Phone, Servers};
use troth_model::ServerAddress;

#[derive(clap::Args)]
#[command(after_help = Report::EXIT_CODES)]
pub struct Args {
    /// The network's network.json: all that this client takes on trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Where this client keeps the newest header that it has seen [default: ~/.local/state/troth]
    #[arg(long, env = "TROTH_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    /// A member's key, to sign writes with
    #[arg(long, env = "TROTH_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Ask this server in place of the network's own. May be repeated
    #[arg(long = "server", value_name = "URL")]
    servers: Vec<String>,
    /// How long to try for each answer, or each page of a long one [default: 20]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    /// Refuse a header that is older than this [default: 10]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    max_age: Option<Duration>,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Run these statements. With neither this nor --file, they are read from stdin
    #[arg(short, long, value_name = "SQL", conflicts_with = "file", allow_hyphen_values = true)]
    command: Option<String>,
    /// Run the statements in this file
    #[arg(short, long)]
    file: Option<PathBuf>,
    /// The value of $1, then of $2, and so on. It is never read as SQL
    #[arg(long = "param", value_name = "VALUE", allow_hyphen_values = true)]
    parameters: Vec<String>,
    /// Keep each answer with its proofs, for `troth verify`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut network = files::network(&args.network)?;
    if !args.servers.is_empty() {
        network.servers = args.servers.into_iter().map(|url| ServerAddress { url }).collect();
    }
    let usual = Limits::default();
    let (timeout, max_age) = (args.timeout.unwrap_or(usual.timeout), args.max_age.unwrap_or(usual.max_age));
    let home = args.home.or_else(usual_home).context("there is no home folder to be found; give one with --home")?;
    let phone = Phone::new(&Servers::new(&network)?, Limits { timeout, max_age, ..usual }).with_home(&home)?;

    let mut runner = Runner::new(phone, args.format)?;
    runner.key = args.key.as_deref().map(files::key).transpose()?;
    runner.parameters = args.parameters;
    runner.archive = args.save.map(|path| Archive::new(path, &network));

    match (args.command, args.file) {
        (Some(text), _) => script::run(runner, text.as_bytes()),
        (_, Some(path)) => script::run(runner, BufReader::new(files::open(&path)?)),
        _ if io::stdin().is_terminal() && io::stdout().is_terminal() => shell::run(runner, &network, &home),
        _ => script::run(runner, io::stdin().lock()),
    }
}

fn usual_home() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("troth"))
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..=1e10).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("write a number of seconds above 0, such as 10 or 0.5")
}
