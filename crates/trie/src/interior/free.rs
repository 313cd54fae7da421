//! Freeing the nodes that only an old version of a trie still has.
//!
//! Dropping a root goes depth first, and waits for memory at every node that it frees and at each one's shared sibling.
//! This takes the nodes from a queue, and fetches what each will touch while it waits there.

use super::{PREFETCHED_TOGETHER, PagePlace, Root, Tree};
use std::collections::VecDeque;
use triomphe::ThinArc;

impl Root {
    /// Does what dropping it does, and is quicker if that frees many nodes.
    pub fn free(self) {
        let (mut ahead, mut fetched) = (Vec::from_iter(self.0.filter(|top| top.owners() == 1)), VecDeque::new());
        loop {
            while fetched.len() < PREFETCHED_TOGETHER
                && let Some(tree) = ahead.pop()
            {
                tree.prefetch_owned();
                fetched.push_back(tree);
            }
            let Some(tree) = fetched.pop_front() else { return };
            // A clone keeps a child alive until its own turn.
            match &tree {
                Tree::Page(page) => {
                    // The page and this copy hold it.
                    if let PagePlace::Memory(top) = page.place()
                        && top.owners() == 2
                    {
                        ahead.push(top);
                    }
                }
                _ => ahead.extend(tree.children().iter().filter(|child| child.owners() == 1).cloned()),
            }
        }
    }
}

impl Tree {
    /// Starts to fetch the counts of all that this node holds.
    #[inline]
    fn prefetch_owned(&self) {
        match self {
            Self::Segment(segment) => segment.prefetch_counts(),
            Self::Page(page) => page.prefetch_top(),
            _ => self.children().iter().for_each(Self::prefetch_to_pass),
        }
    }

    /// Another thread may change the answer at once, which then costs only time.
    #[inline]
    fn owners(&self) -> usize {
        match self {
            Self::Branch(branch) => ThinArc::strong_count(&branch.0),
            Self::Segment(segment) => ThinArc::strong_count(&segment.0),
            Self::Page(page) => ThinArc::strong_count(&page.0),
            Self::Comb(comb) => std::sync::Arc::strong_count(comb),
        }
    }
}
