//! Charging for the nodes above changed rows, whose summaries and hashes must all be redone.
//!
//! A change's own charge covers the path that an ordinary row has to itself. But a writer chooses keys, and so can make
//! many paths that are each thousands of nodes long. A transaction therefore pays for whatever its paths cost beyond
//! that. Nodes that they share count once, so a long path that someone else put above its rows costs it little.

use super::{Failure, work::Work};
use std::{collections::BTreeMap, mem};
use troth_model::{Era, KEY_BYTES_MAX, Summary};
use troth_trie::{Node, Opened, Shape, Walk};

/// What a transaction's least charge leaves for paths. It spares a small transaction the counting.
const FREE_UNITS: u64 = 192;
/// A change that is rolled back has its path redone all the same. So paths are paid for whenever this much could be owed.
const OWED_UNITS_MAX: u64 = 100_000;
/// A smaller subtree is not opened, since that may read the disk. Its height stands for each path through it.
pub const ROWS_OPENED_MIN: u64 = 512;
/// Passing a node that has been paid for, and sending one key to its left or right.
const STEPS_TO_PASS: u64 = 48;
const STEPS_TO_ROUTE: u64 = 2;

/// What one transaction owes for paths. Amounts are in steps.
pub struct Paths {
    /// By position.
    tries: BTreeMap<usize, Changed>,
    owed_at_most: u64,
    credit: u64,
}

/// The transaction's changes to one trie, since that was last brought up to date.
#[derive(Default)]
struct Changed {
    /// The places, among all the transaction's changes, of those that have not been paid for.
    unpaid: Vec<usize>,
    owed_at_most: u64,
    /// The part of the trie that has been paid for, as a tree whose top comes first.
    paid: Vec<Paid>,
}

#[derive(Clone, Copy, Default)]
struct Paid {
    /// The place of its left child, which the right one follows. It is 0 until the node is opened.
    children: usize,
    /// How many of the nodes of a subtree that is not opened.
    nodes: u64,
}

impl Paths {
    pub fn new() -> Self {
        Self { tries: BTreeMap::new(), owed_at_most: 0, credit: FREE_UNITS * Work::STEPS_PER_UNIT }
    }

    /// Notes a change to a trie whose longest path has `height` branches.
    pub fn note(&mut self, position: usize, shape: &Shape, height: u16, change: usize) {
        // A primary key may take about half of the longest key.
        let at_most = (u64::from(height) + 1) * steps_to_redo(summary_bytes(shape, KEY_BYTES_MAX / 2));
        let changed = self.tries.entry(position).or_default();
        changed.unpaid.push(change);
        changed.owed_at_most += at_most;
        self.owed_at_most += at_most;
        // A row is looked up by its primary key before it is written, and that has paid for a path too.
        let looked_up = if (shape.id.index, shape.id.era) == (0, Era::Live) { Work::LOOK_UP } else { 0 };
        self.credit += (Work::of_change(shape, 0) + looked_up) * Work::STEPS_PER_UNIT;
    }

    /// The positions of the tries whose paths must be paid for now. If the transaction goes on, most can wait.
    pub fn due(&self, is_ending: bool) -> Vec<usize> {
        let may_wait = if is_ending { self.credit } else { OWED_UNITS_MAX * Work::STEPS_PER_UNIT };
        if self.owed_at_most <= may_wait { Vec::new() } else { self.tries.keys().copied().collect() }
    }

    /// Pays for the paths in one trie. `top` is the trie without those changes.
    pub fn pay<'k, 'w>(
        &mut self,
        position: usize,
        walk: impl FnOnce() -> Walk<'w>,
        top: Option<Node>,
        key_of: impl Fn(usize) -> &'k [u8],
        work: &mut Work,
    ) -> Result<(), Failure> {
        let Some(changed) = self.tries.get_mut(&position).filter(|changed| !changed.unpaid.is_empty()) else {
            return Ok(());
        };
        let is_covered = self.owed_at_most <= self.credit;
        let at_most = mem::take(&mut changed.owed_at_most);
        self.owed_at_most -= at_most;
        let mut keys = Vec::from_iter(changed.unpaid.drain(..).map(key_of));
        let mut spend = |steps: u64| {
            let units = steps.saturating_sub(self.credit).div_ceil(Work::STEPS_PER_UNIT);
            self.credit = self.credit + units * Work::STEPS_PER_UNIT - steps;
            work.charge(units)
        };
        if is_covered { spend(at_most) } else { changed.count(&walk(), top, &mut keys, spend) }
    }

    /// The trie is being brought up to date, so a later change will have its whole path redone again.
    pub fn forget(&mut self, position: usize) {
        self.tries.remove(&position);
    }
}

impl Changed {
    /// Follows all `keys` down together, and spends for each node on the way.
    fn count(
        &mut self,
        walk: &Walk,
        top: Option<Node>,
        keys: &mut [&[u8]],
        mut spend: impl FnMut(u64) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let longest = keys.iter().map(|key| key.len()).max().unwrap_or(0);
        let near_keys = steps_to_redo(summary_bytes(walk.shape(), longest));
        // Each change may add a branch of its own.
        spend(keys.len() as u64 * near_keys)?;
        self.paid.resize(self.paid.len().max(1), Paid::default());
        let mut ahead = Vec::from_iter(top.map(|top| (top, 0, keys)));
        while let Some((node, place, keys)) = ahead.pop() {
            let summary = walk.summary(node);
            let rows = Summary::count_in(summary)?;
            // Ordinary keys leave room in their charges. Keys that were chosen to make a trie tall use all of it.
            let surcharge = if u32::from(node.height()) > 2 * rows.ilog2() + 4 { 2 } else { 1 };
            if rows < ROWS_OPENED_MIN {
                let nodes = (rows - 1 - self.paid[place].nodes).min(keys.len() as u64 * u64::from(node.height()));
                self.paid[place].nodes += nodes;
                spend(surcharge * nodes * steps_to_redo(summary.len()).max(near_keys))?;
                continue;
            }
            spend(STEPS_TO_PASS + keys.len() as u64 * STEPS_TO_ROUTE)?;
            if self.paid[place].children == 0 {
                spend(surcharge * steps_to_redo(summary.len()))?;
                self.paid[place].children = self.paid.len();
                self.paid.extend([Paid::default(); 2]);
            }
            if let Opened::Branch { bit, left, right } = walk.open(node)? {
                let (clear, set) = split(keys, bit);
                let first = self.paid[place].children;
                ahead.extend(
                    [(left, first, clear), (right, first + 1, set)].into_iter().filter(|side| !side.2.is_empty()),
                );
            }
        }
        Ok(())
    }
}

pub fn is_set(key: &[u8], bit: usize) -> bool {
    key.get(bit / 8).is_some_and(|byte| byte << (bit % 8) & 0x80 != 0)
}

/// The keys whose `bit` is clear, and those in which it is set.
fn split<'s, 'k>(keys: &'s mut [&'k [u8]], bit: usize) -> (&'s mut [&'k [u8]], &'s mut [&'k [u8]]) {
    let mut clear = 0;
    for place in 0..keys.len() {
        if !is_set(keys[place], bit) {
            keys.swap(clear, place);
            clear += 1;
        }
    }
    keys.split_at_mut(clear)
}

/// Merging two summaries, hashing them, and storing the result.
fn steps_to_redo(summary_bytes: usize) -> u64 {
    256 + 4 * summary_bytes as u64
}

/// About how long the summaries are near a key of this length. Only the primary key's bounds are kept whole.
fn summary_bytes(shape: &Shape, key_bytes: usize) -> usize {
    let of_slot = |kept| if usize::from(kept) < KEY_BYTES_MAX { usize::from(kept) } else { 2 * key_bytes };
    shape.layout().slots.iter().map(|slot| slot.bytes_kept.map_or(6, of_slot)).sum()
}
