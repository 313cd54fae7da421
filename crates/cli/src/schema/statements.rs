//! The parts of a catalogue as the SQL that declares them. Two parts are the same if their SQL is, whatever their names.

use troth_describe::schema as describe;
use troth_model::{Catalogue, Column, ColumnId, Era, Index, Rule, RuleKind, Table, Term, Type, View};
use troth_sql::{quoted_name, spell};

pub fn type_name(kind: &Type) -> String {
    if let Type::Enum { name, .. } = kind { quoted_name(name) } else { kind.to_string() }
}

pub fn column(column: &Column, is_required: bool) -> String {
    let default = match spell::default(column) {
        Some(_) if column.is_identity() => " GENERATED ALWAYS AS IDENTITY".into(),
        Some(value) => format!(" DEFAULT {value}"),
        None => String::new(),
    };
    let null = if is_required { " NOT NULL" } else { "" };
    format!("{} {}{null}{default}", quoted_name(&column.name), type_name(&column.kind))
}

/// `SET NOT NULL` counts, though it is a constraint.
pub fn is_required(table: &Table, id: ColumnId) -> bool {
    !table.columns[id.index()].nullable || table.all_rules().any(|rule| rule.kind == RuleKind::not_null(id))
}

/// The table with its columns and its primary key alone.
pub fn create_table(table: &Table) -> String {
    let columns = table.visible_columns().map(|(id, it)| format!("\n    {},", column(it, is_required(table, id))));
    let (name, key) = (quoted_name(&table.name), primary_key(table, true));
    format!("CREATE TABLE {name} ({}\n    PRIMARY KEY {key}\n)", String::from_iter(columns))
}

/// What follows PRIMARY KEY.
pub fn primary_key(table: &Table, has_include: bool) -> String {
    let included = if has_include { included(table, &table.indexes[0]) } else { String::new() };
    format!("({}){included}", spell::names(table, &table.primary_key))
}

/// What follows SET, if a row's owner may erase the column.
pub fn erasability(table: &Table, id: ColumnId) -> Option<&'static str> {
    let is_salted = table.erasable(id).is_some_and(|it| it.salt.is_some());
    table.is_erasable_by_owner(id).then_some(if is_salted { "ERASABLE" } else { "ERASABLE WITHOUT SALT" })
}

/// What follows the table's name in CREATE INDEX.
pub fn index(table: &Table, index: &Index) -> String {
    format!("({}){}{}", describe::key(table, index), included(table, index), describe::condition(table, index))
}

/// The same without its INCLUDE.
pub fn bare_index(table: &Table, index: &Index) -> String {
    format!("({}){}", describe::key(table, index), describe::condition(table, index))
}

/// The indexes that CREATE INDEX can make.
pub fn indexes(table: &Table) -> impl Iterator<Item = &Index> {
    table.indexes.iter().skip(1).filter(|index| !index.is_dropped() && !index.is_view())
}

pub fn included(table: &Table, index: &Index) -> String {
    let parts = index.parts(table).unwrap_or_default();
    let is_implied = |id: ColumnId| {
        id == ColumnId::SINCE
            || table.primary_key.contains(&id)
            || table.dropped_columns().any(|dropped| dropped == id)
            || *index == table.indexes[0] && table.columns[id.index()].is_identity()
            || parts.iter().flat_map(|part| part.terms()).map(Term::column).any(|own| own == id)
            || index.condition.iter().any(|condition| condition.mentions(id))
    };
    let mut names =
        Vec::from_iter(index.layout(Era::Live).slots.iter().map(|slot| slot.column).filter(|&id| !is_implied(id)));
    names.sort_by_key(|id| &table.columns[id.index()].name);
    if names.is_empty() { String::new() } else { format!(" INCLUDE ({})", spell::names(table, &names)) }
}

/// The statement that adds `rule`, perhaps under a `name`. It is `None` for a rule that is part of another, or of a column.
pub fn add_rule(rule: &Rule, table: &Table, catalogue: &Catalogue, name: Option<&str>) -> Option<String> {
    let own = quoted_name(&table.name);
    let constraint = match &rule.kind {
        RuleKind::System | RuleKind::Actions(_) => return None,
        kind if table.visible_columns().any(|(id, _)| *kind == RuleKind::not_null(id)) => return None,
        RuleKind::NoUpdate => return Some(format!("REVOKE UPDATE ON {own} FROM PUBLIC")),
        RuleKind::NoDelete => return Some(format!("REVOKE DELETE ON {own} FROM PUBLIC")),
        RuleKind::NoUpdateOf(column) => {
            return Some(format!("REVOKE UPDATE ({}) ON {own} FROM PUBLIC", spell::names(table, &[*column])));
        }
        RuleKind::UniqueIgnoringCase { .. } | RuleKind::UniqueIgnoringUnicodeCase { .. } => {
            return Some(unique_index(rule, table, name));
        }
        RuleKind::OwnedBy(column) => format!("OWNED BY ({})", spell::names(table, &[*column])),
        RuleKind::References { .. } => {
            describe::rule(rule, table, catalogue.tables()) + &table.actions_of(rule).to_string()
        }
        _ => describe::rule(rule, table, catalogue.tables()),
    };
    let name = name.map_or(String::new(), |name| format!("CONSTRAINT {} ", quoted_name(name)));
    Some(format!("ALTER TABLE {own} ADD {name}{constraint}"))
}

pub fn unique_index(rule: &Rule, table: &Table, name: Option<&str>) -> String {
    let name = name.map_or(String::new(), |name| quoted_name(name) + " ");
    format!("CREATE UNIQUE INDEX {name}ON {} ({})", quoted_name(&table.name), spell::unique_key(table, &rule.kind))
}

pub fn create_view(view: &View, catalogue: &Catalogue) -> String {
    let query = troth_sql::without_comments(&view.query).unwrap_or_else(|_| view.query.clone());
    format!("CREATE {} {} AS {query}", kind_of_view(view, catalogue), quoted_name(&view.name))
}

pub fn kind_of_view(view: &View, catalogue: &Catalogue) -> &'static str {
    if catalogue.materialized_view_named(&view.name).is_some() { "MATERIALIZED VIEW" } else { "VIEW" }
}
