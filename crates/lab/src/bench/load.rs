//! A crowd of phones that ask and write on schedule, each through the real client and with its own floor.

use super::{
    Load, Stress,
    flood::FLOODER,
    plain::Sample,
    record::{Record, Timing},
    schedule::{OVERFLOW, Pacer, Turn},
};
use crate::{
    openhand::{self, Keys},
    workload::{Ledger, Stream},
};
use parking_lot::Mutex;
use std::{sync::Arc, thread, time::Instant};
use troth_client::{Limits, Phone, Servers};

/// Of donors, and as many of charities' staff. Even at peak, each makes no more than a request a second.
const PHONES: usize = 50_000;
/// One query in this many is a phone's first since waking, and so carries a nonce.
const QUERIES_PER_WAKING: u64 = 5;
/// How many answers are kept to be compared with the plain database.
const SAMPLES: u64 = 1_000;

pub struct Crowd {
    ledger: Arc<Ledger>,
    load: Load,
    keys: Keys,
    donors: Vec<Phone>,
    staff: Vec<Phone>,
    /// Holds a recent time reading for the phones that are to be awake already. It asks nothing itself.
    timekeeper: Phone,
    start: Instant,
    record: Mutex<Record>,
}

impl Crowd {
    /// The run's clock starts now.
    pub fn new(ledger: Arc<Ledger>, load: Load, servers: &Servers, keys: Keys) -> Arc<Self> {
        let phones = || (0..PHONES).map(|_| Phone::new(servers, Limits::default())).collect();
        let (donors, staff) = (phones(), phones());
        let timekeeper = Phone::new(servers, Limits::default());
        let record = Mutex::new(Record { window: load.window(), ..Record::default() });
        Arc::new(Self { ledger, load, keys, donors, staff, timekeeper, start: Instant::now(), record })
    }

    pub fn start(&self) -> Instant {
        self.start
    }

    pub fn run(self: &Arc<Self>, pacer: &Pacer) -> Record {
        thread::scope(|scope| {
            scope.spawn(|| pacer.pace(Stream::QuestionArrival, self.load.queries_per_s, |turn| self.clone().ask(turn)));
            if self.load.setting.machine == 0 {
                pacer.pace(Stream::WriteArrival, self.load.ordinary_rows_per_s(), |turn| self.clone().write(turn));
            }
        });
        std::mem::take(&mut self.record.lock())
    }

    async fn ask(self: Arc<Self>, Turn { n, due, has_room }: Turn) {
        let sent = self.start.elapsed();
        let writes = (due.as_secs_f64() * self.load.ordinary_rows_per_s() as f64) as u64;
        let question = self.ledger.question(n, writes, &self.load.classes);
        let (phone, wakes) = (&self.donors[n as usize % PHONES], n.is_multiple_of(QUERIES_PER_WAKING));
        if wakes {
            phone.resume()
        } else {
            phone.share_time(&self.timekeeper)
        }
        let answer = match has_room {
            true => openhand::ask(phone, &question.sql()).await.map_err(|e| e.to_string()),
            false => Err(OVERFLOW.into()),
        };
        let timing = Timing { due, sent, finished: self.start.elapsed() };
        if wakes {
            self.timekeeper.share_time(phone);
        }
        let mut record = self.record.lock();
        record.question(timing, &question, &answer);
        let stride = (self.load.queries_per_s * self.load.window().end.as_secs()).div_ceil(SAMPLES);
        if let (true, Ok(answer)) = (self.load.setting.machine == 0 && n.is_multiple_of(stride), answer) {
            record.samples.push(Sample { question, as_of: answer.warrant.as_of, rows: answer.rows });
        }
    }

    async fn write(self: Arc<Self>, Turn { n, due, has_room }: Turn) {
        let sent = self.start.elapsed();
        let (phone, write) = (&self.staff[n as usize % PHONES], self.ledger.write(n));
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
        let timing = Timing { due, sent, finished: self.start.elapsed() };
        self.timekeeper.share_time(phone);
        self.record.lock().write(timing, n, outcome);
    }
}
