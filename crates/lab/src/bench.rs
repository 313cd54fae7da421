//! The benchmark: Openhand's work, offered on schedule to a cluster of real servers through the real client.
//!
//! `load` makes the requests, `record` notes how each ended, `plain` checks a sample of the answers, and `report` sums
//! up. `journal/benchmark.md` says why it measures as it does. `company` adds a flood or a hot fund.
//! [`Alone`] measures one database with no cluster.

mod alone;
mod company;
mod flood;
mod hot;
mod load;
mod phones;
mod plain;
mod record;
mod report;
mod schedule;
mod spread;
mod usage;

pub use alone::{Alone, BLOCK_ROWS, Costs};
pub use company::Stress;
pub use flood::{FloodReport, Harm};
pub use hot::{HotReport, Way};
pub use phones::PhoneReport;
pub use report::{ClassReport, Report, Requests, ServerCosts, WarmUp};
pub use spread::Percentiles;

use crate::{
    Interrupt, Sandbox,
    liar::{LiarError, Liars, Role},
    openhand::{self, Keys, OpenhandError},
    workload::{Class, Ledger, Question},
};
use company::Company;
use load::Crowd;
use phones::Phones;
use rustix::process::{Pid, Signal, kill_process};
use schedule::Pacer;
use serde::Serialize;
use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Runtime;
use troth_client::{Limits, Outcome, Phone, Servers, SetupError};
use troth_model::{Ending, Network, Receipt, SecretKey};
use usage::Usage;

/// The load to offer.
#[derive(Clone, Debug, Serialize)]
pub struct Load {
    /// They keep their proportions to each other. There must be at least one.
    pub classes: Vec<Class>,
    pub queries_per_s: u64,
    pub rows_per_s: u64,
    pub warm_up_seconds: u64,
    pub seconds: u64,
    #[serde(flatten)]
    pub setting: Setting,
}

/// Who else takes part. By default, nobody.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Setting {
    pub liars: Vec<Role>,
    /// The servers to kill, which must run on this machine.
    pub dead: Vec<usize>,
    /// When liars start to lie and the dead are killed. It counts from the start of the warm-up.
    pub bad_after_seconds: u64,
    /// How many throttled phones run at once.
    pub phones: u64,
    /// Which of several load machines this is, and how many others there are. They share the queries. The first sends all
    /// the writes, so only it can compare answers with a plain database. The others still verify every one.
    pub machine: u64,
    pub other_machines: u64,
    pub stress: Stress,
    /// `troth`, for those phones to run.
    #[serde(skip)]
    pub binary: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(transparent)]
    Openhand(#[from] OpenhandError),
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error(transparent)]
    Liar(#[from] LiarError),
    #[error("cannot kill server {0}, because no such server runs on this machine")]
    NotHere(usize),
    #[error("cannot start the phones: {0}")]
    Phones(#[from] io::Error),
    #[error("the network was not founded with this seed and this number of rows; give the ones that it was")]
    OtherLedger,
    #[error("the network has been written to since its founding, so answers cannot be checked; found a new one")]
    Written,
    #[error("the run could not be set up: {0}")]
    SetUp(String),
    #[error("interrupted")]
    Interrupted,
}

impl Load {
    fn hot_rows_per_s(&self) -> u64 {
        if matches!(self.setting.stress, Stress::HotFund(_)) { self.rows_per_s * 4 / 5 } else { 0 }
    }

    fn ordinary_rows_per_s(&self) -> u64 {
        self.rows_per_s - self.hot_rows_per_s()
    }

    /// The part of the run that is measured, in time since its start.
    fn window(&self) -> Range<Duration> {
        Duration::from_secs(self.warm_up_seconds)..Duration::from_secs(self.warm_up_seconds + self.seconds)
    }
}

/// Runs against servers on this machine, and also reports what they used. Call it outside any async runtime.
pub fn local(sandbox: &Sandbox, ledger: Ledger, load: &Load, interrupt: &Interrupt) -> Result<Report, BenchError> {
    let (pids, keys) = (sandbox.pids(), sandbox.keys().clone());
    let (report, used) = run(sandbox.network(), keys, ledger, load, &pids, interrupt)?;
    let disks = (0..pids.len()).map(|server| {
        usage::disk_bytes(&crate::cluster::folder(sandbox.dir(), sandbox.network(), server).join("data"))
    });
    let costs = ServerCosts {
        server_cpu_s: used.cpu_s,
        server_memory_bytes: used.memory_bytes,
        server_disk_bytes: disks.max().unwrap_or(0),
        servers_lost: pids.len() - used.running,
    };
    Ok(Report { server_costs: Some(costs), ..report })
}

/// Runs against a network that was founded with `ledger` and has not been written to since.
pub fn remote(
    network: &Network,
    keys: Keys,
    ledger: Ledger,
    load: &Load,
    interrupt: &Interrupt,
) -> Result<Report, BenchError> {
    let phone = Phone::new(&Servers::new(network)?, Limits::default());
    match Runtime::new()?.block_on(check_untouched(&phone, &ledger)) {
        Err(BenchError::Written) if load.setting.machine > 0 => {}
        checked => checked?,
    }
    Ok(run(network, keys, ledger, load, &[], interrupt)?.0)
}

async fn check_untouched(phone: &Phone, ledger: &Ledger) -> Result<(), BenchError> {
    let rows = ledger.scale().rows;
    let last = openhand::ask(phone, &Question::Row { id: rows as i64 - 1 }.sql()).await?;
    let later = openhand::ask(phone, &format!("SELECT id FROM entries WHERE id >= {rows} LIMIT 1")).await?;
    match (last.rows == [ledger.entry(rows - 1).shown()], later.rows.is_empty()) {
        (true, true) => Ok(()),
        (true, false) => Err(BenchError::Written),
        (false, _) => Err(BenchError::OtherLedger),
    }
}

/// A write that must commit for the run to go on.
async fn set_up(phone: &Phone, key: &SecretKey, sql: &str) -> Result<(), BenchError> {
    match openhand::write(phone, key, sql).await? {
        Outcome::Included { receipt: Receipt { ending: Ending::Committed, .. }, .. } => Ok(()),
        other => Err(BenchError::SetUp(format!("{other:?}"))),
    }
}

/// Also returns what the processes `pids` used while it measured.
fn run(
    network: &Network,
    keys: Keys,
    ledger: Ledger,
    load: &Load,
    pids: &[u32],
    interrupt: &Interrupt,
) -> Result<(Report, Usage), BenchError> {
    // Each request in flight holds a socket, and the usual limit is 1,024.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (runtime, ledger) = (Runtime::new()?, Arc::new(ledger));
    let Setting { liars, dead, bad_after_seconds, phones, binary, .. } = &load.setting;
    let pid =
        |&server| pids.get(server).and_then(|&pid: &u32| Pid::from_raw(pid as i32)).ok_or(BenchError::NotHere(server));
    let doomed = dead.iter().map(pid).collect::<Result<Vec<_>, _>>()?;
    let bad_from = Instant::now() + Duration::from_secs(*bad_after_seconds).min(load.window().end);
    let liars = runtime.block_on(Liars::start(network, liars, bad_from, None))?;
    let network = liars.network();

    let phones_servers = Servers::new(network)?;
    let company = runtime.block_on(Company::prepare(load, network, &phones_servers, &keys))?;
    let crowd = Crowd::new(ledger.clone(), load.clone(), &phones_servers, keys);
    let (start, window) = (crowd.start(), load.window());
    let machine = (load.setting.machine, load.setting.other_machines + 1);
    let pacer = Pacer { start, length: window.end, seed: ledger.seed(), machine, runtime: runtime.handle(), interrupt };
    let throttled = Phones { binary, ledger: &ledger, load, start, interrupt };
    let wait_until = |moment: Instant| {
        while Instant::now() < moment && !interrupt.happened() {
            thread::sleep(Duration::from_millis(2));
        }
    };
    let meter = |moment| {
        wait_until(moment);
        [pids, &[std::process::id()]].map(Usage::of)
    };
    let (record, phones, [servers_before, own_before], [servers, own]) = thread::scope(|scope| {
        let record = scope.spawn(|| crowd.run(&pacer));
        scope.spawn(|| company.run(&pacer));
        let phones = scope.spawn(|| (*phones > 0).then(|| throttled.run(network)).transpose());
        scope.spawn(|| {
            wait_until(bad_from);
            // It fails only for a server that has ended already.
            doomed.iter().for_each(|&pid| kill_process(pid, Signal::KILL).unwrap_or_default());
        });
        let (before, after) = (meter(start + window.start), meter(start + window.end));
        (record.join().expect("the load panicked"), phones.join().expect("the phones panicked"), before, after)
    });
    if interrupt.happened() {
        return Err(BenchError::Interrupted);
    }
    let report = runtime.block_on(company.check(Report::new(&ledger, load, network.servers.len(), record)))?;
    Ok((Report { phones: phones?, load_cpu_s: own.since(own_before).cpu_s, ..report }, servers.since(servers_before)))
}
