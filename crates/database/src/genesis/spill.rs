//! Rows that wait on disk, in *runs* of blocks. They are stored by columns, as the tries will store them, and a run gives
//! its space back as it is read. So a load needs little more room than its result.

use rayon::prelude::*;
use std::{fs::File, io, os::unix::fs::FileExt, path::Path, vec};
use troth_model::wire::{self, Reader};
use troth_trie::Shape;
use xxhash_rust::xxh3::xxh3_64;

/// Giving space back is a slow call, so a run does it only after reading this much.
const RELEASE_BYTES: u64 = 512 << 10;

/// Runs in one nameless file, and perhaps a last one in memory.
#[derive(Default)]
pub struct Spill {
    file: Option<File>,
    file_bytes: u64,
    runs: Vec<Vec<Block>>,
}

/// Rows, each after its length.
enum Block {
    Memory(Vec<u8>),
    Disk { offset: u64, length: usize, checksum: u64 },
}

/// Where a run goes.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    /// The folder for its file. Without one, the run stays in memory.
    pub folder: Option<&'a Path>,
    /// A reader holds one block of each run.
    pub block_bytes: usize,
}

impl Spill {
    /// The `rows` are of the table of `shape`.
    pub fn add_run(&mut self, shape: &Shape, rows: &[&[u8]], to: Destination) -> io::Result<()> {
        let blocks = split(rows, to.block_bytes).into_par_iter();
        let run = match to.folder {
            _ if rows.is_empty() => return Ok(()),
            None => blocks.map(concatenate).map(Block::Memory).collect(),
            Some(folder) => {
                let packed = blocks.map(|rows| troth_trie::pack_rows(shape, rows)).collect::<Option<_>>();
                self.write(packed.ok_or(io::ErrorKind::OutOfMemory)?, folder)?
            }
        };
        self.runs.push(run);
        Ok(())
    }

    fn write(&mut self, blocks: Vec<Vec<u8>>, folder: &Path) -> io::Result<Vec<Block>> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(folder), Ok)?;
        let file = self.file.insert(file);
        let mut run = Vec::with_capacity(blocks.len());
        for bytes in blocks {
            file.write_all_at(&bytes, self.file_bytes)?;
            run.push(Block::Disk { offset: self.file_bytes, length: bytes.len(), checksum: xxh3_64(&bytes) });
            self.file_bytes += bytes.len() as u64;
        }
        Ok(run)
    }

    /// Call it after each run. Dirty pages count against a container's memory, and cannot be reclaimed until they are written.
    pub fn sync(&self) -> io::Result<()> {
        self.file.iter().try_for_each(File::sync_data)
    }

    /// Each run can be read only once.
    pub fn take_runs(&mut self) -> Vec<Run<'_>> {
        let file = self.file.as_ref();
        file.inspect(|file| hints::no_read_ahead(file));
        let open = |blocks: Vec<Block>| Run { file, blocks: blocks.into_iter(), block: Vec::new(), at: 0, kept: None };
        self.runs.drain(..).map(open).collect()
    }
}

fn split<'r, 'a>(rows: &'r [&'a [u8]], block_bytes: usize) -> Vec<&'r [&'a [u8]]> {
    let mut bytes = 0;
    let is_full = move |row: &&[u8]| {
        bytes = if bytes < block_bytes { bytes + row.len() } else { row.len() };
        bytes >= block_bytes
    };
    rows.split_inclusive(is_full).collect()
}

fn concatenate(rows: &[&[u8]]) -> Vec<u8> {
    let mut block = Vec::with_capacity(rows.iter().map(|row| row.len() + 3).sum());
    rows.iter().for_each(|row| wire::put_bytes(&mut block, row));
    block
}

pub struct Run<'a> {
    file: Option<&'a File>,
    blocks: vec::IntoIter<Block>,
    block: Vec<u8>,
    at: usize,
    /// The first offset that has been read and not yet given back.
    kept: Option<u64>,
}

impl Run<'_> {
    pub fn next_row(&mut self) -> io::Result<Option<&[u8]>> {
        self.first_row(true)
    }

    pub fn peek_row(&mut self) -> io::Result<Option<&[u8]>> {
        self.first_row(false)
    }

    #[inline]
    fn first_row(&mut self, takes_it: bool) -> io::Result<Option<&[u8]>> {
        if self.at == self.block.len() {
            self.at = 0;
            self.block = match self.blocks.next() {
                Some(Block::Memory(bytes)) => bytes,
                Some(Block::Disk { offset, length, checksum }) => self.read(offset, length, checksum)?,
                None => Vec::new(),
            };
        }
        if self.block.is_empty() {
            return Ok(None);
        }
        let mut reader = Reader(&self.block[self.at..]);
        let row = reader.bytes().map_err(io::Error::other)?;
        if takes_it {
            self.at = self.block.len() - reader.0.len();
        }
        Ok(Some(row))
    }

    fn read(&mut self, offset: u64, length: usize, checksum: u64) -> io::Result<Vec<u8>> {
        let file = self.file.expect("a block on disk has a file");
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset)?;
        if xxh3_64(&bytes) != checksum {
            return Err(io::Error::other("the disk returned other bytes than were written"));
        }
        let next = self.blocks.as_slice().first();
        if let Some(&Block::Disk { offset, length, .. }) = next {
            hints::prefetch(file, offset, length as u64);
        }
        let start = *self.kept.get_or_insert(offset);
        let end = offset + length as u64;
        if end - start >= RELEASE_BYTES || next.is_none() {
            hints::release(file, start, end - start);
            self.kept = None;
        }
        troth_trie::unpack_rows(&bytes).map_err(io::Error::other)
    }
}

/// A system that refuses any of these only takes more time or more space.
#[cfg(target_os = "linux")]
mod hints {
    use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
    use std::fs::File;

    /// Reading megabytes ahead in each of hundreds of runs would push them out of a small cache before they are used.
    pub fn no_read_ahead(file: &File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    pub fn prefetch(file: &File, offset: u64, length: u64) {
        let _ = fadvise(file, offset, length.try_into().ok(), Advice::WillNeed);
    }

    pub fn release(file: &File, offset: u64, length: u64) {
        let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length);
    }
}

#[cfg(not(target_os = "linux"))]
mod hints {
    use std::fs::File;

    pub fn no_read_ahead(_: &File) {}
    pub fn prefetch(_: &File, _: u64, _: u64) {}
    pub fn release(_: &File, _: u64, _: u64) {}
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::Schema;
    use rand::RngExt;
    use troth_model::{Catalogue, Cell, Era, row, system, system::keys};

    /// The rows need not be sound ones of their table, which is that of the keys.
    fn spill_of(rows: &[impl AsRef<[u8]>], folder: &Path) -> Spill {
        let schema = Schema::new(Catalogue::new(system::tables())).unwrap();
        let shape = &schema.shapes[schema.trie_number(keys::TABLE, 0, Era::Live)];
        let mut spill = Spill::default();
        let rows = Vec::from_iter(rows.iter().map(AsRef::as_ref));
        spill.add_run(shape, &rows, Destination { folder: Some(folder), block_bytes: 16 << 10 }).unwrap();
        spill.sync().unwrap();
        spill
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_run_gives_its_space_back_as_it_is_read() {
        use std::os::unix::fs::MetadataExt;
        let folder = tempfile::tempdir().unwrap();
        let rows: Vec<[u8; 32]> = (0..300_000).map(|_| rand::rng().random()).collect();
        let mut spill = spill_of(&rows, folder.path());
        let file = spill.file.as_ref().unwrap().try_clone().unwrap();
        let whole = file.metadata().unwrap().blocks();
        let mut run = spill.take_runs().remove(0);
        for row in &rows[..200_000] {
            assert_eq!(run.next_row().unwrap(), Some(&row[..]));
        }
        assert!(file.metadata().unwrap().blocks() < whole / 2);
    }

    #[test]
    fn rows_take_about_their_entropy_and_come_back_whole() {
        let folder = tempfile::tempdir().unwrap();
        // Each row holds 10 random bits.
        let row_of = |number: i64| {
            let member = (1 << 40) + rand::rng().random_range(0..1024);
            row::encode(&[Cell::Int(number << 16), Cell::Null, Cell::Bytes(&[7; 32]), Cell::Int(member)])
        };
        let rows = Vec::from_iter((0..20_001).map(row_of));
        let mut spill = spill_of(&rows, folder.path());
        assert!(spill.file_bytes < 3 * rows.len() as u64, "{} bytes", spill.file_bytes);
        let mut run = spill.take_runs().remove(0);
        for row in &rows {
            assert_eq!(run.next_row().unwrap(), Some(&row[..]));
        }
        assert_eq!(run.next_row().unwrap(), None);
    }

    #[test]
    fn a_damaged_block_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let mut spill = spill_of(&[[7; 32]], folder.path());
        spill.file.as_ref().unwrap().write_all_at(&[8], spill.file_bytes - 1).unwrap();
        assert!(spill.take_runs()[0].next_row().is_err());
    }
}
