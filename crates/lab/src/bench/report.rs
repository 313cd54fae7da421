//! The figures of a run. Serialised, this is the line that `troth bench --format json` prints.

use super::{
    FloodReport, HotReport, Load, PhoneReport,
    plain::{self, Verdict},
    record::{ClassRecord, Record},
    spread::{Percentiles, Spread},
};
use crate::workload::{Class, Ledger};
use serde::Serialize;

/// Unless it says otherwise, a figure leaves out the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Answers verified.
    pub queries_per_s: f64,
    /// Writes whose receipts were verified.
    pub rows_per_s: f64,
    pub query_p99_ms: f64,
    pub write_p99_ms: f64,
    /// Queries with no verified answer, and writes not proven committed.
    pub failed: u64,
    /// Answers that came only after some server had failed, refused or lied.
    pub rerouted: u64,
    /// Of the whole run: answers compared with the plain database, those that differ, and those that may differ only
    /// because a write's fate is unknown.
    pub compared: u64,
    pub wrong: u64,
    pub undecided: u64,
    /// Absent for a cluster that runs elsewhere.
    #[serde(flatten)]
    pub server_costs: Option<ServerCosts>,
    pub queries: Requests,
    /// The answers that were a phone's first since waking, and so waited for a time reading; and the rest.
    pub waking: Requests,
    pub awake: Requests,
    pub writes: Requests,
    pub classes: Vec<ClassReport>,
    /// Throttled phones, which count in no other figure. Absent if there were none.
    pub phones: Option<PhoneReport>,
    pub header_age_ms: Percentiles,
    /// How long after it was due a request was begun. It is part of the wait: if it is most of the wait, then the
    /// machine that makes the load is the bottleneck.
    pub lateness_ms: Percentiles,
    /// What making the load and verifying the answers cost.
    pub load_cpu_s: f64,
    pub warm_up: WarmUp,
    pub first_failure: Option<String>,
    pub first_wrong: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flood: Option<FloodReport>,
    /// Its writes are left out of all the figures above.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hot_fund: Option<HotReport>,
    pub seed: u64,
    pub rows: u64,
    pub servers: usize,
    pub offered: Load,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ServerCosts {
    /// All servers together.
    pub server_cpu_s: f64,
    /// The most of any one server, at the end.
    pub server_memory_bytes: u64,
    pub server_disk_bytes: u64,
    /// How many had stopped by then.
    pub servers_lost: usize,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Requests {
    pub count: u64,
    pub failed: u64,
    pub wait_ms: Percentiles,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WarmUp {
    pub queries: Requests,
    pub writes: Requests,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ClassReport {
    pub class: Class,
    #[serde(flatten)]
    pub requests: Requests,
    /// Of whole HTTP replies.
    pub bytes: Percentiles,
    /// At most 1 if the class keeps within its limits on bytes, both at the median and at p99.
    pub share_of_byte_limit: f64,
}

impl Report {
    /// Whether nothing was seen that breaks a promise. Being slow breaks none.
    pub fn is_sound(&self) -> bool {
        self.wrong == 0
            && self.flood.iter().all(|flood| flood.breaches.is_empty())
            && self.hot_fund.iter().all(|fund| fund.lowest_balance >= 0 && fund.mismatched == 0)
    }

    /// Compares the sampled answers with the plain database, and sums up. Costs and phones are left for the caller.
    pub(super) fn new(ledger: &Ledger, load: &Load, servers: usize, record: Record) -> Self {
        let verdicts = plain::judge(ledger, &record.history, &record.samples);
        let with = |wanted| verdicts.iter().filter(move |(_, verdict)| *verdict == wanted).map(|(sample, _)| sample);
        let (queries, writes) = (Requests::of(&record.waits.queries), Requests::of(&record.waits.writes));
        Self {
            queries_per_s: record.answered as f64 / load.seconds as f64,
            rows_per_s: record.written as f64 / load.seconds as f64,
            query_p99_ms: queries.wait_ms.p99,
            write_p99_ms: writes.wait_ms.p99,
            failed: record.waits.failures(),
            rerouted: record.rerouted,
            compared: verdicts.len() as u64,
            wrong: with(Verdict::Wrong).count() as u64,
            undecided: with(Verdict::Undecided).count() as u64,
            server_costs: None,
            queries,
            waking: Requests::of(&record.waking_ms),
            awake: Requests::of(&record.awake_ms),
            writes,
            classes: record.classes.iter().map(|(&class, record)| ClassReport::of(class, record)).collect(),
            phones: None,
            header_age_ms: record.header_age_ms.percentiles(),
            lateness_ms: record.lateness_ms.percentiles(),
            load_cpu_s: 0.0,
            warm_up: WarmUp {
                queries: Requests::of(&record.warm_up.queries),
                writes: Requests::of(&record.warm_up.writes),
            },
            first_failure: record.first_failure,
            first_wrong: with(Verdict::Wrong)
                .next()
                .map(|sample| format!("{} (as of height {})", sample.question.sql(), sample.as_of)),
            flood: None,
            hot_fund: None,
            seed: ledger.seed(),
            rows: ledger.scale().rows,
            servers,
            offered: load.clone(),
        }
    }
}

impl Requests {
    pub(super) fn of(waits: &Spread) -> Self {
        Self { count: waits.count(), failed: waits.failures(), wait_ms: waits.percentiles() }
    }
}

impl ClassReport {
    fn of(class: Class, record: &ClassRecord) -> Self {
        let (median, tail) = (record.share_of_p50_limit.percentiles().p50, record.share_of_p99_limit.percentiles().p99);
        let (requests, bytes) = (Requests::of(&record.wait_ms), record.bytes.percentiles().rounded());
        Self { class, requests, bytes, share_of_byte_limit: median.max(tail) }
    }
}
