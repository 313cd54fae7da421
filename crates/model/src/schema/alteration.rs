//! The changes that give an existing table or column another name, type or default, or hide it, and those of views and comments.
//!
//! No row is rewritten and no id is reused, so each takes the same time for a table of any size.
//!
//! **A drop hides, and does not destroy.** The table or the column gets [`Role::Dropped`] and another name, by which a query or
//! an erasure can still reach every version. Otherwise a vote could remove an audit trail.
//!
//! **A write is held to the schema that it was planned by.** A client turns names and defaults into ids and values, and its
//! catalogue may be old. So an altered table records the height in [`Role::AlteredAt`], a transaction says how much its signer
//! knew in [`crate::Statement::PlannedAt`], and validators abort it if it touches a table that has been altered since.
//!
//! **`AS OF` goes by today's names.** That would mislead if a name had passed from one object to another, so the one that takes
//! it gets [`Role::NamedSince`], and clients refuse to show its past before that height.

use super::declarable::{is_declarable_column, is_name, is_text};
use crate::{
    Annotations, Binding, Catalogue, Column, ColumnId, Comment, Domain, Era, Height, IndexState, Reason, Role,
    RuleKind, Table, TableId, Type, Uuid, Value, View, digest, reason::Name, system,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Alteration {
    Rename(Renaming) = 0,
    /// A table loses its other indexes, its materialized views and its constraints on rows. Those of a column, and all foreign
    /// keys that refer to either, must have been dropped before.
    Drop(Renaming) = 1,
    /// See [`Type::widens`].
    Widen {
        table: TableId,
        column: ColumnId,
        kind: Type,
    } = 2,
    SetDefault {
        table: TableId,
        column: ColumnId,
        default: Value,
    } = 3,
    /// See [`Table::relying_on_not_null`].
    DropNotNull {
        table: TableId,
        column: ColumnId,
    } = 4,
    /// The rows that exist read as the column's default, which is a constant. See [`Column::fill`].
    AddColumn {
        table: TableId,
        column: Column,
    } = 5,
    CreateView {
        name: String,
        columns: Vec<String>,
        query: String,
    } = 6,
    DropView {
        name: String,
    } = 7,
    /// An empty text removes the comment.
    Comment(Comment) = 8,
}

/// It holds the old name too, so that the proposal can be shown whatever happens to the names later.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renaming {
    pub table: TableId,
    /// `None` for the table itself.
    pub column: Option<ColumnId>,
    pub from: String,
    pub to: String,
}

impl Alteration {
    /// The table that it changes, if it changes one.
    pub fn table(&self) -> Option<TableId> {
        match self {
            Self::Rename(Renaming { table, .. })
            | Self::Drop(Renaming { table, .. })
            | Self::Widen { table, .. }
            | Self::SetDefault { table, .. }
            | Self::DropNotNull { table, .. }
            | Self::AddColumn { table, .. } => Some(*table),
            Self::CreateView { .. } | Self::DropView { .. } | Self::Comment(_) => None,
        }
    }

    /// The tables and annotations of `catalogue` after the block at `height` has made the change. It fails with `invalid` for
    /// anything that SQL could not have written.
    pub(super) fn apply(
        &self,
        catalogue: &Catalogue,
        height: Height,
        invalid: Reason,
    ) -> Result<(Vec<Table>, Annotations), Reason> {
        let (mut tables, mut annotations) = (catalogue.tables().to_vec(), catalogue.annotations().clone());
        if let Some(name) = self.taken_name(catalogue) {
            return Err(Reason::NameTaken { name: Name::new(&name) });
        }
        let applied = match self.table() {
            Some(id) => tables.get_mut(usize::from(id.0)).filter(|table| table.is_alterable()).and_then(|table| {
                self.alter(table, &mut annotations)?;
                table.replace_role(None, Role::AlteredAt(height));
                Some(())
            }),
            None => self.annotate(catalogue, &mut annotations),
        };
        applied.filter(|()| catalogue.rules().has_alterations).map(|()| (tables, annotations)).ok_or(invalid)
    }

    /// A name that it needs, and that is in use.
    fn taken_name(&self, catalogue: &Catalogue) -> Option<String> {
        let is_relation = |name: &str| catalogue.find(name).is_some() || catalogue.annotations().view(name).is_some();
        let is_column = |table, name| catalogue.table(table).is_some_and(|table| table.column(name).is_some());
        match self {
            Self::Rename(renaming) | Self::Drop(renaming) if renaming.column.is_some() => {
                is_column(renaming.table, &renaming.to).then(|| renaming.to.clone())
            }
            Self::Rename(Renaming { to, .. }) | Self::Drop(Renaming { to, .. }) => {
                let key = Table::name_of_primary_index(to);
                let mut indexes = catalogue.tables().iter().flat_map(|table| &table.indexes);
                let is_key_taken = indexes.any(|index| index.name == key && !index.is_dropped());
                is_relation(to).then(|| to.clone()).or(is_key_taken.then_some(key))
            }
            Self::AddColumn { table, column } => is_column(*table, &column.name).then(|| column.name.clone()),
            Self::CreateView { name, .. } => is_relation(name).then(|| name.clone()),
            _ => None,
        }
    }

    fn alter(&self, table: &mut Table, annotations: &mut Annotations) -> Option<()> {
        match self {
            Self::Rename(renaming) => table.rename(renaming)?,
            Self::Drop(renaming) => {
                table.rename(renaming)?;
                match renaming.column {
                    Some(column) => table.drop_column(column),
                    None => table.drop_all_but_rows(annotations),
                }
                table.replace_role(renaming.column, Role::Dropped);
            }
            Self::Widen { column, kind, .. } => {
                let column = table.visible_mut(*column).filter(|column| kind.widens(&column.kind))?;
                column.kind = kind.clone();
                is_declarable_column(column).then_some(())?;
            }
            Self::SetDefault { column, default, .. } => {
                let column = table.visible_mut(*column).filter(|column| !column.is_identity())?;
                column.default = default.clone();
                let is_sound = column.kind.admits(default.cell()) || column.has_generated_default();
                (is_sound && !column.is_identity()).then_some(())?;
            }
            Self::DropNotNull { column, .. } => {
                let is_free = table.relying_on_not_null(*column).is_none();
                table.visible_mut(*column).filter(|column| is_free && !column.nullable)?.nullable = true;
            }
            Self::AddColumn { column, .. } => {
                let is_constant = column.default != Value::Null && column.kind.admits(column.default.cell());
                let has_room = table.declared().len() < Table::COLUMNS_MAX && table.has_room_for_fill(&column.default);
                (is_constant && has_room && is_declarable_column(column)).then_some(())?;
                table.add_column(Column { fill: column.default.clone(), ..column.clone() });
            }
            Self::CreateView { .. } | Self::DropView { .. } | Self::Comment(_) => return None,
        }
        Some(())
    }

    fn annotate(&self, catalogue: &Catalogue, annotations: &mut Annotations) -> Option<()> {
        match self {
            Self::CreateView { name, columns, query } => {
                let is_sound = is_name(name) && columns.iter().chain([query]).all(|text| is_text(text));
                (is_sound && !name.starts_with(system::PREFIX)).then_some(())?;
                let seen = (0..).map(TableId).zip(catalogue.tables()).map(|(id, it)| (id, it, it.columns.len()));
                let binding = Binding::new(catalogue.rules().dialect_of_views, query, seen, &annotations.views);
                annotations.views.push(View::new(name, columns.clone(), query, Some(&binding)));
            }
            Self::DropView { name } => {
                annotations.view(name).filter(|_| catalogue.materialized_view_named(name).is_none())?;
                annotations.drop_view(name);
            }
            Self::Comment(comment @ Comment { relation, column, text }) => {
                let exists = match annotations.view(relation) {
                    Some(view) => column.iter().all(|column| view.columns.contains(column)),
                    None => {
                        let (_, table) = catalogue.find(relation)?;
                        column.iter().all(|column| table.column(column).is_some())
                    }
                };
                (exists && !text.contains('\0')).then_some(())?;
                annotations.comments.retain(|old| old.relation != *relation || old.column != *column);
                annotations.comments.extend((!text.is_empty()).then(|| comment.clone()));
            }
            _ => return None,
        }
        Some(())
    }
}

impl Type {
    /// Whether it holds more than the `old` type, while every cell, key and summary keeps its bytes and its meaning.
    pub fn widens(&self, old: &Self) -> bool {
        match (self, old) {
            (Self::Integer, Self::Integer32 | Self::Integer16) | (Self::Integer32, Self::Integer16) => true,
            (Self::Text { chars_max: new }, Self::Text { chars_max: Some(old) }) => new.is_none_or(|new| new > *old),
            (Self::Numeric { precision: new, scale }, Self::Numeric { precision: old, scale: old_scale }) => {
                new > old && scale == old_scale
            }
            _ => false,
        }
    }
}

impl Table {
    /// The most bytes of text in the [fills](Column::fill) of one table. A row has those without taking any room in a proof.
    pub const FILL_BYTES_MAX: usize = 512;

    pub fn has_room_for_fill(&self, fill: &Value) -> bool {
        let fills = self.columns.iter().map(|column| &column.fill).chain([fill]);
        fills.filter_map(|fill| fill.cell().bytes()).map(<[u8]>::len).sum::<usize>() <= Self::FILL_BYTES_MAX
    }

    /// A column that it has gained since it was `old`, that is NULL in every row of that, and that may not be.
    pub fn required_column_missing_in(&self, old: &Self) -> Option<ColumnId> {
        let is_required = |id: &ColumnId| self.all_rules().any(|rule| rule.kind == RuleKind::not_null(*id));
        let added = (old.columns.len()..self.columns.len()).filter(|&place| self.columns[place].fill == Value::Null);
        added.map(|place| ColumnId(place as u8)).find(is_required)
    }

    pub fn is_alterable(&self) -> bool {
        !self.is_system() && !self.is_dropped()
    }

    /// The name of an index or a materialized view whose summaries or groups could not hold a NULL of this column.
    pub fn relying_on_not_null(&self, column: ColumnId) -> Option<&str> {
        let mut indexes = self.indexes.iter().filter(|index| !index.is_dropped());
        let index = indexes.find(|index| index.layout(Era::Live).slot(column).is_some_and(|slot| !slot.nullable));
        index.or_else(|| self.view_that_reads(column)).map(|index| index.name.as_str())
    }

    fn visible_mut(&mut self, id: ColumnId) -> Option<&mut Column> {
        let is_visible = self.visible_columns().any(|(own, _)| own == id);
        self.columns.get_mut(id.index()).filter(|_| is_visible)
    }

    fn rename(&mut self, Renaming { column, from, to, .. }: &Renaming) -> Option<()> {
        let name = match column {
            Some(column) => &mut self.visible_mut(*column)?.name,
            None if to.starts_with(system::PREFIX) => return None,
            None => {
                self.indexes[0].name = Self::name_of_primary_index(to);
                &mut self.name
            }
        };
        (name == from && is_name(to)).then(|| name.clone_from(to))?;
        self.roles.retain(|(own, role)| own != column || !matches!(role, Role::NamedSince(_)));
        self.replace_role(*column, Role::former_name(from));
        Some(())
    }

    /// New rows hold the column's default. That is NULL, unless the primary index needs a value.
    fn drop_column(&mut self, id: ColumnId) {
        let is_free = self.relying_on_not_null(id).is_none();
        let column = &mut self.columns[id.index()];
        column.nullable |= is_free;
        column.default = match &column.kind {
            _ if column.nullable => Value::Null,
            Type::Uuid => Value::Bytes(vec![0; size_of::<Uuid>()]),
            kind if kind.holds_bytes() => Value::Bytes(Vec::new()),
            _ => Value::Int(0),
        };
    }

    /// The rules about writers stay, since they say who may erase.
    fn drop_all_but_rows(&mut self, annotations: &mut Annotations) {
        self.materialized_views().for_each(|(_, view)| annotations.drop_view(&view.name));
        self.indexes[1..].iter_mut().for_each(|index| index.state = IndexState::Dropped);
        self.rules.retain(|rule| rule.kind.limits_only_writers());
        self.unchecked_rules.clear();
    }

    /// Gives the role, in place of one that differs only in its height.
    fn replace_role(&mut self, column: Option<ColumnId>, role: Role) {
        self.roles.retain(|&(own, old)| own != column || !role.replaces(old));
        self.roles.push((column, role));
        self.roles.sort();
    }

    /// Whether no key, index, materialized view or constraint of `tables` depends on what is dropped in this table, which is `id`.
    pub(super) fn is_free_of_dropped(&self, id: TableId, tables: &[Table]) -> bool {
        self.roles.iter().filter(|(_, role)| *role == Role::Dropped).all(|&(dropped, _)| {
            let mut indexes = self.indexes.iter().skip(1).filter(|index| !index.is_dropped());
            let is_referred_to = tables.iter().flat_map(Table::all_rules).any(|rule| {
                matches!(&rule.kind, RuleKind::References { parent, parent_columns, .. }
                    if *parent == id && dropped.is_none_or(|column| parent_columns.contains(&column)))
            });
            let is_used = match dropped {
                Some(column) => {
                    self.primary_key.contains(&column)
                        || indexes.any(|index| index.layout(Era::Live).slot(column).is_some())
                        || self.view_that_reads(column).is_some()
                        || self.all_rules().any(|rule| rule.kind.reads(column))
                }
                None => indexes.next().is_some() || self.all_rules().any(|rule| !rule.kind.limits_only_writers()),
            };
            !is_referred_to && !is_used
        })
    }
}

impl Role {
    pub(super) fn former_name(name: &str) -> Self {
        let hash = digest(Domain::FormerName, name.as_bytes());
        Self::FormerName(hash.0[..8].iter().fold(0, |start, &byte| start << 8 | u64::from(byte)))
    }
}

/// Gives [`Role::NamedSince`] to each of `tables`, their columns and the `views` whose name is not as in `old`, and has been another's.
pub(super) fn date_reused_names(old: &Catalogue, tables: &mut [Table], views: &mut [View], height: Height) {
    let of_views = BTreeSet::from_iter(views.iter().filter(|view| view.name.is_empty()).flat_map(View::roles));
    for view in views.iter_mut().skip(old.annotations().views.len()) {
        let former = Role::former_name(&view.name);
        if of_views.contains(&former) || tables.iter().any(|table| table.roles.contains(&(None, former))) {
            view.give_role(Role::NamedSince(height));
        }
    }
    for place in 0..tables.len() {
        let (before, table) = (old.tables().get(place), &tables[place]);
        let mut reused = Vec::new();
        if before.is_none_or(|before| before.name != table.name) {
            let former = Role::former_name(&table.name);
            let is_other_holder = |(n, other): (usize, &Table)| n != place && other.roles.contains(&(None, former));
            let is_reused = of_views.contains(&former) || tables.iter().enumerate().any(is_other_holder);
            reused.extend(is_reused.then_some(None));
        }
        for (id, column) in table.visible_columns().filter(|_| !table.roles.is_empty()) {
            if before.and_then(|before| before.columns.get(id.index())).is_none_or(|old| old.name != column.name) {
                let former = Role::former_name(&column.name);
                let is_other_holder = |&(own, role): &(Option<_>, _)| role == former && own.is_some_and(|it| it != id);
                reused.extend(table.roles.iter().any(is_other_holder).then_some(Some(id)));
            }
        }
        reused.into_iter().for_each(|column| tables[place].replace_role(column, Role::NamedSince(height)));
    }
}

impl Catalogue {
    /// The height at which a table was last altered, or 0.
    pub fn altered_at(&self) -> Height {
        self.tables().iter().map(Table::altered_at).max().unwrap_or(Height(0))
    }

    /// The table of the materialized view with this name, and the view's place among its indexes.
    pub fn materialized_view_named(&self, name: &str) -> Option<(TableId, u8)> {
        (0..).map(TableId).zip(self.tables()).find_map(|(id, table)| {
            table.materialized_views().find(|(_, view)| view.name == name).map(|(place, _)| (id, place))
        })
    }
}
