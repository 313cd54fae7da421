//! An import's [`Progress`], kept in the client's home.

use super::{migration::ProgressV1, progress::Progress};
use anyhow::{Context, Result, bail};
use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

/// A record is this, then a hash of the rest, and then the progress. Version 1 began with the hash.
const VERSION_2: &[u8] = b"troth import 2\n";

pub enum Stored {
    Nothing,
    V1(ProgressV1),
    V2(Progress),
}

pub struct Record {
    dir: PathBuf,
    path: PathBuf,
    _lock: File,
}

impl Record {
    /// Also returns what an earlier run stored under this name.
    pub fn open(home: &Path, name: &str) -> Result<(Self, Stored)> {
        let (dir, path) = (home.to_path_buf(), home.join(name).with_extension("import"));
        let lock = File::create(path.with_extension("lock")).with_context(|| unusable(&dir))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `troth import` is sending this file; let it finish"),
            locked => locked.with_context(|| unusable(&dir))?,
        }
        let stored = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Stored::Nothing,
            read => decode(&read.with_context(|| unusable(&dir))?).with_context(|| {
                format!("{} is damaged; delete it, and the rows already imported will be called bad", path.display())
            })?,
        };
        Ok((Self { dir, path, _lock: lock }, stored))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A crash at any point leaves the old record or the new one, whole.
    pub fn store(&self, progress: &Progress) -> Result<()> {
        let store = || {
            let (draft, bytes) = (self.path.with_extension("draft"), borsh::to_vec(progress)?);
            let mut file = File::create(&draft)?;
            file.write_all(&[VERSION_2, blake3::hash(&bytes).as_bytes(), &bytes].concat())?;
            file.sync_all()?;
            fs::rename(draft, &self.path)?;
            File::open(&self.dir)?.sync_all()
        };
        store().with_context(|| unusable(&self.dir))
    }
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
