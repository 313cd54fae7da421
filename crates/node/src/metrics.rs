//! What the core counts and times for the operator, summed over the process. Nothing reads it but `/metrics`.

use prometheus_client::metrics::{counter::Counter, gauge::Gauge, histogram::Histogram};
use std::{sync::LazyLock, time::Instant};

/// The upper bounds of the buckets of every histogram of time. They include the targets for queries and writes.
const BUCKETS_S: [f64; 14] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

pub static LOG_SYNC_SECONDS: LazyLock<Histogram> = LazyLock::new(time_histogram);
pub static SAVE_SECONDS: LazyLock<Histogram> = LazyLock::new(time_histogram);
pub static EXECUTION_SECONDS: LazyLock<Histogram> = LazyLock::new(time_histogram);
pub static INTERIOR_BYTES: LazyLock<Gauge> = LazyLock::new(Gauge::default);
pub static TAIL_BYTES: LazyLock<Gauge> = LazyLock::new(Gauge::default);
pub static LENT_BYTES: LazyLock<Gauge> = LazyLock::new(Gauge::default);
pub static UNSCRUBBED_ERASURES: LazyLock<Gauge> = LazyLock::new(Gauge::default);
pub static EXCESS_MEMORY_BYTES: LazyLock<Gauge> = LazyLock::new(Gauge::default);
pub static LOST_ROUNDS: LazyLock<Counter> = LazyLock::new(Counter::default);

pub fn time_histogram() -> Histogram {
    Histogram::new(BUCKETS_S)
}

/// Records how long `work` takes by the real clock, also in a simulation.
pub async fn timed<T>(histogram: &Histogram, work: impl Future<Output = T>) -> T {
    let began = Instant::now();
    let output = work.await;
    histogram.observe(began.elapsed().as_secs_f64());
    output
}
