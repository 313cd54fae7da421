//! Working out the seals of many nodes together.
//!
//! Sixteen hashes side by side take little longer than two in turn. So a [`SealBatch`] works out each node's summary as
//! the node is added, but puts its hash off. It then hashes all the rows, then all the branches just above them, and so on.

mod lanes;
mod summaries;

use crate::Shape;
use lanes::{INPUT_BYTES_MAX, LANES, Lanes};
use std::{cell::RefCell, ops::Range};
use summaries::Summariser;
use troth_model::{
    Domain, Malformed, digest,
    seal::{self, HASH_BYTES},
};

const USUAL_NODE_BYTES: usize = 96;

thread_local! {
    /// The lanes take 17 KB, which would take longer to clear than a small batch takes to hash.
    static SHARED_LANES: RefCell<Box<Lanes>> = RefCell::new(Box::new(Lanes::new()));
}

/// The nodes of any number of subtrees of one trie. The more it is given before [`Self::hash`], the less each costs.
pub struct SealBatch<'a> {
    /// The seals, and the rows of the leaves.
    bytes: Vec<u8>,
    /// The nodes that have no hash yet. Each branch comes after its children.
    leaves: Vec<Unhashed>,
    branches: Vec<Unhashed>,
    summariser: Summariser<'a>,
}

/// Names a seal in the batch that made it.
#[derive(Clone, Copy)]
pub struct SealId {
    span: Span,
    /// The most branches on a path down from the node, counting only those of the batch.
    height: u32,
}

#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

#[derive(Clone, Copy, Default)]
struct Unhashed {
    input: [Span; 2],
    hash_at: u32,
    height: u32,
}

impl<'a> SealBatch<'a> {
    pub fn new(shape: &'a Shape, expected_nodes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(expected_nodes * USUAL_NODE_BYTES),
            leaves: Vec::with_capacity(expected_nodes.div_ceil(2)),
            branches: Vec::with_capacity(expected_nodes / 2),
            summariser: Summariser::new(shape),
        }
    }

    /// Adds a node whose seal is known already.
    #[inline]
    pub fn known(&mut self, seal: &[u8]) -> SealId {
        SealId { span: self.push(seal), height: 0 }
    }

    pub fn leaf(&mut self, row: &[u8]) -> Result<SealId, Malformed> {
        let input = [self.push(row), Span::default()];
        let summary = self.summariser.leaf(self.bytes.len(), row)?;
        let span = push_unhashed(&mut self.bytes, summary);
        self.leaves.push(Unhashed { input, hash_at: span.start, height: 0 });
        Ok(SealId { span, height: 0 })
    }

    pub fn branch(&mut self, left: SealId, right: SealId) -> Result<SealId, Malformed> {
        let child = |id: SealId| (id.span.range().start, seal::summary(&self.bytes[id.span.range()]));
        let summary = self.summariser.branch(self.bytes.len(), child(left), child(right))?;
        let span = push_unhashed(&mut self.bytes, summary);
        Ok(self.note_branch(span, left, right))
    }

    /// Adds a branch whose summary is known already.
    #[inline]
    pub fn summarised_branch(&mut self, left: SealId, right: SealId, summary: &[u8]) -> SealId {
        let span = push_unhashed(&mut self.bytes, summary);
        self.note_branch(span, left, right)
    }

    /// The seal's summary and its length are right at once, but its hash is zero until [`Self::hash`] is called.
    #[inline]
    pub fn seal(&self, id: SealId) -> &[u8] {
        &self.bytes[id.span.range()]
    }

    /// Fills in the hash of every node so far. More nodes may be added afterwards.
    pub fn hash(&mut self) {
        SHARED_LANES.with_borrow_mut(|lanes| {
            hash_level(lanes, Domain::Leaf, &self.leaves, &mut self.bytes);
            for level in by_height(&self.branches).chunk_by(|one, other| one.height == other.height) {
                hash_level(lanes, Domain::Branch, level, &mut self.bytes);
            }
        });
        self.leaves.clear();
        self.branches.clear();
    }

    #[inline]
    fn push(&mut self, bytes: &[u8]) -> Span {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        Span::to_end(start, &self.bytes)
    }

    #[inline]
    fn note_branch(&mut self, span: Span, left: SealId, right: SealId) -> SealId {
        let height = left.height.max(right.height) + 1;
        self.branches.push(Unhashed { input: [left.span, right.span], hash_at: span.start, height });
        SealId { span, height }
    }
}

/// Appends a seal that has zeros for its hash.
#[inline]
fn push_unhashed(bytes: &mut Vec<u8>, summary: &[u8]) -> Span {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; HASH_BYTES]);
    bytes.extend_from_slice(summary);
    Span::to_end(start, bytes)
}

impl Span {
    #[inline]
    fn to_end(start: usize, bytes: &[u8]) -> Self {
        Self { start: start as u32, end: u32::try_from(bytes.len()).expect("a batch takes far less than 4 GB") }
    }

    #[inline]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// A counting sort.
fn by_height(nodes: &[Unhashed]) -> Vec<Unhashed> {
    let highest = nodes.iter().map(|node| node.height).max().unwrap_or(0);
    let mut next_place = vec![0; highest as usize + 2];
    for node in nodes {
        next_place[node.height as usize + 1] += 1;
    }
    for height in 1..next_place.len() {
        next_place[height] += next_place[height - 1];
    }
    let mut sorted = vec![Unhashed::default(); nodes.len()];
    for node in nodes {
        let place = &mut next_place[node.height as usize];
        sorted[*place] = *node;
        *place += 1;
    }
    sorted
}

/// Hashes nodes of which none is above another.
fn hash_level(lanes: &mut Lanes, domain: Domain, nodes: &[Unhashed], bytes: &mut [u8]) {
    let fits = |node: &Unhashed| node.input.iter().map(|span| span.range().len()).sum::<usize>() <= INPUT_BYTES_MAX;
    for group in nodes.chunks(LANES) {
        for Unhashed { input: [first, second], .. } in group.iter().filter(|node| fits(node)) {
            lanes.push(&bytes[first.range()], &bytes[second.range()]);
        }
        let hashes = lanes.finish(domain);
        let mut hashes = hashes.iter();
        for node in group {
            let hash = if fits(node) {
                *hashes.next().expect("each lane has a hash")
            } else {
                digest(domain, &node.input.map(|span| &bytes[span.range()]).concat())
            };
            bytes[node.hash_at as usize..][..HASH_BYTES].copy_from_slice(&hash.0);
        }
    }
}
