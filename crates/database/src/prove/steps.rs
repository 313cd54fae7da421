//! The nodes of a subtree's proof, as a [memo](super::subproof) holds them.
//!
//! A proof codes each node by those before it, so the steps hold the nodes uncoded, and they are written again. A *part*
//! says which steps belong to one of the larger subtrees.
//!
//! ```text
//! step = varint(the weight of its nodes) varint(twice the branches, and 1 more before a seal) bytes(a row, a seal or nothing)
//! part = the first half of the subtree's hash, u32(where its steps begin) u32(where they end)
//! ```

use std::ops::Range;
use troth_model::{
    Malformed,
    wire::{self, Reader},
};
use troth_trie::Node;

/// A longer memo would save less than the many that it evicts.
pub const STEPS_BYTES_MAX: usize = 64 << 10;
/// Each is looked for among all the others, and a usual proof has under twenty.
const PARTS_MAX: usize = 64;
const NAME_BYTES: usize = 16;

type Part = [u8; NAME_BYTES + 8];

#[derive(Clone, Copy, Default)]
pub struct Steps<'a> {
    /// In pre-order.
    pub parts: &'a [Part],
    pub bytes: &'a [u8],
}

/// Branches, and then a row, a sealed node or nothing.
pub struct Step<'a> {
    /// The [weight](troth_model::proof::weight) of them all.
    pub weight: usize,
    pub branches: usize,
    pub is_sealed: bool,
    /// The row or the seal is the first `length` of these.
    pub padded: &'a [u8],
    pub length: usize,
}

/// The steps of a proof that is being written.
#[derive(Default)]
pub struct Recording {
    parts: Vec<Part>,
    steps: Vec<u8>,
    /// The number of each part that has not ended, and how many nodes were ahead when it began.
    open_parts: Vec<(usize, usize)>,
    /// The branches since the last step, and their weight.
    branches: usize,
    weight: usize,
}

impl<'a> Steps<'a> {
    /// The steps of the subtree below `node`, if it is one of the parts.
    pub fn below(self, node: Node) -> Option<&'a [u8]> {
        self.bytes.get(span_of(&self.parts[self.number_of(node)?]))
    }

    pub fn shows_the_rows_of(self, other: Self) -> bool {
        self.rows().eq(other.rows())
    }

    fn rows(self) -> impl Iterator<Item = &'a [u8]> {
        let mut reader = Reader(self.bytes);
        let steps = std::iter::from_fn(move || Step::read(&mut reader).ok());
        steps.filter(|step| !step.is_sealed && step.length > 0).map(|step| &step.padded[..step.length])
    }

    fn number_of(self, node: Node) -> Option<usize> {
        self.parts.iter().position(|part| part[..NAME_BYTES] == node.seal()[..NAME_BYTES])
    }
}

impl<'a> Step<'a> {
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (weight, shape, length) = (reader.varint()? as usize, reader.varint()? as usize, reader.varint()? as usize);
        let padded = reader.0;
        reader.take(length).map(|_| Self { weight, branches: shape / 2, is_sealed: shape % 2 == 1, padded, length })
    }
}

impl Recording {
    pub fn add_branch(&mut self, weight: usize) {
        self.branches += 1;
        self.weight += weight;
    }

    /// Adds so many more branches, and a row or a seal. It stops once the steps are too long to be kept.
    /// Until then it returns where in them the bytes begin.
    pub fn add(&mut self, weight: usize, branches: usize, is_sealed: bool, bytes: &[u8]) -> Option<usize> {
        const USUAL_BYTES: usize = 16 << 10;
        let Self { steps, .. } = self;
        let start = (steps.len() <= STEPS_BYTES_MAX).then(|| {
            steps.reserve(USUAL_BYTES.saturating_sub(steps.len()));
            wire::put_varint(steps, (self.weight + weight) as u64);
            wire::put_varint(steps, 2 * (self.branches + branches) as u64 + u64::from(is_sealed));
            wire::put_bytes(steps, bytes);
            steps.len() - bytes.len()
        });
        (self.branches, self.weight) = (0, 0);
        start
    }

    /// The subtree below `node` comes next, and then so many other nodes that are `ahead`.
    pub fn begin_part(&mut self, node: Node, ahead: usize) {
        if self.parts.len() < PARTS_MAX {
            self.end_branches();
            self.open_parts.push((self.parts.len(), ahead));
            self.parts.push(part(node.seal(), self.steps.len()..self.steps.len()));
        }
    }

    /// Ends the parts that have had all their nodes, now that only so many are `ahead`, with the next.
    #[inline]
    pub fn end_parts(&mut self, ahead: usize) {
        while let Some((number, _)) = self.open_parts.pop_if(|&mut (_, after)| ahead <= after) {
            let open = self.parts[number];
            self.parts[number] = part(&open, span_of(&open).start..self.steps.len());
        }
    }

    /// Adds the `earlier` steps [below](Steps::below) `node`, with the parts among them.
    pub fn copy_part(&mut self, earlier: Steps, node: Node) {
        self.end_branches();
        let parts = &earlier.parts[earlier.number_of(node).expect("the node is a part")..];
        let (whole, start) = (span_of(&parts[0]), self.steps.len());
        let moved = |place: usize| place - whole.start + start;
        let within = parts.iter().take_while(|inner| span_of(inner).start < whole.end);
        let copies = within.map(|inner| part(inner, moved(span_of(inner).start)..moved(span_of(inner).end)));
        self.parts.extend(copies.take(PARTS_MAX - self.parts.len()));
        self.steps.extend_from_slice(&earlier.bytes[whole]);
    }

    /// `None` if there are none, or too many to be kept.
    pub fn steps(&self) -> Option<Steps<'_>> {
        (1..=STEPS_BYTES_MAX).contains(&self.steps.len()).then_some(Steps { parts: &self.parts, bytes: &self.steps })
    }

    pub fn steps_mut(&mut self) -> &mut [u8] {
        &mut self.steps
    }

    fn end_branches(&mut self) {
        if self.branches > 0 {
            self.add(0, 0, false, &[]);
        }
    }
}

/// `name` begins with the subtree's hash.
fn part(name: &[u8], steps: Range<usize>) -> Part {
    let mut part = Part::default();
    part[..NAME_BYTES].copy_from_slice(&name[..NAME_BYTES]);
    part[NAME_BYTES..]
        .copy_from_slice([steps.start, steps.end].map(|place| (place as u32).to_le_bytes()).as_flattened());
    part
}

fn span_of(part: &Part) -> Range<usize> {
    let places = part[NAME_BYTES..].as_chunks().0;
    u32::from_le_bytes(places[0]) as usize..u32::from_le_bytes(places[1]) as usize
}
