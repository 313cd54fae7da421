//! Sorting more rows than fit in memory: sorted runs in one file, merged at the end.
//!
//! Runs hold only rows. Their keys are as long again, and cheaper to work out twice than to store.

use super::GenesisError;
use rayon::prelude::*;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::File,
    io::{self, BufReader, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};
use troth_trie::Change;

/// Rows, end to end.
#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    spans: Vec<Range<usize>>,
}

impl Rows {
    pub fn push(&mut self, row: &[u8]) {
        self.spans.push(self.bytes.len()..self.bytes.len() + row.len());
        self.bytes.extend_from_slice(row);
    }
}

/// A run is rows in the order of their keys, each after its length.
#[derive(Default)]
pub struct Sorter {
    file: Option<File>,
    spilled: Vec<Range<u64>>,
    last_run: Vec<u8>,
}

impl Sorter {
    /// The run goes to a file in `scratch`. Without one it stays in memory, and must be the last.
    pub fn add_run(
        &mut self,
        rows: &Rows,
        key: impl Fn(&[u8]) -> Result<Vec<u8>, GenesisError> + Sync,
        scratch: Option<&Path>,
    ) -> Result<(), GenesisError> {
        let keyed = rows.spans.par_iter().map(|span| &rows.bytes[span.clone()]).map(|row| Ok((key(row)?, row)));
        let mut keyed = keyed.collect::<Result<Vec<_>, GenesisError>>()?;
        keyed.par_sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        let mut run = Vec::with_capacity(rows.bytes.len() + 4 * keyed.len());
        for (_, row) in keyed {
            run.extend_from_slice(&(row.len() as u32).to_le_bytes());
            run.extend_from_slice(row);
        }
        match scratch {
            None => self.last_run = run,
            Some(_) if run.is_empty() => {}
            Some(scratch) => {
                let file = self.file.take().map_or_else(|| tempfile::tempfile_in(scratch), Ok)?;
                self.file.insert(file).write_all(&run)?;
                let start = self.spilled.last().map_or(0, |before| before.end);
                self.spilled.push(start..start + run.len() as u64);
            }
        }
        Ok(())
    }

    pub fn sorted<K: Fn(&[u8]) -> io::Result<Vec<u8>>>(&self, key: K) -> io::Result<Sorted<'_, K>> {
        let mut runs: Vec<Run> = vec![Box::new(self.last_run.as_slice())];
        if let Some(file) = &self.file {
            let open = |range: &Range<u64>| BufReader::with_capacity(64 << 10, Section { file, range: range.clone() });
            runs.extend(self.spilled.iter().map(|range| Box::new(open(range)) as Run));
        }
        let mut firsts = BinaryHeap::new();
        for (n, run) in runs.iter_mut().enumerate() {
            firsts.extend(read(run, n, &key)?);
        }
        Ok(Sorted { runs, firsts, key })
    }
}

type Run<'a> = Box<dyn io::BufRead + Send + 'a>;
/// A key, its row, and the run that they came from.
type First = Reverse<(Vec<u8>, Arc<[u8]>, usize)>;

pub struct Sorted<'a, K> {
    runs: Vec<Run<'a>>,
    firsts: BinaryHeap<First>,
    key: K,
}

impl<K: Fn(&[u8]) -> io::Result<Vec<u8>>> Sorted<'_, K> {
    /// Empty at the end.
    pub fn next_chunk(&mut self, bytes_max: usize) -> io::Result<Vec<Change>> {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        while let Some(mut first) = self.firsts.peek_mut().filter(|_| bytes < bytes_max) {
            let run = first.0.2;
            let Reverse((key, row, _)) = match read(&mut self.runs[run], run, &self.key)? {
                Some(next) => std::mem::replace(&mut *first, next),
                None => PeekMut::pop(first),
            };
            bytes += key.len() + row.len() + size_of::<Change>();
            chunk.push((key, Some(row)));
        }
        Ok(chunk)
    }
}

fn read(run: &mut Run, number: usize, key: impl Fn(&[u8]) -> io::Result<Vec<u8>>) -> io::Result<Option<First>> {
    if run.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; 4];
    run.read_exact(&mut length)?;
    let mut row = vec![0; u32::from_le_bytes(length) as usize];
    run.read_exact(&mut row)?;
    Ok(Some(Reverse((key(&row)?, row.into(), number))))
}

/// Part of a file, read without moving the file's own position.
struct Section<'a> {
    file: &'a File,
    range: Range<u64>,
}

impl Read for Section<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let most = buffer.len().min((self.range.end - self.range.start) as usize);
        let read = self.file.read_at(&mut buffer[..most], self.range.start)?;
        self.range.start += read as u64;
        Ok(read)
    }
}
