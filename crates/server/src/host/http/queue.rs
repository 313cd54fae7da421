//! How long a request waited for a thread, and whether it is still worth serving.
//!
//! Requests are served on the thread that reads them, so an overload shows as connections that are ready and wait their
//! turn. A burst is left to drain, since a refusal costs its phone a round trip. Once a crowd has stood for a while:
//! - Those that have used more than their [share](super::shares) of the thread wait behind all that have not.
//! - Those that have waited long are refused, which keeps the queue short, at a fraction of what answering would cost.
//! - Those that have waited longer still are set aside unread. Their phones have asked elsewhere already, and to keep
//!   the others waiting behind them would make those do so too.
//! - Every so often one is answered however late, so that refusals cannot fill the thread.
//!
//! A phone marks the calls that it makes only because another is late. They are refused first, so they are served from
//! idle time alone. See `journal/overload.md`.

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    future::poll_fn,
    iter, mem,
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use super::shares::{self, Shares, Ticket, Used};

/// With fewer behind it, a request was held up by a hiccup, and refusing it would help nobody.
const CROWD: usize = 8;
/// A crowd that has stood for longer is an overload.
const BURST: Duration = Duration::from_millis(500);
const SPARE_WAIT: Duration = Duration::from_millis(10);
/// A phone asks another server when a reply is about 75 ms later than its link explains.
const QUERY_WAIT: Duration = Duration::from_millis(50);
const UNREAD_WAIT: Duration = Duration::from_millis(75);
/// A refusal costs half of what an answer does, so answers keep two fifths of the thread.
const REFUSALS_IN_A_ROW_MAX: u32 = 3;
/// In a crowd, those set aside get one turn in so many, and those who have waited for their share get two.
const TURNS_PER_RECALL: u32 = 8;
/// A thread with more set aside takes no new connections.
const ASIDE_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Made only because another call is late.
    Spare,
    Query,
    /// Never refused for having waited: there are few, and each member's writes are limited.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Serve,
    /// Only for being spare.
    Decline,
    Overloaded,
}

pub struct Queue(Mutex<Line>);

struct Line {
    /// Ready for a turn, and neither set aside nor over their share.
    waiting: usize,
    aside: VecDeque<Weak<Place>>,
    shares: Shares<Weak<Place>>,
    crowded_since: Instant,
    refusals_in_a_row: u32,
    turns: u32,
}

/// One connection's place.
pub struct Place {
    queue: Arc<Queue>,
    task: AtomicWaker,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    ready_at: Option<Instant>,
    deferred: Option<Deferred>,
    is_recalled: bool,
    used: Used,
    /// Before its latest turn, or [`ASIDE`].
    waited: Duration,
    /// Work that has begun is never set aside.
    has_request: bool,
    /// A validator's state sync is neither deferred nor refused.
    is_exempt: bool,
}

impl Standing {
    fn is_overdue(&self, line: &Line) -> bool {
        !self.is_exempt && self.waited > QUERY_WAIT && line.is_overloaded()
    }
}

/// Why a connection that was ready did not have its turn.
enum Deferred {
    Aside,
    OverShare { ticket: Ticket, ready_at: Instant },
}

/// Stands for the wait of one that was set aside.
const ASIDE: Duration = Duration::MAX;

impl Queue {
    pub fn new() -> Arc<Self> {
        let (aside, shares, crowded_since) = (VecDeque::new(), Shares::new(), Instant::now());
        Arc::new(Self(Line { waiting: 0, aside, shares, crowded_since, refusals_in_a_row: 0, turns: 0 }.into()))
    }

    /// A new connection is waiting from the start.
    pub fn join(self: &Arc<Self>) -> Arc<Place> {
        let place = Arc::new(Place { queue: self.clone(), task: AtomicWaker::new(), standing: Mutex::default() });
        place.wake_by_ref();
        place
    }

    pub fn is_swamped(&self) -> bool {
        self.0.lock().aside.len() > ASIDE_MAX
    }
}

impl Line {
    fn len(&self) -> usize {
        self.waiting + self.aside.len() + self.shares.waiting()
    }

    fn is_crowded(&self) -> bool {
        self.len() >= CROWD
    }

    fn is_overloaded(&self) -> bool {
        self.is_crowded() && self.crowded_since.elapsed() >= BURST
    }

    /// Called at each turn. The last in a queue finds it short, so none stays aside for want of a turn.
    fn recall(&mut self) -> Option<Arc<Place>> {
        self.turns = (self.turns + 1) % TURNS_PER_RECALL;
        // Each of a flood may take milliseconds, so no more than two of them stand ahead of a newcomer.
        let (is_short, is_free) = (self.waiting < CROWD, self.waiting < 2);
        let aside = iter::from_fn(|| (is_short || self.turns == 0).then(|| self.aside.pop_front())?);
        let over_share = iter::from_fn(|| (is_free || self.turns % 4 == 1).then(|| self.shares.next(is_free))?);
        aside.chain(over_share).find_map(|place| place.upgrade())
    }
}

impl Place {
    /// Runs `connection`, and notes before each of its turns how long it had been ready.
    pub async fn hold<F: Future>(self: Arc<Self>, connection: F) -> F::Output {
        let (mut connection, waker) = (pin!(connection), Waker::from(self.clone()));
        poll_fn(|task| {
            self.task.register(task.waker());
            let has_turn = self.take_turn();
            let (recalled, is_overloaded) = {
                let mut line = self.queue.0.lock();
                (line.recall(), line.is_overloaded())
            };
            recalled.into_iter().for_each(Self::wake_as_recalled);
            let mut turn = || connection.as_mut().poll(&mut Context::from_waker(&waker));
            match (has_turn, is_overloaded) {
                (false, _) => Poll::Pending,
                (true, false) => turn(),
                (true, true) => self.charge(shares::time(turn)),
            }
        })
        .await
    }

    /// Call [`Self::finish`] once the reply is made.
    pub fn judge(&self, kind: Kind) -> Verdict {
        let (mut own, mut line) = (self.standing.lock(), self.queue.0.lock());
        let is_overdue = own.is_overdue(&line);
        let is_owed = line.refusals_in_a_row >= REFUSALS_IN_A_ROW_MAX && own.waited != ASIDE;
        let verdict = match kind {
            Kind::Query if is_overdue && !is_owed => Verdict::Overloaded,
            Kind::Spare if is_overdue => Verdict::Overloaded,
            Kind::Spare if !own.is_exempt && own.waited > SPARE_WAIT && line.is_crowded() => Verdict::Decline,
            _ => Verdict::Serve,
        };
        line.refusals_in_a_row = if verdict == Verdict::Serve { 0 } else { line.refusals_in_a_row.saturating_add(1) };
        own.has_request = true;
        verdict
    }

    /// Whether it waited so long for this turn, in an overload, that a query is usually refused.
    pub fn is_overdue(&self) -> bool {
        self.standing.lock().is_overdue(&self.queue.0.lock())
    }

    pub fn set_exempt(&self, is_exempt: bool) {
        self.standing.lock().is_exempt = is_exempt;
    }

    pub fn finish(&self) {
        self.standing.lock().has_request = false;
    }

    /// For one that asked for what there is no room for. A flood of such is then known before it has used its allowance.
    pub fn forfeit(&self) {
        let (mut own, line) = (self.standing.lock(), self.queue.0.lock());
        line.shares.forfeit(&mut own.used);
    }

    fn wake_as_recalled(self: Arc<Self>) {
        self.standing.lock().is_recalled = true;
        self.wake();
    }

    fn charge<T>(&self, (done, time): (T, Duration)) -> T {
        let (mut own, mut line) = (self.standing.lock(), self.queue.0.lock());
        let rivals = line.len();
        line.shares.charge(&mut own.used, time, rivals);
        done
    }

    /// False if it is deferred instead.
    fn take_turn(self: &Arc<Self>) -> bool {
        let (mut own, mut line) = (self.standing.lock(), self.queue.0.lock());
        line.waiting -= usize::from(own.ready_at.is_some());
        let (mut ready_at, is_recalled) =
            (own.ready_at.take().unwrap_or_else(Instant::now), mem::take(&mut own.is_recalled));
        // If something else woke it and it were left among the others, it might be recalled after its end, and give nobody a turn.
        match own.deferred.take() {
            Some(Deferred::Aside) if is_recalled => {
                own.waited = ASIDE;
                return true;
            }
            Some(Deferred::Aside) => line.aside.retain(|place| place.as_ptr() != Arc::as_ptr(self)),
            Some(Deferred::OverShare { ticket, ready_at: first }) => {
                line.shares.leave(ticket);
                ready_at = first;
            }
            None => {}
        }
        own.waited = ready_at.elapsed();
        if is_recalled || own.is_exempt || !line.is_overloaded() {
            return true;
        }
        if line.shares.is_over(own.used) {
            let ticket = line.shares.wait(own.used, Arc::downgrade(self));
            own.deferred = Some(Deferred::OverShare { ticket, ready_at });
        } else if own.waited >= UNREAD_WAIT && !own.has_request && line.waiting >= CROWD {
            line.aside.push_back(Arc::downgrade(self));
            own.deferred = Some(Deferred::Aside);
        }
        own.deferred.is_none()
    }
}

impl Wake for Place {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.standing.lock().ready_at.get_or_insert_with(|| {
            let (mut line, now) = (self.queue.0.lock(), Instant::now());
            if !line.is_crowded() {
                line.crowded_since = now;
            }
            line.waiting += 1;
            now
        });
        self.task.wake();
    }
}

impl Drop for Place {
    /// A connection that is evicted while it waits passes its turn on, or those that were set aside might never get one.
    fn drop(&mut self) {
        if self.standing.get_mut().ready_at.is_some() {
            let mut line = self.queue.0.lock();
            line.waiting -= 1;
            let recalled = line.recall();
            drop(line);
            recalled.into_iter().for_each(Self::wake_as_recalled);
        }
    }
}

#[cfg(test)]
mod tests;
