//! Reads the two files of one section of an archive, whatever damage they have.
//!
//! The engine's own reader takes the first bad checksum for a torn write, and cuts off all that follows. So this module knows
//! the engine's formats. The file of values holds one value after another, each followed by its checksum. The file of keys is
//! an index of those, in pages that end in checksums. It holds nothing that cannot be worked out from the values.

use bytes::{Buf, BufMut, Bytes};
use commonware_codec::{Decode, Read};
use commonware_cryptography::{Crc32, blake3::Digest};
use commonware_runtime::{Blob, Error, ReadOptions, Storage, WriteOptions};
use std::{collections::BTreeSet, ops::Range};

const CHECKSUM_BYTES: usize = 4;
const ENTRY_BYTES: usize = 52;
const PAGE_BYTES: usize = 4096;
/// A length and a checksum. A page has two slots, which the engine writes in turn.
const SLOT_BYTES: usize = 6;
const PAGE_DATA_BYTES: usize = PAGE_BYTES - 2 * SLOT_BYTES;
const READ_AHEAD_BYTES: usize = 1 << 20;

/// What the index says of one value.
#[derive(Clone, Copy, PartialEq)]
pub struct Entry {
    /// As the engine counts it.
    pub height: u64,
    /// Of the block.
    pub digest: Digest,
    pub extent: Extent,
}

/// The place of a value and its checksum.
#[derive(Clone, Copy, PartialEq)]
pub struct Extent {
    pub offset: u64,
    pub len: u32,
}

/// A value that was found without the index.
pub struct Found<T> {
    pub value: T,
    pub extent: Extent,
    /// Whether unreadable bytes come before it. It may then lie inside another value, where anyone could have put it.
    pub follows_damage: bool,
}

/// A file that is missing reads as an empty one.
pub struct Values<B> {
    blob: Option<B>,
    len: u64,
}

/// Reads values in the order of the file, with few calls to the disk.
pub struct Cursor<'a, B> {
    values: &'a Values<B>,
    offset: u64,
    bytes: Bytes,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }
}

/// What each of the engine's files begins with on a real disk.
pub fn file_header() -> Vec<u8> {
    let mut header = b"CWIK\0\x01\0\0".to_vec();
    header.put_u32(Crc32::checksum(&header));
    header.resize(PAGE_BYTES, 0);
    header
}

/// The sections of which a partition has a file.
pub async fn numbers(disk: &impl Storage, partition: &str) -> Result<BTreeSet<u64>, Error> {
    match disk.scan(partition).await {
        Err(Error::PartitionMissing(_)) => Ok(BTreeSet::new()),
        names => Ok(names?.into_iter().filter_map(|name| name.try_into().ok()).map(u64::from_be_bytes).collect()),
    }
}

/// Opening a file that is missing would create it.
async fn open<D: Storage>(disk: &D, partition: &str, section: u64) -> Result<Option<(D::Blob, u64)>, Error> {
    if !numbers(disk, partition).await?.contains(&section) {
        return Ok(None);
    }
    disk.open(partition, &section.to_be_bytes()).await.map(Some)
}

async fn read(blob: &impl Blob, offset: u64, len: usize) -> Result<Bytes, Error> {
    if len == 0 {
        return Ok(Bytes::new());
    }
    Ok(Bytes::copy_from_slice(blob.read_at(offset, len, ReadOptions::default()).await?.coalesce().as_ref()))
}

/// The entries of an index in their order, up to the last that a checksum covers. The others before it are `None`.
pub async fn read_index(disk: &impl Storage, partition: &str, section: u64) -> Result<Vec<Option<Entry>>, Error> {
    let Some((blob, len)) = open(disk, partition, section).await? else { return Ok(Vec::new()) };
    let file = read(&blob, 0, len as usize).await?;
    let (mut data, mut sound_bytes) = (Vec::new(), Vec::new());
    for (contents, slots) in file.chunks_exact(PAGE_BYTES).map(|page| page.split_at(PAGE_DATA_BYTES)) {
        let covered = slots.chunks(SLOT_BYTES).filter_map(|mut slot| {
            let covered = contents.get(..slot.get_u16().into())?;
            (Crc32::checksum(covered) == slot.get_u32()).then_some(covered.len())
        });
        sound_bytes.push(covered.max().unwrap_or(0));
        data.extend_from_slice(contents);
    }
    let entry = |(position, mut bytes): (usize, &[u8])| {
        let (first, end) = (position * ENTRY_BYTES, (position + 1) * ENTRY_BYTES);
        let is_covered = |page: usize| sound_bytes[page] >= PAGE_DATA_BYTES.min(end - page * PAGE_DATA_BYTES);
        let (height, mut digest) = (bytes.get_u64(), Digest([0; 32]));
        bytes.copy_to_slice(&mut digest.0);
        let extent = Extent { offset: bytes.get_u64(), len: bytes.get_u32() };
        (first / PAGE_DATA_BYTES..end.div_ceil(PAGE_DATA_BYTES)).all(is_covered).then_some(Entry {
            height,
            digest,
            extent,
        })
    };
    let mut entries = Vec::from_iter(data.chunks_exact(ENTRY_BYTES).enumerate().map(entry));
    entries.truncate(entries.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
    Ok(entries)
}

/// The old file is removed first, so that no crash mixes its pages with the new ones, and a hard link to it stays as it was.
pub async fn replace_index(disk: &impl Storage, partition: &str, section: u64, entries: &[Entry]) -> Result<(), Error> {
    let (mut data, mut file) = (Vec::new(), Vec::new());
    for entry in entries {
        data.put_u64(entry.height);
        data.put_slice(&entry.digest.0);
        data.put_u64(entry.extent.offset);
        data.put_u32(entry.extent.len);
    }
    for contents in data.chunks(PAGE_DATA_BYTES) {
        file.put_slice(contents);
        file.put_bytes(0, PAGE_DATA_BYTES - contents.len());
        file.put_u16(contents.len() as u16);
        file.put_u32(Crc32::checksum(contents));
        file.put_bytes(0, SLOT_BYTES);
    }
    let name = section.to_be_bytes();
    if numbers(disk, partition).await?.contains(&section) {
        disk.remove(partition, Some(&name)).await?;
    }
    let (blob, _) = disk.open(partition, &name).await?;
    blob.write_at(0, file, WriteOptions::default()).await?;
    blob.sync().await
}

impl<B: Blob> Values<B> {
    pub async fn open(disk: &impl Storage<Blob = B>, partition: &str, section: u64) -> Result<Self, Error> {
        let (blob, len) = open(disk, partition, section).await?.unzip();
        Ok(Self { blob, len: len.unwrap_or(0) })
    }

    pub fn end(&self) -> u64 {
        self.len
    }

    /// Returns `None` if the value is damaged.
    pub async fn get<V: Read>(&self, extent: Extent, config: &V::Cfg) -> Result<Option<V>, Error> {
        let bytes = self.read(extent.offset, extent.len as usize).await?;
        Ok(checked(bytes, extent.len as usize).and_then(|value| V::decode_cfg(value, config).ok()))
    }

    pub fn cursor(&self) -> Cursor<'_, B> {
        Cursor { values: self, offset: 0, bytes: Bytes::new() }
    }

    pub async fn sync(&self) -> Result<(), Error> {
        let Some(blob) = &self.blob else { return Ok(()) };
        blob.sync().await
    }

    /// Returns fewer bytes if the file ends first.
    async fn read(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let Some(blob) = &self.blob else { return Ok(Bytes::new()) };
        read(blob, offset, self.len.saturating_sub(offset).min(len as u64) as usize).await
    }
}

impl<B: Blob> Cursor<'_, B> {
    /// The bytes of a value, if its checksum holds.
    pub async fn checked(&mut self, extent: Extent) -> Result<Option<Bytes>, Error> {
        Ok(checked(self.read(extent.offset, extent.len as usize).await?, extent.len as usize))
    }

    /// Finds the intact values in `range`, which must start where a value does, and keeps a `summary` of each.
    pub async fn search<V: Read, T>(
        &mut self,
        range: Range<u64>,
        (config, value_bytes_max): (&V::Cfg, usize),
        summary: fn(V) -> T,
    ) -> Result<Vec<Found<T>>, Error> {
        let (mut found, mut offset, mut follows_damage) = (Vec::new(), range.start, false);
        while offset < range.end {
            let room = (range.end - offset).min((value_bytes_max + CHECKSUM_BYTES) as u64);
            let bytes = self.read(offset, room as usize).await?;
            let mut rest = bytes.clone();
            let value = V::read_cfg(&mut rest, config).ok();
            let len = bytes.len() - rest.len() + CHECKSUM_BYTES;
            if let Some(value) = value.filter(|_| checked(bytes, len).is_some()) {
                found.push(Found { value: summary(value), extent: Extent { offset, len: len as u32 }, follows_damage });
                offset += len as u64;
            } else {
                (offset, follows_damage) = (offset + 1, true);
            }
        }
        Ok(found)
    }

    async fn read(&mut self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let len = self.values.len.saturating_sub(offset).min(len as u64) as usize;
        if offset < self.offset || offset + len as u64 > self.offset + self.bytes.len() as u64 {
            (self.offset, self.bytes) = (offset, self.values.read(offset, len + len.max(READ_AHEAD_BYTES)).await?);
        }
        let start = (offset - self.offset) as usize;
        Ok(self.bytes.slice(start..start + len))
    }
}

/// The value in the first `len` of these bytes, if they end in its checksum.
fn checked(bytes: Bytes, len: usize) -> Option<Bytes> {
    let (value, checksum) = bytes.get(..len)?.split_last_chunk()?;
    (Crc32::checksum(value) == u32::from_be_bytes(*checksum)).then(|| bytes.slice(..value.len()))
}
