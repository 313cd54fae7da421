//! Which rows an unfinished index holds.
//!
//! It holds exactly the versions that lie at or before its job's cursor, and writes maintain only that part. So a state is a
//! function of its rows in the middle of a build too, and can be fetched or repaired like any other.

use super::{Failure, search::Search, work::Work};
use crate::{State, price::Price, schema::Schema};
use std::sync::Arc;
use troth_model::{Cell, Era, IndexState, Job, JobStatus, Key, Malformed, Table, TableId, TrieId, row};
use troth_trie::{Shape, StoreError};

/// The one index that is being filled. Any other unfinished index is empty.
#[derive(Clone)]
pub struct PartialBuild {
    pub table: TableId,
    pub index: u8,
    primary_key: Key,
    cursor: Vec<u8>,
}

impl PartialBuild {
    pub fn of(job: &Job, schema: &Schema) -> Result<Self, Malformed> {
        let (id, table) = job.table_in(&schema.catalogue)?;
        // A finished index is ready only from the next block on, and takes every row until then.
        let cursor = if job.status == JobStatus::Done { vec![u8::MAX] } else { job.cursor.clone() };
        let primary_key = schema.shapes[schema.primary(id)].key.clone();
        Ok(Self { table: id, index: job.index_in(table)?, primary_key, cursor })
    }

    /// Whether `shape` is one of this index's tries, and the build has passed `row`.
    pub fn covers(&self, shape: &Shape, row: &[Cell]) -> bool {
        let TrieId { table, index, era } = shape.id;
        (table, index) == (self.table, self.index) && cursor_at(&self.primary_key, era, row) <= self.cursor
    }
}

/// Cursors sort as a job meets the rows: the live ones by their primary key, and then the history.
pub fn cursor_at(primary_key: &Key, era: Era, row: &[Cell]) -> Vec<u8> {
    let mut cursor = Vec::with_capacity(32);
    cursor.push(era as u8);
    primary_key.write(row, era, &mut cursor);
    cursor
}

/// A job, and the bytes of its row.
pub type StoredJob = (Job, Arc<[u8]>);

pub fn oldest_first(jobs: &Table, rows: Vec<Arc<[u8]>>) -> Result<Vec<StoredJob>, Malformed> {
    let decode = |bytes: &Arc<[u8]>| Ok((Job::from_row(&row::decode(jobs, bytes)?)?, bytes.clone()));
    let mut jobs = rows.iter().map(decode).collect::<Result<Vec<_>, Malformed>>()?;
    jobs.sort_by_key(|(job, _)| job.number);
    Ok(jobs)
}

impl State {
    pub(crate) fn partial_build(&self) -> Result<Option<PartialBuild>, StoreError> {
        let schema = &self.0.schema;
        let is_building = |shape: &Shape| shape.index().state == IndexState::Building;
        let Some(jobs) = schema.jobs.filter(|_| schema.shapes.iter().any(is_building)) else { return Ok(None) };
        let trie = schema.primary(jobs);
        let pending = self.read_freely(trie, |search| search.rows(&JobStatus::Pending.condition(), usize::MAX))?;
        let Some((job, _)) = oldest_first(&schema.shapes[trie].table, pending)?.into_iter().next() else {
            return Ok(None);
        };
        Ok(job.kind.fills_tries().then(|| PartialBuild::of(&job, schema)).transpose()?)
    }

    /// Runs a search that nobody pays for, and that only the store can fail.
    pub(crate) fn read_freely<T>(
        &self,
        trie: usize,
        read: impl FnOnce(Search) -> Result<T, Failure>,
    ) -> Result<T, StoreError> {
        let work = &mut Work::up_to(u64::MAX);
        let search = Search { walk: self.walk(trie), top: self.0.roots[trie].node(), work, price: Price::default() };
        read(search).map_err(|failure| match failure {
            Failure::Store(error) => error,
            Failure::Aborted(reason) | Failure::Rejected(reason) => unreachable!("a free search failed: {reason}"),
        })
    }
}
