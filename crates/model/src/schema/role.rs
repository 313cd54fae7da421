//! Roles, which mark a table, a column or a view without changing its id or any stored row.

use crate::{ColumnId, Table, system};
use borsh::{BorshDeserialize, BorshSerialize};

/// A role of a table, a column or a view. One object may have several, and never loses any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Role {
    /// The object has been dropped. It keeps its place, so that its id is never given to another.
    Dropped = 80,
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
}

impl Table {
    /// Whether the network itself writes the table. Its name is then fixed, and no other table can take a name like it.
    pub fn is_system(&self) -> bool {
        self.name.starts_with(system::PREFIX)
    }

    /// Whether a change of the catalogue may lead from the names and roles of the `old` table to those of this one.
    pub(super) fn may_be_marked_after(&self, old: &Self) -> bool {
        let may_have = |&(column, _): &(Option<ColumnId>, Role)| {
            column.is_none_or(|column| {
                (ColumnId::HIDDEN..self.columns.len()).contains(&column.index()) && !self.primary_key.contains(&column)
            })
        };
        !self.is_system()
            && !old.is_system()
            && self.columns.starts_with(&old.columns[..ColumnId::HIDDEN])
            && self.roles.is_sorted_by(|a, b| a < b)
            && self.roles.iter().all(may_have)
            && old.roles.iter().all(|role| self.roles.contains(role))
    }

    /// Whether the table and the columns that it shares with the `old` one have kept their names and roles.
    pub(super) fn is_marked_like(&self, old: &Self) -> bool {
        self.name == old.name
            && self.roles == old.roles
            && self.columns.iter().zip(&old.columns).all(|(new, old)| new.name == old.name)
    }
}
