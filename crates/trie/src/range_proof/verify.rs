//! Reading a stranger's range proof.

use super::{BRANCH, BYTES_PER_LEAF, ROW, RangeProof, SEALED, Wanted};
use crate::{
    Shape,
    rule::{self, SEGMENT_WEIGHT},
    seals::{SealBatch, SealId},
};
use troth_model::{KEY_BYTES_MAX, Malformed, row, wire::Reader};

/// The greatest budget, a segment that overruns it, and at each end a margin and a path.
const LEAVES_MAX: usize =
    RangeProof::BUDGET_BYTES_MAX / BYTES_PER_LEAF + 5 * SEGMENT_WEIGHT as usize + 2 * 8 * KEY_BYTES_MAX;
/// A batch is hashed once its seals take this much, so that it stays in the processor's cache.
const BATCH_BYTES: usize = 192 << 10;

/// What a proof shows, provided that `seal` is the true one. The caller must check that.
pub struct ProvenRange<'a> {
    /// Of the whole trie. It is empty if the trie is.
    pub seal: Vec<u8>,
    /// Every wanted row before `end`, and some others. They are nearly in order.
    pub rows: Vec<&'a [u8]>,
    /// It is after [`Wanted::from`], and `None` if the proof goes to the end of the trie.
    pub end: Option<Vec<u8>>,
}

impl<'a> ProvenRange<'a> {
    /// `proof` has been [unpacked](RangeProof::unpack).
    pub fn read(shape: &Shape, proof: &'a [u8], wanted: Wanted) -> Result<Self, Malformed> {
        let mut reader = Reader(proof);
        let mut subtrees = Subtrees::new(shape);
        let mut rows = Vec::new();
        let mut seals = 0;
        let (mut hides_before, mut hides_after) = (false, false);
        while !reader.0.is_empty() {
            match reader.byte()? {
                ROW if hides_after => return Err(Malformed("range of segments: it has a gap")),
                ROW => {
                    let row = reader.bytes()?;
                    subtrees.push_row(row)?;
                    rows.push(row);
                }
                SEALED => {
                    let seal = reader.bytes()?;
                    let hides = if rows.is_empty() { &mut hides_before } else { &mut hides_after };
                    *hides |= wanted.has_versions(shape, seal)?;
                    subtrees.push_sealed(seal);
                    seals += 1;
                }
                BRANCH => subtrees.join()?,
                _ => return Err(Malformed("range of segments")),
            }
            if rows.len() + seals > LEAVES_MAX {
                return Err(Malformed("range of segments: it is too long"));
            }
        }

        if hides_before && *past_margin(shape, rows.iter())? > *wanted.from {
            return Err(Malformed("range of segments: it starts too late"));
        }
        // A zero makes the very next position.
        let end = hides_after.then(|| past_margin(shape, rows.iter().rev())).transpose()?;
        let end = end.map(|last| [&last[..], &[0]].concat());
        if end.as_deref().is_some_and(|end| end <= wanted.from) {
            return Err(Malformed("range of segments: it ends too early"));
        }
        Ok(Self { seal: subtrees.finish()?, rows, end })
    }
}

/// The position of the first of `rows` that cannot share a segment with what is hidden before them.
fn past_margin<'r>(shape: &Shape, mut rows: impl Iterator<Item = &'r &'r [u8]>) -> Result<Vec<u8>, Malformed> {
    let mut weight = 0;
    let row = rows.find(|row| {
        weight += rule::weight(row);
        weight >= SEGMENT_WEIGHT
    });
    shape.position_of(row.ok_or(Malformed("range of segments: its margin is too short"))?)
}

/// A stack of the subtrees that have no parent yet.
struct Subtrees<'s> {
    /// The seals at the bottom, whose batches are gone.
    hashed: Vec<Vec<u8>>,
    in_batch: Vec<SealId>,
    batch: SealBatch<'s>,
    batch_bytes: usize,
}

impl<'s> Subtrees<'s> {
    fn new(shape: &'s Shape) -> Self {
        let batch = SealBatch::new(shape);
        Self { hashed: Vec::new(), in_batch: Vec::new(), batch, batch_bytes: 0 }
    }

    fn push_row(&mut self, row: &[u8]) -> Result<(), Malformed> {
        // A version in a history is a little longer than the row that was written.
        if row.len() > 2 * row::BYTES_MAX {
            return Err(Malformed("row: it is too long"));
        }
        self.batch.leaf(row).map(|leaf| self.push(leaf))
    }

    fn push_sealed(&mut self, seal: &[u8]) {
        let sealed = self.batch.known(seal);
        self.push(sealed);
    }

    fn join(&mut self) -> Result<(), Malformed> {
        let right = self.pop()?;
        let left = self.pop()?;
        self.batch.branch(left, right).map(|branch| self.push(branch))
    }

    fn finish(mut self) -> Result<Vec<u8>, Malformed> {
        self.hash();
        let root = self.hashed.pop().unwrap_or_default();
        if self.hashed.is_empty() { Ok(root) } else { Err(Malformed("range of segments: it has two roots")) }
    }

    fn push(&mut self, node: SealId) {
        self.in_batch.push(node);
        self.batch_bytes += self.batch.seal(node).len();
        if self.batch_bytes >= BATCH_BYTES {
            self.hash();
        }
    }

    fn pop(&mut self) -> Result<SealId, Malformed> {
        let node = self.in_batch.pop().or_else(|| Some(self.batch.known(&self.hashed.pop()?)));
        node.ok_or(Malformed("range of segments: a branch lacks a child"))
    }

    fn hash(&mut self) {
        self.batch.hash();
        self.hashed.extend(self.in_batch.drain(..).map(|node| self.batch.seal(node).to_vec()));
        self.batch.clear();
        self.batch_bytes = 0;
    }
}
