//! Applying sorted changes to a trie. The two sides of a branch are changed in parallel.

use crate::{
    StoreError, bits,
    crown::Tree,
    rule::SEGMENT_WEIGHT,
    run,
    segment::{self, Segment},
    storage::Access,
    waiting::NetChange,
    with_stack,
};

/// Fewer changes than this on one side are not worth another thread's attention.
const PARALLEL_CHANGES_MIN: usize = 8;

/// A subtree whose parent is not yet known.
enum Merged {
    Tree(Tree),
    /// Neighbouring segments that have become light enough to be one. Their parent may add more to them, so they are
    /// united only when it does not, and a delete under a long chain of small segments rebuilds them once.
    Light(Vec<Segment>),
}

/// The trie after `changes`, whose keys are sorted and distinct.
pub fn merge(access: Access, tree: Option<&Tree>, changes: &[NetChange]) -> Result<Option<Tree>, StoreError> {
    merge_subtree(access, tree, changes)?.map(|merged| merged.into_tree(access)).transpose()
}

fn merge_subtree(access: Access, tree: Option<&Tree>, changes: &[NetChange]) -> Result<Option<Merged>, StoreError> {
    let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
        return Ok(tree.cloned().map(Merged::Tree));
    };
    let branch = match tree {
        Some(Tree::Branch(branch)) => branch,
        Some(Tree::Segment(segment)) => return Ok(change_segment(access, segment, changes)?.map(Merged::Tree)),
        None => {
            let items = run::apply(access.shape, &[], changes.iter().map(NetChange::edit))?;
            return Ok(segment::build(access.shape, &items)?.map(Merged::Tree));
        }
    };

    // A key that strays from the branch's prefix needs a new branch above it.
    let label = branch.label();
    let bit = label.agreement(&first.key).min(label.agreement(&last.key));
    let (left, right) = match &**branch {
        [left, right] if bit == label.prefix_bits => (Some(left), Some(right)),
        _ if bits::is_set(label.prefix, bit) => (None, tree),
        _ => (tree, None),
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

fn change_segment(access: Access, segment: &Segment, changes: &[NetChange]) -> Result<Option<Tree>, StoreError> {
    match segment.change_tail(access, changes)? {
        Some(changed) => Ok(Some(Tree::Segment(changed))),
        None => segment::rebuild(access, segment, changes),
    }
}

fn join(access: Access, left: Merged, right: Merged) -> Result<Merged, StoreError> {
    if let (Some(left), Some(right)) = (left.segments(), right.segments())
        && left.iter().chain(right).map(|segment| segment.weight).sum::<u32>() < SEGMENT_WEIGHT
    {
        return Ok(Merged::Light([left, right].concat()));
    }
    Ok(Merged::Tree(Tree::branch(access.shape, left.into_tree(access)?, right.into_tree(access)?)?))
}

impl Merged {
    /// `None` for a branch, which is always too heavy to be a segment.
    fn segments(&self) -> Option<&[Segment]> {
        match self {
            Self::Tree(Tree::Branch(_)) => None,
            Self::Tree(Tree::Segment(segment)) => Some(std::slice::from_ref(segment)),
            Self::Light(segments) => Some(segments),
        }
    }

    fn into_tree(self, access: Access) -> Result<Tree, StoreError> {
        match self {
            Self::Tree(tree) => Ok(tree),
            Self::Light(segments) => Ok(Tree::Segment(segment::unite(access, &segments)?)),
        }
    }
}
