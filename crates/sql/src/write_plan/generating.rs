//! A transaction fills in its own times, ids and UUIDs, so that it can return and query them, and conflicts with nobody.
//!
//! Its time is the date of the state that it sees. Its ids come from a range that its member has reserved, and its UUIDs carry
//! its member's number. Whatever it cannot generate stays a placeholder, which validators fill in.

use troth_model::{
    Catalogue, ColumnId, Datum, GeneratedColumn, RuleKind, Statement, Timestamp, Type, Value, row, row_rules,
};

use std::time::Duration;

use super::WritePlan;
use super::conflict::Assignment;
use crate::writer::Writer;

/// A time is left to validators if a CHECK would refuse it in a block that is so much later.
const USUAL_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub enum Generation {
    Done(Box<WritePlan>),
    /// Ask [`Writer::read_of_member`], whose answer also has a date.
    NeedsQuery,
    /// Reserve so many ids of each of these columns.
    NeedsIds(Vec<(GeneratedColumn, u16)>),
}

impl WritePlan {
    /// The plan of a plain write, if its transaction should generate values for it.
    pub fn for_generating(statements: &[Statement], catalogue: &Catalogue) -> Option<Self> {
        let [statement] = statements else { return None };
        let id = statement.written_table().filter(|_| catalogue.rules().has_reserved_values)?;
        let table = catalogue.table(id)?;
        if statement.rows().iter().any(|values| values.len() != table.declared().len()) {
            return None;
        }
        let plan = Self {
            is_for_effect: true,
            is_in_transaction: true,
            ..Self::new(id, table, catalogue.rules(), statement.clone())
        };
        plan.has_placeholders().then_some(plan)
    }

    /// Whether to call [`Self::generate`]. A write by itself leaves its values to validators.
    pub fn should_generate(&self) -> bool {
        self.rules.has_reserved_values && self.has_placeholders() && !self.is_alone()
    }

    /// Gives a write by itself the time `now` after all, if its `RETURNING` could fail on the time of its block.
    pub fn stamp_if_needed(&mut self, found: &[Vec<Datum>], last_id: i128, now: Timestamp) {
        if self.rules.has_reserved_values
            && self.needs_foreseen_ids(found, last_id).is_err()
            && let Generation::Done(stamped) = self.generate(None, Some(now), true, None)
        {
            *self = *stamped;
        }
    }

    /// Whether [`Self::generate`] is likely to fill in this column.
    pub(super) fn may_generate(&self, id: ColumnId, writer: Option<&Writer>) -> bool {
        let column = &self.table.columns[id.index()];
        let is_in_reach = match writer.filter(|writer| writer.generates()) {
            writer if column.is_identity() => writer.is_some_and(Writer::reserves_ids),
            writer if column.kind == Type::Uuid => writer.is_some(),
            _ => id != ColumnId::SINCE,
        };
        self.rules.has_reserved_values && is_in_reach
    }

    fn is_alone(&self) -> bool {
        self.is_for_effect && !self.is_in_transaction
    }

    fn has_placeholders(&self) -> bool {
        self.generated_columns().any(|column| column != ColumnId::SINCE)
    }

    /// `now` is the transaction's time, if that is known. `reserved` has the first id of each column that was asked for by
    /// [`Generation::NeedsIds`] and could be reserved. The writer's member need not be known after a query.
    pub fn generate(
        &self,
        writer: Option<&Writer>,
        now: Option<Timestamp>,
        has_asked: bool,
        reserved: Option<&[(GeneratedColumn, i64)]>,
    ) -> Generation {
        let rows = self.statement.rows();
        let writer = writer.filter(|writer| writer.generates());
        let declared = self.table.declared().iter().enumerate();
        let counted = declared.map(|(place, column)| {
            let of = GeneratedColumn { table: self.table_id, column: ColumnId((ColumnId::HIDDEN + place) as u8) };
            (of, column, rows.iter().filter(|values| column.is_placeholder(values[place].cell())).count())
        });
        let counted = Vec::from_iter(counted.filter(|(.., count)| *count > 0));
        let has_uuids = counted.iter().any(|(_, column, _)| column.kind == Type::Uuid);
        let lacks_member = has_uuids && !has_asked && writer.is_some_and(|writer| writer.member().is_none());
        let Some(now) = now.filter(|_| !lacks_member) else { return Generation::NeedsQuery };

        let identities = counted.iter().filter(|(_, column, _)| column.is_identity());
        let wanted = Vec::from_iter(identities.filter_map(|&(of, _, count)| Some((of, u16::try_from(count).ok()?))));
        let first_ids = match (writer.filter(|writer| writer.reserves_ids()), reserved) {
            (_, Some(reserved)) => reserved.to_vec(),
            (None, _) => Vec::new(),
            (Some(writer), _) => match writer.take_ids(&wanted, now) {
                Some(taken) => taken,
                None => return Generation::NeedsIds(wanted),
            },
        };

        let mut plan = self.clone();
        let mut stamped = Vec::from_iter(self.generated_columns().filter(|&id| self.may_stamp(id, now)));
        if let Statement::Insert { rows, .. } = &mut plan.statement {
            for &(of, column, _) in &counted {
                let mut ids = first_ids.iter().find(|(own, _)| *own == of).map(|&(_, first)| first..=i64::MAX);
                let cells = rows.iter_mut().map(|values| &mut values[of.column.index() - ColumnId::HIDDEN]);
                for value in cells.filter(|value| column.is_placeholder(value.cell())) {
                    let generated = match &mut ids {
                        Some(ids) => ids.next().map(Value::Int),
                        None if column.kind == Type::Uuid => writer.and_then(|writer| writer.draw_uuid(of, now)),
                        None if column.is_identity() || !stamped.contains(&of.column) => None,
                        None => column.kind.fit_now(now),
                    };
                    *value = generated.unwrap_or(Value::PLACEHOLDER);
                }
            }
        }
        let of_update = if let Statement::Update { set, .. } = &mut plan.statement { &mut set[..] } else { &mut [] };
        let of_upsert =
            plan.on_conflict.iter_mut().flat_map(|conflict| &mut conflict.update).flat_map(|it| &mut it.set);
        let of_upsert = of_upsert.filter_map(|(id, assignment)| match assignment {
            Assignment::ByValidators(value) => Some((&*id, value)),
            Assignment::ByClient(_) => None,
        });
        for (id, value) in of_update.iter_mut().map(|(id, value)| (&*id, value)).chain(of_upsert) {
            if stamped.contains(id) {
                value.substitute(ColumnId::NOW, &now.int().into());
            }
        }
        stamped.retain(|id| self.table.columns[id.index()].kind.is_time());
        plan.stamped_at = Some(now).filter(|_| !stamped.is_empty());
        Generation::Done(plan.into())
    }

    /// Whether `now` may stand in for the block's time in a column. It may not beside a rule such as `CHECK (at = now())`.
    fn may_stamp(&self, id: ColumnId, now: Timestamp) -> bool {
        let mut values = vec![Value::Null; self.table.columns.len()];
        values[id.index()] = self.table.columns[id.index()].kind.fit_now(now).unwrap_or(Value::Null);
        let row = row_rules::with_time(&row::cells(&values), Some(now.after(USUAL_DELAY)));
        let mut is_met = true;
        for rule in self.table.all_rules() {
            let (RuleKind::Check(condition) | RuleKind::TextCheck { condition, .. }) = &rule.kind else { continue };
            condition.for_each_conjunct(&mut |part| {
                let compares_with_now = part.mentions(id) && part.mentions(ColumnId::NOW);
                is_met &= !compares_with_now || matches!(part.strict_truth(&row), Ok(Some(true)));
            });
        }
        is_met
    }
}
