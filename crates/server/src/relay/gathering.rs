//! Finding the transactions that a list names.

use troth_model::SignedTransaction;

use super::messages::{List, Name, Salt};
use crate::{
    consensus::{BODY_BYTES_MAX, encoded_len},
    execution::Preview,
    gossip::Unchecked,
    pending::Pending,
};

/// Of the transactions whose ids begin alike, so many are tried for a name. Any other is asked for.
const TRIES_MAX: usize = 4;

/// Where a server has the transactions that gossip brought.
pub struct Stock {
    pub pending: Pending,
    pub unchecked: Unchecked,
}

pub struct Gathering {
    /// What it carried has been taken out.
    list: List,
    /// One for each name. No signature here counts as checked.
    found: Vec<Option<SignedTransaction>>,
}

impl Gathering {
    /// What an `earlier` copy of the list has found is kept.
    pub fn new(mut list: List, earlier: Option<Self>) -> Self {
        let carried = std::mem::take(&mut list.preview.candidates);
        let earlier = earlier.filter(|earlier| earlier.list.salt == list.salt && earlier.list.names == list.names);
        let found = earlier.map_or_else(|| vec![None; list.names.len()], |earlier| earlier.found);
        let mut gathering = Self { list, found };
        gathering.take_carried(carried);
        gathering
    }

    pub fn search(&mut self, stock: &Stock) {
        // Taken first, or one that is being checked could slip from here to there unseen.
        let unchecked = stock.unchecked.batches();
        self.fill(|name, salt| pick(stock.pending.among(name.ids(), TRIES_MAX).iter(), name, salt));
        if !self.is_whole() {
            self.search_among(unchecked.iter().flat_map(|batch| batch.transactions.iter().cloned()).collect());
        }
    }

    pub fn is_whole(&self) -> bool {
        self.found.iter().all(Option::is_some)
    }

    pub fn lacking(&self) -> Vec<bool> {
        self.found.iter().map(Option::is_none).collect()
    }

    /// A liar could name one large transaction over and over, so the size is checked here.
    pub fn preview(&self) -> Option<Preview> {
        let candidates: Vec<_> = self.found.iter().cloned().collect::<Option<_>>()?;
        let fits = candidates.iter().map(encoded_len).sum::<usize>() <= BODY_BYTES_MAX;
        fits.then(|| Preview { candidates, ..self.list.preview.clone() })
    }

    /// `None` while any of them is lacking.
    pub fn body(&self, included: &[bool]) -> Option<Vec<SignedTransaction>> {
        self.found.iter().zip(included).filter(|&(_, &is_in)| is_in).map(|(found, _)| found.clone()).collect()
    }

    /// They come in the order of their names, so none is missed however many ids begin alike.
    fn take_carried(&mut self, carried: Vec<SignedTransaction>) {
        let mut places = self.found.iter_mut().zip(&self.list.names);
        for one in carried {
            let name = Name::of(&one, &self.list.salt);
            let Some((found, _)) = places.find(|(_, other)| **other == name) else { return };
            *found = Some(one);
        }
    }

    fn search_among(&mut self, mut some: Vec<SignedTransaction>) {
        some.sort_by_key(SignedTransaction::id);
        self.fill(|name, salt| {
            let ids = name.ids();
            let from_first = some[some.partition_point(|one| one.id() < *ids.start())..].iter();
            pick(from_first.take_while(|one| ids.contains(&one.id())).take(TRIES_MAX), name, salt)
        });
    }

    fn fill(&mut self, find: impl Fn(&Name, &Salt) -> Option<SignedTransaction>) {
        for (found, name) in self.found.iter_mut().zip(&self.list.names).filter(|(found, _)| found.is_none()) {
            *found = find(name, &self.list.salt);
        }
    }
}

fn pick<'a>(
    mut alike: impl Iterator<Item = &'a SignedTransaction>,
    name: &Name,
    salt: &Salt,
) -> Option<SignedTransaction> {
    alike.find(|one| Name::of(one, salt) == *name).cloned()
}
