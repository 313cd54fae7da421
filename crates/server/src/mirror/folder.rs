//! A mirror's folder. It holds nothing that cannot be fetched again, unless the chain has forked.
//!
//! ```text
//! settings.toml   `metrics_listen`, `[tls]`, `[timing]` and `[limits]`, as for a server; it need not exist
//! servers.json    the epochs and the addresses that it has learnt of; it may be deleted
//! pid             its process id, while it runs
//! data/state/     the tries, which may be copied from any server or mirror that is stopped
//! data/kept-N/    a state that a state sync could not compare with what it fetched
//! executed        the newest block that it has executed, by which a state sync notices a fork
//! data/snapshot/  a state that is being fetched
//! ```

use serde::Deserialize;
use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use crate::{
    Error,
    folder::{EXECUTED, KEY, PID, ROSTER, SETTINGS, SHORTCUT, SNAPSHOT, STATE, bad_file, cannot, parse},
    recovery::state_sync::ExecutedRecord,
    transport::tls,
};
use troth_node::{Limits, Timing};
use troth_trie::DiskStore;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub metrics_listen: Option<SocketAddr>,
    // TLS hides clients' queries from the path, and lets a page that came over HTTPS reach the server. Answers are
    // verified either way. It is off because it needs a certificate, and adds 440 to 510 µs of CPU to a visit. Turn it
    // on wherever clients come over a network that others can read. See journal/2027-01-05-tls-in-the-server.md.
    pub tls: Option<tls::Files>,
    pub timing: Timing,
    pub limits: Limits,
}

impl Settings {
    /// Makes the folder if there is none.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        // A mirror would take the state on without the log, and the voter would then have to fetch it all again.
        if dir.join(KEY).symlink_metadata().is_ok() {
            return Err(Error::VotersFolder(dir.into()));
        }
        if let Some(path) = foreign_entry(dir) {
            return Err(Error::NotMirrorsFile(path));
        }
        fs::create_dir_all(dir).map_err(cannot("create", dir))?;
        let path = dir.join(SETTINGS);
        let settings: Self = if path.exists() { parse(&path, |text| toml::from_str(text))? } else { Self::default() };
        settings.timing.check().and(settings.limits.check()).map_err(bad_file(&path))?;
        Ok(settings)
    }
}

/// Something that a mirror would replace or delete, and that no mirror has written. A folder with a state is a mirror's own.
fn foreign_entry(dir: &Path) -> Option<PathBuf> {
    let snapshot = dir.join(SNAPSHOT);
    if [dir.join(STATE), snapshot.join("state")].iter().any(|state| state.join(DiskStore::FILE_NAME).exists()) {
        return None;
    }
    // A state sync writes its plan first.
    let has_other_entries = |folder: &PathBuf| {
        let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
        let is_empty = |path: PathBuf| fs::read_dir(path).is_ok_and(|mut inside| inside.next().is_none());
        folder.is_file() || entries.any(|entry| entry.file_name() != "plan" && !is_empty(entry.path()))
    };
    // These outlast a `data` that was moved away. A power cut may have left zeros in them.
    let unless = |name, is_own: fn(&[u8]) -> bool| {
        let is_foreign = |bytes: Vec<u8>| bytes.iter().any(|&byte| byte != 0) && !is_own(&bytes);
        Some(dir.join(name)).filter(|path| fs::read(path).is_ok_and(is_foreign))
    };
    [snapshot, dir.join(SHORTCUT)]
        .into_iter()
        .find(has_other_entries)
        .or_else(|| Some(dir.join(STATE)).filter(|state| state.is_file()))
        .or_else(|| unless(PID, |bytes| bytes.trim_ascii().iter().all(u8::is_ascii_digit)))
        .or_else(|| unless(ROSTER, |bytes| String::from_utf8_lossy(bytes).contains("\"epochs\"")))
        .or_else(|| unless(EXECUTED, ExecutedRecord::is_one))
}
