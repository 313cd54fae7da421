//! What a proof would take in bytes, in each of several indexes.
//!
//! Each index is descended a level at a time by the one rule, as the proof itself would be. Where a level is wide, a sample
//! stands for it (stochastic enumeration, a form of Knuth's estimate of the size of a search tree). The index that is cheapest
//! so far goes next, and the first to finish wins. So a bad index is given up once it has cost as much as the best, which is
//! mostly before it has read the disk.

use super::trie::{Trie, unless_over_budget};
use crate::{
    State,
    choose::{Columns, Goal},
};
use std::mem;
use troth_model::{Match, Need, Requirement, Summary, TableId};
use troth_trie::{Node, Opened, StoreError};

/// No proof is much smaller than this, so the first index that comes within it wins at once.
pub const SMALL_PROOF_BYTES: f64 = 2048.0;
/// A smaller subtree may be a segment, and opening that may read the disk. So fewer of those are opened, and only at the end.
const LARGE_ROWS_MIN: u64 = 1024;
const LARGE_PER_LEVEL: usize = 96;
const SMALL_PER_LEVEL: usize = 16;
/// The most memory that the segments of all indexes may take.
const OPENED_BYTES_MAX: usize = 16 << 20;
/// The usual size of a row is the mean of at most so many.
const ROWS_MEASURED_MAX: u64 = 16;

pub struct Candidate<'a> {
    /// One for each era, all of the same index.
    pub tries: Vec<Trie<'a>>,
    pub summarised: Columns,
    /// Its price is multiplied by this.
    pub bias: f64,
}

pub struct Quote {
    pub index: u8,
    pub bytes: f64,
    /// How many rows may match.
    pub rows: f64,
}

/// `None` if every candidate takes more than `bytes_max`. Of equals, the first wins. Once it has used up `nodes_left`,
/// the cheapest so far wins.
pub fn cheapest(
    candidates: &[Candidate],
    requirement: &Requirement,
    goal: &Goal,
    row_bytes: f64,
    bytes_max: f64,
    nodes_left: &mut usize,
) -> Result<Option<Quote>, StoreError> {
    let start = |candidate| Descent::new(candidate, requirement, goal, row_bytes);
    let mut descents = candidates.iter().map(start).collect::<Result<Vec<_>, _>>()?;
    let opened_bytes_max = OPENED_BYTES_MAX / candidates.len() / requirement.eras().len();
    loop {
        let turn = |descent: &Descent| descent.least_price().max(SMALL_PROOF_BYTES.min(bytes_max));
        let leader = descents.iter_mut().min_by(|one, other| turn(one).total_cmp(&turn(other)));
        let Some(leader) = leader.filter(|leader| leader.least_price() <= bytes_max) else { return Ok(None) };
        if leader.is_finished() || *nodes_left == 0 {
            let index = leader.candidate.tries[0].part.index;
            return Ok(Some(Quote { index, bytes: leader.least_price(), rows: leader.rows }));
        }
        *nodes_left = nodes_left.saturating_sub(2 * leader.open_a_level(opened_bytes_max)?);
    }
}

/// The mean size of a few rows from the thick of the table. They are mostly the same ones, and so stay in the cache.
pub fn usual_row_bytes(state: &State, table: TableId) -> Result<f64, StoreError> {
    let trie = state.0.schema.primary(table);
    let walk = state.walk(trie);
    let count = |node| Summary::count_in(walk.summary(node));
    let Some(mut node) = state.0.roots[trie].node() else { return Ok(0.0) };
    while count(node)? > ROWS_MEASURED_MAX
        && let Opened::Branch { left, right } = walk.open(node)?
    {
        node = if 4 * count(left)? >= count(right)? { left } else { right };
    }
    let mut bytes = 0;
    walk.visit_all(node, |_, row| {
        bytes += row.map_or(0, <[u8]>::len);
        Ok::<_, StoreError>(())
    })?;
    Ok(bytes as f64 / count(node)? as f64)
}

/// A subtree that the proof would open.
#[derive(Clone, Copy)]
struct Open<'t> {
    trie: &'t Trie<'t>,
    node: Node<'t>,
    rows: u64,
    /// How many such subtrees it stands for.
    weight: f64,
}

struct Descent<'t> {
    candidate: &'t Candidate<'t>,
    requirement: &'t Requirement<'t>,
    goal: &'t Goal<'t>,
    row_bytes: f64,
    summary: Summary<'t>,
    large: Vec<Open<'t>>,
    small: Vec<Open<'t>>,
    /// Of the seals and rows that have been priced.
    bytes: f64,
    /// About the least that the open subtrees will add.
    bytes_ahead: f64,
    rows: f64,
}

impl<'t> Descent<'t> {
    fn new(
        candidate: &'t Candidate<'t>,
        requirement: &'t Requirement<'t>,
        goal: &'t Goal<'t>,
        row_bytes: f64,
    ) -> Result<Self, StoreError> {
        let (summary, large, small) = Default::default();
        let mut descent = Self {
            candidate,
            requirement,
            goal,
            row_bytes,
            summary,
            large,
            small,
            bytes: 0.0,
            bytes_ahead: 0.0,
            rows: 0.0,
        };
        for trie in &candidate.tries {
            trie.top.map(|top| descent.reach(trie, top, 1.0)).transpose()?;
        }
        Ok(descent)
    }

    fn is_finished(&self) -> bool {
        self.large.is_empty() && self.small.is_empty()
    }

    fn least_price(&self) -> f64 {
        (self.bytes + self.bytes_ahead) * self.candidate.bias
    }

    /// Returns how many nodes it has opened.
    fn open_a_level(&mut self, opened_bytes_max: usize) -> Result<usize, StoreError> {
        let (level, most) = match self.large.is_empty() {
            false => (mem::take(&mut self.large), LARGE_PER_LEVEL),
            true => (mem::take(&mut self.small), SMALL_PER_LEVEL),
        };
        self.bytes_ahead -= level.iter().map(|open| self.least_bytes_of(open)).sum::<f64>();
        let level = sample(level, most);
        for &Open { trie, node, rows, weight } in &level {
            let has_room = trie.walk.opened_bytes() <= opened_bytes_max;
            match if has_room { unless_over_budget(trie.open(node))? } else { None } {
                Some(Opened::Branch { left, right }) => {
                    self.reach(trie, left, weight)?;
                    self.reach(trie, right, weight)?;
                }
                _ => self.send_rows(weight * rows as f64),
            }
        }
        Ok(level.len())
    }

    fn reach(&mut self, trie: &'t Trie<'t>, node: Node<'t>, weight: f64) -> Result<(), StoreError> {
        trie.read(node, self.requirement, &mut self.summary)?;
        let open = Open { trie, node, rows: self.summary.count, weight };
        let in_piece = trie.part.in_piece(self.requirement, &self.summary);
        match self.requirement.need_given(in_piece, trie.layout, &self.summary) {
            Need::Nothing | Need::Summary => {
                self.bytes += weight * node.seal().len() as f64;
                self.rows += if in_piece == Match::None { 0.0 } else { weight * open.rows as f64 };
            }
            Need::Open if open.rows > 1 && self.may_seal_below() => {
                self.bytes_ahead += self.least_bytes_of(&open);
                if open.rows < LARGE_ROWS_MIN { &mut self.small } else { &mut self.large }.push(open);
            }
            Need::Open | Need::Everything => self.send_rows(weight * open.rows as f64),
        }
        Ok(())
    }

    /// Whether summaries below the one just read could rule rows out or add them up. If not, all its rows are sent.
    fn may_seal_below(&self) -> bool {
        let (matching, undecided) = self.goal.judge(&self.summary);
        let sorted_by = if self.requirement.last.is_some() { self.goal.sorted_by } else { 0 };
        let Candidate { summarised, tries, .. } = self.candidate;
        (undecided | sorted_by) & summarised != 0
            || matching == Match::All && self.goal.totalled & !summarised == 0
            || !tries[0].part.earlier.is_empty()
    }

    fn send_rows(&mut self, rows: f64) {
        self.bytes += rows * self.row_bytes;
        self.rows += rows;
    }

    /// Most subtrees take at least one path of seals, though a few take only two. Counting a quarter of a path gives a bad index
    /// up early, and cannot make a good one look much worse than it is.
    fn least_bytes_of(&self, open: &Open) -> f64 {
        (1.0 + f64::from(open.rows.ilog2()) / 4.0) * open.weight * self.row_bytes.min(open.node.seal().len() as f64)
    }
}

/// About `most` of the subtrees, weighted to stand for all. A subtree may cost one path or all its rows, so its chance goes
/// by the square root of its rows.
fn sample(mut level: Vec<Open>, most: usize) -> Vec<Open> {
    if level.len() <= most {
        return level;
    }
    let size = |open: &Open| open.weight * (open.rows as f64).sqrt();
    let step = level.iter().map(size).sum::<f64>() / most as f64;
    // Hashes shuffle them, or every other one might be drawn, and all of those be left children.
    level.sort_unstable_by_key(|open| open.node.seal().first_chunk().copied().map(u32::from_le_bytes));
    let mut passed = step / 2.0;
    level.retain_mut(|open| {
        let size = size(open);
        if size >= step {
            return true;
        }
        open.weight *= step / size;
        passed += size;
        let is_drawn = passed >= step;
        passed -= if is_drawn { step } else { 0.0 };
        is_drawn
    });
    level
}
