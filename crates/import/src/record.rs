//! An import's [`Progress`], kept in the client's home.

use super::{
    migration::{BatchV1, ProgressV1},
    progress::Progress,
};
use anyhow::{Context, Result, bail};
use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

/// A record is this, then a hash of the rest, and then the progress. Version 1 began with the hash.
const VERSION_2: &[u8] = b"troth import 2\n";
const EXTENSION: &str = "import";

pub enum Stored {
    Nothing,
    V1(ProgressV1),
    V2(Progress),
}

pub struct Record {
    path: PathBuf,
    _lock: File,
}

impl Stored {
    pub fn read(home: &Path, name: &str) -> Result<Self> {
        let path = home.join(name).with_extension(EXTENSION);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::Nothing),
            read => decode(&read.with_context(|| unusable(home))?).with_context(|| {
                format!("{} is damaged; delete it, and the rows already imported will be called bad", path.display())
            }),
        }
    }

    /// Also returns the batches that version 1 left unsettled.
    pub fn into_progress(self) -> (Progress, Vec<BatchV1>) {
        match self {
            Self::Nothing => Default::default(),
            Self::V1(old) => old.upgrade(),
            Self::V2(progress) => (progress.resumed(), Vec::new()),
        }
    }
}

/// Those of all the records in the home, in order.
pub fn names(home: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(home).with_context(|| unusable(home))? {
        let path = entry.with_context(|| unusable(home))?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            names.extend(path.file_stem().and_then(|stem| stem.to_str()).map(String::from));
        }
    }
    names.sort();
    Ok(names)
}

/// No other import can take this name until the file is dropped.
pub fn lock(home: &Path, name: &str) -> Result<File> {
    let lock = lock_file(home, name)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another `troth import` is sending this file; let it finish"),
        locked => locked.map(|()| lock).with_context(|| unusable(home)),
    }
}

/// The same, but if another import has the name, this calls `announce` and waits.
pub fn wait_for_lock(home: &Path, name: &str, announce: impl FnOnce()) -> Result<File> {
    let lock = lock_file(home, name)?;
    if lock.try_lock().is_err() {
        announce();
        lock.lock().with_context(|| unusable(home))?;
    }
    Ok(lock)
}

fn lock_file(home: &Path, name: &str) -> Result<File> {
    File::create(home.join(name).with_extension("lock")).with_context(|| unusable(home))
}

impl Record {
    /// Also returns what an earlier run stored under this name.
    pub fn open(home: &Path, name: &str) -> Result<(Self, Stored)> {
        let path = home.join(name).with_extension(EXTENSION);
        Ok((Self { path, _lock: lock(home, name)? }, Stored::read(home, name)?))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn store(&self, progress: &Progress) -> Result<()> {
        store(&self.path, VERSION_2, progress)
    }
}

/// Writes a file of the home. A crash at any point leaves the old or the new, whole.
pub fn store(path: &Path, version: &[u8], contents: &impl borsh::BorshSerialize) -> Result<()> {
    let home = path.parent().expect("the file is in the home");
    let store = || {
        let (draft, bytes) = (path.with_extension("draft"), borsh::to_vec(contents)?);
        let mut file = File::create(&draft)?;
        file.write_all(&[version, blake3::hash(&bytes).as_bytes(), &bytes].concat())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(home)?.sync_all()
    };
    store().with_context(|| unusable(home))
}

/// Reads what [`store`] has written, if there is such a file.
pub fn load<T: borsh::BorshDeserialize>(path: &Path, version: &[u8]) -> Result<Option<T>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let damaged = || format!("{} is damaged; delete it, and this home forgets what it says", path.display());
    bytes.strip_prefix(version).and_then(decode_hashed).map(Some).with_context(damaged)
}

fn decode(bytes: &[u8]) -> Option<Stored> {
    match bytes.strip_prefix(VERSION_2) {
        Some(bytes) => decode_hashed(bytes).map(Stored::V2),
        None => decode_hashed(bytes).map(Stored::V1),
    }
}

fn decode_hashed<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (hash, bytes) = bytes.split_first_chunk::<32>()?;
    borsh::from_slice(Some(bytes).filter(|bytes| blake3::hash(bytes) == *hash)?).ok()
}

fn unusable(dir: &Path) -> String {
    format!("cannot keep the import's record in {}; mend that, or use another home", dir.display())
}
