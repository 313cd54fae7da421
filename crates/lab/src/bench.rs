//! The benchmark: Openhand's work, offered on schedule to a cluster of real servers through the real client.
//!
//! `schedule` says what is due, `pacer` and `load` send it, `record` notes how each request ended, and `watch` what it
//! cost. That makes a [`Run`], which may be merged with other machines'. `plain` checks a sample of its answers, and
//! `report` sums up. `visitors`, or the `impatient`, come and go within the budget of `sockets`. `lean` makes the load cheaper to offer.
//! `journal/benchmark.md` says why it measures as it does. `company` adds a flood or a hot fund.
//! [`Alone`] measures one database with no cluster.

mod alone;
mod company;
mod figures;
mod flood;
mod hints;
mod histogram;
mod hot;
mod impatient;
mod lean;
mod load;
mod machine;
mod pacer;
mod phones;
mod plain;
mod record;
mod reply_sizes;
mod report;
mod run;
mod schedule;
mod servers;
mod sockets;
mod tally;
mod visitors;
mod watch;

pub use alone::{Alone, AloneError, Costs, Deepened, Lap, LargeBlocks, Loaded, Soak, SqlCost, Started};
pub use company::Stress;
pub use figures::{CallReport, ClassReport, Figures, LoadSockets, Requests, VisitReport, Waits};
pub use flood::{FloodReport, Harm};
pub use histogram::Percentiles;
pub use hot::{HotReport, Way};
pub use phones::PhoneReport;
pub use reply_sizes::ReplySizeReport;
pub use report::{Report, SecondReport, StageReport, WarmUp};
pub use run::{MergeError, Run};
pub use schedule::{Schedule, Stage};
pub use servers::{ServerReport, ServerSecond};
pub use visitors::Visits;
pub use watch::{Progress, RowCosts, ServerCosts};

use crate::{
    Sandbox,
    liar::{LiarError, Liars, Role},
    openhand,
    openhand::{Keys, OpenhandError, history},
};
use company::Company;
use hints::Hints;
use load::Crowd;
use pacer::Pacer;
use phones::{PhoneSetup, Phones};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use std::{
    io,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::runtime::Runtime;
use troth_cli::Interrupt;
use troth_client::{LightClient, Limits, Outcome, Servers, SetupError};
use troth_model::{Datum, Ending, Network, Receipt, SecretKey};
use troth_testkit::workload::{Class, Ledger, Question};
use watch::Watcher;

/// The load to offer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    /// They keep their proportions to each other. There must be at least one.
    pub classes: Vec<Class>,
    #[serde(flatten)]
    pub schedule: Schedule,
    #[serde(flatten)]
    pub setting: Setting,
}

/// Who else takes part. By default, nobody.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Setting {
    pub liars: Vec<Role>,
    /// The servers to kill, which must run on this machine.
    pub dead: Vec<usize>,
    /// When liars start to lie and the dead are killed. It counts from the start of the warm-up.
    pub bad_after_seconds: u64,
    /// How many throttled phones run at once.
    pub phones: u64,
    /// The round trip from this machine to the servers, which counts towards those phones' own.
    pub distance_ms: u64,
    /// How donors come and go, each with connections of its own. Without this they stay, and share connections.
    pub visits: Option<Visits>,
    /// Whether nine in ten queries ask one of ten questions.
    #[serde(default)]
    pub is_appeal: bool,
    /// Whether the load's clients send no hedged requests. Throttled phones always may.
    pub without_hedging: bool,
    /// If this is set, the load is lean: only so many in a hundred of its queries have their proofs checked.
    pub checked_percent: Option<u64>,
    /// Which of several load machines this is, and how many others there are. They take turns at queries and writes.
    pub machine: u64,
    pub other_machines: u64,
    /// When the warm-up starts, in unix seconds. By default, as soon as all is ready.
    pub start_at: Option<u64>,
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
    #[error("cannot get ready for the run: {0}")]
    System(#[from] io::Error),
    #[error(
        "the network was not founded with this seed, number of rows, kind of ids and history; give the ones that it was"
    )]
    OtherLedger,
    #[error("the network has been written to since its founding, so answers cannot be checked; found a new one")]
    Written,
    #[error("the time to start passed before this machine was ready; give a later one")]
    Late,
    #[error("the run could not be set up: {0}")]
    SetUp(String),
    #[error("interrupted")]
    Interrupted,
}

impl Load {
    /// A hot fund goes with one steady stage.
    fn hot_rows_per_s(&self) -> u64 {
        if matches!(self.setting.stress, Stress::HotFund(_)) { self.schedule.stages[0].rows_per_s * 4 / 5 } else { 0 }
    }
}

impl Setting {
    fn machines(&self) -> u64 {
        self.other_machines + 1
    }

    fn is_lean(&self) -> bool {
        self.checked_percent.is_some()
    }

    fn limits(&self) -> Limits {
        Limits { hedging: !self.without_hedging, ..Limits::default() }
    }

    fn start(&self) -> Result<Instant, BenchError> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let wait = self.start_at.map_or(Some(Duration::ZERO), |at| Duration::from_secs(at).checked_sub(now));
        wait.and_then(|wait| Instant::now().checked_add(wait)).ok_or(BenchError::Late)
    }
}

/// Runs against servers on this machine. `progress` is called once a second. Call it outside any async runtime.
pub fn local(
    sandbox: &Sandbox,
    ledger: Ledger,
    load: &Load,
    interrupt: &Interrupt,
    progress: impl Fn(Progress),
) -> Result<Run, BenchError> {
    run(sandbox.network(), sandbox.keys().clone(), ledger, load, &sandbox.pids(), interrupt, progress)
}

/// The same, against a network that was founded with `ledger` and has not been written to since.
pub fn remote(
    network: &Network,
    keys: Keys,
    ledger: Ledger,
    load: &Load,
    interrupt: &Interrupt,
    progress: impl Fn(Progress),
) -> Result<Run, BenchError> {
    load.setting.start()?;
    Runtime::new()?
        .block_on(check_untouched(&LightClient::new(&Servers::new(network)?, Limits::default()), &ledger))?;
    let first_receipts = history::receipts(ledger.scale());
    let mut run = run(network, keys, ledger, load, &[], interrupt, progress)?;
    // A flood and a hot fund make transactions that the record lacks.
    if load.setting.stress == Stress::None {
        run.record.receipts_at_end = count_receipts(network).map(|count| count.saturating_sub(first_receipts));
    }
    Ok(run)
}

/// A failure here must not lose the run.
fn count_receipts(network: &Network) -> Option<u64> {
    let phone = LightClient::new(&Servers::new(network).ok()?, Limits { strict: true, ..Limits::default() });
    let answer = Runtime::new().ok()?.block_on(openhand::ask(&phone, "SELECT COUNT(*) FROM troth_receipts")).ok()?;
    let &Datum::Integer(count) = answer.rows.first()?.first()? else { return None };
    count.try_into().ok()
}

async fn check_untouched(phone: &LightClient, ledger: &Ledger) -> Result<(), BenchError> {
    let rows = ledger.scale().rows;
    let expected = ledger.entry(rows - 1);
    let last = openhand::ask(phone, &Question::Row { id: expected.id }.sql()).await?;
    let count = openhand::ask(phone, "SELECT COUNT(*) FROM entries").await?;
    let before_founding = openhand::ask(phone, "SELECT height FROM troth_headers WHERE height = -1").await?;
    let is_this_ledger =
        last.rows == [expected.shown()] && before_founding.rows.is_empty() != ledger.scale().has_history;
    match (is_this_ledger, count.rows == [[Datum::Integer(rows.into())]]) {
        (true, true) => Ok(()),
        (true, false) => Err(BenchError::Written),
        (false, _) => Err(BenchError::OtherLedger),
    }
}

/// A write that must commit for the run to go on.
async fn set_up(phone: &LightClient, key: &SecretKey, sql: &str) -> Result<(), BenchError> {
    match openhand::write(phone, key, sql).await? {
        Outcome::Included { receipt: Receipt { ending: Ending::Committed, .. }, .. } => Ok(()),
        other => Err(BenchError::SetUp(format!("{other:?}"))),
    }
}

/// `pids` are the servers' processes, if they run here. Once the load has started, only an interrupt loses the run.
fn run(
    network: &Network,
    keys: Keys,
    ledger: Ledger,
    load: &Load,
    pids: &[u32],
    interrupt: &Interrupt,
    progress: impl Fn(Progress),
) -> Result<Run, BenchError> {
    troth_server::make_room_for_sockets()?;
    let runtime = if load.setting.is_lean() { lean::runtime(load) } else { Runtime::new() }?;
    let ledger = Arc::new(ledger);
    let length = load.schedule.window().end;
    let Setting { liars, dead, bad_after_seconds, phones, binary, machine, .. } = &load.setting;
    let pid =
        |&server| pids.get(server).and_then(|&pid: &u32| Pid::from_raw(pid as i32)).ok_or(BenchError::NotHere(server));
    let doomed = dead.iter().map(pid).collect::<Result<Vec<_>, _>>()?;
    let bad_from = load.setting.start()? + Duration::from_secs(*bad_after_seconds).min(length);
    let watcher = Watcher::connect(Servers::new(network)?)?;
    let liars = runtime.block_on(Liars::start(network, liars, bad_from, None))?;
    let mut network = liars.network().clone();
    network.publishers.retain(|_| load.setting.visits.is_none_or(|visits| !visits.surveys));
    // An installed client has an old file, and a browser gets the newest with its page.
    network.checked = None;
    network.publishers.iter_mut().for_each(hints::let_stand_for_host);
    let network = &network;

    let servers = Servers::new(network)?;
    let company = runtime.block_on(Company::prepare(load, network, &servers, &keys))?;
    let phone_setup = (*phones > 0).then(|| PhoneSetup::new(network, &load.setting)).transpose()?;
    let crowd = Crowd::new(ledger.clone(), load.clone(), &servers, keys, Hints::follow(network, &runtime));
    let (start, seed, machine) = (load.setting.start()?, ledger.seed(), (*machine, load.setting.machines()));
    let pacer = &Pacer { start, length, seed, machine, runtime: runtime.handle(), interrupt };
    let throttled = Phones { binary, ledger: &ledger, load, writes: &crowd.writes, pacer };
    let (watch, phones) = thread::scope(|scope| {
        scope.spawn(|| crowd.run(pacer));
        scope.spawn(|| company.run(pacer));
        let phones = scope.spawn(|| phone_setup.as_ref().map(|setup| throttled.run(setup)));
        scope.spawn(|| {
            pacer.wait_until(bad_from);
            // It fails only for a server that has ended already.
            doomed.iter().for_each(|&pid| kill_process(pid, Signal::KILL).unwrap_or_default());
        });
        let watch = watcher.watch(pacer, crowd.sockets(), |second| progress(crowd.end_second(second)));
        (watch, phones.join().expect("the phones panicked"))
    });
    if interrupt.happened() {
        return Err(BenchError::Interrupted);
    }
    let mut run = Run {
        seed,
        scale: ledger.scale(),
        servers: servers.urls().len(),
        network_json_bytes: serde_json::to_vec_pretty(network).map_or(0, |file| file.len() as u64),
        load: load.clone(),
        record: crowd.take_record(),
        watch,
        phones,
        flood: None,
        hot_fund: None,
        unchecked: None,
    };
    // This closes the visitors' sockets, which the last checks and the removal of folders may need.
    drop(crowd);
    run.unchecked = runtime.block_on(company.check(&mut run)).err().map(|error| error.to_string());
    Ok(run)
}
