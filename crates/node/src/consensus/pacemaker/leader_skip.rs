//! Ends the round of a leader that keeps losing as soon as it proposes, and not when the round times out.
//!
//! The engine treats a proposal that the application declines to verify as a timeout. A timeout may come at any moment,
//! so this is safe however servers' records differ. If a quorum votes for the block anyway, it is certified as usual.

use commonware_consensus::{Automaton, CertifiableAutomaton, Handoff, types::Round};
use commonware_cryptography::blake3::Digest;
use commonware_utils::channel::oneshot::{self, Receiver};

use super::leader_reputation::LeaderReputation;
use crate::{block::Slot, consensus::EMPTY_VIEWS};

#[derive(Clone)]
pub struct LeaderSkip<A> {
    pub automaton: A,
    pub leaders: LeaderReputation,
}

impl<A: Automaton<Context = Slot, Digest = Digest>> Automaton for LeaderSkip<A> {
    type Context = Slot;
    type Digest = Digest;

    async fn propose(&mut self, slot: Slot) -> Receiver<Digest> {
        self.automaton.propose(slot).await
    }

    async fn verify(&mut self, slot: Slot, block: Digest) -> Receiver<bool> {
        let view = slot.round.view().get();
        if view <= EMPTY_VIEWS || self.leaders.passes_over(view) {
            let (_, closed) = oneshot::channel();
            return closed;
        }
        self.automaton.verify(slot, block).await
    }
}

impl<A: CertifiableAutomaton<Context = Slot, Digest = Digest>> CertifiableAutomaton for LeaderSkip<A> {
    async fn prepare(&mut self, slot: Slot) -> Receiver<Handoff<Digest>> {
        self.automaton.prepare(slot).await
    }

    async fn certify(&mut self, round: Round, block: Digest) -> Receiver<bool> {
        self.automaton.certify(round, block).await
    }
}
