//! `troth proxy`: a light client that speaks PostgreSQL's protocol.

use crate::{connect, files, show};
use anyhow::{Context, Result};
use clap::{Args as _, FromArgMatches};
use std::{
    io::{self, Write},
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
};
use troth_client::Limits;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// It must be on loopback, since nothing checks an answer after it has left the proxy
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:5433", value_parser = loopback)]
    listen: SocketAddr,
    // A key lets the proxy write. No figure was measured. There is none by default, because every program of this user
    // could then write with it. Give one when a driver must write. See journal/proxy.md.
    /// Sign writes with this key. There is no password: any program that you run can then write through the port
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    // With this, a query sees others' newest writes, where it could otherwise miss those of the last 10 s. It is off
    // because each query then waits over a second, and a reply grows by 228 bytes among 12 servers. Turn it on when a
    // read must reflect a write that another client has just confirmed. See
    // journal/bugs/2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md.
    /// See every write that was confirmed, to anyone, before the query began. It adds over a second to each
    #[arg(long)]
    strict: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (address, serve) = bind(&args)?;
    writeln!(io::stdout(), "ready: psql postgresql://{address}/troth")?;
    serve()
}

/// Runs a proxy on a thread of its own for as long as this process lives, and returns its address.
pub fn start(network: &Path, home: &Path, key: &Path, listen: SocketAddr) -> Result<SocketAddr> {
    let paths = [("--network", network), ("--home", home), ("--key", key)];
    let words = paths.into_iter().flat_map(|(option, path)| [option.as_ref(), path.as_os_str()]);
    let matches = Args::augment_args(clap::Command::new("proxy").no_binary_name(true)).try_get_matches_from(words)?;
    let (address, serve) = bind(&Args { listen, ..Args::from_arg_matches(&matches)? })?;
    thread::spawn(serve);
    Ok(address)
}

/// Returns the address that it listens on, and the function that serves there for ever.
fn bind(args: &Args) -> Result<(SocketAddr, impl FnOnce() -> Result<ExitCode> + use<>)> {
    let light_client = args.connect.light_client(Limits { strict: args.strict, ..Limits::default() })?;
    let key = args.key.as_deref().map(files::key).transpose()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let listener = TcpListener::bind(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    if key.is_some() {
        show::note("Any program that this user runs can write with the key, through this port.");
    }
    Ok((listener.local_addr()?, move || troth_proxy::serve(listener, light_client, key, runtime, show::note)))
}

pub fn loopback(text: &str) -> Result<SocketAddr, String> {
    let mut addresses: Vec<_> =
        text.to_socket_addrs().map_err(|_| "write an address such as 127.0.0.1:5433")?.collect();
    addresses.sort();
    let first = addresses.first().filter(|_| addresses.iter().all(|address| address.ip().is_loopback()));
    first.copied().ok_or_else(|| "the proxy listens only on loopback; run one on each machine that asks".into())
}
