//! Merging a draft's first changes on other threads, while later ones are still being made.
//!
//! A trie's shape depends only on its rows, so merging in parts gives the same root as merging at once. The draft goes on
//! pricing and looking up as if nothing had been merged, and takes the result up only when it finishes. So no charge
//! depends on whether this was done. The nodes that two parts share are made twice, which takes more CPU and less time.

use crate::{Root, StoreError, WantedReads, merge::merge, storage::Access, waiting::Waiting};

/// Some of a draft's waiting changes, with the version that holds all before them.
#[must_use]
pub struct EarlyMerge<'a> {
    pub(crate) access: Access<'a>,
    pub(crate) before: MergedEarly,
    pub(crate) changes: Waiting,
    pub(crate) reads: WantedReads<'a>,
}

/// A version of a trie with so many of a draft's waiting changes.
#[derive(Clone)]
pub struct MergedEarly {
    pub(crate) root: Root,
    pub(crate) changes: usize,
}

impl EarlyMerge<'_> {
    pub fn run(mut self) -> Result<MergedEarly, StoreError> {
        self.reads.start();
        let changes = self.before.changes + self.changes.len();
        let net = self.changes.take();
        let root = if net.is_empty() {
            self.before.root
        } else {
            Root(merge(self.access, self.before.root.0.as_ref(), &net)?)
        };
        Ok(MergedEarly { root, changes })
    }
}
