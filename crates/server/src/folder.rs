//! A server's folder.
//!
//! ```text
//! settings.toml   addresses, timing and limits
//! key             its signing key, which only the owner may read
//! network.json    the network that it belongs to
//! servers.json    the epochs and the addresses that it has learnt of since; it may be deleted
//! retired         the public key of a server that has left the committee, and has deleted `key`
//! tls/            its certificate and that certificate's key, if a private authority issued them
//! pid             its process id, while it runs
//! voted/          the record of its last vote, by which it notices a restore
//! restart         the time of its operator's word, while it calls for a new history
//! executed        the newest block that it has executed, by which a state sync notices a fork
//! witnessed       the newest certified header that a mirror or a witness has seen, with which it vetoes a rollback
//! watched         the newest that a witness with a key got while the chain ran, which shows until when it was watching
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
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};
use troth_model::{Network, SecretKey};

use crate::Error;

pub const SETTINGS: &str = "settings.toml";
pub const KEY: &str = "key";
pub const NETWORK: &str = "network.json";
pub const ROSTER: &str = "servers.json";
pub const RETIRED: &str = "retired";
pub const PID: &str = "pid";
pub const VOTED: &str = "voted";
pub const RESTART: &str = "restart";
pub const LAPSED_RESTART: &str = "restart-lapsed";
pub const EXECUTED: &str = "executed";
pub const WITNESSED: &str = "witnessed";
pub const WITNESSED_EPOCHS: &str = "witnessed-epochs";
pub const WATCHED: &str = "watched";
pub const DATA: &str = "data";
pub const STATE: &str = "data/state";
pub const LOG: &str = "data/log";
pub const DAMAGED_LOG: &str = "data/damaged";
/// A number follows this.
pub const KEPT: &str = "data/kept-";
pub const SNAPSHOT: &str = "data/snapshot";
pub const SHORTCUT: &str = "data/shortcut";
pub const REBUILDING: &str = "rebuilding";

pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), Error> {
    create(path, &(key.to_hex() + "\n"), 0o600)
}

pub fn write_network(dir: &Path, network: &Network) -> Result<(), Error> {
    create(&dir.join(NETWORK), &network_text(network), 0o644)
}

pub fn network_text(network: &Network) -> String {
    serde_json::to_string_pretty(network).expect("a network is plain data") + "\n"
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

/// It goes on after an error, and returns the first. A volume's `lost+found` is root's, and holds nothing of the server's.
pub fn for_each_file(path: &Path, act: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    match fs::metadata(path) {
        Ok(found) if found.is_file() => act(path),
        Ok(found) if found.is_dir() && !path.ends_with("lost+found") => {
            let outcomes = Vec::from_iter(fs::read_dir(path)?.map(|entry| for_each_file(&entry?.path(), act)));
            outcomes.into_iter().collect()
        }
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
        _ => Ok(()),
    }
}

#[test]
fn a_file_that_cannot_be_opened_spares_no_other() {
    let log = tempfile::tempdir().unwrap();
    for folder in ["blocks", "lost+found", "votes"].map(|name| log.path().join(name)) {
        fs::create_dir(&folder).unwrap();
        ["0", "1"].iter().for_each(|name| fs::write(folder.join(name), "").unwrap());
    }
    let mut tried = 0;
    let outcome = for_each_file(log.path(), &mut |_| {
        tried += 1;
        Err(io::ErrorKind::PermissionDenied.into())
    });
    assert_eq!((tried, outcome.is_err()), (4, true));
}

/// A disk that fails is not one that is empty.
pub fn exists(path: &Path) -> Result<bool, Error> {
    match path.try_exists() {
        Err(cause) if cause.kind() == io::ErrorKind::NotADirectory => Ok(false),
        found => found.map_err(cannot("look for", path)),
    }
}

pub fn sync(path: &Path) -> Result<(), Error> {
    fs::File::open(path).and_then(|file| file.sync_all()).map_err(cannot("sync", path))
}
