//! Tables, indexes and constraints, as people read them.

use troth_model::{Catalogue, Column, Index, Rule, RuleKind, Table, Type, system};
use troth_sql::spell::{self, names};

/// An enumeration is given with its labels.
pub fn column_type(column: &Column) -> String {
    match &column.kind {
        Type::Enum { name, labels } => format!("{name} ({})", labels.join(", ")),
        kind => kind.to_string(),
    }
}

/// All tables, with the network's own last.
pub fn declared_first(catalogue: &Catalogue) -> impl Iterator<Item = &Table> {
    let (system, declared) = catalogue.tables().split_at(system::tables().len());
    let is_system = |table: &&Table| table.name.starts_with(system::PREFIX);
    let (late, declared): (Vec<_>, Vec<_>) = declared.iter().partition(is_system);
    declared.into_iter().chain(system).chain(late)
}

/// Its name, its key and its condition.
pub fn index(table: &Table, index: &Index) -> String {
    format!("{} ({}){}", index.name, key(table, index), condition(table, index))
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
