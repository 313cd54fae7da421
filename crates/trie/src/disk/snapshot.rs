//! Reading without waiting for fjall's housekeeping.
//!
//! Each of fjall's own reads takes a lock, which a compaction holds while it syncs the list of files and deletes the old
//! ones. At peak that stopped all reads for up to half a second. So a snapshot takes hold of the memtable and the files
//! once, and looks in them itself. fjall exports these parts but does not document them, so its version is pinned.

use crate::{Snapshot, StoreError};
use fjall::{AbstractTree, Database, Keyspace, Readable, UserValue};
use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use std::sync::Arc;

/// No commit may be under way.
pub fn open(database: &Database, pages: &Keyspace) -> Arc<dyn Snapshot> {
    let snapshot = database.snapshot();
    // In the order in which entries move, so that none can slip between the three.
    let (memtable, being_flushed, files) =
        (pages.tree.active_memtable(), pages.tree.sealed_memtable_count(), pages.tree.current_version());
    if being_flushed > 0 {
        // Only fjall can reach those memtables. Large commits leave none.
        let pages = pages.clone();
        return Arc::new(DiskSnapshot {
            get: move |snapshot: &fjall::Snapshot, key: &[u8]| snapshot.get(&pages, key),
            snapshot,
        });
    }
    let get = move |snapshot: &fjall::Snapshot, key: &[u8]| {
        let (seqno, hash) = (snapshot.seqno(), Filter::get_hash(key));
        let newest_first = files.iter_levels().flat_map(|level| level.iter()).filter_map(|run| run.get_for_key(key));
        let mut in_files = newest_first.filter_map(|file| file.get(key, seqno, hash).transpose());
        let entry = memtable.get(key, seqno).map(Ok).or_else(|| in_files.next()).transpose()?;
        Ok(entry.filter(|entry| !entry.key.is_tombstone()).map(|entry| entry.value))
    };
    Arc::new(DiskSnapshot { get, snapshot })
}

/// The list of files has a type that only a closure can hold.
struct DiskSnapshot<G> {
    get: G,
    /// Dropped after `get`. So fjall is the last to hold an old file, and no reader spends its time deleting one.
    snapshot: fjall::Snapshot,
}

impl<G> Snapshot for DiskSnapshot<G>
where
    G: Fn(&fjall::Snapshot, &[u8]) -> fjall::Result<Option<UserValue>> + Send + Sync,
{
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok((self.get)(&self.snapshot, key)?.map(|value| value.to_vec()))
    }
}
