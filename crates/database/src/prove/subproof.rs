//! Reusing the lower part of a popular scan's proof, for as long as the rows under it stay the same.
//!
//! Every block changes a busy trie's root, but the rows of a usual scan lie in one small subtree, which seldom changes. All
//! that branches off above that subtree stays sealed. So the scan's last row, and the nodes that its proof shows within the
//! subtree, follow from the scan and the subtree's seal alone. They are kept as a [`Memo`], which takes about a tenth of the
//! memory of the segments that it stands for. The next proof then walks only the path from the root, and needs no search and
//! no segment.
//!
//! A proof codes each node by those before it, so the memo holds the nodes uncoded, and they are written again.
//!
//! ```text
//! memo = borsh(the last row's cursor) step*
//! step = varint(the weight of its nodes) varint(twice the branches, and 1 more before a seal) bytes(a row or a seal)
//! ```

use super::{
    Budget,
    frontier::{Finding, Reached, Survey},
    judge::{Judge, Scope},
    trie::{Stop, Trie},
};
use crate::State;
use troth_model::{
    Condition, Cursor, Malformed, Match, Need, Requirement,
    wire::{self, Reader},
};
use troth_trie::{Memo, Node, Opened};

/// A larger scan would take long to encode, and is seldom asked twice.
const SCAN_SIZE_MAX: usize = 32;
/// A longer memo would save less than the many that it evicts.
const STEPS_BYTES_MAX: usize = 64 << 10;
/// Only keys that were chosen to be deep make a longer path.
const PATH_BRANCHES_MAX: usize = 128;

/// The least subtree above the segments that holds all the rows of a scan that has been seen before.
pub struct Subproof<'t> {
    memo: &'t Memo<'t>,
    pub top: Node<'t>,
    /// The nodes from the root down to it, and their siblings.
    pub path: Survey<'t>,
}

/// Branches, and then a row or a sealed node.
pub struct Step<'a> {
    /// The [weight](troth_model::proof::weight) of them all.
    pub weight: usize,
    pub branches: usize,
    pub is_sealed: bool,
    /// The row or the seal is the first `length` of these.
    pub padded: &'a [u8],
    pub length: usize,
}

/// The steps of a proof that is being written.
#[derive(Default)]
pub struct Recording {
    steps: Vec<u8>,
    /// The branches since the last step, and their weight.
    branches: usize,
    weight: usize,
}

impl<'t> Subproof<'t> {
    /// `None` if the scan has no limit, or if its proof depends on more than the scan and the one trie.
    pub fn memo(state: &'t State, tries: &[Trie], requirement: &Requirement, budget: Budget) -> Option<Memo<'t>> {
        let [trie] = tries else { return None };
        let Requirement { scan, end: None, last: None, .. } = requirement else { return None };
        // Without a limit there is no search to save, and writing the nodes again takes about as long as finding them.
        let is_limited = scan.rows.as_ref().is_some_and(|rows| rows.limit.is_some());
        if !is_limited || scan.size() > SCAN_SIZE_MAX || *requirement.conditions()[1] != Condition::TRUE {
            return None;
        }
        // The catalogue says how rows are read, and a search that fits one budget may not fit another.
        let subject = wire::encode(&(state.catalogue().hash(), budget.nodes as u64, budget.bytes as u64, scan));
        state.0.storage.memo(trie.walk.shape().id, &subject)
    }

    /// `None` if the scan is new, or the trie is empty.
    pub fn of(memo: &'t Memo<'t>, trie: &'t Trie<'t>, requirement: &Requirement) -> Result<Option<Self>, Stop> {
        let Some(root) = trie.top.filter(|_| !memo.is_new()) else { return Ok(None) };
        let mut judge = Judge::default();
        let mut reach = |node, above| -> Result<_, Malformed> {
            let (scope, need) = judge.judge(trie, requirement, node, above)?;
            Ok((Reached { node, scope, rows: 0, trie: 0, last_lead: i64::MAX, finding: Finding::Nothing }, need))
        };
        let (mut top, mut need) = reach(root, Scope::UNKNOWN)?;
        let (mut path, mut place) = (Vec::with_capacity(80), 0);
        path.push(top);
        while need == Need::Open
            && path.len() < 2 * PATH_BRANCHES_MAX
            && top.node.segment_bytes().is_none()
            && top.node.comb_effort().is_none()
            && let Opened::Branch { left, right } = trie.open(top.node)?
        {
            let children = [reach(left, top.scope)?, reach(right, top.scope)?];
            let side = match children.map(|(child, _)| child.scope.in_piece == Match::None) {
                [false, true] => 0,
                [true, false] => 1,
                _ => break,
            };
            path[place].finding = Finding::Opened(path.len());
            ((top, need), place) = (children[side], path.len() + side);
            path.extend(children.map(|(child, _)| child));
        }
        Ok(Some(Self { memo, top: top.node, path: Survey(path) }))
    }

    /// The scan's last row and the steps of the subtree's proof, if they were kept.
    pub fn kept(&self) -> Option<(Option<Cursor>, &[u8])> {
        let mut reader = Reader(self.memo.get(self.top)?);
        Some((reader.get("last row").ok()?, reader.0))
    }

    pub fn keep(&self, last: &Option<Cursor>, recording: &Recording) {
        if (1..=STEPS_BYTES_MAX).contains(&recording.steps.len()) {
            self.memo.keep(self.top, [&wire::encode(last), &recording.steps]);
        }
    }
}

impl<'a> Step<'a> {
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (weight, shape, length) = (reader.varint()? as usize, reader.varint()? as usize, reader.varint()? as usize);
        let padded = reader.0;
        reader.take(length).map(|_| Self { weight, branches: shape / 2, is_sealed: shape % 2 == 1, padded, length })
    }
}

impl Recording {
    pub fn add_branch(&mut self, weight: usize) {
        self.branches += 1;
        self.weight += weight;
    }

    /// Adds so many more branches, and a row or a seal. It stops once the steps are too long to be kept.
    /// Until then it returns where in them the bytes begin.
    pub fn add(&mut self, weight: usize, branches: usize, is_sealed: bool, bytes: &[u8]) -> Option<usize> {
        const USUAL_BYTES: usize = 16 << 10;
        let Self { steps, .. } = self;
        let start = (steps.len() <= STEPS_BYTES_MAX).then(|| {
            steps.reserve(USUAL_BYTES.saturating_sub(steps.len()));
            wire::put_varint(steps, (self.weight + weight) as u64);
            wire::put_varint(steps, 2 * (self.branches + branches) as u64 + u64::from(is_sealed));
            wire::put_bytes(steps, bytes);
            steps.len() - bytes.len()
        });
        (self.branches, self.weight) = (0, 0);
        start
    }

    pub fn steps_mut(&mut self) -> &mut [u8] {
        &mut self.steps
    }
}
