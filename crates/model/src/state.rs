//! The state root: one hash over the catalogue and the root seal of every trie.
//!
//! Tries are the leaves of a complete binary tree, in the catalogue's order, padded with zero hashes. The catalogue
//! alone fixes a trie's position and the length of its path, so one trie cannot answer for another.

use crate::{Domain, Hash, digest};

pub fn root(catalogue: Hash, tries: Hash) -> Hash {
    digest(Domain::State, [catalogue.0, tries.0].as_flattened())
}

/// `seal` is the trie's root seal, or empty if the trie is.
pub fn trie_hash(seal: &[u8]) -> Hash {
    digest(Domain::Trie, seal)
}

pub fn path_length(trie_count: usize) -> usize {
    trie_count.next_power_of_two().ilog2() as usize
}

/// The hash of all tries, if `trie` is at `position` and `path` holds its siblings, lowest first.
pub fn climb(trie: Hash, position: usize, path: &[Hash]) -> Hash {
    let up = |below, (level, &sibling)| match position >> level & 1usize {
        0 => pair(below, sibling),
        _ => pair(sibling, below),
    };
    path.iter().enumerate().fold(trie, up)
}

fn pair(left: Hash, right: Hash) -> Hash {
    digest(Domain::Tries, [left.0, right.0].as_flattened())
}

/// The whole tree, as a server keeps it: node `n` has the children `2n` and `2n + 1`.
#[derive(Clone, Debug)]
pub struct Tries(Vec<Hash>);

impl Tries {
    pub fn new(tries: &[Hash]) -> Self {
        let width = tries.len().next_power_of_two();
        let mut nodes = vec![Hash::default(); 2 * width];
        nodes[width..][..tries.len()].copy_from_slice(tries);
        for n in (1..width).rev() {
            nodes[n] = pair(nodes[2 * n], nodes[2 * n + 1]);
        }
        Self(nodes)
    }

    pub fn hash(&self) -> Hash {
        self.0[1]
    }

    pub fn path(&self, position: usize) -> impl Iterator<Item = Hash> {
        let width = self.0.len() / 2;
        (0..width.ilog2()).map(move |level| self.0[((width + position) >> level) ^ 1])
    }
}
