//! A fair semaphore, whose waits end at the timeout or the cancellation of the waiting thread's statement.

use crate::problem::{Checked, Problem};
use std::{
    cell::RefCell,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::Duration,
};
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};

pub use tokio::sync::SemaphorePermit as Permit;

/// How often a waiting thread looks at its timeout and its cancellation.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

thread_local! {
    static STATEMENT: RefCell<Option<(watch::Receiver<bool>, Option<Instant>)>> = const { RefCell::new(None) };
}

/// Says what ends this thread's waits from now on.
pub fn interrupt_by(is_cancelled: watch::Receiver<bool>, deadline: Option<Instant>) {
    STATEMENT.set(Some((is_cancelled, deadline)));
}

pub struct Queue {
    semaphore: Semaphore,
    capacity: usize,
}

impl Queue {
    pub const fn new(capacity: usize) -> Self {
        Self { semaphore: Semaphore::const_new(capacity), capacity }
    }

    /// More than the capacity counts as all of it.
    pub fn wait_for(&self, amount: usize) -> Checked<Permit<'_>> {
        let mut acquiring = pin!(self.semaphore.acquire_many(amount.min(self.capacity) as u32));
        let waker = Waker::from(Arc::new(Unpark(thread::current())));
        loop {
            if let Poll::Ready(permit) = acquiring.as_mut().poll(&mut Context::from_waker(&waker)) {
                return Ok(permit.expect("nothing closes the semaphore"));
            }
            STATEMENT.with_borrow(|statement| match statement {
                Some((is_cancelled, _)) if *is_cancelled.borrow() => Err(Problem::cancelled()),
                Some((_, Some(deadline))) if *deadline <= Instant::now() => Err(Problem::timed_out()),
                _ => Ok(()),
            })?;
            thread::park_timeout(POLL_INTERVAL);
        }
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
