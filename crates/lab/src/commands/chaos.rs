//! `troth chaos`.

use crate::{
    chaos,
    chaos::{Load, Promise, Storm, Verdict, Waits, record},
    openhand::Keys,
};
use anyhow::{Context, Result};
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;
use troth_cli::{Interrupt, files, show};

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the faults, the liars and the clients' work. Give each machine its own
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Each reads and writes at once
    #[arg(long, value_name = "N", default_value_t = 24)]
    clients: u64,
    #[arg(long, value_name = "N", default_value_t = 12, value_parser = clap::value_parser!(u8).range(4..=16))]
    servers: u8,
    /// Every other one follows only the mirror before it. One is harmed during each fault
    #[arg(long, value_name = "N", default_value_t = 2)]
    mirrors: usize,
    /// A round has each of ten kinds of fault once
    #[arg(long, value_name = "N", default_value_t = 1)]
    rounds: u64,
    /// How long each fault lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 12)]
    hold: u64,
    /// Keep the record in this new file
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Run only the clients, against a network with Openhand's tables that you harm yourself
    #[arg(long, value_name = "FILE", requires_all = ["keys", "record"], conflicts_with_all = ["servers", "mirrors", "rounds", "hold"])]
    network: Option<PathBuf>,
    /// The folder of that network's members' keys
    #[arg(long, value_name = "DIR", requires = "network")]
    keys: Option<PathBuf>,
    /// How long those clients run, unless Ctrl-C ends the run sooner
    #[arg(long, value_name = "N", default_value_t = 60, requires = "network")]
    seconds: u64,
    /// Run only the checker, on all the records of one network. crates/lab/README.md says how to add your faults
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["network", "record"])]
    check: Vec<PathBuf>,
    // This only changes the form of the verdict, so there is no gain to measure. It is off because people read the
    // usual form. Turn it on for a script. No journal entry covers it.
    /// Give the verdict as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let load = Load { seed: args.seed, clients: args.clients };
    let is_kept = if let (Some(network), Some(keys), Some(path)) = (&args.network, &args.keys, &args.record) {
        let (network, keys, time) = (files::network(network)?, Keys::read(keys)?, Duration::from_secs(args.seconds));
        chaos::visit(&network, keys, load, time, &recorder(path)?, &Interrupt::watch()?)?;
        show::note(&format!("Check it with `troth chaos --check {}`, and any other records.", path.display()));
        true
    } else if args.check.is_empty() {
        storm(&args, load)?
    } else {
        judge(&args.check, args.json)?
    };
    Ok(if is_kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn storm(args: &Args, load: Load) -> Result<bool> {
    let (interrupt, dir) = (Interrupt::watch()?, TempDir::with_prefix("troth-")?);
    let path = args.record.clone().unwrap_or(dir.path().join("record.jsonl"));
    let hold = Duration::from_secs(args.hold);
    let storm = Storm { servers: args.servers.into(), mirrors: args.mirrors, rounds: args.rounds, hold };
    let (binary, net) = (troth_cli::lab::troth_binary()?, dir.path().join("net"));
    chaos::storm(&binary, &net, storm, load, &recorder(&path)?, &interrupt, show::note)?;

    let is_kept = judge(&[path], args.json)?;
    if !is_kept {
        show::note(&format!("The evidence is in {}.", dir.keep().display()));
    }
    Ok(is_kept)
}

fn recorder(path: &Path) -> Result<Arc<record::Recorder>> {
    Ok(record::Recorder::create(path).with_context(|| format!("cannot start a record in {}", path.display()))?.into())
}

/// Whether every promise was kept.
fn judge(paths: &[PathBuf], json: bool) -> Result<bool> {
    let mut events = Vec::new();
    for path in paths {
        events.append(&mut record::read(path).with_context(|| format!("cannot read {}", path.display()))?);
    }
    let verdict = chaos::check(&events)?;
    if json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&verdict)?)?;
    } else {
        print(&verdict, &mut io::stdout())?;
    }
    Ok(verdict.broken.is_empty())
}

fn print(verdict: &Verdict, out: &mut impl Write) -> io::Result<()> {
    let seconds = |ms: u64| format!("{:.1}", ms as f64 / 1000.0);
    let waits = |waits: &Waits| {
        format!("{:>7} {:>7} {:>6}", seconds(waits.typical_ms), seconds(waits.longest_ms), waits.failed)
    };
    writeln!(out, "        {:^22}  {:^22}", "reads waited, s", "writes waited, s")?;
    writeln!(out, "lasted  typical longest failed  typical longest failed  fault")?;
    for stall in &verdict.stalls {
        let (lasted, fault) = (seconds(stall.lasted_ms), show::inert(&stall.fault));
        writeln!(out, "{lasted:>6}  {}  {}  {fault}", waits(&stall.reads), waits(&stall.writes))?;
    }
    writeln!(out)?;
    for (what, &count) in &verdict.counts {
        writeln!(out, "{:>10} {what}", show::number(count as u64))?;
    }
    writeln!(out)?;
    for promise in Promise::ALL {
        match verdict.broken.get(&promise) {
            None => writeln!(out, "✓ {promise}")?,
            Some(&times) => writeln!(out, "✗ {promise}: broken {}", show::count(times as u64, "time"))?,
        }
        for (_, how) in verdict.examples.iter().filter(|(broken, _)| *broken == promise) {
            writeln!(out, "    {}", show::inert(how))?;
        }
    }
    Ok(())
}
