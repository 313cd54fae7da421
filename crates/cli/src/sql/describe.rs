//! `\d`, `\dt` and `\di`.

use crate::show::{self, Format, Sheet, Style, inert};
use std::io::{self, Write};
use troth_describe::schema::{self, column_type, condition, declared_first, key, rule};
use troth_model::{Catalogue, Datum, Table};
use troth_sql::spell;

pub fn tables(catalogue: &Catalogue) -> io::Result<()> {
    let row = |table: &Table| {
        let columns: Vec<_> = table.visible_columns().map(|(_, column)| column.name.as_str()).collect();
        [format!("{}{}", table.name, if table.is_dropped() { " (dropped)" } else { "" }), columns.join(", ")]
    };
    let views = catalogue.annotations().listed_views().map(|view| {
        let mut kept = catalogue.tables().iter().flat_map(Table::materialized_views);
        let kind = if kept.any(|(_, kept)| kept.name == view.name) { "materialized view" } else { "view" };
        [format!("{} ({kind})", view.name), view.columns.join(", ")]
    });
    print(["table", "columns"], declared_first(catalogue).map(row).chain(views))
}

pub fn indexes(catalogue: &Catalogue) -> io::Result<()> {
    let rows = declared_first(catalogue).filter(|table| !table.is_dropped()).flat_map(|table| {
        table
            .ready_indexes()
            .map(|(_, index)| [table.name.clone(), index.name.clone(), key(table, index) + &condition(table, index)])
    });
    print(["table", "index", "ordered by"], rows)
}

pub fn table(catalogue: &Catalogue, name: &str) -> io::Result<()> {
    let annotations = catalogue.annotations();
    if let Some(view) = annotations.view(name.trim_matches('"')).or_else(|| annotations.view(&name.to_lowercase())) {
        list("View", view.query.lines().map(String::from))?;
        return comments(catalogue, &view.name);
    }
    let Some((_, table)) = catalogue.find(name.trim_matches('"')).or_else(|| catalogue.find(&name.to_lowercase()))
    else {
        show::complain("invalid", &format!(r"there is no table {name}; \dt lists them"));
        return Ok(());
    };
    let rows = table.visible_columns().map(|(_, column)| {
        let default = spell::default(column).unwrap_or_default();
        [column.name.clone(), column_type(column), if column.nullable { "" } else { "not null" }.into(), default]
    });
    print(["column", "type", "nullable", "default"], rows)?;
    list("Indexes", table.ready_indexes().map(|(_, index)| schema::index(table, index)))?;
    let views = table.materialized_views().filter(|(_, view)| view.is_ready());
    list("Materialized views", views.map(|(_, view)| format!("{} ({})", view.name, key(table, view))))?;
    list("Rules", table.rules.iter().map(|each| format!("{}: {}", each.name, rule(each, table, catalogue.tables()))))?;
    let erasable = table.erasable_columns().map(|it| {
        let who = if table.is_erasable_by_owner(it.column) { "by its owner" } else { "by a proposal" };
        format!(
            "{} ({who}, {} a salt)",
            table.columns[it.column.index()].name,
            if it.salt.is_some() { "with" } else { "without" }
        )
    });
    list("Erasable", erasable)?;
    list("Dropped columns", table.dropped_columns().map(|id| table.columns[id.index()].name.clone()))?;
    let building = table.indexes.iter().filter(|index| !index.is_ready() && !index.is_dropped());
    let building = building.map(|index| schema::index(table, index));
    let unchecked =
        table.unchecked_rules.iter().map(|each| format!("{}: {}", each.name, rule(each, table, catalogue.tables())));
    list("Waiting for `troth job run`", building.chain(unchecked))?;
    comments(catalogue, &table.name)
}

fn comments(catalogue: &Catalogue, relation: &str) -> io::Result<()> {
    let own = catalogue.annotations().comments.iter().filter(|comment| comment.relation == relation);
    list("Comments", own.map(|comment| format!("{}: {}", comment.column.as_deref().unwrap_or(relation), comment.text)))
}

fn print<const N: usize>(columns: [&str; N], mut rows: impl Iterator<Item = [String; N]>) -> io::Result<()> {
    let mut sheet = Sheet::new(Format::Table, columns);
    rows.try_for_each(|row| sheet.push(&row.map(Datum::Text)))?;
    sheet.print(Style { expanded: false, paged: true })
}

fn list(title: &str, lines: impl Iterator<Item = String>) -> io::Result<()> {
    let lines: String = lines.map(|line| format!("  {}\n", inert(&line))).collect();
    if lines.is_empty() { Ok(()) } else { write!(io::stdout(), "{title}:\n{lines}") }
}
