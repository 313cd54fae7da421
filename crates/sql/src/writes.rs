//! A client may learn of a newer catalogue at any time between reading a write and signing it. So the write itself says what it
//! was made under, and validators abort it if that no longer holds.

use std::{ops::Deref, vec};
use troth_model::Statement;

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
        self.meaning.unmarked_columns().next().is_some()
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
