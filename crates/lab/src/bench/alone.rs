//! One server's database, measured without a cluster: the bulk load, the start, writes beside queries, and replies.
//!
//! It uses only the database's public interface and the operating system's counters, so it judges any store alike.
//! `crates/lab/README.md` says what each figure includes.

mod deepen;
mod lap;
mod replies;
mod soak;
mod usage;
mod writes;

pub use deepen::Deepened;
pub use lap::Lap;
pub use replies::{Costs, SqlCost};
pub use soak::Soak;
pub use writes::LargeBlocks;

use crate::{
    openhand,
    openhand::{OpenhandError, history, history::Placement},
};
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};
use troth_cli::Interrupt;
use troth_database::{StateBuilder, StoreError};
use troth_model::{Catalogue, Datum};
use troth_node::{CacheBytes, Limits};
use troth_testkit::{TestChain, workload::Ledger};
use troth_trie::DiskStore;
use usage::Memory;

pub struct Alone {
    test_chain: TestChain,
    ledger: Arc<Ledger>,
    /// How many of the ledger's writes the database holds, those of earlier runs included.
    writes: u64,
    /// How many entries it should hold.
    entries: u64,
    limits: Limits,
    /// Whether the tails or the interiors were given a limit, which a server's own would replace.
    has_own_limits: bool,
    folder: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum AloneError {
    #[error(transparent)]
    Openhand(#[from] OpenhandError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Server(#[from] troth_server::Error),
    #[error("the database did not take the workload's writes, so the figures mean nothing: {0}")]
    NotWritten(String),
    #[error("interrupted")]
    Interrupted,
}

/// What a bulk load took. It includes making the rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Loaded {
    pub rows_per_s: f64,
    pub cores: usize,
    pub peak_memory_bytes: u64,
    /// The whole state for each entry, with its history if that was loaded.
    pub disk_bytes_per_row: f64,
}

/// How a run began.
#[derive(Clone, Copy, Serialize)]
pub struct Started {
    /// From opening the store until one empty block has been executed on it.
    pub seconds: f64,
    pub memory_bytes: u64,
    /// The parts of that which grow with the data.
    pub interiors_bytes: u64,
    pub tails_bytes: u64,
    /// The machine's memory, or the control group's limit if that is less.
    pub memory_allowed_bytes: u64,
    pub cache_bytes: u64,
    pub cores: usize,
    /// How many writes earlier runs left in the database.
    pub earlier_writes: u64,
}

impl Alone {
    /// Fills an empty folder with the ledger's rows, with the versions that blocks at the peak would have given them.
    /// A ledger that has a history gets the versions of that, and quotas.
    pub fn load(
        ledger: &Ledger,
        catalogue: Catalogue,
        folder: &Path,
        interrupt: &Interrupt,
    ) -> Result<Loaded, AloneError> {
        let began = Instant::now();
        let limits = troth_server::fit_to_memory(Limits::default(), 1, 1)?;
        let has_history = ledger.scale().has_history;
        let catalogue = if has_history { catalogue.with_quotas() } else { catalogue };
        let fill = |genesis: &mut StateBuilder| {
            genesis.limit_memory(limits.memory_bytes);
            match has_history {
                true => history::fill(genesis, ledger, Placement::AfterFounding(TestChain::FOUNDED), interrupt),
                false => openhand::fill(genesis, ledger, openhand::version_at_peak, interrupt),
            }
        };
        TestChain::load(catalogue, Arc::new(DiskStore::open(folder)?), folder, fill)?;
        let rows = ledger.scale().rows as f64;
        Ok(Loaded {
            rows_per_s: rows / began.elapsed().as_secs_f64(),
            cores: cores(),
            peak_memory_bytes: Memory::now().peak_bytes,
            disk_bytes_per_row: troth_server::disk_bytes(folder) as f64 / rows,
        })
    }

    /// Opens what [`Self::load`] or an earlier run left in `folder`, with the limits that a server would choose here.
    pub fn open(ledger: Ledger, folder: &Path, cache_bytes: Option<u64>) -> Result<(Self, Started), AloneError> {
        let mut limits = troth_server::fit_to_memory(Limits::default(), 1, 1)?;
        limits.cache_bytes = cache_bytes.map_or(limits.cache_bytes, CacheBytes::Exactly);
        let began = Instant::now();
        let store = Arc::new(DiskStore::open(folder)?);
        let test_chain = TestChain::open(store, limits.memory_budget())?;
        let seconds = began.elapsed().as_secs_f64();

        // Writes are executed in order and each makes one version, so this holds even if the last run was killed.
        let loaded_versions = history::receipts(ledger.scale()).max(ledger.scale().rows);
        let writes = count(&test_chain, "entries FOR SYSTEM_TIME ALL") - loaded_versions;
        let started = Started {
            seconds,
            memory_bytes: Memory::now().resident_bytes,
            interiors_bytes: test_chain.database.usage().fixed_bytes,
            tails_bytes: test_chain.database.usage().resident_bytes,
            memory_allowed_bytes: limits.memory_bytes,
            cache_bytes: limits.cache_size(),
            cores: cores(),
            earlier_writes: writes,
        };
        let entries = count(&test_chain, "entries");
        Ok((
            Self {
                test_chain,
                ledger: ledger.into(),
                writes,
                entries,
                limits,
                has_own_limits: false,
                folder: folder.into(),
            },
            started,
        ))
    }

    /// From now on, tails may take only this share of the memory that they take now.
    pub fn limit_tails(&mut self, percent: u64) {
        self.has_own_limits = true;
        let database = &self.test_chain.database;
        database.limit_resident_bytes(database.usage().resident_bytes * percent / 100);
    }

    /// The same for the interiors.
    pub fn limit_interiors(&mut self, percent: u64) {
        self.has_own_limits = true;
        let database = &self.test_chain.database;
        database.limit_interior_bytes(database.usage().fixed_bytes * percent / 100);
    }
}

fn count(test_chain: &TestChain, table: &str) -> u64 {
    match test_chain.select(&format!("SELECT COUNT(*) FROM {table}")).rows[0][..] {
        [Datum::Integer(count)] => count as u64,
        _ => unreachable!("a count is one integer"),
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}
