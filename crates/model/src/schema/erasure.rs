//! Which columns can be erased, and what an erasure does to a row.
//!
//! An erasure empties one cell of one stored version in place, so the version reads as empty at every height. It leaves its
//! *marks* in two further columns, which say when and by whom. They are under the leaf's hash like any other cell, so a server
//! can neither forge nor hide them. A column gains its marks when it is declared erasable, or with the first proposal to erase
//! it. A table that has no such column stores and proves just what it would without erasure.
//!
//! Headers stay for ever, and an old state can be rebuilt from today's history. So anyone could test a guess at an erased value
//! against an old root. A third column holds a random *salt*, which is erased with the value and makes that test impossible.
//!
//! The marks and the salt are the column's *companions*. Only validators write them, and `SELECT *` leaves them out.

use crate::{
    Catalogue, Cell, Column, ColumnId, Condition, Figure, Index, Key, Role, Rule, RuleKind, Table, TableId, Timestamp,
    Type, row,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Who may erase a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Erasability {
    ByProposal,
    /// A row's owner may, as well as a proposal.
    ByOwner {
        is_salted: bool,
    },
}

/// An `ERASE`, as a statement or as a part of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Erasure {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
    /// It chooses each row of which any version meets it. If it names `_since` or `_until`, it chooses just those versions.
    pub condition: Condition,
}

/// A column that can be erased, with its companions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ErasableColumn {
    pub column: ColumnId,
    pub erased_at: ColumnId,
    pub erased_by: ColumnId,
    pub salt: Option<ColumnId>,
}

/// What an erasure leaves beside a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks {
    /// The date of its block.
    pub at: Timestamp,
    /// The member, or `None` for a proposal.
    pub by: Option<i64>,
}

impl ErasableColumn {
    /// Whether `row` has a value here that no erasure has removed. A NULL stays a NULL, so that no count changes.
    pub fn has_value(&self, row: &[Cell]) -> bool {
        row::cell(row, self.column) != Cell::Null && row::cell(row, self.erased_at) == Cell::Null
    }

    /// `row` must have all the table's columns.
    pub fn erase(&self, row: &mut [Cell], marks: Marks) {
        row[self.column.index()] = Cell::Bytes(&[]);
        row[self.erased_at.index()] = Cell::Int(marks.at.int());
        row[self.erased_by.index()] = marks.by.map_or(Cell::Null, Cell::Int);
        self.salt.iter().for_each(|salt| row[salt.index()] = Cell::Null);
    }

    /// All the cells that an erasure changes.
    pub fn cells(&self) -> impl Iterator<Item = ColumnId> + use<> {
        [self.column, self.erased_at, self.erased_by].into_iter().chain(self.salt)
    }
}

impl Erasure {
    /// Whether SQL could have written it for `table`, so that it can be shown to the members who are to approve it.
    pub fn is_declarable(&self, table: &Table) -> bool {
        self.columns.iter().all(|column| column.index() < table.columns.len())
            && super::declarable::is_well_typed(&self.condition, &table.columns)
    }

    /// Whether the condition reads no text that could be erased itself. It would otherwise repeat that text in a block, or for
    /// ever in a proposal.
    pub fn names_no_text(&self, table: &Table) -> bool {
        table.mentioned_by(&self.condition).all(|column| !table.holds_free_text(column))
    }
}

impl Table {
    /// The columns that have marks.
    pub fn erasable_columns(&self) -> impl Iterator<Item = ErasableColumn> {
        self.roles.iter().filter_map(|(_, role)| match role {
            Role::ErasedAt(column) => self.erasable(*column),
            _ => None,
        })
    }

    /// `None` unless the column has marks.
    pub fn erasable(&self, column: ColumnId) -> Option<ErasableColumn> {
        Some(ErasableColumn {
            column,
            erased_at: self.column_with(Role::ErasedAt(column))?,
            erased_by: self.column_with(Role::ErasedBy(column))?,
            salt: self.column_with(Role::SaltOf(column)),
        })
    }

    fn column_with(&self, role: Role) -> Option<ColumnId> {
        self.roles.iter().find(|(_, own)| *own == role)?.0
    }

    pub fn is_erasable_by_owner(&self, column: ColumnId) -> bool {
        self.roles.contains(&(Some(column), Role::Erasable))
    }

    /// Whether the column at this place holds a mark or a salt.
    pub fn is_companion(&self, place: usize) -> bool {
        self.roles.iter().any(|(column, role)| column.map(ColumnId::index) == Some(place) && role.subject().is_some())
    }

    /// The columns that `SELECT *` shows, and that an INSERT without a list of columns fills.
    pub fn visible_columns(&self) -> impl Iterator<Item = (ColumnId, &Column)> {
        let all = self.columns.iter().enumerate().skip(ColumnId::HIDDEN);
        all.filter(|(place, _)| !self.is_hidden(*place)).map(|(place, column)| (ColumnId(place as u8), column))
    }

    /// Whether the column holds text or bytes that are no part of the primary key.
    pub fn holds_free_text(&self, column: ColumnId) -> bool {
        self.columns.get(column.index()).is_some_and(|it| it.kind.is_text() || it.kind == Type::Bytes)
            && !self.primary_key.contains(&column)
    }

    /// Gives the column the roles and the companions that it lacks for `erasability`. It returns false, and may have done a part
    /// of that, if the column cannot have them. Whether a rule depends on the column is left to [`Self::rule_depending_on`].
    #[must_use]
    pub fn allow_erasure(&mut self, column: ColumnId, erasability: Erasability) -> bool {
        if self.is_system() || !self.holds_free_text(column) || self.is_companion(column.index()) {
            return false;
        }
        let mut roles = vec![Role::ErasedAt(column), Role::ErasedBy(column)];
        if let Erasability::ByOwner { is_salted } = erasability {
            roles.extend(is_salted.then_some(Role::SaltOf(column)));
            self.roles.push((Some(column), Role::Erasable));
        }
        for role in roles {
            let (suffix, kind) = companion(role).expect("it is a companion's role");
            if self.column_with(role).is_some() {
                continue;
            }
            let names = [self.columns[column.index()].name.clone(), column.0.to_string()];
            let mut names = names.into_iter().map(|name| format!("_{name}_{suffix}"));
            let free = names.find(|name| name.len() <= Catalogue::NAME_BYTES_MAX && self.column(name).is_none());
            let Some(name) = free.filter(|_| self.declared().len() < Self::COLUMNS_MAX) else { return false };
            let added = self.add_column(Column::optional(&name, kind));
            self.roles.push((Some(added), role));
        }
        self.roles.sort();
        self.roles.dedup();
        true
    }

    /// A rule of `tables` that an erasure in this column of the table `id` could break, or whose meaning it would change.
    ///
    /// A CHECK of that column alone does not count, since it speaks only of the value, and an erased cell meets it.
    pub fn rule_depending_on(tables: &[Self], id: TableId, column: ColumnId) -> Option<&Rule> {
        let table = &tables[usize::from(id.0)];
        let is_only_about_value = |rule: &RuleKind| {
            matches!(rule, RuleKind::Check(_) | RuleKind::TextCheck { .. })
                && !table.is_companion(column.index())
                && (0..table.columns.len() as u8).map(ColumnId).all(|other| other == column || !rule.reads(other))
        };
        let refers_to_it = |rule: &&Rule| {
            matches!(&rule.kind, RuleKind::References { parent, parent_columns, .. }
                if *parent == id && parent_columns.contains(&column))
        };
        let own = table.all_rules().find(|rule| rule.kind.reads(column) && !is_only_about_value(&rule.kind));
        own.or_else(|| tables.iter().flat_map(Self::all_rules).find(refers_to_it))
    }

    /// The first column of `tables` that can be erased although a rule or a materialized view depends on it, with the name of that.
    pub fn erasure_against_rule(tables: &[Self]) -> Option<(&Self, ColumnId, &str)> {
        (0..).map(TableId).zip(tables).find_map(|(id, table)| {
            table.erasable_columns().find_map(|erasable| {
                let name = erasable.cells().find_map(|cell| {
                    let rule = Self::rule_depending_on(tables, id, cell).map(|rule| &rule.name);
                    rule.or_else(|| table.view_that_reads(cell).map(|view| &view.name))
                })?;
                Some((table, erasable.column, name.as_str()))
            })
        })
    }

    /// Whether an erasure can move a row within `index`, or into or out of it.
    pub fn erasure_reorders(&self, index: &Index) -> bool {
        self.erasable_columns().flat_map(|erasable| erasable.cells()).any(|cell| self.is_ordered_by(index, cell))
    }

    /// Whether the key or the condition of `index` names the column.
    pub fn is_ordered_by(&self, index: &Index, column: ColumnId) -> bool {
        index.key(self).iter().flat_map(Key::columns).any(|own| own == column)
            || index.condition.iter().any(|condition| condition.mentions(column))
    }

    /// Whether each role of erasure names columns that exist, and that have the types which erasure relies on.
    pub(super) fn has_sound_erasure_roles(&self) -> bool {
        self.roles.iter().all(|&(column, role)| {
            let subject = role.subject().or(column.filter(|_| role == Role::Erasable));
            let own = column.and_then(|column| self.columns.get(column.index()));
            subject.is_none_or(|subject| self.holds_free_text(subject) && self.erasable(subject).is_some())
                && companion(role).is_none_or(|(_, kind)| own.is_some_and(|own| own.kind == kind && own.nullable))
        })
    }
}

/// The end of the name, and the type, of the column that has this role.
fn companion(role: Role) -> Option<(&'static str, Type)> {
    match role {
        Role::ErasedAt(_) => Some(("erased_at", Type::NOW)),
        Role::ErasedBy(_) => Some(("erased_by", Type::Integer)),
        Role::SaltOf(_) => Some(("salt", Type::Bytes)),
        _ => None,
    }
}

impl RuleKind {
    /// Whether the rule looks at the values in this column of its own table.
    pub fn reads(&self, column: ColumnId) -> bool {
        let is_in_figure = |Figure { condition, measure }: &Figure| {
            condition.mentions(column) || measure.is_some_and(|measure| measure.column() == column)
        };
        match self {
            Self::System | Self::NoUpdate | Self::NoDelete | Self::NoUpdateOf(_) | Self::Actions(_) => false,
            Self::OwnedBy(owner) => *owner == column,
            Self::Check(condition) => condition.mentions(column),
            Self::TextCheck { derived, condition } => {
                condition.mentions(column) || derived.iter().any(|one| one.argument == column)
            }
            Self::Unique(columns)
            | Self::UniqueIgnoringCase { columns, .. }
            | Self::UniqueIgnoringUnicodeCase { columns, .. }
            | Self::References { columns, .. } => columns.contains(&column),
            Self::Balance(balance) => balance.group_by.contains(&column) || balance.figures.iter().any(is_in_figure),
        }
    }
}
