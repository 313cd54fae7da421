//! How transactions become pending on every server.
//!
//! The server that a client chose sends its transaction to all the others, once, and nobody passes it further. Gossip
//! may be lost: that server still holds the transaction, and leads in its turn. Each server checks the signature as it
//! arrives, so that there is little left to check when a block must be voted on. See `journal/pending-transactions.md`.
//! Under a heavy load, a server that is not about to propose lets some gather first: see `deferral`.
//!
//! It is sent no faster than the links carry it, so that no member can make votes wait behind it: see `pace`.

mod deferral;
mod frames;
mod outbox;
mod pace;
mod unchecked;
mod waste;

pub use frames::Batches;
pub use pace::Pace;
pub use unchecked::{Batch, MESSAGE_BYTES_MAX, Unchecked};

use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc;
use troth_model::SignedTransaction;

use crate::{
    Intake, PeerKey, Refusal, Runtime,
    mempool::{Added, Mempool, TICK},
    signatures,
};
use frames::HEAD_BYTES_MAX;
use outbox::Outbox;
use waste::Waste;

/// A batch is closed once it reaches this size.
const BATCH_BYTES: usize = 1 << 20;
/// The channel carries 128 messages a second to each peer, and half of those may be acknowledgements.
const PAUSE_MIN: Duration = Duration::from_millis(16);
/// After a message of such a length, the pause is doubled. Each message wakes threads on every server, which costs more
/// than handling a few transactions does. A shorter message means a light load, and a longer one may need all the room
/// that `pace` gives it.
const STEADY_STREAM_BYTES: Range<usize> = 1 << 10..8 << 10;

#[derive(Clone)]
pub struct Gossip {
    pub intake: Arc<Intake>,
    pub mempool: Mempool,
    /// The pause after each batch. A lone transaction goes at once, and under load batches form by themselves.
    pub interval: Duration,
}

impl Gossip {
    /// Sends what the mempool has from clients. `news` only says that there is some, since gossip may have to wait for long.
    pub async fn tell(
        self,
        clock: impl Clock,
        pace: Pace,
        news: &mut mpsc::Receiver<SignedTransaction>,
        mut peers: impl Sender<PublicKey = PeerKey>,
    ) {
        let (mut outbox, bytes_per_s) = (Outbox::default(), waste::honest_bytes_per_s(self.mempool.lane_bytes_per_s()));
        loop {
            self.mempool.limit_ungossiped(pace.window());
            while news.try_recv().is_ok() {}
            if !self.mempool.has_ungossiped() && news.recv().await.is_none() {
                return;
            }
            let mut pause = self.interval.max(PAUSE_MIN);
            if let room @ 1.. = pace.room().min(BATCH_BYTES - HEAD_BYTES_MAX)
                && let Some(message) = outbox.next(&self.mempool, &pace, room)
            {
                if STEADY_STREAM_BYTES.contains(&message.len()) && message.len() < room / 2 {
                    pause *= 2;
                }
                pause = pause.max(Duration::from_secs_f64(message.len() as f64 / bytes_per_s as f64));
                peers.send(Recipients::All, message, false);
            }
            clock.sleep(pause).await;
        }
    }

    /// Blocks its thread while it checks signatures. They are checked together, which a forgery makes slow. But peers
    /// are known by their keys, so each can do that only once in a while.
    ///
    /// `proposes_soon` says whether this server is about to propose a block, and so needs all gossip in its mempool.
    pub async fn listen(
        self,
        mut runtime: impl Runtime,
        unchecked: Unchecked,
        mut heard: mpsc::UnboundedReceiver<Arc<Batch>>,
        proposes_soon: impl Fn() -> bool,
    ) {
        let mut accounts = BTreeMap::new();
        while let Some(messages) = deferral::next_messages(&mut heard, &runtime, self.interval, &proposes_soon).await {
            let now = runtime.current();
            let mut new = Vec::new();
            // A server that is catching up can use no gossip, and holds that against nobody.
            let (is_ready, mut seen) = (self.intake.is_open(), BTreeSet::new());
            for message in messages.iter().filter(|message| is_ready && !unchecked.is_disgraced(&message.peer, now)) {
                let mut wasted = Vec::new();
                for one in &message.transactions {
                    // No signature is checked again for a copy, which costs its sender nothing.
                    let is_new = !self.mempool.is_ordered(one.id()) && seen.insert((one.id(), one.signature().0));
                    match is_new.then(|| self.intake.screen(one)) {
                        Some(Ok(Some(screened))) => new.push((&message.peer, screened, one)),
                        Some(Err(Refusal::Busy)) => {
                            self.mempool.keep_overflow(&message.peer, one);
                            wasted.push(one);
                        }
                        _ => wasted.push(one),
                    }
                }
                let account = accounts.entry(message.peer.clone());
                let waste = account.or_insert_with(|| Waste::new(self.mempool.lane_bytes_per_s()));
                // A server that lags may have yet to execute the grant of a key.
                let may_be_members = |key: &_| self.intake.may_lack_grants() || self.intake.has_granted(key);
                if !waste.charge(&wasted, now, &mut runtime, may_be_members) {
                    unchecked.disgrace(&message.peer, now, "too many transactions that cannot be included");
                }
            }
            let transactions = Vec::from_iter(new.iter().map(|&(.., one)| one));
            let signed = signatures::check_new(&transactions, &self.mempool, &mut runtime);
            for ((peer, screened, transaction), is_signed) in new.into_iter().zip(signed) {
                if !is_signed {
                    unchecked.disgrace(peer, now, "a forged or malformed transaction");
                } else if self.intake.hold(screened, transaction).is_ok_and(|added| added != Added::New)
                    && !self.mempool.holds(transaction)
                {
                    self.mempool.keep_overflow(peer, transaction);
                }
            }
            // A leader looks twice as often at a stream, which makes up for half of the delay that its senders add.
            let is_stream = messages.iter().any(|message| STEADY_STREAM_BYTES.contains(&message.bytes()));
            let pause = if is_stream && proposes_soon() { self.interval / 2 } else { self.interval };
            drop(messages);
            runtime.sleep_until(now + pause).await;
        }
    }

    pub async fn keep_time(self, clock: impl Clock) {
        loop {
            clock.sleep(TICK).await;
            self.mempool.tick();
        }
    }
}

#[cfg(test)]
mod tests;
