//! How transactions become pending on every server.
//!
//! The server that a phone chose sends its transaction to all the others, once, and nobody passes it further. Gossip
//! may be lost: that server still holds the transaction, and leads in its turn. Each server checks the signature as it
//! arrives, so that there is little left to check when a block must be voted on. See `journal/pending-transactions.md`.

mod unchecked;

pub use unchecked::{MESSAGE_BYTES_MAX, Unchecked};

use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;
use troth_model::SignedTransaction;

use crate::{
    PeerKey, Runtime, Service,
    consensus::{encoded_len, write_transactions},
    pending::{Pending, TICK},
    signatures,
};
use unchecked::Batch;

/// A batch is closed once it reaches this size.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Gossip {
    pub service: Service,
    pub pending: Pending,
    /// The pause after each batch. A lone transaction goes at once, and under load batches form by themselves.
    pub interval: Duration,
}

impl Gossip {
    pub async fn tell(
        self,
        clock: impl Clock,
        mut news: mpsc::Receiver<SignedTransaction>,
        mut peers: impl Sender<PublicKey = PeerKey>,
    ) {
        while let Some(first) = news.recv().await {
            let (told, mut bytes) = (Vec::from_iter(batch(first, || news.try_recv().ok(), encoded_len)), Vec::new());
            write_transactions(&told, &mut bytes);
            peers.send(Recipients::All, bytes, false);
            self.pending.note_told(&told);
            clock.sleep(self.interval).await;
        }
    }

    /// Blocks its thread while it checks signatures. They are checked together, which a forgery makes slow. But peers
    /// are known by their keys, so each can do that only once in a while.
    pub async fn listen(
        self,
        mut runtime: impl Runtime,
        unchecked: Unchecked,
        mut heard: mpsc::UnboundedReceiver<Arc<Batch>>,
    ) {
        while let Some(first) = heard.recv().await {
            let (now, next, mut new) = (runtime.current(), runtime.current() + self.interval, Vec::new());
            let messages = Vec::from_iter(batch(first, || heard.try_recv().ok(), |message| message.bytes()));
            for message in messages.iter().filter(|message| !unchecked.is_disgraced(&message.peer, now)) {
                let screen = |one| Some((&message.peer, self.service.screen(one).ok()??, one));
                new.extend(message.transactions.iter().filter_map(screen));
            }
            let transactions = Vec::from_iter(new.iter().map(|&(.., one)| one));
            let signed = signatures::check_new(&transactions, &self.pending, &mut runtime);
            for ((peer, signer, transaction), is_signed) in new.into_iter().zip(signed) {
                if is_signed {
                    self.pending.add(signer, transaction);
                } else {
                    unchecked.disgrace(peer, now, "a forged or malformed transaction");
                }
            }
            drop(messages);
            runtime.sleep_until(next).await;
        }
    }

    pub async fn keep_time(self, clock: impl Clock) {
        loop {
            clock.sleep(TICK).await;
            self.pending.tick();
        }
    }
}

/// `first`, and what else is waiting, until the batch is full.
fn batch<T>(first: T, mut waiting: impl FnMut() -> Option<T>, len: impl Fn(&T) -> usize) -> impl Iterator<Item = T> {
    let mut bytes = 0;
    std::iter::successors(Some(first), move |last| {
        bytes += len(last);
        (bytes < BATCH_BYTES).then(&mut waiting)?
    })
}

#[cfg(test)]
mod tests;
