//! Finding rows by their keys.

use crate::{
    Node, Pages, Shape, StoreError, bits,
    page::{At, Kind, Page},
    tree::{New, Parts},
    walk::Place,
};
use std::sync::Arc;
use troth_model::seal;

/// It keeps the pages on the way to the last key, since the next mostly goes the same way. The cache would give them
/// too, but every thread that asks it for one page writes to the same lock and the same count of holders.
pub struct Finder<'a> {
    shape: &'a Shape,
    pages: &'a Pages,
    /// From the top down.
    trail: Vec<Page>,
}

impl<'a> Finder<'a> {
    pub fn new(shape: &'a Shape, pages: &'a Pages) -> Self {
        Self { shape, pages, trail: Vec::new() }
    }

    /// The row with this key.
    pub fn find(&mut self, top: Option<Node>, key: &[u8]) -> Result<Option<Arc<[u8]>>, StoreError> {
        let Some(mut node) = top else { return Ok(None) };
        let stored = loop {
            match node.0 {
                Place::Stored(node) => break node,
                Place::New(New { parts: Parts::Row { key: own, row }, .. }) => {
                    return Ok((own == key).then(|| row.clone()));
                }
                Place::New(New { parts: Parts::Branch { bit, left, right }, .. }) => {
                    node = if bits::is_set(key, *bit) { right } else { left }.into();
                }
            }
        };
        let depth = self.descend(stored, key)?;
        let end = end_of_path(self.top_at(depth, stored), key);
        Ok((end.kind() == Kind::Row && self.shape.key_of(end.body())? == key).then(|| end.body().into()))
    }

    /// Only brings the pages on the way to `key` into the cache. The trie is sealed.
    pub fn reach(&mut self, top: Option<Node>, key: &[u8]) -> Result<(), StoreError> {
        top.map_or(Ok(()), |top| self.descend(top.stored(), key).map(drop))
    }

    /// Returns how many pages of the trail lie on the way to `key`.
    fn descend(&mut self, top: At, key: &[u8]) -> Result<usize, StoreError> {
        let mut depth = 0;
        loop {
            let link = end_of_path(self.top_at(depth, top), key);
            if link.kind() != Kind::Link || bits::fork(link.body(), key) < link.bit() {
                return Ok(depth);
            }
            let is_last = link.weight().level() == 0;
            if self.trail.get(depth).is_none_or(|page| seal::hash(page.root().seal()) != seal::hash(link.seal())) {
                let page = self.pages.follow(self.shape, link)?;
                self.trail.truncate(depth);
                self.trail.push(page);
            }
            depth += 1;
            if is_last {
                return Ok(depth);
            }
        }
    }

    fn top_at<'n>(&'n self, depth: usize, top: At<'n>) -> At<'n> {
        self.trail[..depth].last().map_or(top, Page::root)
    }
}

/// The row or link of the same page that `key` leads to.
fn end_of_path<'a>(mut node: At<'a>, key: &[u8]) -> At<'a> {
    while node.kind() == Kind::Branch {
        let (left, right) = node.children();
        node = if bits::is_set(key, node.bit()) { right } else { left };
    }
    node
}
