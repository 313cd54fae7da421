//! `troth proxy`: a phone that speaks PostgreSQL's protocol. `docs/proxy.md` says what a client may expect.
//!
//! Each client has a thread. Its `connection` turns messages into calls on a `session`, which sorts each statement:
//! - one on the ledger's tables is read by `troth_sql`, and proven through `ledger` as part of a `transaction`;
//! - `control` statements, such as BEGIN and SET, change only the session;
//! - a query on PostgreSQL's own catalogues, or on no table, is answered by `local`, which can see no row of the ledger.

mod connection;
mod control;
mod ledger;
mod lists;
mod local;
mod memory;
mod opening;
mod peer;
mod prepared;
mod problem;
mod session;
mod settings;
mod spool;
mod sqlstate;
mod transaction;
mod types;
mod wire;

use crate::{connect, files, show};
use anyhow::{Context, Result};
use std::{
    io::{self, Write},
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    path::PathBuf,
    process::ExitCode,
    sync::Arc,
    thread,
    time::Duration,
};
use tokio::runtime::Runtime;
use troth_client::{LightClient, Limits};
use troth_model::SecretKey;

/// `local` walks a query by recursion, and this is ample for the longest that it takes.
const STACK_BYTES: usize = 32 << 20;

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
    // journal/2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md.
    /// See every write that was confirmed, to anyone, before the query began. It adds over a second to each
    #[arg(long)]
    strict: bool,
}

/// What all connections share. They are one phone, so none is shown an older state than another has seen.
struct Proxy {
    light_client: LightClient,
    key: Option<SecretKey>,
    runtime: Runtime,
    clients: opening::Clients,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let light_client = args.connect.light_client(Limits { strict: args.strict, ..Limits::default() })?;
    let key = args.key.as_deref().map(files::key).transpose()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let listener = TcpListener::bind(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    if key.is_some() {
        let whose = if peer::IS_KNOWN { "that this user runs" } else { "of any user of this machine" };
        show::note(&format!("Any program {whose} can write with the key, through this port."));
    }
    writeln!(io::stdout(), "ready: psql postgresql://{}/troth", listener.local_addr()?)?;

    let proxy = Arc::new(Proxy { light_client, key, runtime, clients: Default::default() });
    loop {
        let served = listener.accept().and_then(|(socket, _)| {
            // Each thread holds one count, also while its client has said nothing.
            if Arc::strong_count(&proxy) > 2 * opening::CLIENTS_MAX {
                return Err(io::Error::other("too many are open"));
            }
            let proxy = proxy.clone();
            thread::Builder::new().stack_size(STACK_BYTES).spawn(move || connection::serve(socket, &proxy))
        });
        if let Err(error) = served {
            show::note(&format!("A connection was turned away: {error}"));
            thread::sleep(Duration::from_millis(20));
        }
    }
}

fn loopback(text: &str) -> Result<SocketAddr, String> {
    let mut addresses: Vec<_> =
        text.to_socket_addrs().map_err(|_| "write an address such as 127.0.0.1:5433")?.collect();
    addresses.sort();
    let first = addresses.first().filter(|_| addresses.iter().all(|address| address.ip().is_loopback()));
    first.copied().ok_or_else(|| "the proxy listens only on loopback; run one on each machine that asks".into())
}
