//! When requests are due. The loop is open: nothing here waits for a reply, so a slow server gets no mercy.

use crate::workload::{Dice, Stream};
use std::{
    thread,
    time::{Duration, Instant},
};

/// The moments of a Poisson process with `per_s` arrivals a second, as times since its start.
pub fn arrivals(seed: u64, stream: Stream, per_s: u64) -> impl Iterator<Item = Duration> {
    let mut dice = Dice::new(seed, stream, 0);
    std::iter::successors(Some(Duration::ZERO), move |&last| {
        last.checked_add(Duration::try_from_secs_f64(-libm::log(dice.fraction()) / per_s as f64).ok()?)
    })
    .skip(1)
}

/// Blocks until `moment`. A thread wakes within about 0.1 ms, where the async timers would take up to 2.
pub fn sleep_until(moment: Instant) {
    thread::sleep(moment.saturating_duration_since(Instant::now()));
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
