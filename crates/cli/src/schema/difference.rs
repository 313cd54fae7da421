//! Finds the next statement on the way from one schema to another.
//!
//! What is unwanted goes first, so that its names are free and nothing depends on a column that is to change.

use super::{
    comparison::{Schemas, tables},
    statements::{self, add_rule, create_view, indexes, is_required, type_name},
};
use crate::dump::postgres::literal;
use anyhow::{Result, ensure};
use troth_model::{Catalogue, Column, Comment, RuleKind, Table, Type};
use troth_sql::{quoted_name, spell};

/// The statements that remove one difference. All but the last declare the types that it needs.
///
/// It passes over a difference that no statement can remove, which is left to [`Schemas::differences_of_tables`].
pub fn first(schemas: Schemas) -> Result<Option<Vec<String>>> {
    for (now, wanted) in schemas.pairs() {
        let key = |table: &Table| spell::names(table, &table.primary_key);
        ensure!(key(now) == key(wanted), "the primary key of {} cannot change; copy its rows to a new table", now.name);
    }
    let alone = |statement| vec![statement];
    Ok((schemas.unwanted().or_else(|| schemas.label()).or_else(|| schemas.changed_column()).map(alone))
        .or_else(|| schemas.missing_column_or_table())
        .or_else(|| schemas.missing_rule_or_index().or_else(|| schemas.missing_annotation()).map(alone)))
}

fn alter(table: &Table, action: String) -> String {
    format!("ALTER TABLE {} {action}", quoted_name(&table.name))
}

impl Schemas<'_> {
    fn unwanted(&self) -> Option<String> {
        let (now, wanted) = (self.now, self.wanted);
        if let Some(view) = self.views().unwanted.first() {
            return Some(format!("DROP {} {} CASCADE", statements::kind_of_view(view, now), quoted_name(&view.name)));
        }
        if let Some(table) = tables(now).find(|table| wanted.find(&table.name).is_none()) {
            return Some(format!("DROP TABLE {} CASCADE", quoted_name(&table.name)));
        }
        // A foreign key goes before the UNIQUE that it refers to.
        let rule = [true, false].into_iter().find_map(|is_key| {
            self.pairs().find_map(|(own, other)| {
                let mut rules = self.rules(own, other).unwanted.into_iter();
                let rule = rules.find(|rule| matches!(rule.kind, RuleKind::References { .. }) == is_key)?;
                Some(alter(own, format!("DROP CONSTRAINT {}", quoted_name(&rule.name))))
            })
        });
        rule.or_else(|| {
            self.pairs().find_map(|(own, other)| {
                if let Some(index) = self.indexes(own, other).unwanted.first() {
                    return Some(format!("DROP INDEX {}", quoted_name(&index.name)));
                }
                let (_, column) = own.visible_columns().find(|(_, column)| other.column(&column.name).is_none())?;
                Some(alter(own, format!("DROP COLUMN {} CASCADE", quoted_name(&column.name))))
            })
        })
    }

    fn label(&self) -> Option<String> {
        tables(self.wanted).flat_map(Table::declared).find_map(|column| {
            let Type::Enum { name, labels } = &column.kind else { return None };
            let known = Type::enumeration_in(self.now.tables(), name)?.labels();
            let label = labels.strip_prefix(known)?.first()?;
            Some(format!("ALTER TYPE {} ADD VALUE {}", quoted_name(name), literal(label)))
        })
    }

    fn changed_column(&self) -> Option<String> {
        self.pairs().find_map(|(now, wanted)| {
            wanted.visible_columns().find_map(|(wanted_id, new)| {
                let id = now.column(&new.name)?;
                let (old, required) = (&now.columns[id.index()], is_required(wanted, wanted_id));
                let action = if type_name(&old.kind) != type_name(&new.kind) {
                    format!("TYPE {}", type_name(&new.kind))
                } else if old.is_identity() != new.is_identity() {
                    return None;
                } else if spell::default(old) != spell::default(new) {
                    spell::default(new).map_or("DROP DEFAULT".into(), |default| format!("SET DEFAULT {default}"))
                } else if is_required(now, id) != required {
                    if required { "SET NOT NULL" } else { "DROP NOT NULL" }.into()
                } else if let Some(words) = statements::erasability(wanted, wanted_id)
                    && ![Some(words), Some("ERASABLE")].contains(&statements::erasability(now, id))
                {
                    format!("SET {words}")
                } else {
                    return None;
                };
                Some(alter(now, format!("ALTER COLUMN {} {action}", quoted_name(&new.name))))
            })
        })
    }

    fn missing_column_or_table(&self) -> Option<Vec<String>> {
        let column = self.pairs().find_map(|(now, wanted)| {
            let (id, column) = wanted.visible_columns().find(|(_, column)| now.column(&column.name).is_none())?;
            let statement = alter(now, format!("ADD COLUMN {}", statements::column(column, is_required(wanted, id))));
            Some(self.with_types(std::slice::from_ref(column), statement))
        });
        column.or_else(|| {
            let table = tables(self.wanted).find(|table| self.now.find(&table.name).is_none())?;
            Some(self.with_types(table.declared(), statements::create_table(table)))
        })
    }

    fn with_types(&self, columns: &[Column], statement: String) -> Vec<String> {
        let mut statements = Vec::new();
        for column in columns {
            if let Type::Enum { name, labels } = &column.kind
                && Type::enumeration_in(self.now.tables(), name).is_none()
            {
                let labels = Vec::from_iter(labels.iter().map(|label| literal(label))).join(", ");
                let create = format!("CREATE TYPE {} AS ENUM ({labels})", quoted_name(name));
                statements.extend((!statements.contains(&create)).then_some(create));
            }
        }
        statements.push(statement);
        statements
    }

    /// A UNIQUE brings its index. A rule over sums makes one only if none serves it, so it comes after the indexes.
    fn missing_rule_or_index(&self) -> Option<String> {
        let rule = |is_unique: bool| {
            self.pairs().find_map(|(now, wanted)| {
                let rule = self.rules(now, wanted).missing.into_iter().find(|it| it.kind.is_unique() == is_unique)?;
                let is_free = now.all_rules().all(|own| own.name != rule.name) && self.is_free(&rule.name);
                let name = is_free.then_some(&*rule.name);
                let own_index = indexes(wanted).find(|index| is_unique && index.name == rule.name);
                match own_index.map(|index| statements::included(wanted, index)).filter(|it| !it.is_empty()) {
                    Some(included) => Some(statements::unique_index(rule, wanted, name) + &included),
                    None => add_rule(rule, wanted, self.wanted, name),
                }
            })
        };
        let index = || {
            self.pairs().find_map(|(now, wanted)| {
                let index = *self.indexes(now, wanted).missing.first()?;
                let name = if self.is_free(&index.name) { quoted_name(&index.name) + " " } else { String::new() };
                Some(format!("CREATE INDEX {name}ON {} {}", quoted_name(&now.name), statements::index(wanted, index)))
            })
        };
        rule(true).or_else(index).or_else(|| rule(false))
    }

    /// Whether an index or a constraint can be given this name.
    fn is_free(&self, name: &str) -> bool {
        name.len() <= Catalogue::NAME_BYTES_MAX && tables(self.now).flat_map(indexes).all(|index| index.name != name)
    }

    fn missing_annotation(&self) -> Option<String> {
        let (now, wanted) = (self.now.annotations(), self.wanted.annotations());
        if let Some(view) = self.views().missing.first() {
            return Some(create_view(view, self.wanted));
        }
        let is_shown = |it: &&Comment| match self.wanted.find(&it.relation) {
            Some((_, table)) => it.column.iter().all(|column| table.column(column).is_some()),
            None => wanted.view(&it.relation).is_some(),
        };
        wanted.comments.iter().chain(now.comments.iter().filter(is_shown)).find_map(
            |Comment { relation, column, .. }| {
                let text = wanted.comment(relation, column.as_deref());
                let subject = match column {
                    Some(column) => format!("COLUMN {}.{}", quoted_name(relation), quoted_name(column)),
                    None => format!(
                        "{} {}",
                        if wanted.view(relation).is_some() { "VIEW" } else { "TABLE" },
                        quoted_name(relation)
                    ),
                };
                (text != now.comment(relation, column.as_deref()))
                    .then(|| format!("COMMENT ON {subject} IS {}", text.map_or("NULL".into(), literal)))
            },
        )
    }
}
