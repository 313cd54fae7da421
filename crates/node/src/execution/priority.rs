//! Queries come before execution, for as long as execution keeps up.
//!
//! A large block keeps every core busy for tens of milliseconds, and the queries that arrive meanwhile are the slowest
//! 1%. Consensus does not wait for execution, so execution can wait for them. But in an overload it would then starve,
//! and an unprivileged thread cannot take back a priority that it has given up. So it has pools of threads at two priorities.
//! See `journal/2027-01-05-queries-come-before-execution.md`.

use rayon::{ThreadPool, ThreadPoolBuilder};
use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use crate::{
    block::{Block, encoded_len},
    scheduling,
};

/// Such a thread gets a tenth of a core that a query wants.
const NICENESS: i32 = 10;
/// A smaller block holds up no query for long.
const LARGE_BLOCK_BYTES: usize = 64 << 10;
/// The usual time between blocks. If all servers take longer, no block waits, because ordering slows down with them.
const SLOW_BLOCK: Duration = Duration::from_millis(250);

/// Two threads finish a block of up to this size, which is twice the peak's, well within the time between blocks. More would
/// save it about 15 ms, and take a tenth more CPU for each row. See `journal/2027-01-08-two-threads-for-a-usual-block.md`.
const NARROW_BLOCK_BYTES_MAX: usize = 512 << 10;

static NARROW_BACKGROUND: LazyLock<ThreadPool> = LazyLock::new(|| background_pool(rayon::current_num_threads().min(2)));
static WIDE_BACKGROUND: LazyLock<ThreadPool> = LazyLock::new(|| background_pool(rayon::current_num_threads()));

fn background_pool(threads: usize) -> ThreadPool {
    ThreadPoolBuilder::new()
        .num_threads(threads)
        .thread_name(|_| "background".into())
        .start_handler(|_| scheduling::give_way(NICENESS))
        .build()
        .expect("the system has a few threads to spare")
}

/// Chooses the priority of each block.
#[derive(Default)]
pub struct Priority {
    was_slow: bool,
}

impl Priority {
    /// Calls `execute`, at a low priority if `block` is large and execution is keeping up.
    pub fn run<T: Send>(&mut self, block: &Block, is_next_waiting: bool, execute: impl FnOnce() -> T + Send) -> T {
        let bytes: usize = block.transactions().iter().map(encoded_len).sum();
        if bytes < LARGE_BLOCK_BYTES {
            return execute();
        }
        let background = if bytes <= NARROW_BLOCK_BYTES_MAX { &NARROW_BACKGROUND } else { &WIDE_BACKGROUND };
        let began = Instant::now();
        let done = if is_next_waiting || self.was_slow { execute() } else { background.install(execute) };
        self.was_slow = began.elapsed() > SLOW_BLOCK;
        done
    }
}
