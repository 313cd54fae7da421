//! Working out the seals of many nodes together.
//!
//! Sixteen hashes side by side take little longer than two in turn. So a [`SealBatch`] works out each node's summary as
//! the node is added, but puts its hash off. It then hashes all the rows, then all the branches just above them, and so on.

mod integers;
mod lanes;
mod summaries;

pub use summaries::merge_summaries;

use crate::Shape;
use lanes::{INPUT_BYTES_MAX, LANES, Lanes};
use std::{cell::RefCell, mem, ops::Range};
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
    nodes: Vec<Node>,
    /// The nodes before this one have their hashes.
    first_unhashed: usize,
    summariser: Summariser<'a>,
}

/// Names a seal in the batch that made it.
#[derive(Clone, Copy)]
pub struct SealId(usize);

struct Node {
    seal: Span,
    /// What is hashed: a row and nothing, or the seals of two children.
    input: [Span; 2],
    /// The round of hashing that it belongs to, which is later than its children's.
    level: u32,
}

const KNOWN_LEVEL: u32 = 0;
const LEAF_LEVEL: u32 = 1;

#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

impl<'a> SealBatch<'a> {
    pub fn new(shape: &'a Shape, expected_nodes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(expected_nodes * USUAL_NODE_BYTES),
            nodes: Vec::with_capacity(expected_nodes),
            first_unhashed: 0,
            summariser: Summariser::new(shape),
        }
    }

    /// Adds a node whose seal is known already.
    #[inline(always)]
    pub fn known(&mut self, seal: &[u8]) -> SealId {
        let seal = append(&mut self.bytes, &[], seal);
        self.add(Node { seal, input: Default::default(), level: KNOWN_LEVEL })
    }

    pub fn leaf(&mut self, row: &[u8]) -> Result<SealId, Malformed> {
        let input = [append(&mut self.bytes, &[], row), Span::default()];
        let seal = append(&mut self.bytes, &[0; HASH_BYTES], self.summariser.leaf(self.nodes.len(), row)?);
        Ok(self.add(Node { seal, input, level: LEAF_LEVEL }))
    }

    pub fn branch(&mut self, left: SealId, right: SealId) -> Result<SealId, Malformed> {
        let child = |SealId(id)| (id, seal::summary(&self.bytes[self.nodes[id].seal.range().start..]));
        let summary = self.summariser.branch(self.nodes.len(), child(left), child(right))?;
        let seal = append(&mut self.bytes, &[0; HASH_BYTES], summary);
        Ok(self.add_branch(seal, left, right))
    }

    /// Adds a branch whose summary is known already.
    #[inline]
    pub fn summarised_branch(&mut self, left: SealId, right: SealId, summary: &[u8]) -> SealId {
        let seal = append(&mut self.bytes, &[0; HASH_BYTES], summary);
        self.add_branch(seal, left, right)
    }

    /// The seal's summary and its length are right at once, but its hash is zero until [`Self::hash`] is called.
    #[inline]
    pub fn seal(&self, SealId(id): SealId) -> &[u8] {
        &self.bytes[self.nodes[id].seal.range()]
    }

    /// Fills in the hash of every node so far. More nodes may be added afterwards.
    pub fn hash(&mut self) {
        let (sorted, level_ends) = by_level(&self.nodes[self.first_unhashed..]);
        SHARED_LANES.with_borrow_mut(|lanes| {
            for (level, ends) in (LEAF_LEVEL..).zip(level_ends.windows(2)) {
                let domain = if level == LEAF_LEVEL { Domain::Leaf } else { Domain::Branch };
                sorted[ends[0]..ends[1]]
                    .chunks(LANES)
                    .for_each(|group| hash_group(lanes, domain, group, &mut self.bytes));
            }
        });
        self.first_unhashed = self.nodes.len();
    }

    #[inline(always)]
    fn add_branch(&mut self, seal: Span, SealId(left): SealId, SealId(right): SealId) -> SealId {
        let [left, right] = [&self.nodes[left], &self.nodes[right]];
        self.add(Node { seal, input: [left.seal, right.seal], level: left.level.max(right.level).max(LEAF_LEVEL) + 1 })
    }

    #[inline(always)]
    fn add(&mut self, node: Node) -> SealId {
        self.nodes.push(node);
        SealId(self.nodes.len() - 1)
    }
}

impl Span {
    #[inline]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

#[inline(always)]
fn append(bytes: &mut Vec<u8>, first: &[u8], second: &[u8]) -> Span {
    let start = bytes.len() as u32;
    bytes.extend_from_slice(first);
    bytes.extend_from_slice(second);
    Span { start, end: u32::try_from(bytes.len()).expect("a batch takes far less than 4 GB") }
}

/// A counting sort. It also returns where each level ends.
fn by_level(nodes: &[Node]) -> (Vec<&Node>, Vec<usize>) {
    let highest = nodes.iter().map(|node| node.level).max().unwrap_or(KNOWN_LEVEL);
    let mut next_place = vec![0; highest as usize + 1];
    for node in nodes {
        next_place[node.level as usize] += 1;
    }
    let mut start = 0;
    for place in &mut next_place {
        start += mem::replace(place, start);
    }
    let mut sorted = Vec::from_iter(nodes);
    for node in nodes {
        let place = &mut next_place[node.level as usize];
        sorted[*place] = node;
        *place += 1;
    }
    (sorted, next_place)
}

/// Hashes up to [`LANES`] nodes of which none is above another.
fn hash_group(lanes: &mut Lanes, domain: Domain, group: &[&Node], bytes: &mut [u8]) {
    let mut places = [0; LANES];
    let mut count = 0;
    for Node { seal, input: [first, second], .. } in group {
        let input @ [first, second] = [&bytes[first.range()], &bytes[second.range()]];
        if first.len() + second.len() <= INPUT_BYTES_MAX {
            lanes.push(first, second);
            places[count] = seal.range().start;
            count += 1;
        } else {
            let hash = if second.is_empty() { digest(domain, first) } else { digest(domain, &input.concat()) };
            bytes[seal.range()][..HASH_BYTES].copy_from_slice(&hash.0);
        }
    }
    for (&place, hash) in places[..count].iter().zip(lanes.finish(domain)) {
        bytes[place..][..HASH_BYTES].copy_from_slice(hash);
    }
}
