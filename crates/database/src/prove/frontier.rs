//! Visiting tries in the order of some columns, by always opening the subtree whose bounds could come first.

use super::{
    Budget,
    judge::{Judge, Scope},
    ranks::{Ranker, Ranks},
    trie::{Stop, Trie},
};
use std::{cmp::Reverse, collections::BinaryHeap};
use troth_model::{Need, Rank, Requirement, proof};
use troth_trie::{Node, Opened};

/// The subtrees that a proof would open, which have been reached but not yet opened.
pub struct Frontier<'t, 'a> {
    tries: &'t [Trie<'t>],
    requirement: &'a Requirement<'a>,
    ranker: &'a Ranker<'t, 'a>,
    /// For each, what no row below it comes before; and its place in `survey`.
    heap: BinaryHeap<Reverse<(Ranks<'a>, usize)>>,
    judge: Judge<'t>,
    /// Whether the order is that of the scan's limit, which [`Trie::ranges`] can rank by.
    is_order_of_limit: bool,
    pub survey: Survey<'t>,
    /// How many rows lie below them all.
    pub rows: u64,
    /// How many nodes have been reached, and about how many bytes of proof they make.
    pub spent: Budget,
}

/// Every node that a frontier has reached, so that writing the proof need not judge it again.
#[derive(Default)]
pub struct Survey<'t>(pub Vec<Reached<'t>>);

#[derive(Clone, Copy)]
pub struct Reached<'t> {
    pub node: Node<'t>,
    pub scope: Scope,
    /// It is 0 for a node that stays sealed.
    pub rows: u64,
    /// Which of the tries it is in.
    pub trie: usize,
    /// The [`Rank::lead`] that none of its rows exceeds.
    pub last_lead: i64,
    pub finding: Finding,
}

/// What a search has found out about a node.
#[derive(Clone, Copy)]
pub enum Finding {
    Nothing,
    /// Its children are at this place in the survey and the next.
    Opened(usize),
    /// Every row below it is on the page.
    AllShown,
    /// A bit for each row below it that is on the page, the leftmost lowest.
    Shown(u64),
}

impl<'t: 'a, 'a> Frontier<'t, 'a> {
    pub fn new(
        tries: &'t [Trie<'t>],
        requirement: &'a Requirement<'a>,
        ranker: &'a Ranker<'t, 'a>,
    ) -> Result<Self, Stop> {
        let (heap, survey) = (BinaryHeap::with_capacity(64), Survey(Vec::with_capacity(320)));
        let (judge, spent) = (Judge::default(), Budget { nodes: 0, bytes: 0 });
        let is_order_of_limit =
            requirement.scan.rows.iter().any(|rows| rows.limit.is_some() && rows.order == *ranker.order);
        let mut frontier = Self { tries, requirement, ranker, heap, judge, is_order_of_limit, survey, rows: 0, spent };
        for (n, trie) in tries.iter().enumerate() {
            trie.top.map(|top| frontier.reach(n, top, Scope::UNKNOWN)).transpose()?;
        }
        Ok(frontier)
    }

    pub fn stay_within(&self, budget: Budget) -> Result<(), Stop> {
        if self.spent.nodes > budget.nodes || self.spent.bytes > budget.bytes { Err(Stop::OverBudget) } else { Ok(()) }
    }

    /// No row of the frontier comes before this.
    pub fn first(&self) -> Option<Ranks<'a>> {
        self.heap.peek().map(|Reverse((ranks, _))| *ranks)
    }

    /// Takes out the subtree that could come first, and gives its place in the survey.
    pub fn pop(&mut self) -> Option<(Ranks<'a>, usize, Reached<'t>)> {
        let Reverse((ranks, place)) = self.heap.pop()?;
        self.rows -= self.survey.0[place].rows;
        Some((ranks, place, self.survey.0[place]))
    }

    pub fn open(&mut self, place: usize) -> Result<(), Stop> {
        let Reached { trie, node, scope, .. } = self.survey.0[place];
        match self.tries[trie].open(node)? {
            Opened::Row(bytes) => self.spent.bytes += bytes.len(),
            Opened::Branch { left, right, .. } => {
                self.survey.0[place].finding = Finding::Opened(self.survey.0.len());
                self.reach(trie, left, scope)?;
                self.reach(trie, right, scope)?;
            }
        }
        Ok(())
    }

    /// `above` is the scope of the node's parent.
    fn reach(&mut self, n: usize, node: Node<'t>, above: Scope) -> Result<(), Stop> {
        let (trie, sorts) = (&self.tries[n], &self.ranker.order.0);
        self.spent.nodes += proof::weight(node.seal());
        let (scope, need) = self.judge.judge(trie, self.requirement, node, above)?;
        let mut reached = Reached { node, scope, rows: 0, trie: n, last_lead: i64::MAX, finding: Finding::Nothing };
        if matches!(need, Need::Nothing | Need::Summary) {
            self.spent.bytes += node.seal().len();
        } else {
            let first = if let Some(ranges) = trie.ranges.as_ref().filter(|_| self.is_order_of_limit) {
                let summary = self.judge.packed(trie, node)?;
                reached.rows = summary.count();
                reached.last_lead = sorts.first().map_or(i64::MAX, |_| ranges.ranks(summary, 0).1);
                self.ranker.ranks(
                    #[inline(always)]
                    |sort| Rank::Int(ranges.ranks(summary, sort).0),
                )
            } else {
                let summary = self.judge.decoded(trie, self.requirement, node)?;
                reached.rows = summary.count;
                reached.last_lead = sorts.first().map_or(i64::MAX, |sort| sort.ranks(summary).1.lead());
                self.ranker.ranks(|sort| sorts[sort].ranks(summary).0)
            };
            self.heap.push(Reverse((first, self.survey.0.len())));
            self.rows += reached.rows;
        }
        self.survey.0.push(reached);
        Ok(())
    }
}

impl<'t> Survey<'t> {
    pub fn top(&self, trie: usize) -> Option<&Reached<'t>> {
        self.0.iter().take(trie + 1).find(|reached| reached.trie == trie)
    }
}
