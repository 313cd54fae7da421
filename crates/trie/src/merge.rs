//! Applying sorted changes to a tree. The two sides of a branch go side by side, and so do the page reads they need.

use crate::{
    Pages, Shape, StoreError, bits,
    log::Log,
    page::At,
    tree::{Tree, with_stack},
};
use std::sync::{Arc, Mutex};
use troth_model::seal;

/// A key, with its new row or `None` to delete it.
pub type Change = (Vec<u8>, Option<Arc<[u8]>>);

/// Fewer changes than this are not worth another thread's attention.
const CHANGES_SHARED_MIN: usize = 8;

/// One trie while it is being changed.
pub struct Edit<'a> {
    pub shape: &'a Shape,
    pub pages: &'a Pages,
    pub log: &'a Mutex<Log>,
    /// No changes follow these. So each page is packed as soon as it is merged, while the processor's cache holds it.
    pub is_last: bool,
}

impl Edit<'_> {
    /// The keys of `changes` are sorted and distinct. They agree with all of `tree`'s in the first `agreed` bits.
    pub fn merge(&self, tree: Option<Tree>, changes: &mut [Change], agreed: usize) -> Result<Option<Tree>, StoreError> {
        let (Some((first, _)), Some((last, _))) = (changes.first(), changes.last()) else { return Ok(tree) };
        let Some(tree) = tree else {
            return match changes {
                [(key, row)] => Ok(row.take().map(|row| Tree::row(std::mem::take(key), row))),
                _ => self.split(bits::fork(&changes[0].0, &changes[changes.len() - 1].0), None, None, changes),
            };
        };

        // A change that strays from the bits the tree's keys share needs a new branch above the tree.
        let shared = tree.shared_bits().unwrap_or(usize::MAX);
        if agreed < shared {
            let sample = tree.sample_key(self.shape)?;
            let fork = bits::fork(&sample, first).min(bits::fork(&sample, last));
            if fork < shared {
                let (left, right) = if bits::is_set(&sample, fork) { (None, Some(tree)) } else { (Some(tree), None) };
                return self.split(fork, left, right, changes);
            }
        }
        let tree = if let Some(link) = tree.link() { self.unlink(link)? } else { tree };
        match tree.into_children() {
            Some((left, right)) => self.split(shared, Some(left), Some(right), changes),
            // It is a row with this very key, so the change takes its place.
            None => self.merge(None, changes, agreed),
        }
    }

    fn split(
        &self,
        bit: usize,
        left: Option<Tree>,
        right: Option<Tree>,
        changes: &mut [Change],
    ) -> Result<Option<Tree>, StoreError> {
        let (for_left, for_right) = changes.split_at_mut(changes.partition_point(|(key, _)| !bits::is_set(key, bit)));
        let is_worth_sharing = for_left.len().min(for_right.len()) >= CHANGES_SHARED_MIN / 2;
        let left = || with_stack(|| self.merge(left, for_left, bit + 1));
        let right = || with_stack(|| self.merge(right, for_right, bit + 1));
        let (left, right) = if is_worth_sharing { rayon::join(left, right) } else { (left(), right()) };
        let mut tree = Tree::join(bit, left?, right?);
        tree.iter_mut().filter(|_| self.is_last).try_for_each(|tree| self.settle(tree))?;
        Ok(tree)
    }

    /// The page that `link` names. It is then gone from the store, unless it is written again.
    pub fn unlink(&self, link: At) -> Result<Tree, StoreError> {
        let (page, address) = (self.pages.follow(self.shape, link)?, link.address(self.shape.id));
        // Nearly all of it will be copied.
        page.root().prefetch();
        self.log.lock().expect("no holder panics").opened.push((address, (self.shape.id, seal::hash(link.seal()))));
        Ok(Tree::whole(page))
    }
}
