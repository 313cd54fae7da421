//! `troth liar`: a slow or lying server for a benchmark on separate machines.

use crate::liar::{Liar, Role};
use anyhow::Result;
use std::{
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};
use tokio::runtime::Runtime;
use troth_cli::{Interrupt, cluster, files};
use troth_server::tls::{Acceptor, Files};

#[derive(clap::Args)]
#[command(
    after_help = "Run it on that server's machine, and give the load a copy of network.json with the liar's port in that server's URL."
)]
pub struct Args {
    #[arg(value_name = "SERVER=KIND", help = cluster::liar_help())]
    role: Role,
    /// The network's file, with the honest server's URL
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    // With this, a liar can stand in for a server that speaks TLS. No figure was measured. It is off because it needs
    // that server's certificate. Give it in a network that was founded with TLS. See
    // journal/2027-01-05-tls-in-the-server.md.
    /// Speak TLS with this certificate, in PEM. Give the server's own
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// That certificate's key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Tell the truth until then, in unix seconds
    #[arg(long, value_name = "TIME", default_value_t = 0)]
    from: u32,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let network = files::network(&args.network)?;
    troth_server::make_room_for_sockets()?;
    let runtime = Runtime::new()?;
    let tls = args.tls_certificate.zip(args.tls_key).map(|(certificate, key)| Files { certificate, key });
    let acceptor = Acceptor::start(Path::new(""), tls.as_ref(), Default::default(), runtime.handle())?;
    let from = Instant::now() + Duration::from_secs(args.from.into()).saturating_sub(UNIX_EPOCH.elapsed()?);
    let _context = runtime.enter();
    let liar = Liar::in_front_of(&network, args.role, from, args.listen, acceptor)?;
    writeln!(io::stdout(), "ready {}", liar.url())?;
    while !interrupt.happened() {
        thread::sleep(Duration::from_millis(100));
    }
    Ok(ExitCode::SUCCESS)
}
