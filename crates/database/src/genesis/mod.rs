//! A whole state built from rows in any order, in bounded memory: the first one, or one fetched from peers.
//!
//! Rows are sorted on disk for each index, and each trie is then built from left to right.

mod sorter;

use crate::{
    State,
    execute::{
        Failure, rules,
        tables::{self, Tables},
    },
    saved,
    schema::Schema,
};
use rayon::prelude::*;
use sorter::{Rows, Sorter};
use std::{
    collections::{BTreeSet, HashSet},
    io, iter,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
};
use troth_model::{
    Catalogue, Cell, ColumnId, Era, Header, Height, PublicKey, Reason, RuleKind, TableId, Value, Version,
    row::{self, Cells},
    system::keys,
};
use troth_trie::{Bulk, Change, MemoryBudget, Root, Storage, Store, StoreError};

/// Rows are sorted in memory, and spilled, once they and their keys take about this much.
const HELD_BYTES_MAX: usize = 192 << 20;
const HELD_BYTES_A_ROW: usize = 128;
/// Sorted rows go into a trie in chunks of about this size.
const CHUNK_BYTES: usize = 16 << 20;
/// Half of them are histories, which are mostly small.
const TRIES_AT_ONCE: usize = 12;
const CACHE_BYTES: u64 = 64 << 20;

pub struct Genesis {
    storage: Arc<Storage>,
    schema: Arc<Schema>,
    scratch: PathBuf,
    /// For each table and era, the rows not yet sorted.
    held: Vec<[Rows; 2]>,
    held_bytes: usize,
    /// One for each of the schema's shapes.
    sorters: Vec<Sorter>,
    entries: u64,
    /// The height of the state that [`Self::finish`] builds.
    height: Height,
    report: Box<dyn Fn(u64, u64) + Send + Sync>,
}

#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error("{0}")]
    Rule(String),
    #[error("could not sort the rows on disk: {0}; check the free space")]
    Scratch(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<Reason> for GenesisError {
    fn from(reason: Reason) -> Self {
        Self::Rule(reason.to_string())
    }
}

impl Genesis {
    /// `store` is empty. Large loads put nameless files in the folder `scratch`, about as large as the result.
    pub fn new(store: Arc<dyn Store>, catalogue: Catalogue, scratch: &Path) -> Result<Self, GenesisError> {
        let schema = Schema::new(catalogue)?;
        let held = schema.catalogue.tables().iter().map(|_| Default::default()).collect();
        let sorters = schema.shapes.iter().map(|_| Sorter::default()).collect();
        let (schema, scratch, report) = (schema.into(), scratch.into(), Box::new(|_, _| ()));
        let storage = Storage::new(store, MemoryBudget::of_cache(CACHE_BYTES));
        Ok(Self { storage, schema, scratch, held, held_bytes: 0, sorters, entries: 0, height: Height(0), report })
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.schema.catalogue
    }

    /// Has [`Self::finish`] report how much of how much it has done.
    pub fn on_progress(&mut self, report: impl Fn(u64, u64) + Send + Sync + 'static) {
        self.report = Box::new(report);
    }

    pub fn add_key(&mut self, member: i64, key: PublicKey) -> Result<(), GenesisError> {
        if key.is_weak() {
            return Err(GenesisError::Rule(format!("the key of member {member} is one that anyone could sign for")));
        }
        self.hold(keys::TABLE, &[Cell::Int(0), Cell::Null, Cell::Bytes(&key.0), Cell::Int(member)])
    }

    /// `values` are the declared columns. Rules between rows are checked by [`Self::finish`].
    pub fn insert(&mut self, id: TableId, values: impl AsRef<[Value]>) -> Result<(), GenesisError> {
        self.insert_at(id, Version::default(), values.as_ref())
    }

    /// Inserts a row as if a block had written it at `since`. The state then has the height of its newest row.
    /// This is for benchmarks, because rows with real versions cost more. A network can only start at height 0.
    pub fn insert_at(&mut self, id: TableId, since: Version, values: &[Value]) -> Result<(), GenesisError> {
        self.height = self.height.max(since.height());
        let table = self.catalogue().table(id).expect("the caller found the table");
        let row: Cells = [Cell::Int(since.0), Cell::Null].into_iter().chain(values.iter().map(Value::cell)).collect();
        let checked = rules::is_writable(table).and_then(|()| rules::has_every_column(table, values));
        checked.and_then(|()| rules::is_sound(table, &row))?;
        self.hold(id, &row)
    }

    /// Adds a version of a row, hidden columns and all. Nothing is checked until [`Self::finish_as`].
    pub fn restore(&mut self, id: TableId, bytes: &[u8]) -> Result<(), GenesisError> {
        let row = self.catalogue().table(id).and_then(|table| row::decode(table, bytes).ok());
        self.hold(id, &row.ok_or_else(|| GenesisError::Rule("a row does not fit its table".into()))?)
    }

    fn hold(&mut self, table: TableId, row: &[Cell]) -> Result<(), GenesisError> {
        let era = if row::cell(row, ColumnId::UNTIL) == Cell::Null { Era::Live } else { Era::History };
        let bytes = row::encode(row);
        self.held[usize::from(table.0)][era as usize].push(&bytes);
        self.held_bytes += bytes.len() + HELD_BYTES_A_ROW;
        self.entries += self.schema.indexes(table, Era::Live).count() as u64;
        if self.held_bytes > HELD_BYTES_MAX { self.sort_held(true) } else { Ok(()) }
    }

    fn sort_held(&mut self, spill: bool) -> Result<(), GenesisError> {
        let scratch = spill.then_some(self.scratch.as_path());
        self.sorters.par_iter_mut().zip(&self.schema.shapes).try_for_each(|(sorter, shape)| {
            let key = |bytes: &[u8]| {
                tables::key_within_bounds(shape, &row::decode(&shape.table, bytes).map_err(StoreError::from)?)
                    .map_err(GenesisError::from)
            };
            sorter.add_run(&self.held[usize::from(shape.id.table.0)][shape.id.era as usize], key, scratch)
        })?;
        self.held.fill_with(Default::default);
        self.held_bytes = 0;
        Ok(())
    }

    /// Builds and saves the state. The store holds no state unless this succeeds.
    /// It waits for rayon's threads, so it must not be called from one.
    pub fn finish(mut self) -> Result<State, GenesisError> {
        let state = self.build_all(self.height)?;
        self.check_between_rows(&state)?;
        saved::create(&state, None)?;
        Ok(state)
    }

    /// The same for restored rows, which must make the very state of `header`. That vouches for every rule.
    /// The header and its certificate are saved with it: see [`crate::Database::anchor`].
    pub fn finish_as(mut self, header: &Header, certificate: &[u8]) -> Result<State, GenesisError> {
        let state = self.build_all(header.height)?;
        if state.root() != header.state {
            return Err(GenesisError::Rule(format!("the rows are not the state at height {}", header.height)));
        }
        saved::create(&state, Some((header.clone(), certificate.to_vec())))?;
        Ok(state)
    }

    fn build_all(&mut self, height: Height) -> Result<State, GenesisError> {
        self.sort_held(false)?;
        let (genesis, done, mut roots) = (&*self, &AtomicU64::new(0), Vec::new());
        for positions in Vec::from_iter(0..self.sorters.len()).chunks(TRIES_AT_ONCE) {
            thread::scope(|scope| {
                let builds = Vec::from_iter(
                    positions.iter().map(|&position| scope.spawn(move || genesis.build(position, done))),
                );
                roots.extend(builds.into_iter().map(|build| build.join().expect("a build does not panic")));
            });
        }
        let roots = roots.into_iter().collect::<Result<_, _>>()?;
        Ok(State::new(height, self.schema.clone(), self.storage.clone(), roots, 0))
    }

    fn build(&self, position: usize, done: &AtomicU64) -> Result<Root, GenesisError> {
        let shape = &self.schema.shapes[position];
        let (mut bulk, mut last_key) = (Bulk::new(shape, &self.storage), Vec::new());
        self.for_each_chunk(position, |chunk| {
            // Only a primary key can repeat: every other key ends in it.
            let keys_before = [&last_key].into_iter().chain(chunk.iter().map(|(key, _)| key));
            if let Some((_, (_, Some(bytes)))) = keys_before.zip(&chunk).find(|(before, (key, _))| *before == key) {
                let row = row::decode(&shape.table, bytes).map_err(StoreError::from)?;
                return Err(rules::repeated_primary_key(&shape.table, &row).into());
            }
            last_key = chunk.last().map(|(key, _)| key.clone()).unwrap_or_default();

            let count = chunk.len() as u64;
            bulk.append(chunk)?;
            (self.report)(done.fetch_add(count, Ordering::Relaxed) + count, self.entries);
            Ok(())
        })?;
        Ok(bulk.finish())
    }

    fn check_between_rows(&self, state: &State) -> Result<(), GenesisError> {
        for (id, table) in (0..).map(TableId).zip(state.catalogue().tables()) {
            let lists: Vec<_> = table.rules.iter().filter_map(|rule| columns_between_rows(&rule.kind)).collect();
            let columns = BTreeSet::from_iter(lists.concat());
            if lists.is_empty() {
                continue;
            }
            let check = |tables: &mut Tables, bytes: &Arc<[u8]>| {
                tables.begin(Version::default(), u64::MAX);
                let row = row::decode(table, bytes)?;
                tables.balances.note(id, table, &row, 0);
                rules::fits_among_others(tables, id, &row).and_then(|()| tables.end())
            };
            // Rows that agree in those columns pass or fail together, and millions may share a few parents.
            let essence = |bytes: &[u8]| {
                let row = row::decode(table, bytes).unwrap_or_default();
                row::encode(&columns.iter().map(|&column| row::cell(&row, column)).collect::<Cells>())
            };
            let mut checked = HashSet::new();
            self.for_each_chunk(self.schema.primary(id), |chunk| {
                if checked.iter().map(|one: &Vec<u8>| one.len() + HELD_BYTES_A_ROW).sum::<usize>() > CHUNK_BYTES {
                    checked.clear();
                }
                let rows: Vec<_> =
                    chunk.into_par_iter().filter_map(|(_, row)| row).map(|row| (essence(&row), row)).collect();
                let rows: Vec<_> =
                    rows.into_iter().filter_map(|(essence, row)| checked.insert(essence).then_some(row)).collect();
                rows.par_iter().with_min_len(256).try_for_each_init(|| Tables::new(state), check).map_err(|failure| {
                    match failure {
                        Failure::Rejected(reason) | Failure::Aborted(reason) => reason.into(),
                        Failure::Store(error) => error.into(),
                    }
                })
            })?;
        }
        Ok(())
    }

    /// The next chunk is read while `use_chunk` works on this one.
    fn for_each_chunk(
        &self,
        position: usize,
        mut use_chunk: impl FnMut(Vec<Change>) -> Result<(), GenesisError>,
    ) -> Result<(), GenesisError> {
        let shape = &self.schema.shapes[position];
        let key =
            |bytes: &[u8]| Ok(shape.key.of(&row::decode(&shape.table, bytes).map_err(io::Error::other)?, shape.id.era));
        let mut sorted = self.sorters[position].sorted(key)?;
        let chunks = iter::from_fn(move || {
            Some(sorted.next_chunk(CHUNK_BYTES)).filter(|chunk| !chunk.as_ref().is_ok_and(Vec::is_empty))
        });
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(0);
            scope.spawn(move || chunks.map(|chunk| sender.send(chunk)).take_while(Result::is_ok).count());
            receiver.into_iter().try_for_each(|chunk| use_chunk(chunk?))
        })
    }
}

/// The columns by which a rule compares a row with others, if it does.
fn columns_between_rows(rule: &RuleKind) -> Option<&[ColumnId]> {
    match rule {
        RuleKind::Unique(columns) | RuleKind::References { columns, .. } => Some(columns),
        RuleKind::Balance(balance) => Some(&balance.group_by),
        RuleKind::System | RuleKind::OwnedBy(_) | RuleKind::Check(_) => None,
    }
}
