//! The headers before a script's, as the rows of its state, so that a scripted server can prove a lineage.

use std::{collections::BTreeMap, ops::Range};
use troth_model::{
    Catalogue, Cell, Era, Hash, Header, Layout, TableId, Timestamp, Tree, TrieId,
    proof::{Node, PieceHead, ProofWriter},
    row, seal, state,
    system::{self, headers},
    wire,
};

/// A chain of empty blocks, which grows as far as it is asked about.
pub struct History {
    block_ms: u64,
    catalogue: Catalogue,
    headers: Vec<Header>,
    /// Of subtrees, by their first height and their end.
    seals: BTreeMap<(usize, usize), Vec<u8>>,
}

impl History {
    pub fn new(first: Header, block_ms: u64) -> Self {
        Self { block_ms, catalogue: Catalogue::new(system::tables()), headers: vec![first], seals: BTreeMap::new() }
    }

    /// Ends epoch 0 at `height`, which it must not have reached, and returns that header.
    pub fn end_epoch(&mut self, height: usize, next_committee: Hash) -> Header {
        self.header(height);
        self.headers[height].next_committee = next_committee;
        self.header(height)
    }

    pub fn header(&mut self, height: usize) -> Header {
        while self.headers.len() <= height {
            let state = state::root(self.catalogue.hash(), self.tries(self.headers.len()).hash());
            let parent = self.headers.last().unwrap().clone();
            let time = Timestamp(parent.time.0 + self.block_ms);
            let epoch = u64::from(parent.next_committee != self.headers[0].next_committee);
            let height = parent.height.next();
            self.headers.push(Header { height, epoch, parent: parent.hash(), time, state, ..parent });
        }
        self.headers[height].clone()
    }

    /// The hashes of the tries at `height`, which [`Self::header`] must have reached.
    pub fn trie_hashes(&mut self, height: usize, catalogue: &Catalogue) -> Vec<Hash> {
        let mut hashes = vec![state::trie_hash(&[]); catalogue.trie_count()];
        hashes[position(catalogue, headers::TABLE)] = state::trie_hash(&self.seal(0..height));
        hashes
    }

    /// Proves the header at `floor` under the one at `height`.
    pub fn lineage(&mut self, floor: usize, height: usize) -> Vec<u8> {
        let (mut proof, layout) = (wire::encode(&PieceHead::default()), self.layout().clone());
        self.prune(0..height, floor, &mut ProofWriter::new(&layout, &mut proof));
        proof.extend(self.tries(height).path(position(&self.catalogue, headers::TABLE)).flat_map(|hash| hash.0));
        proof
    }

    fn prune(&mut self, heights: Range<usize>, shown: usize, out: &mut ProofWriter) {
        if !heights.contains(&shown) {
            out.write(Node::Sealed(&self.seal(heights))).unwrap();
        } else if heights.len() == 1 {
            out.write(Node::Row(&self.with_row(shown, row::encode))).unwrap();
        } else {
            out.write(Node::Branch).unwrap();
            halves(heights).into_iter().for_each(|half| self.prune(half, shown, out));
        }
    }

    fn seal(&mut self, heights: Range<usize>) -> Vec<u8> {
        let (key, mut seal) = ((heights.start, heights.end), Vec::new());
        if let Some(known) = self.seals.get(&key) {
            return known.clone();
        } else if heights.len() == 1 {
            self.with_row(heights.start, |row| seal::leaf(self.layout(), &row::encode(row), row, &mut seal));
        } else if heights.len() > 1 {
            let [left, right] = halves(heights).map(|half| self.seal(half));
            seal::branch(self.layout(), &[&left[..], &right].concat(), left.len(), &mut seal).unwrap();
        }
        self.seals.entry(key).or_insert(seal).clone()
    }

    fn with_row<T>(&self, height: usize, take: impl FnOnce(&[Cell]) -> T) -> T {
        let (bytes, time) = (wire::encode(&self.headers[height]), self.headers[height].time.0 as i64);
        take(&[Cell::Int(0), Cell::Null, Cell::Int(height as i64), Cell::Int(time), Cell::Bytes(&bytes)])
    }

    fn tries(&mut self, height: usize) -> Tree {
        let mut hashes = vec![state::trie_hash(&[]); self.catalogue.trie_count()];
        hashes[position(&self.catalogue, headers::TABLE)] = state::trie_hash(&self.seal(0..height));
        state::tries(&hashes)
    }

    fn layout(&self) -> &Layout {
        self.catalogue.table(headers::TABLE).unwrap().indexes[0].layout(Era::Live)
    }
}

pub fn position(catalogue: &Catalogue, table: TableId) -> usize {
    catalogue.trie_number(TrieId { table, index: 0, era: Era::Live })
}

fn halves(heights: Range<usize>) -> [Range<usize>; 2] {
    let middle = heights.start + heights.len().next_power_of_two() / 2;
    [heights.start..middle, middle..heights.end]
}
