//! Reusing the lower part of a popular scan's proof, for as long as the rows under it stay the same.
//!
//! Every block changes a busy trie's root, but the rows of a usual scan lie in one small subtree, which seldom changes. All
//! that branches off above that subtree stays sealed. So the scan's last row, and the nodes that its proof shows within the
//! subtree, follow from the scan and the subtree's seal alone. They are kept as a [`Memo`], which takes about a tenth of the
//! memory of the segments that it stands for. The next proof then walks only the path from the root, and needs no search and
//! no segment.
//!
//! Most writes to that subtree add no row to the answer. So once it has changed, the proof is first written with the same
//! last row, and takes the memo's steps for each segment and base that is still the same. If it then shows the same rows
//! as before, that was the right last row.
//!
//! ```text
//! memo = borsh(the last row's cursor) bytes(part*) step*
//! ```

use super::{
    Budget,
    frontier::{Finding, Reached, Survey},
    judge::{Judge, Scope},
    steps::{Recording, Steps},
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
/// Only keys that were chosen to be deep make a longer path.
const PATH_BRANCHES_MAX: usize = 128;

/// The least subtree above the segments that holds all the rows of a scan that has been seen before.
pub struct Subproof<'t> {
    memo: &'t Memo<'t>,
    pub top: Node<'t>,
    /// The nodes from the root down to it, and their siblings.
    pub path: Survey<'t>,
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

    /// The scan's last row and the steps of a proof, if they were kept, and whether they are this subtree's.
    pub fn kept(&self) -> Option<(Option<Cursor>, Steps<'t>, bool)> {
        let (bytes, is_current) = self.memo.get(self.top)?;
        let mut reader = Reader(bytes);
        let (last, parts) = (reader.get("last row").ok()?, reader.bytes().ok()?.as_chunks().0);
        Some((last, Steps { parts, bytes: reader.0 }, is_current))
    }

    pub fn keep(&self, last: &Option<Cursor>, recording: &Recording) {
        if let Some(Steps { parts, bytes }) = recording.steps() {
            let mut head = wire::encode(last);
            wire::put_varint(&mut head, size_of_val(parts) as u64);
            self.memo.keep(self.top, [&head, parts.as_flattened(), bytes]);
        }
    }
}
