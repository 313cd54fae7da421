//! The changes to a running network's schema that a proposal can make.
//!
//! None of them touches a stored row, so each takes effect at once however large its table is. A state sync applies the
//! enacted changes again to find the catalogue of a past height, so what [`SchemaChange::apply`] does is part of the rules.

use super::declarable::{is_declarable, is_declarable_column};
use crate::{Catalogue, Column, Hash, IndexState, Reason, RuleKind, Table, TableId, Type, Value, reason::Name, system};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SchemaChange {
    /// The hash of the catalogue that the edits were written for. They apply to no other.
    pub base: Hash,
    pub edits: Vec<SchemaEdit>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SchemaEdit {
    /// `id` must be the next free number. Foreign keys name their parents by such numbers.
    CreateTable {
        id: TableId,
        #[borsh(serialize_with = "write_table", deserialize_with = "read_table")]
        table: Table,
    },
    /// The column is NULL in every row that exists, so it may have neither a default nor NOT NULL.
    AddColumn {
        table: TableId,
        column: Column,
    },
    DropIndex {
        table: TableId,
        index: u8,
    },
}

/// A table is encoded without the conditions of its indexes, so those follow it.
fn write_table(table: &Table, writer: &mut impl io::Write) -> io::Result<()> {
    table.serialize(writer)?;
    table.indexes.iter().try_for_each(|index| index.condition.serialize(writer))
}

fn read_table(reader: &mut impl io::Read) -> io::Result<Table> {
    let mut table = Table::deserialize_reader(reader)?;
    for index in &mut table.indexes {
        index.condition = BorshDeserialize::deserialize_reader(reader)?;
    }
    Ok(table)
}

impl SchemaChange {
    /// The catalogue after the change. Nothing about the change is taken on trust, since its proposer may have made it by hand.
    pub fn apply(&self, catalogue: &Catalogue) -> Result<Catalogue, Reason> {
        if self.base != catalogue.hash() {
            return Err(Reason::SchemaHasChanged);
        }
        let mut tables = catalogue.tables().to_vec();
        for (number, edit) in (1..).zip(&self.edits) {
            let invalid = || Reason::InvalidSchemaEdit { number };
            match edit {
                SchemaEdit::CreateTable { id, table } if usize::from(id.0) == tables.len() => {
                    tables.push(table.clone())
                }
                SchemaEdit::CreateTable { .. } => return Err(invalid()),
                SchemaEdit::AddColumn { table, column } => {
                    let table = declared(&mut tables, *table).filter(|table| can_gain(table, column));
                    table.ok_or_else(invalid)?.add_column(column.clone());
                }
                SchemaEdit::DropIndex { table, index } => {
                    let has_index = |old: &Table| old.ready_indexes().any(|(place, _)| place == *index);
                    catalogue.table(*table).filter(|old| has_index(old)).ok_or_else(invalid)?;
                    drop_index(declared(&mut tables, *table).ok_or_else(invalid)?, usize::from(*index))?;
                }
            }
        }
        // New tables may refer to each other, so they are checked once all are there.
        for (number, edit) in (1..).zip(&self.edits) {
            if matches!(edit, SchemaEdit::CreateTable { table, .. } if !is_declarable(table, &tables)) {
                return Err(Reason::InvalidSchemaEdit { number });
            }
        }
        check_new_names(catalogue.tables(), &tables)?;
        if let Some(view) = tables.iter().find_map(|table| catalogue.annotations().view(&table.name)) {
            return Err(Reason::NameTaken { name: Name::new(&view.name) });
        }
        if tables.len() > Catalogue::TABLES_MAX.max(catalogue.tables().len()) {
            return Err(Reason::SchemaTooLarge);
        }
        catalogue.evolve(catalogue.rules(), tables).map_err(|_| Reason::SchemaTooLarge)
    }
}

impl Catalogue {
    /// The catalogue that this one has become by the `enacted` changes, which may be given in any order.
    pub fn after(mut self, enacted: &[SchemaChange]) -> Result<Self, Reason> {
        while let Some(next) = enacted.iter().find(|change| change.base == self.hash()) {
            self = next.apply(&self)?;
        }
        Ok(self)
    }
}

fn declared(tables: &mut [Table], id: TableId) -> Option<&mut Table> {
    tables.get_mut(usize::from(id.0)).filter(|table| !table.name.starts_with(system::PREFIX))
}

fn can_gain(table: &Table, column: &Column) -> bool {
    column.nullable
        && column.default == Value::Null
        && is_declarable_column(column)
        && table.column(&column.name).is_none()
        && table.declared().len() < Table::COLUMNS_MAX
}

fn drop_index(table: &mut Table, place: usize) -> Result<(), Reason> {
    table.indexes[place].state = IndexState::Dropped;
    let dropped = &table.indexes[place];
    let is_needed = table.rules.iter().any(|rule| {
        let (leading, summarised) = match &rule.kind {
            // Whoever drops a unique index expects the constraint to go too, and constraints cannot be dropped.
            RuleKind::Unique(_) | RuleKind::UniqueIgnoringCase { .. } if rule.name == dropped.name => return true,
            RuleKind::Unique(columns) | RuleKind::UniqueIgnoringCase { columns, .. } => (columns.clone(), Vec::new()),
            RuleKind::Balance(balance) => balance.index_columns(table),
            _ => return false,
        };
        dropped.serves(table, &leading, &summarised)
            && !table.ready_indexes().any(|(_, index)| index.serves(table, &leading, &summarised))
    });
    if place == 0 || is_needed { Err(Reason::IndexNeeded { index: Name::new(&dropped.name) }) } else { Ok(()) }
}

/// SQL finds tables, indexes and enumerations by their names, so no new one may take a name that is in use.
fn check_new_names(old: &[Table], tables: &[Table]) -> Result<(), Reason> {
    let taken = |name| Err(Reason::NameTaken { name: Name::new(name) });
    let mut table_names = BTreeSet::new();
    let mut index_names = BTreeSet::new();
    let mut enumerations = BTreeMap::new();
    for (n, table) in tables.iter().enumerate() {
        let is_new = n >= old.len();
        if !table_names.insert(&table.name) && is_new {
            return taken(&table.name);
        }
        for index in &table.indexes {
            if !index_names.insert(&index.name) && is_new {
                return taken(&index.name);
            }
        }
        for column in &table.columns {
            if let Type::Enum { name, labels } = &column.kind
                && *enumerations.entry(name).or_insert(labels) != labels
            {
                return taken(name);
            }
        }
    }
    Ok(())
}
