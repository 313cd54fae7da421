//! The top of a trie, down to its segments. It stays in memory and is copied on write.

use crate::{Shape, bits, comb::Comb, segment::Segment, shape::Children};
use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};
use triomphe::ThinArc;
use troth_model::Malformed;

/// One version of a trie. Cloning it is cheap.
#[derive(Clone, Default)]
pub struct Root(pub(crate) Option<Tree>);

#[derive(Clone)]
pub(crate) enum Tree {
    Branch(Branch),
    Segment(Segment),
    Comb(Arc<Comb>),
}

/// Its keys agree before its `prefix_bits`, and differ in that bit.
pub(crate) type Branch = CrownNode<[Tree; 2]>;

/// A shared node, in one allocation with its seal and the prefix that its keys have in common.
pub(crate) struct CrownNode<T>(ThinArc<Header<T>, u8>);

struct Header<T> {
    prefix_bits: u16,
    seal_length: u32,
    last_save: AtomicU32,
    body: T,
}

/// What a branch and a segment both have.
#[derive(Clone, Copy)]
pub(crate) struct Label<'a> {
    pub seal: &'a [u8],
    /// The first `prefix_bits` bits of every key below, padded with zeros.
    pub prefix: &'a [u8],
    pub prefix_bits: usize,
    last_save: &'a AtomicU32,
}

impl Root {
    /// The root's hash and summary. It is empty if the trie is.
    pub fn seal(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |tree| tree.label().seal)
    }

    /// Every segment, in key order. Here and in the journal, the stored part of a comb counts as one.
    pub(crate) fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments_where(|_| true)
    }

    pub(crate) fn segments_where(&self, enter: impl FnMut(Label) -> bool) -> impl Iterator<Item = &Segment> {
        self.nodes_where(enter).filter_map(Tree::stored)
    }

    /// The nodes in pre-order, leaving out those for which `enter` is false and everything below them.
    pub(crate) fn nodes_where(&self, mut enter: impl FnMut(Label) -> bool) -> impl Iterator<Item = &Tree> {
        let mut ahead = Vec::from_iter(&self.0);
        std::iter::from_fn(move || {
            let tree = std::iter::from_fn(|| ahead.pop()).find(|tree| enter(tree.label()))?;
            ahead.extend(tree.children().iter().rev());
            Some(tree)
        })
    }

    /// The only segment or comb that could hold `key`.
    pub(crate) fn descend(&self, key: &[u8]) -> Option<&Tree> {
        self.descend_past(key, |_| ())
    }

    /// The same, and `pass` is given each branch and each comb on the way, from the top down. If the way ends at a comb,
    /// that is the last.
    #[inline]
    pub(crate) fn descend_past<'r>(&'r self, key: &[u8], pass: impl FnMut(&'r Tree)) -> Option<&'r Tree> {
        self.descend_within(key, usize::MAX, pass)
    }

    /// The same, but it gives up after so many steps.
    pub(crate) fn descend_within<'r>(
        &'r self,
        key: &[u8],
        steps: usize,
        mut pass: impl FnMut(&'r Tree),
    ) -> Option<&'r Tree> {
        let mut tree = self.0.as_ref()?;
        for _ in 0..steps {
            match tree {
                Tree::Branch(branch) => {
                    pass(tree);
                    tree = &branch[usize::from(bits::is_set(key, branch.label().prefix_bits))];
                }
                Tree::Comb(comb) => {
                    pass(tree);
                    if !comb.hole.label().covers(key) {
                        return Some(tree);
                    }
                    tree = &comb.hole;
                }
                Tree::Segment(_) => return Some(tree),
            }
        }
        None
    }

    /// The segment whose journal record has this number, if it lies on the way to `prefix`.
    pub(crate) fn find_record(&self, prefix: &[u8], record: u64) -> Option<&Segment> {
        let mut tree = self.0.as_ref()?;
        loop {
            match tree {
                Tree::Branch(branch) => tree = &branch[usize::from(bits::is_set(prefix, branch.label().prefix_bits))],
                _ if tree.stored()?.record.load(Relaxed) == record => return tree.stored(),
                _ => tree = tree.children().first()?,
            }
        }
    }
}

impl Tree {
    /// Every key of `left` comes before every key of `right`, and they part within both prefixes.
    pub fn branch(shape: &Shape, left: Self, right: Self) -> Result<Self, Malformed> {
        let mut bytes = Vec::with_capacity(192);
        shape.seal_branch(&Children::new(left.label().seal, right.label().seal), &mut bytes)?;
        let seal_length = bytes.len();
        let prefix_bits = bits::fork(left.label().prefix, right.label().prefix);
        bits::push_prefix(left.label().prefix, prefix_bits, &mut bytes);
        Ok(Self::Branch(CrownNode::from_bytes([left, right], &bytes, seal_length, prefix_bits)))
    }

    #[inline]
    pub fn label(&self) -> Label<'_> {
        match self {
            Self::Branch(branch) => branch.label(),
            Self::Segment(segment) => segment.label(),
            Self::Comb(comb) => comb.label(),
        }
    }

    /// The children that are in the crown, in key order.
    #[inline]
    pub fn children(&self) -> &[Self] {
        match self {
            Self::Branch(branch) => &**branch,
            Self::Segment(_) => &[],
            Self::Comb(comb) => std::slice::from_ref(&comb.hole),
        }
    }

    /// The part of this node that has a record in the journal. A branch has none.
    #[inline]
    pub fn stored(&self) -> Option<&Segment> {
        match self {
            Self::Branch(_) => None,
            Self::Segment(segment) => Some(segment),
            Self::Comb(comb) => Some(&comb.stored),
        }
    }

    /// If this is a branch with a segment as exactly one of its children, that segment and the other child.
    pub fn as_link(&self) -> Option<(&Segment, &Self)> {
        match self.children() {
            [Self::Segment(_), Self::Segment(_)] => None,
            [Self::Segment(side), below] | [below, Self::Segment(side)] => Some((side, below)),
            _ => None,
        }
    }

    /// Tells nodes apart for as long as they are alive.
    #[inline]
    pub fn address(&self) -> usize {
        match self {
            Self::Branch(branch) => branch.address(),
            Self::Segment(segment) => segment.address(),
            Self::Comb(comb) => comb.stored.address(),
        }
    }
}

impl<T> CrownNode<T> {
    /// `key` is any key below the node, or at least its first `prefix_bits` bits.
    pub fn new(body: T, mut seal: Vec<u8>, key: &[u8], prefix_bits: usize) -> Self {
        let seal_length = seal.len();
        bits::push_prefix(key, prefix_bits, &mut seal);
        Self::from_bytes(body, &seal, seal_length, prefix_bits)
    }

    fn from_bytes(body: T, seal_and_prefix: &[u8], seal_length: usize, prefix_bits: usize) -> Self {
        let header =
            Header { prefix_bits: prefix_bits as u16, seal_length: seal_length as u32, last_save: 0.into(), body };
        Self(ThinArc::from_header_and_slice(header, seal_and_prefix))
    }

    #[inline]
    pub fn label(&self) -> Label<'_> {
        let header = &self.0.header.header;
        let (seal, prefix) = self.0.slice.split_at(header.seal_length as usize);
        Label { seal, prefix, prefix_bits: header.prefix_bits.into(), last_save: &header.last_save }
    }

    /// Tells nodes apart for as long as they are alive.
    pub fn address(&self) -> usize {
        self.0.heap_ptr().addr()
    }
}

impl<T> Clone for CrownNode<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for CrownNode<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0.header.header.body
    }
}

impl<'a> Label<'a> {
    /// How many bits of the prefix `key` agrees with.
    pub fn agreement(self, key: &[u8]) -> usize {
        bits::fork(self.prefix, key).min(self.prefix_bits)
    }

    pub fn covers(self, key: &[u8]) -> bool {
        self.agreement(key) == self.prefix_bits
    }

    /// Sorting the nodes of a trie by this puts them in pre-order.
    pub fn position(self) -> (&'a [u8], usize) {
        (self.prefix, self.prefix_bits)
    }

    /// The number that the journal last marked this node with, or 0 if the node has never been saved.
    pub fn mark(self) -> u32 {
        self.last_save.load(Relaxed)
    }

    pub fn set_mark(self, mark: u32) {
        self.last_save.store(mark, Relaxed);
    }
}
