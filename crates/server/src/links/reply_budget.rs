//! Limits the bytes of old blocks that one peer is sent each second.
//!
//! A request takes a few dozen bytes and its reply can take megabytes, so a limit on the number of requests would let a
//! faulty validator fill this server's link and disk. A peer that has overdrawn its budget has its requests delayed
//! rather than dropped, because an honest peer notices a dropped request only when it times out.

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Clock, IoBufs};
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fmt,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

use crate::PeerKey;

/// Replay executes about 4 MB a second, so any one peer can feed it twice over.
const BYTES_PER_SECOND: u64 = 8_000_000;
/// How much unused budget a peer can save. That is about the 32 full blocks that the block log asks for at once.
const SAVED_MAX: Duration = Duration::from_secs(8);
/// A peer that would have to wait longer is not served. It would soon time out and ask another server anyway.
const DELAY_MAX: Duration = Duration::from_secs(1);
/// Requests and replies share a channel, and their format is private to the library. Any longer message is a reply.
const REQUEST_BYTES_MAX: usize = 128;

/// Wraps both ends of the channel for missing blocks.
pub fn limit_replies<S, R, C>(clock: C, (sender, receiver): (S, R)) -> (ReplySender<S, C>, RequestReceiver<R, C>) {
    let budgets = Arc::new(Budgets { clock, full_at: Mutex::default() });
    (
        ReplySender { network: sender, budgets: budgets.clone() },
        RequestReceiver { network: receiver, budgets, delayed: FuturesUnordered::new() },
    )
}

struct Budgets<C> {
    clock: C,
    /// When each peer's budget will be full again.
    full_at: Mutex<BTreeMap<PeerKey, SystemTime>>,
}

impl<C: Clock> Budgets<C> {
    /// Returns how long the peer must now wait until its budget is no longer overdrawn.
    fn charge(&self, peer: &PeerKey, bytes: usize) -> Duration {
        let now = self.clock.current();
        let mut peers = self.full_at.lock();
        let full_at = peers.entry(peer.clone()).or_insert(now);
        *full_at = now.max(*full_at) + Duration::from_nanos(bytes as u64 * 1_000_000_000 / BYTES_PER_SECOND);
        full_at.duration_since(now + SAVED_MAX).unwrap_or_default()
    }
}

pub struct ReplySender<S, C> {
    network: S,
    budgets: Arc<Budgets<C>>,
}

impl<S: Clone, C> Clone for ReplySender<S, C> {
    fn clone(&self) -> Self {
        Self { network: self.network.clone(), budgets: self.budgets.clone() }
    }
}

impl<S: LimitedSender<PublicKey = PeerKey>, C: Clock> LimitedSender for ReplySender<S, C> {
    type PublicKey = PeerKey;
    type Checked<'a> = ReplySender<S::Checked<'a>, C>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(ReplySender { network: self.network.check(recipients)?, budgets: self.budgets.clone() })
    }
}

impl<S: CheckedSender<PublicKey = PeerKey>, C: Clock> CheckedSender for ReplySender<S, C> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.network.recipients()
    }

    /// A burst of requests gets in before any of its replies is charged, so replies are checked too. One that is dropped
    /// is still charged, since its block was read.
    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        let is_too_dear = |peer: &PeerKey| self.budgets.charge(peer, message.len()) > DELAY_MAX;
        if message.len() > REQUEST_BYTES_MAX && self.recipients().iter().any(is_too_dear) {
            return Unreliable::Rejected;
        }
        self.network.send(message, priority)
    }
}

pub struct RequestReceiver<R, C> {
    network: R,
    budgets: Arc<Budgets<C>>,
    /// The channel's quota and [`DELAY_MAX`] bound their number.
    delayed: FuturesUnordered<BoxFuture<'static, Message<PeerKey>>>,
}

impl<R: Receiver<PublicKey = PeerKey>, C: Clock> Receiver for RequestReceiver<R, C> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let (peer, bytes) = tokio::select! {
                biased;
                Some(request) = self.delayed.next() => return Ok(request),
                message = self.network.recv() => message?,
            };
            let delay = self.budgets.charge(&peer, 0);
            if delay.is_zero() || bytes.len() > REQUEST_BYTES_MAX {
                return Ok((peer, bytes));
            }
            if delay <= DELAY_MAX {
                let wait = self.budgets.clock.sleep(delay);
                self.delayed.push(Box::pin(async move {
                    wait.await;
                    (peer, bytes)
                }));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.network.capacity()
    }
}

impl<R, C> fmt::Debug for RequestReceiver<R, C> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("RequestReceiver").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
