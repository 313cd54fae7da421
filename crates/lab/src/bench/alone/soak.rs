//! One server's share of the peak, for as long as asked: blocks, saves and verified queries, all at once.
//!
//! Queries are an open loop, so each is timed from when it was due. The threads that make transactions and ask queries
//! stand in for clients, and count what they use, so that all else in the process can be charged to the write path.
//! They share its cores, as checking signatures and speaking HTTP would in a server.

use super::{
    Alone, AloneError, Lap,
    lap::Counts,
    replies::ask,
    timed,
    usage::{Usage, forget_cached},
    writes::Bundle,
};
use parking_lot::Mutex;
use std::{
    mem,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};
use troth_cli::Interrupt;
use troth_node::{Limits, Timing, execution::make_headroom};
use troth_testkit::{
    TestChain,
    workload::{Class, Ledger},
};
use troth_trie::DiskStore;

/// Enough that some can wait for the disk while others keep the cores busy.
const ASKERS: usize = 32;
/// Transactions arrive so many at a time, as gossip brings them.
const BUNDLE_ROWS: u64 = 25;
const POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct Soak {
    /// A block holds a quarter of these. With `None`, blocks of `block_rows` follow each other as fast as they can.
    pub rows_per_s: Option<u64>,
    pub block_rows: u64,
    /// The most rows that one transaction inserts.
    pub batch_rows: usize,
    pub queries_per_s: u64,
    pub laps: u32,
    pub lap: Duration,
    /// Whether each save also empties the system's cache of the store's file.
    pub is_cold: bool,
}

/// The newest state, with the number of writes and of entries that it holds.
struct Newest {
    test_chain: TestChain,
    writes: u64,
    entries: u64,
}

struct Run {
    soak: Soak,
    bundle_rows: u64,
    bundles_per_block: u64,
    limits: Limits,
    /// Whether each save first answers an excess of memory, as a server's does.
    holds_to_memory: bool,
    ledger: Arc<Ledger>,
    folder: PathBuf,
    start: Instant,
    newest: Mutex<Arc<Newest>>,
    /// No two soaks of one database ask the same queries, which the first would have cached for the second.
    first_query: u64,
    queries_taken: AtomicU64,
    counts: Mutex<Counts>,
    is_over: AtomicBool,
}

impl Alone {
    /// Reports each lap as it ends, and returns the figures of all the laps together.
    pub fn soak(&mut self, soak: Soak, interrupt: &Interrupt, report: impl FnMut(Lap)) -> Result<Lap, AloneError> {
        let block_rows = |per_s| per_s * TestChain::BLOCK_INTERVAL.as_millis() as u64 / 1000;
        let block_rows = soak.rows_per_s.map_or(soak.block_rows, block_rows);
        // A charity's batches are made of all its rows in a block.
        let bundle_rows = if soak.batch_rows > 1 { block_rows } else { BUNDLE_ROWS };
        let run = &Run {
            soak,
            bundle_rows,
            bundles_per_block: block_rows.div_ceil(bundle_rows),
            limits: self.limits,
            holds_to_memory: !self.has_own_limits,
            ledger: self.ledger.clone(),
            folder: self.folder.clone(),
            start: Instant::now(),
            newest: Mutex::new(self.newest()),
            first_query: (self.writes + 1) << 24,
            queries_taken: AtomicU64::new(0),
            counts: Mutex::default(),
            is_over: AtomicBool::new(false),
        };
        let total = thread::scope(|scope| {
            let (queue, waiting) = mpsc::sync_channel(run.bundles_per_block as usize);
            let mut threads = vec![
                scope.spawn(|| run.send(queue)),
                scope.spawn(|| run.execute(self, waiting)),
                scope.spawn(|| run.save()),
            ];
            threads.extend((0..ASKERS).filter(|_| soak.queries_per_s > 0).map(|_| scope.spawn(|| run.ask())));
            let total = run.watch(|| interrupt.happened() || threads.iter().any(|one| one.is_finished()), report);
            run.is_over.store(true, Relaxed);
            threads.into_iter().try_for_each(|one| one.join().expect("no part of a soak panics")).map(|()| total)
        })?;
        total.ok_or(AloneError::Interrupted)
    }

    fn newest(&self) -> Arc<Newest> {
        Arc::new(Newest { test_chain: self.test_chain.clone(), writes: self.writes, entries: self.entries })
    }
}

impl Run {
    /// Ends each lap on time, however far behind the work is. Returns `None` if it had to stop early.
    fn watch(&self, must_stop: impl Fn() -> bool, mut report: impl FnMut(Lap)) -> Option<Lap> {
        let read = || (Instant::now(), Usage::of_process(), Usage::of_device(&self.folder));
        let figures = |counts: &Counts| {
            let newest = self.newest();
            Lap::new(counts, &newest.test_chain, &self.folder, newest.entries)
        };
        let mut before = read();
        let mut total = Counts::default();
        for lap in 1..=self.soak.laps {
            while self.start.elapsed() < self.soak.lap * lap {
                thread::sleep(POLL);
                if must_stop() {
                    return None;
                }
            }
            let counts = mem::take(&mut *self.counts.lock());
            let now = read();
            let counts =
                Counts { time: now.0 - before.0, process: now.1 - before.1, device: now.2 - before.2, ..counts };
            report(figures(&counts));
            total += &counts;
            before = now;
        }
        Some(figures(&total))
    }

    /// Makes transactions as they fall due.
    fn send(&self, queue: SyncSender<Bundle>) -> Result<(), AloneError> {
        let first_write = self.newest().writes;
        let first_time = self.newest().test_chain.header().time;
        let mut usage = Usage::of_thread();
        for bundle in 0..u32::MAX {
            let sent = u64::from(bundle) * self.bundle_rows;
            let due = self.soak.rows_per_s.map_or(Duration::ZERO, |per_s| Duration::from_secs(sent) / per_s as u32);
            if !self.wait_until(self.start + due) {
                break;
            }
            let time = first_time.after(TestChain::BLOCK_INTERVAL * bundle / self.bundles_per_block as u32);
            let numbers = first_write + sent..first_write + sent + self.bundle_rows;
            let made = Bundle::new(&self.newest().test_chain, &self.ledger, numbers, self.soak.batch_rows, time);
            if queue.send(made).is_err() {
                break;
            }
            self.count_as_client(&mut usage, |_| ());
        }
        Ok(())
    }

    /// Executes each block as soon as all of it has arrived, until the sender stops.
    fn execute(&self, alone: &mut Alone, waiting: Receiver<Bundle>) -> Result<(), AloneError> {
        let mut replaced = Vec::new();
        loop {
            let block = waiting.iter().take(self.bundles_per_block as usize).fold(Bundle::default(), Bundle::join);
            // Like a server, it executes nothing while the store is too far behind.
            while alone.test_chain.database.unsaved_bytes() > 2 * self.limits.unsaved_bytes && self.pause() {}
            if self.is_over.load(Relaxed) || block.writes == 0 {
                return Ok(());
            }
            let took = alone.commit(&block)?;
            replaced.push(mem::replace(&mut *self.newest.lock(), alone.newest()));
            // Freeing a state is part of the write path, so it must not fall to the last query that used the state.
            replaced.retain(|old| Arc::strong_count(old) > 1);
            let mut counts = self.counts.lock();
            counts.blocks.add_wait(Some(took));
            counts.rows += block.writes;
        }
    }

    fn save(&self) -> Result<(), AloneError> {
        let database = self.newest().test_chain.database.clone();
        let interval = Duration::from_millis(Timing::default().save_interval_ms.into());
        let mut due = self.start + interval;
        while self.pause() {
            if Instant::now() >= due || database.unsaved_bytes() >= self.limits.unsaved_bytes {
                if self.holds_to_memory {
                    make_headroom(&database, &self.limits);
                }
                let (saved, took) = timed(|| database.save());
                saved?;
                self.counts.lock().saves.add_wait(Some(took));
                if self.soak.is_cold {
                    forget_cached(&self.folder.join(DiskStore::FILE_NAME));
                }
                due = Instant::now() + interval;
            }
        }
        Ok(())
    }

    fn ask(&self) -> Result<(), AloneError> {
        let mut usage = Usage::of_thread();
        loop {
            let n = self.queries_taken.fetch_add(1, Relaxed);
            let due = self.start + Duration::from_secs(n) / self.soak.queries_per_s as u32;
            if !self.wait_until(due) {
                return Ok(());
            }
            let newest = self.newest();
            let question = self.ledger.question(self.first_query + n, newest.writes, &Class::ALL);
            let asked = ask(&newest.test_chain, &question.sql());
            let wait = due.elapsed();
            self.count_as_client(&mut usage, |counts| {
                counts.queries += 1;
                counts.proving_cpu += asked.proving_cpu;
                if question.class() != Class::Whole {
                    counts.waits.add_wait(Some(wait));
                }
            });
        }
    }

    /// Adds to the clients' share what this thread has used since `before`, along with whatever `more` counts.
    fn count_as_client(&self, before: &mut Usage, more: impl FnOnce(&mut Counts)) {
        let now = Usage::of_thread();
        let mut counts = self.counts.lock();
        counts.clients += now - mem::replace(before, now);
        more(&mut counts);
    }

    fn newest(&self) -> Arc<Newest> {
        self.newest.lock().clone()
    }

    fn pause(&self) -> bool {
        self.wait_until(Instant::now() + POLL)
    }

    /// Says whether the run still goes on.
    fn wait_until(&self, moment: Instant) -> bool {
        thread::sleep(moment.saturating_duration_since(Instant::now()));
        !self.is_over.load(Relaxed)
    }
}
