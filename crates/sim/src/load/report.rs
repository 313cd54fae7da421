//! What clients would have seen of a load, worked out from the headers that each server showed and when.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};
use troth_model::{ColumnId, Hash, Header, Height, Timestamp, TransactionId, Value, Version, system::receipts};

use crate::{Simulation, Speed};

/// A write fails if its receipt takes longer.
pub const WRITE_WAIT_MAX: Duration = Duration::from_secs(8);
/// A client that has waited this long also asks a second server, and after twice as long it has found the quickest.
const HEDGE_AFTER: Duration = Duration::from_secs(2);
/// Between a client and a server.
const CLIENT_ROUND_TRIP: Duration = Duration::from_millis(50);
/// It shares no factor with the time between blocks.
const AGE_SAMPLE_EVERY_MS: usize = 37;

/// All times are simulated.
#[derive(Clone, Debug, PartialEq)]
pub struct LoadReport {
    /// Of the honest members' rows, those that were certified.
    pub rows_per_second: f64,
    /// The share of writes that every server refused, or whose receipts came too late.
    pub failed_share: f64,
    /// A write that failed counts as [`Duration::MAX`].
    pub write_latency: Percentiles,
    /// The share of rounds that made no block. Those of dead leaders count.
    pub lost_round_share: f64,
    /// For each honest server, quickest first: its time for a row, and the age of the header that it answers under.
    pub header_ages: Vec<(Duration, Percentiles)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Percentiles {
    pub p50: Duration,
    pub p99: Duration,
}

pub struct Write {
    pub id: TransactionId,
    pub sent: Timestamp,
    pub accepted_by: Option<usize>,
    pub second_server: usize,
}

pub struct History {
    pub writes: Vec<Write>,
    measured: Range<Timestamp>,
    /// For each honest server, each header that it has shown, and since when.
    shown: BTreeMap<usize, Vec<(Timestamp, Header)>>,
    hashes: BTreeMap<Height, Hash>,
}

impl History {
    pub fn new(servers: &[usize], measured: Range<Timestamp>) -> Self {
        let shown = servers.iter().map(|&server| (server, Vec::new())).collect();
        Self { writes: Vec::new(), measured, shown, hashes: BTreeMap::new() }
    }

    pub fn observe(&mut self, simulation: &Simulation) {
        for (&server, shown) in &mut self.shown {
            let header = &simulation.service(server).states.newest().expect("it had caught up").header;
            if shown.last().is_none_or(|(_, last)| last != header) {
                let known = self.hashes.entry(header.height).or_insert(header.hash());
                assert_eq!(*known, header.hash(), "two headers at one height");
                shown.push((simulation.now(), header.clone()));
            }
        }
    }

    pub fn report(&self, simulation: &Simulation, rows_per_transaction: usize, speeds: &[Speed]) -> LoadReport {
        let included = self.inclusion_heights(simulation);
        let height_of = |write: &Write| included.get(&write.id.hash.0[..]).copied();
        let certified = self.writes.iter().filter_map(|write| self.first_shown(height_of(write)?));
        let rows = rows_per_transaction * certified.filter(|time| self.measured.contains(time)).count();

        let measured = self.writes.iter().filter(|write| self.measured.contains(&write.sent));
        let latencies = Vec::from_iter(measured.map(|write| self.latency(write, height_of(write)?)));
        let mut header_ages =
            Vec::from_iter(self.shown.keys().map(|&server| (speeds[server].row_time, self.header_age(server))));
        header_ages.sort_by_key(|&(row_time, _)| row_time);
        LoadReport {
            rows_per_second: rows as f64 / self.measured.end.since(self.measured.start).as_secs_f64(),
            failed_share: latencies.iter().filter(|latency| latency.is_none()).count() as f64 / latencies.len() as f64,
            write_latency: Percentiles::of(latencies.iter().map(|latency| latency.unwrap_or(Duration::MAX)).collect()),
            lost_round_share: self.lost_round_share(),
            header_ages,
        }
    }

    /// By the hash in each receipt. The receipts are proven by the server that is furthest on.
    fn inclusion_heights(&self, simulation: &Simulation) -> BTreeMap<Vec<u8>, Height> {
        let newest = self.shown.iter().filter_map(|(&server, shown)| Some((shown.last()?.1.height, server)));
        let (height, server) = newest.max().expect("some server has shown a header");
        let entry = |row: &Vec<Value>| match (&row[receipts::ID.index()], &row[ColumnId::SINCE.index()]) {
            (Value::Bytes(hash), &Value::Int(since)) => (hash.clone(), Version(since).height()),
            _ => panic!("{row:?} is not a receipt"),
        };
        simulation.everything(server, height)[usize::from(receipts::TABLE.0)].iter().map(entry).collect()
    }

    /// `None` if the write failed.
    fn latency(&self, write: &Write, included: Height) -> Option<Duration> {
        let wait = |shown: Option<Timestamp>| shown.map_or(Duration::MAX, |time| time.since(write.sent));
        let latency = wait(self.shown_by(write.accepted_by?, included))
            .min(wait(self.shown_by(write.second_server, included)).max(HEDGE_AFTER))
            .min(wait(self.first_shown(included)).max(2 * HEDGE_AFTER));
        (latency <= WRITE_WAIT_MAX).then(|| latency + CLIENT_ROUND_TRIP)
    }

    /// When `server` first showed a header at `height` or above.
    fn shown_by(&self, server: usize, height: Height) -> Option<Timestamp> {
        let shown = &self.shown[&server];
        Some(shown.get(shown.partition_point(|(_, header)| header.height < height))?.0)
    }

    fn first_shown(&self, height: Height) -> Option<Timestamp> {
        self.shown.keys().filter_map(|&server| self.shown_by(server, height)).min()
    }

    fn header_age(&self, server: usize) -> Percentiles {
        let shown = &self.shown[&server];
        let age = |time: Timestamp| time.since(shown[shown.partition_point(|&(since, _)| since <= time) - 1].1.time);
        let moments = (self.measured.start.0..self.measured.end.0).step_by(AGE_SAMPLE_EVERY_MS);
        Percentiles::of(moments.map(Timestamp).map(age).collect())
    }

    fn lost_round_share(&self) -> f64 {
        let all = self.shown.values().flatten().map(|(_, header)| header);
        let measured = all.filter(|header| self.measured.contains(&header.time));
        let places = measured.map(|header| (header.height.0, header.view));
        match places.clone().min().zip(places.max()) {
            Some((first, last)) if first < last => 1.0 - (last.0 - first.0) as f64 / (last.1 - first.1) as f64,
            _ => 1.0,
        }
    }
}

impl Percentiles {
    fn of(mut samples: Vec<Duration>) -> Self {
        samples.sort();
        Self { p50: samples[samples.len() / 2], p99: samples[samples.len() * 99 / 100] }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99] = [self.p50, self.p99]
            .map(|time| if time == Duration::MAX { "failed".into() } else { format!("{} ms", time.as_millis()) });
        write!(f, "p50 {p50}, p99 {p99}")
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "rows certified: {:.0} a second", self.rows_per_second)?;
        writeln!(f, "writes failed: {:.2}%", 100.0 * self.failed_share)?;
        writeln!(f, "write latency: {}", self.write_latency)?;
        writeln!(f, "rounds lost: {:.1}%", 100.0 * self.lost_round_share)?;
        for (row_time, age) in &self.header_ages {
            writeln!(f, "header age on the server that takes {:3} µs a row: {age}", row_time.as_micros())?;
        }
        Ok(())
    }
}
