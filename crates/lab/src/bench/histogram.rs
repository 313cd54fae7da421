//! Many measurements of one thing, kept in little memory. Unlike percentiles, they can be added to another machine's.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::{ops::AddAssign, time::Duration};

pub type Distribution = Measurements<3>;
/// For what is kept for every second.
pub type RoughDistribution = Measurements<2>;

/// Kept in thousandths, to so many significant digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Measurements<const DIGITS: u8> {
    finite: Histogram<u64>,
    infinite: u64,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// From each recorded value to the next. Most steps repeat, so they compress to almost nothing.
    steps: Vec<u64>,
    counts: Vec<u64>,
    infinite: u64,
}

/// An infinite percentile is `null` in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub worst: f64,
}

/// Anything larger counts as infinite.
const THOUSANDTHS_MAX: u64 = 1 << 42;

impl<const DIGITS: u8> Measurements<DIGITS> {
    pub fn add(&mut self, value: f64) {
        self.add_many((value * 1000.0).round() as u64, 1);
    }

    /// In milliseconds. A request that failed has no wait, and counts as infinitely slow.
    pub fn add_wait(&mut self, wait: Option<Duration>) {
        self.add(wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1000.0));
    }

    fn add_many(&mut self, thousandths: u64, count: u64) {
        match thousandths {
            THOUSANDTHS_MAX.. => self.infinite += count,
            _ => self.finite.record_n(thousandths, count).expect("the histogram grows as needed"),
        }
    }

    pub fn count(&self) -> u64 {
        self.finite.len() + self.infinite
    }

    pub fn failures(&self) -> u64 {
        self.infinite
    }

    /// All zero if there are no measurements.
    pub fn percentiles(&self) -> Percentiles {
        let at = |percent: u64| match ((self.count() * percent).div_ceil(100), self.finite.len()) {
            (0, _) => 0.0,
            (rank, finite) if rank > finite => f64::INFINITY,
            (rank, finite) => self.finite.value_at_quantile((rank as f64 - 0.5) / finite as f64) as f64 / 1000.0,
        };
        Percentiles { p50: at(50), p99: at(99), worst: at(100) }
    }

    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum += part);
        sum
    }
}

impl<const DIGITS: u8> Default for Measurements<DIGITS> {
    fn default() -> Self {
        Self { finite: Histogram::new(DIGITS).expect("these digits are valid"), infinite: 0 }
    }
}

impl<const DIGITS: u8> AddAssign<&Self> for Measurements<DIGITS> {
    fn add_assign(&mut self, other: &Self) {
        self.finite.add(&other.finite).expect("the histogram grows as needed");
        self.infinite += other.infinite;
    }
}

impl<const DIGITS: u8> From<Saved> for Measurements<DIGITS> {
    fn from(Saved { steps, counts, infinite }: Saved) -> Self {
        let mut spread = Self { infinite, ..Self::default() };
        running_sums(steps).zip(counts).for_each(|(thousandths, count)| spread.add_many(thousandths, count));
        spread
    }
}

impl<const DIGITS: u8> From<Measurements<DIGITS>> for Saved {
    fn from(Measurements { finite, infinite }: Measurements<DIGITS>) -> Self {
        let steps = differences(finite.iter_recorded().map(|bucket| bucket.value_iterated_to()));
        Self { steps, counts: finite.iter_recorded().map(|bucket| bucket.count_at_value()).collect(), infinite }
    }
}

/// Of numbers that ascend. They are smaller than the numbers, and so take less room in a saved run.
pub fn differences(numbers: impl Iterator<Item = u64>) -> Vec<u64> {
    numbers.scan(0, |last, number| Some(number - std::mem::replace(last, number))).collect()
}

/// Undoes [`differences`].
pub fn running_sums(differences: Vec<u64>) -> impl Iterator<Item = u64> {
    differences.into_iter().scan(0, |sum: &mut u64, difference| {
        *sum = sum.saturating_add(difference);
        Some(*sum)
    })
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
        let mut waits = Distribution::default();
        (0..995).for_each(|_| waits.add_wait(Some(Duration::from_millis(2))));
        (0..5).for_each(|_| waits.add_wait(None));
        assert_eq!(waits.percentiles(), Percentiles { p50: 2.0, p99: 2.0, worst: f64::INFINITY });
        (0..10).for_each(|_| waits.add_wait(None));
        assert_eq!((waits.percentiles().p99, waits.failures()), (f64::INFINITY, 15));
    }

    #[test]
    fn saved_shares_add_up_to_the_whole() {
        let (mut whole, mut shares) = (Distribution::default(), [Distribution::default(), Distribution::default()]);
        for n in 0..1000 {
            let wait = if n == 7 { f64::INFINITY } else { f64::from(n * n) };
            whole.add(wait);
            shares[usize::from(n > 900)].add(wait);
        }
        let shares: [Distribution; 2] = serde_json::from_str(&serde_json::to_string(&shares).unwrap()).unwrap();
        let sum = Distribution::sum(&shares);
        assert_eq!((sum.percentiles(), sum.count(), sum.failures()), (whole.percentiles(), 1000, 1));
    }
}
