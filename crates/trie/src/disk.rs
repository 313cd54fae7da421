//! The store on disk, in fjall. `journal/store.md` says why.

mod snapshot;

use crate::{Load, Snapshot, Store, StoreError, Write};
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode,
    config::{
        BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PartitioningPolicy, PinningPolicy,
    },
};
use std::{
    io::ErrorKind,
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

/// Pages have their own cache, so fjall's is mostly for its index blocks.
const CACHE_BYTES: u64 = 32 << 20;
/// A commit of this size fills half a memtable. It goes straight into files, and is not held or written twice.
const LARGE_BYTES: usize = 32 << 20;
/// Nothing is stored under it.
const UNUSED_KEY: &[u8] = b"\xff\xff\xff";

pub struct DiskStore {
    database: Database,
    pages: Keyspace,
    /// A snapshot opened during a commit can show half of it, so the two take turns.
    turn: Mutex<()>,
}

impl DiskStore {
    /// Creates the folder if need be.
    pub fn open(folder: &Path) -> Result<Self, StoreError> {
        let database = Database::builder(folder)
            .cache_size(CACHE_BYTES)
            .journal_compression(CompressionType::None)
            // fjall's first worker spins while it waits to hand a compaction to another, so one must be free.
            .worker_threads(4)
            .open()?;
        // Most of a page is hashes or packed numbers, which do not compress.
        let options = || {
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(16.0))))
                .data_block_compression_policy(CompressionPolicy::disabled())
                .filter_block_pinning_policy(PinningPolicy::all(true))
                // A file's whole index is 600 KB, too much to read for one page.
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        Ok(Self { pages: database.keyspace("pages", options)?, database, turn: Mutex::new(()) })
    }

    fn commit_to_journal(&self, writes: &[Write]) -> fjall::Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        for &(key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.pages, key, value),
                None => batch.remove(&self.pages, key),
            }
        }
        let _turn = self.turn.lock().expect("no holder panics");
        batch.commit()
    }

    /// The files count only once all are synced and listed, so this too is all or nothing.
    fn commit_to_files(&self, writes: &[Write]) -> fjall::Result<()> {
        // fjall reports failed compactions, and holds back a writer who outruns them, only in a commit to its journal.
        // It starts enough compactions, and trims the journal, only after a flush. So it is given one of each.
        self.commit_to_journal(&[(UNUSED_KEY, None)])?;
        self.pages.rotate_memtable()?;

        let (mut sorted, mut files) = (writes.to_vec(), self.pages.start_ingestion()?);
        sorted.sort_unstable_by_key(|&(key, _)| key);
        for (key, value) in sorted {
            match value {
                Some(value) => files.write(key, value)?,
                None => files.write_tombstone(key)?,
            }
        }
        let _turn = self.turn.lock().expect("no holder panics");
        files.finish()
    }

    /// fjall says only "poisoned" once a compaction has failed, whether it met damage or a full disk. It would meet
    /// damage again after every start, so all is read to find out which it was.
    fn why_poisoned(&self) -> StoreError {
        let unreadable = self.pages.iter().find_map(|entry| entry.key().err());
        unreadable.map_or_else(|| StoreError::Failed("a write in the background did not succeed".into()), Into::into)
    }
}

impl Store for DiskStore {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        let bytes: usize = writes.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len)).sum();
        let committed = if bytes < LARGE_BYTES { self.commit_to_journal(writes) } else { self.commit_to_files(writes) };
        match committed {
            Err(fjall::Error::Poisoned) => Err(self.why_poisoned()),
            committed => Ok(committed?),
        }
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let _turn = self.turn.lock().expect("no holder panics");
        snapshot::open(&self.database, &self.pages)
    }

    fn load(&self) -> Result<Box<dyn Load + '_>, StoreError> {
        // fjall does not export the type of an ingestion, so only a closure can hold one.
        let mut ingestion = Some(self.pages.start_ingestion()?);
        let write = move |entry: Option<(&[u8], &[u8])>| match entry {
            Some((key, value)) => ingestion.as_mut().map_or(Ok(()), |ingestion| ingestion.write(key, value)),
            None => ingestion.take().map_or(Ok(()), |ingestion| ingestion.finish()),
        };
        Ok(Box::new(DiskLoad { store: self, write }))
    }
}

/// Writes sorted files directly, with no journal. `write` takes `None` as the end.
struct DiskLoad<'a, W> {
    store: &'a DiskStore,
    write: W,
}

impl<W: FnMut(Option<(&[u8], &[u8])>) -> fjall::Result<()>> Load for DiskLoad<'_, W> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        Ok((self.write)(Some((key, value)))?)
    }

    fn finish(mut self: Box<Self>) -> Result<(), StoreError> {
        let _turn = self.store.turn.lock().expect("no holder panics");
        (self.write)(None)?;
        // fjall moves a lone load down its levels as it is, but would rewrite two that it found together.
        (0..200)
            .take_while(|_| self.store.pages.l0_table_count() > 0)
            .for_each(|_| thread::sleep(Duration::from_millis(1)));
        Ok(())
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        use fjall::{Error::*, LsmError};
        match &error {
            InvalidVersion(_) => Self::Unknown("its files".into()),
            Io(cause) | Storage(LsmError::Io(cause)) if !is_about_contents(cause.kind()) => {
                Self::Failed(cause.to_string())
            }
            Poisoned | Locked => Self::Failed(error.to_string()),
            _ => Self::Damaged(error.to_string()),
        }
    }
}

fn is_about_contents(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::NotFound)
}
