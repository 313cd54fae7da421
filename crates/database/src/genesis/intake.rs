//! The first half of a load. Rows gather in a batch, while another thread sorts and spills the batch before.

use super::{
    StateBuilderError,
    between_rows::Sample,
    sizes::Sizes,
    sorter::{self, Packed, Selection},
    spill::{Destination, Spill},
};
use crate::schema::Schema;
use std::{
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};
use troth_model::{Era, TableId};

/// What sorting takes for each row, apart from the row itself.
pub const SORTING_BYTES_PER_ROW: usize = 128;

pub struct Intake {
    schema: Arc<Schema>,
    pub scratch: PathBuf,
    batch: Batch,
    /// The thread that has the runs, if they are not in `runs`.
    spilling: Option<JoinHandle<Result<Runs, StateBuilderError>>>,
    runs: Option<Runs>,
}

/// All the rows that have been sorted.
pub struct Runs {
    /// One for each of the schema's shapes.
    pub by_trie: Vec<Spill>,
    /// One for each table.
    pub samples: Vec<Sample>,
    /// How many rows the tries of all indexes will hold.
    pub entries: u64,
}

struct Batch {
    /// For each table and era.
    rows: Vec<[Packed; 2]>,
    bytes: usize,
    needs_checks: bool,
}

impl Intake {
    pub fn new(schema: Arc<Schema>, scratch: &Path) -> Self {
        let by_trie = schema.shapes.iter().map(|_| Spill::default()).collect();
        let samples = schema.catalogue.tables().iter().map(Sample::new).collect();
        let runs = Some(Runs { by_trie, samples, entries: 0 });
        Self { batch: Batch::new(&schema), schema, scratch: scratch.into(), spilling: None, runs }
    }

    /// Notes that the next row has yet to be checked against the others.
    pub fn require_checks(&mut self) {
        self.batch.needs_checks = true;
    }

    pub fn add(&mut self, table: TableId, era: Era, row: &[u8], sizes: &Sizes) -> Result<(), StateBuilderError> {
        self.batch.rows[usize::from(table.0)][era as usize].push(row);
        self.batch.bytes += row.len() + SORTING_BYTES_PER_ROW;
        if self.batch.bytes > sizes.batch_bytes {
            let runs = self.take_runs()?;
            let batch = mem::replace(&mut self.batch, Batch::new(&self.schema));
            let schema = self.schema.clone();
            let scratch = self.scratch.clone();
            let sizes = *sizes;
            let spill = move || batch.sort_into(runs, &schema, Some(&scratch), &sizes);
            self.spilling = Some(thread::Builder::new().name("sorter".into()).spawn(spill)?);
        }
        Ok(())
    }

    /// A load that fits in one batch never touches the scratch folder.
    pub fn finish(mut self, sizes: &Sizes) -> Result<Runs, StateBuilderError> {
        let scratch = self.spilling.is_some().then(|| self.scratch.clone());
        let runs = self.take_runs()?;
        self.batch.sort_into(runs, &self.schema, scratch.as_deref(), sizes)
    }

    fn take_runs(&mut self) -> Result<Runs, StateBuilderError> {
        match self.spilling.take() {
            Some(thread) => thread.join().expect("sorting does not panic"),
            None => self.runs.take().ok_or_else(|| StateBuilderError::Rule("the load has already failed".into())),
        }
    }
}

impl Batch {
    fn new(schema: &Schema) -> Self {
        let rows = schema.catalogue.tables().iter().map(|_| Default::default()).collect();
        Self { rows, bytes: 0, needs_checks: false }
    }

    fn sort_into(
        self,
        mut runs: Runs,
        schema: &Schema,
        folder: Option<&Path>,
        sizes: &Sizes,
    ) -> Result<Runs, StateBuilderError> {
        let to = Destination { folder, block_bytes: sizes.block_bytes };
        let rows = Vec::from_iter(self.rows.iter().map(|eras| eras.each_ref().map(Packed::slices)));
        // One index at a time, so that memory does not grow with their number. Each is sorted while the one before reaches the disk.
        let sort = || {
            let (mut selections, mut unsynced) = (<[Selection; 2]>::default(), None);
            for (trie, (shape, spill)) in schema.shapes.iter().zip(&mut runs.by_trie).enumerate() {
                let rows = &rows[usize::from(shape.id.table.0)][shape.id.era as usize];
                if shape.index().is_ready() && !rows.is_empty() {
                    let selection = &mut selections[shape.id.era as usize];
                    let add_run = || sorter::add_run(schema, trie, selection.of(schema, trie, rows)?, spill, to);
                    let (entries, synced) = rayon::join(add_run, || unsynced.map_or(Ok(()), Spill::sync));
                    synced?;
                    runs.entries += entries?;
                    unsynced = Some(&*spill);
                }
            }
            Ok::<_, StateBuilderError>(unsynced.map_or(Ok(()), Spill::sync)?)
        };
        let sample = || {
            let tables = (0..).map(TableId).zip(&rows).filter(|_| self.needs_checks);
            tables.zip(&mut runs.samples).try_for_each(|((table, rows), sample)| {
                let shape = &schema.shapes[schema.trie_number(table, 0, Era::Live)];
                sample.add(shape, &rows[Era::Live as usize], to, sizes.chunk_bytes)
            })
        };
        let (sorted, sampled) = rayon::join(sort, sample);
        sorted?;
        sampled?;
        Ok(runs)
    }
}
