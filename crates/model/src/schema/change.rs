//! The changes to a running network's schema that a proposal can make.
//!
//! None of them touches a stored row. A new index or constraint of an existing table is left unfinished, for a [`crate::Job`].
//! A state sync applies the enacted changes again to find the catalogue of a past height, so what [`SchemaChange::apply`] does
//! is part of the rules.
//!
//! A change is made in *stages*, each as if it were a proposal of its own, but all or none. An [`Alteration`] is a stage by itself.

use super::alteration::date_reused_names;
use super::declarable::{can_gain_index, can_gain_rule, can_gain_view, is_declarable, is_declarable_column};
use crate::{
    Alteration, Annotations, Binding, Catalogue, Column, ColumnId, DeclaredView, Erasability, Hash, Height, Index,
    IndexState, Reason, Rule, RuleKind, Table, TableId, Type, Value, View, reason::Name, system, wire,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SchemaChange {
    /// The [`Catalogue::schema_hash`] that the edits were written for. They apply to no other.
    pub base: Hash,
    pub edits: Vec<SchemaEdit>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum SchemaEdit {
    /// `id` must be the next free number. Foreign keys name their parents by such numbers.
    CreateTable {
        id: TableId,
        #[borsh(serialize_with = "write_table", deserialize_with = "read_table")]
        table: Table,
    } = 0,
    /// The column is NULL in every row that exists, so it may have neither a default nor NOT NULL.
    AddColumn {
        table: TableId,
        column: Column,
    } = 1,
    DropIndex {
        table: TableId,
        index: u8,
    } = 2,
    /// For a table that existed before the proposal.
    CreateIndex {
        table: TableId,
        #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
        index: Index,
    } = 3,
    /// For a table that existed before the proposal. One constraint may be several rules of the same name.
    AddRule {
        table: TableId,
        rule: Rule,
    } = 4,
    DropRules {
        table: TableId,
        name: String,
    } = 5,
    /// The label comes last, since rows hold labels by their places. This takes effect before all other edits.
    AddLabel {
        enumeration: String,
        label: String,
    } = 6,
    /// A job fills it, even if its table is new.
    CreateMaterializedView {
        table: TableId,
        view: DeclaredView,
    } = 144,
    /// `index` is its place among the table's indexes.
    DropMaterializedView {
        table: TableId,
        index: u8,
    } = 145,
    Alter(Alteration) = 184,
    /// It parts two stages, neither of which is an alteration.
    NextStage = 185,
    /// It appends the companions that the column lacks, which are NULL in every row that exists.
    AllowErasure {
        table: TableId,
        column: ColumnId,
        erasability: Erasability,
    } = 224,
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

fn write_index(index: &Index, writer: &mut impl io::Write) -> io::Result<()> {
    (index, &index.condition).serialize(writer)
}

fn read_index(reader: &mut impl io::Read) -> io::Result<Index> {
    let mut index = Index::deserialize_reader(reader)?;
    index.condition = BorshDeserialize::deserialize_reader(reader)?;
    Ok(index)
}

impl SchemaChange {
    /// The catalogue that the change would lead to, apart from the heights that it records.
    pub fn apply(&self, catalogue: &Catalogue) -> Result<Catalogue, Reason> {
        self.apply_at(catalogue, catalogue.altered_at().next())
    }

    /// The catalogue after the block at `height` has made the change. Nothing about the change is taken on trust, since its
    /// proposer may have made it by hand.
    pub fn apply_at(&self, catalogue: &Catalogue, height: Height) -> Result<Catalogue, Reason> {
        if self.base != catalogue.schema_hash() {
            return Err(Reason::SchemaHasChanged);
        }
        self.stages().try_fold(catalogue.clone(), |catalogue, stage| stage.apply(&catalogue, height))
    }

    pub fn stages(&self) -> impl Iterator<Item = Stage<'_>> {
        let is_alone = |edit: &SchemaEdit| matches!(edit, SchemaEdit::Alter(_) | SchemaEdit::NextStage);
        let runs = self.edits.chunk_by(move |first, second| !is_alone(first) && !is_alone(second));
        let stages =
            runs.scan(1, |next, edits| Some(Stage { first: mem::replace(next, *next + edits.len() as u32), edits }));
        stages.filter(|stage| stage.edits != [SchemaEdit::NextStage])
    }
}

/// Some of a change's edits, which go by the catalogue that the stage before has left.
#[derive(Clone, Copy)]
pub struct Stage<'a> {
    /// The number of the first edit within its change, from 1 on.
    first: u32,
    pub edits: &'a [SchemaEdit],
}

impl Stage<'_> {
    fn apply(self, catalogue: &Catalogue, height: Height) -> Result<Catalogue, Reason> {
        let invalid = Reason::InvalidSchemaEdit { number: self.first };
        let (mut tables, mut annotations) = match self.edits {
            [SchemaEdit::Alter(alteration)] => alteration.apply(catalogue, height, invalid.clone())?,
            _ => self.add_and_remove(catalogue)?,
        };
        if !(0..).map(TableId).zip(&tables).all(|(id, table)| table.is_free_of_dropped(id, &tables)) {
            return Err(invalid);
        }
        check_new_names(catalogue.tables(), &tables)?;
        if let Some(view) = tables.iter().find_map(|table| annotations.view(&table.name)) {
            return Err(Reason::NameTaken { name: Name::new(&view.name) });
        }
        if tables.len() > Catalogue::TABLES_MAX.max(catalogue.tables().len()) {
            return Err(Reason::SchemaTooLarge);
        }
        date_reused_names(catalogue, &mut tables, &mut annotations.views, height);
        catalogue.evolve_with(catalogue.rules(), tables, annotations).map_err(|_| Reason::SchemaTooLarge)
    }

    fn add_and_remove(self, catalogue: &Catalogue) -> Result<(Vec<Table>, Annotations), Reason> {
        let mut tables = self.tables_with_labels(catalogue.tables())?;
        let mut annotations = catalogue.annotations().clone();
        let mut added_rules = BTreeSet::new();
        for (number, edit) in (self.first..).zip(self.edits) {
            let invalid = || Reason::InvalidSchemaEdit { number };
            match edit {
                SchemaEdit::CreateTable { id, table } if usize::from(id.0) == tables.len() => {
                    tables.push(table.clone())
                }
                SchemaEdit::CreateTable { .. } | SchemaEdit::Alter(_) | SchemaEdit::NextStage => return Err(invalid()),
                SchemaEdit::AddColumn { table, column } => {
                    let table = declared(&mut tables, *table).filter(|table| can_gain(table, column));
                    table.ok_or_else(invalid)?.add_column(column.clone());
                }
                SchemaEdit::DropIndex { table, index } => {
                    let has_index = |old: &Table| {
                        old.indexes
                            .get(usize::from(*index))
                            .is_some_and(|index| !index.is_dropped() && !index.is_view())
                    };
                    catalogue.table(*table).filter(|old| has_index(old)).ok_or_else(invalid)?;
                    drop_index(declared(&mut tables, *table).ok_or_else(invalid)?, usize::from(*index))?;
                }
                SchemaEdit::CreateIndex { table, index } => {
                    catalogue.table(*table).ok_or_else(invalid)?;
                    let table = declared(&mut tables, *table).filter(|table| can_gain_index(table, index));
                    let mut index = index.clone();
                    index.state = IndexState::Building;
                    table.ok_or_else(invalid)?.indexes.push(index);
                }
                SchemaEdit::AddRule { table: id, rule } => {
                    let old_indexes = catalogue.table(*id).ok_or_else(invalid)?.indexes.len();
                    let table = declared(&mut tables, *id).ok_or_else(invalid)?;
                    // A UNIQUE that fails takes the index of its name with it, which must not be an older one.
                    let is_namesake = |index: &Index| index.name == rule.name && !index.is_dropped();
                    if rule.kind.is_unique() && table.indexes[..old_indexes].iter().any(is_namesake)
                        || added_rules.insert((*id, &rule.name)) && table.all_rules().any(|old| old.name == rule.name)
                    {
                        return Err(Reason::NameTaken { name: Name::new(&rule.name) });
                    }
                    let rules =
                        if rule.kind.limits_only_writers() { &mut table.rules } else { &mut table.unchecked_rules };
                    rules.push(rule.clone());
                }
                SchemaEdit::DropRules { table: id, name } => {
                    let has_rule = |old: &&Table| old.all_rules().any(|rule| rule.name == *name);
                    catalogue.table(*id).filter(has_rule).filter(|_| added_rules.is_empty()).ok_or_else(invalid)?;
                    declared(&mut tables, *id).ok_or_else(invalid)?.drop_rules(name);
                }
                SchemaEdit::AddLabel { .. } => {}
                SchemaEdit::CreateMaterializedView { table, view } => {
                    let DeclaredView { name, totals, condition, columns, query } = view;
                    let table = declared(&mut tables, *table)
                        .filter(|table| catalogue.rules().has_materialized_views && can_gain_view(table, view));
                    table.ok_or_else(invalid)?.add_materialized_view(name, totals, condition.clone()).state =
                        IndexState::Building;
                    if annotations.view(name).is_some() {
                        return Err(Reason::NameTaken { name: Name::new(name) });
                    }
                    let seen = (0..).map(TableId).zip(&tables).map(|(id, table)| (id, table, table.columns.len()));
                    let binding = Binding::new(catalogue.rules().dialect_of_views, query, seen, &annotations.views);
                    annotations.views.push(View::new(name, columns.clone(), query, Some(&binding)));
                }
                SchemaEdit::DropMaterializedView { table, index } => {
                    let is_old = |old: &&Table| old.materialized_views().any(|(place, _)| place == *index);
                    catalogue.table(*table).filter(is_old).ok_or_else(invalid)?;
                    let view = &mut tables[usize::from(table.0)].indexes[usize::from(*index)];
                    // Its name may be another view's by now.
                    if view.is_dropped() {
                        return Err(invalid());
                    }
                    view.state = IndexState::Dropped;
                    annotations.drop_view(&view.name);
                }
                SchemaEdit::AllowErasure { table, column, erasability } => {
                    let table = declared(&mut tables, *table).filter(|_| catalogue.rules().has_erasure);
                    if !table.is_some_and(|table| table.allow_erasure(*column, *erasability)) {
                        return Err(invalid());
                    }
                }
            }
        }
        // Tables may refer to each other, so they are checked once all are there.
        for (number, edit) in (self.first..).zip(self.edits) {
            let is_sound = match edit {
                SchemaEdit::CreateTable { table, .. } => is_declarable(table, &tables),
                SchemaEdit::AddRule { table, rule } => can_gain_rule(&tables[usize::from(table.0)], rule, &tables),
                SchemaEdit::DropRules { table, .. } => keyless_reference(&tables, *table).is_none(),
                _ => true,
            };
            if !is_sound {
                return Err(Reason::InvalidSchemaEdit { number });
            }
        }
        if let Some((table, column, rule)) = Table::erasure_against_rule(&tables) {
            let (table, column) = (Name::new(&table.name), Name::new(&table.columns[column.index()].name));
            return Err(Reason::ErasureAgainstRule { table, column, rule: Name::new(rule) });
        }
        Ok((tables, annotations))
    }

    /// The `tables`, with the added labels in every column of their enumerations.
    pub fn tables_with_labels(self, tables: &[Table]) -> Result<Vec<Table>, Reason> {
        let mut all_added = BTreeMap::<_, Vec<_>>::new();
        for (number, edit) in (self.first..).zip(self.edits) {
            let SchemaEdit::AddLabel { enumeration, label } = edit else { continue };
            let added = all_added.entry(enumeration).or_default();
            let is_new = Type::enumeration_in(tables, enumeration).is_some_and(|old| !old.labels().contains(label));
            let is_system = Type::enumeration_in(&system::tables(), enumeration).is_some();
            if !is_new || is_system || added.contains(label) || label.contains('\0') {
                return Err(Reason::InvalidSchemaEdit { number });
            }
            added.push(label.clone());
        }
        let (mut tables, mut room) = (tables.to_vec(), Catalogue::BYTES_MAX);
        for column in tables.iter_mut().flat_map(|table| &mut table.columns) {
            if let Type::Enum { name, labels } = &mut column.kind
                && let Some(added) = all_added.get(name)
            {
                // Each column has its own copy, so a short proposal could otherwise fill the memory.
                room = room.checked_sub(wire::encode(added).len()).ok_or(Reason::SchemaTooLarge)?;
                *labels = labels.iter().chain(added).cloned().collect();
            }
        }
        Ok(tables)
    }
}

impl Catalogue {
    /// The hash that the catalogue will have if all its jobs succeed. So a job that ends well outdates no proposal.
    pub fn schema_hash(&self) -> Hash {
        let mut tables = self.tables().to_vec();
        for table in &mut tables {
            table.rules.append(&mut table.unchecked_rules);
            table
                .indexes
                .iter_mut()
                .filter(|index| !index.is_dropped())
                .for_each(|index| index.state = IndexState::Ready);
        }
        self.hash_with(&tables)
    }
}

impl Table {
    pub fn drop_rules(&mut self, name: &str) {
        self.rules.retain(|rule| rule.name != name);
        self.unchecked_rules.retain(|rule| rule.name != name);
    }
}

/// A foreign key that refers to columns of the table `id` which are not known to be unique.
pub fn keyless_reference(tables: &[Table], id: TableId) -> Option<&Rule> {
    tables.iter().flat_map(Table::all_rules).find(|rule| {
        matches!(&rule.kind, RuleKind::References { parent, parent_columns, .. }
            if *parent == id && !tables[usize::from(id.0)].is_unique_by(parent_columns))
    })
}

fn declared(tables: &mut [Table], id: TableId) -> Option<&mut Table> {
    tables.get_mut(usize::from(id.0)).filter(|table| !table.is_system())
}

fn can_gain(table: &Table, column: &Column) -> bool {
    column.nullable
        && !table.is_dropped()
        && column.default == Value::Null
        && is_declarable_column(column)
        && table.column(&column.name).is_none()
        && table.declared().len() < Table::COLUMNS_MAX
}

pub(super) fn drop_index(table: &mut Table, place: usize) -> Result<(), Reason> {
    let dropped = table.indexes[place].clone();
    table.indexes[place].state = IndexState::Dropped;
    let is_needed = table.all_rules().any(|rule| {
        let Some((leading, summarised)) = rule.kind.index_columns(table) else { return false };
        // Whoever drops a unique index expects the constraint to go too, so an earlier edit must have dropped that.
        let is_its_own = rule.name == dropped.name && rule.kind.is_unique();
        is_its_own || dropped.serves(table, &leading, &summarised) && !table.can_enforce(&rule.kind)
    });
    if place == 0 || is_needed { Err(Reason::IndexNeeded { index: Name::new(&dropped.name) }) } else { Ok(()) }
}

/// SQL finds tables, indexes and enumerations by their names, so no new one may take a name that is in use.
fn check_new_names(old: &[Table], tables: &[Table]) -> Result<(), Reason> {
    let taken = |name| Err(Reason::NameTaken { name: Name::new(name) });
    let mut table_names = BTreeSet::new();
    let old_indexes = old.iter().zip(tables).flat_map(|(old, table)| &table.indexes[..old.indexes.len()]);
    let mut index_names = BTreeSet::from_iter(old_indexes.filter(|index| !index.is_dropped()).map(|index| &index.name));
    let mut enumerations = BTreeMap::new();
    for (n, table) in tables.iter().enumerate() {
        let is_new = n >= old.len();
        if !table_names.insert(&table.name) && is_new {
            return taken(&table.name);
        }
        for index in table.indexes.iter().skip(old.get(n).map_or(0, |old| old.indexes.len())) {
            if !index_names.insert(&index.name) {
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
