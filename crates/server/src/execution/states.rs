//! The state after the last final block, and after each block that may yet follow it.

use std::collections::{BTreeMap, BTreeSet};
use troth_database::State;
use troth_model::{Hash, Header, SignedTransaction, TransactionId};

use crate::consensus::Block;

/// A block that was executed and found valid.
pub struct Executed {
    pub header: Header,
    pub state: State,
    pub transactions: Vec<TransactionId>,
}

/// A tree of executed blocks, by their headers' hashes, whose root is final. States share all unchanged nodes.
pub struct States {
    blocks: BTreeMap<Hash, Executed>,
    root: Hash,
}

impl Executed {
    pub fn new(block: &Block, state: State) -> Self {
        let transactions = block.transactions().iter().map(SignedTransaction::id).collect();
        Self { header: block.header().clone(), state, transactions }
    }
}

impl States {
    pub fn new(header: Header, state: State) -> Self {
        let root = header.hash();
        Self { blocks: BTreeMap::from([(root, Executed { header, state, transactions: Vec::new() })]), root }
    }

    pub fn last_final(&self) -> &Executed {
        &self.blocks[&self.root]
    }

    pub fn get(&self, block: Hash) -> Option<&Executed> {
        self.blocks.get(&block)
    }

    pub fn newest_view(&self) -> u64 {
        self.blocks.values().map(|block| block.header.view).max().unwrap_or(0)
    }

    pub fn insert(&mut self, block: Executed) {
        self.blocks.insert(block.header.hash(), block);
    }

    /// The transactions of `block` and of its ancestors that are not final yet.
    pub fn unfinished_transactions(&self, block: Hash) -> BTreeSet<TransactionId> {
        let unfinished = self.lineage(block).take_while(|&ancestor| ancestor != self.root);
        unfinished.flat_map(|ancestor| &self.blocks[&ancestor].transactions).copied().collect()
    }

    /// Makes `block` the root, and forgets all that does not descend from it.
    pub fn finalize(&mut self, block: Hash) {
        let descends = |&other: &Hash| self.lineage(other).any(|ancestor| ancestor == block);
        let kept: BTreeSet<Hash> = self.blocks.keys().copied().filter(descends).collect();
        self.blocks.retain(|other, _| kept.contains(other));
        self.root = block;
    }

    /// `block`, then its ancestors down to the root.
    fn lineage(&self, block: Hash) -> impl Iterator<Item = Hash> {
        let held = |block: &Hash| self.blocks.contains_key(block);
        std::iter::successors(Some(block).filter(held), move |block| {
            Some(self.blocks[block].header.parent).filter(held)
        })
    }
}
