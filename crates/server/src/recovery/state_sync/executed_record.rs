//! The file `executed`, which names the newest block that a validator or a mirror has executed.
//!
//! A state sync looks for that block in the history that it fetches, and so notices a fork even if neither the state nor the
//! log can be read. The file lies beside `voted`, outside `data`, so that it outlasts damage to those.
//!
//! It is overwritten before a block's header is signed, but no block waits for it to be synced. So after a power cut it may
//! name an older block than the log holds. Such a block can still prove a fork, but cannot rule one out. A fingerprint in the
//! file tells the two cases apart: see [`ExecutedRecord::is_complete`].

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use troth_model::{Hash, Header, Height, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::ownership::LABEL;
use crate::{
    Error,
    folder::{DATA, EXECUTED, LOG, cannot},
};
use troth_node::history::FinalBlock;

const SYNC_EVERY: Duration = Duration::from_secs(5);
const FORMAT_VERSION: u8 = 1;

#[derive(Clone)]
pub struct ExecutedRecord(Arc<Mutex<Record>>);

struct Record {
    dir: PathBuf,
    network: Hash,
    newest: Option<FinalBlock>,
    is_complete: bool,
    /// It is open from the first block that is noted until the record is closed.
    writer: Option<Writer>,
    has_warned: bool,
}

struct Writer {
    file: Arc<File>,
    fingerprints: Fingerprints,
}

/// The file holds this, and then its checksum.
#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    version: u8,
    network: Hash,
    newest: Option<FinalBlock>,
    /// One of the [`Fingerprints`], if the record was complete when it was written.
    fingerprint: Option<u64>,
}

/// Each changes if `data` or its log is replaced, since the record then says nothing of what they hold.
struct Fingerprints {
    /// For a record that was synced after the last block.
    closed: u64,
    /// For one that may be only in the system's cache. This also changes when that cache is lost.
    open: Option<u64>,
}

impl ExecutedRecord {
    /// A file that is missing, damaged or another network's gives a record that names no block and is not complete.
    pub fn read(dir: &Path, network: Hash) -> Result<Self, Error> {
        let path = dir.join(EXECUTED);
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(cannot("read", &path))?,
        };
        let contents = Contents::decode(&bytes).filter(|contents| contents.network == network);
        let newest = contents.as_ref().and_then(|contents| contents.newest);
        let Fingerprints { closed, open } = Fingerprints::of(dir, network);
        let written = contents.and_then(|contents| contents.fingerprint);
        let is_complete = written.is_some_and(|written| written == closed || Some(written) == open);
        let record = Record { dir: dir.into(), network, newest, is_complete, writer: None, has_warned: false };
        Ok(Self(Arc::new(record.into())))
    }

    /// Whether `bytes` are a record, of whichever network.
    pub fn is_one(bytes: &[u8]) -> bool {
        Contents::decode(bytes).is_some()
    }

    pub fn newest(&self) -> Option<FinalBlock> {
        self.0.lock().newest
    }

    /// Whether it is certain that no block after [`Self::newest`] has been executed from this folder's data.
    pub fn is_complete(&self) -> bool {
        self.0.lock().is_complete
    }

    /// Notes the header of the state that the server starts from, and then of each block that it executes.
    /// An earlier process may have executed the blocks up to `replay_end`.
    pub fn note(&self, header: &Header, replay_end: Height) {
        let mut record = self.0.lock();
        let block = FinalBlock::of(header);
        match record.newest {
            Some(old) if old.conflicts_with(header) => {
                warn_of_lost_history(old);
                record.newest = block;
            }
            Some(old) if old.height > header.height => {}
            _ => record.newest = block,
        }
        record.is_complete = record.newest.map_or(Height(0), |newest| newest.height) >= replay_end;
        let written = record.write_open();
        record.discard_file_unless(written);
    }

    /// For a server whose data is gone, so that the record protects nothing.
    pub fn forget(&self) -> Result<(), Error> {
        let mut record = self.0.lock();
        record.newest = None;
        record.is_complete = false;
        record.writer = None;
        super::remove(&record.dir.join(EXECUTED))?;
        super::sync(&record.dir)
    }

    /// Bounds how many blocks a power cut can take from the record. No block waits for these syncs.
    pub async fn sync_periodically(self) {
        loop {
            tokio::time::sleep(SYNC_EVERY).await;
            let Some(file) = self.0.lock().writer.as_ref().map(|writer| writer.file.clone()) else { continue };
            if let Ok(synced) = crate::host::blocking::spawn(move || Ok(file.sync_data())).await {
                self.0.lock().discard_file_unless(synced);
            }
        }
    }

    /// Makes the record durable, so that it is still complete after a reboot.
    pub fn close(&self) {
        let mut record = self.0.lock();
        if let Some(Writer { file, fingerprints }) = record.writer.take() {
            let written = record.write(&file, Some(fingerprints.closed)).and_then(|()| file.sync_data());
            record.discard_file_unless(written);
        }
    }
}

/// For a fork at which the server need not stop, since its data no longer reaches the block `lost`.
pub fn warn_of_lost_history(lost: FinalBlock) {
    tracing::warn!(
        "this server is joining another history. It once executed the final block {} at height {}, which that history lacks. \
         Keep any earlier `data` of this server, since that may hold the last copy of confirmed writes",
        lost.hash,
        lost.height
    );
}

impl Record {
    fn write_open(&mut self) -> io::Result<()> {
        if let Some(Writer { file, fingerprints }) = &self.writer {
            return self.write(file, fingerprints.open);
        }
        let file = File::options().write(true).create(true).truncate(false).open(self.dir.join(EXECUTED))?;
        let fingerprints = Fingerprints::of(&self.dir, self.network);
        // A power cut must not bring back the closed record of the last run.
        self.write(&file, fingerprints.open)?;
        file.sync_data()?;
        File::open(&self.dir)?.sync_all()?;
        self.writer = Some(Writer { file: file.into(), fingerprints });
        Ok(())
    }

    fn write(&self, file: &File, fingerprint: Option<u64>) -> io::Result<()> {
        let fingerprint = fingerprint.filter(|_| self.is_complete);
        let contents = Contents { version: FORMAT_VERSION, network: self.network, newest: self.newest, fingerprint };
        file.write_all_at(&wire::encode(&(&contents, contents.checksum())), 0)
    }

    /// A file that has missed a block must not pass for complete. The server can run without one, and the next block tries again.
    fn discard_file_unless(&mut self, written: io::Result<()>) {
        let Err(cause) = written else { return };
        let path = self.dir.join(EXECUTED);
        self.writer = None;
        drop(fs::remove_file(&path));
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("{}", cannot("write", &path)(cause));
        }
    }
}

impl Contents {
    /// A longer record that was overwritten may have left bytes at the end.
    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (contents, checksum) = <(Self, u64)>::deserialize(&mut bytes).ok()?;
        (contents.version == FORMAT_VERSION && checksum == contents.checksum()).then_some(contents)
    }

    fn checksum(&self) -> u64 {
        xxh3_64(&wire::encode(self))
    }
}

impl Fingerprints {
    fn of(dir: &Path, network: Hash) -> Self {
        // The files that name the network are created once, and no copy has their inode numbers and birth times.
        let labels = [DATA, LOG].map(|folder| {
            let label = fs::metadata(dir.join(folder).join(format!("{LABEL}{network}"))).ok()?;
            let birth = label.created().or_else(|_| label.modified()).ok()?;
            Some((label.ino(), birth.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos()))
        });
        Self {
            closed: xxh3_64(&wire::encode(&labels)),
            open: cache_identity(dir).map(|cache| xxh3_64(&wire::encode(&(labels, cache)))),
        }
    }
}

/// Names this boot of the machine, and this mounting of the volume of `dir`.
#[cfg(target_os = "linux")]
fn cache_identity(dir: &Path) -> Option<(String, u64)> {
    Some((fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?, unique_mount_id(dir, MNT_ID_UNIQUE)?))
}

#[cfg(target_os = "linux")]
const MNT_ID_UNIQUE: rustix::fs::StatxFlags = rustix::fs::StatxFlags::from_bits_retain(0x4000);

/// Linux before 6.8 ignores [`MNT_ID_UNIQUE`], and gives an id that the volume may get again when it is next mounted.
#[cfg(target_os = "linux")]
fn unique_mount_id(dir: &Path, asked: rustix::fs::StatxFlags) -> Option<u64> {
    let found = rustix::fs::statx(rustix::fs::CWD, dir, rustix::fs::AtFlags::empty(), asked).ok()?;
    (found.stx_mask & MNT_ID_UNIQUE.bits() != 0).then_some(found.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
fn cache_identity(_: &Path) -> Option<(String, u64)> {
    Some((String::new(), sysinfo::System::boot_time()))
}

#[cfg(test)]
mod tests;
