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

use std::{
    fmt::Display,
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use troth_model::{Network, SecretKey};

use crate::{Error, vote_record};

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

/// Held by the one process that runs a folder's server. The system releases it however that process ends.
pub struct Claim {
    _lock: File,
    pid: PathBuf,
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
