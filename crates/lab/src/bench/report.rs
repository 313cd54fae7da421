//! A run, summed up. Serialised, this is the line that `troth bench --format json` prints.

use super::{
    Figures, FloodReport, HotReport, Load, Percentiles, PhoneReport, Requests, Run, ServerSecond, Stage, Waits,
    histogram::RoughDistribution, plain, plain::Verdict, tally::Tally,
};
use serde::Serialize;
use troth_testkit::workload::{Ids, Ledger};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Of all the stages together, without the warm-up.
    #[serde(flatten)]
    pub figures: Figures,
    /// Of the whole run: answers compared with the plain database, those that differ, and those that may differ only
    /// because a write's fate is unknown, or because others have written.
    pub compared: u64,
    pub wrong: u64,
    pub undecided: u64,
    /// At least so many transactions in a remote network came from elsewhere, such as an earlier run that still retried.
    pub foreign_writes: u64,
    /// Empty if there was only one.
    pub stages: Vec<StageReport>,
    /// Throttled phones, which count in no other figure. Absent if there were none.
    pub phones: Option<PhoneReport>,
    pub warm_up: WarmUp,
    pub first_failure: Option<String>,
    pub first_wrong: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flood: Option<FloodReport>,
    /// Its writes are left out of all the figures above.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hot_fund: Option<HotReport>,
    /// Why the answers, the flood or the hot fund could not be checked afterwards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unchecked: Option<String>,
    pub seed: u64,
    pub rows: u64,
    pub ids: Ids,
    /// Whether the first rows came with their receipts, old versions and headers.
    pub history: bool,
    pub servers: usize,
    pub offered: Load,
    /// The load machines whose shares this leaves out. If there are any, no answer was compared.
    pub missing_machines: Vec<u64>,
    /// From the start of the warm-up.
    #[serde(skip)]
    pub seconds: Vec<SecondReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct StageReport {
    pub offered: Stage,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct WarmUp {
    pub queries: Requests,
    pub writes: Requests,
}

#[derive(Clone, Debug)]
pub struct SecondReport {
    /// Of the requests that were due in it, if there were any. The class `whole` is left out.
    pub query_ms: Option<Percentiles>,
    pub open_ms: Option<Percentiles>,
    pub connecting_ms: Option<Percentiles>,
    pub write_ms: Option<Percentiles>,
    pub header_age_ms: Option<Percentiles>,
    /// The requests that ended in it.
    pub answered: u64,
    pub written: u64,
    pub failed: u64,
    /// The HTTP requests that were begun in it, and the connections that were made.
    pub query_calls: u64,
    pub write_calls: u64,
    pub hedges: u64,
    pub connections: u64,
    /// Of the load machine that used the most of each.
    pub load_cores: f64,
    pub load_busy_share: f64,
    pub load_sockets: usize,
    pub load_late_ms: u64,
    pub each_server: Vec<ServerSecond>,
    /// Of the server that used the most of each.
    pub server_cores: f64,
    pub server_memory_bytes: u64,
    pub server_disk_bytes: u64,
}

impl Report {
    /// Whether every check was made, and saw nothing that breaks a promise. Being slow breaks none.
    pub fn is_sound(&self) -> bool {
        self.wrong == 0
            && self.unchecked.is_none()
            && self.flood.iter().all(|flood| flood.breaches.is_empty())
            && self.hot_fund.iter().all(|fund| fund.lowest_balance >= 0 && fund.mismatched == 0)
    }
}

impl Run {
    /// Compares the sampled answers with the plain database, and sums up.
    pub fn report(&self) -> Report {
        let (record, schedule, missing_machines) = (&self.record, &self.load.schedule, self.missing_machines());
        let mut verdicts = match missing_machines.is_empty() {
            true => plain::judge(&Ledger::new(self.seed, self.scale), &record.history, &record.samples),
            false => Vec::new(),
        };
        let foreign_writes = if missing_machines.is_empty() { record.foreign_writes() } else { 0 };
        let mut unchecked = self.unchecked.clone();
        for (_, verdict) in verdicts.iter_mut().filter(|(_, verdict)| foreign_writes > 0 && *verdict == Verdict::Wrong)
        {
            *verdict = Verdict::Undecided;
            unchecked.get_or_insert_with(|| {
                format!(
                    "others have written to the network (at least {foreign_writes} transactions), so answers that \
                     differ prove nothing; end any earlier load, and found a new network"
                )
            });
        }
        let with = |wanted| verdicts.iter().filter(move |(_, verdict)| *verdict == wanted).map(|(sample, _)| sample);
        let (warm_up, stages) = (&record.parts[0], &record.parts[1..]);
        let mut measured = Tally::default();
        stages.iter().for_each(|stage| measured += stage);
        let stages = stages.iter().zip(schedule.parts().skip(1)).zip(&schedule.stages);
        Report {
            figures: Figures::of(self, &measured, schedule.warm_up_seconds as usize..record.seconds.len()),
            compared: verdicts.len() as u64,
            wrong: with(Verdict::Wrong).count() as u64,
            undecided: with(Verdict::Undecided).count() as u64,
            foreign_writes,
            stages: stages
                .filter(|_| schedule.stages.len() > 1)
                .map(|((tally, seconds), &offered)| StageReport { offered, figures: Figures::of(self, tally, seconds) })
                .collect(),
            phones: self.phones.as_ref().map(PhoneReport::of),
            warm_up: WarmUp {
                queries: Waits::of_classes(warm_up, |_| true).all,
                writes: Requests::of(&warm_up.writes),
            },
            first_failure: record.first_failure.clone(),
            first_wrong: with(Verdict::Wrong)
                .next()
                .map(|sample| format!("{} (as of height {})", sample.question.sql(), sample.as_of)),
            flood: self.flood.clone(),
            hot_fund: self.hot_fund.clone(),
            unchecked,
            seed: self.seed,
            rows: self.scale.rows,
            ids: self.scale.ids,
            history: self.scale.has_history,
            servers: self.servers,
            offered: self.load.clone(),
            missing_machines,
            seconds: (0..record.seconds.len()).map(|at| self.second(at)).collect(),
        }
    }

    fn second(&self, at: usize) -> SecondReport {
        let (second, costs) = (&self.record.seconds[at], self.watch.server_costs(&(at..at + 1)).unwrap_or_default());
        let waits = |waits: &RoughDistribution| (waits.count() > 0).then(|| waits.percentiles());
        let machines = || self.watch.machines.iter();
        SecondReport {
            query_ms: waits(&second.queries()),
            open_ms: waits(&second.open),
            connecting_ms: waits(&second.connecting),
            write_ms: waits(&second.writes),
            header_age_ms: waits(&second.header_age),
            answered: second.answered,
            written: second.written,
            failed: second.failed,
            query_calls: second.query_calls,
            write_calls: second.write_calls,
            hedges: second.hedges,
            connections: second.connections,
            load_cores: machines().map(|machine| machine.cpu_s(&(at..at + 1))).fold(0.0, f64::max),
            load_busy_share: machines().map(|machine| machine.busy_share(&(at..at + 1))).fold(0.0, f64::max),
            load_late_ms: second.late_ms,
            load_sockets: machines().map(|machine| machine.sockets_peak(&(at..at + 1))).max().unwrap_or(0),
            each_server: (0..self.servers).map(|server| ServerSecond::of(self, server, at)).collect(),
            server_cores: costs.server_cores.into_iter().fold(0.0, f64::max),
            server_memory_bytes: costs.server_memory_bytes,
            server_disk_bytes: costs.server_disk_bytes,
        }
    }
}
