//! Throttled phones among the load: each is `troth sql`, in a process of its own and on a [`Link`] of its own.
//!
//! A phone starts, asks a few questions, and is killed. Every other time it also loses its home. A wait runs from
//! typing the query to reading the verified answer, so it leaves out the start of the process.

use super::{Load, Requests, spread::Spread};
use crate::{
    Interrupt,
    throttle::{Link, Throttle, Throttled},
    workload::{Class, Dice, Ledger, Question, Stream},
};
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
use tokio::runtime::Builder;
use troth_model::Network;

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
    pub start: Instant,
    pub interrupt: &'a Interrupt,
}

#[derive(Default)]
struct Tally {
    waits: [Spread; 4],
    first_failure: Option<String>,
}

/// What `troth sql` prints. Only a query with no verified answer has a reason.
#[derive(Deserialize)]
struct Line {
    reason: Option<String>,
}

impl Phones<'_> {
    /// Blocks until the load ends.
    pub fn run(&self, network: &Network) -> io::Result<PhoneReport> {
        // The links have threads of their own, or they would seem slower whenever the load is behind.
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (throttle, tally) = (&Throttle::start(), &Mutex::default());
        thread::scope(|scope| {
            let start = |phone| {
                let link = runtime.block_on(Link::start(network));
                scope.spawn(move || self.live(phone, &link?, throttle, tally))
            };
            let phones: Vec<_> = (0..self.load.setting.phones).map(start).collect();
            phones.into_iter().try_for_each(|phone| phone.join().expect("a phone panicked"))
        })?;
        let Tally { waits, first_failure } = std::mem::take(&mut *tally.lock());
        let [new, returning, open, whole] = waits.each_ref().map(Requests::of);
        Ok(PhoneReport { new, returning, open, whole, first_failure })
    }

    fn live(&self, phone: u64, link: &Link, throttle: &Throttle, tally: &Mutex<Tally>) -> io::Result<()> {
        let dir = TempDir::with_prefix("troth-phone-")?;
        fs::write(dir.path().join("network.json"), serde_json::to_vec(link.network())?)?;
        let (mut dice, window) = (Dice::new(self.ledger.seed(), Stream::Phone, phone), self.load.window());
        let is_running = |_: &_| self.start.elapsed() < window.end && !self.interrupt.happened();

        for first in [Kind::New, Kind::Returning].into_iter().cycle().take_while(is_running) {
            let mut process = throttle.spawn(self.binary, &ARGS, dir.path())?;
            // It asks no server, and shows that the process is ready.
            process.ask("ROLLBACK;")?;
            for n in 0..QUESTIONS_EACH_START {
                thread::sleep(Duration::from_millis(dice.within(THINKING_MS)));
                let asked = self.start.elapsed();
                let writes = (asked.as_secs_f64() * self.load.rows_per_s as f64) as u64;
                let question = self.ledger.question(dice.next(), writes, &self.load.classes);
                let kind = match (question.class(), n) {
                    (Class::Whole, _) => Kind::Whole,
                    (_, 0) => first,
                    _ => Kind::Open,
                };
                let wait = time(&mut process, &question);
                if window.contains(&asked) {
                    tally.lock().add(kind, wait);
                }
            }
            drop(process);
            if matches!(first, Kind::Returning) {
                fs::remove_dir_all(dir.path().join("home"))?;
            }
        }
        Ok(())
    }
}

fn time(process: &mut Throttled, question: &Question) -> io::Result<Duration> {
    let (sql, asked) = (question.sql() + ";", Instant::now());
    let (line, wait) = (process.ask(&sql)?, asked.elapsed());
    serde_json::from_str::<Line>(&line)?.reason.map_or(Ok(wait), |reason| Err(io::Error::other(reason)))
}

impl Tally {
    fn add(&mut self, kind: Kind, wait: io::Result<Duration>) {
        self.waits[kind as usize].add_wait(wait.as_ref().ok().copied());
        self.first_failure = self.first_failure.take().or(wait.err().map(|error| error.to_string()));
    }
}
