//! Whether a query means the same under two catalogues, although none of its names has passed on.
//!
//! A new column can capture a name that meant an outer query's, and a dropped one can give a name up. A wider type changes
//! arithmetic: a sum of `INT`s is divided as an integer, and a sum of `BIGINT`s is not.

use std::sync::Arc;

use troth_model::{Alteration, Catalogue, ColumnId, Dependency, SchemaChange, SchemaEdit, TableId};

use super::Meaning;
use crate::error::{ErrorKind, Span};
use crate::{Command, Kind, Plan, SqlError};

impl Plan {
    /// Fails if the query could answer otherwise under the `earlier` catalogue than under the `newest`, which has planned it.
    /// One that `earlier` could not plan passes, since it has no other meaning.
    #[inline(never)]
    pub fn check_same_under(&self, earlier: &Catalogue, newest: &Catalogue) -> Result<(), SqlError> {
        let plan_by = |catalogue: &Catalogue| match self.provenance.as_ref()?.replanned(catalogue)?.ok()? {
            Command::Select(plan) | Command::Explain(plan) => Some(plan),
            _ => None,
        };
        let Some(old) = plan_by(earlier) else { return Ok(()) };
        let has_same_columns = old.meaning.has_columns_of(&self.meaning) && self.meaning.has_columns_of(&old.meaning);
        // Other changes, such as a new index, give other plans with the same answers.
        let is_same_if_widened = widened(earlier, newest).is_none_or(|widened| {
            plan_by(&widened).is_some_and(|new| new.without_types(earlier) == old.without_types(earlier))
        });
        if has_same_columns && is_same_if_widened {
            return Ok(());
        }
        let problem = "the schema has changed what this query means since its transaction began";
        Err(Span::default().mistake(problem, "begin again").of(ErrorKind::Outdated).within(""))
    }

    /// What it computes, without the types of its columns and what it was made from. A compound plan holds its whole
    /// catalogue, and is given the `common` one.
    #[inline(never)]
    pub(crate) fn without_types(mut self, common: &Catalogue) -> Self {
        self.compound.iter_mut().filter_map(Arc::get_mut).for_each(|compound| compound.catalogue = common.clone());
        self.headings.iter_mut().for_each(|heading| heading.kind = Kind::INTEGER);
        (self.meaning, self.provenance) = (Meaning::EMPTY, None);
        self
    }
}

impl Meaning {
    /// Whether it names each column that `other` writes out.
    #[inline(never)]
    fn has_columns_of(&self, other: &Self) -> bool {
        let mut columns = other.names.iter().filter(|it| it.is_written && matches!(it.object, Dependency::Column(..)));
        columns.all(|column| self.names.iter().any(|own| own.is_written && own.object == column.object))
    }
}

/// The `earlier` catalogue with the wider integers that `newest` has, if it has any.
fn widened(earlier: &Catalogue, newest: &Catalogue) -> Option<Catalogue> {
    let mut edits = Vec::new();
    for (table, (old, new)) in (0..).map(TableId).zip(earlier.tables().iter().zip(newest.tables())) {
        for (column, (old, new)) in (0..).map(ColumnId).zip(old.columns.iter().zip(&new.columns)) {
            if new.kind.is_integer() && new.kind.widens(&old.kind) {
                edits.push(SchemaEdit::Alter(Alteration::Widen { table, column, kind: new.kind.clone() }));
            }
        }
    }
    let change = (!edits.is_empty()).then(|| SchemaChange { base: earlier.schema_hash(), edits })?;
    // If a constraint that has since been dropped forbids it, the plans are compared as they are.
    Some(change.apply(earlier).unwrap_or_else(|_| newest.clone()))
}
