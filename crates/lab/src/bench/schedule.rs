//! When requests are due. The loop is open: nothing here waits for a reply, so a slow server gets no mercy.

use crate::{
    Interrupt,
    workload::{Dice, Stream},
};
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// A request holds a socket. Beyond this many of a kind, one fails at once, so that overload cannot exhaust the machine.
const IN_FLIGHT_MAX: usize = 8_192;
pub const OVERFLOW: &str = "too many requests were waiting already";

/// The clock of one run.
pub struct Pacer<'a> {
    pub start: Instant,
    pub length: Duration,
    pub seed: u64,
    /// Which of how many load machines this is. They share the questions.
    pub machine: (u64, u64),
    pub runtime: &'a Handle,
    pub interrupt: &'a Interrupt,
}

/// The `n`th request of its kind.
pub struct Turn {
    pub n: u64,
    pub due: Duration,
    pub has_room: bool,
}

impl Pacer<'_> {
    /// Blocks until every request has been sent and has ended, or until an interrupt.
    pub fn pace<F: Future<Output = ()> + Send + 'static>(
        &self,
        stream: Stream,
        per_s: u64,
        request: impl Fn(Turn) -> F,
    ) {
        // Each request holds a clone until it ends.
        let ticket = Arc::new(());
        let in_flight = || Arc::strong_count(&ticket) - 1;
        let schedule = arrivals(self.seed, stream, per_s).take_while(|&due| due < self.length);
        let is_ours =
            |(n, _): &(u64, _)| !matches!(stream, Stream::QuestionArrival) || n % self.machine.1 == self.machine.0;
        for (n, due) in (0..).zip(schedule).filter(is_ours).take_while(|_| !self.interrupt.happened()) {
            // A thread wakes within about 0.1 ms, where the async timers would take up to 2.
            thread::sleep((self.start + due).saturating_duration_since(Instant::now()));
            let request = request(Turn { n, due, has_room: in_flight() < IN_FLIGHT_MAX });
            let ticket = ticket.clone();
            self.runtime.spawn(async move { (request.await, drop(ticket)) });
        }
        while in_flight() > 0 && !self.interrupt.happened() {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

/// The moments of a Poisson process with `per_s` arrivals a second, as times since its start.
fn arrivals(seed: u64, stream: Stream, per_s: u64) -> impl Iterator<Item = Duration> {
    let mut dice = Dice::new(seed, stream, 0);
    std::iter::successors(Some(Duration::ZERO), move |&last| {
        last.checked_add(Duration::try_from_secs_f64(-libm::log(dice.fraction()) / per_s as f64).ok()?)
    })
    .skip(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_keep_the_rate_and_come_in_bursts() {
        let times: Vec<_> = arrivals(1, Stream::QuestionArrival, 1000).take_while(|at| at.as_secs() < 100).collect();
        assert!((99_000..101_000).contains(&times.len()));
        // In a Poisson process, e^-2 = 13.5% of gaps are over twice the mean.
        let long = times.windows(2).filter(|pair| pair[1] - pair[0] > Duration::from_millis(2)).count();
        assert!((13_000..14_000).contains(&long));
        assert_eq!(arrivals(1, Stream::WriteArrival, 0).next(), None);
    }
}
