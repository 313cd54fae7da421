//! A version of a trie, and the making of the next.

use crate::{
    Finder, Log, Node, Pages, Shape, StoreError,
    merge::{Change, Edit},
    page::Page,
    tree::Tree,
    waiting::Waiting,
};
use std::sync::{Arc, Mutex};

/// One version of a trie: a link to its top page, or nothing if it is empty.
#[derive(Clone, Debug, Default)]
pub struct Root(Option<Page>);

impl Root {
    /// Empty if the trie is.
    pub fn seal(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |link| link.root().seal())
    }

    pub fn node(&self) -> Option<Node<'_>> {
        self.0.as_ref().map(|link| link.root().into())
    }

    pub fn encode(&self) -> Vec<u8> {
        self.0.as_ref().map_or_else(Vec::new, |link| link.encode())
    }

    pub fn decode(shape: &Shape, bytes: &[u8]) -> Result<Self, StoreError> {
        Ok(Self(if bytes.is_empty() { None } else { Some(Page::decode(shape, bytes)?) }))
    }
}

/// A trie that is being changed. Changes wait until something scans it, which for most tries is never: they are then
/// all applied together at the end, in parallel. After an error, drop it.
pub struct Draft<'a> {
    shape: &'a Shape,
    pages: &'a Pages,
    tree: Option<Tree>,
    waiting: Waiting,
    log: Mutex<Log>,
    finder: Finder<'a>,
}

impl<'a> Draft<'a> {
    pub fn new(shape: &'a Shape, pages: &'a Pages, root: &Root) -> Self {
        let (tree, finder) = (root.0.clone().map(Tree::whole), Finder::new(shape, pages));
        Self { shape, pages, tree, finder, waiting: Waiting::default(), log: Mutex::default() }
    }

    /// Puts `row` under `key`, which must be its key in this trie, or deletes what is there.
    pub fn set(&mut self, key: Vec<u8>, row: Option<Arc<[u8]>>) {
        self.waiting.add((key, row));
    }

    pub fn get(&mut self, key: &[u8]) -> Result<Option<Arc<[u8]>>, StoreError> {
        if let Some(row) = self.waiting.get(key) {
            return Ok(row.clone());
        }
        self.finder.find(self.tree.as_ref().map(Node::from), key)
    }

    /// The longest path to a row, not counting changes that still wait. A writer can make it thousands of nodes.
    pub fn height(&self) -> u16 {
        self.tree.as_ref().map_or(0, |tree| tree.weight().height)
    }

    /// The top of the trie with every change so far. Its summaries are current, but new nodes have no hashes yet.
    pub fn node(&mut self) -> Result<Option<Node<'_>>, StoreError> {
        self.catch_up()?;
        Ok(self.tree.as_ref().map(Node::from))
    }

    /// The top of the trie without the changes that still wait.
    pub fn applied(&self) -> Option<Node<'_>> {
        self.tree.as_ref().map(Node::from)
    }

    pub fn seal(mut self) -> Result<(Root, Log), StoreError> {
        let changes = self.waiting.take();
        self.seal_with(changes)
    }

    /// No changes wait. The keys of these are sorted and distinct.
    pub(crate) fn seal_with(self, mut changes: Vec<Change>) -> Result<(Root, Log), StoreError> {
        let edit = Edit { shape: self.shape, pages: self.pages, log: &self.log, is_last: true };
        let mut tree = edit.merge(self.tree, &mut changes, 0)?;
        tree.iter_mut().try_for_each(|tree| edit.pack(tree))?;
        // The root keeps a link of its own, not a place in the page that the link happened to be in.
        let root =
            tree.as_ref().and_then(Tree::link).map(|link| Page::link_to(self.shape, link, link.body(), link.bit()));
        Ok((Root(root), self.log.into_inner().expect("no holder panics")))
    }

    fn catch_up(&mut self) -> Result<(), StoreError> {
        let mut changes = self.waiting.take();
        let edit = Edit { shape: self.shape, pages: self.pages, log: &self.log, is_last: false };
        self.tree = edit.merge(self.tree.take(), &mut changes, 0)?;
        Ok(())
    }
}
