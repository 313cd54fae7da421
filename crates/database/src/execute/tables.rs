//! The tables in the middle of a block: rows going in and out of every index, with a way back and a budget.
//!
//! Work is counted in nodes and rows, never in pages or time, which differ between servers.

use crate::{State, choose, schema::Schema};
use rayon::prelude::*;
use std::sync::Arc;
use troth_model::{
    Cell, ColumnId, Comparison, Condition, Era, KEY_BYTES_MAX, Malformed, Match, Order, Rows, Scan, Summary, Table,
    TableId, Version,
    row::{self, Cells},
    wire::Reader,
};
use troth_trie::{Change, Draft, Layer, Opened, Shape, StoreError};

/// What it costs to change one row in one trie, or to look one up, beside a unit for every 64 bytes.
const ROW_WORK: u64 = 16;

/// Why a transaction stopped.
pub enum Failure {
    /// It broke a rule. The reason goes into its receipt, so it must be the same on every server.
    Rejected(String),
    Store(StoreError),
}

pub struct Tables<'a> {
    parent: &'a State,
    /// One for each of the schema's shapes.
    drafts: Vec<Draft<'a>>,
    version: Version,
    /// For each change of the current transaction: the trie, and the change that reverses it.
    undo: Vec<(usize, Change)>,
    work: Work,
}

#[derive(Default)]
struct Work {
    done: u64,
    most: u64,
}

impl<'a> Tables<'a> {
    pub fn new(parent: &'a State) -> Self {
        let shapes = parent.0.schema.shapes.iter().zip(&parent.0.roots);
        let drafts = shapes.map(|(shape, root)| Draft::new(shape, &parent.0.pages, root)).collect();
        Self { parent, drafts, version: Version::default(), undo: Vec::new(), work: Work::default() }
    }

    pub fn schema(&self) -> &'a Schema {
        &self.parent.0.schema
    }

    pub fn table(&self, id: TableId) -> Result<&'a Table, Failure> {
        self.schema().catalogue.table(id).ok_or_else(|| Failure::Rejected(format!("there is no table number {}", id.0)))
    }

    pub fn begin(&mut self, version: Version, work_max: u64) {
        (self.version, self.work) = (version, Work { done: 0, most: work_max });
        self.undo.clear();
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// What the current transaction has done so far.
    pub fn work(&self) -> u64 {
        self.work.done
    }

    pub fn charge(&mut self, work: u64) -> Result<(), Failure> {
        self.work.charge(work)
    }

    pub fn roll_back(&mut self) {
        while let Some((position, (key, row))) = self.undo.pop() {
            self.drafts[position].set(key, row);
        }
    }

    /// Adds a row whose primary key is free.
    pub fn add(&mut self, table: TableId, row: &[Cell]) -> Result<(), Failure> {
        self.change(table, Era::Live, row, None, Some(row::encode(row).into()))
    }

    /// Moves a live row to the history. A version that its own transaction replaces was never seen, and is not kept.
    pub fn remove(&mut self, table: TableId, bytes: &Arc<[u8]>) -> Result<(), Failure> {
        let mut row = row::decode(self.table(table)?, bytes)?;
        self.change(table, Era::Live, &row, Some(bytes), None)?;
        if row::cell(&row, ColumnId::SINCE) == Cell::Int(self.version.0) {
            return Ok(());
        }
        row[ColumnId::UNTIL.index()] = Cell::Int(self.version.0);
        self.change(table, Era::History, &row, None, Some(row::encode(&row).into()))
    }

    /// Adds a row of the network's own, for good.
    pub fn record(&mut self, table: TableId, row: &[Cell]) {
        let bytes = Arc::<[u8]>::from(row::encode(row));
        for position in self.schema().indexes(table, Era::Live) {
            let key = self.schema().shapes[position].key.of(row, Era::Live);
            self.drafts[position].set(key, Some(bytes.clone()));
        }
    }

    fn change(
        &mut self,
        table: TableId,
        era: Era,
        row: &[Cell],
        old: Option<&Arc<[u8]>>,
        new: Option<Arc<[u8]>>,
    ) -> Result<(), Failure> {
        for position in self.schema().indexes(table, era) {
            self.work.charge(ROW_WORK + new.as_ref().map_or(0, |bytes| bytes.len() as u64 / 64))?;
            let key = key_within_bounds(&self.schema().shapes[position], row).map_err(Failure::Rejected)?;
            self.undo.push((position, (key.clone(), old.cloned())));
            self.drafts[position].set(key, new.clone());
        }
        Ok(())
    }

    /// The live row that has the primary key of `like`.
    pub fn get(&mut self, table: TableId, like: &[Cell]) -> Result<Option<Arc<[u8]>>, Failure> {
        self.work.charge(ROW_WORK / 2)?;
        let position = self.schema().primary(table);
        Ok(self.drafts[position].get(&self.schema().shapes[position].key.of(like, Era::Live))?)
    }

    /// Up to `most` of the live rows that meet `condition`.
    pub fn select(&mut self, id: TableId, condition: &Condition, most: usize) -> Result<Vec<Arc<[u8]>>, Failure> {
        let (table, step) = (self.table(id)?, 1 + condition.size() as u64 / 16);
        if let Some(like) = pinned_primary_key(table, condition) {
            self.work.charge(step)?;
            let Some(bytes) = self.get(id, &like)? else { return Ok(Vec::new()) };
            self.work.charge(step * (bytes.len() as u64 / 64))?;
            let is_selected = condition.selects(&row::decode(table, &bytes)?);
            return Ok(Vec::from_iter(is_selected.then_some(bytes)));
        }

        let scan =
            Scan { rows: Some(Rows { order: Order(Vec::new()), limit: None }), ..Scan::new(id, Condition::TRUE) };
        let position = self.schema().position(id, choose::index(self.parent, &scan, condition), Era::Live);
        let walk = self.parent.walk(position);
        let (mut found, mut summary) = (Vec::new(), Summary::default());
        let mut ahead = Vec::from_iter(self.drafts[position].node()?);
        while let Some(node) = ahead.pop().filter(|_| found.len() < most) {
            self.work.charge(step)?;
            walk.shape().layout().read(&mut Reader(walk.summary(node)), &mut summary)?;
            if condition.judge(&summary) == Match::None {
                continue;
            }
            match walk.open(node)? {
                Opened::Branch { left, right, .. } => ahead.extend([right, left]),
                Opened::Row(bytes) => {
                    self.work.charge(step * (bytes.len() as u64 / 64))?;
                    found.extend(condition.selects(&row::decode(table, bytes)?).then(|| bytes.into()));
                }
            }
        }
        Ok(found)
    }

    /// Hashes what the block changed, and makes the state after it.
    pub fn seal(self) -> Result<State, StoreError> {
        let sealed = self.drafts.into_par_iter().map(Draft::seal).collect::<Result<Vec<_>, _>>()?;
        let (mut roots, mut layer) = (Vec::new(), Layer::default());
        for (root, pages) in sealed {
            roots.push(root);
            layer.absorb(pages);
        }
        let parent = &self.parent.0;
        let pages = parent.pages.with(parent.pages.saved().clone(), [parent.pages.unsaved(), &[layer.into()]].concat());
        Ok(State::new(parent.height.next(), parent.schema.clone(), roots, pages, parent.lineage.clone()))
    }
}

/// A live row's key leaves room for the version that follows it in the history, so that the row can always be removed.
pub fn key_within_bounds(shape: &Shape, row: &[Cell]) -> Result<Vec<u8>, String> {
    let most = KEY_BYTES_MAX - if shape.id.era == Era::Live { size_of::<Version>() } else { 0 };
    let key = shape.key.of(row, shape.id.era);
    if key.len() > most {
        let index = &shape.table.indexes[usize::from(shape.id.index)].name;
        return Err(format!("the row's key in index {index} takes {} bytes, and the most is {most}", key.len()));
    }
    Ok(key)
}

/// A row with the primary key that `condition` demands, if it demands one.
fn pinned_primary_key<'c>(table: &Table, condition: &'c Condition) -> Option<Cells<'c>> {
    let mut like = Cells::from_elem(Cell::Null, table.columns.len());
    condition.for_each_conjunct(&mut |part| {
        if let Condition::Compare(column, Comparison::Equal, value) = part
            && let Some(cell) = like.get_mut(column.index())
        {
            *cell = value.cell();
        }
    });
    table.primary_key.iter().all(|&column| row::cell(&like, column) != Cell::Null).then_some(like)
}

impl Work {
    fn charge(&mut self, work: u64) -> Result<(), Failure> {
        self.done += work;
        if self.done > self.most {
            return Err(Failure::Rejected("the transaction does too much work; split it, or use an index".into()));
        }
        Ok(())
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<Malformed> for Failure {
    fn from(error: Malformed) -> Self {
        Self::Store(error.into())
    }
}
