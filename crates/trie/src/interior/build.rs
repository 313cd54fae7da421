//! Building an interior, or one page of it, from its segments.

use super::{InteriorPage, Tree};
use crate::{Shape, bits, comb::Comb, segment::Segment, with_stack};
use std::sync::Arc;
use troth_model::Malformed;

const BRANCHES_HASHED_TOGETHER_MIN: usize = 256;

/// The segments are in pre-order, so a comb comes just before those of its hole. Each new branch goes through `finish`.
pub fn build_interior(
    shape: &Shape,
    segments: &[Segment],
    finish: &(dyn Fn(Tree) -> Tree + Sync),
) -> Result<Tree, Malformed> {
    let mut tree = build_subtree(shape, segments, finish)?;
    tree.hash_branches(shape);
    Ok(tree)
}

/// The branches of a small subtree are left unhashed, to be hashed with those of its neighbours.
fn build_subtree(
    shape: &Shape,
    segments: &[Segment],
    finish: &(dyn Fn(Tree) -> Tree + Sync),
) -> Result<Tree, Malformed> {
    let build = |segments| with_stack(|| build_subtree(shape, segments, finish));
    match segments {
        [only] if only.is_page => Ok(Tree::Page(InteriorPage::on_disk(only.clone()))),
        [only] if only.spine.is_none() => Ok(Tree::Segment(only.clone())),
        // The comb's seal is checked against its hole when it is opened.
        [first, .., last] if first.spine.is_some() && first.label().covers(last.label().prefix) => {
            let hole = with_stack(|| build_interior(shape, &segments[1..], finish))?;
            Ok(Tree::Comb(Arc::new(Comb { stored: first.clone(), hole })))
        }
        [first, .., last] => {
            let bit = bits::fork(first.label().prefix, last.label().prefix);
            if segments.iter().any(|segment| segment.label().prefix_bits <= bit) {
                return Err(Malformed("journal: two segments overlap"));
            }
            let (left, right) =
                segments.split_at(segments.partition_point(|segment| !bits::is_set(segment.label().prefix, bit)));
            let is_large = segments.len() >= BRANCHES_HASHED_TOGETHER_MIN;
            let (left, right) = match is_large && rayon::current_thread_index().is_some() {
                true => rayon::join(|| build(left), || build(right)),
                false => (build(left), build(right)),
            };
            let mut branch = finish(Tree::unhashed_branch(shape, left?, right?)?);
            if is_large {
                branch.hash_branches(shape);
            }
            Ok(branch)
        }
        _ => Err(Malformed("journal: a comb has no hole")),
    }
}
