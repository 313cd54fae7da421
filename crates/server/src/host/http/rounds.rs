//! A busy desk serves its requests in rounds, a few milliseconds apart, and not each as it comes.
//!
//! Waking a thread is costly, and it then finds the processor's caches filled by others. The requests of one round share
//! that cost, and a phone, tens of milliseconds away, hardly notices. A desk that has work never pauses.
//! See `journal/query-cost.md`.

use parking_lot::Mutex;
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::{Builder, Handle};

const PERIOD: Duration = Duration::from_millis(5);
/// With fewer, each request may well wait for the reply to the last, and a pause would gather none.
const CONNECTIONS_MIN: usize = 32;

struct Rounds {
    idle_since: Instant,
    next: Instant,
}

/// `desk` has one thread, and a task for each connection.
pub fn keep(desk: &mut Builder) -> &mut Builder {
    let rounds = Arc::new(Mutex::new(Rounds { idle_since: Instant::now(), next: Instant::now() }));
    let same = rounds.clone();
    desk.on_thread_unpark(move || same.lock().begin(Instant::now())).on_thread_park(move || {
        let pause = rounds.lock().end(Instant::now(), Handle::current().metrics().num_alive_tasks());
        thread::sleep(pause);
    })
}

impl Rounds {
    fn begin(&mut self, now: Instant) {
        // Where requests are rare, a pause would only be one more waking.
        if now - self.idle_since < PERIOD {
            self.next = now + PERIOD;
        }
    }

    /// Returns how long to pause.
    fn end(&mut self, now: Instant, connections: usize) -> Duration {
        self.idle_since = if connections >= CONNECTIONS_MIN { self.next.max(now) } else { now };
        self.idle_since - now
    }
}

#[test]
fn a_desk_pauses_only_if_it_has_many_connections_frequent_requests_and_time_to_spare() {
    let pause = |idle, work, connections| {
        let start = Instant::now();
        let mut rounds = Rounds { idle_since: start, next: start };
        rounds.begin(start + idle);
        rounds.end(start + idle + work, connections)
    };
    let short = PERIOD / 5;
    assert_eq!(pause(short, short, CONNECTIONS_MIN), PERIOD - short);
    assert_eq!([pause(short, short, 1), pause(PERIOD, short, 100), pause(short, 2 * PERIOD, 100)], [Duration::ZERO; 3]);
}
