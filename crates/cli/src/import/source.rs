//! The first step of an import: the whole input is read and parsed once, into a scratch file.
//!
//! Everything that is sent comes from that copy, so what is sent is what was checked, and a pipe works as a file does.

use super::scratch::{Run, Spool};
use crate::{
    csv::{Notation, Rows},
    files,
};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use indicatif::ProgressBar;
use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::fd::AsFd,
    path::Path,
};
use troth_model::{Table, Value};

pub struct Source {
    pub lines: Run<Line>,
    pub last_line: u64,
    pub unreadable_lines: u64,
    /// Why the end of a record could not be found, so that nothing from there on is among the lines.
    pub unreadable_rest: Option<anyhow::Error>,
    /// An import is known by what its file holds, so that a moved file is resumed and a changed one is not.
    pub identity: blake3::Hash,
    file: File,
    /// Where reading began, unless the input is a pipe.
    start: Option<u64>,
    destination: blake3::Hasher,
}

/// One record of the file.
#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    /// The number of the first line of its group.
    pub group: u64,
    pub number: u64,
    pub row: Result<Vec<Value>, Unreadable>,
}

#[derive(BorshSerialize, BorshDeserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unreadable {
    pub why: String,
    /// The value of each declared column, if it could be read.
    pub values: Vec<Option<Value>>,
}

impl Source {
    /// `-` is the standard input.
    pub fn open(path: &Path) -> Result<File> {
        if path == "-" { Ok(io::stdin().as_fd().try_clone_to_owned()?.into()) } else { files::open(path) }
    }

    /// `destination` has hashed where the rows go. The scratch file is made in `dir`.
    pub fn read(
        mut file: File,
        table: &Table,
        notation: Notation,
        destination: blake3::Hasher,
        dir: &Path,
        bar: &ProgressBar,
    ) -> Result<Self> {
        let metadata = file.metadata()?;
        let start = metadata.is_file().then(|| file.stream_position()).transpose()?;
        bar.set_length(metadata.len());
        let mut input = Hashing { input: bar.wrap_read(&file), hasher: destination.clone() };
        let mut rows = Rows::new(&mut input, table, notation);
        rows.read_header().with_context(|| format!("line {}", rows.line()))?;
        if let Some(column) = rows.named_columns().find(|column| column.is_identity()) {
            bail!("validators generate the column {}, so remove it from the file", column.name);
        }

        let cannot_copy = || format!("cannot keep a copy of the rows in {}", dir.display());
        let mut spool = Spool::new(dir).with_context(cannot_copy)?;
        let mut unreadable_lines = 0;
        let unreadable_rest = loop {
            match rows.advance() {
                Ok(true) => {}
                Ok(false) => break None,
                Err(error) if error.is::<io::Error>() => return Err(error),
                Err(error) => {
                    break Some(error.context(format!("line {}, and nothing after it was read", rows.line())));
                }
            }
            let row = rows.row().map(<[_]>::to_vec);
            let row = row.map_err(|why| Unreadable { why: format!("{why:#}"), values: rows.readable_values() });
            unreadable_lines += u64::from(row.is_err());
            spool.push(&Line { group: rows.line(), number: rows.line(), row }).with_context(cannot_copy)?;
        };
        let last_line = rows.line();
        io::copy(&mut input, &mut io::sink())?;
        let identity = input.hasher.finalize();
        let lines = spool.end_run().with_context(cannot_copy)?;
        Ok(Self { lines, last_line, unreadable_lines, unreadable_rest, identity, file, start, destination })
    }

    /// A file that was being written while it was read may have given a torn row, or rows of two versions.
    pub fn ensure_unchanged(&mut self) -> Result<()> {
        let Some(start) = self.start else { return Ok(()) };
        self.file.seek(SeekFrom::Start(start))?;
        ensure!(
            self.destination.clone().update_reader(&self.file)?.finalize() == self.identity,
            "the file changed while it was checked, so nothing was sent; run this again once it is complete"
        );
        Ok(())
    }
}

struct Hashing<R> {
    input: R,
    hasher: blake3::Hasher,
}

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.hasher.update(&buffer[..count]);
        Ok(count)
    }
}
