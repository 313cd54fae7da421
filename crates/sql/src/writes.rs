//! A client may learn of a newer catalogue at any time between reading a write and signing it. So the write itself says what it
//! was made under, and validators abort it if that no longer holds.

use std::{ops::Deref, vec};
use troth_model::{Statement, TableId};

use crate::Meaning;

/// The statements of a write that needs no rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Writes {
    pub statements: Vec<Statement>,
    pub meaning: Meaning,
}

impl Writes {
    /// Whether a change that the client has not heard of would only abort them, where a new plan would do what is meant.
    #[inline(never)]
    pub(crate) fn rests_on_unseen_changes(&self) -> bool {
        self.meaning.unmarked_columns().next().is_some() || self.iter().flat_map(Self::tables_in_scope).next().is_some()
    }

    /// The tables that `statement` names, if it sets the scope of a key.
    pub fn tables_in_scope(statement: &Statement) -> impl Iterator<Item = TableId> {
        let privileges =
            if let Statement::SetScope { scope, .. } = statement { scope.privileges.as_ref() } else { None };
        privileges.into_iter().flatten().filter_map(|privilege| privilege.table)
    }
}

impl From<Vec<Statement>> for Writes {
    fn from(statements: Vec<Statement>) -> Self {
        Self { statements, meaning: Meaning::EMPTY }
    }
}

impl Deref for Writes {
    type Target = [Statement];

    fn deref(&self) -> &[Statement] {
        &self.statements
    }
}

impl IntoIterator for Writes {
    type Item = Statement;
    type IntoIter = vec::IntoIter<Statement>;

    fn into_iter(self) -> Self::IntoIter {
        self.statements.into_iter()
    }
}
