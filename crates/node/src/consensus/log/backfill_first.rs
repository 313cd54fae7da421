//! Keeps a validator that is far behind from fetching each new block three times.
//!
//! Its gossip comes too late for it to assemble proposals. So the engine would fetch each block once that is notarized, the
//! [hedge](super::hedged_fetch) would fetch it again, and the block log once more when it is final. On a modest link that
//! leaves no room to catch up. Here the hedge is off, and the engine's fetch waits. It is dropped if the others finalize the block meanwhile.

use commonware_consensus::{Automaton, CertifiableAutomaton, Handoff, types::Round};
use commonware_cryptography::blake3::Digest;
use commonware_utils::channel::oneshot::{self, Receiver};
use std::{sync::Arc, time::Duration};

use super::proposal_buffer::ProposalBuffer;
use crate::{
    Runtime, Status,
    block::Slot,
    consensus::{VIEWS_KEPT, VoteTracker},
};

/// A view's usual timeout. If the block is still not final by then, the quorum may need this validator.
const FETCH_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Lag {
    pub status: Arc<Status>,
    pub vote_tracker: VoteTracker,
}

pub struct BackfillFirst<A, R> {
    pub automaton: A,
    pub runtime: Arc<R>,
    pub lag: Lag,
    pub proposal_buffer: ProposalBuffer,
}

impl Lag {
    pub fn is_far_behind(&self) -> bool {
        self.status.executed_view() + VIEWS_KEPT.get() < self.vote_tracker.final_view()
    }
}

impl<A: Clone, R> Clone for BackfillFirst<A, R> {
    fn clone(&self) -> Self {
        let Self { automaton, runtime, lag, proposal_buffer } = self;
        Self {
            automaton: automaton.clone(),
            runtime: runtime.clone(),
            lag: lag.clone(),
            proposal_buffer: proposal_buffer.clone(),
        }
    }
}

impl<A: Automaton<Context = Slot, Digest = Digest>, R: Runtime> Automaton for BackfillFirst<A, R> {
    type Context = Slot;
    type Digest = Digest;

    async fn propose(&mut self, slot: Slot) -> Receiver<Digest> {
        self.automaton.propose(slot).await
    }

    async fn verify(&mut self, slot: Slot, block: Digest) -> Receiver<bool> {
        self.automaton.verify(slot, block).await
    }
}

impl<A: CertifiableAutomaton<Context = Slot, Digest = Digest>, R: Runtime> CertifiableAutomaton
    for BackfillFirst<A, R>
{
    async fn prepare(&mut self, slot: Slot) -> Receiver<Handoff<Digest>> {
        self.automaton.prepare(slot).await
    }

    async fn certify(&mut self, round: Round, block: Digest) -> Receiver<bool> {
        if !self.lag.is_far_behind() || self.proposal_buffer.has(block) {
            return self.automaton.certify(round, block).await;
        }
        let ((mut sender, verdict), mut automaton) = (oneshot::channel(), self.automaton.clone());
        self.runtime.child("late_fetch").spawn(async move |clock| {
            let certify = async {
                clock.sleep(FETCH_DELAY).await;
                automaton.certify(round, block).await.await
            };
            tokio::select! {
                biased;
                () = sender.closed() => {}
                verdict = certify => drop(verdict.map(|verdict| sender.send(verdict))),
            }
        });
        verdict
    }
}
