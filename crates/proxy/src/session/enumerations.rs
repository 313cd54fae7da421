//! `CREATE TYPE` and `DROP TYPE`. A catalogue holds an enumeration only in its columns, and goes on holding it in dropped ones.

use super::Session;
use crate::{
    control::Words,
    problem::{Checked, Problem},
};
use std::sync::{Mutex, MutexGuard, PoisonError};
use troth_model::{Catalogue, Type};
use troth_sql::change_of_schema;

const UNUSED_MAX: usize = 256;
const UNUSED_BYTES_MAX: usize = 256 << 10;

/// The name and the `CREATE TYPE` of each that no column has had yet. All clients share them, since a tool may create a type on
/// one connection of its pool, and use it on another.
#[derive(Default)]
pub struct UnusedTypes(Mutex<Vec<(String, String)>>);

impl UnusedTypes {
    fn all(&self) -> MutexGuard<'_, Vec<(String, String)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The statements, each with a `;` after it.
    pub fn script(&self, catalogue: &Catalogue) -> String {
        let mut all = self.all();
        all.retain(|(name, _)| Type::enumeration_in(catalogue.tables(), name).is_none());
        all.iter().flat_map(|(_, statement)| [statement, "\n;"]).collect()
    }

    /// Returns its statement, if it was there.
    fn remove(&self, name: &str) -> Option<String> {
        self.all().extract_if(.., |(known, _)| known == name).last().map(|(_, statement)| statement)
    }
}

/// Undoes one transaction's changes to the [`UnusedTypes`] when it is rolled back, or when its client leaves.
pub(super) struct ChangedTypes<'a> {
    types: &'a UnusedTypes,
    /// Each name, with the statement that it had before the change.
    undo_log: Vec<(String, Option<String>)>,
}

impl<'a> ChangedTypes<'a> {
    pub fn of(types: &'a UnusedTypes) -> Self {
        Self { types, undo_log: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.undo_log.len()
    }

    pub fn keep(&mut self) {
        self.undo_log.clear();
    }

    pub fn roll_back_to(&mut self, count: usize) {
        for (name, earlier) in self.undo_log.drain(count.min(self.count())..).rev() {
            self.types.remove(&name);
            self.types.all().extend(earlier.map(|statement| (name, statement)));
        }
    }

    fn check_room(&self) -> Checked<()> {
        let bytes = self.undo_log.iter().flat_map(|(_, earlier)| earlier).map(String::len).sum::<usize>();
        if self.count() >= 4 * UNUSED_MAX || bytes > UNUSED_BYTES_MAX {
            return Err(Problem::new("54000", "this transaction has changed too many types").hint("commit first"));
        }
        Ok(())
    }
}

impl Drop for ChangedTypes<'_> {
    fn drop(&mut self) {
        self.roll_back_to(0);
    }
}

impl Session<'_> {
    /// `definition` is the words of `text` after the `name`.
    pub(super) fn create_type(&mut self, text: &str, name: &str, definition: &[&str]) -> Checked<()> {
        let catalogue = self.ledger.catalogue();
        let duplicate = || Err(Problem::new("42710", format!("type \"{name:.63}\" already exists")));
        if is_in_use(name, &catalogue) {
            return duplicate();
        } else if let Some(dropped) = Type::enumeration_in(catalogue.tables(), name) {
            let labels = dropped.labels().iter().flat_map(|label| [",", label]).skip(1);
            if ["as", "enum", "("].into_iter().chain(labels).chain([")"]).eq(definition.iter().copied()) {
                return Ok(());
            }
            return Err(Problem::new("0A000", format!("the past of a dropped column keeps the type \"{name:.63}\""))
                .hint("give it the same labels and then use ALTER TYPE ... ADD VALUE, or use another name"));
        }
        let change = change_of_schema(text, &catalogue, self.settings.zone());
        change.map_err(|error| Problem::in_sql(text, error))?;
        self.changed_types.check_room()?;
        let mut unused = self.ledger.unused_types().all();
        if let Some((_, first)) = unused.iter().find(|(known, _)| known == name) {
            // The catalogues do not list the type yet, so a tool that has looked there first sends the same statement again.
            return if Words::new(first).all().ends_with(definition) { Ok(()) } else { duplicate() };
        }
        let bytes = text.len() + unused.iter().map(|(_, statement)| statement.len()).sum::<usize>();
        if unused.len() == UNUSED_MAX || bytes > UNUSED_BYTES_MAX {
            return Err(Problem::new("54000", "there are too many types that no column has").hint("drop some"));
        }
        unused.push((name.into(), text.into()));
        self.changed_types.undo_log.push((name.into(), None));
        Ok(())
    }

    pub(super) fn drop_type(&mut self, name: &str, if_exists: bool) -> Checked<()> {
        let catalogue = self.ledger.catalogue();
        if is_in_use(name, &catalogue) {
            return Err(Problem::new(
                "2BP01",
                format!("cannot drop type {name:.63} because other objects depend on it"),
            )
            .hint("drop its columns first, even with CASCADE"));
        }
        self.changed_types.check_room()?;
        if let Some(statement) = self.ledger.unused_types().remove(name) {
            self.changed_types.undo_log.push((name.into(), Some(statement)));
            return Ok(());
        } else if if_exists || Type::enumeration_in(catalogue.tables(), name).is_some() {
            return Ok(());
        }
        Err(Problem::new("42704", format!("type \"{name:.63}\" does not exist")))
    }
}

fn is_in_use(name: &str, catalogue: &Catalogue) -> bool {
    let mut columns =
        catalogue.tables().iter().filter(|table| !table.is_dropped()).flat_map(|table| table.visible_columns());
    columns.any(|(_, column)| matches!(&column.kind, Type::Enum { name: own, .. } if own == name))
}
