//! A whole answer, waiting to be sent.
//!
//! A row on the wire cannot be taken back, and a later page may fail or start the reading over. So none leaves before
//! all are proven. A long answer waits in a temporary file, and all those files together take at most half of the disk's room.

use super::types::Row;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    env,
    io::{self, BufReader, BufWriter, Seek},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};
use tempfile::SpooledTempFile;

pub const MEMORY_BYTES_MAX: usize = 256 << 10;

/// Room on the disk is claimed in steps of this size.
const CLAIM_BYTES: u64 = 1 << 20;

/// By all spools together.
static CLAIMED: AtomicU64 = AtomicU64::new(0);

pub struct Spool {
    file: BufWriter<SpooledTempFile>,
    rows: u64,
    bytes: u64,
    claim: Claim,
    /// Tells how many bytes of the disk are free.
    free_bytes: fn() -> io::Result<u64>,
}

/// What has not been sent yet.
pub struct Rows {
    file: BufReader<SpooledTempFile>,
    pub left: u64,
    _claim: Claim,
}

/// One file's part of [`CLAIMED`].
struct Claim(u64);

impl Claim {
    fn grow(&mut self, free_bytes: u64) -> io::Result<()> {
        self.0 += CLAIM_BYTES;
        if CLAIMED.fetch_add(CLAIM_BYTES, Relaxed) + CLAIM_BYTES > free_bytes {
            let problem = "the answers would take over half of the room for temporary files; \
                           ask for fewer rows, close cursors, or start the proxy with TMPDIR on a larger disk";
            return Err(io::Error::new(io::ErrorKind::StorageFull, problem));
        }
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        CLAIMED.fetch_sub(self.0, Relaxed);
    }
}

fn free_bytes() -> io::Result<u64> {
    let disk = rustix::fs::statvfs(env::temp_dir())?;
    // Some file systems have no size.
    Ok(if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) })
}

impl Spool {
    pub fn new() -> Self {
        let file = BufWriter::new(SpooledTempFile::new(MEMORY_BYTES_MAX));
        Self { file, rows: 0, bytes: 0, claim: Claim(0), free_bytes }
    }

    pub fn push(&mut self, row: &Row) -> io::Result<()> {
        self.rows += 1;
        self.bytes += borsh::object_length(row)? as u64;
        while self.bytes > self.claim.0.max(MEMORY_BYTES_MAX as u64) {
            self.claim.grow((self.free_bytes)()?)?;
        }
        row.serialize(&mut self.file)
    }

    pub fn finish(self) -> io::Result<Rows> {
        let mut file = self.file.into_inner()?;
        file.rewind()?;
        Ok(Rows { file: BufReader::new(file), left: self.rows, _claim: self.claim })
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

#[test]
fn long_answers_share_a_limit_on_the_disk_that_never_stops_a_short_one() {
    let spool = |kibibytes| {
        let mut spool = Spool { free_bytes: || Ok(4 << 20), ..Spool::new() };
        (0..kibibytes).try_for_each(|_| spool.push(&vec![Some("a".repeat(1 << 10))]))?;
        spool.finish()
    };
    let first = spool(4000).unwrap();
    assert!(spool(1000).is_err_and(|error| error.kind() == io::ErrorKind::StorageFull));
    assert!(spool(200).is_ok());
    drop(first);
    assert_eq!(spool(4000).unwrap().count(), 4000);
}
