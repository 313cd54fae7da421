//! `troth sql`.

mod complete;
mod describe;
mod progress;
mod runner;
mod script;
mod shell;

pub use runner::Runner;

use crate::{
    connect, files,
    show::{self, Format, Report, Style},
    verify::Archive,
};
use anyhow::Result;
use script::{Origin, Script};
use std::{
    io::{self, IsTerminal},
    os::fd::AsFd,
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};
use troth_client::Limits;

#[derive(clap::Args)]
#[command(after_help = Report::EXIT_CODES)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// The key of a member or of its staff, to sign writes with
    #[arg(long, env = "TROTH_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// No block may include a write later than this [default: 5 less than the timeout, and at least 10]
    #[arg(long, value_name = "SECONDS", value_parser = life)]
    expire: Option<Duration>,
    // With this, a query sees others' newest writes, where it could otherwise miss those of the last 10 s. It is off
    // because each query then waits over a second, and a reply grows by 228 bytes among 12 servers. Turn it on when a
    // read must reflect a write that another client has just confirmed. See
    // journal/bugs/2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md.
    /// See every write that was confirmed, to anyone, before the query began. It adds over a second to each
    #[arg(long)]
    strict: bool,
    // With this, a query in a halt gets rows within 3 s, where it would fail. It is off because those rows may lack later
    // writes. Turn it on when dated rows are better than none. See journal/2027-01-10-the-last-known-state.md.
    /// If the chain has halted, answer a query outside a transaction from the last known state, and say so
    #[arg(long, conflicts_with_all = ["strict", "save"])]
    last_known: bool,
    // This saves one or two round trips for each write of a transaction. It is off because a query can then show a state that
    // breaks the schema. Turn it on for a long script that only writes. See
    // journal/2027-01-10-a-constraint-fails-its-own-statement.md.
    /// Check a transaction's constraints only at its COMMIT, so that its writes ask no server before that
    #[arg(long)]
    defer_checks: bool,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Run these statements, until one fails. With neither this nor --file, they are read from stdin, where a failure
    /// does not end the run
    #[arg(short, long, value_name = "SQL", conflicts_with = "file", allow_hyphen_values = true)]
    command: Option<String>,
    /// Run the statements in this file, until one fails
    #[arg(short, long)]
    file: Option<PathBuf>,
    /// The value of $1, then of $2, and so on. It is never read as SQL
    #[arg(long = "param", value_name = "VALUE", allow_hyphen_values = true)]
    parameters: Vec<String>,
    // With this, anyone can check the answer again later, without a server. It is off because all the replies must then
    // be kept, and dating them can take one more request. Neither the gain nor that cost was measured. Turn it on for
    // an answer that will be shown to others. See journal/2027-01-05-evidence-names-its-query-and-date.md.
    /// Keep each answer with its proofs, for `troth verify`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (network, home) = (args.connect.network()?, args.connect.home()?);
    let light_client =
        args.connect.light_client(Limits { life: args.expire, strict: args.strict, ..Limits::default() })?;

    let mut runner = Runner::new(light_client, args.format)?;
    if let Some(key) = &args.key {
        runner.sign_with(files::key(key)?);
    }
    if args.defer_checks {
        runner.defer_checks();
    }
    runner.takes_last_known = args.last_known;
    runner.parameters = args.parameters;
    runner.archive = args.save.map(|path| Archive::new(path, &network));

    let script = match (args.command, args.file) {
        (Some(text), _) => Script::from_text(Origin::Argument, text.as_bytes()),
        (_, Some(path)) => Script::from_file(Origin::File, files::open(&path)?),
        _ if io::stdin().is_terminal() && io::stdout().is_terminal() => return shell::run(runner, &network, &home),
        _ => Script::from_file(Origin::Stdin, io::stdin().as_fd().try_clone_to_owned()?.into()),
    };
    run_script(runner, script)
}

fn run_script(mut runner: Runner, mut script: Script) -> Result<ExitCode> {
    let mut exit_code = 0;
    while let Some((mut report, line)) = runner.run_next(&mut script)? {
        if let (Report::Invalid { reason, .. }, 2..) = (&mut report, line) {
            *reason = format!("in the statement that starts on line {line}: {reason}");
        }
        exit_code = exit_code.max(report.exit_code());
        runner.print(report, Style::default())?;
    }
    if script.has_more() {
        show::note("The statements after the one that failed were not run.");
    }
    if runner.is_in_transaction() {
        show::note("The run ended before COMMIT, so the last transaction was not sent.");
        exit_code = exit_code.max(1);
    }
    Ok(exit_code.into())
}

fn life(text: &str) -> Result<Duration, String> {
    let life = Some(connect::seconds(text)?).filter(|life| *life <= Limits::LIFE_MAX);
    life.ok_or_else(|| format!("the most is {}", Limits::LIFE_MAX.as_secs()))
}
