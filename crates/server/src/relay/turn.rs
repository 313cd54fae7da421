//! This server's own turn as leader: what it sends, and what it sends again.

use std::collections::BTreeMap;
use troth_model::SignedTransaction;

use super::{
    ASKS_MAX,
    messages::{Ask, List, Name, Outline, Salt},
};
use crate::{PeerKey, consensus::Block, execution::Preview};

pub struct Turn {
    candidates: Vec<SignedTransaction>,
    /// It carries nothing.
    bare: List,
    answers: BTreeMap<PeerKey, u8>,
}

impl Turn {
    pub fn new(mut preview: Preview, salt: Salt) -> Self {
        let candidates = std::mem::take(&mut preview.candidates);
        let names = candidates.iter().map(|one| Name::of(one, &salt)).collect();
        Self { candidates, bare: List { preview, salt, names }, answers: BTreeMap::new() }
    }

    /// An empty block needs none.
    pub fn list(&self, is_carried: impl Fn(usize, &SignedTransaction) -> bool) -> Option<List> {
        let carried = self.candidates.iter().enumerate().filter(|&(place, one)| is_carried(place, one));
        let mut list = self.bare.clone();
        list.preview.candidates.extend(carried.map(|(_, one)| one.clone()));
        (!list.names.is_empty()).then_some(list)
    }

    /// `None` for a block of an earlier turn, whose round is over.
    pub fn outline(&self, block: &Block) -> Option<Outline> {
        let mut body = block.transactions().iter().peekable();
        let included = self.candidates.iter().map(|one| body.next_if(|next| next.id() == one.id()).is_some());
        let outline = Outline { header: block.header().clone(), included: included.collect() };
        (outline.header.view == self.bare.preview.view).then_some(outline)
    }

    /// A few bytes ask for a whole block, so each peer is answered only as often as an honest one asks.
    pub fn answer(&mut self, peer: &PeerKey, ask: &Ask) -> Option<List> {
        let answers = self.answers.entry(peer.clone()).or_default();
        if ask.view != self.bare.preview.view || *answers == ASKS_MAX {
            return None;
        }
        *answers += 1;
        self.list(|place, _| ask.lacking.get(place) != Some(&false))
    }
}
