//! Putting other leaders' blocks together. It never waits, and holds one turn of each leader's.

use commonware_cryptography::Digested;
use std::collections::BTreeMap;

use super::{
    ASKS_MAX,
    gathering::{Gathering, Stock},
    messages::{Ask, CompactBlock},
};
use crate::{
    PeerKey,
    block::{Block, Chain},
};

/// How often a list is looked at again. It may come a little before some gossip.
const RETRIES_MAX: u32 = 30;
/// How far from the open round a turn may be. So a liar gets new turns only as the chain moves on. A voter that lags by
/// more fetches its blocks whole.
const VIEWS_APART_MAX: u64 = 16;
/// What an honest leader sends one voter in a turn: the list, which the engine may repeat, and the answers.
const LISTS_MAX: u8 = 2 + ASKS_MAX;
/// After so much searching in one turn, only the leader's answer can supply what is lacking.
const WORK_MAX: usize = 1 << 16;

pub struct Assembly {
    chain: Chain,
    stock: Stock,
    by_leader: BTreeMap<PeerKey, Parts>,
}

/// What is to be done next.
#[derive(Debug)]
pub enum Step {
    Ask(PeerKey, Ask),
    Deliver(PeerKey, Digested<Block>),
}

#[derive(Default)]
struct Parts {
    view: u64,
    gathering: Option<Gathering>,
    lists: u8,
    asks: u8,
    work: usize,
    retries: u32,
    is_delivered: bool,
}

impl Assembly {
    pub fn new(chain: Chain, stock: Stock) -> Self {
        Self { chain, stock, by_leader: BTreeMap::new() }
    }

    pub fn hear_list(&mut self, peer: &PeerKey, bytes: &[u8], open_view: u64) -> Option<Step> {
        let parts = parts_of(&mut self.by_leader, &self.chain, peer, CompactBlock::view(bytes)?, open_view)?;
        count(&mut parts.lists, LISTS_MAX)?;
        let list = CompactBlock::decode(self.chain.history, bytes)?;
        let is_first = !parts.gathering.as_ref().is_some_and(|gathering| gathering.is_of(&list));
        parts.gathering = Gathering::new(list, parts.gathering.take());
        parts.search(&self.stock);
        // The gossip may be just behind, but to wait for it would slow whoever has missed it for good.
        match parts.gathering.as_ref().filter(|gathering| !gathering.is_whole()).map(Gathering::lacking) {
            Some(lacking) if is_first => parts.ask(peer, lacking),
            _ => parts.make_block(peer, &self.chain),
        }
    }

    /// Whether [`Self::retry`] may come to anything.
    pub fn is_waiting(&self) -> bool {
        self.by_leader.values().any(Parts::is_waiting)
    }

    pub fn retry(&mut self) -> Option<Step> {
        self.by_leader.iter_mut().filter(|(_, parts)| parts.is_waiting()).find_map(|(leader, parts)| {
            parts.retries += 1;
            parts.search(&self.stock);
            parts.make_block(leader, &self.chain)
        })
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
    fn is_waiting(&self) -> bool {
        self.gathering.is_some() && self.retries < RETRIES_MAX
    }

    fn search(&mut self, stock: &Stock) {
        if self.work < WORK_MAX {
            self.gathering = self.gathering.take().and_then(|gathering| gathering.search(stock, &mut self.work));
        }
    }

    fn make_block(&mut self, leader: &PeerKey, chain: &Chain) -> Option<Step> {
        let (head, body) = self.gathering.as_ref()?.parts()?;
        self.gathering = None;
        // Calls for a restart and suspensions go by the leader that the head names, so nobody may speak for another.
        let is_own = chain.servers.get(head.leader.into()) == Some(leader);
        // Two transactions had one name, or the leader lies.
        let (true, Ok(block)) = (is_own, Block::checked(chain, head, body)) else {
            return self.ask(leader, Vec::new());
        };
        self.is_delivered = true;
        Some(Step::Deliver(leader.clone(), block.digested()))
    }

    fn ask(&mut self, leader: &PeerKey, lacking: Vec<bool>) -> Option<Step> {
        count(&mut self.asks, ASKS_MAX)?;
        Some(Step::Ask(leader.clone(), Ask { view: self.view, lacking }))
    }
}
