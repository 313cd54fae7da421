//! `\d`, `\dt` and `\di`.

use crate::show::{self, Format, Sheet, Style, inert};
use std::io::{self, Write};
use troth_model::{Catalogue, Datum, Index, Rule, RuleKind, Table, system};
use troth_sql::spell::{self, names};

pub fn tables(catalogue: &Catalogue) -> io::Result<()> {
    let row = |table: &Table| {
        let columns: Vec<_> = table.visible_columns().map(|(_, column)| column.name.as_str()).collect();
        [table.name.clone(), columns.join(", ")]
    };
    let views = catalogue.annotations().listed_views().map(|view| {
        let mut kept = catalogue.tables().iter().flat_map(Table::materialized_views);
        let kind = if kept.any(|(_, kept)| kept.name == view.name) { "materialized view" } else { "view" };
        [format!("{} ({kind})", view.name), view.columns.join(", ")]
    });
    print(["table", "columns"], declared_first(catalogue).map(row).chain(views))
}

pub fn indexes(catalogue: &Catalogue) -> io::Result<()> {
    let rows = declared_first(catalogue).flat_map(|table| {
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
        let kind = match &column.kind {
            troth_model::Type::Enum { name, labels } => format!("{name} ({})", labels.join(", ")),
            kind => kind.to_string(),
        };
        [column.name.clone(), kind, if column.nullable { "" } else { "not null" }.into(), default]
    });
    print(["column", "type", "nullable", "default"], rows)?;
    list(
        "Indexes",
        table
            .ready_indexes()
            .map(|(_, index)| format!("{} ({}){}", index.name, key(table, index), condition(table, index))),
    )?;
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
    let building = table.indexes.iter().filter(|index| !index.is_ready() && !index.is_dropped());
    let building = building.map(|index| format!("{} ({}){}", index.name, key(table, index), condition(table, index)));
    let unchecked =
        table.unchecked_rules.iter().map(|each| format!("{}: {}", each.name, rule(each, table, catalogue.tables())));
    list("Waiting for `troth job run`", building.chain(unchecked))?;
    comments(catalogue, &table.name)
}

fn comments(catalogue: &Catalogue, relation: &str) -> io::Result<()> {
    let own = catalogue.annotations().comments.iter().filter(|comment| comment.relation == relation);
    list("Comments", own.map(|comment| format!("{}: {}", comment.column.as_deref().unwrap_or(relation), comment.text)))
}

fn declared_first(catalogue: &Catalogue) -> impl Iterator<Item = &Table> {
    let (system, declared) = catalogue.tables().split_at(system::tables().len());
    let is_system = |table: &&Table| table.name.starts_with(system::PREFIX);
    let (late, declared): (Vec<_>, Vec<_>) = declared.iter().partition(is_system);
    declared.into_iter().chain(system).chain(late)
}

/// For a materialized view, it is the query of all that validators keep.
pub fn key(table: &Table, index: &Index) -> String {
    if let Some(view) = index.materialized_view(table) {
        return spell::totals(table, &view.totals, index.condition.as_ref());
    }
    let declared = troth_sql::index_key_text(index, table);
    if declared.is_empty() { names(table, &table.primary_key) } else { declared }
}

/// What follows the key of a partial index. It is empty for any other.
pub fn condition(table: &Table, index: &Index) -> String {
    index
        .condition
        .as_ref()
        .filter(|_| !index.is_view())
        .map_or(String::new(), |condition| format!(" WHERE {}", spell::condition(table, condition)))
}

/// `tables` are all those that the rule may refer to.
pub fn rule(rule: &Rule, table: &Table, tables: &[Table]) -> String {
    match &rule.kind {
        RuleKind::System => "only the network writes here".into(),
        RuleKind::NoUpdate => "no member may update a row".into(),
        RuleKind::NoUpdateOf(column) => format!("no member may update the column {}", names(table, &[*column])),
        RuleKind::Actions(actions) => actions.to_string().trim_start().into(),
        RuleKind::NoDelete => "no member may delete a row".into(),
        RuleKind::OwnedBy(column) => format!("a member writes only rows whose {} is its own", names(table, &[*column])),
        RuleKind::Check(check) => format!("CHECK ({})", spell::condition(table, check)),
        RuleKind::TextCheck { derived, condition } => {
            format!("CHECK ({})", spell::text_check(table, derived, condition))
        }
        RuleKind::Unique(_) | RuleKind::UniqueIgnoringCase { .. } | RuleKind::UniqueIgnoringUnicodeCase { .. } => {
            format!("UNIQUE ({})", spell::unique_key(table, &rule.kind))
        }
        RuleKind::Balance(balance) => spell::balance(table, balance),
        RuleKind::References { columns, parent, parent_columns } => {
            let parent = &tables[usize::from(parent.0)];
            format!(
                "FOREIGN KEY ({}) REFERENCES {} ({})",
                names(table, columns),
                troth_sql::quoted_name(&parent.name),
                names(parent, parent_columns)
            )
        }
    }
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
