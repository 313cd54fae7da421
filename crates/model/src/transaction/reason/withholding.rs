//! Keeps users' text out of receipts, which everyone can read for ever.
//!
//! A transaction that fails stores no row, so its receipt would be the only place where its text stays. The receipt says instead
//! where in the transaction the text is, and the writer's client puts it back into the message. A hash would not do, since anyone
//! could confirm a guess with it.

use super::{Columns, Reason, Sample};
use crate::{Catalogue, ColumnId, Condition, Expression, RuleKind, Statement, Table, Transaction, Type, Value};

impl Reason {
    /// Replaces the text and the bytes in the reason for which `transaction` has failed.
    pub fn withhold_text(&mut self, catalogue: &Catalogue, transaction: &Transaction) {
        self.withhold(catalogue, &texts_of(transaction), |table, column| {
            matches!(table.columns[column.index()].kind, Type::Text { .. } | Type::Char { .. } | Type::Bytes)
        });
    }

    /// The same for a job, whose reason quotes a stored row. That row's primary key can never be erased, so it stays.
    pub fn withhold_erasable_text(&mut self, catalogue: &Catalogue) {
        self.withhold(catalogue, &[], Table::holds_free_text);
    }

    fn withhold(&mut self, catalogue: &Catalogue, texts: &[&[u8]], is_withheld: fn(&Table, ColumnId) -> bool) {
        let table = self.table_of_key(catalogue);
        // The schema has the labels of enumerations, and dates and UUIDs are kept as numbers are.
        let is_kept = |name: &str| {
            table
                .and_then(|table| Some((table, table.column(name)?)))
                .is_some_and(|(table, column)| !is_withheld(table, column))
        };
        for (column, sample) in self.samples() {
            if let Sample::Text(start) | Sample::Bytes(start) = &*sample
                && !column.is_some_and(is_kept)
            {
                let is_binary = matches!(sample, Sample::Bytes(_));
                let is_source = |text: &&[u8]| text.starts_with(start) && Sample::of_bytes(text, is_binary) == *sample;
                *sample = Sample::Withheld { place: texts.iter().position(is_source).map(|n| n as u32), is_binary };
            }
        }
    }

    /// Puts back what a job has withheld, as the `row` of its `table` has it now.
    pub fn restore_text_of_row(&mut self, table: &Table, row: &[Value]) {
        for (name, sample) in self.samples() {
            if let Sample::Withheld { is_binary, .. } = *sample
                && let Some(Value::Bytes(text)) = name.and_then(|name| row.get(table.column(name)?.index()))
            {
                *sample = Sample::of_bytes(text, is_binary);
            }
        }
    }

    pub(crate) fn has_withheld_text(mut self) -> bool {
        self.samples().iter().any(|(_, sample)| matches!(sample, Sample::Withheld { .. }))
    }

    /// Puts back what has been withheld, as far as it came from `transaction`, whose reason this is.
    pub fn restore_text(&mut self, transaction: &Transaction) {
        let texts = texts_of(transaction);
        for (_, sample) in self.samples() {
            if let Sample::Withheld { place: Some(place), is_binary } = *sample
                && let Some(text) = texts.get(place as usize)
            {
                *sample = Sample::of_bytes(text, is_binary);
            }
        }
    }

    /// The values that may be a user's text, each with the name of its column if it has one.
    fn samples(&mut self) -> Vec<(Option<&str>, &mut Sample)> {
        // A conflict names the primary key of a committed row, which the table's history has anyway.
        let (key, found) = match self {
            Self::GuardFailed { found } => (None, Some(found)),
            Self::GroupViolation { group, found, .. } => (Some(group), Some(found)),
            Self::CheckViolation { key, .. }
            | Self::NotOwner { owner: key, .. }
            | Self::UniqueViolation { key, .. }
            | Self::MissingParent { key, .. }
            | Self::StillReferenced { key, .. }
            | Self::UndefinedConstraint { key, .. }
            | Self::UndefinedCondition { key, .. } => (Some(key), None),
            _ => (None, None),
        };
        let cells =
            key.into_iter().flat_map(|Columns(cells)| cells).map(|(name, sample)| (Some(name.as_str()), sample));
        let sides = found.into_iter().flat_map(|found| [&mut found.left, &mut found.right]);
        cells.chain(sides.map(|side| (None, side))).collect()
    }

    /// The table whose columns the reason shows.
    fn table_of_key<'a>(&self, catalogue: &'a Catalogue) -> Option<&'a Table> {
        let (_, table) = catalogue.find(self.table()?.as_str())?;
        let Self::StillReferenced { rule, .. } = self else { return Some(table) };
        match table.all_rules().find(|one| one.name == rule.name.as_str())?.kind {
            RuleKind::References { parent, .. } => catalogue.table(parent),
            _ => None,
        }
    }
}

/// The texts and bytes that the statements write or compare with. Their order is part of the rules.
fn texts_of(transaction: &Transaction) -> Vec<&[u8]> {
    let mut values = Vec::new();
    for statement in &transaction.statements {
        values.extend(statement.rows().iter().flatten());
        values.extend(statement.set().iter().filter_map(|(_, assigned)| constant(assigned)));
        statement.condition().into_iter().for_each(|condition| add_values(condition, &mut values));
        if let Statement::Guard(guard) = statement {
            values.extend([&guard.claim.left, &guard.claim.right].into_iter().filter_map(constant));
        }
    }
    values.into_iter().filter_map(|value| value.cell().bytes()).collect()
}

fn add_values<'a>(condition: &'a Condition, values: &mut Vec<&'a Value>) {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().for_each(|part| add_values(part, values)),
        Condition::Compare(.., value) => values.push(value),
        Condition::In(_, listed) => values.extend(listed),
        _ => {}
    }
}

fn constant(expression: &Expression) -> Option<&Value> {
    if let Expression::Value(value) = expression { Some(value) } else { None }
}
