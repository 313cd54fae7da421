//! A server's folder.
//!
//! ```text
//! settings.toml   addresses, timing and limits
//! key             its signing key, which only the owner may read
//! network.json    the network that it belongs to
//! tls/            its certificate and that certificate's key, if a private authority issued them
//! pid             its process id, while it runs
//! voted/          the record of its last vote, by which it notices a restore
//! executed        the newest block that it has executed, by which a state sync notices a fork
//! data/network-ID an empty file that names the network, as another does in data/log/
//! data/state/     the tries
//! data/log/       the engine's blocks, certificates and votes
//! data/snapshot/  a state that is being fetched from peers
//! data/shortcut/  the same, while replaying remains a choice
//! data/kept-N/    a state and a log that a state sync could not compare with what it fetched, which are never read
//! data/damaged/   the last log that was found damaged, which is never read and may be deleted once writes commit again
//!                 If data/log is a link or a mount point, that is data/log/damaged/
//! rebuilding/     the work of `troth disk rebuild`, while that runs. It is in data/ if that exists
//! ```

use serde::{Deserialize, Serialize};
use std::{
    fmt::Display,
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Write},
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use troth_model::{Catalogue, Network, SecretKey};

use super::{address::Address, tls};
use crate::{Error, vote_record};
use troth_node::{Limits, Timing};

const DYING_TIME_MAX: Duration = Duration::from_secs(3);
pub const SETTINGS: &str = "settings.toml";
pub const KEY: &str = "key";
pub const NETWORK: &str = "network.json";
const PID: &str = "pid";
pub const VOTED: &str = "voted";
pub const EXECUTED: &str = "executed";
pub const DATA: &str = "data";
pub const STATE: &str = "data/state";
pub const LOG: &str = "data/log";
pub const DAMAGED_LOG: &str = "data/damaged";
/// A number follows this.
pub const KEPT: &str = "data/kept-";
pub const SNAPSHOT: &str = "data/snapshot";
pub const SHORTCUT: &str = "data/shortcut";
pub const REBUILDING: &str = "rebuilding";

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub http_listen: SocketAddr,
    pub peer_listen: SocketAddr,
    /// Where each server of the committee is reached, in order, this one included.
    pub peers: Vec<Address>,
    // With this, a rollback that leaves no trace cannot make the server vote twice. Without it, twelve servers bear two
    // such rollbacks beside three liars. It is off because such a server votes only after 2f + 1 voting peers have
    // answered it, so a network of them needs its operators after a power loss on all. Turn it on if the machine can be
    // restored from a snapshot of its whole disk. See journal/bugs/2027-01-05-bug-K3-restored-servers-voted-twice.md.
    /// For a machine whose whole disk may be rolled back unannounced. The server then takes every start for a restore,
    /// unless an operator has just vouched for it.
    #[serde(default)]
    pub every_start_is_a_restore: bool,
    // TLS hides clients' queries from the path, and lets a page that came over HTTPS reach the server. Answers are
    // verified either way. It is off because it needs a certificate, and adds 440 to 510 µs of CPU to a visit. Turn it
    // on wherever clients come over a network that others can read. See journal/2027-01-05-tls-in-the-server.md.
    /// With this, `http_listen` speaks only TLS.
    pub tls: Option<tls::Files>,
    #[serde(default)]
    pub timing: Timing,
    #[serde(default)]
    pub limits: Limits,
}

/// All that a folder holds but its data.
pub struct Folder {
    pub settings: Settings,
    pub key: SecretKey,
    pub network: Network,
}

/// Held by the one process that runs a folder's server. The system releases it however that process ends.
pub struct Claim {
    _lock: File,
    pid: PathBuf,
}

impl Folder {
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let settings: Settings = parse(&dir.join(SETTINGS), |text| toml::from_str(text))?;
        let key = parse(&dir.join(KEY), SecretKey::from_hex)?;
        let network: Network = parse(&dir.join(NETWORK), |text| serde_json::from_str(text))?;

        settings.timing.check().and(settings.limits.check()).map_err(bad_file(&dir.join(SETTINGS)))?;
        if network.id != network.founding.id() {
            return Err(bad_file(&dir.join(NETWORK))("its id is not that of its founding; copy the file afresh"));
        }
        Catalogue::rules_of(&network.catalogue).map_err(bad_file(&dir.join(NETWORK)))?;
        let (peers, servers) = (settings.peers.len(), network.founding.committee.0.len());
        if peers != servers {
            let problem = format!("`peers` has {peers} addresses; give one for each of the {servers} servers");
            return Err(bad_file(&dir.join(SETTINGS))(problem));
        }
        Ok(Self { settings, key, network })
    }

    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let log = dir.join(LOG);
        fs::create_dir_all(&log).map_err(cannot("create", &log))?;
        let settings = toml::to_string_pretty(&self.settings).expect("settings are plain data");
        create(&dir.join(SETTINGS), &settings, 0o644)?;
        write_key(&dir.join(KEY), &self.key)?;
        write_network(dir, &self.network)
    }
}

impl Claim {
    pub fn take(dir: &Path) -> Result<Self, Error> {
        let lock = File::open(dir).map_err(cannot("open", dir))?;
        // A server that was just killed keeps its lock and its ports until the system has freed its memory.
        let began = Instant::now();
        while matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < DYING_TIME_MAX {
            thread::sleep(Duration::from_millis(20));
        }
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::AlreadyRunning(dir.into())),
            Err(TryLockError::Error(cause)) => return Err(cannot("lock", dir)(cause)),
        }
        vote_record::notice_move(dir)?;
        let pid = dir.join(PID);
        fs::write(&pid, format!("{}\n", std::process::id())).map_err(cannot("write", &pid))?;
        Ok(Self { _lock: lock, pid })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // A stale file does no harm: it is the lock that says whether a server is running.
        drop(fs::remove_file(&self.pid));
    }
}

pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), Error> {
    create(path, &(key.to_hex() + "\n"), 0o600)
}

pub fn write_network(dir: &Path, network: &Network) -> Result<(), Error> {
    let text = serde_json::to_string_pretty(network).expect("a network is plain data");
    create(&dir.join(NETWORK), &(text + "\n"), 0o644)
}

pub fn cannot(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::File { action, path: path.into(), cause }
}

pub fn bad_file<P: Display>(path: &Path) -> impl FnOnce(P) -> Error {
    move |problem| Error::BadFile { path: path.into(), problem: problem.to_string() }
}

pub fn parse<T, P: Display>(path: &Path, parse: impl FnOnce(&str) -> Result<T, P>) -> Result<T, Error> {
    parse(&fs::read_to_string(path).map_err(cannot("read", path))?).map_err(bad_file(path))
}

pub fn create(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).map_err(cannot("write", path))
}
