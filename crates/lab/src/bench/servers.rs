//! How each server did: how fresh its answers were, how far it fell behind the others, and the CPU that it used.
//!
//! Answers and their ages are what clients verified. The rest is the server's own word, read once a second by the first
//! load machine, and shows a server that is too far behind to be asked.

use super::{
    Percentiles, Run,
    histogram::Distribution,
    tally::Tally,
    watch::{Status, growth},
};
use serde::Serialize;
use std::ops::Range;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ServerReport {
    pub answers: u64,
    pub header_age_ms: Percentiles,
    /// Behind the newest header that it knew a quorum to have signed.
    pub lag_ms: Percentiles,
    /// Behind the highest server. The servers are not read at quite the same moment, so one block means nothing.
    pub blocks_behind: Percentiles,
    pub cores: f64,
    /// In how many seconds it did not report its status.
    pub silent_s: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct ServerSecond {
    pub answers: u64,
    pub header_age_worst_ms: Option<u64>,
    pub lag_ms: Option<u64>,
    pub blocks_behind: Option<u64>,
    pub cores: f64,
}

impl ServerReport {
    pub(super) fn of(run: &Run, tally: &Tally, server: usize, seconds: &Range<usize>) -> Self {
        let ages = tally.header_age.get(&server).cloned().unwrap_or_default();
        let percentiles = |value: &dyn Fn(usize) -> Option<u64>| {
            let mut values = Distribution::default();
            seconds.clone().filter_map(value).for_each(|value| values.add(value as f64));
            values.percentiles().rounded()
        };
        let is_silent = |&second: &usize| !run.watch.servers.is_empty() && status(run, server, second).is_none();
        Self {
            answers: ages.count(),
            header_age_ms: ages.percentiles(),
            lag_ms: percentiles(&|second| status(run, server, second)?.lag_ms),
            blocks_behind: percentiles(&|second| blocks_behind(run, server, second)),
            cores: cores(run, server, seconds),
            silent_s: seconds.clone().filter(is_silent).count(),
        }
    }
}

impl ServerSecond {
    pub(super) fn of(run: &Run, server: usize, second: usize) -> Self {
        let (answers, age_ms) = run.record.seconds[second].by_server.get(server).copied().unwrap_or_default();
        Self {
            answers,
            header_age_worst_ms: (answers > 0).then_some(age_ms),
            lag_ms: status(run, server, second).and_then(|status| status.lag_ms),
            blocks_behind: blocks_behind(run, server, second),
            cores: cores(run, server, &(second..second + 1)),
        }
    }
}

/// At the end of that second.
fn status(run: &Run, server: usize, second: usize) -> Option<Status> {
    *run.watch.servers.get(server)?.get(second + 1)?
}

fn blocks_behind(run: &Run, server: usize, second: usize) -> Option<u64> {
    let height = |server| status(run, server, second)?.height;
    Some((0..run.servers).filter_map(height).max()? - height(server)?)
}

fn cores(run: &Run, server: usize, seconds: &Range<usize>) -> f64 {
    let cpu_ms = run.watch.servers.get(server).map_or(0, |readings| growth(readings, seconds, |usage| usage.cpu_ms));
    (cpu_ms / 10 / seconds.len() as u64) as f64 / 100.0
}
