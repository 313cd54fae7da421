//! The store on disk, in fjall. `journal/store.md` says why.

use crate::{Snapshot, Store, StoreError, Write};
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable,
    config::{CompressionPolicy, PinningPolicy},
};
use std::{
    path::Path,
    sync::{Arc, Mutex},
};

/// Pages have their own cache, so fjall's is mostly for its index blocks.
const CACHE_BYTES: u64 = 32 << 20;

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
            .worker_threads(2)
            .open()?;
        // Most of a page is hashes or packed numbers, which do not compress.
        let options = || {
            KeyspaceCreateOptions::default()
                .expect_point_read_hits(true)
                .data_block_compression_policy(CompressionPolicy::disabled())
                .filter_block_pinning_policy(PinningPolicy::all(true))
        };
        Ok(Self { pages: database.keyspace("pages", options)?, database, turn: Mutex::new(()) })
    }
}

impl Store for DiskStore {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        for &(key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.pages, key, value),
                None => batch.remove(&self.pages, key),
            }
        }
        let _turn = self.turn.lock().expect("no holder panics");
        Ok(batch.commit()?)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let _turn = self.turn.lock().expect("no holder panics");
        Arc::new(DiskSnapshot { snapshot: self.database.snapshot(), pages: self.pages.clone() })
    }
}

struct DiskSnapshot {
    snapshot: fjall::Snapshot,
    pages: Keyspace,
}

impl Snapshot for DiskSnapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.snapshot.get(&self.pages, key)?.map(|value| value.to_vec()))
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        Self::Failed(error.to_string())
    }
}
