//! Tells a server which groups the plan will keep, so that a proof from a materialized view can leave out the others.
//!
//! The plan itself stays as it is. It filters, sorts and cuts whatever groups come, and so gives the same rows from any proof.

use troth_model::{Bucket, ColumnId, Comparison, Condition, Grouping, Order, Rows, Scan, Sort, Table, Totals, Wanted};

use super::{Lowering, filters, lower::mirrored, totals::period_bucket};
use crate::{Aggregate, Aggregation, Formula, Function, Plan};

/// The most comparisons, and the most sort keys, that are sent.
const PARTS_MAX: usize = 16;

/// Only a network of rules 4 has views, so no older server is sent what it cannot read. Dropped views count, so that a saved
/// answer is planned alike under any later catalogue.
pub fn may_apply(plan: &Plan, tables: &[&Table]) -> bool {
    let ([table], Some(Aggregation { aggregates, having, .. })) = (tables, &plan.aggregation) else { return false };
    (plan.limit.is_some() || *having != Formula::TRUE || aggregates.iter().any(|aggregate| aggregate.distinct))
        && table.indexes.iter().any(|index| index.is_view())
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
pub fn narrow(plan: &mut Plan) {
    if let Some((wanted, totals)) = wanted_by(plan).zip(plan.sources[0].scan.totals.as_mut()) {
        totals.wanted = wanted;
    }
}

impl Plan {
    /// The scan of one source, as it would be if its table had a materialized view.
    pub fn scan_with_view(&self, source: usize) -> Scan {
        let mut plan = self.clone();
        if plan.sources.len() == 1 {
            narrow(&mut plan);
        }
        plan.sources.swap_remove(source).scan
    }
}

fn wanted_by(plan: &Plan) -> Option<Wanted> {
    let aggregation = plan.aggregation.as_ref().filter(|_| plan.filter == Formula::TRUE)?;
    let totals = plan.sources[0].scan.only_totals().filter(|totals| totals.size() <= Table::COLUMNS_MAX)?;
    let lowering = Lowering(plan.sources[0].slots.clone());
    let keys = aggregation.keys.iter().map(|key| Key::new(key, totals, &lowering)).collect::<Option<Vec<_>>>()?;
    let groups = Groups { aggregation, totals, lowering, keys };
    // Each group of the plan is one of the scan's, unless the scan has further groupings.
    let is_further = |place: &usize| groups.keys.iter().all(|key| key.column.index() != *place);
    match Vec::from_iter((0..totals.group_by.len()).filter(is_further))[..] {
        [] if !groups.keys.is_empty() => groups.selection(plan),
        [further] => groups.only_counts(&totals.group_by[further]).then_some(Wanted::Distinct(further as u8)),
        _ => None,
    }
}

/// Whether the groups of a plan are just those of its only scan, with the keys in the same order.
pub fn groups_as_its_scan(plan: &Plan) -> bool {
    let ([source], Some(Aggregation { keys, .. })) = (&plan.sources[..], &plan.aggregation) else { return false };
    let lowering = Lowering(source.slots.clone());
    let is_alike = |totals: &Totals| {
        keys.iter().map(|key| place_of(key, totals, &lowering)).eq((0..totals.group_by.len()).map(Some))
    };
    plan.filter == Formula::TRUE && source.scan.only_totals().is_some_and(is_alike)
}

/// The place of the grouping whose keys sort and group as the values of `key` do.
fn place_of(key: &Formula, totals: &Totals, lowering: &Lowering) -> Option<usize> {
    let grouping = match key {
        Formula::StartOf(period, time) => {
            Grouping { column: lowering.cell(time)?, bucket: period_bucket(*period, time.unscaled().1) }
        }
        _ => Grouping { column: lowering.cell(key)?, bucket: Bucket::Value },
    };
    totals.group_by.iter().position(|by| *by == grouping)
}

/// A key of the plan that has one value for each key of a grouping.
#[derive(Clone, Copy)]
struct Key {
    /// The place of that grouping, as [`Wanted::Some`] numbers it.
    column: ColumnId,
    /// Whether it falls as the grouping's keys rise, as `amount < 0` does from true to false.
    is_reversed: bool,
}

impl Key {
    fn new(key: &Formula, totals: &Totals, lowering: &Lowering) -> Option<Self> {
        if let Some(place) = place_of(key, totals, lowering) {
            return Some(Self { column: ColumnId(place as u8), is_reversed: false });
        }
        let (column, bucket) = filters::bands_of(key, lowering)?;
        let is_reversed = match lowering.condition(key)? {
            Condition::Compare(_, Comparison::Less | Comparison::LessOrEqual, _) => true,
            Condition::Compare(_, Comparison::Greater | Comparison::GreaterOrEqual, _) => false,
            // An equality is false in two bands, so one of its groups is two of the scan's.
            _ => return None,
        };
        let place = totals.group_by.iter().position(|by| by.column == column && by.bucket == bucket)?;
        Some(Self { column: ColumnId(place as u8), is_reversed })
    }
}

/// The groups of a plan, and the totals that they are made of.
struct Groups<'a> {
    aggregation: &'a Aggregation,
    totals: &'a Totals,
    lowering: Lowering,
    keys: Vec<Key>,
}

impl Groups<'_> {
    /// Whether nothing reads the values of this grouping but `count(DISTINCT)`.
    fn only_counts(&self, by: &Grouping) -> bool {
        let suits = |aggregate: &Aggregate| {
            let column = self.lowering.cell(&aggregate.argument);
            aggregate.filter == Formula::TRUE
                && match aggregate.distinct {
                    true => aggregate.function == Function::Count && column == Some(by.column),
                    false if column.is_some() => !aggregate.measures.is_empty(),
                    false => matches!(aggregate.argument, Formula::Constant(_)),
                }
        };
        by.bucket == Bucket::Value && self.aggregation.aggregates.iter().all(suits)
    }

    fn selection(&self, plan: &Plan) -> Option<Wanted> {
        let conjuncts = self.aggregation.having.clone().conjuncts();
        let having = Vec::from_iter(conjuncts.iter().filter_map(|one| self.comparison(one)).take(PARTS_MAX));
        // The limit counts only the groups that HAVING and DISTINCT keep, and a window needs them all.
        let counts_groups = having.len() == conjuncts.len() && !plan.distinct && plan.windows.is_empty();
        let first = match self.order(plan).zip(plan.rows_needed()).filter(|_| counts_groups) {
            Some((order, limit)) => Rows { order, limit: Some(limit.max(1)) },
            None if having.is_empty() => return None,
            None => Rows { order: Order(Vec::new()), limit: None },
        };
        Some(Wanted::Some { having, first })
    }

    /// The client's sort is stable and meets the groups in the order of their keys, so those decide ties.
    fn order(&self, plan: &Plan) -> Option<Order> {
        let mut sorts = Vec::new();
        for key in &plan.order {
            let Formula::Slot(slot) = key.by else { return None };
            let (column, is_reversed) = match slot.checked_sub(self.aggregation.aggregates.len()) {
                Some(key) => self.keys.get(key).map(|key| (key.column, key.is_reversed))?,
                None => (self.figure(slot)?.0, false),
            };
            sorts.push(Sort { column, descending: key.descending != is_reversed, nulls_first: key.nulls_first });
        }
        sorts.extend(self.keys.iter().map(|key| Sort { descending: key.is_reversed, ..Sort::ascending(key.column) }));
        (sorts.len() <= PARTS_MAX).then_some(Order(sorts))
    }

    fn comparison(&self, conjunct: &Formula) -> Option<(ColumnId, Comparison, i64)> {
        let Formula::Compare(comparison, sides) = conjunct else { return None };
        let (slot, comparison, constant) = match &**sides {
            [Formula::Slot(slot), Formula::Constant(constant)] => (slot, *comparison, constant),
            [Formula::Constant(constant), Formula::Slot(slot)] => (slot, mirrored(*comparison), constant),
            _ => return None,
        };
        let (figure, scale) = self.figure(*slot)?;
        constant.decimal()?;
        Some((figure, comparison, constant.shifted(scale)?.to_value()?.cell().int()?))
    }

    /// If the aggregate in `slot` is just a count or a sum of the scan: its number in [`Wanted::Some`], and its decimal places.
    fn figure(&self, slot: usize) -> Option<(ColumnId, u8)> {
        let aggregate =
            self.aggregation.aggregates.get(slot).filter(|one| !one.distinct && one.filter == Formula::TRUE)?;
        let is_measured = aggregate.measures.len() == 1 && self.lowering.cell(&aggregate.argument).is_some();
        let (place, scale) = match (aggregate.function, &aggregate.argument) {
            (Function::Count, Formula::Constant(constant)) if !constant.is_null() => (0, 0),
            (Function::Count, _) if is_measured => (1 + aggregate.measures.start, 0),
            (Function::Sum, argument) if is_measured => (1 + aggregate.measures.start, argument.unscaled().1),
            _ => return None,
        };
        Some((ColumnId((self.totals.group_by.len() + place) as u8), scale))
    }
}
