//! A run of branches with tiny segments beside them, stored on disk as one unit.
//!
//! Every node of the interior takes about 500 bytes of memory, however few rows it holds. A writer chooses keys, and can
//! give each row a branch and a segment of its own: 1, 2, 4, 8 and so on make a comb. So the interior keeps only the top of
//! such a run, and the large subtree at its bottom.
//!
//! ```text
//!        ●  link 3        ┐
//!       ╱ ╲               │
//!   side   ●  link 2      │  the comb: one node in memory,
//!         ╱ ╲             │  and two images on disk
//! link 1 ●   side         │
//!       ╱ ╲               │
//!   side   ●  link 0      │
//!         ╱ ╲             │
//!     side   hole         ┘  the hole stays in the interior
//! ```
//!
//! A *link* is a branch with a segment (its *side*) as one child, and a heavier subtree as the other. Going up from the
//! bottom, [`LINKS_MIN`] links in a row become a comb if their sides weigh less than [`COMB_WEIGHT`] together. The comb
//! then takes in the links above it for as long as that stays so. Whatever the keys, the interior is left with at most one
//! segment or comb for every 51 units of weight.
//!
//! Combs change no hash. But they follow from the rows alone, so execution can charge for opening one.
//!
//! The sides' seals (the *spine*) and their rows are separate images. A reader or a writer on its way to the hole needs
//! only the spine, so one writer's rows do not slow the paths that pass them.

mod kept;
mod links;
mod pack;

pub use kept::KeptCombs;
pub use links::{Links, OpenComb};
pub use pack::Unpacked;

use crate::{
    interior::{Label, Tree},
    rule::SEGMENT_WEIGHT,
    segment::{Image, Segment, SegmentBody},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// Ordinary keys often make shorter runs, whose segments are better off with tails in memory.
pub const LINKS_MIN: usize = 5;
/// A change to any side copies the rows of them all.
pub const COMB_WEIGHT: u32 = SEGMENT_WEIGHT / 2;

pub struct Comb {
    /// The journal treats this as it does any segment. It has the label of the top link and the weight of the sides, and
    /// its image holds their rows. No two combs share this node, since its mark stands for the hole too.
    pub stored: Segment,
    /// A branch or another comb.
    pub hole: Tree,
}

/// The labels of a comb's sides.
pub struct Spine {
    pub image: Arc<Image>,
    pub facts: SpineFacts,
}

/// What execution must know of a spine without reading it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SpineFacts {
    pub links: u16,
    /// The length of the seals of the links and their sides, in all.
    pub seal_bytes: u32,
    /// The weight of the heaviest side.
    pub side_weight_max: u16,
}

impl Comb {
    #[inline]
    pub fn label(&self) -> Label<'_> {
        self.stored.label()
    }

    pub fn spine(&self) -> &Spine {
        self.stored.spine.as_ref().expect("a comb has a spine")
    }

    /// Whether a row with this key could be in one of the sides.
    pub fn could_hold(&self, key: &[u8]) -> bool {
        self.label().covers(key) && !self.hole.label().covers(key)
    }

    /// The same comb above another node that has the same seal as its hole.
    pub fn with_hole(&self, hole: Tree) -> Tree {
        let label = self.label();
        let mut body = SegmentBody::new(self.stored.weight, self.stored.base, self.stored.contents());
        body.spine.clone_from(&self.stored.spine);
        let stored = Segment::new(body, label.seal, label.prefix, label.prefix_bits);
        Tree::Comb(Arc::new(Self { stored, hole }))
    }
}
