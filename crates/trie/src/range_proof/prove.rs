//! Writing a range proof. A segment is named by its [rank](crate::ranks).

use super::{BRANCH, BYTES_PER_LEAF, Wanted, packed};
use crate::{
    Node, Root, StoreError, Walk,
    ranks::{children, inspect, rank_of, rows_in, segment_at},
    rule::{self, SEGMENT_WEIGHT},
    walk::PostOrder,
    with_stack,
};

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
    /// What the images in `out` count as, beyond their length.
    unpacked_bytes: usize,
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
            unpacked_bytes: 0,
        };
        prover.write(walk, top, 0)?;
        if prover.is_too_long() {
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
        if self.is_too_long() {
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
        // A receiver that has the earlier rows seldom needs a whole base.
        if let Some(segment) = node.segment().filter(|_| is_in_margin || wanted.after.is_none())
            && let length = self.out.len()
            && let Some(counted_bytes) = packed::write(walk.access, segment, &mut self.out)?
        {
            self.unpacked_bytes += counted_bytes.saturating_sub(self.out.len() - length);
            self.count(counted_bytes, segment.weight, is_in_margin);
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
        super::put(&mut self.out, node);
        match node {
            PostOrder::Branch => {}
            PostOrder::Sealed(seal) => self.count(BYTES_PER_LEAF + seal.len(), 0, is_in_margin),
            PostOrder::Row(row) => self.count(BYTES_PER_LEAF + row.len(), rule::weight(row), is_in_margin),
        }
    }

    fn count(&mut self, bytes: usize, weight: u32, is_in_margin: bool) {
        if !is_in_margin {
            self.spent_bytes += bytes;
        } else if self.end.is_some() {
            self.end_margin_weight += weight;
        }
    }

    fn is_too_long(&self) -> bool {
        self.out.len() + self.unpacked_bytes > RangeProof::BYTES_MAX
    }
}
