//! `troth cluster publish`, and the publisher of a local cluster.

use crate::{Interrupt, files, show};
use anyhow::{Context, Result};
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};
use tokio::{runtime, sync::oneshot};
use troth_model::{Network, ServerAddress};
use troth_server::{Error, Publisher};

/// The notice, in seconds, of a new network that names a publisher. It outlasts several failed checks.
pub const NOTICE_SECONDS: u16 = 300;
/// A local cluster is for trying things out, so its changes of validators take less time.
pub const LOCAL_NOTICE_SECONDS: u16 = 20;
pub const PORT: u16 = 7449;
/// A local cluster is ready after this long even if its publisher is not.
const FIRST_CHECK_WAIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[group(id = "publish")]
pub struct Args {
    /// The network.json to keep up to date, such as the one beside the app. Its folder must be writable
    file: PathBuf,
    /// The secret key of a publisher that the file names. Without it, only pages that fetch the file gain
    #[arg(long, value_name = "FILE", requires = "listen")]
    key: Option<PathBuf>,
    /// Where to take the calls of servers, which pass its word on to clients. By UDP it tells clients there which servers are down
    #[arg(long, value_name = "IP:PORT", requires = "key")]
    listen: Option<SocketAddr>,
    // With this, a publisher starts while some servers are down. It is off because retired keys could then deceive it by
    // blocking the honest addresses. Give it for one start, never in a service. See journal/2027-01-10-publishers.md.
    /// Say that the validators in the file have not been replaced, so that the first check needs only a quorum's answers
    #[arg(long)]
    vouch: bool,
}

pub fn run(Args { file, key, listen, vouch }: &Args, interrupt: &Interrupt) -> Result<()> {
    let key = key.as_deref().map(files::key).transpose()?;
    let publisher = Publisher::open(file, key.zip(*listen), *vouch)?;
    let name = file.display().to_string();
    let mut last_said = String::new();
    let running = Running::start(publisher, move |result| {
        let news = match result {
            Ok(Network { checked: Some(_), .. }) => format!("{name} is up to date, and dated."),
            Ok(_) => {
                format!("{name} is up to date. It has no date, since the network's notice is unset or has run out.")
            }
            Err(error) => format!("Warning: {name} was not updated: {error}"),
        };
        if news != last_said {
            show::note(&news);
            last_said = news;
        }
    })?;
    while !interrupt.happened() {
        anyhow::ensure!(!running.thread.as_ref().is_some_and(JoinHandle::is_finished), "the publisher has stopped");
        thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// A publisher on a thread of its own. Dropping it stops that.
#[derive(Debug)]
pub struct Running {
    stop: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Running {
    /// Starts the publisher of the local cluster in `dir`, if it has one, and waits for its first check. It also dates the
    /// cluster's own `network.json`, which must go on listing the founders.
    pub fn local(dir: &Path) -> Result<Option<Self>> {
        let folder = dir.join("publisher-0");
        if !folder.exists() {
            return Ok(None);
        }
        let (file, key) = (folder.join("network.json"), files::key(&folder.join("key"))?);
        let named = files::network(&file)?.publishers.into_iter().find(|publisher| publisher.key == key.public());
        let listen = named.and_then(|named| ServerAddress { url: named.url }.host_and_port().parse().ok());
        let listen = listen.with_context(|| format!("{} gives its publisher no IP address", file.display()))?;
        let (published, first) = mpsc::sync_channel(1);
        let cluster_file = dir.join("network.json");
        let running = Self::start(Publisher::open(&file, Some((key, listen)), false)?, move |result| {
            if let Ok(network) = result {
                drop(Publisher::copy_date(network, &cluster_file));
                _ = published.try_send(());
            }
        })?;
        _ = first.recv_timeout(FIRST_CHECK_WAIT);
        Ok(Some(running))
    }

    fn start(publisher: Publisher, report: impl FnMut(Result<&Network, Error>) + Send + 'static) -> Result<Self> {
        let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let work = async move {
            tokio::select! {
                Err(error) = publisher.run(report) => show::complain("error", &error.to_string()),
                _ = stopped => {}
            }
        };
        Ok(Self { stop: Some(stop), thread: Some(thread::spawn(move || runtime.block_on(work))) })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

/// The address of a local cluster's publisher, which is its last port for clients. With many servers it has none.
pub fn loopback(first_port: u16, servers: usize) -> Vec<String> {
    let last = super::local::PEER_PORT_OFFSET - 1;
    Vec::from_iter((servers <= last.into()).then(|| format!("127.0.0.1:{}", first_port + last)))
}

/// Reads `HOST[:PORT]`.
pub fn address(text: &str) -> Result<String> {
    let has_port = text.rsplit_once(':').is_some() && !text.ends_with(']');
    Ok(super::addresses(&if has_port { text.into() } else { format!("{text}:{PORT}") })?.http)
}
