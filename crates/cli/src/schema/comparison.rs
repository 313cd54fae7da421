//! What one schema has and the other lacks. Tables, columns and views are matched by their names, and rules and indexes by what
//! they say.
//!
//! A `pg_dump` cannot hold what only Troth has. So if the wanted schema is one, its silence about such a thing is no difference.

use super::statements::{self, add_rule, create_view, indexes, is_required, kind_of_view};
use crate::dump::{
    portable::{is_portable_rule, portable_key},
    postgres::literal,
};
use std::mem::discriminant;
use troth_model::{Catalogue, ColumnId, Condition, Expression, Index, Rule, RuleKind, Table, View, Width};
use troth_sql::{has_same_view, quoted_name, spell};

#[derive(Clone, Copy)]
pub struct Schemas<'a> {
    pub now: &'a Catalogue,
    pub wanted: &'a Catalogue,
    pub is_dump: bool,
}

/// The items that only one side has.
pub struct Unmatched<T> {
    pub unwanted: Vec<T>,
    pub missing: Vec<T>,
    /// Those that the wanted schema lacks only since it is a dump.
    pub kept: Vec<T>,
}

impl<T: Copy> Unmatched<T> {
    fn new(now: impl Iterator<Item = T>, wanted: impl Iterator<Item = T>) -> Self {
        Self { unwanted: now.collect(), missing: wanted.collect(), kept: Vec::new() }
    }

    /// Removes the pairs that are the same. Each item matches only once.
    fn pair_off(&mut self, is_same: impl Fn(T, T) -> bool) {
        self.missing.retain(|&wanted| {
            self.unwanted.iter().position(|&own| is_same(own, wanted)).map(|n| self.unwanted.remove(n)).is_none()
        });
    }

    fn keep(&mut self, is_kept: impl Fn(T) -> bool) {
        self.kept.extend(self.unwanted.extract_if(.., |item| is_kept(*item)));
    }
}

pub fn tables(catalogue: &Catalogue) -> impl Iterator<Item = &Table> {
    catalogue.tables().iter().filter(|table| table.is_alterable())
}

impl<'a> Schemas<'a> {
    /// The tables that both have.
    pub fn pairs(self) -> impl Iterator<Item = (&'a Table, &'a Table)> {
        tables(self.wanted)
            .filter_map(move |wanted| Some((tables(self.now).find(|it| it.name == wanted.name)?, wanted)))
    }

    pub fn rules(self, now: &'a Table, wanted: &'a Table) -> Unmatched<&'a Rule> {
        let spelt = |table: &'a Table, catalogue| {
            Vec::from_iter(table.all_rules().filter_map(|rule| Some((add_rule(rule, table, catalogue, None)?, rule))))
        };
        let (own, others) = (spelt(now, self.now), spelt(wanted, self.wanted));
        let mut texts = Unmatched::new(own.iter(), others.iter());
        // `troth dump` writes no cast, so in a dump only a column's new type shows that a width has changed.
        let is_width_unknown = |own| self.is_dump && reads_same_types(own, now, wanted);
        texts.pair_off(|own, other| own.0 == other.0 && (is_width_unknown(own.1) || widths(own.1) == widths(other.1)));
        let mut rules = Unmatched::new(texts.unwanted.iter().map(|it| it.1), texts.missing.iter().map(|it| it.1));
        if self.is_dump {
            let is_replaced = |own: &Rule| {
                wanted.all_rules().any(|it| it.name == own.name && discriminant(&it.kind) == discriminant(&own.kind))
            };
            rules.keep(|own| !is_portable_rule(&own.kind, now) && !is_replaced(own));
            rules.missing.retain(|rule| !self.is_only_for_postgres(rule, wanted));
        }
        rules
    }

    /// PostgreSQL wants a UNIQUE on the very columns that a foreign key refers to, even if they include another key.
    fn is_only_for_postgres(self, rule: &Rule, table: &Table) -> bool {
        let RuleKind::Unique(columns) = &rule.kind else { return false };
        let is_referred_to = tables(self.wanted).flat_map(Table::all_rules).any(|rule| {
            matches!(&rule.kind, RuleKind::References { parent, parent_columns, .. }
                if parent_columns == columns && self.wanted.table(*parent).is_some_and(|it| it.name == table.name))
        });
        let without = |left_out: &ColumnId| Vec::from_iter(columns.iter().copied().filter(|it| it != left_out));
        is_referred_to && columns.iter().any(|column| table.is_unique_by(&without(column)))
    }

    pub fn indexes(self, now: &'a Table, wanted: &'a Table) -> Unmatched<&'a Index> {
        let mut all = Unmatched::new(indexes(now), indexes(wanted));
        let is_same = |own, other| statements::index(now, own) == statements::index(wanted, other);
        // Of two that are alike, the one whose name is wanted stays.
        all.pair_off(|own, other| own.name == other.name && is_same(own, other));
        all.pair_off(is_same);
        if self.is_dump {
            // `troth dump` writes no INCLUDE, since PostgreSQL could refuse a long value in it.
            all.pair_off(|own, other| statements::bare_index(now, own) == statements::index(wanted, other));
            let kept = self.rules(now, wanted).kept;
            let needs = Vec::from_iter(kept.iter().filter_map(|rule| rule.kind.index_columns(now)));
            all.keep(|own| {
                portable_key(own, now).is_none()
                    || needs.iter().any(|(key, summarised)| own.serves(now, key, summarised))
            });
            for rule in wanted.all_rules().filter(|rule| self.is_only_for_postgres(rule, wanted)) {
                let place =
                    all.missing.iter().position(|it| portable_key(it, wanted).as_deref() == rule.kind.unique_columns());
                place.map(|place| all.missing.remove(place));
            }
        }
        all
    }

    /// `pg_dump` rewrites the text of a view, and `troth dump` gives PostgreSQL none at all.
    pub fn views(self) -> Unmatched<&'a View> {
        let (now, wanted) = (self.now, self.wanted);
        let mut views = Unmatched::new(now.annotations().listed_views(), wanted.annotations().listed_views());
        views.pair_off(|own, other| {
            own.name == other.name
                && kind_of_view(own, now) == kind_of_view(other, wanted)
                && (self.is_dump || create_view(own, now) == create_view(other, wanted))
                && has_same_view(now, other, wanted)
        });
        let is_named = |name: &str| wanted.find(name).is_some() || wanted.annotations().view(name).is_some();
        views.keep(|own| self.is_dump && !is_named(&own.name));
        views
    }

    /// The names of all that stays although a dump lacks it.
    pub fn kept(self) -> Vec<String> {
        let mut names = Vec::new();
        for (now, wanted) in self.pairs() {
            names.extend(self.rules(now, wanted).kept.iter().map(|rule| format!("the rule {}", rule.name)));
            names.extend(self.indexes(now, wanted).kept.iter().map(|index| format!("the index {}", index.name)));
        }
        names.extend(self.views().kept.iter().map(|view| format!("the view {}", view.name)));
        names.dedup();
        names
    }

    /// Compares all that a table declares besides its rules and indexes, and returns a sentence for each difference.
    pub fn differences_of_tables(self) -> Vec<String> {
        let mut found = Vec::new();
        let mut compare = |subject: String, now: String, wanted: String, hint: &str| {
            let sentence = format!("{subject} would be {now}, and not {wanted}; {hint}");
            found.extend((now != wanted && !found.contains(&sentence)).then_some(sentence));
        };
        for (now, wanted) in self.pairs() {
            let name = quoted_name(&now.name);
            let order = |table| format!("({})", spell::names(table, &Vec::from_iter(visible(table))));
            let hint = "a column cannot move, and a new one comes last, so list them in that order";
            compare(format!("the columns of {name}"), order(now), order(wanted), hint);
            let is_include_unknown = self.is_dump && statements::included(wanted, &wanted.indexes[0]).is_empty();
            let key = |table| statements::primary_key(table, !is_include_unknown);
            compare(format!("the primary key of {name}"), key(now), key(wanted), "copy its rows to a new table");

            for (wanted_id, new) in wanted.visible_columns() {
                let Some(id) = now.column(&new.name) else { continue };
                let (old, subject) = (&now.columns[id.index()], format!("{name}.{}", quoted_name(&new.name)));
                let (old_text, new_text) = (
                    statements::column(old, is_required(now, id)),
                    statements::column(new, is_required(wanted, wanted_id)),
                );
                compare(subject.clone(), old_text, new_text, "add a column, fill it, and drop this one");
                let labels =
                    |labels: &[String]| format!("({})", Vec::from_iter(labels.iter().map(|it| literal(it))).join(", "));
                let hint = "no label can move or go, and a new one comes last";
                compare(
                    format!("the labels of {}", new.kind),
                    labels(old.kind.labels()),
                    labels(new.kind.labels()),
                    hint,
                );
                if !self.is_dump || wanted.is_erasable_by_owner(wanted_id) {
                    let words =
                        |table, id| statements::erasability(table, id).unwrap_or("closed to erasure by owners").into();
                    compare(subject, words(now, id), words(wanted, wanted_id), "that cannot be undone");
                }
            }
        }
        found
    }
}

fn visible(table: &Table) -> impl Iterator<Item = ColumnId> {
    table.visible_columns().map(|(id, _)| id)
}

/// Whether each column that this rule of `now` reads has the same type in `wanted`.
fn reads_same_types(rule: &Rule, now: &Table, wanted: &Table) -> bool {
    let mut read = now.visible_columns().filter(|(id, _)| rule.kind.reads(*id));
    read.all(|(_, own)| wanted.visible_columns().any(|(_, other)| other.name == own.name && other.kind == own.kind))
}

/// The width of each operation on integers, which decides the rows that overflow. A rule's SQL does not show it.
fn widths(rule: &Rule) -> Vec<Width> {
    fn of_condition(condition: &Condition) -> Vec<Width> {
        match condition {
            Condition::And(parts) | Condition::Or(parts) => parts.iter().flat_map(of_condition).collect(),
            Condition::Not(inner) => of_condition(inner),
            Condition::Formula(left, _, right) => [of(left), of(right)].concat(),
            _ => Vec::new(),
        }
    }
    fn of(expression: &Expression) -> Vec<Width> {
        match expression {
            Expression::Bounded(width, _, left, right) => [vec![*width], of(left), of(right)].concat(),
            Expression::Arithmetic(_, left, right) => [of(left), of(right)].concat(),
            _ => Vec::new(),
        }
    }
    match &rule.kind {
        RuleKind::Check(condition) | RuleKind::TextCheck { condition, .. } => of_condition(condition),
        RuleKind::Balance(balance) => balance.figures.iter().flat_map(|it| of_condition(&it.condition)).collect(),
        _ => Vec::new(),
    }
}
