//! Finding where a page ends, and where a piece does.

use super::{
    Budget,
    frontier::{Finding, Frontier, Survey},
    ranks::{Ranker, Ranks},
    trie::{Stop, Trie},
};
use std::collections::BinaryHeap;
use troth_model::{
    ColumnId, Cursor, Match, Order, Place, Rank, Requirement,
    row::{self, Cells},
    wire::Reader,
};

/// It is quicker to read this many rows than to find a way among their summaries. A page of a segment has no more,
/// so the search seldom makes one be hashed.
const FEW_ROWS: u64 = 24;

/// The last row that the scan's limit lets in, unless it lets in all; and what was learnt on the way.
pub fn last_within_limit<'t>(
    tries: &'t [Trie<'t>],
    requirement: &Requirement,
    budget: Budget,
) -> Result<(Option<Cursor>, Survey<'t>), Stop> {
    let Some((order, limit)) = requirement.scan.rows.as_ref().and_then(|rows| Some((&rows.order, rows.limit?))) else {
        return Ok((None, Survey::default()));
    };
    let columns = &tries[0].walk.shape().table.columns;
    let unused = (ColumnId::HIDDEN..columns.len()).rev().take_while(|&n| !requirement.mentions(ColumnId(n as u8)));
    let columns = &columns[..columns.len() - unused.count()];

    let (ranker, mut row) = (Ranker::new(order, tries.iter().all(|trie| trie.ranges.is_some())), Cells::new());
    let mut frontier = Frontier::new(tries, requirement, &ranker)?;
    let mut best = Best { room: limit.max(1), rows: BinaryHeap::with_capacity(128) };
    while frontier.rows >= best.vacancies()
        && let Some((ranks, place, first)) = frontier.pop()
        && best.last().is_none_or(|last| ranks <= last)
    {
        frontier.stay_within(budget)?;
        let comes_first = frontier.first().is_none_or(|next| first.last_lead < next.lead());
        if first.scope.in_piece == Match::All && first.rows < best.vacancies() && comes_first {
            // Its rows are all on the page, and none is the last. Counting them is enough.
            best.room -= first.rows;
            frontier.survey.0[place].finding = Finding::AllShown;
        } else if first.rows > FEW_ROWS {
            frontier.open(place)?;
        } else {
            let (trie, mut ordinal) = (&tries[first.trie], 0);
            trie.visit_stretches(
                first.node,
                #[inline(always)]
                |stretch| {
                    frontier.spent.nodes += stretch.branches + usize::from(stretch.row.is_some());
                    let Some(padded) = stretch.row else { return Ok(()) };
                    frontier.spent.bytes += padded.bytes().len();
                    let candidate = |ranks| Candidate { ranks, place: place as u32, ordinal };
                    if let Some(ranges) = &trie.ranges
                        && let Some(row) = ranges.packed_row(padded)
                    {
                        let lead = order.0.first().map_or(i64::MIN, |_| ranges.rank_of_row(&row, 0));
                        if best.last().is_none_or(|last| lead <= last.lead()) && ranges.selects(&row, first.scope) {
                            let rank = |sort| Rank::Int(if sort == 0 { lead } else { ranges.rank_of_row(&row, sort) });
                            best.offer(candidate(ranker.ranks(rank)));
                        }
                    } else {
                        row::read_columns(columns, &mut Reader(padded.bytes()), &mut row)?;
                        requirement.view_row(&mut row);
                        if first.scope.in_piece == Match::All || trie.part.place(requirement, &row) != Place::Outside {
                            let rank = |sort: usize| order.0[sort].rank(row::cell(&row, order.0[sort].column));
                            best.offer(candidate(ranker.ranks(rank)));
                        }
                    }
                    ordinal += 1;
                    frontier.stay_within(budget)
                },
            )?;
        }
    }
    for Candidate { place, ordinal, .. } in &best.rows {
        let finding = &mut frontier.survey.0[*place as usize].finding;
        let others = if let Finding::Shown(rows) = *finding { rows } else { 0 };
        *finding = Finding::Shown(others | 1 << ordinal);
    }
    Ok((best.last().map(|last| ranker.cursor(last)), frontier.survey))
}

/// The first rows of those that were offered, as many as there is room for.
struct Best<'a> {
    room: u64,
    rows: BinaryHeap<Candidate<'a>>,
}

/// A row: which subtree of the survey holds it, and how many of that subtree's rows lie to its left.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate<'a> {
    ranks: Ranks<'a>,
    place: u32,
    ordinal: u32,
}

impl<'a> Best<'a> {
    fn vacancies(&self) -> u64 {
        self.room - self.rows.len() as u64
    }

    /// `None` while there is room for more.
    fn last(&self) -> Option<Ranks<'a>> {
        self.rows.peek().map(|last| last.ranks).filter(|_| self.vacancies() == 0)
    }

    #[inline]
    fn offer(&mut self, row: Candidate<'a>) {
        if self.vacancies() > 0 {
            self.rows.push(row);
        } else if let Some(mut last) = self.rows.peek_mut().filter(|last| row < **last) {
            *last = row;
        }
    }
}

/// Where along `order` to end a piece so that it takes about half of `budget` and opens about `opened_bytes_max`, or
/// `None` if the rest will fit.
///
/// Subtrees that straddle the last piece's end have to be opened again. If they alone take half of `limit`, the index
/// does not suit the order.
pub fn end_of_piece(
    tries: &[Trie],
    requirement: &Requirement,
    order: &Order,
    budget: Budget,
    limit: Budget,
    opened_bytes_max: usize,
) -> Result<Option<Cursor>, Stop> {
    let is_summarised = |trie: &Trie| order.0.iter().all(|sort| trie.layout.slot(sort.column).is_some());
    if order.0.is_empty() || !tries.iter().all(is_summarised) {
        return Err(Stop::OverBudget);
    }
    let seen =
        requirement.scan.after.iter().filter(|seen| seen.order == *order).max_by(|a, b| a.ranks().cmp(b.ranks()));
    let ranker = Ranker::new(order, false);
    let (mut frontier, mut spent_catching_up) = (Frontier::new(tries, requirement, &ranker)?, None);
    // Catching up may have reached many single rows, which then cost no further node.
    let mut rows = 0;
    while let Some((ranks, place, reached)) = frontier.pop() {
        let spent = frontier.spent;
        if seen.is_none_or(|seen| ranker.each(ranks).gt(seen.ranks())) {
            let opened_bytes: usize = tries.iter().map(|trie| trie.walk.opened_bytes()).sum();
            let (before, opened_before) = *spent_catching_up.get_or_insert((spent, opened_bytes));
            rows += usize::from(reached.rows == 1);
            if 2 * (spent.nodes - before.nodes) > budget.nodes
                || 2 * rows > budget.nodes
                || 2 * (spent.bytes - before.bytes) > budget.bytes
                || opened_bytes - opened_before > opened_bytes_max
            {
                return Some(ranker.cursor(ranks)).filter(Cursor::is_well_formed).map(Some).ok_or(Stop::OverBudget);
            }
        } else if 2 * spent.nodes > limit.nodes || 2 * spent.bytes > limit.bytes {
            return Err(Stop::OverBudget);
        }
        frontier.open(place)?;
    }
    Ok(None)
}
