//! The top of a trie, down to its segments. It is copied on write, and its cold [pages](page) are kept on disk.

mod build;
mod free;
mod page;
mod paths;

pub(crate) use build::build_interior;
pub(crate) use page::{InteriorPage, OpenPage, PagePlace, Pins};
pub use paths::Reach;
pub(crate) use paths::{PREFETCHED_TOGETHER, fetching_ahead, prefetch_paths};

use crate::{
    Shape, StoreError, bits,
    comb::Comb,
    prefetch,
    seals::{SealBatch, SealId, merge_summaries},
    segment::Segment,
    shape::LabelBytes,
    storage::Access,
    with_stack,
};
use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};
use triomphe::ThinArc;
use troth_model::{
    Hash, Malformed,
    seal::{self, HASH_BYTES},
};

const USUAL_NODE_BYTES: usize = 256;

/// One version of a trie. Cloning it is cheap.
#[derive(Clone, Default)]
pub struct Root(pub(crate) Option<Tree>);

#[derive(Clone)]
pub(crate) enum Tree {
    Branch(Branch),
    Segment(Segment),
    Comb(Arc<Comb>),
    /// It stands for a branch, and has the same label.
    Page(InteriorPage),
}

/// Its keys agree before its `prefix_bits`, and differ in that bit.
pub(crate) type Branch = InteriorNode<[Tree; 2]>;

/// A shared node, in one allocation with its seal and the prefix that its keys have in common.
pub(crate) struct InteriorNode<T>(ThinArc<Header<T>, u8>);

struct Header<T> {
    prefix_bits: u16,
    /// A new branch has zeros for its hash until [`Tree::hash_branches`] reaches it.
    is_hashed: bool,
    /// For a branch, how many entries a page would have if it began here. It stops at 255.
    entries: u8,
    seal_length: u32,
    marks: Marks,
    body: T,
}

/// What the journal notes on a node.
#[derive(Default)]
struct Marks {
    last_save: AtomicU32,
    saved_in: AtomicU32,
}

/// Tells the subtrees of one version apart, wherever each is kept. It is the first half of the hash.
pub(crate) type NodeId = u128;

/// What a branch and a segment both have.
#[derive(Clone, Copy)]
pub(crate) struct Label<'a> {
    pub seal: &'a [u8],
    /// The first `prefix_bits` bits of every key below, padded with zeros.
    pub prefix: &'a [u8],
    pub prefix_bits: usize,
    marks: &'a Marks,
}

impl Root {
    /// The root's hash and summary. It is empty if the trie is.
    pub fn seal(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |tree| tree.label().seal)
    }

    /// Every segment in memory, in key order. Here and in the journal, the stored part of a comb counts as one, and so
    /// does a page that is on the disk.
    pub(crate) fn segments<'r>(&'r self, pins: &'r Pins) -> impl Iterator<Item = &'r Segment> {
        self.nodes(pins).filter_map(|tree| pins.stored(tree))
    }

    /// The nodes in memory, in pre-order.
    pub(crate) fn nodes<'r>(&'r self, pins: &'r Pins) -> impl Iterator<Item = &'r Tree> {
        let mut ahead = Vec::from_iter(&self.0);
        std::iter::from_fn(move || {
            let tree = ahead.pop()?;
            ahead.extend(pins.resident_children(tree).iter().rev().inspect(|child| child.prefetch()));
            Some(tree)
        })
    }

    /// The only segment or comb that could hold `key`.
    pub(crate) fn descend<'r>(&'r self, access: Access, pins: &'r Pins, key: &[u8]) -> Descent<'r> {
        self.descend_past(access, pins, key, |_| ())
    }

    /// The same, and `pass` is given each branch and each comb on the way, from the top down. If the way ends at a comb,
    /// that is the last.
    #[inline]
    pub(crate) fn descend_past<'r>(
        &'r self,
        access: Access,
        pins: &'r Pins,
        key: &[u8],
        pass: impl FnMut(&'r Tree),
    ) -> Descent<'r> {
        self.descend_within(access, pins, key, usize::MAX, pass)
    }

    /// The same, but it gives up after so many steps.
    pub(crate) fn descend_within<'r>(
        &'r self,
        access: Access,
        pins: &'r Pins,
        key: &[u8],
        steps: usize,
        mut pass: impl FnMut(&'r Tree),
    ) -> Descent<'r> {
        let Some(mut tree) = self.0.as_ref() else { return Ok(None) };
        for _ in 0..steps {
            match tree {
                Tree::Branch(branch) => {
                    pass(tree);
                    tree = &branch[usize::from(bits::is_set(key, branch.prefix_bits()))];
                }
                Tree::Comb(comb) => {
                    pass(tree);
                    if !comb.hole.label().covers(key) {
                        return Ok(Some(tree));
                    }
                    tree = &comb.hole;
                }
                Tree::Page(page) => tree = pins.open(access, page)?.0,
                Tree::Segment(_) => return Ok(Some(tree)),
            }
        }
        Ok(None)
    }

    /// The nodes in memory that lie on the way to `prefix`, from the top down.
    pub(crate) fn resident_path<'r>(&'r self, pins: &'r Pins, prefix: &[u8]) -> impl Iterator<Item = &'r Tree> {
        std::iter::successors(self.0.as_ref(), move |&tree| match tree {
            Tree::Branch(branch) => Some(&branch[usize::from(bits::is_set(prefix, branch.prefix_bits()))]),
            _ => pins.resident_children(tree).first(),
        })
    }
}

/// A segment or a comb, and never a page.
type Descent<'r> = Result<Option<&'r Tree>, StoreError>;

impl Tree {
    /// Every key of `left` comes before every key of `right`, and they part within both prefixes.
    ///
    /// The branch has its summary but no hash. It must not be shared until [`Self::hash_branches`] has given it one.
    #[inline(always)]
    pub fn unhashed_branch(shape: &Shape, left: Self, right: Self) -> Result<Self, Malformed> {
        let [left_label, right_label] = [&left, &right].map(Self::label);
        let mut bytes = LabelBytes::from_buf_and_len([0; _], HASH_BYTES);
        merge_summaries(shape.layout(), seal::summary(left_label.seal), seal::summary(right_label.seal), &mut bytes)?;
        let seal_length = bytes.len();
        let prefix_bits = bits::fork(left_label.prefix, right_label.prefix);
        push_prefix(left_label.prefix, prefix_bits, &mut bytes);
        let entries = left.entries().saturating_add(right.entries());
        let header = Header { is_hashed: false, entries, ..Header::new([left, right], seal_length, prefix_bits) };
        Ok(Self::Branch(InteriorNode(ThinArc::from_header_and_slice(header, &bytes))))
    }

    /// Hashes all the new branches of this tree together.
    pub fn hash_branches(&mut self, shape: &Shape) {
        if self.is_hashed() {
            return;
        }
        const USUAL_BRANCHES: usize = 256;
        let mut batch = SealBatch::new(shape);
        let mut post_order = Vec::with_capacity(USUAL_BRANCHES);
        self.add_to_batch(&mut batch, &mut post_order);
        batch.hash();
        self.take_hashes(&batch, &mut post_order);
    }

    fn add_to_batch(&self, batch: &mut SealBatch, post_order: &mut Vec<SealId>) -> SealId {
        match self {
            Self::Branch(branch) if !branch.is_hashed() => {
                let [left, right] = with_stack(|| branch.each_ref().map(|child| child.add_to_batch(batch, post_order)));
                let id = batch.summarised_branch(left, right, seal::summary(branch.label().seal));
                post_order.push(id);
                id
            }
            Self::Page(page) if !page.is_hashed() => page.with_new_top(|top| top.add_to_batch(batch, post_order)),
            _ => batch.known(self.label().seal),
        }
    }

    /// Visits the same branches as [`Self::add_to_batch`], in the reverse order.
    fn take_hashes(&mut self, batch: &SealBatch, post_order: &mut Vec<SealId>) {
        match self {
            Self::Branch(branch) if !branch.is_hashed() => branch.set_hash(|children| {
                let id = post_order.pop().expect("the branch is in the batch");
                with_stack(|| children.iter_mut().rev().for_each(|child| child.take_hashes(batch, post_order)));
                seal::hash(batch.seal(id))
            }),
            Self::Page(page) if !page.is_hashed() => page.set_hash(|page| {
                page.with_new_top(|top| {
                    top.take_hashes(batch, post_order);
                    seal::hash(top.label().seal)
                })
            }),
            _ => {}
        }
    }

    fn is_hashed(&self) -> bool {
        match self {
            Self::Branch(branch) => branch.is_hashed(),
            Self::Page(page) => page.is_hashed(),
            Self::Segment(_) | Self::Comb(_) => true,
        }
    }

    /// How many segments, combs and pages this node adds to the page that it is in.
    #[inline]
    fn entries(&self) -> u8 {
        let mut tree = self;
        for combs in 0..=page::PAGE_ENTRIES_MAX {
            match tree {
                Self::Branch(branch) => return branch.0.header.header.entries.saturating_add(combs),
                Self::Comb(comb) => tree = &comb.hole,
                Self::Segment(_) | Self::Page(_) => return combs + 1,
            }
        }
        u8::MAX
    }

    #[inline]
    pub fn label(&self) -> Label<'_> {
        match self {
            Self::Branch(branch) => branch.label(),
            Self::Segment(segment) => segment.label(),
            Self::Comb(comb) => comb.label(),
            Self::Page(page) => page.label(),
        }
    }

    /// Starts to fetch the node into the processor's cache. Its length is not known until it has arrived.
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch::range(self.start(), USUAL_NODE_BYTES);
    }

    /// The same for only a branch's children and its hash.
    #[inline(always)]
    fn prefetch_head(&self) {
        const HEAD_BYTES: usize = 64;
        prefetch::range(self.start(), HEAD_BYTES);
    }

    /// The same for all that a search reads of the node: only the head of a branch, but the whole of a segment.
    #[inline(always)]
    pub fn prefetch_to_pass(&self) {
        if matches!(self, Self::Segment(_)) { self.prefetch() } else { self.prefetch_head() }
    }

    #[inline(always)]
    fn start(&self) -> *const u8 {
        match self {
            Self::Branch(branch) => branch.0.heap_ptr().cast(),
            Self::Segment(segment) => segment.0.heap_ptr().cast(),
            Self::Page(page) => page.0.heap_ptr().cast(),
            Self::Comb(comb) => Arc::as_ptr(comb).cast(),
        }
    }

    /// The children that are in the interior, in key order. It takes [`Pins`] to go below a page.
    #[inline]
    pub fn children(&self) -> &[Self] {
        match self {
            Self::Branch(branch) => &**branch,
            Self::Segment(_) | Self::Page(_) => &[],
            Self::Comb(comb) => std::slice::from_ref(&comb.hole),
        }
    }

    /// A segment, or the stored part of a comb.
    #[inline]
    pub fn stored(&self) -> Option<&Segment> {
        match self {
            Self::Branch(_) | Self::Page(_) => None,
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

    /// Whether both are the very same node, and not just equal.
    pub fn is(&self, other: &Self) -> bool {
        std::ptr::eq(self.label().marks, other.label().marks)
    }

    #[inline]
    pub fn id(&self) -> NodeId {
        self.label().id()
    }
}

impl<T> Header<T> {
    fn new(body: T, seal_length: usize, prefix_bits: usize) -> Self {
        let seal_length = seal_length as u32;
        Self {
            prefix_bits: prefix_bits as u16,
            is_hashed: true,
            entries: 0,
            seal_length,
            marks: Marks::default(),
            body,
        }
    }
}

/// Appends the first `bits` bits of `key`, padded with zeros to a whole byte.
#[inline]
fn push_prefix(key: &[u8], bits: usize, out: &mut LabelBytes) {
    out.extend_from_slice(&key[..bits / 8]);
    if !bits.is_multiple_of(8) {
        out.push(key[bits / 8] & !(0xff >> (bits % 8)));
    }
}

impl<T> InteriorNode<T> {
    /// `key` is any key below the node, or at least its first `prefix_bits` bits.
    pub fn new(body: T, seal: &[u8], key: &[u8], prefix_bits: usize) -> Self {
        let mut bytes = LabelBytes::from_slice(seal);
        push_prefix(key, prefix_bits, &mut bytes);
        Self(ThinArc::from_header_and_slice(Header::new(body, seal.len(), prefix_bits), &bytes))
    }

    #[inline(always)]
    pub fn prefix_bits(&self) -> usize {
        self.0.header.header.prefix_bits.into()
    }

    fn is_hashed(&self) -> bool {
        self.0.header.header.is_hashed
    }

    #[inline]
    fn set_hash(&mut self, hash_of: impl FnOnce(&mut T) -> Hash) {
        self.0.with_arc_mut(|node| {
            let node = triomphe::Arc::get_mut(node).expect("a branch is hashed before it is shared");
            let hash = hash_of(&mut node.header_mut().body);
            node.header_mut().is_hashed = true;
            node.slice_mut()[..HASH_BYTES].copy_from_slice(&hash.0);
        });
    }

    #[inline]
    pub fn label(&self) -> Label<'_> {
        let header = &self.0.header.header;
        let (seal, prefix) = self.0.slice.split_at(header.seal_length as usize);
        Label { seal, prefix, prefix_bits: header.prefix_bits.into(), marks: &header.marks }
    }

    /// See [`Tree::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch::range(self.0.heap_ptr().cast(), USUAL_NODE_BYTES);
    }

    /// Tells nodes apart for as long as they are alive.
    pub fn address(&self) -> usize {
        self.0.heap_ptr().addr()
    }
}

impl<T> Clone for InteriorNode<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for InteriorNode<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0.header.header.body
    }
}

impl<'a> Label<'a> {
    #[inline]
    pub fn id(self) -> NodeId {
        NodeId::from_le_bytes(*self.seal.first_chunk().expect("a seal starts with a hash"))
    }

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
        self.marks.last_save.load(Relaxed)
    }

    pub fn set_mark(self, mark: u32) {
        self.marks.last_save.store(mark, Relaxed);
    }

    /// The number of the save that first had this node. It is 0 for a node that a start has read.
    pub fn saved_in(self) -> u32 {
        self.marks.saved_in.load(Relaxed)
    }

    pub fn set_saved_in(self, save: u32) {
        self.marks.saved_in.store(save, Relaxed);
    }
}
