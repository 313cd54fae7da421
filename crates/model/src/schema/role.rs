//! Roles, which mark a table, a column or a view without changing its id or any stored row.

use crate::{ColumnId, Height, Table, system};
use borsh::{BorshDeserialize, BorshSerialize};

/// A role of a table, a column or a view. One object may have several, and loses only those that hold a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Role {
    /// The object has been dropped. It keeps its place, so that its id is never given to another.
    Dropped = 80,
    /// The height at which the table was last altered. A write that was planned before that is aborted.
    AlteredAt(Height) = 184,
    /// The start of the hash of a name that the object has had.
    FormerName(u64) = 185,
    /// Another object had this one's name at some time before this height.
    NamedSince(Height) = 186,
    /// A row's owner may erase the column.
    Erasable = 224,
    /// The column holds the date at which that one was erased.
    ErasedAt(ColumnId) = 225,
    /// The column holds the member that erased that one.
    ErasedBy(ColumnId) = 226,
    /// The column holds that one's salt.
    SaltOf(ColumnId) = 227,
}

impl Role {
    /// The column that a mark or a salt belongs to.
    pub fn subject(self) -> Option<ColumnId> {
        match self {
            Self::ErasedAt(column) | Self::ErasedBy(column) | Self::SaltOf(column) => Some(column),
            _ => None,
        }
    }

    /// Whether it is the `old` role, perhaps with another height.
    pub(super) fn replaces(self, old: Self) -> bool {
        self == old
            || matches!(
                (self, old),
                (Self::AlteredAt(_), Self::AlteredAt(_)) | (Self::NamedSince(_), Self::NamedSince(_))
            )
    }

    pub(super) fn has_height(self) -> bool {
        matches!(self, Self::AlteredAt(_) | Self::NamedSince(_))
    }

    pub fn is_of_erasure(self) -> bool {
        self == Self::Erasable || self.subject().is_some()
    }
}

impl Table {
    pub fn is_dropped(&self) -> bool {
        self.roles.contains(&(None, Role::Dropped))
    }

    pub fn dropped_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.roles.iter().filter_map(|&(column, role)| column.filter(|_| role == Role::Dropped))
    }

    /// Whether the column at this place is dropped, or holds a mark or a salt. `SELECT *` and writes leave it out.
    pub fn is_hidden(&self, place: usize) -> bool {
        let hides = |role: &Role| matches!(role, Role::Dropped) || role.subject().is_some();
        self.roles.iter().any(|(column, role)| column.map(ColumnId::index) == Some(place) && hides(role))
    }

    /// The height at which it was last altered, or 0.
    pub fn altered_at(&self) -> Height {
        let height = |(_, role): &(_, Role)| if let Role::AlteredAt(height) = role { Some(*height) } else { None };
        self.roles.iter().find_map(height).unwrap_or(Height(0))
    }

    /// Whether the network itself writes the table. Its name is then fixed, and no other table can take a name like it.
    pub fn is_system(&self) -> bool {
        self.name.starts_with(system::PREFIX)
    }

    /// Whether a change of the catalogue may lead from the names and roles of the `old` table to those of this one.
    pub(super) fn may_be_marked_after(&self, old: &Self) -> bool {
        let may_have = |&(column, role): &(Option<ColumnId>, Role)| {
            column.is_none_or(|column| {
                (ColumnId::HIDDEN..self.columns.len()).contains(&column.index())
                    && (matches!(role, Role::FormerName(_) | Role::NamedSince(_))
                        || !self.primary_key.contains(&column))
            })
        };

        !self.is_system()
            && !old.is_system()
            && self.columns.starts_with(&old.columns[..ColumnId::HIDDEN])
            && self.indexes.iter().zip(&old.indexes).skip(1).all(|(new, old)| new.name == old.name)
            && self.roles.is_sorted_by(|a, b| a < b)
            && self.roles.iter().all(may_have)
            && old.roles.iter().all(|role| role.1.has_height() || self.roles.contains(role))
    }

    /// Whether the table and the columns that it shares with the `old` one have kept their names and roles.
    pub(super) fn is_marked_like(&self, old: &Self) -> bool {
        self.name == old.name
            && self.roles == old.roles
            && self.indexes.iter().zip(&old.indexes).all(|(new, old)| new.name == old.name)
            && self.columns.iter().zip(&old.columns).all(|(new, old)| new.name == old.name)
    }
}
