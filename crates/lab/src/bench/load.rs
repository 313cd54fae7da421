//! A crowd of phones that ask and write on schedule, each through the real client and with its own floor.

use super::{
    Load, Progress, Stress,
    donors::Donors,
    flood::FLOODER,
    pacer::{OVERFLOW, Pacer, Turn},
    plain::Sample,
    record::{Record, Timing},
    schedule::Rates,
    tally::{Calls, Tally},
};
use crate::{
    openhand::{self, Keys},
    workload::{Dice, Ledger, Stream},
};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use std::{
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};
use troth_client::{Limits, Phone, Servers};

/// Over all load machines. At peak a donor then asks every 4 s, and one of the charities' staff writes every 10 s.
const DONORS: u64 = 200_000;
const STAFF: u64 = 50_000;
const PHONES_OF_ONE_MACHINE_MAX: u64 = 50_000;
/// About as many as one machine can have open.
const PORTS: u64 = 50_000;
/// So many queries are a phone's first since waking, and so carry a nonce.
const WAKING_PERCENT: u64 = 20;
/// How many answers are kept to be compared with the plain database.
const SAMPLES: f64 = 1_000.0;

pub struct Crowd {
    ledger: Arc<Ledger>,
    load: Load,
    keys: Keys,
    /// Of either kind. Many more than there are sockets would form a queue here, which real phones do not have.
    in_flight_max: usize,
    pub questions: Rates,
    pub writes: Rates,
    donors: Donors,
    staff: Vec<Arc<Phone>>,
    /// Holds a recent time reading for the phones that are to be awake already. It asks nothing itself.
    timekeeper: Phone,
    log: Arc<Log>,
}

struct Log {
    start: OnceLock<Instant>,
    record: Mutex<Record>,
}

impl Crowd {
    pub fn new(ledger: Arc<Ledger>, load: Load, servers: &Servers, keys: Keys) -> Arc<Self> {
        let log = Arc::new(Log { start: OnceLock::new(), record: Mutex::new(Record::new(&load.schedule)) });
        // Real phones have sockets of their own. Without a limit these would fail every call at once after an outage.
        let sockets = (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(PORTS) * 2 / 5) as usize;
        let counted = |calls: fn(&mut Tally) -> &mut Calls| {
            let log = log.clone();
            servers.watched(move |sighting| calls(log.record.lock().part_at(log.now())).add(sighting))
        };
        let (asked, written_to) = (counted(|tally| &mut tally.query_calls), counted(|tally| &mut tally.write_calls));
        let phones = |in_all: u64, servers: Servers| {
            let servers = servers.limited(sockets);
            let here = in_all.div_ceil(load.setting.machines()).min(PHONES_OF_ONE_MACHINE_MAX);
            (0..here).map(|_| Phone::new(&servers, Limits::default()).into()).collect()
        };
        Arc::new(Self {
            donors: if load.setting.visits {
                Donors::visitors(asked)
            } else {
                Donors::Residents(phones(DONORS, asked))
            },
            staff: phones(STAFF, written_to),
            timekeeper: Phone::new(servers, Limits::default()),
            questions: load.schedule.each_second(|stage| stage.queries_per_s).collect(),
            writes: load.schedule.each_second(|stage| stage.rows_per_s - load.hot_rows_per_s()).collect(),
            ledger,
            load,
            keys,
            in_flight_max: 2 * sockets,
            log,
        })
    }

    pub fn run(self: &Arc<Self>, pacer: &Pacer) {
        self.log.start.get_or_init(|| pacer.start);
        thread::scope(|scope| {
            let ask = |turn| self.clone().ask(turn);
            scope.spawn(move || pacer.pace(Stream::QuestionArrival, &self.questions, self.in_flight_max, ask));
            pacer.pace(Stream::WriteArrival, &self.writes, self.in_flight_max, |turn| self.clone().write(turn));
        });
    }

    /// Of the second that ends at `second`.
    pub fn progress(&self, second: usize) -> Progress {
        Progress::of(&self.log.record.lock().seconds, second)
    }

    pub fn take_record(&self) -> Record {
        std::mem::replace(&mut self.log.record.lock(), Record::new(&self.load.schedule))
    }

    async fn ask(self: Arc<Self>, Turn { n, due, has_room }: Turn) {
        let sent = self.log.now();
        let question = self.ledger.question(n, self.writes.expected_by(due) as u64, &self.load.classes);
        // Drawn, because every fifth would always fall to the same phones, and of five machines to the same one.
        let mut dice = Dice::new(self.ledger.seed(), Stream::Waking, n);
        let wakes = dice.percent(WAKING_PERCENT);
        // A request that is not sent must cost little, so it makes no new phone.
        let phone = &self.donors.phone(self.turn(n), wakes && has_room);
        if !wakes {
            phone.share_time(&self.timekeeper);
        }
        let answer = match has_room {
            true => openhand::ask(phone, &question.sql()).await.map_err(|e| e.to_string()),
            false => Err(OVERFLOW.into()),
        };
        let timing = Timing { due, sent, finished: self.log.now() };
        if answer.as_ref().is_ok_and(|answer| answer.warrant.with_reading) {
            self.timekeeper.share_time(phone);
        }
        self.log.record.lock().question(timing, question.class(), self.ledger.scale().ids, wakes, &answer);
        if let (true, Ok(answer)) = (dice.fraction() * self.questions.total() < SAMPLES, answer) {
            let sample = Sample::new(question, answer.warrant.as_of, answer.rows);
            self.log.record.lock().samples.push(sample);
        }
    }

    async fn write(self: Arc<Self>, Turn { n, due, has_room }: Turn) {
        let sent = self.log.now();
        let (phone, write) = (&self.staff[self.turn(n) % self.staff.len()], self.ledger.write(n));
        if matches!(self.load.setting.stress, Stress::Flood(_)) && write.entry().charity == FLOODER {
            return;
        }
        phone.share_time(&self.timekeeper);
        let outcome = match has_room {
            true => openhand::write(phone, self.keys.of(write.entry().charity), &write.sql())
                .await
                .map_err(|e| e.to_string()),
            false => Err(OVERFLOW.into()),
        };
        let timing = Timing { due, sent, finished: self.log.now() };
        self.timekeeper.share_time(phone);
        self.log.record.lock().write(timing, n, outcome);
    }

    /// This machine's phones take turns at its share of the requests.
    fn turn(&self, n: u64) -> usize {
        (n / self.load.setting.machines()) as usize
    }
}

impl Log {
    fn now(&self) -> Duration {
        self.start.get().map_or(Duration::ZERO, Instant::elapsed)
    }
}
