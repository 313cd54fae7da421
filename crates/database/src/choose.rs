//! Which index to scan. A bad guess costs bytes, never truth.
//!
//! The only statistics are the bounds in each trie's root summary, with values taken to be spread evenly between them.
//! Execution uses the choice too, so it must be the same on every server: only basic floating-point steps are used,
//! which IEEE 754 fixes to the bit.

use crate::State;
use troth_model::{
    Cell, ColumnId, Comparison, Condition, Era, Figure, KeyPart, Layout, Order, Period, Range, Rows, Scan, Summary,
    TableId, Term, Totals, Value, wire::Reader,
};
use troth_trie::Shape;

/// The cost, in rows, of reaching one more run of neighbouring rows.
const RUN_COST: f64 = 4.0;

/// `implied` is any further condition that the rows must meet. The scan's table exists.
pub fn index(state: &State, scan: &Scan, implied: &Condition) -> u8 {
    cheapest(state, Era::Live, scan, implied)
}

/// What execution looks for in a table.
#[derive(Clone, Copy)]
pub enum Sought<'a> {
    Rows(&'a Condition),
    Figure(&'a Figure),
    Conflict(&'a Range),
}

impl<'a> Sought<'a> {
    pub fn condition(self) -> &'a Condition {
        let (Self::Rows(condition) | Self::Figure(Figure { condition, .. }) | Self::Conflict(Range { condition, .. })) =
            self;
        condition
    }
}

/// The same for execution. Each era is judged by its own rows, since a table that is nearly empty may have a long past.
pub fn index_to_search(state: &State, table: TableId, era: Era, sought: Sought) -> u8 {
    let mut scan = Scan::new(table, Condition::TRUE);
    match sought {
        Sought::Figure(figure) => {
            scan.totals = Some(Totals { group_by: Vec::new(), measures: Vec::from_iter(figure.measure) })
        }
        // It may be that only the limit made the range narrow.
        Sought::Conflict(Range { last: Some(last), .. }) => {
            scan.rows = Some(Rows { order: Order(Vec::from_iter(last.order.0.first().copied())), limit: Some(1) });
        }
        _ => scan.rows = Some(Rows { order: Order(Vec::new()), limit: None }),
    }
    cheapest(state, era, &scan, sought.condition())
}

fn cheapest(state: &State, era: Era, scan: &Scan, implied: &Condition) -> u8 {
    let mut conjuncts = Vec::with_capacity(8);
    [&scan.condition, implied]
        .into_iter()
        .for_each(|condition| condition.for_each_conjunct(&mut |part| conjuncts.push(part)));
    let mut best = (f64::INFINITY, 0);
    for position in state.0.schema.indexes(scan.table, era) {
        let (shape, mut summary) = (&state.0.schema.shapes[position], Summary::default());
        let root = state.0.roots[position].seal().get(troth_model::seal::HASH_BYTES..).unwrap_or_default();
        // An empty trie has no summary, and then every column is taken to be of unknown range.
        let rows = shape.layout().read(&mut Reader(root), &mut summary).map_or(1e6, |()| summary.count as f64);
        let cost = cost(shape, &summary, rows, scan, &conjuncts);
        if cost < best.0 {
            best = (cost, shape.id.index);
        }
    }
    best.1
}

/// Follows the key for as long as its parts narrow the search by more than they scatter it.
fn cost(shape: &Shape, root: &Summary, all_rows: f64, scan: &Scan, conjuncts: &[&Condition]) -> f64 {
    let (mut rows, mut runs, mut cost) = (all_rows, 1.0, all_rows + RUN_COST);
    let (mut seen, mut ordered_by) = (0u128, None);
    for part in shape.key.parts() {
        let mut more_runs = 1.0;
        for term in part.terms() {
            let column = term.column();
            let (allowed, possible) = values(column, root, all_rows, conjuncts);
            if seen >> column.0 & 1 == 0 {
                rows *= allowed / possible;
            }
            seen |= 1 << column.0;
            more_runs *= match term {
                Term::Period(period, _) => 1.0 + allowed / seconds_in(period),
                _ => allowed,
            };
            if allowed > 1.0 && matches!(part, KeyPart::One(_)) {
                ordered_by.get_or_insert(column);
            }
        }
        cost = cost.min(rows + runs * RUN_COST);
        runs *= more_runs;
        if runs > cost {
            break;
        }
    }

    let layout = shape.layout();
    // Even where the key does not help, bounds rule out most subtrees if the rows wanted are rare.
    let summarised = conjuncts.iter().filter(|part| tests_only(part, &|column| layout.slot(column).is_some())).count();
    let cost = cost / (1.0 + summarised as f64 / 8.0);
    let first_sort = scan.rows.as_ref().filter(|rows| rows.limit.is_some()).and_then(|rows| rows.order.0.first());
    match first_sort {
        _ if !is_prunable(layout, scan, conjuncts) => cost,
        // Summaries stand in for all but the edges of the range.
        None if scan.rows.is_none() => cost.sqrt(),
        Some(sort) if Some(sort.column) == ordered_by => cost.sqrt(),
        Some(sort) if layout.slot(sort.column).is_some() => cost / 4.0,
        _ => cost,
    }
}

/// Whether summaries say something of every column that is tested, grouped or measured.
fn is_prunable(layout: &Layout, scan: &Scan, conjuncts: &[&Condition]) -> bool {
    let has = |column| layout.slot(column).is_some() || column == ColumnId::UNTIL;
    conjuncts.iter().all(|part| tests_only(part, &has))
        && scan.totals.iter().all(|totals| {
            totals.group_by.iter().all(|by| has(by.column))
                && totals.measures.iter().all(|measure| has(measure.column()))
        })
}

fn tests_only(condition: &Condition, has: &impl Fn(ColumnId) -> bool) -> bool {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().all(|part| tests_only(part, has)),
        Condition::Not(inner) => tests_only(inner, has),
        Condition::Compare(column, ..)
        | Condition::In(column, _)
        | Condition::IsNull(column)
        | Condition::Like(column, _) => has(*column),
        Condition::Formula(..) => false,
    }
}

/// How many of the column's values the conjuncts allow, and how many there are.
fn values(column: ColumnId, root: &Summary, rows: f64, conjuncts: &[&Condition]) -> (f64, f64) {
    let range = match root.bounds(column).map(|bounds| (bounds.least, bounds.greatest)) {
        Some((Cell::Int(least), Cell::Int(greatest))) => (least as f64, greatest as f64),
        _ => (1.0, rows),
    };
    (allowed(column, range, conjuncts.iter().copied()).max(1.0), range.1 - range.0 + 1.0)
}

fn allowed<'a>(column: ColumnId, range: (f64, f64), conjuncts: impl Iterator<Item = &'a Condition>) -> f64 {
    let (mut least, mut greatest) = range;
    let mut most = greatest - least + 1.0;
    for conjunct in conjuncts {
        let within = |parts: &'a [Condition]| allowed(column, range, parts.iter());
        match conjunct {
            Condition::And(parts) => most = most.min(within(parts)),
            Condition::Or(parts) => most = most.min(parts.chunks(1).map(within).sum()),
            Condition::In(tested, values) if *tested == column => most = most.min(values.len() as f64),
            Condition::IsNull(tested) if *tested == column => most = 1.0,
            Condition::Like(tested, pattern) if *tested == column && !pattern.starts_with(['%', '_']) => most /= 16.0,
            Condition::Compare(tested, comparison, value) if *tested == column => match (comparison, value) {
                (Comparison::Equal, _) => most = 1.0,
                (Comparison::NotEqual, _) => {}
                (Comparison::Less | Comparison::LessOrEqual, Value::Int(n)) => greatest = greatest.min(*n as f64),
                (_, Value::Int(n)) => least = least.max(*n as f64),
                _ => most /= 4.0,
            },
            _ => {}
        }
    }
    most.min(greatest - least + 1.0).max(0.0)
}

fn seconds_in(period: Period) -> f64 {
    let hours = match period {
        Period::Hour => 1.0,
        Period::Day => 24.0,
        Period::Week => 168.0,
        Period::Month => 730.0,
        Period::Quarter => 2191.0,
        Period::Year => 8766.0,
    };
    hours * 3600.0
}
