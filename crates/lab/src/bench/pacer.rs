//! Sends requests when they are due. The loop is open: nothing here waits for a reply, so a slow server gets no mercy.

use super::schedule::Rates;
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;
use troth_cli::Interrupt;
use troth_testkit::workload::Stream;

pub const OVERFLOW: &str = "too many requests were waiting already";

/// The clock of one run.
pub struct Pacer<'a> {
    pub start: Instant,
    pub length: Duration,
    pub seed: u64,
    /// Which of how many load machines this is. They take turns.
    pub machine: (u64, u64),
    pub runtime: &'a Handle,
    pub interrupt: &'a Interrupt,
}

/// The `n`th request of its kind, counted over all load machines.
pub struct Turn {
    pub n: u64,
    pub due: Duration,
    pub has_room: bool,
}

impl Pacer<'_> {
    /// Blocks until every request has been sent and has ended, or until an interrupt.
    /// While `room` are waiting, one more must fail at once, so that overload cannot exhaust the machine. If this
    /// machine cannot even fail them fast enough, the next ones are begun late.
    pub fn pace<F: Future<Output = ()> + Send + 'static>(
        &self,
        stream: Stream,
        rates: &Rates,
        room: usize,
        request: impl Fn(Turn) -> F,
    ) {
        // Each request holds a clone until it ends.
        let ticket = Arc::new(());
        let in_flight = || Arc::strong_count(&ticket) - 1;
        let (machine, machines) = self.machine;
        for (n, due) in (0..).zip(rates.arrivals(self.seed, stream)).filter(|(n, _)| n % machines == machine) {
            if !self.wait_until(self.start + due) {
                return;
            }
            while in_flight() >= 2 * room && self.wait_until(Instant::now() + Duration::from_millis(1)) {}
            let request = request(Turn { n, due, has_room: in_flight() < room });
            let ticket = ticket.clone();
            self.runtime.spawn(async move { (request.await, drop(ticket)) });
        }
        while in_flight() > 0 && self.wait_until(Instant::now() + Duration::from_millis(10)) {}
    }

    /// False after an interrupt. A thread wakes within about 0.1 ms, where the async timers would take up to 2.
    pub fn wait_until(&self, moment: Instant) -> bool {
        while !self.interrupt.happened() {
            match moment.checked_duration_since(Instant::now()) {
                Some(rest) => thread::sleep(rest.min(Duration::from_millis(50))),
                None => return true,
            }
        }
        false
    }

    /// The same rate for the whole run.
    pub fn steady(&self, per_s: u64) -> Rates {
        (0..self.length.as_secs()).map(|_| per_s as f64).collect()
    }
}
