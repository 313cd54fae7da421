//! Limits the bytes of old blocks that one peer is sent each second.
//!
//! A request takes a few dozen bytes and its reply can take megabytes, so a limit on the number of requests would let a
//! faulty validator fill this server's link and disk. A peer that has overdrawn its budget has its requests delayed
//! rather than dropped, because an honest peer notices a dropped request only when it times out.
//!
//! Each peer is also served one request at a time. The block log would read, decode and encode a whole burst at once.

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
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::PeerKey;

/// Replay executes about 4 MB a second, so any one peer can feed it twice over.
const BYTES_PER_SECOND: u64 = 8_000_000;
/// How much unused budget a peer can save. That is about the 32 full blocks that the block log asks for at once.
const SAVED_MAX: Duration = Duration::from_secs(8);
/// A peer that would have to wait longer is not served. It would soon time out and ask another server anyway.
const DELAY_MAX: Duration = Duration::from_secs(1);
/// The library answers every request that it can decode. While the block log is stalled, each turn that ends lets in one more.
const TURN_MAX: Duration = Duration::from_secs(30);
/// Requests and replies share a channel, and their format is private to the library. Any longer message is a reply.
const REQUEST_BYTES_MAX: usize = 128;
/// Any shorter one says that the peer lacks a block.
const REQUEST_BYTES_MIN: usize = 10;

/// Wraps both ends of the channel for missing blocks.
pub fn limit_replies<S, R, C>(clock: C, (sender, receiver): (S, R)) -> (ReplySender<S, C>, RequestReceiver<R, C>) {
    let budgets = Arc::new(Budgets { clock, full_at: Mutex::default(), serving: Mutex::default() });
    (
        ReplySender { network: sender, budgets: budgets.clone() },
        RequestReceiver { network: receiver, budgets, turns: BTreeMap::new(), delayed: FuturesUnordered::new() },
    )
}

fn is_request(bytes: usize) -> bool {
    (REQUEST_BYTES_MIN..=REQUEST_BYTES_MAX).contains(&bytes)
}

struct Budgets<C> {
    clock: C,
    /// When each peer's budget will be full again.
    full_at: Mutex<BTreeMap<PeerKey, SystemTime>>,
    /// Since when each peer has been owed a reply.
    serving: Mutex<BTreeMap<PeerKey, (SystemTime, OwnedSemaphorePermit)>>,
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

    fn end_turn(&self, peer: &PeerKey) {
        self.serving.lock().remove(peer);
    }

    /// Waits until the peer's last request has been answered, and then for its budget. `None` if either takes too long.
    async fn admit(&self, peer: &PeerKey, turn: Arc<Semaphore>) -> Option<()> {
        // A request that the library leaves unanswered must not shut the peer out for good.
        let now = self.clock.current();
        self.serving.lock().retain(|_, (since, _)| now < *since + TURN_MAX);
        let turn = tokio::select! {
            biased;
            turn = turn.acquire_owned() => turn.ok()?,
            () = self.clock.sleep(DELAY_MAX) => return None,
        };
        let delay = Some(self.charge(peer, 0)).filter(|&delay| delay <= DELAY_MAX)?;
        if !delay.is_zero() {
            self.clock.sleep(delay).await;
        }
        self.serving.lock().insert(peer.clone(), (self.clock.current(), turn));
        Some(())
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
        let peer = if let Recipients::One(peer) = &recipients { Some(peer.clone()) } else { None };
        let checked = self.network.check(recipients);
        // A reply that is over the channel's quota, or whose peer has gone, must not hold up that peer's other requests.
        if let Some(peer) = peer.filter(|peer| !checked.as_ref().is_ok_and(|sender| sender.recipients().contains(peer)))
        {
            self.budgets.end_turn(&peer);
        }
        Ok(ReplySender { network: checked?, budgets: self.budgets.clone() })
    }
}

impl<S: CheckedSender<PublicKey = PeerKey>, C: Clock> CheckedSender for ReplySender<S, C> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.network.recipients()
    }

    /// A reply that is dropped is still charged, since its block was read.
    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        let is_too_dear = |peer: &PeerKey| self.budgets.charge(peer, message.len()) > DELAY_MAX;
        let is_dropped = message.len() > REQUEST_BYTES_MAX && self.recipients().iter().any(is_too_dear);
        if !is_request(message.len()) {
            self.recipients().iter().for_each(|peer| self.budgets.end_turn(peer));
        }
        if is_dropped {
            return Unreliable::Rejected;
        }
        self.network.send(message, priority)
    }
}

pub struct RequestReceiver<R, C> {
    network: R,
    budgets: Arc<Budgets<C>>,
    turns: BTreeMap<PeerKey, Arc<Semaphore>>,
    /// The channel's quota and [`DELAY_MAX`] bound their number.
    delayed: FuturesUnordered<BoxFuture<'static, Option<Message<PeerKey>>>>,
}

impl<R: Receiver<PublicKey = PeerKey>, C: Clock> Receiver for RequestReceiver<R, C> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let (peer, bytes) = tokio::select! {
                biased;
                Some(request) = self.delayed.next() => match request {
                    Some(request) => return Ok(request),
                    None => continue,
                },
                message = self.network.recv() => message?,
            };
            if !is_request(bytes.len()) {
                return Ok((peer, bytes));
            }
            let turn = self.turns.entry(peer.clone()).or_insert_with(|| Semaphore::new(1).into()).clone();
            let budgets = self.budgets.clone();
            self.delayed.push(Box::pin(async move { budgets.admit(&peer, turn).await.map(|()| (peer, bytes)) }));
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
