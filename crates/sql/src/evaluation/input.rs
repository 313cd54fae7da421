//! The FROM clause. Its parts are read one after another, and each only at the keys that the rows in hand can meet.

use std::collections::BTreeSet;
use std::sync::Arc;

use troth_model::{Comparison, sorting};

use super::join::{Join, JoinKind, Keys};
use super::table::{FIRST_ARGUMENT, Table};
use super::{Demand, Evaluation, Run};
use crate::relation::{Block, Input, Origin, Partial};
use crate::{Aggregation, ErrorKind, Formula, Operand, Plan, Source, ValueError};

/// The slots that anything reads once its table has been read.
type Needed = BTreeSet<usize>;

impl Evaluation {
    /// The joined rows, each with the arguments of its context. `needed` has the slots that the rest of the block reads.
    pub(super) fn from(
        &mut self,
        input: &Input,
        contexts: &Arc<Table>,
        mut needed: Needed,
        ignores_copies: bool,
    ) -> Run {
        let is_exists = ignores_copies && needed.iter().all(|&slot| slot >= FIRST_ARGUMENT);
        add_needed(input, &mut needed);
        match input.parts() {
            [only] if is_exists && !input.filter.iter().any(Formula::is_late) => {
                self.stage(&mut |this| this.attach(contexts, only, &input.filter, JoinKind::Semi, contexts, &needed))
            }
            _ => self.input(input, contexts, &needed),
        }
    }

    fn input(&mut self, input: &Input, contexts: &Arc<Table>, needed: &Needed) -> Run {
        self.stage(&mut |this| match &input.origin {
            Origin::Product(factors) => {
                let table = this.product(input, factors.len(), contexts, needed)?;
                let left_over = input.filter.iter().filter(|condition| factors.is_empty() || condition.is_late());
                this.filter(table, &Vec::from_iter(left_over.cloned()))
            }
            Origin::Outer { sides, on, is_full } => {
                let left = this.input(&sides[0], contexts, needed)?;
                let kind = if *is_full { JoinKind::Full } else { JoinKind::Left };
                let table = this.stage(&mut |this| this.attach(&left, &sides[1], on, kind, contexts, needed))?;
                this.filter(table, &input.filter)
            }
            _ => this.attach(contexts, input, &[], JoinKind::Inner, contexts, needed),
        })
    }

    /// Joins `count` of the factors of `product`, with each of its conditions that reads only those and has no subquery.
    fn product(&mut self, product: &Input, count: usize, contexts: &Arc<Table>, needed: &Needed) -> Run {
        if count == 0 {
            return Ok(contexts.clone());
        }
        self.stage(&mut |this| {
            let (left, factors) = (this.product(product, count - 1, contexts, needed)?, product.parts());
            let is_in_hand = |slot| slot >= FIRST_ARGUMENT || left.factors.iter().any(|&n| factors[n].has_slot(slot));
            let conditions_for = |factor: &Input| {
                let is_due = |condition: &&Formula| {
                    condition.reads_only(&|slot| is_in_hand(slot) || factor.has_slot(slot))
                        && (count == 1 || !condition.reads_only(&is_in_hand))
                        && !condition.is_late()
                };
                Vec::from_iter(product.filter.iter().filter(is_due).cloned())
            };
            let is_ready = |n: &usize| match &factors[*n].origin {
                _ if left.factors.contains(n) => false,
                Origin::Derived { arguments, .. } => arguments.iter().all(|argument| argument.reads_only(&is_in_hand)),
                _ => true,
            };
            let promise = |&n: &usize| this.promise(&left, &factors[n], &conditions_for(&factors[n]));
            let next = (0..factors.len())
                .rev()
                .filter(is_ready)
                .max_by_key(promise)
                .expect("a factor needs only earlier ones");
            let on = conditions_for(&factors[next]);
            let joined =
                Arc::unwrap_or_clone(this.attach(&left, &factors[next], &on, JoinKind::Inner, contexts, needed)?);
            Ok(Table { factors: [&left.factors[..], &[next]].concat(), ..joined }.into())
        })
    }

    /// How little `right` is likely to add to the rows in hand. A client has no statistics, so it prefers a join on equal
    /// values, then one on a primary key, then one whose key has many values, and then a table with narrow conditions.
    fn promise(&self, left: &Table, right: &Input, on: &[Formula]) -> (bool, bool, usize, bool, bool) {
        const SAMPLE: usize = 1024;
        let keys = Keys::of(on, right).0;
        let pins = |condition: &Formula| matches!(condition, Formula::In(..) | Formula::Compare(Comparison::Equal, _));
        let (is_unique, is_narrowed) = match &right.origin {
            Origin::Table(source, _) if let Some(table) = self.compound.catalogue.table(source.scan.table) => {
                let is_key = |slot| keys.right.iter().any(|key| *key.unscaled().0 == Formula::Slot(slot));
                (
                    table.primary_key.iter().all(|column| is_key(source.slots.start + column.index())),
                    !right.filter.is_empty(),
                )
            }
            _ => (false, true),
        };
        let variety = |key: Formula| {
            let sample = left.rows.iter().step_by(left.rows.len() / SAMPLE + 1);
            BTreeSet::from_iter(sample.filter_map(|row| key.evaluate(&row.values).ok())).len()
        };
        let variety = left.all_localised(&keys.left).into_iter().map(variety).max();
        (variety.is_some(), is_unique, variety.unwrap_or(0), right.filter.iter().any(pins), is_narrowed)
    }

    /// Reads `right`, and joins it to `left`.
    fn attach(
        &mut self,
        left: &Arc<Table>,
        right: &Input,
        on: &[Formula],
        kind: JoinKind,
        contexts: &Arc<Table>,
        needed: &Needed,
    ) -> Run {
        if on.iter().any(Formula::has_subquery) {
            let problem = "the ON of an outer join cannot have a correlated subquery";
            return Err(ValueError::Invalid(ErrorKind::Unsupported, problem).into());
        }
        let ((keys, others), mut right) = (Keys::of(on, right), right.clone());
        if kind != JoinKind::Full {
            if left.rows.is_empty() {
                return Ok(left.clone());
            }
            for (known, key) in
                left.all_localised(&keys.left).iter().zip(&keys.right).filter(|(_, key)| key.is_cheap_key())
            {
                let mut values =
                    left.rows.iter().map(|row| known.evaluate(&row.values)).collect::<Result<Vec<_>, _>>()?;
                sorting::sort(&mut values);
                values.dedup();
                right.push(among(key.clone(), values));
            }
        }
        let join = Join { keys, others, kind };
        let own_contexts = || Vec::from_iter(left.rows.iter().map(|row| row.context));
        match &right.origin {
            Origin::Table(source, partial) if kind != JoinKind::Full => {
                let (slots, rows) = self.table(source, partial.as_ref(), &right.filter, needed)?;
                self.run_join(&join, left, &vec![0; left.rows.len()], &rows, &slots, self.room())
            }
            Origin::Derived { relation, arguments, slots } if kind != JoinKind::Full => {
                let (inner, slots) = (left.contexts(arguments, &[], self.room())?, Vec::from_iter(slots.clone()));
                let conditions = Table::new(slots.clone()).all_localised(&right.filter);
                let columns = Some(slots.iter().map(|slot| needed.contains(slot)).collect());
                let demand = Demand { columns, conditions, ..Demand::default() };
                let rows = self.relation(relation, &inner.table, &demand)?;
                let (mut kept, places) =
                    (Table::default(), Vec::from_iter((0..slots.len()).filter(|&n| needed.contains(&slots[n]))));
                let condition = Formula::And(demand.conditions);
                for row in &rows.rows {
                    if condition.holds(&row.values)? {
                        kept.add(row.context, places.iter().map(|&n| row.values[n].clone()).collect(), self.room())?;
                    }
                }
                let slots = Vec::from_iter(places.iter().map(|&n| slots[n]));
                self.run_join(&join, left, &inner.of_rows, &kept, &slots, self.room().saturating_sub(kept.bytes))
            }
            _ => {
                let rows = self.input(&right, contexts, needed)?;
                self.run_join(&join, left, &own_contexts(), &rows, &rows.slots, self.room())
            }
        }
    }

    /// The rows or the groups of one table, and the slots of their columns.
    fn table(
        &mut self,
        source: &Source,
        partial: Option<&Partial>,
        filter: &[Formula],
        needed: &Needed,
    ) -> Run<(Vec<usize>, Arc<Table>)> {
        let mut slots = Vec::from_iter(needed.range(source.slots.clone()).copied());
        let mut plan = Plan {
            filter: Formula::And(filter.into()),
            outputs: slots.iter().copied().map(Formula::Slot).collect(),
            ..Plan::EMPTY
        };
        let key = self.compound.catalogue.table(source.scan.table).map_or(&[][..], |table| &table.primary_key);
        let has_no_copies = key.iter().all(|column| slots.contains(&(source.slots.start + column.index())));
        if let Some(Partial { keys, aggregates }) =
            partial.filter(|partial| !has_no_copies || **partial != Partial::default())
        {
            let (totals, computed) = (aggregates.iter().map(|(slot, _)| *slot), keys.iter().map(|(slot, _)| *slot));
            slots = totals.chain(slots).chain(computed).collect();
            // With a constant among the keys, no rows make no group.
            let keys = plan
                .outputs
                .into_iter()
                .chain(keys.iter().map(|(_, key)| key.clone()))
                .chain([Formula::NULL])
                .collect();
            let aggregates = aggregates.iter().map(|(_, aggregate)| aggregate.clone()).collect();
            plan.aggregation = Some(Aggregation { keys, aggregates, having: Formula::TRUE });
            plan.outputs = (0..slots.len()).map(Formula::Slot).collect();
        }
        let [on_rows, _] = plan.formulas_mut();
        on_rows.into_iter().for_each(|formula| formula.substitute(&|slot| Formula::Slot(slot - source.slots.start)));
        let alone = Source { slots: 0..source.slots.len(), ..source.clone() };
        let block = Block { from: Origin::Table(alone.into(), None).into(), plan, distinct_on: 0 };
        let too_long = ValueError::Invalid(ErrorKind::TooComplex, "the conditions are too long to send");
        Ok((slots, self.read(&block, false)?.ok_or(too_long)?))
    }
}

/// `values` are sorted.
fn among(key: Formula, mut values: Vec<Operand>) -> Formula {
    values.retain(|value| !value.is_null());
    match values.len() {
        0 | 1 => {
            Formula::Compare(Comparison::Equal, [key, values.pop().map_or(Formula::NULL, Formula::Constant)].into())
        }
        _ => Formula::In(key.into(), values),
    }
}

fn add_needed(input: &Input, needed: &mut Needed) {
    let own = match &input.origin {
        Origin::Table(..) => return,
        Origin::Product(_) => &[][..],
        Origin::Derived { arguments: own, .. } | Origin::Outer { on: own, .. } => own,
    };
    own.iter().chain(&input.filter).for_each(|formula| formula.for_each_slot(&mut |slot| _ = needed.insert(slot)));
    input.parts().iter().for_each(|part| add_needed(part, needed));
}
