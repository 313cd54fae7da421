//! A network on one machine, with one process for each server. All of this blocks: call it outside any tokio runtime.
//!
//! Each server's stdin is a pipe from this process, and the server stops when the pipe closes. So none is left behind
//! however this process ends, even by SIGKILL.

mod ports;

pub use ports::{PEER_PORT_OFFSET, loopback, loopback_with_mirrors};
pub use troth_server::Ports;

use crate::Interrupt;
use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};
use troth_client::{Servers, SetupError};
use troth_model::{Network, ServerAddress};

const POLL: Duration = Duration::from_millis(50);
/// A restored server whose peers are sound is ready sooner than this.
const ADVICE_WAIT: Duration = Duration::from_secs(10);
/// A server that has not stopped by then is killed, which costs it nothing but a slower start.
const STOP_TIME_MAX: Duration = Duration::from_secs(3);

/// The running servers of a founded network. Dropping it stops them.
#[derive(Debug)]
pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    network: Network,
    /// The folders of the validators that have joined. They are numbered after those that the network lists.
    newcomers: Vec<PathBuf>,
    /// Where each process is reached today.
    addresses: Vec<ServerAddress>,
    processes: Vec<Option<Child>>,
    is_temporary: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("cannot listen on {address}: {reason}; stop whatever uses that port, or choose another")]
    Port { address: String, reason: io::Error },
    #[error("a local cluster has 1 to {PEER_PORT_OFFSET} servers and mirrors, and its first port is from 1 to 65436")]
    Size,
    #[error("cannot use {}: {reason}", .path.display())]
    File { path: PathBuf, reason: io::Error },
    #[error(transparent)]
    Network(#[from] SetupError),
    #[error(transparent)]
    Stopped(#[from] Stopped),
    #[error("interrupted")]
    Interrupted,
}

/// A server that ended without being asked to.
#[derive(Debug, thiserror::Error)]
#[error("server {server} stopped ({status}); {} ends: {last_words}", .log.display())]
pub struct Stopped {
    pub server: usize,
    pub status: ExitStatus,
    pub log: PathBuf,
    pub last_words: String,
}

impl Cluster {
    /// Runs `binary serve` or `binary mirror` on each [`folder`] in `dir`, and on each `server-N` there that has joined
    /// since. Each logs to the file `log` there.
    pub fn start(binary: &Path, dir: &Path) -> Result<Self, ClusterError> {
        let path = dir.join("network.json");
        let read = || Ok(serde_json::from_slice(&fs::read(&path)?)?);
        let network: Network = read().map_err(unusable(&path))?;
        // A server reports its own unreadable settings.
        let advertised = |folder: &Path| Some(ServerAddress { url: troth_server::advertised_url(folder).ok()?? });
        let listed = network.servers.iter().enumerate();
        let mut addresses =
            Vec::from_iter(listed.map(|(n, first)| advertised(&folder(dir, &network, n)).unwrap_or(first.clone())));
        let mut newcomers = Vec::new();
        for folder in later_folders(dir, &network).map_err(unusable(dir))? {
            let Some(address) = advertised(&folder) else { continue };
            addresses.push(address);
            newcomers.push(folder);
        }
        // Otherwise whatever holds a port might be taken for a server that is ready.
        for server in &addresses {
            ports::check_free(server.host_and_port())?;
        }

        let processes = addresses.iter().map(|_| None).collect();
        let mut cluster = Self {
            binary: binary.into(),
            dir: dir.into(),
            network,
            newcomers,
            addresses,
            processes,
            is_temporary: false,
        };
        for server in 0..cluster.processes.len() {
            cluster.restart(server)?;
        }
        Ok(cluster)
    }

    /// Says that the network never runs again, so that dropping it leaves nothing in the machine's memory.
    pub fn temporary(mut self) -> Self {
        self.is_temporary = true;
        self
    }

    /// Returns once every running server says that it has caught up, which needs a quorum to be running.
    pub fn wait_until_ready(&mut self, interrupt: &Interrupt) -> Result<(), ClusterError> {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(unusable(&self.dir))?;
        let servers = Servers::new(&Network { servers: self.addresses.clone(), ..self.network.clone() })?;
        for server in 0..self.processes.len() {
            let mut unadvised_since = Some(Instant::now());
            while self.pid(server).is_some() {
                let status = runtime.block_on(servers.status(server)).ok();
                if status.as_ref().is_some_and(|status| status.ready) {
                    break;
                }
                let folder = self.folder(server).display().to_string();
                if let Some(advice) = status.and_then(|status| status.advice_for(&folder))
                    && unadvised_since.take_if(|since| since.elapsed() > ADVICE_WAIT).is_some()
                {
                    eprintln!("server {server}: {advice}");
                }
                thread::sleep(POLL);
                if interrupt.happened() {
                    return Err(ClusterError::Interrupted);
                }
                if let Some(stopped) = self.next_stopped() {
                    return Err(stopped.into());
                }
            }
        }
        Ok(())
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// `None` once the server is known to have ended.
    pub fn pid(&self, server: usize) -> Option<u32> {
        self.processes[server].as_ref().map(Child::id)
    }

    /// With SIGKILL, as in a crash. The process is gone when this returns.
    pub fn kill(&mut self, server: usize) {
        if let Some(mut process) = self.processes[server].take() {
            // Either fails only if the process is already gone.
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    /// Starts the server from its disk, killing it first if it runs.
    pub fn restart(&mut self, server: usize) -> Result<(), ClusterError> {
        self.kill(server);
        let log = self.folder(server).join("log");
        let log = File::options().create(true).append(true).open(&log).map_err(unusable(&log))?;
        let mut command = Command::new(&self.binary);
        command.args(self.arguments(server)).arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
        self.processes[server] = Some(command.spawn().map_err(unusable(&self.binary))?);
        Ok(())
    }

    /// A server that has ended by itself, or was killed by someone else. Each is reported once.
    pub fn next_stopped(&mut self) -> Option<Stopped> {
        let mut processes = self.processes.iter_mut().enumerate();
        let (server, status) = processes.find_map(|(n, process)| Some((n, process.as_mut()?.try_wait().ok()??)))?;
        self.processes[server] = None;
        let log = self.folder(server).join("log");
        let last_words = fs::read_to_string(&log).unwrap_or_default().lines().last().unwrap_or_default().into();
        Some(Stopped { server, status, log, last_words })
    }

    /// What `troth` is told, to run this server or mirror.
    pub fn arguments(&self, server: usize) -> Vec<OsString> {
        let folder = self.folder(server).into();
        if !(self.network.founding.committee.0.len()..self.network.servers.len()).contains(&server) {
            return vec!["serve".into(), folder];
        }
        let (network, listen) =
            (self.folder(server).join("network.json"), self.network.servers[server].host_and_port());
        vec!["mirror".into(), folder, "--network".into(), network.into(), "--listen".into(), listen.into()]
    }

    pub fn folder(&self, server: usize) -> PathBuf {
        match server.checked_sub(self.network.servers.len()) {
            Some(newcomer) => self.newcomers[newcomer].clone(),
            None => folder(&self.dir, &self.network, server),
        }
    }

    pub fn newcomer_count(&self) -> usize {
        self.newcomers.len()
    }
}

/// The folders `server-N` in `dir` that are no founder's, in order.
fn later_folders(dir: &Path, network: &Network) -> io::Result<Vec<PathBuf>> {
    let mut folders = BTreeMap::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.strip_prefix("server-")?.parse::<usize>().ok());
        folders.extend(number.map(|number| (number, entry.path())));
    }
    Ok(folders.split_off(&network.founding.committee.0.len()).into_values().collect())
}

/// The folder of the server at this place in the list of a network that was founded in `dir`. Mirrors come last.
pub fn folder(dir: &Path, network: &Network, server: usize) -> PathBuf {
    let kind = if server < network.founding.committee.0.len() { "server" } else { "mirror" };
    dir.join(format!("{kind}-{server}"))
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.processes.iter_mut().flatten().for_each(|process| process.stdin = None);
        let asked = Instant::now();
        let is_running = |process: &mut Child| matches!(process.try_wait(), Ok(None));
        while asked.elapsed() < STOP_TIME_MAX && self.processes.iter_mut().flatten().any(is_running) {
            thread::sleep(POLL);
        }
        (0..self.processes.len()).for_each(|server| self.kill(server));
        if self.is_temporary {
            troth_server::erase_from_memory(self.network.id);
        }
    }
}

fn unusable(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |reason| ClusterError::File { path: path.into(), reason }
}
