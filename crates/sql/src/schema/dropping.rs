//! DROP TABLE, DROP COLUMN and DROP VIEW.
//!
//! As in PostgreSQL, an object takes its own indexes and constraints with it, and views and foreign keys only with CASCADE. Each
//! of those becomes an edit of its own, so the members see all that they approve.

use troth_model::{
    Alteration, Catalogue, ColumnId, Dependency, Era, Renaming, RuleKind, SchemaChange, SchemaEdit, Table, TableId,
    ViewId,
};

use super::proposal::Draft;
use super::views::plan_of_view;
use crate::bind::find_column;
use crate::error::{Checked, ErrorKind, Mistake};
use crate::syntax::Name;

impl Draft<'_> {
    pub fn drop_tables(&mut self, names: &[Name], if_exists: bool, cascade: bool) -> Checked<()> {
        let names = Vec::from_iter(names.iter().filter(|name| !if_exists || self.is_relation(&name.text)));
        let ids = names.iter().map(|name| Ok(self.table(name)?.0)).collect::<Checked<Vec<_>>>()?;
        for (name, &id) in names.into_iter().zip(&ids) {
            if self.catalogue.tables()[usize::from(id.0)].is_dropped() {
                continue;
            }
            let views = dependent_views(&self.catalogue, Dependency::Table(id));
            let keys = self.foreign_keys_to(id, None).into_iter().filter(|(child, _)| *child != id).collect::<Vec<_>>();
            let foreign = keys.iter().filter(|(child, _)| !ids.contains(child)).map(|(_, key)| key);
            refuse_dependent(name, cascade, views.iter().chain(foreign).next())?;
            self.drop_named_views(&views)?;
            self.add(keys.into_iter().map(|(table, name)| SchemaEdit::DropRules { table, name }).collect())?;
            let is_taken =
                |name: &str| self.is_relation(name) || self.schema().has_index(&Table::name_of_primary_index(name));
            let to = hidden_name(&name.text, id.0, is_taken);
            self.make(Alteration::Drop(Renaming { table: id, column: None, from: name.text.clone(), to }))?;
        }
        Ok(())
    }

    pub fn drop_column(&mut self, table: &Name, name: &Name, if_exists: bool, cascade: bool) -> Checked<()> {
        let (id, table) = self.table(table)?;
        let column = match find_column(&table, name) {
            Err(_) if if_exists => return Ok(()),
            found => found?,
        };
        if table.primary_key.contains(&column) {
            let problem = "a column of the primary key cannot be dropped, since proofs tell rows apart by it";
            return Err(name.span.unsupported(problem, "copy the rows to a new table"));
        }
        let mut keys = self.foreign_keys_to(id, Some(column));
        let own = table.all_rules().filter(|rule| rule.kind.reads(column) || rule.kind == RuleKind::NoUpdateOf(column));
        let own = Vec::from_iter(own.map(|rule| (id, rule.name.clone())));
        keys.retain(|key| !own.contains(key));

        let to = hidden_name(&name.text, column.0.into(), |name| table.column(name).is_some());
        let renaming = Renaming { table: id, column: Some(column), from: name.text.clone(), to };
        let views = self.views_reading(&renaming, column);
        refuse_dependent(name, cascade, views.iter().chain(keys.iter().map(|(_, key)| key)).next())?;
        self.drop_named_views(&views)?;

        keys.extend(own);
        keys.dedup();
        let indexes = (0..).zip(&table.indexes).skip(1);
        let indexes =
            indexes.filter(|(_, index)| !index.is_dropped() && index.layout(Era::Live).slot(column).is_some());
        let rules = keys.into_iter().map(|(table, name)| SchemaEdit::DropRules { table, name });
        self.add(rules.chain(indexes.map(|(index, _)| SchemaEdit::DropIndex { table: id, index })).collect())?;
        self.make(Alteration::Drop(renaming))
    }

    pub fn drop_views(&mut self, names: &[Name], if_exists: bool, cascade: bool) -> Checked<()> {
        let mut dropped = Vec::new();
        for name in names.iter().filter(|name| !if_exists || self.is_relation(&name.text)) {
            let is_plain = self.catalogue.materialized_view_named(&name.text).is_none();
            let place = self.catalogue.annotations().views.iter().position(|view| view.name == name.text && is_plain);
            let missing = || name.span.mistake(format!("there is no view `{}`", name.text), "\\dt lists the views");
            let id = ViewId(place.ok_or_else(|| missing().of(ErrorKind::UnknownTable))? as u32);
            let views = dependent_views(&self.catalogue, Dependency::View(id));
            refuse_dependent(name, cascade, views.iter().find(|view| names.iter().all(|name| name.text != **view)))?;
            dropped.extend(views.into_iter().chain([name.text.clone()]));
        }
        self.drop_named_views(&dropped)
    }

    fn drop_named_views(&mut self, names: &[String]) -> Checked<()> {
        for name in names {
            match self.catalogue.materialized_view_named(name) {
                Some((table, index)) => self.add(vec![SchemaEdit::DropMaterializedView { table, index }])?,
                None if self.is_relation(name) => self.make(Alteration::DropView { name: name.clone() })?,
                None => {}
            }
        }
        Ok(())
    }

    /// The table and the name of each foreign key that refers to the table `id`, or to that column of it.
    fn foreign_keys_to(&self, id: TableId, column: Option<ColumnId>) -> Vec<(TableId, String)> {
        let refers = |kind: &RuleKind| {
            matches!(kind, RuleKind::References { parent, parent_columns, .. }
                if *parent == id && column.is_none_or(|column| parent_columns.contains(&column)))
        };
        let tables = (0..).map(TableId).zip(self.catalogue.tables());
        let rules = tables.flat_map(|(child, table)| table.all_rules().map(move |rule| (child, rule)));
        rules.filter(|(_, rule)| refers(&rule.kind)).map(|(child, rule)| (child, rule.name.clone())).collect()
    }

    /// The views that read a column, and those that read them.
    fn views_reading(&self, renaming: &Renaming, column: ColumnId) -> Vec<String> {
        // The column is only marked, since what depends on it has yet to be dropped.
        let renamed = SchemaChange {
            base: self.catalogue.schema_hash(),
            edits: vec![SchemaEdit::Alter(Alteration::Rename(renaming.clone()))],
        };
        let Ok(renamed) = renamed.apply(&self.catalogue) else { return Vec::new() };
        let mut tables = renamed.tables().to_vec();
        let roles = &mut tables[usize::from(renaming.table.0)].roles;
        roles.push((Some(column), troth_model::Role::Dropped));
        roles.sort();
        let Ok(marked) = renamed.evolve(renamed.rules(), tables) else { return Vec::new() };
        let mut views = dependent_views(&marked, Dependency::Column(renaming.table, column));
        let table = &self.catalogue.tables()[usize::from(renaming.table.0)];
        views.extend(table.view_that_reads(column).map(|view| view.name.clone()));
        for (id, view) in (0..).map(ViewId).zip(&self.catalogue.annotations().views) {
            if views.contains(&view.name) {
                views.extend(dependent_views(&self.catalogue, Dependency::View(id)));
            }
        }
        views
    }
}

/// The views that mean something else once they have lost the way to `dependency`.
fn dependent_views(before: &Catalogue, dependency: Dependency) -> Vec<String> {
    let after = before.with_views_unbound_from(dependency);
    let plan = |name: &str, catalogue| plan_of_view(name, catalogue, before);
    let names = before.annotations().listed_views().map(|view| &view.name);
    names.filter(|name| plan(name, before) != plan(name, &after)).cloned().collect()
}

fn refuse_dependent(name: &Name, cascade: bool, dependent: Option<&String>) -> Result<(), Mistake> {
    let Some(dependent) = dependent.filter(|_| !cascade) else { return Ok(()) };
    let problem = format!("`{}` cannot be dropped, since {dependent} depends on it", name.text);
    Err(name.span.mistake(problem, "drop that first, or write CASCADE").of(ErrorKind::DependentObjects))
}

/// The name that a dropped table or column goes by, such as `drafts_dropped_17`.
fn hidden_name(name: &str, id: u16, is_taken: impl Fn(&str) -> bool) -> String {
    let with = |n: u32| {
        let suffix = format!("_dropped_{}", u32::from(id) + 1000 * n);
        format!("{}{suffix}", &name[..name.floor_char_boundary(Catalogue::NAME_BYTES_MAX - suffix.len())])
    };
    (0..).map(with).find(|name| !is_taken(name)).expect("only so many names are taken")
}
