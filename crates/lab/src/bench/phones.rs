//! Throttled phones among the load: each is `troth sql`, in a process of its own and on a [`Link`] of its own.
//!
//! A phone starts, asks a few questions, and is killed. Every other time it also loses its home. A wait runs from
//! typing the query to reading the verified answer, so it leaves out the start of the process.

use super::{Load, Requests, Setting, histogram::Distribution, pacer::Pacer, schedule::Rates};
use crate::throttle::{Link, Throttle, Throttled};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    fs, io,
    ops::Range,
    path::Path,
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use troth_model::{Datum, Network};
use troth_testkit::workload::{Class, Dice, Ledger, Question, Stream, result_bytes};

const ARGS: [&str; 7] = ["sql", "--network", "network.json", "--home", "home", "--format", "json"];
const QUESTIONS_EACH_START: u64 = 5;
const THINKING_MS: Range<u64> = 100..400;

/// The waits of throttled phones. The first three leave out the class `whole`.
#[derive(Clone, Debug, Serialize)]
pub struct PhoneReport {
    /// The first query of a phone that knows only `network.json`.
    pub new: Requests,
    /// The first query after a restart: the phone has its home, but must connect.
    pub returning: Requests,
    /// Every later query.
    pub open: Requests,
    pub whole: Requests,
    /// At most 1 if 99 in 100 of those took no longer than their sizes allow.
    pub whole_share_of_wait_limit: f64,
    pub first_failure: Option<String>,
}

/// In the order of [`PhoneReport`].
#[derive(Clone, Copy)]
enum Kind {
    New,
    Returning,
    Open,
    Whole,
}

pub struct Phones<'a> {
    pub binary: &'a Path,
    pub ledger: &'a Ledger,
    pub load: &'a Load,
    pub writes: &'a Rates,
    pub pacer: &'a Pacer<'a>,
}

/// Each phone's link and folder. They are made before the load starts, since it may take every file that this process can open.
pub struct PhoneSetup {
    each: Vec<(Link, TempDir)>,
    _links_runtime: Runtime,
}

#[derive(Default, Serialize, Deserialize)]
pub struct PhoneTally {
    /// The second of each failure to start a phone's process, which is this machine's fault and no server's.
    not_started: Vec<usize>,
    waits: [Distribution; 4],
    whole_share_of_wait_limit: Distribution,
    first_failure: Option<String>,
}

/// What `troth sql` prints. Only a query with no verified answer has a reason.
#[derive(Deserialize)]
struct Line {
    reason: Option<String>,
    #[serde(default)]
    rows: Vec<Vec<serde_json::Value>>,
}

impl PhoneSetup {
    pub fn new(network: &Network, setting: &Setting) -> io::Result<Self> {
        // The links have threads of their own, or they would seem slower whenever the load is behind.
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let set_up = |_| {
            let link = runtime.block_on(Link::start(network, Duration::from_millis(setting.distance_ms)))?;
            let dir = TempDir::with_prefix("troth-phone-")?;
            fs::write(dir.path().join("network.json"), serde_json::to_vec(link.network())?)?;
            Ok((link, dir))
        };
        Ok(Self { each: (0..setting.phones).map(set_up).collect::<io::Result<_>>()?, _links_runtime: runtime })
    }
}

impl Phones<'_> {
    /// Blocks until the load ends.
    pub fn run(&self, setup: &PhoneSetup) -> PhoneTally {
        let throttle = &Throttle::start();
        let tally = &Mutex::default();
        thread::scope(|scope| {
            for (n, (_, dir)) in (0..).zip(&setup.each) {
                let phone = n * self.load.setting.machines() + self.load.setting.machine;
                scope.spawn(move || self.live(phone, dir.path(), throttle, tally));
            }
        });
        std::mem::take(&mut tally.lock())
    }

    fn live(&self, phone: u64, dir: &Path, throttle: &Throttle, tally: &Mutex<PhoneTally>) {
        let (mut dice, window) = (Dice::new(self.ledger.seed(), Stream::Phone, phone), self.load.schedule.window());
        let is_running = || self.pacer.start.elapsed() < window.end && !self.pacer.interrupt.happened();

        self.pacer.wait_until(self.pacer.start);
        for first in [Kind::New, Kind::Returning].into_iter().cycle().take_while(|_| is_running()) {
            let Ok(mut process) = self.start(first, dir, throttle) else {
                tally.lock().not_started.push(self.pacer.start.elapsed().as_secs() as usize);
                thread::sleep(Duration::from_millis(THINKING_MS.end));
                continue;
            };
            for n in (0..QUESTIONS_EACH_START).take_while(|_| is_running()) {
                thread::sleep(Duration::from_millis(dice.within(THINKING_MS)));
                let asked = self.pacer.start.elapsed();
                let writes = self.writes.expected_by(asked) as u64;
                let question = self.ledger.question(dice.next(), writes, &self.load.classes);
                let kind = match (question.class(), n) {
                    (Class::Whole, _) => Kind::Whole,
                    (_, 0) => first,
                    _ => Kind::Open,
                };
                let answer = time(&mut process, &question);
                if window.contains(&asked) {
                    tally.lock().add(kind, n == 0, answer);
                }
            }
        }
    }

    fn start(&self, kind: Kind, dir: &Path, throttle: &Throttle) -> io::Result<Throttled> {
        let home = dir.join("home");
        match kind {
            Kind::New if home.exists() => fs::remove_dir_all(home)?,
            Kind::Returning if !home.exists() => return Err(io::Error::other("the phone has not run before")),
            _ => {}
        }
        let mut process = throttle.spawn(self.binary, &ARGS, dir)?;
        // It asks no server, and shows that the process is ready.
        process.ask("ROLLBACK;")?;
        Ok(process)
    }
}

/// The wait, and the size of the bare result.
fn time(process: &mut Throttled, question: &Question) -> io::Result<(Duration, u64)> {
    let (sql, asked) = (question.sql() + ";", Instant::now());
    let (line, wait) = (process.ask(&sql)?, asked.elapsed());
    let Line { reason, rows } = serde_json::from_str(&line)?;
    let text = |cell: &serde_json::Value| cell.as_str().map_or(Datum::Null, |text| Datum::Text(text.into()));
    let rows = Vec::from_iter(rows.iter().map(|row| row.iter().map(text).collect()));
    reason.map_or(Ok((wait, result_bytes(&rows))), |reason| Err(io::Error::other(reason)))
}

impl PhoneTally {
    fn add(&mut self, kind: Kind, woke: bool, answer: io::Result<(Duration, u64)>) {
        self.waits[kind as usize].add_wait(answer.as_ref().ok().map(|&(wait, _)| wait));
        if let Kind::Whole = kind {
            let share = |&(wait, result): &(Duration, u64)| {
                wait.div_duration_f64(Class::Whole.wait_allowed_at_p99(result, woke))
            };
            self.whole_share_of_wait_limit.add(answer.as_ref().map_or(f64::INFINITY, share));
        }
        self.first_failure = self.first_failure.take().or(answer.err().map(|error| error.to_string()));
    }

    pub fn not_started(&self, seconds: &Range<usize>) -> usize {
        self.not_started.iter().filter(|second| seconds.contains(second)).count()
    }

    pub fn merge(&mut self, other: Self) {
        self.not_started.extend(other.not_started);
        self.waits.iter_mut().zip(&other.waits).for_each(|(ours, theirs)| *ours += theirs);
        self.whole_share_of_wait_limit += &other.whole_share_of_wait_limit;
        self.first_failure = self.first_failure.take().or(other.first_failure);
    }
}

impl PhoneReport {
    pub(super) fn of(tally: &PhoneTally) -> Self {
        let [new, returning, open, whole] = tally.waits.each_ref().map(Requests::of);
        let whole_share_of_wait_limit = tally.whole_share_of_wait_limit.percentiles().p99;
        Self { new, returning, open, whole, whole_share_of_wait_limit, first_failure: tally.first_failure.clone() }
    }
}
