//! The figures of one stretch of a soak.

use super::usage::{Memory, Usage};
use crate::bench::{Percentiles, histogram::Distribution};
use serde::Serialize;
use std::{ops::AddAssign, path::Path, time::Duration};
use troth_testkit::TestChain;

/// What happened in one lap or in several, and how things stood at the end. A figure for each row is `null` in JSON if
/// no row was written.
#[derive(Serialize)]
pub struct Lap {
    pub seconds: f64,
    pub rows_per_s: f64,
    /// Of the write path: executing, hashing, freeing, saving, and whatever the store does by itself.
    pub cpu_us_per_row: f64,
    pub read_bytes_per_row: f64,
    /// Linux counts a cached page when it is dirtied, however little of it then reaches the device.
    pub written_bytes_per_row: f64,
    /// By the device's own count, which is right only if nothing else uses the device.
    pub device_written_bytes_per_row: f64,
    /// To execute and hash a block.
    pub block_ms: Percentiles,
    pub save_ms: Percentiles,
    pub queries_per_s: f64,
    /// From when a query was due until its answer is verified, for every class but `whole`.
    pub wait_ms: Percentiles,
    /// Of proving alone.
    pub cpu_us_per_query: f64,
    pub read_bytes_per_query: f64,
    /// How many the whole process kept busy, the verifier included.
    pub cores: f64,
    /// Resident, so without the system's cache of files. The peak is since the process started.
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// Three parts of that memory: the saved interiors and tails, the cache, and what the next save will free. The rest is
    /// mostly the allocator's.
    pub tries_bytes: u64,
    pub cache_bytes: u64,
    pub unsaved_bytes: u64,
    /// The whole folder, so also history, receipts and space that is waiting to be reused.
    pub disk_bytes: u64,
    pub disk_bytes_per_row: f64,
}

/// What the threads of a soak add to as they work.
#[derive(Default)]
pub struct Counts {
    pub time: Duration,
    pub rows: u64,
    pub queries: u64,
    pub blocks: Distribution,
    pub saves: Distribution,
    pub waits: Distribution,
    pub proving_cpu: Duration,
    pub process: Usage,
    pub device: Usage,
    /// The part of `process` that belongs to the threads that stand in for clients. The rest is the write path.
    pub clients: Usage,
}

impl Lap {
    /// `entries` is how many the chain's database, which is in `folder`, now holds.
    pub(super) fn new(counts: &Counts, test_chain: &TestChain, folder: &Path, entries: u64) -> Self {
        let seconds = counts.time.as_secs_f64();
        let rows = counts.rows as f64;
        let queries = counts.queries as f64;
        let write_path = counts.process - counts.clients;
        let memory = Memory::now();
        let disk_bytes = troth_server::disk_bytes(folder);
        Self {
            seconds,
            rows_per_s: rows / seconds,
            cpu_us_per_row: write_path.cpu.as_micros() as f64 / rows,
            read_bytes_per_row: write_path.read_bytes as f64 / rows,
            written_bytes_per_row: counts.process.written_bytes as f64 / rows,
            device_written_bytes_per_row: counts.device.written_bytes as f64 / rows,
            block_ms: counts.blocks.percentiles(),
            save_ms: counts.saves.percentiles(),
            queries_per_s: queries / seconds,
            wait_ms: counts.waits.percentiles(),
            cpu_us_per_query: counts.proving_cpu.as_micros() as f64 / queries,
            read_bytes_per_query: counts.clients.read_bytes as f64 / queries,
            cores: counts.process.cpu.as_secs_f64() / seconds,
            memory_bytes: memory.resident_bytes,
            peak_memory_bytes: memory.peak_bytes,
            tries_bytes: test_chain.database.usage().memory_bytes(),
            cache_bytes: test_chain.state().cache_stats().bytes,
            unsaved_bytes: test_chain.database.unsaved_bytes() as u64,
            disk_bytes,
            disk_bytes_per_row: disk_bytes as f64 / entries as f64,
        }
    }
}

impl AddAssign<&Self> for Counts {
    fn add_assign(&mut self, other: &Self) {
        self.time += other.time;
        self.rows += other.rows;
        self.queries += other.queries;
        self.blocks += &other.blocks;
        self.saves += &other.saves;
        self.waits += &other.waits;
        self.proving_cpu += other.proving_cpu;
        self.process += other.process;
        self.device += other.device;
        self.clients += other.clients;
    }
}
