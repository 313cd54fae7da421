//! One server's share of the peak, for as long as asked: blocks, saves and verified questions, all at once.
//!
//! The loop is open, so everything is timed from when it was due. Signing and verifying run on the same cores, where a
//! server would check signatures and speak HTTP.

use super::{Alone, BLOCK_ROWS, scales::Scales, signed, timed};
use crate::{
    Interrupt, Solo,
    bench::{Percentiles, spread::Spread},
    workload::{Class, Ledger},
};
use parking_lot::Mutex;
use std::{
    iter, mem,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use troth_model::SignedTransaction;
use troth_server::{Limits, Timing};
use troth_trie::StoreError;

/// Enough that some can wait for the disk while others keep the cores busy.
const ASKERS: usize = 32;
const SIGNERS: usize = 8;
/// Transactions arrive so many at a time, as gossip brings them.
const BUNDLE: u64 = 50;

#[derive(Clone, Copy)]
pub struct Soak {
    pub rows_per_s: u64,
    pub queries_per_s: u64,
    pub laps: u32,
    pub lap: Duration,
}

/// What happened in one lap, and how things stood at its end. Times are in milliseconds.
pub struct Lap {
    pub rows_per_s: f64,
    pub queries_per_s: f64,
    /// To execute and hash a block. One that starts late takes all the rows that wait, up to [`BLOCK_ROWS`].
    pub block: Percentiles,
    pub save: Percentiles,
    /// Until the answer is verified, for every class but `whole`.
    pub wait: Percentiles,
    pub cores: f64,
    /// Resident, so without the system's cache of files.
    pub memory_bytes: u64,
    /// All that the disk holds but history and receipts, so the store's journal and its dead pages too.
    pub table_bytes_a_row: f64,
    pub history_bytes: u64,
    pub receipt_bytes: u64,
    /// Handed to the store.
    pub saved_bytes_per_s: f64,
    /// At the disk.
    pub written_bytes_per_s: f64,
    pub read_bytes_per_s: f64,
}

struct Run<'a> {
    soak: Soak,
    limits: Limits,
    ledger: &'a Ledger,
    start: Instant,
    /// The newest state, and the writes that it holds.
    newest: Mutex<(Arc<Solo>, u64)>,
    /// The numbers of the next of each.
    write: AtomicU64,
    question: AtomicU64,
    times: Mutex<Times>,
    is_over: AtomicBool,
}

#[derive(Default)]
struct Times {
    block: Spread,
    save: Spread,
    wait: Spread,
    answers: u64,
}

impl Alone {
    /// Reports each lap as it ends.
    pub fn soak(&mut self, soak: Soak, interrupt: &Interrupt, mut report: impl FnMut(Lap)) -> Result<(), StoreError> {
        let (ledger, scales, folder) = (self.ledger.clone(), self.scales.clone(), self.folder.clone());
        let run = &Run {
            soak,
            limits: troth_server::fit_to_memory(Limits::default(), 1),
            ledger: &ledger,
            start: Instant::now(),
            newest: Mutex::new((Arc::new(self.solo.clone()), self.writes)),
            write: AtomicU64::new(self.writes),
            question: AtomicU64::new(0),
            times: Mutex::default(),
            is_over: AtomicBool::new(false),
        };
        thread::scope(|scope| {
            let (first, (queue, waiting)) = (self.writes, mpsc::sync_channel((BLOCK_ROWS / BUNDLE) as usize));
            let signers = iter::repeat_n(queue, SIGNERS).map(|queue| scope.spawn(move || run.sign(first, queue)));
            let mut threads = Vec::from_iter(signers);
            threads.extend((0..ASKERS).map(|_| scope.spawn(|| run.ask())));
            threads.extend([scope.spawn(|| run.execute(self, waiting)), scope.spawn(|| run.save())]);

            let has_failed = || threads.iter().any(|thread| thread.is_finished());
            let (mut before, mut laps) = (run.totals(&scales), 0);
            while laps < soak.laps && !interrupt.happened() && !has_failed() {
                thread::sleep(Duration::from_millis(20));
                if run.start.elapsed() >= soak.lap * (laps + 1) {
                    let now = run.totals(&scales);
                    report(run.lap(&before, &now, &scales, &folder));
                    (before, laps) = (now, laps + 1);
                }
            }
            run.is_over.store(true, Relaxed);
            threads.into_iter().try_for_each(|thread| thread.join().expect("no part of a soak panics"))
        })
    }
}

impl Run<'_> {
    /// Like a server, it reads ahead what a waiting transaction will need.
    fn sign(&self, first: u64, queue: SyncSender<Vec<SignedTransaction>>) -> Result<(), StoreError> {
        loop {
            let n = self.write.fetch_add(BUNDLE, Relaxed);
            // Whatever is taken is written, so that the writes after the soak can go on from its count.
            let goes_on = self.wait_until(self.start + Duration::from_secs(n - first) / self.soak.rows_per_s as u32);
            let solo = self.newest.lock().0.clone();
            let bundle = Vec::from_iter((n..n + BUNDLE).map(|n| signed(&solo, self.ledger, n)));
            solo.state().read_ahead(&bundle)?;
            drop(solo);
            if queue.send(bundle).is_err() || !goes_on {
                return Ok(());
            }
        }
    }

    fn execute(&self, alone: &mut Alone, waiting: Receiver<Vec<SignedTransaction>>) -> Result<(), StoreError> {
        let mut due = self.start + Solo::BLOCK_INTERVAL;
        while self.wait_until(due) {
            due = (due + Solo::BLOCK_INTERVAL).max(Instant::now());
            // Like a server, it executes nothing while the store is too far behind.
            if alone.solo.database.unsaved_bytes() > 2 * self.limits.unsaved_bytes {
                continue;
            }
            let took = alone.commit(&Vec::from_iter(waiting.try_iter().take((BLOCK_ROWS / BUNDLE) as usize).flatten()));
            self.times.lock().block.add_wait(Some(took));
            let newest = (Arc::new(alone.solo.clone()), alone.writes);
            let _dropped_without_the_lock = mem::replace(&mut *self.newest.lock(), newest);
        }
        waiting.into_iter().for_each(|bundle| _ = alone.commit(&bundle));
        Ok(())
    }

    fn save(&self) -> Result<(), StoreError> {
        let database = self.newest.lock().0.database.clone();
        let interval = Duration::from_millis(Timing::default().save_interval_ms.into());
        let mut due = self.start + interval;
        while self.wait_until(Instant::now() + Duration::from_millis(20)) {
            if Instant::now() >= due || database.unsaved_bytes() >= self.limits.unsaved_bytes {
                let (saved, took) = timed(|| database.save());
                self.times.lock().save.add_wait(saved.map(|_| Some(took))?);
                due = Instant::now() + interval;
            }
        }
        Ok(())
    }

    fn ask(&self) -> Result<(), StoreError> {
        loop {
            let n = self.question.fetch_add(1, Relaxed);
            let due = self.start + Duration::from_secs(n) / self.soak.queries_per_s as u32;
            if !self.wait_until(due) {
                return Ok(());
            }
            let (solo, writes) = self.newest.lock().clone();
            let question = self.ledger.question(n, writes, &Class::ALL);
            solo.select(&question.sql());
            let (wait, mut times) = (due.elapsed(), self.times.lock());
            times.answers += 1;
            if question.class() != Class::Whole {
                times.wait.add_wait(Some(wait));
            }
        }
    }

    /// Says whether the run still goes on.
    fn wait_until(&self, moment: Instant) -> bool {
        thread::sleep(moment.saturating_duration_since(Instant::now()));
        !self.is_over.load(Relaxed)
    }

    fn totals(&self, scales: &Scales) -> Totals {
        let (pid, mut system) = (Pid::from_u32(std::process::id()), System::new().ok());
        let process = system.as_mut().and_then(|system| {
            let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory().with_disk_usage();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
            system.process(pid)
        });
        Totals {
            at: Instant::now(),
            writes: self.newest.lock().1,
            cpu_ms: process.map_or(0, |process| process.accumulated_cpu_time()),
            memory_bytes: process.map_or(0, |process| process.memory()),
            saved_bytes: scales.weights().committed,
            written_bytes: process.map_or(0, |process| process.disk_usage().total_written_bytes),
            read_bytes: process.map_or(0, |process| process.disk_usage().total_read_bytes),
        }
    }

    fn lap(&self, before: &Totals, now: &Totals, scales: &Scales, folder: &Path) -> Lap {
        let (times, weights) = (mem::take(&mut *self.times.lock()), scales.weights());
        let seconds = (now.at - before.at).as_secs_f64();
        let per_s = |count: fn(&Totals) -> u64| count(now).saturating_sub(count(before)) as f64 / seconds;
        let table_bytes = troth_server::disk_bytes(folder).saturating_sub(weights.history + weights.receipts);
        Lap {
            rows_per_s: per_s(|totals| totals.writes),
            queries_per_s: times.answers as f64 / seconds,
            block: times.block.percentiles(),
            save: times.save.percentiles(),
            wait: times.wait.percentiles(),
            cores: per_s(|totals| totals.cpu_ms) / 1000.0,
            memory_bytes: now.memory_bytes,
            table_bytes_a_row: table_bytes as f64 / (self.ledger.scale().rows + now.writes) as f64,
            history_bytes: weights.history,
            receipt_bytes: weights.receipts,
            saved_bytes_per_s: per_s(|totals| totals.saved_bytes),
            written_bytes_per_s: per_s(|totals| totals.written_bytes),
            read_bytes_per_s: per_s(|totals| totals.read_bytes),
        }
    }
}

/// What has been done and used so far. A system that cannot say gives zeros.
struct Totals {
    at: Instant,
    writes: u64,
    cpu_ms: u64,
    memory_bytes: u64,
    saved_bytes: u64,
    written_bytes: u64,
    read_bytes: u64,
}
