//! Reading a trie, a node at a time, without seeing where its pages end.

use crate::{
    Pages, Shape, StoreError,
    bare::Bare,
    page::{At, Kind, Page},
    pages::Kept,
    tree::{New, Parts, Tree},
};
use smallvec::SmallVec;
use std::cell::OnceCell;
use troth_model::{proof, seal};
use typed_arena::Arena;

/// Keeps alive the pages that one reader has touched, so that nodes can be plain references.
pub struct Walk<'a> {
    shape: &'a Shape,
    pages: &'a Pages,
    sealed: Arena<Page>,
    bare: OnceCell<Arena<Bare>>,
}

#[derive(Clone, Copy)]
pub struct Node<'a>(pub(crate) Place<'a>);

#[derive(Clone, Copy)]
pub(crate) enum Place<'a> {
    Stored(At<'a>),
    New(&'a New),
}

pub enum Opened<'a> {
    Row(&'a [u8]),
    Branch { bit: usize, left: Node<'a>, right: Node<'a> },
}

impl<'a> Walk<'a> {
    pub fn new(shape: &'a Shape, pages: &'a Pages) -> Self {
        Self { shape, pages, sealed: Arena::with_capacity(32), bare: OnceCell::new() }
    }

    pub fn shape(&self) -> &'a Shape {
        self.shape
    }

    /// Known without reading the node's page.
    #[inline]
    pub fn summary<'n>(&self, node: Node<'n>) -> &'n [u8] {
        match node.0 {
            Place::Stored(node) => seal::summary(node.seal()),
            Place::New(new) => new.summary(self.shape),
        }
    }

    #[inline(always)]
    pub fn open<'n>(&'n self, node: Node<'n>) -> Result<Opened<'n>, StoreError> {
        let node = match node.0 {
            Place::Stored(link) if link.kind() == Kind::Link => self.follow(link)?,
            Place::Stored(node) => node,
            Place::New(New { parts: Parts::Row { row, .. }, .. }) => return Ok(Opened::Row(row)),
            Place::New(New { parts: Parts::Branch { bit, left, right }, .. }) => {
                return Ok(Opened::Branch { bit: *bit, left: left.into(), right: right.into() });
            }
        };
        if node.kind() == Kind::Row {
            return Ok(Opened::Row(node.body()));
        }
        let (left, right) = node.children();
        Ok(Opened::Branch { bit: node.bit(), left: left.into(), right: right.into() })
    }

    /// Visits a sealed subtree in pre-order: each node's [`proof::weight`], with its row if it is a leaf.
    #[inline]
    pub fn visit_all<'n, E: From<StoreError>>(
        &'n self,
        top: Node<'n>,
        mut visit: impl FnMut(usize, Option<&'n [u8]>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut node, mut ahead) = (top.stored(), SmallVec::<[At; 32]>::new());
        loop {
            match node.kind() {
                Kind::Branch => {
                    visit(proof::weight(node.seal()), None)?;
                    let (left, right) = node.children();
                    ahead.push(right);
                    node = left;
                    continue;
                }
                Kind::Row => visit(proof::weight(node.seal()), Some(node.body()))?,
                Kind::Link if node.weight().level() > 0 || !proof::is_always_light(self.shape.layout()) => {
                    node = self.follow(node)?;
                    continue;
                }
                Kind::Link => match self.pages.follow_for_rows(self.shape, node)? {
                    Kept::Sealed(page) => {
                        node = self.sealed.alloc(page).root();
                        node.prefetch();
                        continue;
                    }
                    Kept::Bare(page) => {
                        for &(branches, row) in &self
                            .bare
                            .get_or_init(|| Arena::with_capacity(16))
                            .alloc(page)
                            .rows()
                            .map_err(StoreError::from)?
                        {
                            (0..branches).try_for_each(|_| visit(1, None))?;
                            visit(1, Some(row))?;
                        }
                    }
                },
            }
            let Some(next) = ahead.pop() else { return Ok(()) };
            node = next;
        }
    }

    fn follow(&self, link: At) -> Result<At<'_>, StoreError> {
        let root = self.sealed.alloc(self.pages.follow(self.shape, link)?).root();
        // Higher pages are more often in the processor's cache, and less of each is read.
        if link.weight().level() == 0 {
            root.prefetch();
        }
        Ok(root)
    }
}

impl<'a> Node<'a> {
    /// The longest path from here to a row. It is known without reading the node's page.
    pub fn height(self) -> u16 {
        match self.0 {
            Place::Stored(node) => node.weight().height,
            Place::New(new) => new.weight.height,
        }
    }

    /// # Panics
    /// If the node is new in a draft. Proofs are made from sealed tries only.
    #[inline]
    pub fn seal(self) -> &'a [u8] {
        self.stored().seal()
    }

    #[inline]
    pub(crate) fn stored(self) -> At<'a> {
        let Place::Stored(node) = self.0 else { panic!("a draft's new nodes have no hashes yet") };
        node
    }
}

impl<'a> From<At<'a>> for Node<'a> {
    #[inline]
    fn from(node: At<'a>) -> Self {
        Self(Place::Stored(node))
    }
}

impl<'a> From<&'a Tree> for Node<'a> {
    fn from(tree: &'a Tree) -> Self {
        match tree {
            Tree::Stored(held) => held.node().into(),
            Tree::New(new) => Self(Place::New(new)),
        }
    }
}
