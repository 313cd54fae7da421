//! Bounds on the memory of all clients together. Each client has a thread, so what is counted for one is thread-local.

mod queue;

pub use queue::interrupt_by;

use super::problem::{Checked, Problem};
use queue::{Permit, Queue};
use std::{
    cell::Cell,
    marker::PhantomData,
    sync::atomic::{AtomicUsize, Ordering},
};

/// A client can always keep this much, whatever the others do.
const OWN_BYTES: usize = 2 << 20;
/// For what all clients keep beyond that.
const SHARED_BYTES: usize = 256 << 20;
/// An answer can always hold this much between its pages. Only a compound query needs more.
const OWN_ANSWER_BYTES: usize = 32 << 20;
/// For what all answers hold beyond that.
const SHARED_ANSWER_BYTES: usize = 1 << 30;
/// To read a statement takes up to a few hundred times the memory of its text.
const SHORT_TEXT_BYTES: usize = 16 << 10;
/// For the texts of all longer queries that run at once. A plan can be as costly as its reading, and lasts until the answer is whole.
const RUNNING_TEXT_BYTES: usize = 4 << 20;

static SHARED: AtomicUsize = AtomicUsize::new(0);
static HELD: AtomicUsize = AtomicUsize::new(0);
static TURN: Queue = Queue::new(1);
static RUNNING: Queue = Queue::new(RUNNING_TEXT_BYTES);

thread_local! {
    static KEPT: Cell<usize> = const { Cell::new(0) };
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
}

/// Memory that a client keeps for as long as it likes, such as a prepared statement. It cannot leave its thread.
pub struct Kept(usize, PhantomData<*const ()>);

impl Kept {
    pub fn new(bytes: usize) -> Checked<Self> {
        let more = beyond_own(KEPT.get() + bytes) - beyond_own(KEPT.get());
        if SHARED.fetch_add(more, Ordering::Relaxed) + more > SHARED_BYTES && more > 0 {
            SHARED.fetch_sub(more, Ordering::Relaxed);
            return Err(Problem::new("53200", "the proxy's clients keep too much memory")
                .hint("close some prepared statements, cursors or connections"));
        }
        KEPT.set(KEPT.get() + bytes);
        Ok(Self(bytes, PhantomData))
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let before = KEPT.replace(KEPT.get() - self.0);
        SHARED.fetch_sub(beyond_own(before) - beyond_own(KEPT.get()), Ordering::Relaxed);
    }
}

fn beyond_own(kept: usize) -> usize {
    kept.saturating_sub(OWN_BYTES)
}

/// An unfinished answer's part of the memory that all answers share.
#[derive(Default)]
pub struct Held(usize);

impl Held {
    /// Call it after each page, with all that the answer now holds.
    pub fn update(&mut self, bytes: usize) -> Checked<()> {
        *self = Self(bytes.saturating_sub(OWN_ANSWER_BYTES));
        if HELD.fetch_add(self.0, Ordering::Relaxed) + self.0 > SHARED_ANSWER_BYTES && self.0 > 0 {
            return Err(Problem::new("53200", "the queries of the proxy's clients hold too much memory")
                .hint("run fewer large queries at once"));
        }
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        HELD.fetch_sub(self.0, Ordering::Relaxed);
    }
}

/// The right to take much memory for a moment, which one client has at a time. Its holder must wait for no socket.
pub struct Turn {
    _permit: Permit<'static>,
}

impl Turn {
    /// `None` if this client has it already.
    pub fn take() -> Checked<Option<Self>> {
        if HAS_TURN.get() {
            return Ok(None);
        }
        let _permit = TURN.wait_for(1)?;
        HAS_TURN.set(true);
        Ok(Some(Self { _permit }))
    }

    /// For reading this many bytes of SQL. A short statement waits for nobody.
    pub fn to_read(bytes: usize) -> Checked<Option<Self>> {
        if bytes > SHORT_TEXT_BYTES { Self::take() } else { Ok(None) }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        HAS_TURN.set(false);
    }
}

/// The right to hold the plan of a long query while servers answer it. Take it before any [`Turn`].
pub struct Running {
    _permit: Option<Permit<'static>>,
}

impl Running {
    pub fn query(text_bytes: usize) -> Checked<Self> {
        Ok(Self { _permit: (text_bytes > SHORT_TEXT_BYTES).then(|| RUNNING.wait_for(text_bytes)).transpose()? })
    }
}

#[test]
fn long_queries_wait_for_each_other_until_their_timeout_and_short_ones_do_not() {
    interrupt_by(tokio::sync::watch::channel(false).1, Some(tokio::time::Instant::now()));
    let running = [(); 4].map(|()| Running::query(1 << 20).unwrap());
    assert!(Running::query(1 << 20).is_err_and(|problem| problem.code == "57014"));
    assert!(Running::query(SHORT_TEXT_BYTES).is_ok());
    drop(running);
    assert!(Running::query(2 * RUNNING_TEXT_BYTES).is_ok());
}

#[test]
fn a_cancellation_ends_the_wait_for_a_turn() {
    let _turn = Turn::take().unwrap();
    let (cancel, is_cancelled) = tokio::sync::watch::channel(false);
    let waiter = std::thread::spawn(|| {
        interrupt_by(is_cancelled, None);
        Turn::take().is_err_and(|problem| problem.code == "57014")
    });
    cancel.send_replace(true);
    assert!(waiter.join().unwrap());
}

#[test]
fn large_answers_share_a_limit_that_never_stops_a_small_one() {
    let [mut first, mut second, mut third, mut small] = <[Held; 4]>::default();
    assert!([300, 512].iter().all(|mib| first.update(mib << 20).is_ok() && second.update(mib << 20).is_ok()));
    assert!(third.update(100 << 20).is_err_and(|problem| problem.code == "53200"));
    assert!(small.update(OWN_ANSWER_BYTES).is_ok());
    drop(first);
    assert!(third.update(512 << 20).is_ok());
}
