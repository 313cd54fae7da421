//! The top of a trie, down to its segments. It stays in memory and is copied on write.

use crate::{Shape, bits, segment::Segment, shape::Children};
use std::{
    ops::Deref,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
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

    /// Every segment, in key order.
    pub(crate) fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments_where(|_| true)
    }

    /// The segments in key order, leaving out the nodes for which `enter` is false and everything below them.
    pub(crate) fn segments_where(&self, mut enter: impl FnMut(Label) -> bool) -> impl Iterator<Item = &Segment> {
        let mut ahead = Vec::from_iter(&self.0);
        std::iter::from_fn(move || {
            loop {
                match ahead.pop()? {
                    tree if !enter(tree.label()) => {}
                    Tree::Branch(branch) => ahead.extend(branch.iter().rev()),
                    Tree::Segment(segment) => return Some(segment),
                }
            }
        })
    }

    /// The only segment that could hold `key`.
    pub(crate) fn descend(&self, key: &[u8]) -> Option<&Segment> {
        self.descend_past(key, |_| ())
    }

    /// The same, and `pass` is given each branch on the way, from the top down.
    pub(crate) fn descend_past<'r>(&'r self, key: &[u8], mut pass: impl FnMut(&'r Branch)) -> Option<&'r Segment> {
        let mut tree = self.0.as_ref()?;
        loop {
            match tree {
                Tree::Branch(branch) => {
                    pass(branch);
                    tree = &branch[usize::from(bits::is_set(key, branch.label().prefix_bits))];
                }
                Tree::Segment(segment) => return Some(segment),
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

impl Label<'_> {
    /// How many bits of the prefix `key` agrees with.
    pub fn agreement(self, key: &[u8]) -> usize {
        bits::fork(self.prefix, key).min(self.prefix_bits)
    }

    pub fn covers(self, key: &[u8]) -> bool {
        self.agreement(key) == self.prefix_bits
    }

    /// The number that the journal last marked this node with, or 0 if the node has never been saved.
    pub fn mark(self) -> u32 {
        self.last_save.load(Relaxed)
    }

    pub fn set_mark(self, mark: u32) {
        self.last_save.store(mark, Relaxed);
    }
}
