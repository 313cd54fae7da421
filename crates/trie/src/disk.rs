//! The store on disk, in `lsm-tree`, the tree inside fjall. `journal/store.md` says why.
//!
//! Every commit goes straight into sorted files, which count only once all are synced and listed. So there is no journal
//! and no memtable, and a list of files is a snapshot. `lsm-tree` exports some of these parts without documenting them,
//! so its version is pinned.

mod compaction;
mod files;
mod list;

use crate::{Load, Snapshot, Store, StoreError, Write};
use compaction::Compactor;
use files::OpenFiles;
use list::Pen;
use lsm_tree::{
    AbstractTree, AnyIngestion, AnyTree, Cache, CompressionType, Config, DescriptorTable, SeqNo, SequenceNumberCounter,
    Table,
    config::{BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy},
    table::filter::standard_bloom::Builder as Filter,
};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
    sync::{Arc, Mutex},
};

/// Pages have their own cache, so the tree's is mostly for its index blocks.
const CACHE_BYTES: u64 = 32 << 20;
const OPEN_FILES_MAX: usize = 900;

pub struct DiskStore {
    tree: AnyTree,
    open_files: OpenFiles,
    memory_bytes: u64,
    compactor: Compactor,
    /// Held while files are added.
    turn: Mutex<()>,
    _lock: Lock,
}

/// Keeps others from opening the folder, which would delete the files that are not listed yet.
struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough while a child process is being started, since it shares all open files.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl DiskStore {
    /// Creates the folder if need be.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let folder = fs::create_dir_all(path).and_then(|()| File::open(path)).map_err(failed)?;
        folder.try_lock().map_err(|cause| failed(cause.into()))?;
        let lock = Lock(folder);
        list::verify(path)?;

        // A page is asked for only if it exists, so the last level needs no filters.
        let mut filters = [FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(16.0)); 7];
        filters[6] = FilterPolicyEntry::None;
        let (commits, pen) = (SequenceNumberCounter::default(), Pen::default());
        let descriptors = Arc::new(DescriptorTable::new(OPEN_FILES_MAX));
        let tree = Config::new(path, commits.clone(), SequenceNumberCounter::default())
            .use_cache(Cache::with_capacity_bytes(CACHE_BYTES).into())
            .use_descriptor_table(Some(descriptors.clone()))
            // Rows shrink by a third, in the system's cache as on the disk.
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .filter_policy(FilterPolicy::new(filters))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            // A file's whole index is 600 KB, too much to read for one page.
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(pen.clone())))
            .open()?;
        // Of two values for a key, a compaction keeps the one with the higher number.
        commits.set(tree.get_highest_persisted_seqno().map_or(0, |last| last + 1));
        let compactor = Compactor::start(tree.clone(), pen).map_err(failed)?;
        let open_files = OpenFiles { tree: tree.id(), descriptors };
        Ok(Self { tree, open_files, memory_bytes: 0, compactor, turn: Mutex::new(()), _lock: lock })
    }

    /// While the files take under half of this, the system may read ahead in them, which soon warms its cache.
    #[must_use]
    pub fn with_memory(self, memory_bytes: u64) -> Self {
        Self { memory_bytes, ..self }
    }
}

impl Store for DiskStore {
    fn commit(&self, writes: &[Write]) -> Result<(), StoreError> {
        let _turn = self.turn.lock().expect("no holder panics");
        self.compactor.make_room()?;
        let (mut sorted, mut files) = (writes.to_vec(), self.tree.ingestion()?);
        // This sort is quick on what is nearly in order, as a save is.
        sorted.sort_by_key(|&(key, _)| key);
        for (key, value) in sorted {
            match value {
                Some(value) => files.write(key, value)?,
                None => files.write_tombstone(key)?,
            }
        }
        self.compactor.add(files)
    }

    /// It looks in the files itself. The tree's own reads take a lock, which a compaction holds while it syncs.
    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let (files, open_files) = (self.tree.current_version(), self.open_files.clone());
        let fits = self.tree.disk_space() < self.memory_bytes / 2;
        let snapshot = Arc::new(DiskSnapshot(move |key: &[u8]| {
            let (runs, hash) = (files.iter_levels().flat_map(|level| level.iter()), Filter::get_hash(key));
            let read = |table| open_files.open(table, fits).and_then(|()| Table::get(table, key, SeqNo::MAX, hash));
            let mut newest_first = runs.filter_map(|run| read(run.get_for_key(key)?).transpose());
            let entry = newest_first.next().transpose()?;
            Ok(entry.filter(|entry| !entry.key.is_tombstone()).map(|entry| entry.value.to_vec()))
        }));
        self.compactor.outlive(snapshot.clone());
        snapshot
    }

    fn load(&self) -> Result<Box<dyn Load + '_>, StoreError> {
        Ok(Box::new(DiskLoad { store: self, files: self.tree.ingestion()? }))
    }
}

/// The list of files has a type that only a closure can hold.
struct DiskSnapshot<G>(G);

impl<G: Fn(&[u8]) -> Result<Option<Vec<u8>>, StoreError> + Send + Sync> Snapshot for DiskSnapshot<G> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.0(key)
    }
}

struct DiskLoad<'a> {
    store: &'a DiskStore,
    files: AnyIngestion<'a>,
}

impl Load for DiskLoad<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        Ok(self.files.write(key, value)?)
    }

    fn finish(self: Box<Self>) -> Result<(), StoreError> {
        let _turn = self.store.turn.lock().expect("no holder panics");
        self.store.compactor.add_load(self.files)
    }
}

impl From<lsm_tree::Error> for StoreError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::InvalidVersion(_) => Self::Unknown("its files".into()),
            lsm_tree::Error::Io(cause) if !is_about_contents(cause.kind()) => failed(cause),
            _ => Self::Damaged(error.to_string()),
        }
    }
}

fn failed(cause: io::Error) -> StoreError {
    StoreError::Failed(cause.to_string())
}

fn is_about_contents(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::NotFound)
}
