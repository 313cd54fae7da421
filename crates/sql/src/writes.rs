//! A client may learn of a newer catalogue at any time between reading a write and signing it. So the write itself says which
//! one it was planned by, and validators abort it if one of its tables has been altered since.

use std::{ops::Deref, vec};
use troth_model::{Height, Statement};

/// The statements of a write that needs no rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Writes {
    pub statements: Vec<Statement>,
    /// [`troth_model::Catalogue::altered_at`] of the catalogue that planned them. It is `None` if they were made by hand.
    pub planned_at: Option<Height>,
}

impl From<Vec<Statement>> for Writes {
    fn from(statements: Vec<Statement>) -> Self {
        Self { statements, planned_at: None }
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
