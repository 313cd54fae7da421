//! The proof of one trie, as a list of nodes that can be edited.

use std::ops::Range;
use troth_model::{
    Catalogue, Cell, Era, Hash, Layout, Malformed, Table, TrieId,
    proof::{self, ProofReader, ProofWriter},
    row::{self, Cells},
    seal, state,
    wire::Reader,
};

/// A [`proof::Node`] that owns its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Node {
    Empty,
    Branch,
    Row(Vec<u8>),
    Sealed(Vec<u8>),
}

/// Its methods panic if edits have left rows or seals that do not decode, or a branch without two children.
#[derive(Clone, Debug)]
pub struct Pruned<'a> {
    pub(super) id: TrieId,
    /// For a materialized view, it is the table of its groups.
    pub table: &'a Table,
    pub layout: &'a Layout,
    pub era: Era,
    /// In pre-order.
    pub nodes: Vec<Node>,
    /// To the state root.
    pub path: Vec<Hash>,
}

impl<'a> Pruned<'a> {
    /// With no nodes and no path yet.
    pub(super) fn blank(catalogue: &'a Catalogue, id: TrieId) -> Result<Self, Malformed> {
        let table = catalogue.table(id.table).ok_or(Malformed("query"))?;
        let index = table.indexes.get(usize::from(id.index)).ok_or(Malformed("proof"))?;
        // The catalogue does not hold a view's own table, and a test can afford to keep one for good.
        let groups = index.materialized_view(table).map(|view| &*Box::leak(Box::new(view.groups)));
        let (table, index) = groups.map_or((table, index), |groups| (groups, &groups.indexes[0]));
        Ok(Self { id, table, layout: index.layout(id.era), era: id.era, nodes: Vec::new(), path: Vec::new() })
    }

    pub(super) fn read(catalogue: &'a Catalogue, id: TrieId, reader: &mut Reader) -> Result<Self, Malformed> {
        let mut trie = Self::blank(catalogue, id)?;
        let (mut nodes, mut due) = (ProofReader::new(trie.table, trie.layout, reader), 1);
        while due > 0 {
            let node = match nodes.read(&mut Cells::new())? {
                proof::Node::Empty => Node::Empty,
                proof::Node::Branch => Node::Branch,
                proof::Node::Row(bytes) => Node::Row(bytes.to_vec()),
                proof::Node::Sealed(seal) => Node::Sealed(seal.to_vec()),
            };
            due += if node == Node::Branch { 1 } else { -1 };
            trie.nodes.push(node);
        }
        nodes.finish()?;
        for _ in 0..state::path_length(catalogue.trie_count()) {
            trie.path.push(reader.get("path to the state root")?);
        }
        Ok(trie)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        let mut writer = ProofWriter::new(self.layout, out);
        for node in &self.nodes {
            let node = match node {
                Node::Empty => proof::Node::Empty,
                Node::Branch => proof::Node::Branch,
                Node::Row(bytes) => proof::Node::Row(bytes),
                Node::Sealed(seal) => proof::Node::Sealed(seal),
            };
            writer.write(node).expect("the seal decodes");
        }
        drop(writer);
        out.extend(self.path.iter().flat_map(|sibling| sibling.0));
    }

    /// The rows that are shown, with their places.
    pub fn rows(&self) -> impl Iterator<Item = (usize, Cells<'_>)> {
        self.nodes.iter().enumerate().filter_map(|(at, node)| match node {
            Node::Row(bytes) => Some((at, row::decode(self.table, bytes).expect("the row decodes"))),
            _ => None,
        })
    }

    /// The place of the first row that is `wanted`.
    pub fn find(&self, wanted: impl Fn(&[Cell]) -> bool) -> Option<usize> {
        self.rows().find(|(_, row)| wanted(row)).map(|(at, _)| at)
    }

    /// The places of the node `at` and all below it.
    pub fn subtree(&self, at: usize) -> Range<usize> {
        let (mut end, mut due) = (at, 1);
        while due > 0 {
            due += if self.nodes[end] == Node::Branch { 1 } else { -1 };
            end += 1;
        }
        at..end
    }

    /// The true seal of the subtree `at`.
    pub fn seal_of(&self, at: usize) -> Vec<u8> {
        let mut below = Vec::<Vec<u8>>::new();
        for node in self.nodes[self.subtree(at)].iter().rev() {
            let mut seal = Vec::new();
            match node {
                Node::Empty => {}
                Node::Sealed(given) => seal.clone_from(given),
                Node::Row(bytes) => {
                    seal::leaf(self.layout, bytes, &row::decode(self.table, bytes).expect("the row decodes"), &mut seal)
                }
                Node::Branch => {
                    let [left, right] = [below.pop(), below.pop()].map(|child| child.expect("a branch has two"));
                    seal::branch(self.layout, &[&left[..], &right].concat(), left.len(), &mut seal)
                        .expect("the seals decode");
                }
            }
            below.push(seal);
        }
        below.remove(0)
    }

    /// Hides a subtree behind its true seal, so that every hash still matches.
    pub fn seal(&mut self, at: usize) {
        if self.nodes[at] != Node::Empty {
            self.replace(at, [Node::Sealed(self.seal_of(at))]);
        }
    }

    pub fn replace(&mut self, at: usize, subtree: impl IntoIterator<Item = Node>) {
        self.nodes.splice(self.subtree(at), subtree);
    }

    /// Takes a subtree out altogether. Its sibling takes their parent's place.
    pub fn remove(&mut self, at: usize) {
        let gone = self.subtree(at);
        match (0..at).rev().find(|&above| self.subtree(above).contains(&at)) {
            Some(parent) => {
                self.nodes.drain(gone);
                self.nodes.remove(parent);
            }
            None => self.nodes = vec![Node::Empty],
        }
    }

    /// Hangs `row` beside the subtree `at`.
    pub fn insert(&mut self, at: usize, row: &[Cell]) {
        self.nodes.splice(at..at, [Node::Branch, Node::Row(row::encode(row))]);
    }

    /// Rewrites the row `at`.
    pub fn alter(&mut self, at: usize, edit: impl FnOnce(&mut Cells)) {
        let Node::Row(bytes) = &self.nodes[at] else { return };
        let mut row = row::decode(self.table, bytes).expect("the row decodes");
        edit(&mut row);
        let altered = row::encode(&row);
        drop(row);
        self.nodes[at] = Node::Row(altered);
    }
}
