//! Collections that live in nameless files, so that an import's memory does not grow with its input.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Seek},
    marker::PhantomData,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

/// Writes items to a file, in runs.
pub struct Spool<T> {
    writer: BufWriter<Arc<File>>,
    run_start: u64,
    items: PhantomData<T>,
}

/// Items that can be read any number of times, in the order in which they were written.
pub struct Run<T>(Section, PhantomData<T>);

pub struct Items<T>(BufReader<Section>, PhantomData<T>);

#[derive(Clone)]
struct Section {
    file: Arc<File>,
    bytes: Range<u64>,
}

impl<T: BorshSerialize> Spool<T> {
    pub fn new(dir: &Path) -> io::Result<Self> {
        let writer = BufWriter::with_capacity(256 << 10, Arc::new(tempfile::tempfile_in(dir)?));
        Ok(Self { writer, run_start: 0, items: PhantomData })
    }

    pub fn push(&mut self, item: &T) -> io::Result<()> {
        item.serialize(&mut self.writer)
    }

    /// Returns the items that were pushed since the last call.
    pub fn end_run(&mut self) -> io::Result<Run<T>> {
        let bytes = self.run_start..self.writer.seek(io::SeekFrom::End(0))?;
        self.run_start = bytes.end;
        Ok(Run(Section { file: self.writer.get_ref().clone(), bytes }, PhantomData))
    }
}

impl<T> Clone for Run<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<T> Run<T> {
    pub fn items(&self) -> Items<T> {
        Items(BufReader::with_capacity(16 << 10, self.0.clone()), PhantomData)
    }
}

impl<T: BorshDeserialize> Items<T> {
    pub fn read(&mut self) -> io::Result<Option<T>> {
        if self.0.fill_buf()?.is_empty() { Ok(None) } else { T::deserialize_reader(&mut self.0).map(Some) }
    }
}

impl<T: BorshDeserialize> Iterator for Items<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

impl Read for Section {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let most = (self.bytes.end - self.bytes.start).min(buffer.len() as u64) as usize;
        let count = self.file.read_at(&mut buffer[..most], self.bytes.start)?;
        self.bytes.start += count as u64;
        Ok(count)
    }
}

/// A merge sort of more items than fit in memory.
pub struct Sorter<T> {
    spool: Spool<T>,
    runs: Vec<Run<T>>,
    unsorted: Vec<T>,
    unsorted_bytes: usize,
}

pub struct Sorted<T> {
    runs: Vec<Items<T>>,
    /// The next item of each run that has one, with the number of that run.
    heads: BinaryHeap<Reverse<(T, usize)>>,
}

impl<T: BorshSerialize + BorshDeserialize + Ord> Sorter<T> {
    /// This counts encoded bytes. Rows take about ten times as much in memory.
    const RUN_BYTES: usize = 2 << 20;

    pub fn new(dir: &Path) -> io::Result<Self> {
        Ok(Self { spool: Spool::new(dir)?, runs: Vec::new(), unsorted: Vec::new(), unsorted_bytes: 0 })
    }

    pub fn push(&mut self, item: T) -> io::Result<()> {
        self.unsorted_bytes += borsh::object_length(&item)?;
        self.unsorted.push(item);
        if self.unsorted_bytes < Self::RUN_BYTES { Ok(()) } else { self.write_run() }
    }

    pub fn finish(mut self) -> io::Result<Sorted<T>> {
        self.write_run()?;
        let mut sorted = Sorted { runs: self.runs.iter().map(Run::items).collect(), heads: BinaryHeap::new() };
        (0..self.runs.len()).try_for_each(|run| sorted.advance(run))?;
        Ok(sorted)
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.unsorted.sort_unstable();
        self.unsorted.drain(..).try_for_each(|item| self.spool.push(&item))?;
        self.unsorted_bytes = 0;
        self.runs.push(self.spool.end_run()?);
        Ok(())
    }
}

impl<T: BorshDeserialize + Ord> Sorted<T> {
    pub fn read(&mut self) -> io::Result<Option<T>> {
        let Some(Reverse((item, run))) = self.heads.pop() else { return Ok(None) };
        self.advance(run)?;
        Ok(Some(item))
    }

    fn advance(&mut self, run: usize) -> io::Result<()> {
        self.heads.extend(self.runs[run].read()?.map(|item| Reverse((item, run))));
        Ok(())
    }
}

impl<T: BorshDeserialize + Ord> Iterator for Sorted<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

/// Items that are found by their offsets.
pub struct Shelf<T> {
    file: Arc<File>,
    end: u64,
    items: PhantomData<T>,
}

impl<T: BorshSerialize + BorshDeserialize> Shelf<T> {
    pub fn new(dir: &Path) -> io::Result<Self> {
        Ok(Self { file: Arc::new(tempfile::tempfile_in(dir)?), end: 0, items: PhantomData })
    }

    /// Returns its offset.
    pub fn push(&mut self, item: &T) -> io::Result<u64> {
        let offset = self.end;
        self.end += borsh::object_length(item)? as u64;
        self.set(offset, item).map(|()| offset)
    }

    pub fn get(&self, offset: u64) -> io::Result<T> {
        let section = Section { file: self.file.clone(), bytes: offset..self.end };
        T::deserialize_reader(&mut BufReader::with_capacity(512, section))
    }

    /// The item's encoding must be as long as that of the one which it replaces.
    pub fn set(&self, offset: u64, item: &T) -> io::Result<()> {
        self.file.write_all_at(&borsh::to_vec(item)?, offset)
    }
}

/// A union-find of the numbers from 1 up, in which each set is known by its least member.
///
/// The file has 8 bytes for each number, which hold its parent, or 0 if it has none.
pub struct DisjointSets(File);

impl DisjointSets {
    pub fn new(dir: &Path, greatest: u64) -> io::Result<Self> {
        let file = tempfile::tempfile_in(dir)?;
        file.set_len((greatest + 1) * 8)?;
        Ok(Self(file))
    }

    pub fn join(&mut self, one: u64, other: u64) -> io::Result<()> {
        let one = self.least(one)?;
        let other = self.least(other)?;
        if one == other { Ok(()) } else { self.set_parent(one.max(other), one.min(other)) }
    }

    pub fn least(&mut self, mut member: u64) -> io::Result<u64> {
        let mut child = None;
        while let Some(parent) = self.parent(member)? {
            // Pointing each member at its grandparent keeps the paths short.
            if let Some(child) = child.replace(member) {
                self.set_parent(child, parent)?;
            }
            member = parent;
        }
        Ok(member)
    }

    fn parent(&self, member: u64) -> io::Result<Option<u64>> {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, member * 8)?;
        Ok(Some(u64::from_le_bytes(bytes)).filter(|&parent| parent != 0))
    }

    fn set_parent(&mut self, member: u64, parent: u64) -> io::Result<()> {
        self.0.write_all_at(&parent.to_le_bytes(), member * 8)
    }
}

#[test]
fn several_runs_are_merged_in_order() {
    const COUNT: u64 = 600_011;
    let mut sorter = Sorter::new(&std::env::temp_dir()).unwrap();
    (0..COUNT).for_each(|n| sorter.push(n * 7919 % COUNT).unwrap());
    let mut sorted = sorter.finish().unwrap();
    assert_eq!(sorted.runs.len(), 3);
    assert!(std::iter::from_fn(|| sorted.read().unwrap()).eq(0..COUNT));
}
