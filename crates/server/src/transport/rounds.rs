//! A serving thread works in rounds: it wakes, handles all that has arrived, and sleeps again.

use std::{
    cell::Cell,
    thread,
    time::{Duration, Instant},
};

/// A serving thread wakes at most once in this time for each of its connections. That is far less than any request takes,
/// so it cannot limit the rate of requests, and a few clients never wait for it.
const WAKE_INTERVAL_PER_CONNECTION: Duration = Duration::from_micros(8);
const WAKE_INTERVAL_MAX: Duration = Duration::from_millis(2);
/// A shorter pause would cost more than it saves.
const PAUSE_MIN: Duration = Duration::from_micros(200);
/// Within so short a round, the order of the work matters to nobody.
const SHORT_ROUND: Duration = Duration::from_millis(10);

thread_local! {
    static CONNECTIONS: Cell<u32> = const { Cell::new(0) };
    static POLLED_AT: Cell<Instant> = Cell::new(Instant::now());
    /// It is `None` on any other thread.
    static BEGAN_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    static WAS_SHORT: Cell<bool> = const { Cell::new(false) };
}

/// Counts a connection among those of its serving thread, on which it must be dropped.
pub struct Hosted(());

impl Hosted {
    pub fn on_this_thread() -> Self {
        CONNECTIONS.set(CONNECTIONS.get() + 1);
        Self(())
    }
}

impl Drop for Hosted {
    fn drop(&mut self) {
        CONNECTIONS.set(CONNECTIONS.get() - 1);
    }
}

/// Whether this round and the last have been short. After a long one, much may have arrived.
pub fn keeps_up(now: Instant) -> bool {
    WAS_SHORT.get() && is_short(now)
}

pub fn begin() {
    BEGAN_AT.set(Some(Instant::now()));
}

/// Pauses a serving thread that has run out of work soon after it last looked for any, as a network card moderates its
/// interrupts. Waking for every packet costs a tenth of a query, in context switches and cold caches.
pub fn end() {
    let now = Instant::now();
    WAS_SHORT.set(is_short(now));
    let interval = WAKE_INTERVAL_MAX.min(WAKE_INTERVAL_PER_CONNECTION * CONNECTIONS.get());
    let pause = interval.saturating_sub(now - POLLED_AT.get());
    if pause >= PAUSE_MIN {
        thread::sleep(pause);
    }
    POLLED_AT.set(Instant::now());
}

fn is_short(now: Instant) -> bool {
    BEGAN_AT.get().is_some_and(|began| now - began < SHORT_ROUND)
}

#[test]
fn a_thread_keeps_up_only_while_two_rounds_in_a_row_are_short() {
    assert!(!keeps_up(Instant::now()), "this is no serving thread");
    // A round that begins in the future is short however slowly this test runs.
    let (late, early) = (Instant::now() + Duration::from_secs(1000), Instant::now() - 2 * SHORT_ROUND);
    for (last_began, was_short) in [(late, true), (early, false)] {
        BEGAN_AT.set(Some(last_began));
        end();
        BEGAN_AT.set(Some(late));
        assert_eq!([keeps_up(late), keeps_up(late + SHORT_ROUND)], [was_short, false]);
    }
}
