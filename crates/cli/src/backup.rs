//! `troth backup`.

use crate::{files, show};
use anyhow::Result;
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Mutex,
    time::{Duration, Instant},
};
use troth_model::{Datum, ServerAddress};
use troth_server::backup::{self, Contents, Sources};

/// How often progress is told where there is no terminal for a bar.
const NOTE_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Copy the newest state from running validators. Run it again on the same folder to copy only what has changed
    Take {
        /// A new folder, or an earlier backup
        backup: PathBuf,
        /// The network's network.json: all that is taken on trust
        #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
        network: PathBuf,
        /// Ask this validator in place of all the network's servers. May be repeated
        #[arg(long = "server", value_name = "URL")]
        servers: Vec<String>,
        // This saves what a halted network still has. It is off because such a backup can lack confirmed writes. Give it
        // by hand during a halt, and never in a regular job. See journal/bugs/2027-01-09-bug-G7-a-backup-lacked-confirmed-writes.md.
        /// If the chain is halted, copy the highest state on offer. It may lack confirmed writes, and the backup records that
        #[arg(long)]
        allow_stale: bool,
    },
    /// Check every row of a backup against a certified header, without asking any server
    Check {
        /// The backup's folder
        backup: PathBuf,
        /// The network's network.json: all that is taken on trust
        #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
        network: PathBuf,
    },
    /// Make a stopped validator's data from a backup. It then catches up with its peers, and never votes twice
    Restore {
        /// The backup's folder
        backup: PathBuf,
        /// The validator's folder, whose `data` is missing, or has no state and no log
        #[arg(required = true, value_name = "FOLDER")]
        dirs: Vec<PathBuf>,
        // This lets a network go on when nearly all its disks are lost. It is off because it starts a second history, which
        // lacks confirmed writes. Give it only as that last resort. See journal/2027-01-08-copying-segments.md.
        /// Start the whole network again from this backup. Every later write is lost, and clients that saw one stop
        #[arg(long)]
        lose_later_writes: bool,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::Take { backup, network, servers, allow_stale } => take(&backup, &network, servers, allow_stale)?,
        Command::Check { backup, network } => {
            let network = files::network(&network)?;
            let contents = backup::check(&backup, &network, &Progress::new().of("checked"))?;
            print(&backup, &contents, "Every row is proven.")?;
        }
        Command::Restore { backup, dirs, lose_later_writes } => restore(&backup, &dirs, lose_later_writes)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn take(dir: &Path, network: &Path, urls: Vec<String>, allows_stale: bool) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mut network = files::network(network)?;
    let servers = if urls.is_empty() {
        network = runtime.block_on(troth_server::surveyed_network(&network))?;
        network.servers.clone()
    } else {
        urls.into_iter().map(|url| ServerAddress { url }).collect()
    };
    let (contents, bytes) = {
        let (sources, progress) = (Sources { servers, allows_stale }, Progress::new());
        runtime.block_on(backup::take(dir, &network, sources, &progress.of("copied"), &progress.of("checked")))?
    };
    print(dir, &contents, &format!("Fetched {}.", DecimalBytes(bytes)))
}

fn restore(backup: &Path, dirs: &[PathBuf], loses_later_writes: bool) -> Result<()> {
    for dir in dirs {
        let contents = backup::restore(backup, dir, loses_later_writes, &Progress::new().of("restored"))?;
        if !loses_later_writes {
            print(dir, &contents, "It votes again once the network has moved on without it.")?;
            continue;
        }
        print(dir, &contents, "It starts the network again from there.")?;
        let Contents { header, .. } = contents;
        let loss = format!(
            "every write after block {} is lost, even if it was confirmed. Clients and mirrors stop until they are \
             told to follow. No validator may start with later data; see docs/backups.md",
            header.height
        );
        if Some(dir) == dirs.first() {
            show::complain("warning", &loss);
        }
    }
    Ok(())
}

fn print(dir: &Path, Contents { header, rows, may_be_stale }: &Contents, outcome: &str) -> Result<()> {
    if *may_be_stale {
        show::complain("warning", "this backup was taken while no new block came, so it may lack confirmed writes");
    }
    let (height, time, hash) = (header.height, Datum::Time(header.time.int() / 1000), header.hash());
    let rows = HumanCount(*rows);
    Ok(writeln!(
        io::stdout(),
        "{}: height {height}, dated {time}, {rows} rows, header {hash}. {outcome}",
        dir.display()
    )?)
}

/// A bar that is cleared when it is dropped.
struct Progress {
    bar: ProgressBar,
    noted_at: Mutex<Instant>,
}

impl Progress {
    fn new() -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, noted_at: Instant::now().into() }
    }

    fn of(&self, verb: &'static str) -> impl Fn(u64, Option<u64>) + Sync {
        move |done, all| {
            let of_all = all.map_or_else(String::new, |all| format!(" of about {}", HumanCount(all)));
            let message = format!("{verb} {}{of_all} index entries", HumanCount(done));
            let mut noted_at = self.noted_at.lock().expect("no holder panics");
            if self.bar.is_hidden() && noted_at.elapsed() >= NOTE_EVERY {
                *noted_at = Instant::now();
                show::note(&message);
            }
            all.into_iter().for_each(|all| self.bar.set_length(all));
            self.bar.set_position(done);
            self.bar.set_message(message);
        }
    }
}
