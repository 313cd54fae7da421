//! The files of a state sync, which must outlast a power loss at any moment.
//!
//! ```text
//! file  = frame*
//! frame = u64(checksum) u32(length) lz4(borsh(value))
//! ```
//!
//! Each checksum is seeded with the one before it, and the first with a number that names the file. So a reader stops at
//! the first frame that is torn, zeroed, misplaced, or left over from an earlier attempt, and only the rest is fetched again.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};
use troth_model::wire;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const HEAD_BYTES: usize = 12;
/// No reply makes a frame this long, so a damaged length cannot make a reader allocate more.
const FRAME_BYTES_MAX: u64 = 32 << 20;
/// These bound what a power loss costs, and the dirty pages that count against the server's memory.
const SYNC_EVERY: Duration = Duration::from_secs(1);
const UNSYNCED_BYTES_MAX: u64 = 4 << 20;

/// A file that is read up to its last whole frame, and then appended to.
pub struct FrameFile {
    file: File,
    /// The end of the last frame that was read or written, and its checksum.
    offset: u64,
    checksum: u64,
    synced_offset: u64,
    synced_at: Instant,
}

impl FrameFile {
    pub fn open(path: &Path, seed: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // A process that was killed may have left frames that are only in the system's cache.
        file.sync_data()?;
        File::open(path.parent().expect("the file is in a folder"))?.sync_all()?;
        Ok(Self { file, offset: 0, checksum: seed, synced_offset: 0, synced_at: Instant::now() })
    }

    /// `None` at the end of the whole frames.
    pub fn read<T: BorshDeserialize>(&mut self) -> io::Result<Option<T>> {
        let Some(head) = self.read_at(self.offset, HEAD_BYTES as u64)? else { return Ok(None) };
        let (checksum, length): (u64, u32) = borsh::from_slice(&head)?;
        let Some(body) = self.read_at(self.offset + HEAD_BYTES as u64, length.into())? else { return Ok(None) };
        if xxh3_64_with_seed(&body, self.checksum) != checksum {
            return Ok(None);
        }
        let value = borsh::from_slice(&lz4::block::decompress(&body, None)?)?;
        self.advance(checksum, body.len());
        self.synced_offset = self.offset;
        Ok(Some(value))
    }

    /// Writes over whatever follows the last frame that was read or written.
    pub fn append(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let body = lz4::block::compress(&wire::encode(value), None, true)?;
        let checksum = xxh3_64_with_seed(&body, self.checksum);
        self.file.write_all_at(&[&wire::encode(&(checksum, body.len() as u32))[..], &body].concat(), self.offset)?;
        self.advance(checksum, body.len());
        let is_due = self.synced_at.elapsed() >= SYNC_EVERY || self.offset - self.synced_offset >= UNSYNCED_BYTES_MAX;
        if is_due { self.sync() } else { Ok(()) }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.synced_offset = self.offset;
        self.synced_at = Instant::now();
        Ok(())
    }

    fn advance(&mut self, checksum: u64, body_bytes: usize) {
        self.offset += (HEAD_BYTES + body_bytes) as u64;
        self.checksum = checksum;
    }

    fn read_at(&self, offset: u64, length: u64) -> io::Result<Option<Vec<u8>>> {
        if length > FRAME_BYTES_MAX {
            return Ok(None);
        }
        let mut bytes = vec![0; length as usize];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(Some(bytes)),
            Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => Ok(None),
            Err(cause) => Err(cause),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, iter};

    fn read_all(path: &Path, seed: u64) -> (Vec<String>, FrameFile) {
        let mut file = FrameFile::open(path, seed).unwrap();
        (iter::from_fn(|| file.read().unwrap()).collect(), file)
    }

    #[test]
    fn damage_anywhere_costs_only_the_frames_from_there_on() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("part");
        let values = ["first", "second", "third"];
        let mut file = FrameFile::open(&path, 7).unwrap();
        let ends = values.map(|value| file.append(&value).map(|()| file.offset as usize).unwrap());
        let whole = fs::read(&path).unwrap();
        assert!(read_all(&path, 8).0.is_empty(), "the frames belong to another file");

        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 0x40;
            let mut zeroed = whole.clone();
            zeroed[at..].fill(0);
            for damaged in [flipped, zeroed, whole[..at].to_vec()] {
                let is_intact = |&&end: &&usize| damaged.get(..end) == Some(&whole[..end]);
                let kept = ends.iter().take_while(is_intact).count();
                fs::write(&path, &damaged).unwrap();
                let (found, mut file) = read_all(&path, 7);
                assert_eq!(found, values[..kept]);

                // The new frame is as long as the second, so the third is in place after it, but must not be read.
                file.append(&"SECOND").unwrap();
                assert_eq!(read_all(&path, 7).0, [&values[..kept], &["SECOND"]].concat());
            }
        }
    }
}
