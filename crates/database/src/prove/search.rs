//! Visiting tries in the order of some columns, by always opening the subtree whose bounds could come first.

use super::{
    Budget,
    piece::{Stop, Trie},
};
use smallvec::SmallVec;
use std::{cmp::Reverse, collections::BinaryHeap};
use troth_model::{
    Cursor, Demand, Match, Need, Order, Place, Rank, Summary, proof,
    row::{self, Cells},
    wire::Reader,
};
use troth_trie::{Node, Opened};

/// It is quicker to read this many rows than to find a way among their summaries.
const FEW_ROWS: u64 = 16;

/// The last row that the scan's limit lets in, unless it lets in all.
pub fn last_within_limit(tries: &[Trie], demand: &Demand, budget: Budget) -> Result<Option<Cursor>, Stop> {
    let Some((order, limit)) = demand.scan.rows.as_ref().and_then(|rows| Some((&rows.order, rows.limit?))) else {
        return Ok(None);
    };
    let limit = usize::try_from(limit).unwrap_or(usize::MAX).max(1);
    let (mut frontier, mut best) = (Frontier::new(tries, demand, order)?, BinaryHeap::with_capacity(limit.min(128)));
    let (mut ahead, mut row) = (Vec::with_capacity(FEW_ROWS as usize), Cells::new());
    while let Some((ranks, first)) = frontier.pop() {
        if best.len() == limit && best.peek().is_some_and(|last| ranks > *last) {
            break;
        }
        frontier.stay_within(budget)?;
        if first.rows > FEW_ROWS {
            frontier.open(first)?;
            continue;
        }
        ahead.push(first.node);
        while let Some(node) = ahead.pop() {
            frontier.spent.nodes += 1;
            let bytes = match first.trie.walk.open(node)? {
                Opened::Row(bytes) => bytes,
                Opened::Branch { left, right, .. } => {
                    ahead.extend([left, right]);
                    continue;
                }
            };
            frontier.spent.bytes += bytes.len();
            frontier.stay_within(budget)?;
            row::read(&first.trie.walk.shape().table, &mut Reader(bytes), &mut row)?;
            demand.view_row(&mut row);
            if first.in_piece == Match::All || demand.place(&row) != Place::Outside {
                keep_best(
                    &mut best,
                    limit,
                    Ranks::new(order.0.iter().map(|sort| sort.rank(row::cell(&row, sort.column)))),
                );
            }
        }
    }
    Ok(best.peek().filter(|_| best.len() == limit).map(|last| last.cursor(order)))
}

fn keep_best<'a>(best: &mut BinaryHeap<Ranks<'a>>, limit: usize, ranks: Ranks<'a>) {
    if best.len() < limit {
        best.push(ranks);
    } else if let Some(mut last) = best.peek_mut().filter(|last| ranks < **last) {
        *last = ranks;
    }
}

/// Where along `order` to end a piece so that it takes about half of `budget`, or `None` if the rest will fit.
///
/// Subtrees that straddle the last piece's end have to be opened again. If they alone take half of `limit`, the index
/// does not suit the order.
pub fn end_of_piece(
    tries: &[Trie],
    demand: &Demand,
    order: &Order,
    budget: Budget,
    limit: Budget,
) -> Result<Option<Cursor>, Stop> {
    let is_summarised = |trie: &Trie| order.0.iter().all(|sort| trie.layout.slot(sort.column).is_some());
    if order.0.is_empty() || !tries.iter().all(is_summarised) {
        return Err(Stop::OverBudget);
    }
    let seen = demand.scan.after.iter().filter(|seen| seen.order == *order).max_by(|a, b| a.ranks().cmp(b.ranks()));
    let (mut frontier, mut spent_catching_up) = (Frontier::new(tries, demand, order)?, None);
    while let Some((ranks, first)) = frontier.pop() {
        let spent = frontier.spent;
        if seen.is_none_or(|seen| ranks.all.iter().copied().gt(seen.ranks())) {
            let before = *spent_catching_up.get_or_insert(spent);
            if 2 * (spent.nodes - before.nodes) > budget.nodes || 2 * (spent.bytes - before.bytes) > budget.bytes {
                return Some(ranks.cursor(order)).filter(Cursor::is_well_formed).map(Some).ok_or(Stop::OverBudget);
            }
        } else if 2 * spent.nodes > limit.nodes || 2 * spent.bytes > limit.bytes {
            return Err(Stop::OverBudget);
        }
        frontier.open(first)?;
    }
    Ok(None)
}

/// The subtrees that a proof would open, which have been reached but not yet opened.
struct Frontier<'a> {
    demand: &'a Demand<'a>,
    order: &'a Order,
    /// For each, what no row below it comes before; and its place in `reached`.
    heap: BinaryHeap<Reverse<(Ranks<'a>, usize)>>,
    reached: Vec<Subtree<'a>>,
    summary: Summary<'a>,
    /// How many nodes have been reached, and about how many bytes of proof they make.
    spent: Budget,
}

#[derive(Clone, Copy)]
struct Subtree<'a> {
    trie: &'a Trie<'a>,
    node: Node<'a>,
    rows: u64,
    in_piece: Match,
}

impl<'a> Frontier<'a> {
    fn new(tries: &'a [Trie<'a>], demand: &'a Demand<'a>, order: &'a Order) -> Result<Self, Stop> {
        let (heap, reached, spent) =
            (BinaryHeap::with_capacity(32), Vec::with_capacity(64), Budget { nodes: 0, bytes: 0 });
        let mut frontier = Self { demand, order, heap, reached, summary: Summary::default(), spent };
        for trie in tries {
            trie.top.map(|top| frontier.reach(trie, top, Match::Some)).transpose()?;
        }
        Ok(frontier)
    }

    fn stay_within(&self, budget: Budget) -> Result<(), Stop> {
        if self.spent.nodes > budget.nodes || self.spent.bytes > budget.bytes { Err(Stop::OverBudget) } else { Ok(()) }
    }

    fn pop(&mut self) -> Option<(Ranks<'a>, Subtree<'a>)> {
        self.heap.pop().map(|Reverse((ranks, place))| (ranks, self.reached[place]))
    }

    fn open(&mut self, Subtree { trie, node, in_piece, .. }: Subtree<'a>) -> Result<(), Stop> {
        match trie.walk.open(node)? {
            Opened::Row(bytes) => self.spent.bytes += bytes.len(),
            Opened::Branch { left, right, .. } => {
                self.reach(trie, left, in_piece)?;
                self.reach(trie, right, in_piece)?;
            }
        }
        Ok(())
    }

    /// `above` is how much of the node's parent lies in the piece.
    fn reach(&mut self, trie: &'a Trie<'a>, node: Node<'a>, above: Match) -> Result<(), Stop> {
        self.spent.nodes += proof::weight(node.seal());
        trie.read(node, self.demand, &mut self.summary)?;
        let in_piece = if above == Match::All { above } else { self.demand.in_piece(&self.summary) };
        if matches!(self.demand.need_given(in_piece, trie.layout, &self.summary), Need::Nothing | Need::Summary) {
            self.spent.bytes += node.seal().len();
        } else {
            let ranks = Ranks::new(self.order.0.iter().map(|sort| sort.ranks(&self.summary).0));
            self.heap.push(Reverse((ranks, self.reached.len())));
            self.reached.push(Subtree { trie, node, rows: self.summary.count, in_piece });
        }
        Ok(())
    }
}

/// A place in an order. Most comparisons are settled by `lead`, which never contradicts `all`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Ranks<'a> {
    lead: i64,
    all: SmallVec<[Rank<'a>; 2]>,
}

impl<'a> Ranks<'a> {
    #[inline]
    fn new(ranks: impl Iterator<Item = Rank<'a>>) -> Self {
        let mut all = SmallVec::new();
        ranks.for_each(|rank| all.push(rank));
        let lead = match all.first() {
            Some(Rank::Int(n)) => *n,
            Some(Rank::Last) => i64::MAX,
            _ => i64::MIN,
        };
        Self { lead, all }
    }

    fn cursor(&self, order: &Order) -> Cursor {
        let position = order.0.iter().zip(&self.all).map(|(sort, &rank)| sort.cell(rank).to_value());
        Cursor { order: order.clone(), position: position.collect() }
    }
}
