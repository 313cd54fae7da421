//! How blocks travel without the transactions that gossip has brought already.
//!
//! A block goes as a *list*: its head, and a short name for each transaction. The list carries whole only what the leader
//! has not yet gossiped. A voter that lacks any other asks the leader.
//!
//! None of it is trusted. What a voter puts together counts as a block only if the head commits to those very bytes.
//! If all else fails, the block log fetches the whole block once a quorum has voted for it. See `journal/relay.md`.

mod assembly;
mod gathering;
mod messages;
mod own_proposal;
mod slow_asks;

pub use assembly::{Assembly, Step};
pub use gathering::Stock;
pub(crate) use messages::Salt;
pub use messages::{ASK_BYTES_MAX, NAMES_BYTES_MAX, whole_proposal};
pub(crate) use own_proposal::OwnProposal;
pub use slow_asks::SlowAsks;

use commonware_p2p::{Message, Receiver, Recipients, Sender};
use futures::{Stream, StreamExt, stream};
use rand::RngExt;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::mpsc;

use crate::{
    Intake, PeerKey, Runtime,
    block::Block,
    consensus::{Own, ProposalBuffer, VoteTracker},
    mempool::Mempool,
    ordering::Orderer,
};
use messages::Ask;

/// In one round a voter asks once for what it lacks, and once for all if the block does not come out right.
const ASKS_MAX: u8 = 2;
const RETRY: Duration = Duration::from_millis(5);

pub struct Relay {
    pub assembly: Assembly,
    pub slow_asks: SlowAsks,
    pub intake: Arc<Intake>,
    pub mempool: Mempool,
    pub orderer: Orderer,
    pub vote_tracker: VoteTracker,
    pub proposal_buffer: ProposalBuffer,
    pub own: mpsc::UnboundedReceiver<Own>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    CompactBlock,
    Ask,
}

impl Relay {
    pub async fn run(
        mut self,
        mut runtime: impl Runtime,
        [mut lists, mut asks]: [(impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>); 2],
    ) {
        let (mut turn, mut next_retry) = (None::<OwnProposal>, runtime.current());
        let mut heard = by_turns([(Kind::CompactBlock, lists.1), (Kind::Ask, asks.1)]);
        loop {
            // Voters that hold another signature would all ask. No leader can feign that, so no round need be lost to learn it.
            for signer in self.mempool.take_signed_twice() {
                let view = self.vote_tracker.certified_view();
                self.orderer.throttle(signer, self.slow_asks.throttle_from(view), view);
            }
            // A timer is not ready when it is first polled, so it would always lose to a flood of messages.
            if self.assembly.is_waiting() && runtime.current() >= next_retry {
                let step = self.assembly.retry();
                self.take(step, &mut asks.0, runtime.current());
                next_retry = runtime.current() + RETRY;
            }
            tokio::select! {
                biased;
                Some((block, recipients)) = self.own.recv() => {
                    // The engine may send a block again. A new turn would have another salt, and its asks would start afresh.
                    turn.take_if(|turn| turn.head() != block.inner().head());
                    let turn = turn.get_or_insert_with(|| OwnProposal::new(block, runtime.random()));
                    let ungossiped = self.mempool.ungossiped();
                    lists.0.send(recipients, turn.list(|_, one| ungossiped.contains(&one.id())).encode(), true);
                }
                message = heard.next() => {
                    let Some((kind, Ok((peer, bytes)))) = message else { return };
                    let bytes = bytes.as_ref();
                    let step = match kind {
                        Kind::CompactBlock => self.assembly.hear_list(&peer, bytes, self.vote_tracker.certified_view() + 1),
                        Kind::Ask => {
                            if let Some(list) = Ask::decode(bytes).and_then(|ask| turn.as_mut()?.answer(&peer, &ask)) {
                                lists.0.send(Recipients::One(peer), list.encode(), true);
                            }
                            None
                        }
                    };
                    self.take(step, &mut asks.0, runtime.current());
                }
                () = runtime.sleep_until(next_retry), if self.assembly.is_waiting() => {}
            }
        }
    }

    fn take(&mut self, step: Option<Step>, asks: &mut impl Sender<PublicKey = PeerKey>, now: SystemTime) {
        match step {
            Some(Step::Ask(leader, ask)) => {
                let lacking = ask.lacking.iter().filter(|&&is_lacking| is_lacking).count();
                tracing::debug!(view = ask.view, lacking, of = ask.lacking.len(), "asked the leader");
                asks.send(Recipients::One(leader.clone()), ask.encode(), true);
                self.slow_asks.note_ask(leader, ask, now);
            }
            // The engine casts its first vote for any block that it finds on the proposal buffer.
            Some(Step::Deliver(leader, block)) if self.orderer.is_welcome(block.inner()) => {
                self.throttle_if_late(&leader, block.inner(), now);
                self.proposal_buffer.put(leader, block)
            }
            Some(Step::Deliver(..)) | None => {}
        }
    }

    fn throttle_if_late(&mut self, leader: &PeerKey, block: &Block, now: SystemTime) {
        let head = block.head();
        if let Some(signer) = self.slow_asks.late_signer(leader, block, now, |key| self.intake.owner(key))
            && let Some(throttle) = self.slow_asks.blame(signer, head.leader, head.view)
        {
            self.orderer.throttle(signer, throttle, head.view);
        }
    }
}

/// A channel that has been heard goes behind the others. No chance is involved, so a simulation repeats itself.
fn by_turns<R: Receiver>(
    channels: [(Kind, R); 2],
) -> impl Stream<Item = (Kind, Result<Message<R::PublicKey>, R::Error>)> + Unpin {
    stream::select_all(channels.map(|(kind, channel)| {
        Box::pin(stream::unfold(
            channel,
            move |mut channel| async move { Some(((kind, channel.recv().await), channel)) },
        ))
    }))
}

#[cfg(test)]
pub mod tests;
