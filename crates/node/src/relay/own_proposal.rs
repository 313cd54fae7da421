//! This server's own turn as leader: what it sends, and what it sends again.

use commonware_cryptography::Digested;
use std::collections::BTreeMap;
use troth_model::SignedTransaction;

use super::{
    ASKS_MAX,
    messages::{Ask, CompactBlock, Name, Salt},
};
use crate::{
    PeerKey,
    block::{Block, Head},
};

pub struct OwnProposal {
    block: Digested<Block>,
    salt: Salt,
    names: Vec<Name>,
    answers: BTreeMap<PeerKey, u8>,
}

impl OwnProposal {
    pub fn new(block: Digested<Block>, salt: Salt) -> Self {
        let names = block.inner().transactions().iter().map(|one| Name::of(one, &salt)).collect();
        Self { block, salt, names, answers: BTreeMap::new() }
    }

    pub fn head(&self) -> &Head {
        self.block.inner().head()
    }

    pub fn list(&self, is_carried: impl Fn(usize, &SignedTransaction) -> bool) -> CompactBlock {
        let numbered = self.block.inner().transactions().iter().enumerate();
        let carried = numbered.filter(|&(place, one)| is_carried(place, one)).map(|(_, one)| one.clone()).collect();
        CompactBlock { head: self.head().clone(), salt: self.salt, names: self.names.clone(), carried }
    }

    /// A few bytes ask for a whole block, so each peer is answered only as often as an honest one asks.
    pub fn answer(&mut self, peer: &PeerKey, ask: &Ask) -> Option<CompactBlock> {
        let view = self.head().view;
        let answers = self.answers.entry(peer.clone()).or_default();
        if ask.view != view || *answers == ASKS_MAX {
            return None;
        }
        *answers += 1;
        Some(self.list(|place, _| ask.lacking.get(place) != Some(&false)))
    }
}
