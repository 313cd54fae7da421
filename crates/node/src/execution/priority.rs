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
use troth_model::{Governance, SignedTransaction, Statement, Timestamp};

use crate::{
    Status,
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
/// would make the next one later still. That does not hold if they wait for its signature.
const URGENT_LAG: Duration = Duration::from_secs(10);

/// A block of over this size, which is twice the peak's, always gets all threads. See `journal/2027-01-08-two-threads-for-a-usual-block.md`.
const NARROW_BLOCK_BYTES_MAX: usize = 512 << 10;
/// Each further thread costs CPU, so a block gets the fewest of one, two and all that will take no longer than this. They take
/// longer when they wait for the disk or for a core. It is a third of the time between blocks, so a server has all its threads
/// long before it lags. See `journal/2027-01-10-blocks-wait-for-memory.md`.
const BLOCK_TIME_MAX: Duration = Duration::from_millis(80);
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

/// Has each thread of the pools that have been used call `task` once it is free. It does not wait for that.
pub(super) fn on_each_thread(task: fn()) {
    let pools = [&SINGLE_BACKGROUND, &NARROW_BACKGROUND, &WIDE_BACKGROUND, &URGENT];
    pools.into_iter().filter_map(LazyLock::get).for_each(|pool| pool.spawn_broadcast(move |_| task()));
    rayon::spawn_broadcast(move |_| task());
}

/// How late a block is executed.
#[derive(Clone, Copy)]
pub struct Lag {
    /// How much older it is than the newest block that an honest validator is known to have executed.
    pub time: Duration,
    /// Whether its header has no certificate yet, so that every answer and receipt waits for the slower validators.
    pub holds_up_quorum: bool,
}

impl Lag {
    /// For a validator's block of this `date`. Certificates alone show no lag once the quorum needs this very server.
    pub(super) fn of(date: Timestamp, status: &Status) -> Self {
        let certified = status.certified_time();
        Self { time: certified.max(status.leading_time()).since(date), holds_up_quorum: certified < date }
    }
}

/// The background threads that a block gets.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Width {
    One,
    Two,
    All,
}

impl Width {
    fn pool(self) -> &'static ThreadPool {
        match self {
            Self::One => &SINGLE_BACKGROUND,
            Self::Two => &NARROW_BACKGROUND,
            Self::All => &WIDE_BACKGROUND,
        }
    }

    /// How many times as fast as one thread they are. The statements run on one thread anyway.
    fn speedup(self) -> f64 {
        match self {
            Self::One => 1.0,
            Self::Two => 1.7,
            Self::All => 2.4,
        }
    }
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

    /// Whether to hurry a block. Once begun, that lasts until the server is level.
    pub fn should_hurry(&mut self, lag: Lag) -> bool {
        self.is_urgent = lag.time > if self.is_urgent || lag.holds_up_quorum { LAG_MAX } else { URGENT_LAG };
        self.is_urgent
    }

    /// Calls `execute` at a high priority, for a server that is behind. On busy cores its executor would otherwise get no more
    /// time than those of its peers, which set the chain's pace, and so it would never gain on them.
    pub fn hurry<T: Send>(execute: impl FnOnce() -> T + Send) -> T {
        if MAY_HURRY.get().is_some() { URGENT.install(execute) } else { execute() }
    }

    /// Calls `execute`, at a low priority if `block` is large and execution is keeping up.
    pub fn run<T: Send>(&mut self, block: &Block, is_late: bool, execute: impl FnOnce() -> T + Send) -> T {
        let bytes: usize = block.transactions().iter().map(weight_in_bytes).sum();
        if bytes < LARGE_BLOCK_BYTES {
            return execute();
        }
        let background = (!is_late && !self.was_slow).then(|| self.width_for(bytes));
        let began = Instant::now();
        let done = match background {
            Some(width) => width.pool().install(execute),
            None => execute(),
        };
        self.note_time(bytes, background.unwrap_or(Width::All), began.elapsed());
        done
    }

    fn width_for(&self, bytes: usize) -> Width {
        let on_one_thread = self.time_per_byte.map(|time| time * bytes as u32);
        let is_enough = |width: Width| on_one_thread.map(|time| time.div_f64(width.speedup()) <= BLOCK_TIME_MAX);
        match bytes {
            ..=NARROW_BLOCK_BYTES_MAX if is_enough(Width::One) == Some(true) => Width::One,
            ..=NARROW_BLOCK_BYTES_MAX if is_enough(Width::Two) != Some(false) => Width::Two,
            _ => Width::All,
        }
    }

    fn note_time(&mut self, bytes: usize, width: Width, took: Duration) {
        self.was_slow = took > SLOW_BLOCK;
        self.time_per_byte = Some(took.mul_f64(width.speedup()) / bytes as u32);
    }
}

/// A step of a job is short, but does the work of a large block.
fn weight_in_bytes(transaction: &SignedTransaction) -> usize {
    let is_step = transaction.bytes().len() <= STEP_BYTES_MAX
        && transaction.transaction().statements == [Statement::Govern(Governance::AdvanceJob)];
    encoded_len(transaction) + if is_step { NARROW_BLOCK_BYTES_MAX } else { 0 }
}

#[test]
fn a_block_gets_the_fewest_threads_that_the_last_block_shows_to_be_quick() {
    use Width::{All, One, Two};
    const BYTES: usize = 250_000;
    let mut priority = Priority::default();
    assert_eq!(priority.width_for(BYTES), Two);
    for (last, took_ms, next) in
        [(Two, 40, One), (One, 90, Two), (Two, 70, Two), (Two, 90, All), (All, 60, All), (All, 50, Two), (One, 70, One)]
    {
        priority.note_time(BYTES, last, Duration::from_millis(took_ms));
        assert_eq!(priority.width_for(BYTES), next, "{last:?} took {took_ms} ms");
    }
    assert_eq!(priority.width_for(3 * BYTES / 2), Two);
}

#[test]
fn a_server_hurries_only_once_it_is_far_behind_and_then_until_it_is_level() {
    let mut priority = Priority::default();
    let lag = |seconds| Lag { time: Duration::from_secs(seconds), holds_up_quorum: false };
    let hurries = [3, 30, 3, 0, 3].map(|seconds| priority.should_hurry(lag(seconds)));
    assert_eq!(hurries, [false, true, true, false, false]);
}

#[test]
fn a_server_that_the_quorum_waits_for_hurries_at_once_but_not_on_the_word_of_a_liar() {
    let (status, mut priority, date) = (Status::default(), Priority::default(), Timestamp(60_000));
    status.note_missing_links(4, &[]);
    status.raise_certified_time(Timestamp(59_750));
    status.note_signed(1, Timestamp(63_000));
    assert!(!priority.should_hurry(Lag::of(date, &status)));
    status.note_signed(2, Timestamp(63_000));
    assert!(priority.should_hurry(Lag::of(date, &status)));
}

#[test]
fn a_task_reaches_the_threads_of_a_pool_that_has_fallen_idle() {
    thread_local!(static HAS_RUN: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    NARROW_BACKGROUND.install(|| ());
    on_each_thread(|| HAS_RUN.set(true));
    assert!(NARROW_BACKGROUND.broadcast(|_| HAS_RUN.get()).into_iter().all(|has_run| has_run));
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
