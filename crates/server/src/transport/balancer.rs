//! How many of the serving threads are in use, and which of them a connection goes to.
//!
//! A thread that handles one request each time that it wakes finds nothing in the processor's caches. So a crowd is served
//! by as few threads as have time to spare for it. When that number changes, connections move at their next request.
//! See `journal/2027-01-08-fewer-warmer-threads.md`.

use parking_lot::Mutex;
use std::{
    cell::Cell,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// Fewer connections than this use every thread. Each may send its next request as soon as it has a reply, and would then
/// be slowed by the others without ever filling a thread.
const CROWD_MIN: usize = 256;
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// If some thread was busy for more than this share of an interval, and one in the interval before, twice as many threads
/// are used. A single such interval is often only a pause of the machine.
const BUSY_SHARE_MAX: f64 = 0.9;
/// After this long without that, it uses as few threads as would be busy for at most [`USUAL_BUSY_SHARE`].
const CALM: Duration = Duration::from_secs(1);
const USUAL_BUSY_SHARE: f64 = 0.6;
/// It adds none at that point unless they were busier than this, so that a steady load moves no connections.
const CALM_BUSY_SHARE_MAX: f64 = 0.75;
/// A thread looks whether a review is due only this often, so that the threads do not pass its lock around at every request.
const TRY_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    static TRIED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub struct Balancer {
    threads: Vec<Handle>,
    /// The threads from 0 up to this number are in use.
    in_use: AtomicUsize,
    moves: AtomicUsize,
    history: Mutex<History>,
}

/// A connection's thread, and how many were in use when that was chosen.
#[derive(Clone, Copy)]
pub struct Placement {
    pub thread: usize,
    among: usize,
}

struct History {
    reviewed_at: Instant,
    /// For each thread, how long it had been busy by then.
    busy: Vec<Duration>,
    was_full: bool,
    calm_since: Instant,
    /// Of all threads together.
    busy_while_calm: Duration,
}

impl Balancer {
    pub fn new(threads: Vec<Handle>) -> Self {
        let history = History::new(Instant::now(), threads.len());
        Self { in_use: threads.len().into(), moves: 0.into(), history: history.into(), threads }
    }

    /// For a connection that `thread` has just accepted, while so many are `open`.
    pub fn place(&self, thread: usize, open: usize) -> Placement {
        self.review(open);
        Placement { thread, among: self.in_use.load(Relaxed) }
    }

    /// The thread that accepts connections after this one.
    pub fn after(&self, thread: usize) -> usize {
        (thread + 1) % self.in_use.load(Relaxed)
    }

    /// Where a connection should serve the request that has just arrived.
    pub fn place_again(&self, Placement { thread, among }: Placement, open: usize) -> Placement {
        self.review(open);
        let in_use = self.in_use.load(Relaxed);
        let stays = thread < in_use && in_use <= among;
        Placement { thread: if stays { thread } else { self.moves.fetch_add(1, Relaxed) % in_use }, among: in_use }
    }

    fn review(&self, open: usize) {
        let now = Instant::now();
        if TRIED_AT.get().is_some_and(|tried_at| now < tried_at + TRY_INTERVAL) {
            return;
        }
        TRIED_AT.set(Some(now));
        if let Some(mut history) = self.history.try_lock()
            && now >= history.reviewed_at + REVIEW_INTERVAL
        {
            let busy = self.threads.iter().map(|thread| thread.metrics().worker_total_busy_duration(0));
            self.in_use.store(history.threads_needed(now, busy, self.in_use.load(Relaxed), open), Relaxed);
        }
    }
}

impl History {
    fn new(now: Instant, threads: usize) -> Self {
        Self {
            reviewed_at: now,
            busy: vec![Duration::ZERO; threads],
            was_full: false,
            calm_since: now,
            busy_while_calm: Duration::ZERO,
        }
    }

    /// `busy` says how long each thread has been busy since it started.
    fn threads_needed(
        &mut self,
        now: Instant,
        busy: impl Iterator<Item = Duration>,
        in_use: usize,
        open: usize,
    ) -> usize {
        let mut busiest = Duration::ZERO;
        for (before, total) in self.busy.iter_mut().zip(busy) {
            let added = total.saturating_sub(std::mem::replace(before, total));
            busiest = busiest.max(added);
            self.busy_while_calm += added;
        }
        let interval = now - std::mem::replace(&mut self.reviewed_at, now);
        let is_full = busiest > interval.mul_f64(BUSY_SHARE_MAX);
        let was_full = std::mem::replace(&mut self.was_full, is_full);
        let needed = if open < CROWD_MIN {
            self.busy.len()
        } else if is_full && was_full {
            2 * in_use
        } else if now - self.calm_since >= CALM {
            let cores = self.busy_while_calm.div_duration_f64(now - self.calm_since);
            let usual = (cores / USUAL_BUSY_SHARE).ceil() as usize;
            if cores > CALM_BUSY_SHARE_MAX * in_use as f64 { usual } else { usual.min(in_use) }
        } else {
            return in_use;
        };
        (self.calm_since, self.busy_while_calm) = (now, Duration::ZERO);
        needed.clamp(1, self.busy.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twelve threads, of which those in use share the work evenly.
    struct Server {
        history: History,
        in_use: usize,
    }

    impl Server {
        /// Offers work for so many `cores`, and returns how many threads are in use afterwards.
        fn offer(&mut self, cores: f64, open: usize, milliseconds: u64) -> usize {
            for _ in 0..milliseconds / 50 {
                let each = REVIEW_INTERVAL.mul_f64((cores / self.in_use as f64).min(1.0));
                let mut busy = self.history.busy.clone();
                busy[..self.in_use].iter_mut().for_each(|busy| *busy += each);
                let now = self.history.reviewed_at + REVIEW_INTERVAL;
                self.in_use = self.history.threads_needed(now, busy.into_iter(), self.in_use, open);
            }
            self.in_use
        }
    }

    #[test]
    fn threads_are_added_at_once_and_given_up_after_a_calm_second() {
        let mut server = Server { history: History::new(Instant::now(), 12), in_use: 12 };
        assert_eq!(server.offer(1.0, 2000, 950), 12);
        assert_eq!(server.offer(1.0, 2000, 50), 2);
        assert_eq!(server.offer(1.4, 2000, 5000), 2);
        assert_eq!(server.offer(1.7, 2000, 1000), 3);
        assert_eq!(server.offer(0.0, 2000, 2000), 1);
        assert_eq!(server.offer(20.0, 2000, 50), 1);
        assert_eq!(server.offer(20.0, 2000, 200), 12);
        assert_eq!(server.offer(20.0, 2000, 5000), 12);
    }

    #[test]
    fn a_few_connections_have_every_thread() {
        let mut server = Server { history: History::new(Instant::now(), 12), in_use: 1 };
        assert_eq!(server.offer(0.1, 100, 50), 12);
        assert_eq!(server.offer(0.1, 100, 5000), 12);
    }
}
