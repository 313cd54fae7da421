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
            let time = time.unwrap_or(now.wall);
            note.excess == self.excess
                && time.since(note.time).max(note.time.since(time)) <= NOTE_LIFE
                && client.certifier.is_signed(note)
        };
        let signers = BTreeSet::from_iter(notes.iter().take(self.voters).filter(counts).map(|note| note.server));
        let is_new = signers.iter().any(|&signer| usize::from(signer) == server) && self.refusers.insert(server);

        self.is_proven |= match self.excess {
            // By a wrong wall clock, last week's notes pass for new. But then no honest server's do.
            Excess::Queries if time.is_none() && self.refusers.len() <= committee.faults() => false,
            Excess::Queries => signers.len() >= committee.quorum(),
            // One that was passed on may be about another member's writes.
            Excess::Writes => self.refusers.len() > 2 * committee.faults(),
        };
        is_new || self.is_proven
    }

    /// Mirrors sign nothing, and may have room for a query when no voter has. Writes they only pass on.
    pub fn rules_out(&self, server: usize) -> bool {
        self.is_proven && (self.excess == Excess::Writes || server < self.voters)
    }
}
