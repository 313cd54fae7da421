//! The root of everything that is saved. Writing it is what commits a save.
//!
//! The first two blocks of the file each hold a copy. A save syncs the first before it writes the second, so a power loss
//! can tear only one of them, and the other is then whole. Between saves the copies are equal, so either may be damaged.
//!
//! ```text
//! block = u64(checksum of the rest) "troth segments" u16(format) borsh(Superblock) zeros
//! ```

use super::{Usage, log::LogEnd};
use crate::{
    StoreError,
    file::{BLOCK_BYTES, File, Location},
};
use borsh::{BorshDeserialize, BorshSerialize};
use troth_model::wire::{self, Reader};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8] = b"troth segments";
/// The version of the file's format, and of the rule for a trie's shape.
const FORMAT: u16 = 7;
/// The format of a file without packed images, which Troth 0.2.1 can still open.
const FORMAT_UNPACKED: u16 = 6;
/// The format of the first release. Later ones have only added kinds of records, so such a file needs no conversion.
const FORMAT_MIN: u16 = 5;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// The block has no room for much more.
pub const NOTE_BYTES_MAX: usize = 3072;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Superblock {
    pub sequence: u64,
    pub metadata: Location,
    pub log: LogEnd,
    pub usage: Usage,
    pub note: Vec<u8>,
    /// What a note has beyond [`NOTE_BYTES_MAX`].
    pub rest_of_note: Option<Location>,
}

/// The copy of the superblock that a recovery went by.
pub struct Recovered {
    copy: u64,
    block: Vec<u8>,
}

impl Superblock {
    /// Everything that the superblock points to must be durable already.
    pub fn commit(&self, file: &File, may_be_packed: bool) -> Result<(), StoreError> {
        let mut block = vec![0; CHECKSUM_BYTES];
        block.extend_from_slice(MAGIC);
        wire::put(&mut block, &(if may_be_packed { FORMAT } else { FORMAT_UNPACKED }, self));
        assert!(block.len() <= BLOCK_BYTES, "the note has been cut to fit");
        block.resize(BLOCK_BYTES, 0);
        let checksum = xxh3_64(&block[CHECKSUM_BYTES..]);
        block[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());

        write_copy(file, 0, &block)?;
        file.sync()?;
        // The next save syncs this copy before it overwrites the first.
        write_copy(file, 1, &block)
    }

    /// Reads the newest copy that is whole.
    pub fn read(file: &File) -> Result<(Self, Recovered), StoreError> {
        match (read_copy(file, 0)?, read_copy(file, 1)?) {
            (Some(first), Some(second)) if second.0.sequence > first.0.sequence => Ok(second),
            (first, second) => first.or(second).ok_or_else(|| StoreError::Damaged("it holds no state".into())),
        }
    }
}

impl Recovered {
    /// The process before this one may have written the recovered copy and then died, or failed to sync it, so that it is
    /// only in the operating system's cache. It must be on the disk before the blocks of an older save are reused.
    pub fn make_durable(&self, file: &File) -> Result<(), StoreError> {
        write_copy(file, 1 - self.copy, &self.block)?;
        file.sync()
    }
}

fn write_copy(file: &File, copy: u64, block: &[u8]) -> Result<(), StoreError> {
    file.store.write(copy * BLOCK_BYTES as u64, block).map_err(StoreError::of_write)
}

/// Returns `None` if the copy is missing, torn or damaged.
fn read_copy(file: &File, copy: u64) -> Result<Option<(Superblock, Recovered)>, StoreError> {
    let mut block = vec![0; BLOCK_BYTES];
    match file.store.read(copy * BLOCK_BYTES as u64, &mut block).map_err(StoreError::of_read) {
        Err(StoreError::Damaged(_)) => return Ok(None),
        read => read?,
    }
    let (checksum, rest) = block.split_at(CHECKSUM_BYTES);
    let Some(fields) = rest.strip_prefix(MAGIC).filter(|_| checksum == xxh3_64(rest).to_le_bytes()) else {
        return Ok(None);
    };
    let mut reader = Reader(fields);
    if !(FORMAT_MIN..=FORMAT).contains(&reader.get("superblock")?) {
        return Err(StoreError::Unknown("its format".into()));
    }
    Ok(Some((reader.get("superblock")?, Recovered { copy, block })))
}
