//! The relations that are no SELECT: set operations, recursion, VALUES and `generate_series`.

use std::collections::BTreeMap;
use std::sync::Arc;

use troth_model::Operator;

use super::table::{Row, Table};
use super::{Demand, Evaluation, Run};
use crate::builtin::{invalid, time};
use crate::host::HostFunction;
use crate::relation::{Relation, SetKind, SetOperator};
use crate::{Formula, Operand};

impl Evaluation {
    pub(super) fn set_operations(
        &mut self,
        first: &Relation,
        others: &[(SetOperator, Relation)],
        contexts: &Arc<Table>,
        demand: &Demand,
    ) -> Run {
        let appends = |operator: &SetOperator| operator.kind == SetKind::Union && operator.keeps_copies;
        let demand = if others.iter().all(|(operator, _)| appends(operator)) {
            Demand { is_answer: false, ..demand.clone() }
        } else {
            let ignores_copies = others.iter().all(|(operator, _)| !operator.keeps_copies);
            Demand { conditions: demand.conditions.clone(), ignores_copies, ..Demand::default() }
        };
        let first = self.relation(first, contexts, &demand)?;
        let sides = others.iter().map(|(_, side)| self.relation(side, contexts, &demand)).collect::<Run<Vec<_>>>()?;

        let mut rows = Vec::from_iter(&first.rows);
        for (n, ((operator, _), side)) in others.iter().zip(&sides).enumerate() {
            if operator.kind == SetKind::Union {
                rows.extend(&side.rows);
            }
            // A run of UNIONs drops its copies once, at the end.
            let is_repeated =
                operator.kind == SetKind::Union && others.get(n + 1).is_some_and(|(next, _)| next == operator);
            if !operator.keeps_copies && !is_repeated {
                let mut seen = BTreeMap::new();
                rows.retain(|row| seen.insert(*row, 0usize).is_none());
            }
            if operator.kind != SetKind::Union {
                let mut counts = BTreeMap::<&Row, usize>::new();
                side.rows.iter().for_each(|row| *counts.entry(row).or_default() += 1);
                let mut take = |row| counts.get_mut(row).filter(|count| **count > 0).map(|count| *count -= 1).is_some();
                rows.retain(|row| take(*row) == (operator.kind == SetKind::Intersect));
            }
        }
        let mut table = Table::default();
        rows.into_iter().try_for_each(|row| table.add(row.context, row.values.clone(), self.room()))?;
        Ok(table.into())
    }

    /// One that never ends runs out of memory.
    pub(super) fn recursive(&mut self, first: &Relation, step: &Relation, keeps_copies: bool) -> Run {
        let (mut all, mut seen) = (Table::default(), BTreeMap::new());
        let mut found = self.relation(first, &Table::unit(), &Demand::default())?;
        loop {
            let mut newest = Table::default();
            for row in found.rows.iter().filter(|row| keeps_copies || seen.insert(row.values.clone(), 0usize).is_none())
            {
                all.add(0, row.values.clone(), self.room() / 2)?;
                newest.push(row.clone());
            }
            if newest.rows.is_empty() {
                return Ok(all.into());
            }
            self.newest.push(newest.into());
            found = self.relation(step, &Table::unit(), &Demand::default())?;
            self.newest.pop();
        }
    }

    pub(super) fn values(&mut self, rows: &[Vec<Formula>], contexts: &Table) -> Run {
        let (mut rows, mut table) = (rows.to_vec(), Table::default());
        for formula in rows.iter_mut().flatten() {
            self.settle(formula, contexts)?;
            self.resolve(formula, contexts)?;
        }
        for formulas in rows {
            let room = self.room().saturating_sub(table.bytes);
            contexts.project(&formulas, room)?.rows.into_iter().for_each(|row| table.push(row));
        }
        Ok(table.into())
    }

    pub(super) fn generated(
        &mut self,
        function: &HostFunction,
        arguments: &[Formula],
        width: usize,
        contexts: &Table,
    ) -> Run {
        let mut table = Table::default();
        for Row { context, values } in &self.values(&[arguments.into()], contexts)?.rows {
            (function.body)(values)?.chunks(width).try_for_each(|row| table.add(*context, row.into(), self.room()))?;
        }
        Ok(table.into())
    }

    pub(super) fn series(&mut self, bounds: &[Formula], contexts: &Table) -> Run {
        let mut table = Table::default();
        for Row { context, values } in &self.values(&[bounds.into()], contexts)?.rows {
            let [first, last, step] = &values[..] else { unreachable!("a series has three formulas") };
            let direction = step.interval().map_or_else(|_| step.cmp(&0.into()), |interval| interval.length().cmp(&0));
            let mut next = (!values.iter().any(Operand::is_null)).then(|| first.clone());
            if next.is_some() && direction.is_eq() {
                return Err(invalid("the step of a series cannot be zero").into());
            }
            while let Some(value) = next.filter(|value| value.cmp(last) != direction) {
                next = Some(match step {
                    Operand::Interval(interval) => time::moved(&value, *interval)?,
                    _ => value.apply_numeric(Operator::Add, step)?,
                });
                table.add(*context, vec![value], self.room())?;
            }
        }
        Ok(table.into())
    }
}
