//! Reads the wanted schema.

use super::comparison::Schemas;
use crate::dump::names::with_free_names;
use anyhow::{Context, Result};
use std::path::PathBuf;
use troth_model::{Catalogue, Type};
use troth_sql::Schema;
use troth_terminal::files;

pub struct Wanted {
    pub catalogue: Catalogue,
    /// Whether `pg_dump` has written any of its files.
    pub is_dump: bool,
}

impl Wanted {
    pub fn read(paths: &[PathBuf], now: &Catalogue) -> Result<Self> {
        let (mut schema, mut is_dump) = (Schema::with_rules(now.rules()), false);
        for path in paths {
            let text = files::text(path)?;
            schema.read(&text).with_context(|| path.display().to_string())?;
            is_dump |= is_written_by_pg_dump(&text);
        }
        let catalogue = schema.finish();
        Ok(Self { catalogue: if is_dump { with_names_of(now, catalogue) } else { catalogue }, is_dump })
    }

    pub fn beside<'a>(&'a self, now: &'a Catalogue) -> Schemas<'a> {
        Schemas { now, wanted: &self.catalogue, is_dump: self.is_dump }
    }
}

/// Some tools strip a dump of its comments, and others of its settings.
fn is_written_by_pg_dump(text: &str) -> bool {
    let starts =
        ["-- PostgreSQL database dump", "SELECT pg_catalog.set_config('search_path'", "SET check_function_bodies"];
    text.lines().any(|line| starts.iter().any(|start| line.starts_with(start)))
}

/// Gives back to the columns and enumerations of a `dump` the names that `troth dump` has had to change.
fn with_names_of(now: &Catalogue, dump: Catalogue) -> Catalogue {
    let (mut tables, mut annotations) = (dump.tables().to_vec(), dump.annotations().clone());
    for own in now.tables().iter().filter(|table| table.is_alterable()) {
        for (column, dumped) in own.columns.iter().zip(with_free_names(own, now.tables()).columns) {
            for other in tables.iter_mut().flat_map(|table| &mut table.columns) {
                if let (Type::Enum { name, .. }, Type::Enum { name: dumped, .. }) = (&mut other.kind, &dumped.kind)
                    && name == dumped
                {
                    *name = column.kind.to_string();
                }
            }
            let same_table = tables.iter_mut().filter(|table| table.name == own.name);
            let columns = same_table.flat_map(|table| &mut table.columns).map(|other| &mut other.name);
            let comments = annotations.comments.iter_mut().filter(|it| it.relation == own.name);
            let names = columns.chain(comments.filter_map(|comment| comment.column.as_mut()));
            names.filter(|name| **name == dumped.name).for_each(|name| name.clone_from(&column.name));
        }
    }
    Catalogue::with_rules(dump.rules(), tables).with_annotations(annotations)
}
