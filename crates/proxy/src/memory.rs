//! Bounds on the memory of all clients together. Each client has a thread, so what is counted for one is thread-local.

use super::problem::{Checked, Problem};
use std::{
    cell::Cell,
    marker::PhantomData,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
};

/// A client can always keep this much, whatever the others do.
const OWN_BYTES: usize = 2 << 20;
/// For what all clients keep beyond that.
const SHARED_BYTES: usize = 256 << 20;
/// To read a statement takes up to a few hundred times the memory of its text.
const SHORT_TEXT_BYTES: usize = 16 << 10;

static SHARED: AtomicUsize = AtomicUsize::new(0);
static TURN: Mutex<()> = Mutex::new(());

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

/// The right to take much memory for a moment, which one client has at a time. Its holder must wait for no socket.
pub struct Turn {
    _lock: MutexGuard<'static, ()>,
}

impl Turn {
    /// `None` if this client has it already.
    pub fn take() -> Option<Self> {
        (!HAS_TURN.replace(true)).then(|| Self { _lock: TURN.lock().unwrap_or_else(PoisonError::into_inner) })
    }

    /// For reading this many bytes of SQL. A short statement waits for nobody.
    pub fn to_read(bytes: usize) -> Option<Self> {
        (bytes > SHORT_TEXT_BYTES).then(Self::take)?
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        HAS_TURN.set(false);
    }
}
