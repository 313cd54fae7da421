//! What a scan would cost in one index, from the counts in its summaries.
//!
//! The descent prunes as the scan itself would. A range has two edges, so it is followed exactly. Where the scan would
//! fan out, only a few paths are followed, and each stands for the subtrees that it passed by (Knuth's estimate of the
//! size of a search tree). A row that is added moves a count by one, so a writer must add many to change a plan.

use super::{
    Step,
    fit::Fit,
    goal::{Columns, Goal},
};
use crate::State;
use troth_model::{Match, Summary, wire::Reader};
use troth_trie::{Node, Opened, Shape, StoreError, Walk};

/// How many paths are followed in one trie.
const PATHS: u32 = 8;
/// The most nodes that are opened in one trie, for a condition of up to 32 comparisons. A larger one gets fewer.
const OPENED_MAX: usize = 512;
/// A smaller subtree is not opened, since that may read the disk. Only a small table is looked at more closely.
const ROWS_OPENED_MIN: u64 = 512;
/// An answer of more rows comes in several pages.
const ROWS_OF_A_PAGE: f64 = 20_000.0;
/// What it costs to find a row by the bounds on its sort column, where reading the next in order costs 1.
const SEEK_COST: f64 = 16.0;

#[derive(Clone, Default)]
pub struct Estimate {
    nodes: f64,
    /// Rows that match, and whose totals, if any are wanted, summaries give.
    settled: f64,
    /// Rows that match, but must be read for their totals.
    untotalled: f64,
    /// Rows that the descent could not rule out.
    undecided: f64,
}

/// A subtree that the scan would open.
#[derive(Clone, Copy)]
struct Open<'w> {
    node: Node<'w>,
    rows: f64,
    matching: Match,
}

/// The paths that pass through one subtree.
#[derive(Clone, Copy)]
struct Paths {
    first: u32,
    count: u32,
    /// How many such subtrees this one stands for.
    weight: f64,
}

struct Descent<'w, P> {
    walk: &'w Walk<'w>,
    goal: &'w Goal<'w>,
    estimate: &'w mut Estimate,
    pay: P,
    summary: Summary<'w>,
    rows_opened_min: u64,
    summarised: Columns,
}

impl Estimate {
    pub fn add_trie<E: From<StoreError>>(
        &mut self,
        state: &State,
        position: usize,
        fit: &Fit,
        goal: &Goal,
        pay: &mut impl FnMut(&Shape, Step) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(top) = state.0.roots[position].node() else { return Ok(()) };
        let walk = state.walk(position);
        let all_rows = Summary::count_in(walk.summary(top)).map_err(StoreError::from)?;
        let descent = Descent {
            walk: &walk,
            goal,
            estimate: self,
            pay,
            summary: Summary::default(),
            rows_opened_min: (all_rows / 64).clamp(2, ROWS_OPENED_MIN),
            summarised: fit.summarised,
        };
        descent.run(top)
    }

    /// How many rows may match.
    pub fn rows(&self) -> f64 {
        self.settled + self.untotalled + self.undecided
    }

    /// In rows read or sent, where a node counts for half. `matching` is the best guess at how many rows match.
    pub fn cost(&self, fit: &Fit, goal: &Goal, matching: f64) -> f64 {
        // Summaries go on ruling rows out below where the descent stopped, if they know of every column.
        let share_read = |columns| if columns & !fit.summarised == 0 { 0.5 } else { 1.0 };
        let of_totals = goal.totals.map_or(0.0, |_| {
            self.nodes / 2.0 + (self.untotalled + self.undecided) * share_read(goal.tested | goal.totalled)
        });
        let of_all_rows = self.nodes / 2.0 + self.settled + self.untotalled + self.undecided * share_read(goal.tested);
        let of_rows = goal.listing.map_or(0.0, |listing| {
            let share_wanted = listing.limit.map(|limit| limit.max(1) as f64 / matching.max(1.0));
            of_all_rows
                * match share_wanted {
                    Some(share) if fit.is_ordered => share.min(1.0),
                    Some(share) if goal.sorted_by & fit.summarised != 0 => (share * SEEK_COST).min(1.0),
                    // Each page opens again the subtrees that straddle the end of the page before it.
                    None if !fit.is_ordered && of_all_rows > ROWS_OF_A_PAGE => 2.0,
                    _ => 1.0,
                }
        });
        of_totals.max(of_rows)
    }
}

impl<'w, E: From<StoreError>, P: FnMut(&Shape, Step) -> Result<(), E>> Descent<'w, P> {
    fn run(mut self, top: Node<'w>) -> Result<(), E> {
        let all_paths = Paths { first: 0, count: PATHS, weight: 1.0 };
        let mut ahead = Vec::from_iter(self.reach(top, 1.0)?.map(|top| (top, all_paths)));
        for _ in 0..OPENED_MAX * 32 / self.goal.size().max(32) {
            let Some((open, paths)) = ahead.pop() else { break };
            if let Some(comb) = open.node.comb_effort() {
                (self.pay)(self.walk.shape(), Step::OpenComb(comb))?;
            }
            let Opened::Branch { left, right } = self.walk.open(open.node)? else { continue };
            // Only a small table is opened below its interior, and there any number that all servers share will do.
            let bit = open.node.interior_bit().unwrap_or(open.rows as usize);
            match (self.reach(left, paths.weight)?, self.reach(right, paths.weight)?) {
                (Some(left), Some(right)) => {
                    let sides = [left, right].into_iter().zip(paths.split(bit, left.rows, right.rows));
                    ahead.extend(sides.filter(|(_, paths)| paths.count > 0));
                }
                (left, right) => ahead.extend(left.or(right).map(|only| (only, paths))),
            }
        }
        ahead.into_iter().for_each(|(open, paths)| self.leave_closed(open, paths.weight));
        Ok(())
    }

    /// Counts a subtree, unless it is to be opened.
    fn reach(&mut self, node: Node<'w>, weight: f64) -> Result<Option<Open<'w>>, E> {
        let layout = self.walk.shape().layout();
        (self.pay)(self.walk.shape(), Step::ReadNode)?;
        layout.read(&mut Reader(self.walk.summary(node)), &mut self.summary).map_err(StoreError::from)?;
        self.estimate.nodes += weight;
        let (matching, undecided) = self.goal.judge(&self.summary);
        let open = Open { node, rows: self.summary.count as f64, matching };
        // Its children's summaries can tell more only of the columns that they cover.
        let is_worth_opening = match open.matching {
            Match::None => return Ok(None),
            Match::Some => undecided & self.summarised != 0,
            Match::All if self.goal.totals.is_none_or(|totals| totals.follow_from(layout, &self.summary)) => {
                self.estimate.settled += weight * open.rows;
                return Ok(None);
            }
            Match::All => self.goal.totalled & !self.summarised == 0,
        };
        if is_worth_opening && self.summary.count >= self.rows_opened_min {
            return Ok(Some(open));
        }
        self.leave_closed(open, weight);
        Ok(None)
    }

    fn leave_closed(&mut self, open: Open, weight: f64) {
        let Estimate { untotalled, undecided, .. } = self.estimate;
        *(if open.matching == Match::All { untotalled } else { undecided }) += weight * open.rows;
    }
}

impl Paths {
    /// Shares the paths between two subtrees by their rows. If one gets none, the other stands for both.
    fn split(self, bit: usize, left_rows: f64, right_rows: f64) -> [Self; 2] {
        // The rounding goes by the branch's place in the key, which stays the same as rows come and go.
        let rounding = f64::from((bit as u32 + 131 * self.first).wrapping_mul(0x9e37_79b9)) / 4_294_967_296.0;
        let rows = left_rows + right_rows;
        let on_left = ((f64::from(self.count) * left_rows / rows + rounding) as u32).min(self.count);
        let side = |first, count, own_rows: f64| {
            let weight = if count == self.count { self.weight * rows / own_rows } else { self.weight };
            Self { first, count, weight }
        };
        [side(self.first, on_left, left_rows), side(self.first + on_left, self.count - on_left, right_rows)]
    }
}
