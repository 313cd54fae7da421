//! The tables in the middle of a block: rows going in and out of every index, with a way back and a budget.

use super::{
    Failure,
    claims::Balances,
    deep_look_ups::DeepLookUps,
    paths::Paths,
    price::Price,
    rules,
    search::{self, Search},
    work::Work,
};
use crate::{State, choose::Sought, schema::Schema};
use rayon::prelude::*;
use std::sync::Arc;
use troth_model::{
    Cell, ColumnId, Comparison, Condition, Era, Hash, KEY_BYTES_MAX, Reason, Table, TableId, Version,
    reason::Name,
    row::{self, Cells},
};
use troth_trie::{Change, Draft, Layer, Shape, StoreError};

pub struct Tables<'a> {
    parent: &'a State,
    /// Set for a block. The genesis state comes before the network's id, and runs no transaction.
    pub network: Hash,
    /// One for each of the schema's shapes.
    drafts: Vec<Draft<'a>>,
    version: Version,
    /// For each change of the current transaction: the trie, and the change that reverses it.
    undo: Vec<(usize, Change)>,
    paths: Paths,
    deep_look_ups: DeepLookUps,
    pub work: Work,
    pub balances: Balances,
}

impl<'a> Tables<'a> {
    pub fn new(parent: &'a State) -> Self {
        let shapes = parent.0.schema.shapes.iter().zip(&parent.0.roots);
        let drafts = shapes.map(|(shape, root)| Draft::new(shape, &parent.0.pages, root)).collect();
        Self {
            parent,
            network: Hash::default(),
            drafts,
            version: Version::default(),
            undo: Vec::new(),
            paths: Paths::new(),
            deep_look_ups: DeepLookUps::default(),
            work: Work::default(),
            balances: Balances::default(),
        }
    }

    pub fn schema(&self) -> &'a Schema {
        &self.parent.0.schema
    }

    pub fn table(&self, id: TableId) -> Result<&'a Table, Failure> {
        self.schema().catalogue.table(id).ok_or(Failure::Rejected(Reason::UnknownTable { number: id.0 }))
    }

    pub fn begin(&mut self, version: Version, work_max: u64) {
        (self.version, self.work) = (version, Work::up_to(work_max));
        self.balances.forget_changes();
        self.undo.clear();
        self.paths = Paths::new();
        self.deep_look_ups = DeepLookUps::default();
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// Checks the rules over sums, which a transaction may break on its way but not at its end.
    pub fn end(&mut self) -> Result<(), Failure> {
        self.pay_for_due_paths(true)?;
        self.balances.settle(self.parent, &mut self.work)
    }

    pub fn roll_back(&mut self) -> Result<(), StoreError> {
        // The paths are redone even so. If the budget runs out here, the transaction has paid all that it can.
        if let Err(Failure::Store(error)) = self.pay_for_due_paths(true) {
            return Err(error);
        }
        while let Some((position, (key, row))) = self.undo.pop() {
            self.drafts[position].set(key, row);
        }
        Ok(())
    }

    /// Adds a row whose primary key is free.
    pub fn add(&mut self, table: TableId, row: &[Cell]) -> Result<(), Failure> {
        self.balances.note(table, self.table(table)?, row, 1);
        self.change(table, Era::Live, row, None, Some(row::encode(row).into()))
    }

    /// Moves a live row to the history. A version that its own transaction replaces was never seen, and is not kept.
    pub fn remove(&mut self, table: TableId, bytes: &Arc<[u8]>) -> Result<(), Failure> {
        let mut row = row::decode(self.table(table)?, bytes)?;
        self.balances.note(table, self.table(table)?, &row, -1);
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
            let shape = &self.schema().shapes[position];
            self.work.charge(Work::of_change(shape, new.as_ref().map_or(0, |bytes| bytes.len())))?;
            let key = key_within_bounds(shape, row).map_err(Failure::Rejected)?;
            self.paths.note(position, shape, self.drafts[position].height(), self.undo.len());
            self.undo.push((position, (key.clone(), old.cloned())));
            self.drafts[position].set(key, new.clone());
        }
        self.pay_for_due_paths(false)
    }

    fn pay_for_due_paths(&mut self, is_ending: bool) -> Result<(), Failure> {
        self.paths.due(is_ending).into_iter().try_for_each(|position| self.pay_for_paths(position))
    }

    fn pay_for_paths(&mut self, position: usize) -> Result<(), Failure> {
        let key_of = |change: usize| self.undo[change].1.0.as_slice();
        self.paths.pay(position, || self.parent.walk(position), self.drafts[position].applied(), key_of, &mut self.work)
    }

    /// Pays for applying the table's rules to a row that comes or goes.
    pub fn pay_for_rules(&mut self, table: TableId, row: &[Cell]) -> Result<(), Failure> {
        let bytes = row.iter().filter_map(|cell| cell.bytes()).map(<[u8]>::len).sum();
        self.work.charge(self.schema().rules(table).price.per_row(bytes))
    }

    /// The live row that has the primary key of `like`.
    pub fn get(&mut self, table: TableId, like: &[Cell]) -> Result<Option<Arc<[u8]>>, Failure> {
        let position = self.schema().primary(table);
        let key = self.schema().shapes[position].key.of(like, Era::Live);
        self.work.charge(Work::LOOK_UP + Work::of_bytes(key.len()))?;
        let top = self.drafts[position].applied();
        self.deep_look_ups.pay(position, || self.parent.walk(position), top, &key, &mut self.work)?;
        let found = self.drafts[position].get(&key)?;
        self.work.charge(found.as_ref().map_or(0, |row| Work::of_bytes(row.len())))?;
        Ok(found)
    }

    /// Up to `most` of the live rows that meet `condition`.
    pub fn select(&mut self, id: TableId, condition: &Condition, most: usize) -> Result<Vec<Arc<[u8]>>, Failure> {
        let table = self.table(id)?;
        let Some(like) = pinned_primary_key(table, condition) else {
            return self.search(id, Era::Live, Sought::Rows(condition))?.rows(condition, most);
        };
        let Some(bytes) = self.get(id, &like)? else { return Ok(Vec::new()) };
        self.work.charge(Price::of(condition).per_row(bytes.len()))?;
        let is_selected = rules::is_selected(table, condition, &row::decode(table, &bytes)?)?;
        Ok(Vec::from_iter(is_selected.then_some(bytes)))
    }

    /// The trie that best suits what is sought, with every change of the block so far.
    pub fn search(&mut self, id: TableId, era: Era, sought: Sought) -> Result<Search<'_>, Failure> {
        self.table(id)?;
        let (position, price) = search::plan(self.parent, id, era, sought, &mut self.work)?;
        // Bringing the trie up to date redoes the changed paths. Earlier transactions have paid for their own.
        self.pay_for_paths(position)?;
        self.paths.forget(position);
        Ok(Search { walk: self.parent.walk(position), top: self.drafts[position].node()?, work: &mut self.work, price })
    }

    /// Hashes what the block changed, and makes the state after it.
    pub fn seal(self) -> Result<State, StoreError> {
        let sealed = self.drafts.into_par_iter().map(Draft::seal).collect::<Result<Vec<_>, _>>()?;
        let (roots, logs): (_, Vec<_>) = sealed.into_iter().unzip();
        let layer = Layer::from_iter(logs);
        let parent = &self.parent.0;
        let pages = parent.pages.with(parent.pages.saved().clone(), [parent.pages.unsaved(), &[layer.into()]].concat());
        Ok(State::new(parent.height.next(), parent.schema.clone(), roots, pages, parent.lineage.clone()))
    }
}

/// A live row's key leaves room for the version that follows it in the history, so that the row can always be removed.
pub fn key_within_bounds(shape: &Shape, row: &[Cell]) -> Result<Vec<u8>, Reason> {
    let most = match (shape.id.era, shape.id.index) {
        (Era::Live, 0) => shape.table.primary_key_bytes_max(),
        (Era::Live, _) => KEY_BYTES_MAX - size_of::<Version>(),
        (Era::History, _) => KEY_BYTES_MAX,
    };
    let key = shape.key.of(row, shape.id.era);
    if key.len() > most {
        return Err(Reason::IndexKeyTooLarge {
            table: Name::new(&shape.table.name),
            index: Name::new(&shape.table.indexes[usize::from(shape.id.index)].name),
            bytes: key.len() as u32,
            limit: most as u32,
        });
    }
    Ok(key)
}

/// A row with the primary key that `condition` demands, if it demands one.
pub fn pinned_primary_key<'c>(table: &Table, condition: &'c Condition) -> Option<Cells<'c>> {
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
