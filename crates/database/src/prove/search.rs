//! Visiting tries in the order of some columns, by always opening the subtree whose bounds could come first.

use super::{
    Budget,
    piece::{Stop, Trie},
};
use smallvec::SmallVec;
use std::{cmp::Reverse, collections::BinaryHeap};
use troth_model::{
    Cursor, Demand, Match, Need, Order, Place, Rank, Summary,
    row::{self, Cells},
    wire::Reader,
};
use troth_trie::{Node, Opened};

/// The last row that the scan's limit lets in, unless it lets in all.
pub fn last_within_limit(tries: &[Trie], demand: &Demand, budget: Budget) -> Result<Option<Cursor>, Stop> {
    let Some((order, limit)) = demand.scan.rows.as_ref().and_then(|rows| Some((&rows.order, rows.limit?))) else {
        return Ok(None);
    };
    let (mut frontier, mut found) = (Frontier::new(tries, demand, order)?, 0);
    while let Some(first) = frontier.pop() {
        match first.trie.walk.open(first.node)? {
            Opened::Branch { .. } if frontier.nodes > budget.nodes => return Err(Stop::OverBudget),
            Opened::Branch { left, right, .. } => frontier.reach_both(&first, left, right)?,
            Opened::Row(_) if found + 1 < limit => found += 1,
            Opened::Row(bytes) => {
                frontier.read_row(first.trie, bytes)?;
                return Ok(Some(Cursor { order: order.clone(), position: order.position(&frontier.row) }));
            }
        }
    }
    Ok(None)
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
    while let Some(first) = frontier.pop() {
        let spent = Budget { nodes: frontier.nodes, bytes: frontier.bytes };
        if seen.is_none_or(|seen| first.ranks.iter().copied().gt(seen.ranks())) {
            let before = *spent_catching_up.get_or_insert(spent);
            if 2 * (spent.nodes - before.nodes) > budget.nodes || 2 * (spent.bytes - before.bytes) > budget.bytes {
                return frontier.start_of(&first).map(Some);
            }
        } else if 2 * spent.nodes > limit.nodes || 2 * spent.bytes > limit.bytes {
            return Err(Stop::OverBudget);
        }
        if let Opened::Branch { left, right, .. } = first.trie.walk.open(first.node)? {
            frontier.reach_both(&first, left, right)?;
        }
    }
    Ok(None)
}

/// The subtrees that the proof would open, and the rows that it would use, which have been reached but not visited.
struct Frontier<'a> {
    demand: &'a Demand<'a>,
    order: &'a Order,
    /// Each candidate's ranks, and its place in `reached`.
    heap: BinaryHeap<Reverse<(Ranks<'a>, u32)>>,
    reached: Vec<(&'a Trie<'a>, Node<'a>, Match)>,
    summary: Summary<'a>,
    row: Cells<'a>,
    /// How many nodes have been reached, and about how many bytes of proof they make.
    nodes: usize,
    bytes: usize,
}

type Ranks<'a> = SmallVec<[Rank<'a>; 2]>;

struct Candidate<'a> {
    /// No row below comes before this.
    ranks: Ranks<'a>,
    trie: &'a Trie<'a>,
    node: Node<'a>,
    in_piece: Match,
}

impl<'a> Frontier<'a> {
    fn new(tries: &'a [Trie<'a>], demand: &'a Demand<'a>, order: &'a Order) -> Result<Self, Stop> {
        let (heap, reached) = (BinaryHeap::with_capacity(64), Vec::with_capacity(256));
        let mut frontier =
            Self { demand, order, heap, reached, summary: Summary::default(), row: Cells::new(), nodes: 0, bytes: 0 };
        for trie in tries {
            trie.top.map(|top| frontier.reach(trie, top, Match::Some)).transpose()?;
        }
        Ok(frontier)
    }

    fn pop(&mut self) -> Option<Candidate<'a>> {
        let Reverse((ranks, place)) = self.heap.pop()?;
        let (trie, node, in_piece) = self.reached[place as usize];
        Some(Candidate { ranks, trie, node, in_piece })
    }

    fn reach_both(&mut self, parent: &Candidate<'a>, left: Node<'a>, right: Node<'a>) -> Result<(), Stop> {
        self.reach(parent.trie, left, parent.in_piece)?;
        self.reach(parent.trie, right, parent.in_piece)
    }

    /// `above` is how much of the node's parent lies in the piece.
    fn reach(&mut self, trie: &'a Trie<'a>, node: Node<'a>, above: Match) -> Result<(), Stop> {
        self.nodes += 1;
        let (demand, sorts) = (self.demand, self.order.0.iter());
        let (ranks, in_piece) = if let Some(bytes) = trie.walk.row(node)? {
            self.bytes += bytes.len();
            self.read_row(trie, bytes)?;
            if above != Match::All && demand.place(&self.row) == Place::Outside {
                return Ok(());
            }
            (sorts.map(|sort| sort.rank(row::cell(&self.row, sort.column))).collect(), Match::All)
        } else {
            trie.read(node, demand, &mut self.summary)?;
            let in_piece = if above == Match::All { above } else { demand.in_piece(&self.summary) };
            if matches!(demand.need_given(in_piece, trie.layout, &self.summary), Need::Nothing | Need::Summary) {
                self.bytes += node.seal().len();
                return Ok(());
            }
            (sorts.map(|sort| sort.ranks(&self.summary).0).collect(), in_piece)
        };
        self.heap.push(Reverse((ranks, self.reached.len() as u32)));
        self.reached.push((trie, node, in_piece));
        Ok(())
    }

    fn read_row(&mut self, trie: &Trie, bytes: &'a [u8]) -> Result<(), Stop> {
        row::read(&trie.walk.shape().table, &mut Reader(bytes), &mut self.row)?;
        self.demand.view_row(&mut self.row);
        Ok(())
    }

    /// The cursor at the candidate's ranks.
    fn start_of(&self, candidate: &Candidate) -> Result<Cursor, Stop> {
        let position = self.order.0.iter().zip(&candidate.ranks).map(|(sort, &rank)| sort.cell(rank).to_value());
        Some(Cursor { order: self.order.clone(), position: position.collect() })
            .filter(Cursor::is_well_formed)
            .ok_or(Stop::OverBudget)
    }
}
