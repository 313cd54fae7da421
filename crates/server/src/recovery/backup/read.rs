//! Reading a backup, which is trusted no more than a peer is: each chunk of it is checked against the certified header.

use rayon::prelude::*;
use std::{collections::VecDeque, io::ErrorKind, path::Path, sync::Arc};
use troth_database::{Chunk, Database, IndexRange, MemoryBudget, State};
use troth_model::{Header, Network};
use troth_trie::DiskStore;

use super::{
    BackupError, Contents, Report, STATE, folder,
    proof::{Proof, Start},
};
use crate::{Error, folder::cannot};
use troth_node::Anchor;

const CACHE_BYTES: u64 = 16 << 20;
const CHUNKS_AT_ONCE: usize = 12;

/// A finished backup whose header is certified. Its rows have yet to be checked.
pub struct Backup {
    pub anchor: Anchor,
    pub start: Start,
    pub state: State,
    /// That of the anchor's own header, if the backup has it.
    pub certificate: Option<Vec<u8>>,
    /// Whether its file may still have values that have been erased.
    pub needs_scrub: bool,
    may_be_stale: bool,
}

/// Checks every row of the backup in `dir` against a header that a quorum of `network` has certified. It asks no server, and
/// writes nothing.
pub fn check(dir: &Path, network: &Network, report: Report) -> Result<Contents, Error> {
    let backup = Backup::open(dir, network)?;
    backup.check_rows(report)?;
    folder::check_network(dir, network)?;
    backup.contents()
}

/// Whether `dir` is a backup whose proof holds for `header`.
pub fn proves(dir: &Path, network: &Network, header: &Header) -> bool {
    Proof::path(dir, header.height).exists()
        && Backup::open(dir, network).is_ok_and(|backup| backup.anchor.header == *header)
}

impl Backup {
    pub fn open(dir: &Path, network: &Network) -> Result<Self, Error> {
        let store = DiskStore::open_read_only(&dir.join(STATE)).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => BackupError::Missing(dir.into()).into(),
            ErrorKind::WouldBlock => BackupError::InUse(dir.into()).into(),
            _ => cannot("read", dir)(cause),
        })?;
        let opened = Database::open(Arc::new(store), MemoryBudget::of_cache(CACHE_BYTES));
        let (database, state) = opened.map_err(BackupError::of_store)?;
        let (header, finalization) = database.anchor().ok_or_else(|| BackupError::Missing(dir.into()))?;
        database.header().ok_or(BackupError::Unfinished)?;
        let anchor = Anchor { header, finalization };
        let proof = Proof::read(dir, anchor.header.height)?;
        let start = proof.verify(&anchor, network)?;
        if state.root() != anchor.header.state {
            return Err(BackupError::damaged("its state is not the one that its header names"));
        }
        let certificate = proof.later_headers.is_empty().then_some(proof.certificate);
        let needs_scrub = database.unscrubbed_erasures() > 0;
        Ok(Self { anchor, start, state, certificate, needs_scrub, may_be_stale: proof.may_be_stale })
    }

    /// Hashes every row up to the certified root. Views and half-built indexes are derived from those rows and have no chunks,
    /// so the whole file is checked by its checksums too.
    pub fn check_rows(&self, report: Report) -> Result<(), Error> {
        self.read(IndexRange::all_to_copy(self.state.catalogue()), report, |_| Ok(()))?;
        self.check_checksums(&|_, _| ())
    }

    /// Finds any damage to rows that were hashed when they were written, but not a forgery.
    pub fn check_checksums(&self, report: Report) -> Result<(), Error> {
        let entries = self.state.entries()?;
        let in_entries =
            |done: u64, all: u64| report((entries as f64 * done as f64 / all as f64) as u64, Some(entries));
        self.state.check_checksums(&in_entries).map_err(BackupError::of_store)
    }

    /// Hands `take` the verified chunks of `ranges`, a few at a time.
    pub fn read(
        &self,
        ranges: Vec<IndexRange>,
        report: Report,
        mut take: impl FnMut(Vec<Chunk>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut waiting, mut done, all) = (VecDeque::from(ranges), 0, self.state.entries()?);
        while !waiting.is_empty() {
            let next = Vec::from_iter(waiting.drain(..waiting.len().min(CHUNKS_AT_ONCE)));
            let chunks = next.par_iter().filter_map(|range| self.chunk(range).transpose());
            let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
            let may_split = 2 * chunks.len() + waiting.len() <= CHUNKS_AT_ONCE;
            waiting.extend(chunks.iter().flat_map(|chunk| chunk.rest(may_split)));
            done += chunks.iter().map(Chunk::entries).sum::<u64>();
            take(chunks)?;
            report(done, Some(all));
        }
        Ok(())
    }

    pub fn contents(&self) -> Result<Contents, Error> {
        Ok(Contents {
            header: self.anchor.header.clone(),
            rows: self.state.versions()?,
            may_be_stale: self.may_be_stale,
        })
    }

    /// `None` for a range that a restore would build from its table.
    fn chunk(&self, range: &IndexRange) -> Result<Option<Chunk>, Error> {
        let (header, catalogue) = (&self.anchor.header, self.state.catalogue());
        match self.state.chunk(range, header.height, Chunk::BUDGET_BYTES_MAX).map_err(BackupError::of_store)? {
            None if range.can_be_derived(catalogue) => Ok(None),
            bytes => Chunk::verify(range, header.height, header.state, catalogue, &bytes.unwrap_or_default())
                .map(Some)
                .map_err(BackupError::damaged),
        }
    }
}
