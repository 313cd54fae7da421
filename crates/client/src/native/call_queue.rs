//! Where the calls of a client with very many at once wait for a connection to one server. The newest request goes first.
//!
//! In the order of arrival, every call of an overload would wait until its request was nearly out of time, and would then be
//! made in vain. So the backlog would renew itself. In this order it gets only the connections that new requests leave.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};
use tokio::{sync::oneshot, time::Instant};

/// So many calls may seek a connection at once. Each attempt to connect that ends makes the pool go through all of those
/// under its lock. With thousands, replies would wait unread until their calls were repeated.
pub const SEEKING_CALLS_MAX: usize = 512;

#[derive(Debug, Default)]
pub(super) struct CallQueue(Mutex<State>);

/// A call's place in the queue, and then its turn. Dropping it passes the turn on.
pub(super) struct Turn<'a> {
    queue: &'a CallQueue,
    ticket: Ticket,
}

#[derive(Debug, Default)]
struct State {
    seeking: usize,
    waiting: BTreeMap<Ticket, oneshot::Sender<()>>,
    arrivals: u64,
}

/// When the call's request began, and a number that tells equal times apart.
type Ticket = (Instant, u64);

impl CallQueue {
    /// Waits until a call of a request that `began` then may seek a connection. It sets no limit on that wait, since a call that
    /// gave up would only be repeated.
    pub async fn turn(&self, began: Instant) -> Turn<'_> {
        let (give, given) = oneshot::channel();
        let turn = self.join(began, give);
        _ = given.await;
        turn
    }

    /// Dropping `give` tells the call that its turn has come.
    fn join(&self, began: Instant, give: oneshot::Sender<()>) -> Turn<'_> {
        let mut state = self.lock();
        state.arrivals += 1;
        let ticket = (began, state.arrivals);
        if state.seeking < SEEKING_CALLS_MAX {
            state.seeking += 1;
        } else {
            state.waiting.insert(ticket, give);
        }
        Turn { queue: self, ticket }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.lock();
        let had_turn = state.waiting.remove(&self.ticket).is_none();
        if had_turn && state.waiting.pop_last().is_none() {
            state.seeking -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::time::Duration;

    #[test]
    fn the_newest_request_gets_the_next_turn_and_a_call_that_is_dropped_loses_none() {
        let (queue, start) = (CallQueue::default(), Instant::now());
        let call = |began_s| Box::pin(queue.turn(start + Duration::from_secs(began_s)));
        let mut seeking = Vec::from_iter(std::iter::from_fn(|| call(0).now_or_never()));
        assert_eq!(seeking.len(), SEEKING_CALLS_MAX);
        let mut waiting = [2, 4, 3, 1].map(call);
        assert!(waiting.iter_mut().all(|call| call.now_or_never().is_none()));
        let [mut old, dropped, mut new, mut retry] = waiting;

        seeking.pop();
        drop(dropped);
        let turns = [&mut old, &mut new, &mut retry].map(FutureExt::now_or_never);
        assert_eq!(turns.each_ref().map(Option::is_some), [false, true, false]);
        drop((turns, seeking, old, retry));
        assert_eq!(queue.lock().seeking, 0);
    }
}
