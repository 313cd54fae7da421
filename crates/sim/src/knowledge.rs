//! What each honest server could know as it started: what its peers held then, and which of them it has heard.
//!
//! It is gathered from the wires, never from what a server testifies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use troth_model::Timestamp;

/// A server that stays up this long after a vote arrives must remember it for good.
const TIME_TO_SAVE: Duration = Duration::from_secs(1);

/// A view, and whether the vote is a round's second.
pub type Step = (u64, bool);

#[derive(Default)]
pub struct Knowledge {
    held: BTreeMap<usize, Held>,
    /// Votes that arrived too lately to count: when, the holder, the signer and the vote.
    unsaved: Vec<(Timestamp, usize, usize, Step)>,
    starts: BTreeMap<usize, Start>,
}

/// What one server must be able to prove, even after a crash.
#[derive(Clone, Default)]
struct Held {
    final_view: u64,
    /// By signer.
    signed: BTreeMap<usize, Step>,
}

#[derive(Default)]
struct Start {
    peers: BTreeMap<usize, Held>,
    question: Vec<u8>,
    answered: BTreeSet<usize>,
    /// Those whose answers came while it was still asking.
    heard: BTreeSet<usize>,
}

impl Knowledge {
    pub fn passed_on(&mut self, holder: usize, signers: impl Iterator<Item = usize>, step: Step, is_final: bool) {
        let held = self.held.entry(holder).or_default();
        signers.for_each(|signer| held.note(signer, step));
        if is_final {
            held.final_view = held.final_view.max(step.0);
        }
    }

    pub fn received(&mut self, holder: usize, signer: usize, step: Step, now: Timestamp) {
        self.unsaved.push((now, holder, signer, step));
    }

    pub fn stopped(&mut self, server: usize, now: Timestamp) {
        self.settle(now);
        self.unsaved.retain(|&(_, holder, ..)| holder != server);
    }

    pub fn started(&mut self, server: usize, now: Timestamp) {
        self.settle(now);
        let mut peers = self.held.clone();
        peers.remove(&server);
        self.starts.insert(server, Start { peers, ..Start::default() });
    }

    fn settle(&mut self, now: Timestamp) {
        for (_, holder, signer, step) in self.unsaved.extract_if(.., |(time, ..)| now.since(*time) >= TIME_TO_SAVE) {
            self.held.entry(holder).or_default().note(signer, step);
        }
    }

    /// For a server that has lost data.
    pub fn discount(&mut self, holder: usize) {
        self.held.remove(&holder);
        self.starts.values_mut().for_each(|start| drop(start.peers.remove(&holder)));
    }

    /// `number` is the one that a question and its answers begin with.
    pub fn asked(&mut self, server: usize, number: &[u8]) {
        let start = self.starts.entry(server).or_default();
        (start.question, start.heard) = (number.into(), start.answered.clone());
    }

    pub fn answered(&mut self, server: usize, peer: usize, number: &[u8]) {
        if let Some(start) = self.starts.get_mut(&server).filter(|start| start.question == number) {
            start.answered.insert(peer);
        }
    }

    /// How many others can prove that `server` voted after `view`.
    pub fn witnesses(&self, server: usize, view: u64) -> usize {
        let is_witness = |held: &Held| held.signed.get(&server).is_some_and(|step| step.0 > view);
        self.held.iter().filter(|&(&holder, held)| holder != server && is_witness(held)).count()
    }

    /// The newest of its own votes that `server` should have been shown.
    pub fn shown(&self, server: usize) -> Step {
        self.heard_by(server).filter_map(|held| held.signed.get(&server).copied()).max().unwrap_or_default()
    }

    /// The newest view that a peer whom `server` heard, or more peers than it may leave `unheard`, knew to be final.
    pub fn owed(&self, server: usize, unheard: usize) -> u64 {
        let mut views = Vec::from_iter(self.starts[&server].peers.values().map(|held| held.final_view));
        views.sort();
        let widely_known = views.into_iter().nth_back(unheard);
        self.heard_by(server).map(|held| held.final_view).chain(widely_known).max().unwrap_or(0)
    }

    fn heard_by(&self, server: usize) -> impl Iterator<Item = &Held> {
        let start = &self.starts[&server];
        start.heard.iter().filter_map(|peer| start.peers.get(peer))
    }
}

impl Held {
    fn note(&mut self, signer: usize, step: Step) {
        let newest = self.signed.entry(signer).or_default();
        *newest = step.max(*newest);
    }
}
