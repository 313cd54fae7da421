//! Putting other leaders' previews and blocks together. It never waits, and holds one turn of each leader's.

use commonware_cryptography::Digested;
use std::collections::BTreeMap;

use super::{
    ASKS_MAX,
    gathering::{Gathering, Stock},
    messages::{Ask, List, Outline},
};
use crate::{
    PeerKey,
    consensus::{Block, Chain},
    execution::Preview,
};

/// How often a list is looked at again. It may come a little before some gossip, or the certificate that opens its round.
const RETRIES_MAX: u32 = 30;
/// How far from the open round a turn may be. So a liar gets new turns only as the chain moves on. A voter that lags by
/// more fetches its blocks whole.
const VIEWS_APART_MAX: u64 = 16;
/// What an honest leader sends one voter in a turn: an early list, one in its place, and the answers; the outline, which the
/// engine may repeat.
const LISTS_MAX: u8 = 2 + ASKS_MAX;
const OUTLINES_MAX: u8 = 2;
/// After so much searching in one turn, only the leader's answer can supply what is lacking.
const WORK_MAX: usize = 1 << 16;

pub struct Assembly {
    chain: Chain,
    stock: Stock,
    by_leader: BTreeMap<PeerKey, Parts>,
    heeded_view: u64,
}

/// What is to be done next.
#[derive(Debug)]
pub enum Step {
    Ask(PeerKey, Ask),
    Foresee(Preview),
    Deliver(PeerKey, Digested<Block>),
}

#[derive(Default)]
struct Parts {
    view: u64,
    gathering: Option<Gathering>,
    outline: Option<Outline>,
    lists: u8,
    outlines: u8,
    asks: u8,
    work: usize,
    retries: u32,
    is_delivered: bool,
}

impl Assembly {
    pub fn new(chain: Chain, stock: Stock) -> Self {
        Self { chain, stock, by_leader: BTreeMap::new(), heeded_view: 0 }
    }

    pub fn hear_list(&mut self, peer: &PeerKey, bytes: &[u8], open_view: u64) -> Option<Step> {
        let parts = parts_of(&mut self.by_leader, &self.chain, peer, List::view(bytes)?, open_view)?;
        count(&mut parts.lists, LISTS_MAX)?;
        let list = List::decode(self.chain.network, bytes)?;
        let is_first = !parts.gathering.as_ref().is_some_and(|gathering| gathering.is_of(&list));
        parts.gathering = Gathering::new(list, parts.gathering.take());
        parts.search(&self.stock);
        // The gossip may be just behind, but to wait for it would slow whoever has missed it for good.
        let short = parts.gathering.as_ref().filter(|gathering| is_first && !gathering.is_whole());
        let lacking = short.map(Gathering::lacking);
        lacking.and_then(|lacking| parts.ask(peer, lacking)).or_else(|| self.advance(peer, open_view))
    }

    pub fn hear_outline(&mut self, peer: &PeerKey, bytes: &[u8], open_view: u64) -> Option<Step> {
        let parts = parts_of(&mut self.by_leader, &self.chain, peer, Outline::view(bytes)?, open_view)?;
        count(&mut parts.outlines, OUTLINES_MAX)?;
        parts.outline = Some(Outline::decode(bytes)?);
        parts.search(&self.stock);
        self.advance(peer, open_view)
    }

    /// Whether [`Self::retry`] may come to anything.
    pub fn is_waiting(&self) -> bool {
        let is_unheeded = |parts: &Parts| parts.gathering.is_some() && parts.view > self.heeded_view;
        self.by_leader.values().any(|parts| is_unheeded(parts) && parts.retries < RETRIES_MAX)
    }

    pub fn retry(&mut self, open_view: u64) -> Option<Step> {
        self.by_leader.values_mut().for_each(|parts| parts.retries = parts.retries.saturating_add(1));
        let leader = self.chain.leader(open_view).clone();
        let is_due =
            |parts: &&mut Parts| parts.view == open_view && parts.retries <= RETRIES_MAX && parts.gathering.is_some();
        self.by_leader.get_mut(&leader).filter(is_due)?.search(&self.stock);
        self.advance(&leader, open_view)
    }

    fn advance(&mut self, leader: &PeerKey, open_view: u64) -> Option<Step> {
        let parts = self.by_leader.get_mut(leader)?;
        if parts.outline.is_some() {
            return parts.make_block(leader, &self.chain);
        }
        // Only the leader of the round that is open is heeded, and only once. So a liar can waste one block's execution in
        // its own turn, which it could do with a block as well.
        let is_wanted = parts.view == open_view && self.heeded_view < open_view;
        let gathering = parts.gathering.as_ref().filter(|gathering| is_wanted && gathering.is_whole())?;
        self.heeded_view = open_view;
        gathering.preview().map(Step::Foresee)
    }
}

/// `None` unless `peer` leads `view` near the open one, has spoken of no later one, and still owes its block.
fn parts_of<'a>(
    by_leader: &'a mut BTreeMap<PeerKey, Parts>,
    chain: &Chain,
    peer: &PeerKey,
    view: u64,
    open_view: u64,
) -> Option<&'a mut Parts> {
    let is_due = chain.leader(view) == peer && view.abs_diff(open_view) <= VIEWS_APART_MAX;
    let parts = is_due.then(|| by_leader.entry(peer.clone()).or_default())?;
    if parts.view < view {
        *parts = Parts { view, ..Parts::default() };
    }
    (parts.view == view && !parts.is_delivered).then_some(parts)
}

/// Counts one more, or gives `None` if there have been enough.
fn count(so_far: &mut u8, max: u8) -> Option<()> {
    (*so_far < max).then(|| *so_far += 1)
}

impl Parts {
    fn search(&mut self, stock: &Stock) {
        if self.work < WORK_MAX {
            self.gathering = self.gathering.take().and_then(|gathering| gathering.search(stock, &mut self.work));
        }
    }

    fn make_block(&mut self, leader: &PeerKey, chain: &Chain) -> Option<Step> {
        let Outline { header, included } = self.outline.as_ref()?;
        let body = self.gathering.as_ref().map_or(Some(Vec::new()), |gathering| gathering.body(included))?;
        self.gathering = None;
        // The list was lost, or two transactions had one name, or the leader lies.
        let Ok(block) = Block::checked(chain, header.clone(), body) else { return self.ask(leader, Vec::new()) };
        (self.outline, self.is_delivered) = (None, true);
        Some(Step::Deliver(leader.clone(), block.digested()))
    }

    fn ask(&mut self, leader: &PeerKey, lacking: Vec<bool>) -> Option<Step> {
        count(&mut self.asks, ASKS_MAX)?;
        Some(Step::Ask(leader.clone(), Ask { view: self.view, lacking }))
    }
}
