//! The state root: one hash over the catalogue and the root seal of every trie.
//!
//! Tries are the leaves of a complete binary tree, in the order of their numbers, padded with zero hashes. The catalogue
//! alone fixes a trie's number and the length of its path, so one trie cannot answer for another.

use crate::{Domain, Hash, Tree, digest};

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
    Tree::climb(Domain::Tries, trie, position, path)
}

/// The tree over every trie's [`trie_hash`].
pub fn tries(hashes: &[Hash]) -> Tree {
    Tree::new(Domain::Tries, hashes)
}
