//! The figures of a stretch of a run: one stage, or all that was measured.

use super::{
    ReplySizeReport, RowCosts, Run, ServerCosts, ServerReport,
    histogram::{Distribution, Percentiles},
    record::Failure,
    tally::{Calls, ClassTally, Tally},
};
use serde::Serialize;
use std::{collections::BTreeMap, ops::Range};
use troth_testkit::workload::Class;

/// Beyond any of these, the load machine's own delay is a real part of the waits.
const LATENESS_P99_MAX_MS: f64 = 20.0;
const CPU_SHARE_MAX: f64 = 0.8;
const BUSY_SHARE_MAX: f64 = 0.9;

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// Answers accepted.
    pub queries_per_s: f64,
    /// How many answers a lean load accepted without checking their proofs. All others were verified in full.
    pub unchecked_proofs: u64,
    /// Writes whose receipts were verified.
    pub rows_per_s: f64,
    pub query_p99_ms: f64,
    pub write_p99_ms: f64,
    /// Queries with no verified answer, and writes not proven committed.
    pub failed: u64,
    /// How long those that were sent took to fail.
    pub failed_after_ms: Percentiles,
    /// Answers that came only after some server had failed, refused or lied.
    pub rerouted: u64,
    /// Answers that came through a cache, whether or not it had kept them.
    pub from_caches: u64,
    /// Answers whose ages rest on the load's own clock.
    pub unproven_ages: u64,
    /// Of the accepted replies, with their time readings and HTTP's own lines.
    pub reply_bytes_per_query: u64,
    /// By the servers' own word. Absent without the first load machine's share.
    #[serde(flatten)]
    pub server_costs: Option<ServerCosts>,
    /// Absent if no row was written, or if any load machine's share is missing.
    pub per_row: Option<RowCosts>,
    pub queries: Waits,
    /// What the target for waits is about.
    pub all_but_whole: Waits,
    pub classes: Vec<ClassReport>,
    pub writes: Requests,
    pub query_calls: CallReport,
    pub write_calls: CallReport,
    pub header_age_ms: Percentiles,
    pub each_server: Vec<ServerReport>,
    /// Absent unless donors came as visitors.
    pub visits: Option<VisitReport>,
    /// Between the dates of the headers that phones saw. A block that none saw makes two gaps look like one.
    pub block_gap_ms: Percentiles,
    pub blocks: u64,
    pub blocks_seen: u64,
    /// How long after it was due a request was begun. It is part of the wait.
    pub lateness_ms: Percentiles,
    /// What making the load and verifying the answers cost, and how much of its cores the busiest machine gave to that.
    pub load_cpu_s: f64,
    pub load_cpu_share: f64,
    pub load_cpu_us_per_request: f64,
    /// How busy the busiest load machine was, with all its processes.
    pub load_machine_busy_share: f64,
    pub load_sockets: LoadSockets,
    /// Each sign that these figures show the limit of the load machines, not of the servers.
    pub load_limits: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct VisitReport {
    pub count: u64,
    pub queries_each: f64,
    /// How many of them were browsers. Each fetches `network.json` with the app's page, which no other figure counts.
    pub browsers: u64,
    pub network_json_bytes: u64,
    /// From the end of one query to the same visitor's next.
    pub think_ms: Percentiles,
    /// Visitors that left early, because a load machine was short of sockets.
    pub cut_short: u64,
}

/// Each figure is of the load machine that came nearest to running out.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LoadSockets {
    /// The most that were open at once, and how many the limit of open files leaves for them.
    pub peak: usize,
    pub budget: usize,
    /// The most closed connections that still held a port.
    pub time_wait_peak: usize,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Requests {
    pub count: u64,
    pub failed: u64,
    pub wait_ms: Percentiles,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Waits {
    #[serde(flatten)]
    pub all: Requests,
    /// Those that waited for a time reading, as any about the present does; and the rest.
    pub waking: Requests,
    pub awake: Requests,
    /// Those of a visitor that had no open connection; and the rest, even if a hedge or a retry then made one.
    pub connecting: Requests,
    pub open: Requests,
    /// At most 1 if 99 in 100 were within what they are allowed while all servers are well.
    pub share_of_wait_limit: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ClassReport {
    pub class: Class,
    #[serde(flatten)]
    pub waits: Waits,
    #[serde(flatten)]
    pub sizes: ReplySizeReport,
}

/// Of HTTP requests.
#[derive(Clone, Debug, Serialize)]
pub struct CallReport {
    pub per_request: f64,
    /// Those made only because another was late or refused: hedges.
    pub spare: u64,
    /// Those refused with 429, and how quickly.
    pub busy: u64,
    pub busy_after_ms: Percentiles,
    pub by_server: Vec<u64>,
    /// How many TCP connections were made.
    pub connections: u64,
    pub connections_per_request: f64,
    /// All that went through the sockets for each query or write, with TLS's handshakes and the calls that were in vain.
    pub bytes_sent_per_request: u64,
    pub bytes_received_per_request: u64,
    /// The calls that failed, and the queries or writes that failed in the end, each by kind.
    pub failed_calls: BTreeMap<String, u64>,
    pub failed_requests: BTreeMap<String, u64>,
}

impl Figures {
    pub(super) fn of(run: &Run, tally: &Tally, seconds: Range<usize>) -> Self {
        let (within, length) = (&run.record.seconds[seconds.clone()], seconds.len() as f64);
        let (queries, writes) = (Waits::of_classes(tally, |_| true), Requests::of(&tally.writes));
        let machines = || run.watch.machines.iter();
        let load_cpu_s: f64 = machines().map(|machine| machine.cpu_s(&seconds)).sum();
        let cpu_shares = machines().map(|machine| machine.cpu_s(&seconds) / length / machine.cores as f64);
        let mut gaps = Distribution::default();
        let dates = || tally.headers.values();
        dates().zip(dates().skip(1)).for_each(|(&before, after)| gaps.add_wait(Some(after.since(before))));
        let heights = tally.headers.first_key_value().zip(tally.headers.last_key_value());
        let rows = within.iter().map(|second| second.written).sum::<u64>();
        let phones_not_started = run.phones.as_ref().map_or(0, |phones| phones.not_started(&seconds));
        let figures = Self {
            queries_per_s: within.iter().map(|second| second.answered).sum::<u64>() as f64 / length,
            rows_per_s: rows as f64 / length,
            query_p99_ms: queries.all.wait_ms.p99,
            write_p99_ms: writes.wait_ms.p99,
            failed: queries.all.failed + writes.failed,
            failed_after_ms: tally.failing.percentiles(),
            unchecked_proofs: tally.unchecked_proofs,
            rerouted: tally.rerouted,
            from_caches: tally.header_age.range(run.servers..).map(|(_, ages)| ages.count()).sum(),
            unproven_ages: tally.unproven_ages,
            reply_bytes_per_query: tally.reply_bytes / queries.all.count.max(1),
            server_costs: run.watch.server_costs(&seconds),
            // One machine's share holds only some of the rows that the servers wrote.
            per_row: run.watch.per_row(&seconds, rows).filter(|_| run.missing_machines().is_empty()),
            queries,
            all_but_whole: Waits::of_classes(tally, |class| class != Class::Whole),
            classes: tally.classes.iter().map(|(&class, tally)| ClassReport::of(class, tally)).collect(),
            writes,
            query_calls: CallReport::of(&tally.query_calls, queries.all.count, run.servers),
            write_calls: CallReport::of(&tally.write_calls, writes.count, run.servers),
            header_age_ms: Distribution::sum(tally.header_age.values()).percentiles(),
            each_server: (0..run.servers).map(|server| ServerReport::of(run, tally, server, &seconds)).collect(),
            visits: run.load.setting.visits.map(|_| VisitReport {
                count: tally.visits,
                queries_each: thousandths(queries.all.count as f64 / tally.visits.max(1) as f64),
                browsers: tally.browsers,
                network_json_bytes: run.network_json_bytes,
                think_ms: tally.thinking.percentiles(),
                cut_short: tally.visits_cut_short,
            }),
            block_gap_ms: gaps.percentiles(),
            blocks: heights.map_or(0, |((first, _), (last, _))| last.0 - first.0 + 1),
            blocks_seen: tally.headers.len() as u64,
            lateness_ms: tally.lateness.percentiles(),
            load_cpu_s: thousandths(load_cpu_s),
            load_cpu_share: thousandths(cpu_shares.fold(0.0, f64::max)),
            load_cpu_us_per_request: (load_cpu_s * 1e6 / (queries.all.count + writes.count).max(1) as f64).round(),
            load_machine_busy_share: thousandths(
                machines().map(|machine| machine.busy_share(&seconds)).fold(0.0, f64::max),
            ),
            load_sockets: LoadSockets {
                peak: machines().map(|machine| machine.sockets_peak(&seconds)).max().unwrap_or(0),
                budget: machines().map(|machine| machine.socket_budget).min().unwrap_or(0),
                time_wait_peak: machines().map(|machine| machine.time_wait_peak(&seconds)).max().unwrap_or(0),
            },
            load_limits: Vec::new(),
        };
        Self { load_limits: figures.signs_of_load_limit(phones_not_started), ..figures }
    }

    fn signs_of_load_limit(&self, phones_not_started: usize) -> Vec<String> {
        let late_ms = self.lateness_ms.p99;
        let cpu = self.load_cpu_share;
        let busy = self.load_machine_busy_share;
        let measures = [
            (late_ms > LATENESS_P99_MAX_MS, format!("1% of requests were begun over {late_ms:.0} ms late")),
            (cpu > CPU_SHARE_MAX, format!("a machine used {:.0}% of its cores", cpu * 100.0)),
            (busy > BUSY_SHARE_MAX, format!("a machine was {:.0}% busy, with all its processes", busy * 100.0)),
        ];
        let both = [&self.query_calls, &self.write_calls];
        let requests = |kind| both.iter().filter_map(|calls| calls.failed_requests.get(kind)).sum();
        let calls = |kind| both.iter().filter_map(|calls| calls.failed_calls.get(kind)).sum();
        let counts = [
            (requests(Failure::OVERFLOW), "requests were not sent, because too many were waiting"),
            (requests(Failure::NO_SOCKET), "requests were not sent, for want of a socket"),
            (calls(Calls::NO_FILE), "calls found no free socket"),
            (calls(Calls::NO_PORT), "calls found no free port"),
            (self.visits.map_or(0, |visits| visits.cut_short), "visits were cut short, to free their sockets"),
            (phones_not_started as u64, "starts of a throttled phone failed"),
        ];
        let counts = counts.map(|(count, sign)| (count > 0, format!("{count} {sign}")));
        measures.into_iter().chain(counts).filter_map(|(holds, sign)| holds.then_some(sign)).collect()
    }
}

fn thousandths(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl Requests {
    pub(super) fn of(waits: &Distribution) -> Self {
        Self { count: waits.count(), failed: waits.failures(), wait_ms: waits.percentiles() }
    }

    /// `None` if there were no requests.
    pub fn waits(&self) -> Option<Percentiles> {
        (self.count > 0).then_some(self.wait_ms)
    }
}

impl Waits {
    pub(super) fn of_classes(tally: &Tally, is_wanted: impl Fn(Class) -> bool) -> Self {
        let mut sum = ClassTally::default();
        tally.classes.iter().filter(|(class, _)| is_wanted(**class)).for_each(|(_, tally)| sum += tally);
        Self::of(&sum)
    }

    fn of(ClassTally { waking, awake, open, connecting, share_of_wait_limit, .. }: &ClassTally) -> Self {
        Self {
            all: Requests::of(&Distribution::sum([waking, awake])),
            waking: Requests::of(waking),
            awake: Requests::of(awake),
            connecting: Requests::of(connecting),
            open: Requests::of(open),
            share_of_wait_limit: share_of_wait_limit.percentiles().p99,
        }
    }
}

impl ClassReport {
    fn of(class: Class, tally: &ClassTally) -> Self {
        Self { class, waits: Waits::of(tally), sizes: tally.sizes.report() }
    }
}

impl CallReport {
    fn of(
        Calls { by_server, spare, busy, connections, bytes_sent, bytes_received, failed_calls, failed_requests }: &Calls,
        requests: u64,
        servers: usize,
    ) -> Self {
        Self {
            per_request: thousandths(by_server.values().sum::<u64>() as f64 / requests.max(1) as f64),
            spare: *spare,
            busy: busy.count(),
            busy_after_ms: busy.percentiles(),
            by_server: (0..servers).map(|server| by_server.get(&server).copied().unwrap_or(0)).collect(),
            connections: *connections,
            connections_per_request: thousandths(*connections as f64 / requests.max(1) as f64),
            bytes_sent_per_request: bytes_sent / requests.max(1),
            bytes_received_per_request: bytes_received / requests.max(1),
            failed_calls: failed_calls.clone(),
            failed_requests: failed_requests.clone(),
        }
    }
}
