//! Many measurements of one thing, kept in little memory to three significant digits.

use hdrhistogram::Histogram;
use serde::Serialize;
use std::time::Duration;

/// Measurements are kept in thousandths.
pub struct Spread(Histogram<u64>);

/// An infinite percentile is `null` in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub worst: f64,
}

/// Stands for infinity.
const ENDLESS: u64 = 1 << 42;

impl Default for Spread {
    fn default() -> Self {
        Self(Histogram::new_with_max(ENDLESS, 3).expect("these bounds are valid"))
    }
}

impl Spread {
    pub fn add(&mut self, value: f64) {
        self.0.saturating_record(((value * 1000.0).round() as u64).min(ENDLESS));
    }

    /// In milliseconds. A request that failed has no wait, and counts as infinitely slow.
    pub fn add_wait(&mut self, wait: Option<Duration>) {
        self.add(wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1000.0));
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn failures(&self) -> u64 {
        self.0.count_at(ENDLESS)
    }

    /// All zero if there are no measurements.
    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| match self.0.value_at_quantile(quantile) {
            ENDLESS.. => f64::INFINITY,
            thousandths => thousandths as f64 / 1000.0,
        };
        Percentiles { p50: at(0.5), p99: at(0.99), worst: at(1.0) }
    }
}

impl Percentiles {
    pub(super) fn rounded(self) -> Self {
        Self { p50: self.p50.round(), p99: self.p99.round(), worst: self.worst.round() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_slower_than_any_answer() {
        let mut waits = Spread::default();
        (0..995).for_each(|_| waits.add_wait(Some(Duration::from_millis(2))));
        (0..5).for_each(|_| waits.add_wait(None));
        assert_eq!(waits.percentiles(), Percentiles { p50: 2.0, p99: 2.0, worst: f64::INFINITY });
        (0..10).for_each(|_| waits.add_wait(None));
        assert_eq!((waits.percentiles().p99, waits.failures()), (f64::INFINITY, 15));
    }
}
