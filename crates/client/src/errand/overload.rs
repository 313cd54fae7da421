//! When an errand may give up because the network is overloaded.
//!
//! A refusal costs a server half of what an answer does. If every refused phone went on to all the others, refusing
//! would add to the load, and an overload would outlast its cause. But liars must not be able to send a phone away.
//! So only signed [`BusyNote`]s count, and it takes more of them than liars can sign. See `journal/overload.md`.

use crate::{Client, Now};
use std::{collections::BTreeSet, time::Duration};
use troth_model::{BusyNote, Excess};

/// A liar can draw out an overload by this much, for the phones that ask it first.
const NOTE_LIFE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Overload {
    excess: Excess,
    voters: usize,
    /// The voters that have refused this very errand, each with a note of its own.
    refusers: BTreeSet<usize>,
    pub is_proven: bool,
}

impl Overload {
    pub fn new(excess: Excess, client: &Client) -> Self {
        let voters = client.certifier.trust().committee().0.len();
        Self { excess, voters, refusers: BTreeSet::new(), is_proven: false }
    }

    /// Takes the notes of a refusal. Says whether they brought the errand nearer to giving up.
    pub fn hear(&mut self, client: &Client, server: usize, notes: &[BusyNote], now: Now) -> bool {
        let (committee, time) = (client.certifier.trust().committee(), client.time(now));
        let counts = |note: &&BusyNote| {
            note.excess == self.excess
                && time.is_none_or(|time| time.since(note.time) <= NOTE_LIFE)
                && client.certifier.is_signed(note)
        };
        // Passed-on notes may be last week's, for all that a phone without the time can tell. And those about writes
        // may be about another member's.
        let heeds_others = time.is_some() && self.excess == Excess::Queries;
        let heeded = notes.iter().filter(|note| heeds_others || usize::from(note.server) == server);
        let signers = BTreeSet::from_iter(heeded.take(self.voters).filter(counts).map(|note| usize::from(note.server)));

        let is_new = signers.contains(&server) && self.refusers.insert(server);
        self.is_proven |= self.refusers.len() > committee.faults() || signers.len() >= committee.quorum();
        is_new || self.is_proven
    }

    /// Mirrors sign nothing, and may have room for a query when no voter has. Writes they only pass on.
    pub fn rules_out(&self, server: usize) -> bool {
        self.is_proven && (self.excess == Excess::Writes || server < self.voters)
    }
}
