//! Queries come before execution for as long as execution keeps up, and execution comes first once the server is behind.
//!
//! A large block keeps every core busy for tens of milliseconds, and the queries that arrive meanwhile are the slowest
//! 1%. Consensus does not wait for execution, so execution can wait for them. But in an overload it would then starve,
//! and an unprivileged thread cannot take back a priority that it has given up. So it has pools of threads at each priority.
//! See `journal/2027-01-05-queries-come-before-execution.md`.

use rayon::{ThreadPool, ThreadPoolBuilder};
use std::{
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant},
};
use troth_model::{Governance, SignedTransaction, Statement};

use crate::{
    block::{Block, encoded_len},
    scheduling,
    states::LAG_MAX,
};

/// A background thread gets a tenth of a core that a query wants, and an urgent one gets nine tenths.
const NICENESS: i32 = 10;
/// A smaller block holds up no query for long.
const LARGE_BLOCK_BYTES: usize = 64 << 10;
/// The usual time between blocks. If all servers take longer, no block waits, because ordering slows down with them.
const SLOW_BLOCK: Duration = Duration::from_millis(250);
/// Where servers share busy cores, blocks are seconds apart. If one that lacked a single block took precedence, the others
/// would make the next one later still.
const URGENT_LAG: Duration = Duration::from_secs(10);

/// Two threads finish a block of up to this size, which is twice the peak's, well within the time between blocks. More would
/// save it about 15 ms, and take a tenth more CPU for each row. See `journal/2027-01-08-two-threads-for-a-usual-block.md`.
const NARROW_BLOCK_BYTES_MAX: usize = 512 << 10;
/// One thread takes less CPU than two, and is used for as long as it takes no longer than this for a block. It takes longer
/// when it waits for the disk or for a core. See `journal/2027-01-08-warmer-memory-for-a-row.md`.
const ONE_THREAD_TIME_MAX: Duration = Duration::from_millis(120);
/// A longer transaction is not decoded to see whether it is a step of a job.
const STEP_BYTES_MAX: usize = 136;

static SINGLE_BACKGROUND: LazyLock<ThreadPool> = LazyLock::new(|| background_pool(1));
static NARROW_BACKGROUND: LazyLock<ThreadPool> = LazyLock::new(|| background_pool(rayon::current_num_threads().min(2)));
static WIDE_BACKGROUND: LazyLock<ThreadPool> = LazyLock::new(|| background_pool(rayon::current_num_threads()));

/// Set only in a real server. Simulated servers lag by simulated time, and must not take the machine from other programs.
static MAY_HURRY: OnceLock<()> = OnceLock::new();
static URGENT: LazyLock<ThreadPool> =
    LazyLock::new(|| pool("urgent", rayon::current_num_threads(), scheduling::take_precedence));

fn background_pool(threads: usize) -> ThreadPool {
    pool("background", threads, scheduling::give_way)
}

fn pool(name: &'static str, threads: usize, set_priority: fn(i32)) -> ThreadPool {
    ThreadPoolBuilder::new()
        .num_threads(threads)
        .thread_name(move |_| name.into())
        .start_handler(move |_| set_priority(NICENESS))
        .build()
        .expect("the system has a few threads to spare")
}

/// Chooses the priority of each block.
#[derive(Default)]
pub struct Priority {
    was_slow: bool,
    is_urgent: bool,
    /// About how long one thread would have taken for each byte of the last large block.
    time_per_byte: Option<Duration>,
}

impl Priority {
    /// Lets [`Self::hurry`] raise the priority in this process.
    pub fn allow_hurry() {
        MAY_HURRY.get_or_init(|| ());
    }

    /// Whether to hurry a block that is `lag` older than the newest certified one. Once begun, that lasts until the server is level.
    pub fn should_hurry(&mut self, lag: Duration) -> bool {
        self.is_urgent = lag > if self.is_urgent { LAG_MAX } else { URGENT_LAG };
        self.is_urgent
    }

    /// Calls `execute` at a high priority, for a server that is behind. On busy cores its executor would otherwise get no more
    /// time than those of its peers, which set the chain's pace, and so it would never gain on them.
    pub fn hurry<T: Send>(execute: impl FnOnce() -> T + Send) -> T {
        if MAY_HURRY.get().is_some() { URGENT.install(execute) } else { execute() }
    }

    /// Calls `execute`, at a low priority if `block` is large and execution is keeping up.
    pub fn run<T: Send>(&mut self, block: &Block, is_next_waiting: bool, execute: impl FnOnce() -> T + Send) -> T {
        let bytes: usize = block.transactions().iter().map(weight_in_bytes).sum();
        if bytes < LARGE_BLOCK_BYTES {
            return execute();
        }
        let background = (!is_next_waiting && !self.was_slow).then(|| self.background_for(bytes));
        let began = Instant::now();
        let done = match background {
            Some(background) => background.install(execute),
            None => execute(),
        };
        let threads = background.map_or_else(rayon::current_num_threads, ThreadPool::current_num_threads);
        self.note_time(bytes, threads, began.elapsed());
        done
    }

    fn background_for(&self, bytes: usize) -> &'static ThreadPool {
        match bytes {
            ..=NARROW_BLOCK_BYTES_MAX if self.is_one_thread_enough(bytes) => &SINGLE_BACKGROUND,
            ..=NARROW_BLOCK_BYTES_MAX => &NARROW_BACKGROUND,
            _ => &WIDE_BACKGROUND,
        }
    }

    fn is_one_thread_enough(&self, bytes: usize) -> bool {
        self.time_per_byte.is_some_and(|time| time * bytes as u32 <= ONE_THREAD_TIME_MAX)
    }

    fn note_time(&mut self, bytes: usize, threads: usize, took: Duration) {
        self.was_slow = took > SLOW_BLOCK;
        // The statements run on one thread anyway.
        let on_one_thread = if threads == 1 { took } else { took * 3 / 2 };
        self.time_per_byte = Some(on_one_thread / bytes as u32);
    }
}

/// A step of a job is short, but does the work of a large block.
fn weight_in_bytes(transaction: &SignedTransaction) -> usize {
    let is_step = transaction.bytes().len() <= STEP_BYTES_MAX
        && transaction.transaction().statements == [Statement::Govern(Governance::AdvanceJob)];
    encoded_len(transaction) + if is_step { NARROW_BLOCK_BYTES_MAX } else { 0 }
}

#[test]
fn one_thread_is_enough_only_if_the_last_block_shows_that_it_will_be_quick() {
    const BYTES: usize = 250_000;
    let mut priority = Priority::default();
    assert!(!priority.is_one_thread_enough(BYTES));
    for (threads, took_ms, is_enough) in [(2, 60, true), (1, 130, false), (2, 100, false), (1, 100, true)] {
        priority.note_time(BYTES, threads, Duration::from_millis(took_ms));
        assert_eq!(priority.is_one_thread_enough(BYTES), is_enough, "{threads} threads took {took_ms} ms");
    }
    assert!(!priority.is_one_thread_enough(2 * BYTES));
}

#[test]
fn a_server_hurries_only_once_it_is_far_behind_and_then_until_it_is_level() {
    let mut priority = Priority::default();
    let hurries = [3, 30, 3, 0, 3].map(|seconds| priority.should_hurry(Duration::from_secs(seconds)));
    assert_eq!(hurries, [false, true, true, false, false]);
}

#[test]
fn a_step_of_a_job_makes_its_block_a_wide_one() {
    use troth_model::{Hash, SecretKey, Transaction};
    let write = crate::fixtures::transaction(u64::MAX >> 1);
    let step = Transaction { statements: vec![Statement::Govern(Governance::AdvanceJob)], ..write.transaction() };
    let step = step.sign(Hash::default(), &SecretKey::from_seed([7; 32]));
    assert!(weight_in_bytes(&step) > NARROW_BLOCK_BYTES_MAX, "a step has {} bytes", step.bytes().len());
    assert_eq!(weight_in_bytes(&write), encoded_len(&write));
}
