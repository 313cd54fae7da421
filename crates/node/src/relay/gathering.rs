//! Finding the transactions that a list names.

use std::{cell::Cell, sync::Arc};
use troth_model::SignedTransaction;

use super::messages::{CompactBlock, IdPrefix, Name, Salt};
use crate::{
    block::{BODY_BYTES_MAX, Head, encoded_len},
    gossip::{Batch, Unchecked},
    mempool::Mempool,
};

/// Of the transactions whose ids begin alike, so many are tried for a name. Any other is asked for.
const TRIES_MAX: usize = 4;
/// In one search, so many of the transactions that the mempool could not take are tried for all names together.
/// As many of the unchecked ones may be tried in vain.
const SEARCH_TRIES_MAX: usize = 1 << 15;

/// Where a server has the transactions that gossip brought.
pub struct Stock {
    pub mempool: Mempool,
    pub unchecked: Unchecked,
}

pub struct Gathering {
    /// What it carried has been taken out.
    list: CompactBlock,
    /// One for each name. No signature here counts as checked.
    found: Vec<Option<SignedTransaction>>,
    /// What those would take in a block.
    bytes: usize,
}

/// A list that comes to more than a block may hold is a lie, and its gathering is dropped at once.
impl Gathering {
    /// What an `earlier` copy of the list has found is kept.
    pub fn new(mut list: CompactBlock, earlier: Option<Self>) -> Option<Self> {
        let carried = std::mem::take(&mut list.carried);
        let earlier = earlier.filter(|earlier| earlier.is_of(&list));
        let (found, bytes) =
            earlier.map_or_else(|| (vec![None; list.names.len()], 0), |earlier| (earlier.found, earlier.bytes));
        Self { list, found, bytes }.take_carried(carried)
    }

    /// Adds to `work` one for each name that it looks for, and for each further transaction that it tries or sorts.
    pub fn search(mut self, stock: &Stock, work: &mut usize) -> Option<Self> {
        // Taken first, or one that is being checked could slip from here to there unseen.
        let unchecked = stock.unchecked.batches();
        self = self.fill(work, |name, salt| pick(stock.mempool.among(name.ids(), TRIES_MAX).iter(), name, salt))?;
        if self.is_whole() {
            return Some(self);
        }
        self.search_overflow(stock, work)?.search_unchecked(&unchecked, work)
    }

    pub fn is_of(&self, list: &CompactBlock) -> bool {
        self.list.head == list.head && self.list.salt == list.salt && self.list.names == list.names
    }

    pub fn is_whole(&self) -> bool {
        self.found.iter().all(Option::is_some)
    }

    pub fn lacking(&self) -> Vec<bool> {
        self.found.iter().map(Option::is_none).collect()
    }

    /// `None` while any transaction is lacking.
    pub fn parts(&self) -> Option<(Head, Vec<SignedTransaction>)> {
        Some((self.list.head.clone(), self.found.iter().cloned().collect::<Option<_>>()?))
    }

    /// They come in the order of their names, so none is missed however many ids begin alike.
    fn take_carried(mut self, carried: Vec<SignedTransaction>) -> Option<Self> {
        let mut places = self.found.iter_mut().zip(&self.list.names);
        for one in carried {
            let name = Name::of(&one, &self.list.salt);
            let Some((found, _)) = places.find(|(_, other)| **other == name) else { break };
            self.bytes += encoded_len(&one);
            self.bytes -= found.replace(one).as_ref().map_or(0, encoded_len);
        }
        (self.bytes <= BODY_BYTES_MAX).then_some(self)
    }

    fn search_overflow(self, stock: &Stock, work: &mut usize) -> Option<Self> {
        let tries = Cell::new(0);
        let filled = self.fill(&mut 0, |name, salt| {
            let alike =
                (tries.get() < SEARCH_TRIES_MAX).then(|| stock.mempool.overflow_among(name.ids(), TRIES_MAX))?;
            tries.update(|tries| tries + alike.len().max(1));
            pick(alike.iter(), name, salt)
        });
        *work += tries.get();
        filled
    }

    /// Each peer's first few are tried for a name, so that no peer can hide another's.
    fn search_unchecked(self, batches: &[Arc<Batch>], work: &mut usize) -> Option<Self> {
        let mut index = Vec::new();
        for batch in batches {
            index.extend(batch.transactions.iter().map(|one| (IdPrefix::of(one.id()), &batch.peer, one)));
        }
        *work += index.len();
        index.sort_by_key(|&(prefix, peer, _)| (prefix, peer));
        let groups = index.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1));
        let index = Vec::from_iter(groups.flat_map(|group| group.iter().take(TRIES_MAX).copied()));

        let misses = Cell::new(0);
        let filled = self.fill(work, |name, salt| {
            let from_first = index[index.partition_point(|(prefix, ..)| *prefix < name.prefix())..].iter();
            let alike = from_first.take_while(|(prefix, ..)| *prefix == name.prefix());
            for &(.., one) in alike.take(SEARCH_TRIES_MAX - misses.get()) {
                if Name::of(one, salt) == *name {
                    return Some(one.clone());
                }
                misses.update(|misses| misses + 1);
            }
            None
        });
        *work += misses.get();
        filled
    }

    fn fill(mut self, work: &mut usize, find: impl Fn(&Name, &Salt) -> Option<SignedTransaction>) -> Option<Self> {
        for (found, name) in self.found.iter_mut().zip(&self.list.names).filter(|(found, _)| found.is_none()) {
            *found = find(name, &self.list.salt);
            *work += 1;
            self.bytes += found.as_ref().map_or(0, encoded_len);
        }
        (self.bytes <= BODY_BYTES_MAX).then_some(self)
    }
}

fn pick<'a>(
    mut alike: impl Iterator<Item = &'a SignedTransaction>,
    name: &Name,
    salt: &Salt,
) -> Option<SignedTransaction> {
    alike.find(|one| Name::of(one, salt) == *name).cloned()
}
