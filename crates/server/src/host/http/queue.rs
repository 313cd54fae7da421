//! How long a request waited for a thread, and whether it is still worth serving.
//!
//! Requests are served on the thread that reads them, so an overload shows as connections that are ready and wait their
//! turn. Refusing those that have waited long keeps that queue short, at a fraction of what answering would cost.
//! A burst of queries is left to drain, since a refusal costs its phone a round trip.
//! A phone marks the calls that it makes only because another is late. They are refused first, so they are served from
//! idle time alone, and cannot deepen an overload. See `journal/overload.md`.

use futures::task::AtomicWaker;
use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{
            AtomicU64, AtomicUsize,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    task::{Context, Wake, Waker},
    time::{Duration, Instant},
};

/// A query waits half as long as its phone does before asking another server.
pub const QUERY: Patience = Patience { wait: Duration::from_millis(50), crowd: Duration::from_millis(500) };
pub const SPARE: Patience = Patience { wait: Duration::from_millis(10), crowd: Duration::ZERO };
/// With fewer behind it, a request was held up by a hiccup, and refusing it would help nobody.
const CROWD: usize = 8;
const NOT_WAITING: u64 = u64::MAX;

/// A request is refused if it has waited longer than `wait`, in a crowd that has stood for longer than `crowd`.
#[derive(Clone, Copy)]
pub struct Patience {
    pub wait: Duration,
    pub crowd: Duration,
}

pub struct Queue {
    start: Instant,
    waiting: AtomicUsize,
    crowded_since: AtomicU64,
}

/// One connection's place. Times are nanoseconds, since the queue's start.
pub struct Place {
    queue: Arc<Queue>,
    task: AtomicWaker,
    ready_at: AtomicU64,
    /// Before its latest turn.
    waited: AtomicU64,
}

impl Queue {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { start: Instant::now(), waiting: 0.into(), crowded_since: 0.into() })
    }

    /// A new connection is waiting from the start.
    pub fn join(self: &Arc<Self>) -> Arc<Place> {
        Arc::new(Place {
            queue: self.clone(),
            task: AtomicWaker::new(),
            ready_at: self.count().into(),
            waited: 0.into(),
        })
    }

    /// Counts one more as waiting, and says since when.
    fn count(&self) -> u64 {
        let now = self.now();
        if self.waiting.fetch_add(1, Relaxed) < CROWD {
            self.crowded_since.store(now, Relaxed);
        }
        now
    }

    fn has_been_crowded_for(&self, time: Duration) -> bool {
        self.waiting.load(Relaxed) >= CROWD
            && Duration::from_nanos(self.now().saturating_sub(self.crowded_since.load(Relaxed))) >= time
    }

    fn now(&self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }
}

impl Place {
    /// Runs `connection`, and notes before each of its turns how long it had been ready.
    pub async fn hold<F: Future>(self: Arc<Self>, connection: F) -> F::Output {
        let (mut connection, waker) = (pin!(connection), Waker::from(self.clone()));
        poll_fn(|task| {
            self.task.register(task.waker());
            let waited = self.leave().map_or(0, |ready_at| self.queue.now().saturating_sub(ready_at));
            self.waited.store(waited, Relaxed);
            connection.as_mut().poll(&mut Context::from_waker(&waker))
        })
        .await
    }

    pub fn is_overdue(&self, Patience { wait, crowd }: Patience) -> bool {
        Duration::from_nanos(self.waited.load(Relaxed)) > wait && self.queue.has_been_crowded_for(crowd)
    }

    /// Returns since when it was waiting, if it was.
    fn leave(&self) -> Option<u64> {
        let ready_at = self.ready_at.swap(NOT_WAITING, Acquire);
        (ready_at != NOT_WAITING).then(|| {
            self.queue.waiting.fetch_sub(1, Relaxed);
            ready_at
        })
    }
}

impl Wake for Place {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // It is counted before another thread can see it waiting, so that the count never goes below zero.
        if self.ready_at.compare_exchange(NOT_WAITING, self.queue.count(), Release, Relaxed).is_err() {
            self.queue.waiting.fetch_sub(1, Relaxed);
        }
        self.task.wake();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}
