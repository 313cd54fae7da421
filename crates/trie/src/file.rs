//! The store's file as a heap of immutable, checksummed *extents*.
//!
//! An extent is written once, into free blocks, and is never changed. Its checksum is kept by whatever points to it, not
//! beside it, so a lost or misplaced write is noticed just as a flipped bit is. Its blocks are used again only after all its
//! owners have been dropped *and* a later save has become durable, so a crash always finds the last save intact.

mod owners;
mod space;

pub use owners::Extent;

use crate::{Store, StoreError, lock, read_budget};
use borsh::{BorshDeserialize, BorshSerialize};
use owners::Owners;
use rayon::slice::ParallelSliceMut;
use space::FreeSpace;
use std::{
    mem,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use xxhash_rust::xxh3::xxh3_64;

pub const BLOCK_BYTES: usize = 4096;
/// The file starts with the two copies of the journal's superblock.
pub const RESERVED_BLOCKS: u32 = 2;

pub struct File {
    pub store: Arc<dyn Store>,
    free: Mutex<FreeSpace>,
    owners: Arc<Mutex<Owners>>,
    /// What was written early since the last sync.
    early_bytes: AtomicU64,
    /// The system reports a lost write to only one sync, so after one has failed, all do. It is locked during a sync.
    sync_failure: Mutex<Option<StoreError>>,
}

/// A pointer to an extent, in the form that is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    first_block: u32,
    length: u32,
    checksum: u64,
}

impl File {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self {
            store,
            free: Mutex::new(FreeSpace::after(RESERVED_BLOCKS)),
            owners: Arc::default(),
            early_bytes: 0.into(),
            sync_failure: None.into(),
        }
    }

    /// The new extent is durable after the next sync.
    pub fn write(&self, mut bytes: Vec<u8>) -> Result<Extent, StoreError> {
        let length = u32::try_from(bytes.len()).expect("an extent takes a few megabytes at most");
        let checksum = xxh3_64(&bytes);
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let first_block = lock(&self.free).take(length.div_ceil(BLOCK_BYTES as u32))?;
        let location = Location { first_block, length, checksum };
        self.store.write(location.offset(), &bytes).map_err(StoreError::of_write)?;
        Ok(self.adopt(location))
    }

    /// Writes an extent that no save may point to until it is [kept](Self::keep). A block can replace one image thousands
    /// of times, so its blocks are reused without waiting for a save. Dirty pages count against a container's memory, so
    /// this syncs now and then.
    pub fn write_early(&self, bytes: Vec<u8>, unsynced_bytes_max: u64) -> Result<Extent, StoreError> {
        self.reuse_discarded();
        let mut extent = self.write(bytes)?;
        extent.is_kept = false;
        if self.early_bytes.fetch_add(extent.location.padded_bytes(), Relaxed) > unsynced_bytes_max {
            self.sync()?;
        }
        Ok(extent)
    }

    /// From now on, the extent's blocks are reused only after a save.
    pub fn keep(&self, extent: &mut Extent) {
        extent.is_kept = true;
    }

    /// Returns exactly the bytes that were written, or an error.
    pub fn read(&self, location: Location) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; location.length as usize];
        let mut read = |may_wait| match may_wait {
            true => self.store.read(location.offset(), &mut bytes).map(|()| true),
            false => self.store.read_cached(location.offset(), &mut bytes),
        };
        read_budget::read(|may_wait| read(may_wait).map_err(StoreError::of_read))?;
        if xxh3_64(&bytes) != location.checksum {
            let offset = location.offset();
            return Err(StoreError::Damaged(format!("the bytes at offset {offset} do not match their checksum")));
        }
        Ok(bytes)
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        let mut failure = lock(&self.sync_failure);
        if failure.is_none() {
            self.early_bytes.store(0, Relaxed);
            *failure = self.store.sync().map_err(StoreError::of_sync).err();
        }
        failure.clone().map_or(Ok(()), Err)
    }

    pub fn prefetch(&self, location: Location) {
        self.store.prefetch(location.offset(), location.padded_bytes());
    }

    pub fn evict(&self, location: Location) {
        self.store.evict(location.offset(), location.padded_bytes());
    }

    /// Takes ownership of an extent that recovery has found.
    pub fn adopt(&self, location: Location) -> Extent {
        Extent { location, is_kept: true, owners: self.owners.clone() }
    }

    /// Ends recovery. `used` has an entry for each owner of each extent, and every other block is free.
    pub fn free_all_but(&self, mut used: Vec<Location>) -> Result<(), StoreError> {
        used.par_sort_unstable_by_key(|location| location.first_block);
        let mut owners = lock(&self.owners);
        used.dedup_by(|later, first| (later == first).then(|| owners.add(*first)).is_some());
        *lock(&self.free) = FreeSpace::around(RESERVED_BLOCKS, used.iter().map(Location::blocks))?;
        Ok(())
    }

    /// Frees the blocks of dropped extents. Call it just after a save has become durable.
    pub fn reuse_dropped(&self) {
        let mut owners = lock(&self.owners);
        for location in mem::take(&mut owners.dropped) {
            if owners.remove(location) {
                owners.discarded.push(location);
            }
        }
        drop(owners);
        self.reuse_discarded();
    }

    fn reuse_discarded(&self) {
        let discarded = mem::take(&mut lock(&self.owners).discarded);
        let mut free = lock(&self.free);
        for location in discarded {
            free.give_back(location.blocks());
        }
    }
}

impl Location {
    fn offset(&self) -> u64 {
        u64::from(self.first_block) * BLOCK_BYTES as u64
    }

    pub fn padded_bytes(&self) -> u64 {
        u64::from(self.length).next_multiple_of(BLOCK_BYTES as u64)
    }

    fn blocks(&self) -> Range<u32> {
        self.first_block..self.first_block + self.length.div_ceil(BLOCK_BYTES as u32)
    }
}
