//! Asks for the rows of plain plans.

use std::mem;
use std::sync::Arc;

use troth_model::{ColumnId, Comparison, Condition, Height, system::headers};

use super::table::Table;
use super::{Evaluation, Run, Step, Stop};
use crate::callee::Callee;
use crate::relation::{Block, Input, Origin};
use crate::{Formula, Operand, Plan, Source, pushdown};

/// A list of keys may take this much of a request. A few such lists fit in one.
const LIST_BYTES_MAX: usize = pushdown::SCANS_BYTES_MAX / 3;

impl Evaluation {
    /// The rows of a block that has a single context. `None` if no plain plan gives them.
    pub(super) fn read(&mut self, block: &Block, is_answer: bool) -> Run<Option<Arc<Table>>> {
        let Some(plans) = self.plans_for(block) else { return Ok(None) };
        if let ([plan], true) = (&plans[..], is_answer) {
            return Err(Stop::Needs(Step::Stream(plan.clone().into())));
        }
        let is_ordered = !block.plan.order.is_empty();
        let mut parts = plans.iter().map(|plan| self.read_plan(plan, is_ordered)).collect::<Run<Vec<_>>>()?;
        if parts.len() == 1 {
            return Ok(parts.pop());
        }
        let mut all = Table::default();
        parts.iter().flat_map(|part| &part.rows).try_for_each(|row| all.add(0, row.values.clone(), self.room()))?;
        Ok(Some(all.into()))
    }

    /// The rows of `plan`. Unless it `is_ordered`, they are sorted by their values.
    pub(super) fn read_plan(&mut self, plan: &Plan, is_ordered: bool) -> Run {
        self.stage(&mut |this| {
            if !mem::take(&mut this.has_rows) {
                return Err(Stop::Needs(Step::Read(Box::new(Plan { headings: Vec::new(), ..plan.clone() }))));
            }
            if !is_ordered {
                this.received.sort();
            }
            Ok(mem::take(&mut this.received).into())
        })
    }

    /// A list that is too long to send is asked for in parts, if an index can look its values up and the parts' rows simply
    /// add up. Otherwise the scan takes the range of its values, and the client applies the list.
    fn plans_for(&self, block: &Block) -> Option<Vec<Plan>> {
        let (catalogue, dialect) = (&self.compound.catalogue, self.compound.dialect);
        if let Some(plan) = block.flattened(catalogue, dialect) {
            return Some(vec![plan]);
        }
        let mut conditions = block.plan.filter.clone().conjuncts();
        let is_long = |condition: &mut Formula| {
            condition.has(&|part| matches!(part, Formula::In(_, list) if list_bytes(list) > LIST_BYTES_MAX))
        };
        let (long, mut split) = (Vec::from_iter(conditions.extract_if(.., is_long)), None);
        if long.is_empty() {
            return None;
        }
        for condition in long {
            match condition {
                Formula::In(key, mut list) if split.is_none() && self.can_split(block, &key) => {
                    list.dedup();
                    split = Some((key, list));
                }
                _ => {
                    conditions.extend(bounds_of(&condition));
                    conditions.push(Callee::OnClient.of(vec![condition]));
                }
            }
        }
        let with = |last: Option<Formula>| {
            let plan =
                Plan { filter: Formula::And(conditions.iter().cloned().chain(last).collect()), ..block.plan.clone() };
            Block { plan, from: block.from.clone(), distinct_on: block.distinct_on }.flattened(catalogue, dialect)
        };
        let Some((key, list)) = split else { return Some(vec![with(None)?]) };
        let longest = list.chunks(1).map(list_bytes).max().unwrap_or(1);
        list.chunks(LIST_BYTES_MAX.div_ceil(longest))
            .map(|part| with(Some(Formula::In(key.clone(), part.into()))))
            .collect()
    }

    fn can_split(&self, block: &Block, key: &Formula) -> bool {
        let plan = &block.plan;
        let is_kept_apart = match &plan.aggregation {
            Some(groups) => groups.keys.contains(key) && !plan.distinct,
            None => !plan.distinct || plan.outputs.contains(key),
        };
        let (Some(source), Formula::Slot(slot)) = (only_table(&block.from), key.unscaled().0) else { return false };
        is_kept_apart
            && !block.picks_rows()
            && !block.has_windows()
            && plan.order.is_empty()
            && source.column_at(*slot).is_some_and(|column| self.leads_an_index(source, column))
    }

    fn leads_an_index(&self, source: &Source, column: ColumnId) -> bool {
        self.compound.catalogue.table(source.scan.table).is_some_and(|table| pushdown::leads_an_index(table, column))
    }

    /// Whether an index leads straight to the rows of the plan's first table.
    pub(super) fn is_lookup(&self, plan: &Plan) -> bool {
        let (source, mut is_pinned) = (&plan.sources[0], false);
        source.scan.condition.for_each_conjunct(&mut |condition| {
            is_pinned |= matches!(condition, Condition::Compare(column, Comparison::Equal, _) if self.leads_an_index(source, *column));
        });
        is_pinned
    }
}

fn only_table(input: &Input) -> Option<&Source> {
    match (&input.origin, input.parts()) {
        (Origin::Table(source, _), _) => Some(source),
        (_, [only]) => only_table(only),
        _ => None,
    }
}

/// At least what it takes in a request.
fn list_bytes(list: &[Operand]) -> usize {
    let bytes = |value: &Operand| match value {
        Operand::Int(n) => 2 + (n.unsigned_abs() + 1).ilog2().div_ceil(7) as usize,
        _ => 11 + value.bytes().map_or(0, <[u8]>::len),
    };
    list.iter().map(bytes).sum()
}

fn bounds_of(condition: &Formula) -> Vec<Formula> {
    let Formula::In(key, list) = condition else { return Vec::new() };
    let ends = [
        (Comparison::GreaterOrEqual, list.iter().find(|value| !value.is_null())),
        (Comparison::LessOrEqual, list.last()),
    ];
    let bound = |(comparison, end): (_, Option<&Operand>)| {
        let end = end.filter(|end| end.bytes().map_or(0, <[u8]>::len) <= 1024)?;
        Some(Formula::Compare(comparison, [(**key).clone(), Formula::Constant(end.clone())].into()))
    };
    ends.into_iter().filter_map(bound).collect()
}

impl crate::Compound {
    /// A plan that gives the date of the block at `height`, in milliseconds. Only later states have that row.
    /// Without a height it gives no row, and serves to learn one.
    pub fn date_lookup(&self, height: Option<Height>) -> Plan {
        let table = self.catalogue.table(headers::TABLE).expect("every catalogue has the headers");
        let wanted = height.map(|height| {
            let sides = [Formula::Slot(headers::HEIGHT.index()), Formula::Constant(Operand::Int(height.0.into()))];
            Formula::Compare(Comparison::Equal, sides.into())
        });
        let filter = wanted.unwrap_or(Formula::Or(Vec::new()));
        let plan = Plan { filter, outputs: vec![Formula::Slot(headers::TIME_MS.index())], ..Plan::EMPTY };
        let from = Origin::Table(Source::new(headers::TABLE, table, 0).into(), None).into();
        Block { from, plan, distinct_on: 0 }.flattened(&self.catalogue, self.dialect).expect("it is a plain lookup")
    }
}
