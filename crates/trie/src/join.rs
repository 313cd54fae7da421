//! Putting two subtrees under one parent. Every new version is built this way from the bottom up, so this alone decides
//! which segments unite and which links form a comb.

use crate::{
    StoreError,
    comb::Unpacked,
    interior::Tree,
    rule::SEGMENT_WEIGHT,
    segment::{self, Segment},
    storage::Access,
};

/// A subtree whose parent is not yet known. The parent may add to it, so its work is put off until the parent does not.
pub enum Subtree {
    Tree(Tree),
    /// Neighbouring segments that have become light enough to be one.
    Light(Vec<Segment>),
    Comb(Box<Unpacked>),
}

/// Every key of `left` comes before every key of `right`.
pub fn join(access: Access, left: Subtree, right: Subtree) -> Result<Subtree, StoreError> {
    let (side, below, is_side_on_right) = match (left.segments(), right.segments()) {
        (Some(left), Some(right))
            if left.iter().chain(right).map(|segment| segment.weight).sum::<u32>() < SEGMENT_WEIGHT =>
        {
            return Ok(Subtree::Light([left, right].concat()));
        }
        (Some(_), None) => (left, right, false),
        (None, Some(_)) => (right, left, true),
        _ => return branch(access, left.into_tree(access)?, right.into_tree(access)?),
    };

    let side = side.into_tree(access)?;
    let Tree::Segment(segment) = &side else { unreachable!("light segments unite into a segment") };
    let below = match below {
        Subtree::Comb(mut comb) => {
            if comb.try_extend(segment) {
                return Ok(Subtree::Comb(comb));
            }
            comb.pack(access)?
        }
        below => below.into_tree(access)?,
    };
    match Unpacked::above(access, &below, segment)? {
        Some(comb) => Ok(Subtree::Comb(Box::new(comb))),
        None if is_side_on_right => branch(access, below, side),
        None => branch(access, side, below),
    }
}

fn branch(access: Access, left: Tree, right: Tree) -> Result<Subtree, StoreError> {
    Ok(Subtree::Tree(Tree::unhashed_branch(access.shape, left, right)?.paged_if_full(access)))
}

impl Subtree {
    /// `None` for a branch, a page or a comb, which is always too heavy to be a segment.
    fn segments(&self) -> Option<&[Segment]> {
        match self {
            Self::Tree(Tree::Segment(segment)) => Some(std::slice::from_ref(segment)),
            Self::Light(segments) => Some(segments),
            Self::Tree(_) | Self::Comb(_) => None,
        }
    }

    #[inline]
    pub fn into_tree(self, access: Access) -> Result<Tree, StoreError> {
        match self {
            Self::Tree(tree) => Ok(tree),
            Self::Light(segments) => Ok(Tree::Segment(segment::unite(access, &segments)?)),
            Self::Comb(comb) => comb.pack(access),
        }
    }
}
