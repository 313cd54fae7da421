//! What the servers and this machine use, read once a second.

use super::{
    machine::{Counters, Machine},
    pacer::Pacer,
    record::Second,
    sockets::Sockets,
};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, time::Duration};
use tokio::runtime::{Builder, Runtime};
use troth_client::{ServerStatus, Servers};
use troth_server::Usage;

/// A server that is silent for so many readings at the end is lost.
const SILENT_READINGS: usize = 3;

/// Each series has a reading at the start of every second, and one at the end of the last.
#[derive(Serialize, Deserialize)]
pub struct Watch {
    pub machines: Vec<Machine>,
    /// What each server said of itself, if it answered. Only the first load machine asks.
    pub servers: Vec<Vec<Option<Status>>>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Status {
    pub usage: Usage,
    pub height: Option<u64>,
    pub lag_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ServerCosts {
    /// All servers together.
    pub server_cpu_s: f64,
    /// How many cores each kept busy.
    pub server_cores: Vec<f64>,
    /// The most of any one server: its memory at any time, and its disk at the end.
    pub server_memory_bytes: u64,
    pub server_disk_bytes: u64,
    /// How many had stopped answering by then.
    pub servers_lost: usize,
}

/// What a server used for each row written: the mean of the servers that were not lost. Queries are part of it, so
/// only a run without queries gives the cost of a row alone.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RowCosts {
    pub cpu_us: f64,
    /// At the device, the block log included. A server counts these every 2 s, so they are rough in a short run.
    pub read_bytes: f64,
    pub written_bytes: f64,
}

/// Takes the readings. It has a thread of its own, so that they are on time even when the load is behind.
pub struct Watcher {
    runtime: Runtime,
    servers: Servers,
    counters: Counters,
}

/// One machine's share of a second of a run that is under way.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub second: usize,
    pub seconds: usize,
    pub answered: u64,
    pub written: u64,
    /// Since the start.
    pub failed: u64,
    /// Of the requests that were due a little earlier, and have ended.
    pub query_p99_ms: f64,
    pub write_p99_ms: f64,
}

impl Watcher {
    /// Connects now, because the load may later take every socket that this process can have.
    pub fn connect(servers: Servers) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        runtime.block_on(join_all((0..servers.urls().len()).map(|server| read(servers.clone(), server))));
        Ok(Self { runtime, servers, counters: Counters::open() })
    }

    /// Blocks until the load stops, and calls `passed` after each second.
    pub fn watch(&self, pacer: &Pacer, sockets: &Sockets, passed: impl Fn(usize)) -> Watch {
        let Self { runtime, servers, counters } = self;
        let mut machine = Machine::new(pacer.machine.0, sockets);
        let mut readings = Vec::from_iter(servers.urls().filter(|_| machine.number == 0).map(|_| Vec::new()));
        for second in 0..=pacer.length.as_secs() {
            if !pacer.wait_until(pacer.start + Duration::from_secs(second)) {
                break;
            }
            machine.readings.push(counters.read(sockets));
            for (server, readings) in readings.iter_mut().enumerate() {
                readings.push(runtime.spawn(read(servers.clone(), server)));
            }
            (second > 0).then(|| passed(second as usize));
        }
        let ended =
            |readings| runtime.block_on(join_all(readings)).into_iter().map(Result::unwrap_or_default).collect();
        let servers = readings.into_iter().map(ended).collect();
        Watch { machines: vec![machine], servers }
    }
}

impl Watch {
    pub fn per_row(&self, seconds: &Range<usize>, rows: u64) -> Option<RowCosts> {
        let servers = Vec::from_iter(self.servers.iter().filter(|readings| !is_lost(readings, seconds)));
        let per_row = |count: fn(Usage) -> u64| {
            let sum: u64 = servers.iter().map(|readings| growth(readings, seconds, count)).sum();
            (sum as f64 / servers.len() as f64 / rows as f64).round()
        };
        (rows > 0 && !servers.is_empty()).then(|| RowCosts {
            cpu_us: per_row(|usage| usage.cpu_ms.saturating_mul(1000)),
            read_bytes: per_row(|usage| usage.read_bytes),
            written_bytes: per_row(|usage| usage.written_bytes),
        })
    }

    pub fn server_costs(&self, seconds: &Range<usize>) -> Option<ServerCosts> {
        let within = || self.servers.iter().filter_map(|readings| readings.get(seconds.start..=seconds.end));
        let cpu_ms =
            Vec::from_iter(self.servers.iter().map(|readings| growth(readings, seconds, |usage| usage.cpu_ms)));
        let last_disk =
            |readings: &[Option<Status>]| readings.iter().flatten().last().map(|status| status.usage.disk_bytes);
        (!self.servers.is_empty()).then(|| ServerCosts {
            server_cpu_s: cpu_ms.iter().sum::<u64>() as f64 / 1000.0,
            server_cores: cpu_ms.iter().map(|ms| (ms / 10 / seconds.len() as u64) as f64 / 100.0).collect(),
            server_memory_bytes: within()
                .flatten()
                .flatten()
                .map(|status| status.usage.memory_bytes)
                .max()
                .unwrap_or(0),
            server_disk_bytes: within().filter_map(last_disk).max().unwrap_or(0),
            servers_lost: self.servers.iter().filter(|readings| is_lost(readings, seconds)).count(),
        })
    }
}

async fn read(servers: Servers, server: usize) -> Option<Status> {
    let ServerStatus { height, lag_ms, cpu_ms, memory_bytes, disk_bytes, read_bytes, written_bytes, .. } =
        servers.status(server).await.ok()?;
    let usage = Usage { cpu_ms, memory_bytes, disk_bytes, read_bytes, written_bytes };
    Some(Status { usage, height: height.map(|height| height.0), lag_ms })
}

fn is_lost(readings: &[Option<Status>], seconds: &Range<usize>) -> bool {
    readings.iter().take(seconds.end + 1).rev().take(SILENT_READINGS).all(Option::is_none)
}

/// What was used between two readings is spread evenly, so a busy server that misses one does not seem idle.
/// A restart sets the count back, and loses that one interval.
pub fn growth(readings: &[Option<Status>], seconds: &Range<usize>, count: fn(Usage) -> u64) -> u64 {
    let first = readings.iter().take(seconds.start + 1).rposition(Option::is_some).unwrap_or(0);
    let known =
        || readings.iter().enumerate().skip(first).filter_map(|(at, status)| Some((at, count((*status)?.usage))));
    let share = |((from, before), (to, after)): ((usize, u64), (usize, u64))| {
        let overlap = to.min(seconds.end).saturating_sub(from.max(seconds.start));
        after.saturating_sub(before) * overlap as u64 / (to - from) as u64
    };
    known().take_while(|&(at, _)| at < seconds.end).zip(known().skip(1)).map(share).sum()
}

impl Progress {
    pub(super) fn of(seconds: &[Second], second: usize) -> Self {
        let (last, earlier) = (&seconds[second - 1], &seconds[second.saturating_sub(3)]);
        Self {
            second,
            seconds: seconds.len(),
            answered: last.answered,
            written: last.written,
            failed: seconds[..second].iter().map(|second| second.failed).sum(),
            query_p99_ms: earlier.queries().percentiles().p99,
            write_p99_ms: earlier.writes.percentiles().p99,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_is_counted_across_a_missed_reading_and_a_restart() {
        let readings = [Some(100), None, Some(300), Some(5), Some(55)];
        let readings = readings.map(|cpu_ms| cpu_ms.map(|cpu_ms| Usage { cpu_ms, ..Usage::default() }));
        let readings = readings.map(|usage| usage.map(|usage| Status { usage, ..Status::default() }));
        assert_eq!(
            [0..1, 1..4, 0..4].map(|seconds| growth(&readings, &seconds, |usage| usage.cpu_ms)),
            [100, 150, 250]
        );
    }
}
