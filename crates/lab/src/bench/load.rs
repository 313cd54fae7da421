//! A crowd of phones that ask and write on schedule, each through the real client and with its own floor.

use super::{
    Load, Setting,
    plain::Sample,
    record::{Record, Timing},
    schedule::{arrivals, sleep_until},
};
use crate::{
    Interrupt,
    openhand::{self, Keys},
    workload::{Ledger, Stream},
};
use parking_lot::Mutex;
use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;
use troth_client::{Limits, Phone, Servers};

/// Of donors, and as many of charities' staff. Even at peak, each makes no more than a request a second.
const PHONES: usize = 50_000;
/// One query in this many is a phone's first since waking, and so carries a nonce.
const QUERIES_PER_WAKING: u64 = 5;
/// How many answers are kept to be compared with the plain database.
const SAMPLES: u64 = 1_000;
/// A request holds a socket. Beyond this many of a kind, one fails at once, so that overload cannot exhaust the machine.
const IN_FLIGHT_MAX: u64 = 32_768;
const OVERFLOW: &str = "the load had too many requests waiting already: the servers are behind, or `ulimit -n` is low";

pub struct Crowd {
    ledger: Arc<Ledger>,
    load: Load,
    keys: Keys,
    donors: Vec<Phone>,
    staff: Vec<Phone>,
    /// Holds a recent time reading for the phones that are to be awake already. It asks nothing itself.
    timekeeper: Phone,
    in_flight_max: usize,
    start: Instant,
    record: Mutex<Record>,
}

impl Crowd {
    /// The run's clock starts now.
    pub fn new(ledger: Arc<Ledger>, load: Load, servers: &Servers, keys: Keys) -> io::Result<Arc<Self>> {
        // The usual limit is 1,024 sockets. A tenth are kept back for requests that also go to a second server.
        let sockets = rlimit::increase_nofile_limit(u64::MAX)? / 10 * 9;
        let in_flight_max = IN_FLIGHT_MAX.min(sockets / 2) as usize;
        let phones = || (0..PHONES).map(|_| Phone::new(servers, Limits::default())).collect();
        let (donors, staff) = (phones(), phones());
        let timekeeper = Phone::new(servers, Limits::default());
        let record = Mutex::new(Record { window: load.window(), ..Record::default() });
        Ok(Arc::new(Self {
            ledger,
            load,
            keys,
            donors,
            staff,
            timekeeper,
            in_flight_max,
            start: Instant::now(),
            record,
        }))
    }

    pub fn start(&self) -> Instant {
        self.start
    }

    /// Blocks until every request has been sent and has ended, or until an interrupt.
    pub fn run(self: &Arc<Self>, runtime: &Handle, interrupt: &Interrupt) -> Record {
        let Load { queries_per_s, rows_per_s, .. } = self.load;
        thread::scope(|scope| {
            scope.spawn(|| self.pace(Stream::QuestionArrival, queries_per_s, runtime, interrupt, Self::ask));
            if self.load.setting.machine == 0 {
                self.pace(Stream::WriteArrival, rows_per_s, runtime, interrupt, Self::write);
            }
        });
        std::mem::take(&mut self.record.lock())
    }

    fn pace<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        stream: Stream,
        per_s: u64,
        runtime: &Handle,
        interrupt: &Interrupt,
        request: impl Fn(Arc<Self>, Turn) -> F,
    ) {
        // Each request holds a clone until it ends.
        let ticket = Arc::new(());
        let in_flight = || Arc::strong_count(&ticket) - 1;
        let schedule = arrivals(self.ledger.seed(), stream, per_s).take_while(|&due| due < self.load.window().end);
        let Setting { machine, other_machines, .. } = self.load.setting;
        let is_ours = |(n, _): &(u64, _)| matches!(stream, Stream::WriteArrival) || n % (other_machines + 1) == machine;
        for (n, due) in (0..).zip(schedule).filter(is_ours).take_while(|_| !interrupt.happened()) {
            sleep_until(self.start + due);
            let request = request(self.clone(), Turn { n, due, has_room: in_flight() < self.in_flight_max });
            let ticket = ticket.clone();
            runtime.spawn(async move { (request.await, drop(ticket)) });
        }
        while in_flight() > 0 && !interrupt.happened() {
            thread::sleep(Duration::from_millis(10));
        }
    }

    async fn ask(self: Arc<Self>, Turn { n, due, has_room }: Turn) {
        let sent = self.start.elapsed();
        let writes = (due.as_secs_f64() * self.load.rows_per_s as f64) as u64;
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

/// The `n`th request of its kind.
struct Turn {
    n: u64,
    due: Duration,
    has_room: bool,
}
