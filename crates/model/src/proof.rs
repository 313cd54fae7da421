//! The proof of one piece of a scan: a [`PieceHead`], then for each era a pruned trie and its path to the state root.
//!
//! A pruned trie is its nodes in pre-order, flat, so that reading one needs no recursion. Each node's kind takes two
//! bits. A byte holds the kinds of four nodes, lowest bits first, and is followed by what those nodes carry: a row's
//! bytes, or a hash and a summary coded against the one before.

pub(crate) mod requirement;
pub mod seal;
pub(crate) mod split;
pub mod state;
pub(crate) mod summary;
pub(crate) mod tree;
pub(crate) mod truth_set;

use crate::{
    ColumnId, Cursor, Layout, Malformed, Summary, Table, Value, row, row::Cells, seal::HASH_BYTES, wire::Reader,
};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::{SmallVec, smallvec};
use summary::Coding;

/// The most nodes in all the proofs of one reply, each counted by its [`weight`].
pub const NODES_MAX: usize = 1 << 17;
const BYTES_PER_WEIGHT: usize = 1024;

/// A node with a long seal counts as several. Otherwise a server could forge one huge bound, and have the client hash it
/// again at each of 60,000 branches above.
#[inline]
pub fn weight(seal: &[u8]) -> usize {
    1 + seal.len() / BYTES_PER_WEIGHT
}

/// Whether every node that has this layout weighs 1.
#[inline]
pub fn is_always_light(layout: &Layout) -> bool {
    HASH_BYTES + layout.summary_bytes_max() < BYTES_PER_WEIGHT
}

/// What the server chose. A bad choice costs bytes, never truth.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PieceHead {
    /// Which of the table's indexes follows, or [`crate::Split::INDEX`]. After the head of a materialized view's proof, a boolean
    /// says whether it is narrowed to [`crate::Totals::wanted`].
    pub index: u8,
    /// Where the piece ends, if the scan is too much for one reply.
    pub end: Option<Cursor>,
    /// The position of the last row within the limit, if the limit leaves any out.
    pub last: Option<Vec<Value>>,
}

impl PieceHead {
    /// Room for a cursor, and for a position that is a whole row.
    const BYTES_MAX: usize = row::BYTES_MAX + 4096;

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut window = Reader(reader.0.get(..Self::BYTES_MAX).unwrap_or(reader.0));
        let (head, bytes) = window.spanned(|window| window.get("head of a proof"))?;
        reader.take(bytes.len()).map(|_| head)
    }
}

/// One node of a pruned trie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node<'row, 'seal> {
    /// The whole of a trie that has no rows.
    Empty,
    /// Its two subtrees follow.
    Branch,
    /// A leaf, shown.
    Row(&'row [u8]),
    /// A subtree or a leaf, hidden behind its seal.
    Sealed(&'seal [u8]),
}

pub struct ProofWriter<'a> {
    layout: &'a Layout,
    neighbour: SmallVec<[i64; 8]>,
    out: &'a mut Vec<u8>,
    kinds_at: usize,
    nodes: usize,
}

impl<'a> ProofWriter<'a> {
    /// Most rows are no longer than this.
    pub const PADDED_ROW_BYTES: usize = 96;

    pub fn new(layout: &'a Layout, out: &'a mut Vec<u8>) -> Self {
        Self { layout, neighbour: smallvec![0; layout.slots.len()], out, kinds_at: 0, nodes: 0 }
    }

    /// The length of the buffer that is being written to.
    #[inline]
    pub fn length(&self) -> usize {
        self.out.len()
    }

    #[inline(always)]
    pub fn write(&mut self, node: Node) -> Result<(), Malformed> {
        match node {
            Node::Empty => self.begin(0),
            Node::Branch => self.begin(1),
            Node::Row(bytes) => {
                self.begin(2);
                self.out.extend_from_slice(bytes);
            }
            Node::Sealed(seal) => {
                let mut summary = self.begin_sealed(seal)?;
                self.layout.recode(Coding::Proof, &mut self.neighbour, &mut summary, self.out)?;
            }
        }
        Ok(())
    }

    /// Writes so many branches, and then the row that is the first `length` of `padded`. Their numbers and lengths vary at
    /// random, so this writes more bytes than it needs to and takes some back, which is quicker than a mispredicted jump.
    #[inline(always)]
    pub fn write_branches_and_row(&mut self, mut branches: usize, padded: &[u8], length: usize) {
        const BRANCHES_AT_ONCE: usize = 24;
        while branches > BRANCHES_AT_ONCE || self.nodes == 0 && branches > 0 {
            self.begin(1);
            branches -= 1;
        }
        if self.nodes == 0 {
            self.begin(2);
        } else {
            let in_last_byte = (self.nodes - 1) % 4 + 1;
            let kinds =
                (0x5555_5555_5555_5555u64 & !(u64::MAX << (2 * branches)) | 2 << (2 * branches)) << (2 * in_last_byte);
            let (start, new_bytes) = (self.out.len(), (in_last_byte + branches) / 4);
            self.out[self.kinds_at] |= kinds as u8;
            self.out.extend_from_slice(&(kinds >> 8).to_le_bytes());
            self.out.truncate(start + new_bytes);
            self.kinds_at = std::hint::select_unpredictable(new_bytes > 0, start + new_bytes - 1, self.kinds_at);
            self.nodes += branches + 1;
        }
        let end = self.out.len() + length;
        match padded.first_chunk::<{ ProofWriter::PADDED_ROW_BYTES }>() {
            Some(chunk) if length <= chunk.len() => self.out.extend_from_slice(chunk),
            _ => self.write_long_row(&padded[..length]),
        }
        self.out.truncate(end);
    }

    /// If this were inlined, the compiler would merge both copies into one of a variable length.
    #[inline(never)]
    fn write_long_row(&mut self, row: &[u8]) {
        self.out.extend_from_slice(row);
    }

    /// Writes a [`Node::Sealed`] whose `summary` has just been judged, without decoding it again.
    #[inline]
    pub fn write_sealed(&mut self, seal: &[u8], summary: &Summary) -> Result<(), Malformed> {
        // Judging changes what a summary says of this column: see `Requirement::view_summary`.
        if self.layout.slot(ColumnId::UNTIL).is_some() {
            return self.write(Node::Sealed(seal));
        }
        self.begin_sealed(seal)?;
        self.layout.code_for_proof(summary, &mut self.neighbour, self.out);
        Ok(())
    }

    /// The same, for a caller that codes the summary itself. `code` is given the least values of the summary before.
    #[inline]
    pub fn write_sealed_by(
        &mut self,
        seal: &[u8],
        code: impl FnOnce(&mut [i64], &mut Vec<u8>),
    ) -> Result<(), Malformed> {
        self.begin_sealed(seal).map(|_| code(&mut self.neighbour, self.out))
    }

    /// Returns the seal's summary, which is still to be written.
    #[inline]
    fn begin_sealed<'s>(&mut self, seal: &'s [u8]) -> Result<Reader<'s>, Malformed> {
        let mut seal = Reader(seal);
        self.begin(3);
        self.out.extend_from_slice(seal.take(HASH_BYTES)?);
        Ok(seal)
    }

    #[inline(always)]
    fn begin(&mut self, kind: u8) {
        if self.nodes.is_multiple_of(4) {
            self.kinds_at = self.out.len();
            self.out.push(0);
        }
        self.out[self.kinds_at] |= kind << (self.nodes % 4 * 2);
        self.nodes += 1;
    }
}

pub struct ProofReader<'a, 'r> {
    table: &'r Table,
    layout: &'r Layout,
    neighbour: SmallVec<[i64; 8]>,
    reader: &'r mut Reader<'a>,
    kinds: u8,
    nodes: usize,
    seal: Vec<u8>,
}

impl<'a, 'r> ProofReader<'a, 'r> {
    pub fn new(table: &'r Table, layout: &'r Layout, reader: &'r mut Reader<'a>) -> Self {
        Self {
            table,
            layout,
            neighbour: smallvec![0; layout.slots.len()],
            reader,
            kinds: 0,
            nodes: 0,
            seal: Vec::new(),
        }
    }

    /// If the node is a row, it is also decoded into `row`.
    #[inline]
    pub fn read(&mut self, row: &mut Cells<'r>) -> Result<Node<'a, '_>, Malformed> {
        self.kinds = if self.nodes.is_multiple_of(4) { self.reader.byte()? } else { self.kinds >> 2 };
        self.nodes += 1;
        Ok(match self.kinds & 3 {
            0 if self.nodes == 1 => Node::Empty,
            0 => return Err(Malformed("proof: a branch lacks a child")),
            1 => Node::Branch,
            2 => Node::Row(self.reader.spanned(|reader| row::read(self.table, reader, row))?.1),
            _ => {
                self.seal.clear();
                self.seal.extend_from_slice(self.reader.take(HASH_BYTES)?);
                self.layout.recode(Coding::Plain, &mut self.neighbour, self.reader, &mut self.seal)?;
                Node::Sealed(&self.seal)
            }
        })
    }

    pub fn finish(self) -> Result<(), Malformed> {
        if self.kinds >> 2 == 0 { Ok(()) } else { Err(Malformed("proof: nodes follow its end")) }
    }
}

#[test]
fn branches_and_a_row_written_together_are_the_bytes_of_their_nodes() {
    let (layout, padded) = (Layout { slots: Vec::new() }, Vec::from_iter(1..=200));
    for (before, branches) in (0..5).flat_map(|before| (0..60).map(move |branches| (before, branches))) {
        let [together, singly] = [true, false].map(|is_together| {
            let mut out = vec![0xff];
            let mut writer = ProofWriter::new(&layout, &mut out);
            (0..before).for_each(|_| writer.write(Node::Branch).unwrap());
            for length in [1, ProofWriter::PADDED_ROW_BYTES, ProofWriter::PADDED_ROW_BYTES + 1] {
                if is_together {
                    writer.write_branches_and_row(branches, &padded, length);
                } else {
                    (0..branches).for_each(|_| writer.write(Node::Branch).unwrap());
                    writer.write(Node::Row(&padded[..length])).unwrap();
                }
            }
            drop(writer);
            out
        });
        assert_eq!(together, singly);
    }
}
