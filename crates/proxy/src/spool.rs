//! A whole answer, waiting to be sent.
//!
//! A row on the wire cannot be taken back, and a later page may fail or start the reading over. So none leaves before
//! all are proven. A long answer waits in a temporary file.

use super::types::Row;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, BufReader, BufWriter, Seek};
use tempfile::SpooledTempFile;

pub const MEMORY_BYTES_MAX: usize = 256 << 10;

pub struct Spool {
    file: BufWriter<SpooledTempFile>,
    rows: u64,
}

/// What has not been sent yet.
pub struct Rows {
    file: BufReader<SpooledTempFile>,
    pub left: u64,
}

impl Spool {
    pub fn new() -> Self {
        Self { file: BufWriter::new(SpooledTempFile::new(MEMORY_BYTES_MAX)), rows: 0 }
    }

    pub fn push(&mut self, row: &Row) -> io::Result<()> {
        self.rows += 1;
        row.serialize(&mut self.file)
    }

    pub fn finish(self) -> io::Result<Rows> {
        let mut file = self.file.into_inner()?;
        file.rewind()?;
        Ok(Rows { file: BufReader::new(file), left: self.rows })
    }
}

impl Rows {
    pub fn of(rows: impl IntoIterator<Item = Row>) -> io::Result<Self> {
        let mut spool = Spool::new();
        rows.into_iter().try_for_each(|row| spool.push(&row))?;
        spool.finish()
    }
}

impl Iterator for Rows {
    type Item = io::Result<Row>;

    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        Some(Row::deserialize_reader(&mut self.file))
    }
}
