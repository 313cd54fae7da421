//! Writing a range proof. A segment is named by its [rank](crate::ranks).

use super::{BRANCH, BYTES_PER_LEAF, ROW, SEALED, Wanted};
use crate::{
    Node, Root, StoreError, Walk,
    ranks::{children, inspect, rank_of, rows_in, segment_at},
    rule::{self, SEGMENT_WEIGHT},
    walk::PostOrder,
    with_stack,
};
use troth_model::wire;

#[derive(Default)]
pub struct RangeProof {
    pub bytes: Vec<u8>,
    /// About where the proof ends, if that is before the end of what was wanted.
    pub end: Option<Vec<u8>>,
    /// A position that halves what is left, if that would fill several such proofs.
    pub middle: Option<Vec<u8>>,
}

struct Prover<'a> {
    wanted: Wanted<'a>,
    budget_bytes: usize,
    /// The ranks at which the first margin starts and ends.
    margin_start: u64,
    start: u64,
    /// The rank of the last segment that may have a wanted row.
    last: u64,
    spent_bytes: usize,
    /// The rank at which the second margin starts, once it has.
    end: Option<u64>,
    end_margin_weight: u32,
    out: Vec<u8>,
}

impl RangeProof {
    /// The greatest budget. Margins and paths come on top of it.
    pub const BUDGET_BYTES_MAX: usize = 2 << 20;
    /// The paths in the index of a primary key always fit. Those in another index can be made longer by a hostile writer.
    pub const BYTES_MAX: usize = 12 << 20;

    /// Proves the first `budget_bytes` or so of what is `wanted`. It returns `None` if that takes over [`Self::BYTES_MAX`].
    pub fn new(walk: &Walk, root: &Root, wanted: Wanted, budget_bytes: usize) -> Result<Option<Self>, StoreError> {
        let Some(top) = root.node() else { return Ok(Some(Self::default())) };
        let start = rank_of(walk, top, wanted.from)?;
        let last = wanted.to.map_or(rows_in(top), |to| rank_of(walk, top, to))?;
        let (mut margin_start, mut margin_weight) = (start, 0);
        while margin_start > 0 && margin_weight < SEGMENT_WEIGHT {
            let (segment, rank) = segment_at(walk, top, margin_start - 1)?;
            margin_weight += inspect(walk, segment)?.0;
            margin_start = rank;
        }

        let mut prover = Prover {
            wanted,
            budget_bytes: budget_bytes.clamp(1, Self::BUDGET_BYTES_MAX),
            margin_start,
            start,
            last,
            spent_bytes: 0,
            end: None,
            end_margin_weight: 0,
            out: Vec::new(),
        };
        prover.write(walk, top, 0)?;
        if prover.out.len() > Self::BYTES_MAX {
            return Ok(None);
        }
        let position_at = |rank| {
            let (_, row) = inspect(walk, segment_at(walk, top, rank)?.0)?;
            Ok::<_, StoreError>(walk.shape().position_of(&row)?)
        };
        let end = prover.end.filter(|&end| end <= last);
        let middle = end.filter(|&end| last - end > 3 * (end - start)).map(|end| end.midpoint(last));
        let [end, middle] = [end, middle].map(|rank| rank.map(position_at).transpose());
        Ok(Some(Self { bytes: prover.out, end: end?, middle: middle? }))
    }
}

impl Prover<'_> {
    fn write(&mut self, walk: &Walk, node: Node, rank: u64) -> Result<(), StoreError> {
        if self.out.len() > RangeProof::BYTES_MAX {
            return Ok(());
        }
        if self.end.is_none() && rank > self.start && (rank > self.last || self.spent_bytes >= self.budget_bytes) {
            self.end = Some(rank);
        }
        let is_in_margin = rank < self.start || self.end.is_some();
        let wanted = self.wanted;
        let is_needed = |seal: &[u8]| is_in_margin || wanted.has_versions(walk.shape(), seal).unwrap_or(true);
        let is_outside = rank + rows_in(node)? <= self.margin_start || self.end_margin_weight >= SEGMENT_WEIGHT;
        if is_outside || !is_needed(node.seal()) {
            self.put(PostOrder::Sealed(node.seal()), is_in_margin);
            return Ok(());
        }
        if node.interior_bit().is_none() {
            return walk.visit_segment(node, &is_needed, &mut |node| self.put(node, is_in_margin));
        }
        let mut write_branch = |walk: &Walk| {
            let [left, right] = children(walk, node)?;
            self.write(walk, left, rank)?;
            self.write(walk, right, rank + rows_in(left)?)?;
            self.out.push(BRANCH);
            Ok(())
        };
        if node.is_stored() { walk.detour(write_branch) } else { with_stack(|| write_branch(walk)) }
    }

    fn put(&mut self, node: PostOrder, is_in_margin: bool) {
        let (tag, bytes) = match node {
            PostOrder::Branch => return self.out.push(BRANCH),
            PostOrder::Sealed(seal) => (SEALED, seal),
            PostOrder::Row(row) => (ROW, row),
        };
        self.out.push(tag);
        wire::put_bytes(&mut self.out, bytes);
        if !is_in_margin {
            self.spent_bytes += BYTES_PER_LEAF + bytes.len();
        } else if tag == ROW && self.end.is_some() {
            self.end_margin_weight += rule::weight(bytes);
        }
    }
}
