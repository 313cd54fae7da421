//! The scans that execution makes. Summaries prune them just as they prune a proof.

use super::{Failure, effort, rules, work::Work};
use crate::{
    State,
    choose::{self, Sought, Step},
    price::Price,
};
use rayon::prelude::*;
use std::{
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};
use troth_model::{
    Cell, ColumnId, Condition, Era, Figure, Group, Height, Malformed, Match, Range, Summary, TableId, Tally, Totals,
    Value, Version,
    row::{self, Cells},
    wire::Reader,
};
use troth_trie::{KeyBytes, Node, Opened, Scan, Walk};

/// One trie, and the budget that reading it is charged to.
pub struct Search<'a> {
    pub walk: Walk<'a>,
    pub top: Option<Node<'a>>,
    pub work: &'a mut Work,
    /// Of testing what is sought.
    pub price: Price,
}

/// The number of the trie of `state` that best suits what is sought, and the price of testing for it.
pub fn plan(
    state: &State,
    table: TableId,
    era: Era,
    sought: Sought,
    work: &mut Work,
) -> Result<(usize, Price), Failure> {
    let schema = &state.0.schema;
    let price =
        if let Sought::Conflict(range) = sought { Price::of_range(range) } else { Price::of(sought.condition()) };
    work.charge(Work::of_choice(&schema.shapes[schema.primary(table)], price))?;
    work.charge(price.of_implying(schema.constraints(table).of_index_conditions))?;
    let index = choose::index_to_search(state, table, era, sought, &mut |shape, step| {
        work.charge(match step {
            Step::ReadNode => Work::of_visit(shape, price),
            Step::OpenComb(comb) => effort::of_opening(comb),
        })
    })?;
    Ok((schema.trie_number(table, index, era), price))
}

enum Met<'m, 'a> {
    Subtree(&'m mut Summary<'a>),
    Row(&'a [u8], &'m [Cell<'a>]),
}

#[derive(PartialEq)]
enum Next {
    Open,
    Pass,
    Stop,
}

impl Search<'_> {
    /// Up to `most` of the rows that meet `condition`.
    pub fn rows(self, condition: &Condition, most: usize) -> Result<Vec<Arc<[u8]>>, Failure> {
        let table = &self.walk.shape().table;
        let mut found = Vec::new();
        self.visit(|met| {
            Ok(match met {
                Met::Subtree(summary) if condition.judge(summary) == Match::None => Next::Pass,
                Met::Subtree(_) => Next::Open,
                Met::Row(bytes, row) => {
                    found.extend(
                        rules::is_selected(table, condition, row).map_err(Failure::Rejected)?.then(|| bytes.into()),
                    );
                    if found.len() < most { Next::Pass } else { Next::Stop }
                }
            })
        })?;
        Ok(found)
    }

    /// The next rows of a primary index whose keys are above `after`, in order, until they take `bytes`.
    ///
    /// A scan does not meet rows in the order of their keys, since a segment's newest rows are in its tail.
    pub fn rows_after(self, after: &[u8], bytes: usize) -> Result<Vec<Arc<[u8]>>, Failure> {
        let shape = self.walk.shape();
        let (mut found, mut found_bytes) = (BinaryHeap::<(Vec<u8>, Arc<[u8]>)>::new(), 0);
        // Summaries keep primary keys whole, so the columns' bounds make close bounds on a subtree's keys.
        let bound = |summary: &Summary, is_upper: bool| {
            let mut corner = Cells::from_elem(Cell::Null, shape.key.width());
            for column in shape.key.columns().chain([ColumnId::SINCE]) {
                let bounds = summary.bounds(column).ok_or(Malformed("summary"))?;
                corner[column.index()] = if is_upper { bounds.greatest } else { bounds.least };
            }
            Ok::<_, Malformed>(shape.key.of(&corner, shape.id.era))
        };
        self.visit(|met| {
            let last = found.peek().filter(|_| found_bytes >= bytes).map(|(key, _)| key);
            let is_before_last = |key: &Vec<u8>| last.is_none_or(|last| key < last);
            match met {
                Met::Subtree(summary) => {
                    if *bound(summary, true)? > *after && (last.is_none() || is_before_last(&bound(summary, false)?)) {
                        return Ok(Next::Open);
                    }
                }
                Met::Row(row, cells) => {
                    let key = shape.key.of(cells, shape.id.era);
                    if *key > *after && is_before_last(&key) {
                        found.push((key, row.into()));
                        found_bytes += row.len();
                    }
                    while let Some(spare) = found.peek_mut().filter(|last| found_bytes - last.1.len() >= bytes) {
                        found_bytes -= PeekMut::pop(spare).1.len();
                    }
                }
            }
            Ok(Next::Pass)
        })?;
        Ok(found.into_sorted_vec().into_iter().map(|(_, row)| row).collect())
    }

    /// The same for the next few whole segments, which is several times quicker.
    pub fn segments_after(self, after: &[u8]) -> Result<Vec<Arc<[u8]>>, Failure> {
        /// A segment's rows that are above `after`, with their keys, and the work of reading all its rows.
        #[derive(Default)]
        struct Found {
            rows: Vec<(KeyBytes, Arc<[u8]>)>,
            key: Vec<u8>,
            work: u64,
        }
        let (shape, mut work) = (self.walk.shape(), 0);
        let pass = |node: Node| {
            work += 2 + node.segment_bytes().map_or(0, effort::of_entering);
            work += node.comb_effort().map_or(0, |comb| 2 * effort::of_opening(comb));
        };
        let read = |found: &mut Found, bytes: &[u8]| {
            let mut cells = Cells::new();
            let columns = &shape.table.columns[..shape.key.width().max(ColumnId::HIDDEN)];
            row::read_columns(columns, &mut Reader(bytes), &mut cells)?;
            found.key.clear();
            shape.key.write(&cells, shape.id.era, &mut found.key);
            found.rows.extend((*found.key > *after).then(|| (found.key[..].into(), bytes.into())));
            found.work += 1 + shape.table.columns.len() as u64 / 16 + bytes.len() as u64 / 128;
            Ok(())
        };
        let mut segments = Scan::new(&self.walk, self.top, after, |_| true)?.next_batch(pass, read)?;
        self.work.charge(work + segments.iter().map(|found| found.work).sum::<u64>())?;
        segments.par_iter_mut().for_each(|found| found.rows.sort_by(|one, other| one.0.cmp(&other.0)));
        Ok(segments.into_iter().flat_map(|found| found.rows).map(|(_, row)| row).collect())
    }

    /// How many rows pass `test`, up to `most`. Only the subtrees that `may_hold` one are opened.
    pub fn count_up_to(
        self,
        most: usize,
        may_hold: impl Fn(&mut Summary) -> bool,
        test: impl Fn(&[Cell]) -> bool,
    ) -> Result<usize, Failure> {
        let mut found = 0;
        self.visit(|met| {
            Ok(match met {
                Met::Subtree(summary) => {
                    if may_hold(summary) {
                        Next::Open
                    } else {
                        Next::Pass
                    }
                }
                Met::Row(_, row) => {
                    found += usize::from(test(row));
                    if found < most { Next::Pass } else { Next::Stop }
                }
            })
        })?;
        Ok(found)
    }

    pub fn figure(self, Figure { condition, measure }: &Figure) -> Result<Tally, Failure> {
        let (totals, layout) = (
            Totals { group_by: Vec::new(), measures: Vec::from_iter(*measure), ..Totals::default() },
            self.walk.shape().layout(),
        );
        let table = &self.walk.shape().table;
        let needs_rows = condition.may_be_undefined();
        // It starts from a row of NULLs, which adds to no measure, and does not count that row.
        let mut all = Group { rows: 0, ..totals.of_row(&[]).1 };
        self.visit(|met| {
            let more = match met {
                Met::Subtree(summary) => match condition.judge(summary) {
                    Match::None => None,
                    Match::All if !needs_rows && totals.follow_from(layout, summary) => {
                        totals.of_summary(layout, summary)
                    }
                    _ => return Ok(Next::Open),
                },
                Met::Row(_, row) => {
                    rules::is_selected(table, condition, row).map_err(Failure::Rejected)?.then(|| totals.of_row(row))
                }
            };
            more.into_iter().for_each(|(_, more)| all.merge(more));
            Ok(Next::Pass)
        })?;
        Ok(all.tallies.pop().unwrap_or(Tally::Count(all.rows)))
    }

    /// Some write after `height` that conflicts with having read `range`, and the row that it wrote or replaced.
    ///
    /// It sets `has_met_later` if there are later writes that the root's summary does not rule out.
    pub fn conflict(
        self,
        range: &Range,
        height: Height,
        has_met_later: &mut bool,
    ) -> Result<Option<(Version, Vec<Value>)>, Failure> {
        let (era, mut found) = (self.walk.shape().id.era, None);
        self.visit(|met| {
            Ok(match met {
                Met::Subtree(summary) => {
                    if range.may_conflict(height, era, summary) {
                        *has_met_later = true;
                        Next::Open
                    } else {
                        Next::Pass
                    }
                }
                Met::Row(_, row) => {
                    found = range.conflict(height, era, row).map(|version| (version, row::values(row)));
                    if found.is_some() { Next::Stop } else { Next::Pass }
                }
            })
        })?;
        Ok(found)
    }

    fn visit(self, meet: impl FnMut(Met) -> Result<Next, Failure>) -> Result<(), Failure> {
        let step = Work::of_visit(self.walk.shape(), self.price);
        let mut visitor = Visitor { work: self.work, price: self.price, step, meet };
        self.top.map_or(Ok(()), |top| visitor.visit(&self.walk, top).map(drop))
    }
}

struct Visitor<'w, M> {
    work: &'w mut Work,
    price: Price,
    /// The work of judging one node.
    step: u64,
    meet: M,
}

impl<M: FnMut(Met) -> Result<Next, Failure>> Visitor<'_, M> {
    /// Returns [`Next::Stop`] if the scan is over.
    fn visit(&mut self, walk: &Walk, top: Node) -> Result<Next, Failure> {
        let shape = walk.shape();
        let mut ahead = vec![top];
        let mut summary = Summary::default();
        let mut row = Cells::new();
        let mut is_top = true;
        while let Some(node) = ahead.pop() {
            // A scan can afford to open gigabytes of segments, so it releases each before it goes on to the next.
            if !std::mem::take(&mut is_top) && node.is_stored() {
                if walk.detour(|detour| self.visit(detour, node))? == Next::Stop {
                    return Ok(Next::Stop);
                }
                continue;
            }
            self.work.charge(self.step)?;
            shape.layout().read(&mut Reader(walk.summary(node)), &mut summary)?;
            if (self.meet)(Met::Subtree(&mut summary))? != Next::Open {
                continue;
            }
            if let Some(bytes) = node.segment_bytes() {
                self.work.charge(effort::of_entering(bytes))?;
            }
            if let Some(comb) = node.comb_effort() {
                self.work.charge(effort::of_opening(comb))?;
            }
            match walk.open(node)? {
                Opened::Branch { left, right } => ahead.extend([right, left]),
                Opened::Row(bytes) => {
                    // Rows are most of what a scan waits for, and nothing of a scan is shared among cores.
                    let reading = 3 + shape.table.columns.len() as u64 / 32 + Work::of_bytes(bytes.len());
                    self.work.charge(reading + self.price.per_row(bytes.len()))?;
                    row::read(&shape.table, &mut Reader(bytes), &mut row)?;
                    if (self.meet)(Met::Row(bytes, &row))? == Next::Stop {
                        return Ok(Next::Stop);
                    }
                }
            }
        }
        Ok(Next::Pass)
    }
}
