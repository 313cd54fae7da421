//! The store's file as a heap of immutable, checksummed *extents*.
//!
//! An extent is written once, into free blocks, and is never changed. Its checksum is kept by whatever points to it, not
//! beside it, so a lost or misplaced write is noticed just as a flipped bit is. Its blocks are used again only after all its
//! owners have been dropped *and* a later save has become durable, so a crash always finds the last save intact.

mod checksums;
mod owners;
mod packing;
mod space;
mod zeroing;

pub use owners::{Extent, Pointer};

use crate::{Store, StoreError, lock, read_budget};
use borsh::{BorshDeserialize, BorshSerialize};
use owners::Owners;
use rayon::prelude::*;
use space::FreeSpace;
use std::{
    iter, mem,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use troth_model::wire::{self, Reader};
use xxhash_rust::xxh3::xxh3_64;

pub const BLOCK_BYTES: usize = 4096;
/// The greatest length of a packed extent.
pub const PACKED_BYTES_MAX: usize = (1 << PACKED_LENGTH_BITS) - 1;
const PACKED_LENGTH_BITS: u32 = 19;
const IS_PACKED: u32 = 1 << 31;
/// The file starts with the two copies of the journal's superblock.
const RESERVED_BYTES: u64 = 2 * BLOCK_BYTES as u64;

/// Dropping an index can discard a hundred thousand lists at once. Each list is written early, so this keeps up with them.
const LISTS_FREED_PER_EARLY_WRITE: usize = 2;
const LISTS_FREED_PER_SAVE: usize = 1024;
/// A longer write would be little cheaper for each of its blocks.
const RUN_BLOCKS_MAX: u32 = 32;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    first_block: u32,
    /// If the top bit is set, the extent is a packed image. The next 12 bits then say where in its first block it begins,
    /// and the last 19 are its length.
    length: u32,
    checksum: u64,
}

impl File {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self {
            store,
            free: Mutex::new(FreeSpace::after(RESERVED_BYTES)),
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
        let place = lock(&self.free).take(length.div_ceil(BLOCK_BYTES as u32))?;
        let location = Location { first_block: block_at(place.start), length, checksum };
        // Recoding goes on after a full disk, so the blocks must not be lost.
        let written = self.store.write(location.offset(), &bytes).map_err(StoreError::of_write);
        written.inspect_err(|_| lock(&self.free).give_back(place)).map(|()| self.adopt(location))
    }

    /// Writes many small extents side by side, so that the disk gets a few long writes. Each is still freed by itself.
    pub fn write_together(&self, parts: Vec<Vec<u8>>) -> Result<Vec<Extent>, StoreError> {
        let blocks_of = |part: &Vec<u8>| part.len().div_ceil(BLOCK_BYTES) as u32;
        let mut blocks_left: u32 = parts.iter().map(blocks_of).sum();
        let mut extents = Vec::with_capacity(parts.len());
        let mut parts = parts.iter().peekable();
        let mut bytes = Vec::new();
        while let Some(&first) = parts.peek() {
            let mut run = lock(&self.free).take_run(blocks_of(first), blocks_left.min(RUN_BLOCKS_MAX))?;
            let offset = run.start;
            bytes.clear();
            while let Some(part) = parts.next_if(|part| part.len() as u64 <= run.end - run.start) {
                let location =
                    Location { first_block: block_at(run.start), length: part.len() as u32, checksum: xxh3_64(part) };
                extents.push(self.adopt(location));
                bytes.extend_from_slice(part);
                bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
                run.start += location.padded_bytes();
                blocks_left -= blocks_of(part);
            }
            lock(&self.free).give_back(run);
            self.store.write(offset, &bytes).map_err(StoreError::of_write)?;
        }
        Ok(extents)
    }

    /// Writes an extent that no save may point to until it is [kept](Self::keep). A block can replace one image thousands
    /// of times, so its blocks are reused without waiting for a save. Dirty pages count against a container's memory, so
    /// this syncs now and then.
    pub fn write_early(&self, bytes: Vec<u8>, unsynced_bytes_max: u64) -> Result<Extent, StoreError> {
        self.reuse_discarded(LISTS_FREED_PER_EARLY_WRITE);
        let mut extent = self.write(bytes)?;
        extent.is_kept = false;
        self.count_early(extent.location.padded_bytes(), unsynced_bytes_max).map(|()| extent)
    }

    fn count_early(&self, bytes: u64, unsynced_bytes_max: u64) -> Result<(), StoreError> {
        if self.early_bytes.fetch_add(bytes, Relaxed) > unsynced_bytes_max { self.sync() } else { Ok(()) }
    }

    /// Writes a list early. It becomes an owner of each extent in `owned`, which must have another until this returns.
    pub fn write_list(&self, owned: &[Pointer], body: &[u8], unsynced_bytes_max: u64) -> Result<Extent, StoreError> {
        let mut bytes = wire::encode(&owned);
        bytes.extend_from_slice(body);
        let mut extent = self.write_early(bytes, unsynced_bytes_max)?;
        extent.is_list = true;
        let mut owners = lock(&self.owners);
        owned.iter().for_each(|pointer| owners.add(pointer.location));
        Ok(extent)
    }

    /// Returns what a list owns, and its body.
    pub fn read_list(&self, location: Location) -> Result<(Vec<Pointer>, Vec<u8>), StoreError> {
        let mut bytes = self.read(location)?;
        let mut reader = Reader(&bytes);
        let owned = reader.get("list of extents")?;
        bytes.drain(..bytes.len() - reader.0.len());
        Ok((owned, bytes))
    }

    /// From now on, the extent's blocks are reused only after a save.
    pub fn keep(&self, extent: &mut Extent) {
        extent.is_kept = true;
    }

    /// Returns exactly the bytes that were written, or an error.
    pub fn read(&self, location: Location) -> Result<Vec<u8>, StoreError> {
        let mut bytes = Vec::new();
        self.read_into(location, &mut bytes).map(|()| bytes)
    }

    /// The same, into an empty vector.
    pub fn read_into(&self, location: Location, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        bytes.reserve_exact(location.length());
        bytes.resize(location.length(), 0);
        let mut read = |may_wait| match may_wait {
            true => self.store.read(location.offset(), bytes).map(|()| true),
            false => self.store.read_cached(location.offset(), bytes),
        };
        read_budget::read(|may_wait| read(may_wait).map_err(StoreError::of_read))?;
        location.check(bytes)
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
        self.adopt_pointer(Pointer { location, is_list: false })
    }

    pub fn adopt_pointer(&self, Pointer { location, is_list }: Pointer) -> Extent {
        Extent { location, is_list, is_kept: true, owners: self.owners.clone() }
    }

    /// One more owner of an extent that has one, which is not [kept](Self::keep) yet.
    pub fn share(&self, Pointer { location, is_list }: Pointer) -> Extent {
        lock(&self.owners).add(location);
        Extent { location, is_list, is_kept: false, owners: self.owners.clone() }
    }

    /// Ends recovery. There is a pointer for each owner in memory. Every block that they do not lead to is free.
    pub fn free_all_but(&self, pointers: Vec<Pointer>) -> Result<(), StoreError> {
        let mut used = self.reached_from(pointers)?;
        let mut owners = lock(&self.owners);
        used.dedup_by(|later, first| (later == first).then(|| owners.add(*first)).is_some());
        *lock(&self.free) = FreeSpace::around(RESERVED_BYTES, used.iter().map(Location::bytes))?;
        Ok(())
    }

    /// The extents that `pointers` lead to, directly or through lists. They are in the order of the file, once for each owner.
    fn reached_from(&self, mut pointers: Vec<Pointer>) -> Result<Vec<Location>, StoreError> {
        const LISTS_READ_AT_ONCE: usize = 512;
        let mut used = Vec::new();
        let mut lists = Vec::new();
        loop {
            used.extend(pointers.iter().map(|pointer| pointer.location));
            lists.extend(pointers.iter().filter(|pointer| pointer.is_list).map(|pointer| pointer.location));
            let next = lists.split_off(lists.len().saturating_sub(LISTS_READ_AT_ONCE));
            if next.is_empty() {
                break;
            }
            next.par_iter().for_each(|&list| self.prefetch(list));
            let owned = next.par_iter().map(|&list| self.read_list(list).map(|(owned, _)| owned));
            pointers = owned.collect::<Result<Vec<_>, _>>()?.concat();
        }

        used.par_sort_unstable_by_key(Location::offset);
        Ok(used)
    }

    /// Frees the blocks of dropped extents. Call it just after a save has become durable.
    pub fn reuse_dropped(&self) {
        let mut owners = lock(&self.owners);
        mem::take(&mut owners.dropped).into_iter().for_each(|pointer| owners.remove(pointer));
        drop(owners);
        self.reuse_discarded(LISTS_FREED_PER_SAVE);
    }

    /// Whether any list has lost its last owner, and has yet to give up what it owns.
    pub fn has_lists_to_free(&self) -> bool {
        !lock(&self.owners).discarded_lists.is_empty()
    }

    fn reuse_discarded(&self, lists_max: usize) {
        for list in iter::from_fn(|| lock(&self.owners).discarded_lists.pop()).take(lists_max) {
            // Nothing needs this list any more. If it cannot be read, the next start frees what it owned.
            let owned = self.read_list(list).map_or(Vec::new(), |(owned, _)| owned);
            let mut owners = lock(&self.owners);
            owned.into_iter().for_each(|pointer| owners.remove(pointer));
            owners.discarded.push(list);
        }
        let discarded = mem::take(&mut lock(&self.owners).discarded);
        let mut free = lock(&self.free);
        for location in discarded {
            free.give_back(location.bytes());
        }
    }
}

impl Location {
    fn packed(offset: u64, bytes: &[u8]) -> Self {
        assert!((1..=PACKED_BYTES_MAX).contains(&bytes.len()), "a longer image is not packed");
        let start = (offset % BLOCK_BYTES as u64) as u32;
        let length = IS_PACKED | start << PACKED_LENGTH_BITS | bytes.len() as u32;
        Self { first_block: block_at(offset), length, checksum: xxh3_64(bytes) }
    }

    /// Fails unless these are the `bytes` that were written here.
    fn check(self, bytes: &[u8]) -> Result<(), StoreError> {
        if xxh3_64(bytes) != self.checksum {
            let offset = self.offset();
            return Err(StoreError::Damaged(format!("the bytes at offset {offset} do not match their checksum")));
        }
        Ok(())
    }

    pub fn is_packed(self) -> bool {
        self.length & IS_PACKED != 0
    }

    pub fn length(self) -> usize {
        if self.is_packed() { self.length as usize & PACKED_BYTES_MAX } else { self.length as usize }
    }

    fn offset(&self) -> u64 {
        let start = if self.is_packed() { (self.length & !IS_PACKED) >> PACKED_LENGTH_BITS } else { 0 };
        u64::from(self.first_block) * BLOCK_BYTES as u64 + u64::from(start)
    }

    /// How much of the file the extent takes. Only a packed one has no padding.
    pub fn padded_bytes(&self) -> u64 {
        (if self.is_packed() { self.length() } else { self.length().next_multiple_of(BLOCK_BYTES) }) as u64
    }

    /// The part of the file that the extent takes.
    fn bytes(&self) -> Range<u64> {
        self.offset()..self.offset() + self.padded_bytes()
    }
}

fn block_at(offset: u64) -> u32 {
    (offset / BLOCK_BYTES as u64) as u32
}
