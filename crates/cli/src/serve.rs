//! `troth serve`.

mod messages;

use anyhow::Result;
use messages::Messages;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::raise,
};
use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    process::{self, ExitCode},
    sync::Mutex,
    thread,
    time::Duration,
};
use tokio::sync::oneshot;
use tracing_subscriber::EnvFilter;
use troth_terminal::hangup;

/// These log a failed disk, or the stop that follows it, in their own words. The server's last error says it better.
const ECHOES: &str = "commonware_runtime::utils::handle=off,\
    commonware_broadcast::buffered::engine=off,commonware_resolver::p2p::engine=off";
const LAST_WORDS_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The server's folder, such as DIR/server-0
    dir: PathBuf,
    #[command(flatten)]
    process: Process,
}

/// The options that a server, a mirror and a witness share.
#[derive(clap::Args)]
pub struct Process {
    /// What to log to stderr
    #[arg(long, env = "TROTH_LOG", value_name = "FILTER", default_value = "warn,troth=info")]
    log: String,
    // With this, no server outlives a parent that was killed. No figure was measured. It is off because a service's
    // stdin is usually closed from the start. Turn it on from a program that holds a pipe to it, as `troth cluster up`
    // and the tests do. No journal entry covers it.
    /// Also stop when stdin closes, and so when the process that started this one ends
    #[arg(long)]
    tethered: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    troth_server::run(&args.dir, args.process.start()?).inspect_err(|_| limit_last_words())?;
    Ok(ExitCode::SUCCESS)
}

/// Ends a server that has failed even if nobody reads its last error, so that its supervisor can start it again.
pub fn limit_last_words() {
    thread::spawn(|| {
        thread::sleep(LAST_WORDS_MAX);
        process::exit(1)
    });
}

impl Process {
    /// Starts the log, and returns what says when to stop.
    pub fn start(self) -> Result<impl Future<Output = ()>> {
        let filter = EnvFilter::try_new(format!("{ECHOES},{}", self.log))?;
        // It would report a failed write with `eprintln!`, which panics when stderr is what has failed.
        let log = tracing_subscriber::fmt().with_env_filter(filter).log_internal_errors(false);
        log.with_writer(Mutex::new(Messages::start())).with_ansi(io::stderr().is_terminal()).init();
        let stop = stop_signal()?;
        hangup::reload_and(|| {
            tracing::info!("got SIGHUP, and will read its TLS certificate and roots again within a second")
        })?;
        if self.tethered {
            thread::spawn(|| {
                // An error also means that the other end is gone.
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                raise(SIGTERM)
            });
        }
        Ok(stop)
    }
}

fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut signals, (tell, told)) = (Signals::new([SIGINT, SIGTERM])?, oneshot::channel());
    thread::spawn(move || tell.send(signals.forever().next()));
    Ok(async { drop(told.await) })
}
