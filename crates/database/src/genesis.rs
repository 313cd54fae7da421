//! A whole state built from rows in any order, in bounded memory: the first one, or one that is rebuilt from its rows.
//!
//! Rows are sorted on disk for each index, and each trie is then built from left to right.
//!
//! Batches and buffers are shares of the memory limit. A sorted run gives its disk space back as it is read, and tails
//! and pages of the interiors go to the disk once they fill their shares. So a load needs little more room than its
//! result, and no more memory than a server that holds the same rows. A new network's rows are then checked against the
//! rules between rows, while a rebuild compares the root with the certified one.

mod between_rows;
mod build;
mod intake;
mod sizes;
mod sorter;
mod spill;
mod unfinished;

use crate::{
    Quota, State,
    execute::{capacity, quota, rules},
    saved,
    schema::Schema,
};
use between_rows::Sample;
use build::Build;
use intake::{Intake, Runs};
use sizes::Sizes;
use std::{collections::BTreeSet, io, path::Path, sync::Arc};
use troth_model::{
    Capacity, Catalogue, Cell, ColumnId, Era, Header, Height, PublicKey, Reason, Site, TableId, Value, Version,
    WitnessList,
    row::{self, Cells},
    system::keys,
    wire::Reader,
};
use troth_trie::{Storage, Store, StoreError};

pub struct StateBuilder {
    store: Arc<dyn Store>,
    schema: Arc<Schema>,
    sizes: Sizes,
    intake: Intake,
    /// Those that have a key, and no quota yet.
    members: BTreeSet<i64>,
    /// The height of the state that [`Self::finish`] builds.
    height: Height,
    report: Box<dyn Fn(u64, u64) + Send + Sync>,
}

#[derive(Debug, thiserror::Error)]
pub enum StateBuilderError {
    #[error("{0}")]
    Rule(String),
    #[error("could not sort the rows on disk: {0}; check the free space")]
    Scratch(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<Reason> for StateBuilderError {
    fn from(reason: Reason) -> Self {
        Self::Rule(reason.to_string())
    }
}

impl StateBuilderError {
    fn misfit() -> Self {
        Self::Rule("a row does not fit its table".into())
    }
}

impl StateBuilder {
    /// `store` is empty. Large loads put nameless files in the folder `scratch`, which shrink as the store grows.
    pub fn new(store: Arc<dyn Store>, catalogue: Catalogue, scratch: &Path) -> Result<Self, StateBuilderError> {
        let schema = Arc::new(Schema::new(catalogue)?);
        let intake = Intake::new(schema.clone(), scratch);
        let sizes = Sizes::within(u64::MAX);
        let members = BTreeSet::new();
        Ok(Self { store, schema, sizes, intake, members, height: Height(0), report: Box::new(|_, _| ()) })
    }

    /// Keeps the load within the memory of a server that has `memory_bytes`. If that server could not open the state,
    /// the load fails with [`StoreError::TooLittleMemory`].
    pub fn limit_memory(&mut self, memory_bytes: u64) {
        self.sizes = Sizes::within(memory_bytes);
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.schema.catalogue
    }

    /// Has [`Self::finish`] report how much of how much it has done.
    pub fn on_progress(&mut self, report: impl Fn(u64, u64) + Send + Sync + 'static) {
        self.report = Box::new(report);
    }

    pub fn add_key(&mut self, member: i64, key: PublicKey) -> Result<(), StateBuilderError> {
        if key.is_weak() {
            return Err(StateBuilderError::Rule(format!(
                "the key of member {member} is one that anyone could sign for"
            )));
        }
        if self.members.insert(member)
            && let Some(governance) = self.schema.governance
        {
            self.add_new(governance.members, &[Cell::Int(0), Cell::Null, Cell::Int(member)])?;
        }
        self.add_new(keys::TABLE, &[Cell::Int(0), Cell::Null, Cell::Bytes(&key.0), Cell::Int(member)])
    }

    /// Gives a quota to each member that has a key. The catalogue must be [`Catalogue::with_quotas`].
    pub fn add_quotas(&mut self, quota_of: impl Fn(i64) -> Quota) -> Result<(), StateBuilderError> {
        let table = self.schema.quotas.ok_or_else(StateBuilderError::misfit)?;
        // This is 0, unless a benchmark has loaded rows with later versions.
        let since = Version::new(self.height, 0);
        for member in std::mem::take(&mut self.members) {
            let quota = quota_of(member);
            if !quota.is_valid() {
                return Err(Reason::InvalidQuota { member }.into());
            }
            self.add_new(table, &quota::first_row(since, member, quota))?;
        }
        Ok(())
    }

    /// The same, and states the servers' `capacity`, in which those quotas must fit.
    pub fn add_quotas_within(
        &mut self,
        stated: Capacity,
        quota_of: impl Fn(i64) -> Quota,
    ) -> Result<(), StateBuilderError> {
        let table = self.schema.capacity.ok_or_else(StateBuilderError::misfit)?;
        let needed = capacity::capacity_needed(self.catalogue(), self.members.iter().map(|&member| quota_of(member)));
        if !stated.covers(needed) {
            return Err(Reason::OverCapacity { needed, stated }.into());
        }
        self.add_new(table, &capacity::row_of(Version::new(self.height, 0), stated))?;
        self.add_quotas(quota_of)
    }

    pub fn add_site(&mut self, site: &Site) -> Result<(), StateBuilderError> {
        let too_old = || StateBuilderError::Rule("sites need version 4 of the rules".into());
        Site::check_name(&site.name)?;
        self.add_new(self.schema.sites.ok_or_else(too_old)?, &site.to_row(Version::default()))
    }

    /// States the witnesses of a network that begins with so many `validators`. An empty list needs no row.
    pub fn add_witnesses(&mut self, list: &WitnessList, validators: usize) -> Result<(), StateBuilderError> {
        if list.keys.is_empty() {
            return Ok(());
        } else if let Some(key) = list.keys.iter().find(|key| key.is_weak()) {
            return Err(StateBuilderError::Rule(format!("the witness's key {key} is one that anyone could sign for")));
        }
        let too_old = || StateBuilderError::Rule("a list of witnesses needs version 4 of the rules".into());
        let table = self.schema.witnesses.ok_or_else(too_old)?;
        list.check().and_then(|()| list.check_bound(validators))?;
        list.with_row(Version::default(), |row| self.add_new(table, row))
    }

    /// `values` are the declared columns. Rules between rows are checked by [`Self::finish`].
    pub fn insert(&mut self, id: TableId, values: impl AsRef<[Value]>) -> Result<(), StateBuilderError> {
        self.insert_at(id, Version::default(), values.as_ref())
    }

    /// Inserts a row as if a block had written it at `since`. The state then has the height of its newest row.
    /// This is for benchmarks, because rows with real versions cost more. A network can only start at height 0,
    /// so a benchmark of a whole network gives its rows negative versions, which lie before that height.
    pub fn insert_at(&mut self, id: TableId, since: Version, values: &[Value]) -> Result<(), StateBuilderError> {
        self.height = self.height.max(since.height());
        let table = self.catalogue().table(id).expect("the caller found the table");
        let row: Cells = [Cell::Int(since.0), Cell::Null].into_iter().chain(values.iter().map(Value::cell)).collect();
        let checked = rules::is_writable(table).and_then(|()| rules::has_every_column(table, values));
        let checked = checked.and_then(|()| rules::gives_no_companion(table, |id| row[id.index()] != Cell::Null));
        checked.and_then(|()| rules::is_sound(table, &row, None))?;
        self.add_new(id, &row)
    }

    /// Adds a version of a row, hidden columns and all. Nothing is checked until [`Self::finish_as`].
    pub fn restore(&mut self, id: TableId, bytes: &[u8]) -> Result<(), StateBuilderError> {
        let table = self.schema.catalogue.table(id).ok_or_else(StateBuilderError::misfit)?;
        let mut versions = Cells::new();
        let hidden_columns = &table.columns[..=ColumnId::UNTIL.index()];
        row::read_columns(hidden_columns, &mut Reader(bytes), &mut versions)
            .map_err(|_| StateBuilderError::misfit())?;
        let era = if row::cell(&versions, ColumnId::UNTIL) == Cell::Null { Era::Live } else { Era::History };
        drop(versions);
        self.add(id, era, bytes)
    }

    /// Like [`Self::restore`], for a version that this catalogue or a later one has decoded.
    pub fn restore_cells(&mut self, id: TableId, cells: &[Cell]) -> Result<(), StateBuilderError> {
        let table = self.schema.catalogue.table(id).ok_or_else(StateBuilderError::misfit)?;
        let era = if row::cell(cells, ColumnId::UNTIL) == Cell::Null { Era::Live } else { Era::History };
        self.add(id, era, &row::encode_in(table, cells))
    }

    fn add_new(&mut self, table: TableId, row: &[Cell]) -> Result<(), StateBuilderError> {
        self.intake.require_checks();
        self.restore_cells(table, row)
    }

    fn add(&mut self, table: TableId, era: Era, row: &[u8]) -> Result<(), StateBuilderError> {
        self.intake.add(table, era, row, &self.sizes)
    }

    /// Builds and saves the state. The store holds no state unless this succeeds.
    /// It waits for rayon's threads, so it must not be called from one.
    pub fn finish(self) -> Result<State, StateBuilderError> {
        if let Some(member) = self.members.first().filter(|_| self.schema.quotas.is_some()) {
            return Err(StateBuilderError::Rule(format!("member {member} has no quota")));
        }
        let chunk_bytes = self.sizes.chunk_bytes;
        let (state, samples) = self.build()?;
        (0..).map(TableId).zip(samples).try_for_each(|(table, sample)| sample.check(&state, table, chunk_bytes))?;
        saved::create(&state, None, &[])?;
        Ok(state)
    }

    /// The same for restored rows, which must make the very state of `header`. That vouches for every rule.
    /// The header and the proof that its block is final are saved with it: see [`crate::Database::anchor`].
    pub fn finish_as(self, header: &Header, finalization: &[u8]) -> Result<State, StateBuilderError> {
        self.finish_with_certificate(header, finalization, &[])
    }

    /// The same, and saves the `certificate` of that header, or of a later one: see [`crate::Database::certificate`].
    pub fn finish_with_certificate(
        mut self,
        header: &Header,
        finalization: &[u8],
        certificate: &[u8],
    ) -> Result<State, StateBuilderError> {
        self.height = header.height;
        let (state, _) = self.build()?;
        if state.root() != header.state {
            return Err(StateBuilderError::Rule(format!("the rows are not the state at height {}", header.height)));
        }
        saved::create(&state, Some((header.clone(), finalization.to_vec())), certificate)?;
        Ok(state)
    }

    fn build(self) -> Result<(State, Vec<Sample>), StateBuilderError> {
        let Self { store, schema, sizes, intake, height, report, .. } = self;
        let scratch = intake.scratch.clone();
        let Runs { by_trie, samples, entries } = intake.finish(&sizes)?;
        let storage = Storage::new(store, sizes.budget);
        let build =
            Build { schema: &schema, storage: &storage, sizes, entries, report: &report, progress: Default::default() };
        let roots = build.all(by_trie)?;
        let state = State::new(height, schema.clone(), storage.clone(), roots, 0);
        Ok((unfinished::with_unfinished_index(state, &build, &scratch)?, samples))
    }
}
