//! Telling a backup's own files from anyone else's, which are never changed or removed.

use std::{
    fs::{self, DirEntry, File, TryLockError},
    io::{self, ErrorKind, Read},
    path::Path,
};
use troth_client::SignatureCache;
use troth_model::{Height, Network};
use troth_trie::DiskStore;

use super::{BackupError, STATE, STATE_DRAFT, proof::Proof};
use crate::{
    Error,
    folder::{NETWORK, cannot, network_text},
    recovery::state_sync::sync,
};

const NETWORK_DRAFT: &str = ".troth-network.draft";
/// Far more than the largest block with the proofs of all epochs.
const PROOF_BYTES_MAX: usize = 128 << 20;

/// What an entry of a backup's folder is.
#[derive(Clone, Copy, PartialEq)]
enum Entry {
    State,
    /// A whole proof, or what is left of one that was never written.
    Proof(Height),
    /// It begins as a proof does, but cannot be read as one, and so is never removed.
    DamagedProof,
    /// It belongs there, but does not show that the folder is a backup.
    Incidental,
    Foreign,
}

/// Creates the folder if need be, and locks it. A folder with anything else in it is left alone.
pub fn claim(dir: &Path) -> Result<File, Error> {
    fs::create_dir_all(dir).map_err(cannot("create", dir))?;
    sync(&dir.join(".."))?;
    let entries = entries(dir)?;
    let has_proof = entries.iter().any(|entry| matches!(entry, Entry::Proof(_) | Entry::DamagedProof));
    if entries.contains(&Entry::Foreign) || entries.contains(&Entry::State) && !has_proof {
        return Err(BackupError::OtherFolder(dir.into()).into());
    }
    let folder = File::open(dir).map_err(cannot("open", dir))?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(BackupError::InUse(dir.into()).into()),
        Err(TryLockError::Error(cause)) => Err(cannot("lock", dir)(cause)),
    }
}

pub fn remove_other_proofs(dir: &Path, kept: Height) -> Result<(), Error> {
    for entry in entries(dir)? {
        if let Entry::Proof(height) = entry
            && height != kept
        {
            let path = Proof::path(dir, height);
            fs::remove_file(&path).map_err(cannot("remove", &path))?;
        }
    }
    Ok(())
}

/// Writes the backup's `network.json` unless it is sound. A file that is no network's is replaced only if the folder
/// `is_backup` of this network, or if an interrupted write has left it.
pub fn keep_network(dir: &Path, network: &Network, is_backup: bool) -> Result<(), Error> {
    let (path, text, found) = (dir.join(NETWORK), network_text(network), read_network(dir)?);
    let is_torn = || {
        let is_cut = serde_json::from_slice::<Network>(&found).is_err_and(|error| error.is_eof());
        is_cut || found.iter().zip(text.bytes().chain(std::iter::repeat(0))).all(|(&got, own)| got == own || got == 0)
    };
    match sound_network(&found) {
        Some(found) if found.id == network.id => {}
        Some(_) => return Err(BackupError::OtherNetwork.into()),
        None if is_backup || is_torn() => fs::write(&path, &text).map_err(cannot("write", &path))?,
        None => return Err(BackupError::OtherFolder(dir.into()).into()),
    }
    sync(&path)?;
    sync(dir)
}

/// Replaces the sound `network.json` of a whole backup, in one step.
pub fn update_network(dir: &Path, network: &Network) -> Result<(), Error> {
    let (text, draft) = (network_text(network), dir.join(NETWORK_DRAFT));
    if read_network(dir)? == text.as_bytes() {
        return Ok(());
    }
    fs::write(&draft, text).map_err(cannot("write", &draft))?;
    sync(&draft)?;
    fs::rename(&draft, dir.join(NETWORK)).map_err(cannot("rename", &draft))?;
    sync(dir)
}

pub fn check_network(dir: &Path, network: &Network) -> Result<(), Error> {
    match sound_network(&read_network(dir)?) {
        Some(found) if found.id == network.id => Ok(()),
        _ => Err(BackupError::DamagedNetworkFile(dir.join(NETWORK)).into()),
    }
}

/// A missing file reads as an empty one.
fn read_network(dir: &Path) -> Result<Vec<u8>, Error> {
    let path = dir.join(NETWORK);
    match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.map_err(cannot("read", &path)),
    }
}

fn sound_network(bytes: &[u8]) -> Option<Network> {
    serde_json::from_slice(bytes).ok().filter(|network| SignatureCache::new(network).is_ok())
}

fn entries(dir: &Path) -> Result<Vec<Entry>, Error> {
    fs::read_dir(dir).and_then(|entries| entries.map(|entry| classify(&entry?)).collect()).map_err(cannot("read", dir))
}

/// A name alone is not enough, since a saved answer may well be called `proof-2026`.
fn classify(entry: &DirEntry) -> io::Result<Entry> {
    let (name, path) = (entry.file_name(), entry.path());
    Ok(match name.to_str().unwrap_or_default() {
        NETWORK | NETWORK_DRAFT | "lost+found" => Entry::Incidental,
        STATE if path.is_dir() => Entry::State,
        STATE_DRAFT if holds_only_a_store(&path)? => Entry::State,
        name => match Proof::height_in(name) {
            Some(height) if path.is_file() => classify_proof(&path, height)?,
            _ => Entry::Foreign,
        },
    })
}

fn holds_only_a_store(path: &Path) -> io::Result<bool> {
    let names = || fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>();
    Ok(path.is_dir() && names()?.iter().all(|name| name == DiskStore::FILE_NAME))
}

fn classify_proof(path: &Path, height: Height) -> io::Result<Entry> {
    let mut bytes = Vec::new();
    File::open(path)?.take(PROOF_BYTES_MAX as u64).read_to_end(&mut bytes)?;
    let is_unwritten = bytes.len() < PROOF_BYTES_MAX && bytes.iter().all(|&byte| byte == 0);
    Ok(if is_unwritten || Proof::decode(&bytes).is_ok() {
        Entry::Proof(height)
    } else if Proof::is_format(bytes[0]) {
        Entry::DamagedProof
    } else {
        Entry::Foreign
    })
}
