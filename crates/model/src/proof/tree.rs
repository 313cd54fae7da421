//! A plain Merkle tree over a list of hashes, padded with zero hashes to a power of two.

use crate::{Domain, Hash, digest};

/// The whole tree, as a server keeps it: node `n` has the children `2n` and `2n + 1`.
#[derive(Clone, Debug)]
pub struct Tree(Vec<Hash>);

impl Tree {
    pub fn new(domain: Domain, leaves: &[Hash]) -> Self {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![Hash::default(); 2 * width];
        nodes[width..][..leaves.len()].copy_from_slice(leaves);
        for n in (1..width).rev() {
            nodes[n] = pair(domain, nodes[2 * n], nodes[2 * n + 1]);
        }
        Self(nodes)
    }

    pub fn hash(&self) -> Hash {
        self.0[1]
    }

    /// The siblings of a leaf and of its ancestors, lowest first.
    pub fn path(&self, position: usize) -> impl Iterator<Item = Hash> {
        let width = self.0.len() / 2;
        (0..width.ilog2()).map(move |level| self.0[((width + position) >> level) ^ 1])
    }

    /// The hash of the tree in which `leaf` is at `position` and has that `path`.
    pub fn climb(domain: Domain, leaf: Hash, position: usize, path: &[Hash]) -> Hash {
        let up = |(below, position): (Hash, usize), &sibling| match position % 2 {
            0 => (pair(domain, below, sibling), position / 2),
            _ => (pair(domain, sibling, below), position / 2),
        };
        path.iter().fold((leaf, position), up).0
    }
}

fn pair(domain: Domain, left: Hash, right: Hash) -> Hash {
    digest(domain, [left.0, right.0].as_flattened())
}
