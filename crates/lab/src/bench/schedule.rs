//! How much load is due when: a warm-up, and then stages, each steady or a ramp.

use serde::{Deserialize, Serialize};
use std::{fmt, iter, ops::Range, str::FromStr, time::Duration};
use troth_testkit::workload::{Dice, Stream};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// At the rates of the first stage, or idle if that is a ramp.
    pub warm_up_seconds: u64,
    /// There must be at least one.
    pub stages: Vec<Stage>,
}

/// Written `60:50000/5000`, or as a ramp `10:to:50000/5000`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub seconds: u64,
    pub queries_per_s: u64,
    pub rows_per_s: u64,
    /// Whether the rates move to these from those of the stage before, in even steps of a second.
    pub is_ramp: bool,
}

/// How many requests are expected by the start of each second, and by the end of the last.
pub(super) struct Rates(Vec<f64>);

impl Schedule {
    pub fn steady(warm_up_seconds: u64, seconds: u64, queries_per_s: u64, rows_per_s: u64) -> Self {
        Self { warm_up_seconds, stages: vec![Stage { seconds, queries_per_s, rows_per_s, is_ramp: false }] }
    }

    /// How many are measured.
    pub fn seconds(&self) -> u64 {
        self.stages.iter().map(|stage| stage.seconds).sum()
    }

    /// The part of the run that is measured, in time since its start.
    pub fn window(&self) -> Range<Duration> {
        Duration::from_secs(self.warm_up_seconds)..Duration::from_secs(self.warm_up_seconds + self.seconds())
    }

    /// The seconds of each part of the run: the warm-up, and then the stages.
    pub fn parts(&self) -> impl Iterator<Item = Range<usize>> {
        let lengths = iter::once(self.warm_up_seconds).chain(self.stages.iter().map(|stage| stage.seconds));
        lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length as usize)..*end))
    }

    /// The rate in each second of the run.
    pub fn each_second(&self, rate: impl Fn(&Stage) -> u64) -> impl Iterator<Item = f64> {
        let first = self.stages[0];
        let mut last = if first.is_ramp { 0.0 } else { rate(&first) as f64 };
        iter::repeat_n(last, self.warm_up_seconds as usize).chain(self.stages.iter().flat_map(move |stage| {
            let to = rate(stage) as f64;
            let before = std::mem::replace(&mut last, to);
            let from = if stage.is_ramp { before } else { to };
            (1..=stage.seconds).map(move |second| from + (to - from) * second as f64 / stage.seconds as f64)
        }))
    }
}

impl Stage {
    pub const RATE_MAX: u64 = 10_000_000;
    pub const SECONDS_MAX: u64 = 86_400;
}

impl Rates {
    pub fn expected_by(&self, time: Duration) -> f64 {
        match self.0[(time.as_secs() as usize).min(self.0.len() - 1)..] {
            [before, after, ..] => before + (after - before) * time.as_secs_f64().fract(),
            _ => self.total(),
        }
    }

    pub fn total(&self) -> f64 {
        self.0[self.0.len() - 1]
    }

    /// The moments of a Poisson process with these rates, as times since the start.
    pub fn arrivals(&self, seed: u64, stream: Stream) -> impl Iterator<Item = Duration> {
        let (mut dice, mut expected, mut second) = (Dice::new(seed, stream, 0), 0.0, 0);
        iter::from_fn(move || {
            expected -= libm::log(dice.fraction());
            while *self.0.get(second + 1)? <= expected {
                second += 1;
            }
            let share = (expected - self.0[second]) / (self.0[second + 1] - self.0[second]);
            Some(Duration::new(second as u64, ((share * 1e9) as u32).min(999_999_999)))
        })
    }
}

impl FromIterator<f64> for Rates {
    fn from_iter<I: IntoIterator<Item = f64>>(each_second: I) -> Self {
        let sums = each_second.into_iter().scan(0.0, |sum, rate| {
            *sum += rate;
            Some(*sum)
        });
        Self(iter::once(0.0).chain(sums).collect())
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{}:{}{}/{}",
            self.seconds,
            if self.is_ramp { "to:" } else { "" },
            self.queries_per_s,
            self.rows_per_s
        )
    }
}

impl FromStr for Stage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            let (seconds, rest) = text.split_once(':')?;
            let (queries, rows) = rest.strip_prefix("to:").unwrap_or(rest).split_once('/')?;
            let rate = |text: &str| text.parse().ok().filter(|&rate| rate <= Self::RATE_MAX);
            let seconds = seconds.parse().ok().filter(|seconds| (1..=Self::SECONDS_MAX).contains(seconds))?;
            let is_ramp = rest.starts_with("to:");
            Some(Self { seconds, queries_per_s: rate(queries)?, rows_per_s: rate(rows)?, is_ramp })
        };
        read().ok_or("write SECONDS:QUERIES/ROWS, or SECONDS:to:QUERIES/ROWS for a ramp, as in 10:to:50000/5000")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn arrivals(schedule: &Schedule) -> Vec<Duration> {
        Rates::from_iter(schedule.each_second(|stage| stage.queries_per_s))
            .arrivals(1, Stream::QuestionArrival)
            .collect()
    }

    #[test]
    fn arrivals_keep_the_rate_and_come_in_bursts() {
        let times = arrivals(&Schedule::steady(10, 90, 1000, 0));
        assert!((99_000..101_000).contains(&times.len()));
        // In a Poisson process, e^-2 = 13.5% of gaps are over twice the mean.
        let long = times.windows(2).filter(|pair| pair[1] - pair[0] > Duration::from_millis(2)).count();
        assert!((13_000..14_000).contains(&long));
        assert!(arrivals(&Schedule::steady(0, 10, 0, 5)).is_empty());
    }

    #[test]
    fn arrivals_follow_the_stages() {
        let stages = ["1:0/0", "4:to:40000/0", "1:0/0", "1:20000/0"].map(|stage| stage.parse().unwrap());
        let schedule = Schedule { warm_up_seconds: 1, stages: stages.into() };
        let mut counts = [0.0f64; 8];
        arrivals(&schedule).iter().for_each(|due| counts[due.as_secs() as usize] += 1e-4);
        assert_eq!(counts.map(|count| count.round() as u8), [0, 0, 1, 2, 3, 4, 0, 2]);
        assert_eq!(Vec::from_iter(schedule.parts()), [0..1, 1..2, 2..6, 6..7, 7..8]);
    }
}
