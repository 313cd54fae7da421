//! How Python learns that a call can go on, without this library ever calling into it.
//!
//! As Python exits, it ends any other thread that enters it, and the process aborts if that thread is running Rust.
//! So UniFFI's callback is a function of this library, which only fills a queue. `append.py` has the other end.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
};
use uniffi::{RustFutureContinuationCallback, RustFuturePoll};

/// Polls are known by the numbers that Python gives them.
struct Polls {
    ready: BTreeSet<u64>,
    woken: VecDeque<u64>,
}

static POLLS: Mutex<Polls> = Mutex::new(Polls { ready: BTreeSet::new(), woken: VecDeque::new() });
static WOKEN: Condvar = Condvar::new();

fn polls() -> MutexGuard<'static, Polls> {
    POLLS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// `Ready` comes only during a call to poll or free the future. `Wake` may come from any thread.
extern "C" fn note(poll: u64, result: RustFuturePoll) {
    if result == RustFuturePoll::Ready {
        polls().ready.insert(poll);
    } else {
        polls().woken.push_back(poll);
        WOKEN.notify_one();
    }
}

/// For the binding's own use.
#[uniffi::export]
fn internal_callback_address() -> u64 {
    note as RustFutureContinuationCallback as usize as u64
}

/// For the binding's own use.
#[uniffi::export]
fn internal_take_ready(poll: u64) -> bool {
    polls().ready.remove(&poll)
}

/// For the binding's own use. It blocks.
#[uniffi::export]
fn internal_next_woken() -> u64 {
    let mut polls = polls();
    loop {
        if let Some(poll) = polls.woken.pop_front() {
            return poll;
        }
        polls = WOKEN.wait(polls).unwrap_or_else(PoisonError::into_inner);
    }
}
