//! The store on disk, in RocksDB, to compare with fjall. Its log is off, and each commit is flushed instead.

use crate::{Load, Snapshot, Store, StoreError, Write};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, ErrorKind, IngestExternalFileOptions,
    Options, SstFileWriter, WriteBatch, WriteOptions,
};
use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

const CACHE_BYTES: usize = 32 << 20;
const FILE_BYTES: u64 = 64 << 20;

/// A snapshot borrows its database, so for this comparison the database is never closed.
pub struct RocksStore {
    database: &'static DB,
    options: Options,
    files: AtomicU64,
}

impl RocksStore {
    pub fn open(folder: &Path) -> Result<Self, StoreError> {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
        table.set_bloom_filter(10.0, false);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&table);
        options.set_compression_type(DBCompressionType::None);
        options.set_optimize_filters_for_hits(true);
        options.set_write_buffer_size(256 << 20);
        options.set_max_bytes_for_level_base(512 << 20);
        options.set_max_background_jobs(4);
        options.set_bytes_per_sync(1 << 20);
        let database = Box::leak(Box::new(DB::open(&options, folder)?));
        Ok(Self { database, options, files: AtomicU64::new(0) })
    }
}

impl Store for RocksStore {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        let bytes = writes.iter().map(|(key, value)| 16 + key.len() + value.map_or(0, <[u8]>::len)).sum();
        let (mut batch, mut options) = (WriteBatch::with_capacity_bytes(bytes), WriteOptions::default());
        for &(key, value) in writes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        options.disable_wal(true);
        self.database.write_opt(batch, &options)?;
        Ok(self.database.flush()?)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        Arc::new(self.database.snapshot())
    }

    fn load(&self) -> Result<Box<dyn Load + '_>, StoreError> {
        Ok(Box::new(RocksLoad { store: self, writer: None, paths: Vec::new() }))
    }
}

struct RocksLoad<'a> {
    store: &'a RocksStore,
    writer: Option<SstFileWriter<'a>>,
    paths: Vec<PathBuf>,
}

impl Load for RocksLoad<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let name = format!("load-{}", self.store.files.fetch_add(1, Ordering::Relaxed));
                let (writer, path) =
                    (SstFileWriter::create(&self.store.options), self.store.database.path().join(name));
                writer.open(&path)?;
                self.paths.push(path);
                writer
            }
        };
        writer.put(key, value)?;
        if writer.file_size() < FILE_BYTES {
            self.writer = Some(writer);
            return Ok(());
        }
        Ok(writer.finish()?)
    }

    fn finish(mut self: Box<Self>) -> Result<(), StoreError> {
        self.writer.take().map_or(Ok(()), |mut writer| writer.finish())?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        Ok(self.store.database.ingest_external_file_opts(&options, self.paths)?)
    }
}

impl Snapshot for rocksdb::Snapshot<'static> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.get(key)?)
    }
}

impl From<rocksdb::Error> for StoreError {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::Corruption => Self::Damaged(error.into_string()),
            _ => Self::Failed(error.into_string()),
        }
    }
}
