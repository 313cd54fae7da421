//! The commands of `troth`. Data goes to stdout; notes, progress and errors go to stderr.

mod backup;
pub mod cluster;
pub mod console;
mod disk;
mod dump;
mod header;
mod job;
mod key;
pub mod lab;
mod mirror;
mod outcome;
mod proposal;
mod proxy;
mod replicate;
mod schema;
mod serve;
mod size;
mod sql;
mod status;
pub mod verify;
mod watch;
mod witness;

#[doc(hidden)]
pub use proposal::fuzzing::show_saved_proposal;
pub use troth_terminal::{Interrupt, files, show};

use clap::{CommandFactory, Parser};
use clap_complete::Shell;
use std::{
    io::{self, Write},
    process::ExitCode,
};
use troth_terminal::{connect, hangup};

/// What a shell reports for a process that SIGPIPE ended.
const BROKEN_PIPE: u8 = 141;

/// A SQL database shared by parties who distrust each other, where the client checks every answer.
#[derive(Parser)]
#[command(name = "troth", version)]
enum Command {
    /// Start 12 servers with sample data, and watch a phone prove an answer and catch liars
    Demo,
    /// Ask and write in SQL, believing only what is proven
    Sql(sql::Args),
    /// Serve a web page in which to explore any ledger, approve proposals and manage keys
    Console(console::Args),
    /// Print each proven change to a query's rows
    Watch(watch::Args),
    /// Write the ledger's proven rows as SQL that PostgreSQL loads
    Dump(dump::Args),
    /// Keep a PostgreSQL database equal to the ledger at a proven height
    Replicate(replicate::Args),
    /// Let psql and PostgreSQL's drivers ask, and pass on only what is proven
    Proxy(proxy::Args),
    /// Find out how a write ended, if that was unknown or its client died
    Outcome(outcome::Args),
    /// Make or show a key to sign writes with
    Key(key::Args),
    /// List, read or sign proposals to change the network
    Proposal(proposal::Args),
    /// Turn the schema that you want into a proposal
    Schema(schema::Args),
    /// Build the indexes and check the constraints that proposals have added
    Job(job::Args),
    /// Send a CSV file or a workbook to a running network. It can be interrupted, and run again
    Import(troth_import::Args),
    /// Fetch and check the header of any block
    Header(header::Args),
    /// Check a saved answer or the evidence of a fork, without asking any server
    Verify(verify::Args),
    /// Show what each server says of itself
    Status(status::Args),
    /// Work out the disks, memory and quotas for expected rows and rates
    Size(size::Args),
    /// Found a network, or run one on this machine
    Cluster(cluster::Args),
    /// Run one server
    Serve(serve::Args),
    /// Back up a running network, check a backup, or restore one
    Backup(backup::Args),
    /// Say that a stopped server's disk was restored, vouch that it was not, or recover from many lost disks
    Disk(disk::Args),
    /// Run a mirror: a server without a vote, which needs nobody's permission
    Mirror(mirror::Args),
    /// Keep the newest certified header, and with it stop validators whose disks have been rolled back
    Witness(witness::Args),
    /// Print the script by which a shell completes these commands
    Completions { shell: Shell },
    /// Offer Openhand's work to a cluster, check the answers and measure the waits
    Bench,
    /// Make one server seem slow or lying, by a proxy in front of it
    Liar,
    /// Harm a cluster under load, and hold what its clients were told to the five promises
    Chaos,
    /// Measure one server's database alone: its load, disk, blocks and replies
    Measure,
    /// Measure the queries that one core answers, beside PostgreSQL on the same rows
    Compare,
}

impl Command {
    /// Servers, and the commands that watch for an [`Interrupt`], are left out. They handle all their signals themselves.
    fn runs_for_long(&self) -> bool {
        use Command::{Backup, Console, Dump, Import, Job, Proxy, Replicate, Watch};
        matches!(self, Backup(_) | Console(_) | Dump(_) | Import(_) | Job(_) | Proxy(_) | Replicate(_) | Watch(_))
    }
}

pub fn main() -> ExitCode {
    if lab::is_wanted() {
        return exit_code(lab::launch());
    }
    let command = Command::parse();
    if command.runs_for_long()
        && let Err(error) = hangup::reload_unless_terminal_closes()
    {
        return exit_code(Err(error.into()));
    }
    exit_code(match command {
        Command::Demo | Command::Bench | Command::Liar | Command::Chaos | Command::Measure | Command::Compare => {
            lab::launch()
        }
        Command::Sql(args) => sql::run(args),
        Command::Console(args) => console::run(args),
        Command::Watch(args) => watch::run(args),
        Command::Dump(args) => dump::run(args),
        Command::Replicate(args) => replicate::run(args),
        Command::Proxy(args) => proxy::run(args),
        Command::Outcome(args) => outcome::run(args),
        Command::Key(args) => key::run(args),
        Command::Proposal(args) => proposal::run(args),
        Command::Schema(args) => schema::run(args),
        Command::Job(args) => job::run(args),
        Command::Header(args) => header::run(args),
        Command::Import(args) => troth_import::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Status(args) => status::run(args),
        Command::Size(args) => size::run(args),
        Command::Cluster(args) => cluster::run(args, None),
        Command::Serve(args) => serve::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Disk(args) => disk::run(args),
        Command::Mirror(args) => mirror::run(args),
        Command::Witness(args) => witness::run(args),
        Command::Completions { shell } => print_completions(shell),
    })
}

fn print_completions(shell: Shell) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "troth", &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}

/// Reports an error on stderr, unless it is only that the reader of stdout has gone.
pub fn exit_code(result: anyhow::Result<ExitCode>) -> ExitCode {
    result.unwrap_or_else(|error| {
        if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            return BROKEN_PIPE.into();
        }
        show::complain("error", &with_causes(&error));
        ExitCode::FAILURE
    })
}

/// Some errors already tell their cause, which is then not told again.
fn with_causes(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |told, cause| if told.contains(&cause) { told } else { format!("{told}: {cause}") })
}
