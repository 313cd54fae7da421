//! Applying sorted changes to a trie. The two sides of a branch are changed in parallel.

use crate::{
    StoreError, bits,
    comb::Comb,
    crown::Tree,
    join::{Subtree, join},
    run,
    segment::{self, Segment},
    storage::Access,
    waiting::NetChange,
    with_stack,
};

/// Fewer changes than this on one side are not worth another thread's attention.
const PARALLEL_CHANGES_MIN: usize = 8;

/// A subtree before the changes.
#[derive(Clone, Copy)]
enum Old<'a> {
    Tree(&'a Tree),
    /// A link of an open comb, whose own side is `side`. It has no node, so it is joined again even if nothing changes.
    Link {
        hole: &'a Tree,
        lower_sides: &'a [Tree],
        side: &'a Tree,
    },
}

/// The trie after `changes`, whose keys are sorted and distinct.
pub fn merge(access: Access, tree: Option<&Tree>, changes: &[NetChange]) -> Result<Option<Tree>, StoreError> {
    merge_subtree(access, tree.map(Old::Tree), changes)?.map(|merged| merged.into_tree(access)).transpose()
}

fn merge_subtree(access: Access, old: Option<Old>, changes: &[NetChange]) -> Result<Option<Subtree>, StoreError> {
    let (prefix, prefix_bits) = match old {
        None if changes.is_empty() => return Ok(None),
        None => return segment::build(access, &run::apply(access.shape, &[], changes.iter().map(NetChange::edit))?),
        Some(Old::Tree(tree)) if changes.is_empty() => return Ok(Some(Subtree::Tree(tree.clone()))),
        Some(Old::Tree(Tree::Segment(segment))) => return change_segment(access, segment, changes),
        Some(Old::Tree(tree)) => (tree.label().prefix, tree.label().prefix_bits),
        Some(Old::Link { hole, side, .. }) => {
            (hole.label().prefix, bits::fork(hole.label().prefix, side.label().prefix))
        }
    };

    // A key that strays from the prefix needs a new branch above it.
    let ends = changes.first().into_iter().chain(changes.last());
    let bit = ends.map(|change| bits::fork(prefix, &change.key)).fold(prefix_bits, usize::min);
    let in_order = |own, other| if bits::is_set(prefix, bit) { (other, own) } else { (own, other) };
    let (left, right) = match old {
        Some(Old::Tree(Tree::Branch(branch))) if bit == prefix_bits => {
            (Some(Old::Tree(&branch[0])), Some(Old::Tree(&branch[1])))
        }
        Some(Old::Tree(Tree::Comb(comb))) if bit == prefix_bits => return change_comb(access, comb, changes),
        Some(Old::Link { hole, lower_sides, side }) if bit == prefix_bits => {
            in_order(Some(Old::above(hole, lower_sides)), Some(Old::Tree(side)))
        }
        _ => in_order(old, None),
    };

    let (for_left, for_right) = changes.split_at(changes.partition_point(|change| !bits::is_set(&change.key, bit)));
    let merge_left = || with_stack(|| merge_subtree(access, left, for_left));
    let merge_right = || with_stack(|| merge_subtree(access, right, for_right));
    let (left, right) = if for_left.len().min(for_right.len()) >= PARALLEL_CHANGES_MIN {
        rayon::join(merge_left, merge_right)
    } else {
        (merge_left(), merge_right())
    };
    match (left?, right?) {
        (Some(left), Some(right)) => join(access, left, right).map(Some),
        (left, right) => Ok(left.or(right)),
    }
}

fn change_segment(access: Access, segment: &Segment, changes: &[NetChange]) -> Result<Option<Subtree>, StoreError> {
    match segment.change_tail(access, changes)? {
        Some(changed) => access.admit(&changed).map(|()| Some(Subtree::Tree(Tree::Segment(changed)))),
        None => segment::rebuild(access, segment, changes),
    }
}

fn change_comb(access: Access, comb: &Comb, changes: &[NetChange]) -> Result<Option<Subtree>, StoreError> {
    let open = comb.open(access)?;
    let sides = (0..=open.links.top()).map(|link| open.side(link).map(Tree::Segment));
    let sides = sides.collect::<Result<Vec<_>, _>>()?;
    let mut merged = merge_subtree(access, Some(Old::above(&comb.hole, &sides)), changes)?;
    if let Some(Subtree::Comb(merged)) = &mut merged {
        merged.reuse(comb, &open.links, &sides);
    }
    Ok(merged)
}

impl<'a> Old<'a> {
    /// `hole` with a link above it for each of `sides`.
    fn above(hole: &'a Tree, sides: &'a [Tree]) -> Self {
        sides.split_last().map_or(Self::Tree(hole), |(side, lower_sides)| Self::Link { hole, lower_sides, side })
    }
}
