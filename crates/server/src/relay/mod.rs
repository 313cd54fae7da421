//! How previews and blocks travel without the transactions that gossip has brought already.
//!
//! A preview goes as a *list* of short names, and carries whole only what the leader has not yet gossiped. A voter that
//! lacks any other asks the leader. A block goes as an *outline*: its header, and which of the list it includes.
//!
//! None of it is trusted. What a voter puts together counts as a block only if the header commits to those very bytes.
//! If all else fails, the block log fetches the whole block once a quorum has voted for it. See `journal/relay.md`.

mod assembly;
mod gathering;
mod messages;
mod shelf;
mod turn;

pub use assembly::{Assembly, Step};
pub use gathering::Stock;
pub use messages::{BITMAP_MESSAGE_BYTES_MAX, NAMES_BYTES_MAX};
pub use shelf::Shelf;

use commonware_p2p::{Message, Receiver, Recipients, Sender};
use futures::{Stream, StreamExt, stream};
use rand::RngExt;
use std::time::Duration;
use tokio::sync::mpsc;

use crate::{PeerKey, Runtime, consensus::Witness, execution::Mailbox, pending::Pending};
use messages::Ask;
use shelf::Own;
use turn::Turn;

/// In one round a voter asks once for what it lacks, and once for all if the block does not come out right.
const ASKS_MAX: u8 = 2;
const RETRY: Duration = Duration::from_millis(5);

pub struct Relay {
    pub assembly: Assembly,
    pub pending: Pending,
    pub witness: Witness,
    pub executor: Mailbox,
    pub shelf: Shelf,
    pub own: mpsc::UnboundedReceiver<Own>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    List,
    Outline,
    Ask,
}

impl Relay {
    pub async fn run(
        mut self,
        mut runtime: impl Runtime,
        [mut lists, mut outlines, mut asks]: [(impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>);
            3],
    ) {
        let (mut turn, mut next_retry) = (None::<Turn>, runtime.current());
        let mut heard = by_turns([(Kind::List, lists.1), (Kind::Outline, outlines.1), (Kind::Ask, asks.1)]);
        loop {
            // A timer is not ready when it is first polled, so it would always lose to a flood of messages.
            if self.assembly.is_waiting() && runtime.current() >= next_retry {
                let step = self.assembly.retry(self.open_view());
                self.take(step, &mut asks.0);
                next_retry = runtime.current() + RETRY;
            }
            tokio::select! {
                biased;
                Some(own) = self.own.recv() => match own {
                    Own::Preview(preview) => {
                        let (turn, untold) = (turn.insert(Turn::new(preview, runtime.random())), self.pending.untold());
                        if let Some(list) = turn.list(|_, one| untold.contains(&one.id())) {
                            lists.0.send(Recipients::All, list.encode(), true);
                        }
                    }
                    Own::Block(block, recipients) => {
                        if let Some(outline) = turn.as_ref().and_then(|turn| turn.outline(block.inner())) {
                            outlines.0.send(recipients, outline.encode(), true);
                        }
                    }
                },
                message = heard.next() => {
                    let Some((kind, Ok((peer, bytes)))) = message else { return };
                    let (bytes, open_view) = (bytes.as_ref(), self.open_view());
                    let step = match kind {
                        Kind::List => self.assembly.hear_list(&peer, bytes, open_view),
                        Kind::Outline => self.assembly.hear_outline(&peer, bytes, open_view),
                        Kind::Ask => {
                            if let Some(list) = Ask::decode(bytes).and_then(|ask| turn.as_mut()?.answer(&peer, &ask)) {
                                lists.0.send(Recipients::One(peer), list.encode(), true);
                            }
                            None
                        }
                    };
                    self.take(step, &mut asks.0);
                }
                () = runtime.sleep_until(next_retry), if self.assembly.is_waiting() => {}
            }
        }
    }

    /// For previews, a round opens as soon as the block before it is with the executor, though its votes are not in.
    fn open_view(&self) -> u64 {
        self.witness.certified_view().max(self.executor.asked_view()) + 1
    }

    fn take(&self, step: Option<Step>, asks: &mut impl Sender<PublicKey = PeerKey>) {
        match step {
            Some(Step::Ask(leader, ask)) => {
                let lacking = ask.lacking.iter().filter(|&&is_lacking| is_lacking).count();
                tracing::debug!(view = ask.view, lacking, of = ask.lacking.len(), "asked the leader");
                asks.send(Recipients::One(leader), ask.encode(), true);
            }
            Some(Step::Foresee(preview)) => self.executor.foresee(preview),
            Some(Step::Deliver(leader, block)) => self.shelf.put(leader, block),
            None => {}
        }
    }
}

/// A channel that has been heard goes behind the others. No chance is involved, so a simulation repeats itself.
fn by_turns<R: Receiver>(
    channels: [(Kind, R); 3],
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
