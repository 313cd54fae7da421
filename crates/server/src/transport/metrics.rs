//! What the port for clients counts and times, summed over the process.

use prometheus_client::metrics::{counter::Counter, family::Family, histogram::Histogram};
use std::{sync::LazyLock, time::Instant};
use troth_node::metrics::time_histogram;

type Label = [(&'static str, &'static str); 1];

pub static REQUEST_SECONDS: LazyLock<Family<Label, Histogram>> =
    LazyLock::new(|| Family::new_with_constructor(time_histogram));

pub static REFUSALS: LazyLock<Family<Label, Counter>> = LazyLock::new(Family::default);

/// Times a request from its arrival until its reply is ready to send.
pub struct RequestTimer {
    histogram: &'static Histogram,
    began: Instant,
}

impl RequestTimer {
    /// A stranger chooses the path, so it must not become a label.
    pub fn start(path: &str) -> Self {
        static QUERY: LazyLock<Histogram> = LazyLock::new(|| histogram_of("query"));
        static WRITE: LazyLock<Histogram> = LazyLock::new(|| histogram_of("write"));
        static OTHER: LazyLock<Histogram> = LazyLock::new(|| histogram_of("other"));
        let histogram = match path {
            "/v1/query" => &QUERY,
            "/v1/submit" => &WRITE,
            _ => &OTHER,
        };
        Self { histogram, began: Instant::now() }
    }

    /// A quick refusal would make the waits look shorter, so only a request that was served is recorded.
    pub fn note_served(self) {
        self.histogram.observe(self.began.elapsed().as_secs_f64());
    }
}

fn histogram_of(kind: &'static str) -> Histogram {
    REQUEST_SECONDS.get_or_create_owned(&[("kind", kind)])
}

/// Shows each code as zero, since Prometheus does not see the first increase of a series that did not exist.
pub fn declare_refusals(codes: impl IntoIterator<Item = impl Into<&'static str>>) {
    codes.into_iter().for_each(|code| drop(REFUSALS.get_or_create(&[("code", code.into())])));
}

pub fn count_refusal(code: impl Into<&'static str>) {
    REFUSALS.get_or_create(&[("code", code.into())]).inc();
}
