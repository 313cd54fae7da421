//! Whether a table is one that SQL could have declared.
//!
//! Servers rely on much that a catalogue's decoder does not check, such as an index's summaries covering its key. Members
//! who approve a new table are not shown those details. So a proposer who made them up could stop every server.

use crate::{
    Catalogue, Column, ColumnId, Condition, DeclaredView, Derived, Era, Expression, Index, KeyPart, MaterializedView,
    Measure, Rule, RuleKind, Table, Term, Type, Value, system,
};
use std::collections::BTreeSet;

/// The name of an added index or constraint must fit in its job's row.
const JOB_NAME_BYTES_MAX: usize = 2048;

/// `tables` are all those of the new catalogue.
pub fn is_declarable(table: &Table, tables: &[Table]) -> bool {
    is_name(&table.name)
        && !table.is_system()
        && table.is_within_bounds()
        && table.has_only_enforceable_rules(tables)
        && table.declared().iter().all(is_declarable_column)
        && are_distinct(table.columns.iter().map(|column| &column.name))
        && is_column_list(&table.primary_key)
        && rebuilt(table).as_ref() == Some(table)
        && table.primary_key_bytes_max() >= size_of::<i64>() * table.primary_key.len()
        && table.rules.len() <= Table::RULES_MAX
        && table.rules.iter().all(|rule| is_text(&rule.name) && is_declarable_rule(&rule.kind, table, tables))
}

/// Whether `table` may be given `index`, which is ready as it comes from a proposal.
pub fn can_gain_index(table: &Table, index: &Index) -> bool {
    table.indexes.len() < Catalogue::INDEXES_MAX
        && index.name.len() <= JOB_NAME_BYTES_MAX
        && table.index_like(index).as_ref() == Some(index)
}

impl Table {
    /// The index that has the name, the key, the condition and the summarised columns of `index`, if SQL can declare one.
    pub fn index_like(&self, index: &Index) -> Option<Index> {
        let mut bare =
            Self { columns: self.columns.clone(), primary_key: self.primary_key.clone(), ..Self::new(&self.name) };
        add_rebuilt(&mut bare, index).and_then(|()| bare.indexes.pop())
    }
}

/// Whether `table` may be given a materialized view.
pub fn can_gain_view(table: &Table, DeclaredView { name, totals, condition, columns, query }: &DeclaredView) -> bool {
    table.indexes.len() < Catalogue::INDEXES_MAX
        && is_name(name)
        && !name.starts_with(system::PREFIX)
        && columns.iter().chain([query]).all(|text| is_text(text))
        && condition.iter().all(|condition| Index::may_have(condition) && is_well_typed(condition, &table.columns))
        && MaterializedView::check(table, totals, condition.as_ref().unwrap_or(&Condition::TRUE)).is_ok()
}

/// Whether `rule` is one that `table` may have been given. `tables` are all those of the new catalogue.
pub fn can_gain_rule(table: &Table, rule: &Rule, tables: &[Table]) -> bool {
    table.all_rules().count() <= Table::RULES_MAX
        && is_text(&rule.name)
        && rule.name.len() <= JOB_NAME_BYTES_MAX
        && rule.kind.is_enforceable(table, |id| tables.get(usize::from(id.0)))
        && is_declarable_rule(&rule.kind, table, tables)
}

pub fn is_declarable_column(column: &Column) -> bool {
    let is_declarable_type = match &column.kind {
        Type::Enum { name, labels } => {
            is_name(name)
                && !labels.is_empty()
                && are_distinct(labels.iter())
                && !labels.iter().any(|label| label.contains('\0'))
        }
        Type::Text { chars_max } => chars_max.is_none_or(|most| (1..=Type::CHARS_MAX).contains(&most)),
        other => other.is_within_bounds(),
    };
    is_name(&column.name) && is_declarable_type
}

/// The table with each index made anew from its name, its key, its condition and the columns that it summarises.
fn rebuilt(table: &Table) -> Option<Table> {
    let mut rebuilt = Table { indexes: Vec::new(), ..table.clone() };
    rebuilt.set_primary_key(&table.primary_key, &summarised_by(&table.indexes[0]));
    table.indexes[1..].iter().try_for_each(|index| add_rebuilt(&mut rebuilt, index))?;
    Some(rebuilt)
}

fn add_rebuilt(table: &mut Table, index: &Index) -> Option<()> {
    let parts = index.parts(table).filter(|parts| (1..=KeyPart::PER_KEY_MAX).contains(&parts.len()))?;
    let in_key = parts.iter().flat_map(|part| part.terms()).map(Term::column);
    let summarised = Vec::from_iter(in_key.chain(summarised_by(index)));
    if !is_text(&index.name)
        || !parts.iter().all(|&part| is_declarable_part(part, table))
        || summarised.iter().any(|column| column.index() >= table.columns.len())
    {
        return None;
    }
    match &index.condition {
        None => table.add_index(&index.name, &parts, &summarised),
        Some(condition) if Index::may_have(condition) && is_well_typed(condition, &table.columns) => {
            table.add_partial_index(&index.name, &parts, &summarised, condition.clone());
        }
        Some(_) => return None,
    }
    Some(())
}

fn summarised_by(index: &Index) -> Vec<ColumnId> {
    index.layout(Era::Live).slots.iter().map(|slot| slot.column).collect()
}

fn is_declarable_part(part: KeyPart, table: &Table) -> bool {
    part.terms().all(|term| {
        let kind = &table.columns[term.column().index()].kind;
        match term {
            Term::Column(_) => matches!(part, KeyPart::One(_)) || !kind.holds_bytes(),
            Term::Period(..) => kind.is_time(),
            Term::Magnitude(_) => kind.is_number(),
        }
    })
}

/// The rule is known to be enforceable, so the columns that it lists exist.
fn is_declarable_rule(rule: &RuleKind, table: &Table, tables: &[Table]) -> bool {
    let kind = |column: &ColumnId| &table.columns[column.index()].kind;
    match rule {
        RuleKind::System => false,
        RuleKind::NoUpdate | RuleKind::NoDelete | RuleKind::NoUpdateOf(_) | RuleKind::Actions(_) => true,
        RuleKind::OwnedBy(column) => kind(column).is_integer(),
        RuleKind::Check(condition) => is_declarable_check(&[], condition, table),
        RuleKind::TextCheck { derived, condition } => is_declarable_check(derived, condition, table),
        RuleKind::UniqueIgnoringCase { columns, folded } => {
            is_declarable_rule(&RuleKind::Unique(columns.clone()), table, tables)
                && is_column_list(folded)
                && folded.iter().all(|column| kind(column).is_text())
        }
        RuleKind::UniqueIgnoringUnicodeCase { columns, folded } => {
            is_declarable_rule(&RuleKind::Unique(columns.clone()), table, tables)
                && !folded.is_empty()
                && are_distinct(folded.iter().map(|(column, _)| column))
                && folded.iter().all(|(column, _)| kind(column).is_text())
        }
        RuleKind::Unique(columns) => {
            is_column_list(columns) && table.indexes.iter().any(|index| index.serves(table, columns, &[]))
        }
        RuleKind::References { columns, parent, parent_columns } => {
            let parent = &tables[usize::from(parent.0)];
            let are_alike =
                |(own, theirs): (_, &ColumnId)| kind(own).can_refer_to(&parent.columns[theirs.index()].kind);
            is_column_list(columns)
                && parent.is_unique_by(parent_columns)
                && columns.iter().zip(parent_columns).all(are_alike)
        }
        RuleKind::Balance(balance) => {
            let claim =
                Condition::Formula(balance.claim.left.clone(), balance.claim.comparison, balance.claim.right.clone());
            let (leading, summarised) = balance.index_columns(table);
            is_column_list(&balance.group_by)
                && is_well_typed(&claim, &vec![Column::required("", Type::Integer); balance.figures.len()])
                && table.indexes.iter().any(|index| index.serves(table, &leading, &summarised))
                && balance.figures.iter().all(|figure| {
                    is_well_typed(&figure.condition, &table.columns)
                        && !matches!(&figure.measure, Some(Measure::Sum(column)) if !kind(column).is_number())
                })
        }
    }
}

fn is_declarable_check(derived: &[Derived], condition: &Condition, table: &Table) -> bool {
    let columns = table.columns_of_check(derived);
    is_well_typed(condition, &columns)
        && derived.iter().all(|one| columns[one.argument.index()].kind.is_text())
        && !(table.columns.len() as u8..ColumnId::NOW.0).any(|absent| condition.mentions(ColumnId(absent)))
}

/// Whether it mentions only `columns`, and compares only like with like. Any other condition would mislead those who approve
/// it: a boolean that must differ from 2 would be shown as one that must differ from true.
pub(super) fn is_well_typed(condition: &Condition, columns: &[Column]) -> bool {
    let kind = |column: &ColumnId| columns.get(column.index()).map(|column| &column.kind);
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().all(|part| is_well_typed(part, columns)),
        Condition::Not(inner) => is_well_typed(inner, columns),
        Condition::Compare(column, _, value) => kind(column).is_some_and(|kind| is_comparable(kind, value)),
        Condition::In(column, values) => {
            kind(column).is_some_and(|kind| values.iter().all(|value| is_comparable(kind, value)))
        }
        Condition::IsNull(column) => kind(column).is_some(),
        Condition::Like(column, _) => kind(column).is_some_and(|kind| kind.holds_bytes() && *kind != Type::Uuid),
        Condition::Formula(left, _, right) => {
            is_number(left, columns) && is_number(right, columns) || is_bytes(left, columns) && is_bytes(right, columns)
        }
    }
}

/// A constant may be longer or larger than the column that it is compared with.
fn is_comparable(kind: &Type, value: &Value) -> bool {
    match kind {
        Type::Text { .. } => Type::Text { chars_max: None }.admits(value.cell()),
        Type::Char { .. } => Type::Char { length: u32::MAX }.admits(value.cell()),
        _ if kind.is_number() || kind.is_time() => Type::Integer.admits(value.cell()),
        _ => kind.admits(value.cell()),
    }
}

fn is_number(expression: &Expression, columns: &[Column]) -> bool {
    match expression {
        Expression::Column(column) => columns.get(column.index()).is_some_and(|column| !column.kind.holds_bytes()),
        Expression::Value(value) => Type::Integer.admits(value.cell()),
        Expression::Arithmetic(_, left, right) | Expression::Bounded(.., left, right) => {
            is_number(left, columns) && is_number(right, columns)
        }
        Expression::StartOf(_, time) => is_number(time, columns),
        Expression::Call(..) => false,
    }
}

fn is_bytes(expression: &Expression, columns: &[Column]) -> bool {
    match expression {
        Expression::Column(column) => columns.get(column.index()).is_some_and(|column| column.kind.holds_bytes()),
        Expression::Value(value) => Type::Bytes.admits(value.cell()),
        _ => false,
    }
}

fn is_column_list(columns: &[ColumnId]) -> bool {
    !columns.is_empty() && are_distinct(columns.iter())
}

fn are_distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}

pub(super) fn is_name(name: &str) -> bool {
    is_text(name) && name.len() <= Catalogue::NAME_BYTES_MAX
}

/// The names that SQL makes up for indexes and constraints may be longer than any that can be written.
pub(super) fn is_text(name: &str) -> bool {
    !name.is_empty() && !name.contains('\0')
}
