//! The place of a `BATCH`, kept in the home so that a run which was killed writes no row twice when it is run again.
//!
//! Each run has a file of JSON lines, which it locks. The first line says which write it is. Each later one names a transaction
//! and its range, and is on disk before that transaction is sent. So the outcome of the last one tells where to go on.

use super::LightClient;
use crate::{Error, Outcome};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};
use troth_model::{Ending, TransactionId};
use troth_sql::Batches;
use troth_verify::AnswerError;

/// It outlives its process, unless it is [removed](Self::remove).
#[derive(Debug)]
pub struct BatchRecord {
    file: File,
    path: PathBuf,
    next: Entry,
}

/// Where an earlier run of the same `BATCH` has left off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resumption {
    /// There was none, or it wrote nothing.
    Afresh,
    Halfway,
    /// This was its last transaction.
    Finished(TransactionId),
}

#[derive(Debug, Deserialize, PartialEq, Serialize)]
struct Header {
    write: Vec<String>,
    /// The key that follows `AFTER`.
    start: Option<String>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
struct Entry {
    history: String,
    transaction: String,
    after: Option<String>,
    end: Option<String>,
}

impl LightClient {
    /// Moves `batches` past the rows of an earlier run whose end nobody was told of. There is no record without a home, or if
    /// the write can be repeated without harm.
    pub async fn resume_batches(&self, batches: &mut Batches) -> Result<(Option<BatchRecord>, Resumption), Error> {
        let catalogue = self.catalogue();
        let Some(home) = self.platform.home.as_ref().filter(|_| !batches.is_idempotent(&catalogue)) else {
            return Ok((None, Resumption::Afresh));
        };
        let write = batches.identity(&catalogue).map_err(|error| Error::Answer(AnswerError::Sql(error.into())))?;
        let header = Header { write, start: batches.range().0.map(String::from) };
        let (mut record, last) = BatchRecord::open(&home.batches_dir(), &header).map_err(|it| home.unusable(it))?;
        let history = self.history().name;
        record.next.history = history.to_string();
        let Some(last) = last else { return Ok((Some(record), Resumption::Afresh)) };
        let id = TransactionId::parse(self.network(), &last.transaction).ok();
        let Some(id) = id.filter(|_| last.history == record.next.history) else {
            return Err(Error::Home(format!(
                "an earlier run of this BATCH was cut off before the network restarted, so some of its writes may be lost. \
                 See which rows are done and give AFTER, or delete {} to begin again",
                record.path.display()
            )));
        };
        let has_committed = match self.settle(id).await {
            Outcome::Included { receipt, .. } => receipt.ending == Ending::Committed,
            Outcome::Expired(_) => false,
            Outcome::Unknown(error) => return Err(error),
        };
        self.forget(id);
        let done = if has_committed { last.end } else { last.after };
        let resumption = match done {
            None if has_committed => Resumption::Finished(id),
            _ if done == header.start => Resumption::Afresh,
            _ => Resumption::Halfway,
        };
        batches.resume(done, history);
        Ok((Some(record), resumption))
    }
}

impl BatchRecord {
    /// Takes over a record of the same write that no process holds, with its last entry, or else makes a new one.
    fn open(dir: &Path, header: &Header) -> io::Result<(Self, Option<Entry>)> {
        fs::create_dir_all(dir)?;
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            let Some((earlier, _)) = read(&path)?.filter(|(earlier, _)| earlier.write == header.write) else {
                continue;
            };
            let Some(record) = Self::lock(path, false)? else { continue };
            // Its run may have gone on, or ended, before the lock was free.
            match read(&record.path)? {
                Some((_, last)) if earlier.start == header.start => return Ok((record, last)),
                // Whoever gives another AFTER has chosen where to go on.
                _ => record.remove(),
            }
        }
        let name = getrandom::u64().map_err(io::Error::other)?;
        let mut record = Self::lock(dir.join(format!("{name:016x}")), true)?.ok_or(io::ErrorKind::WouldBlock)?;
        record.file.write_all(&serde_json::to_vec(header)?)?;
        dir.ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())?;
        Ok((record, None))
    }

    /// `None` if another run holds the file, or has removed it.
    fn lock(path: PathBuf, is_new: bool) -> io::Result<Option<Self>> {
        let file = match File::options().append(true).create_new(is_new).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        match file.try_lock() {
            Ok(()) => Ok(Some(Self { file, path, next: Entry::default() })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Call it after [`Batches::write`].
    pub fn begin_range(&mut self, batches: &Batches) {
        let (after, end) = batches.range();
        (self.next.after, self.next.end) = (after.map(String::from), end.map(String::from));
    }

    /// Call it before a transaction of the present range is kept or sent.
    pub fn note_transaction(&mut self, id: TransactionId) -> Result<(), Error> {
        self.next.transaction = id.to_string();
        // The line before may be torn.
        let line = format!("\n{}", serde_json::json!(self.next));
        let stored = self.file.write_all(line.as_bytes()).and_then(|()| self.file.sync_all());
        stored
            .map_err(|error| Error::Home(format!("cannot keep the BATCH's place in {}: {error}", self.path.display())))
    }

    /// Call it once the user has been told how the run has ended, or where it has stopped.
    pub fn remove(self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// The header and the last whole entry. It is `None` if the file has gone, or has no whole header.
fn read(path: &Path) -> io::Result<Option<(Header, Option<Entry>)>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let mut lines = bytes.split(|&byte| byte == b'\n');
    let header = lines.next().and_then(|line| serde_json::from_slice(line).ok());
    Ok(header.map(|header| (header, lines.rev().find_map(|line| serde_json::from_slice(line).ok()))))
}
