//! Reading the rows of a trie a batch of segments at a time, to build something else from them.
//!
//! A walk hashes and caches what it opens, since a proof needs the seals. A scan does neither, and reads the segments of a batch in
//! parallel. Which segments make a batch follows from the rows alone, so execution can charge for them.

use crate::{
    Node, StoreError, Walk,
    ranks::{children, rank_of, rows_in},
    storage::Access,
    walk::PostOrder,
};
use rayon::prelude::*;
use troth_model::{Malformed, seal};

/// A segment's rows take at most about 128 KB, so this bounds the memory of a batch.
const BATCH_SEGMENTS: usize = 32;

pub struct Scan<'a, W> {
    access: Access<'a>,
    top: Option<Node<'a>>,
    /// The [rank](crate::ranks) of the next segment.
    rank: u64,
    is_wanted: W,
}

impl<'a, W: Fn(&[u8]) -> bool + Sync> Scan<'a, W> {
    /// It will meet every row below `top` whose key is `from` or greater, and some of the segment before. But it may pass over
    /// a subtree unless its encoded summary `is_wanted`.
    pub fn new(walk: &Walk<'a>, top: Option<Node<'a>>, from: &[u8], is_wanted: W) -> Result<Self, StoreError> {
        let rank =
            top.filter(|_| !from.is_empty()).map_or(Ok(0), |top| walk.detour(|walk| rank_of(walk, top, from)))?;
        Ok(Self { access: walk.access, top, rank, is_wanted })
    }

    /// Folds the rows of each of the next segments, in no order, with `add`. The segments are in order, and there are none once the
    /// scan has ended. It shows `note` each segment, and each node that it opens on the way to them.
    pub fn next_batch<T: Default + Send>(
        &mut self,
        mut note: impl FnMut(Node),
        add: impl Fn(&mut T, &[u8]) -> Result<(), Malformed> + Sync,
    ) -> Result<Vec<T>, StoreError> {
        let Access { shape, storage } = self.access;
        let (walk, mut segments) = (Walk::new(shape, storage), Vec::new());
        let mut ahead = Vec::from_iter(self.top.map(|top| (top, 0)));
        while let Some((node, rank)) = ahead.pop().filter(|_| segments.len() < BATCH_SEGMENTS) {
            let end = rank + rows_in(node)?;
            if end <= self.rank || !(self.is_wanted)(walk.summary(node)) {
                continue;
            }
            note(node);
            if node.interior_bit().is_some() {
                let [left, right] = children(&walk, node)?;
                ahead.extend([(right, rank + rows_in(left)?), (left, rank)]);
            } else {
                segments.push(node);
                self.rank = end;
            }
        }
        let read = |segment: Node| {
            let (mut folded, mut outcome) = (T::default(), Ok(()));
            let is_wanted = |seal: &[u8]| (self.is_wanted)(seal::summary(seal));
            Walk::new(shape, storage).visit_segment(segment, &is_wanted, &mut |node| {
                if let (PostOrder::Row(row), Ok(())) = (node, &outcome) {
                    outcome = add(&mut folded, row);
                }
            })?;
            Ok(outcome.map(|()| folded)?)
        };
        segments.into_par_iter().map(read).collect()
    }
}
