//! Holds the memory that the process really uses to its limit, and says so when it cannot.
//!
//! The allocator keeps freed memory for reuse, and wastes some on tails. So before each save a server on Linux measures
//! what it really uses. If that is too much, execution's threads give back what they keep, and twice any *excess* comes off the
//! share of the interiors and tails, a little at each save. Only an excess that reaches the reserve has the allocator give freed
//! memory back at once, since that slows the server down. See `journal/2027-01-10-a-shortage-that-fed-itself.md`.

use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};
use parking_lot::Mutex;
use std::{
    ffi::c_long,
    fs,
    sync::Arc,
    time::{Duration, Instant},
};
use troth_database::{Database, State};
use troth_trie::{Store, StoreError, Usage};

use super::priority::on_each_thread;
use crate::{
    Limits,
    metrics::{EXCESS_MEMORY_BYTES, INTERIOR_BYTES, LENT_BYTES, TAIL_BYTES, UNSCRUBBED_ERASURES},
};

/// While memory is short, each save evicts one part in so many. That share of the memory stays for the busiest tails.
const EVICTED_PARTS: u64 = 64;
/// What an eviction frees is scattered, and little of it goes back to the system. Waiting for that would evict every tail.
const EVICTED_BYTES_PER_EXCESS_BYTE: u64 = 2;
/// The least room between [`Limits::process_bytes`] and the reserve.
const ROOM_BYTES: u64 = 160_000_000;
const TOLERATED_EXCESS_BYTES: u64 = ROOM_BYTES / 2;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MB: u64 = 1_000_000;

/// The allocator's own delay, while a shortage overrides it.
static USUAL_PURGE_DELAY: Mutex<Option<c_long>> = Mutex::new(None);
static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// Opens a database whose loan counts as repaid only once the process really leaves the whole reserve free.
pub fn open_database(store: Arc<dyn Store>, limits: &Limits) -> Result<(Database, State), StoreError> {
    let (database, saved) = Database::open(store, limits.memory_budget())?;
    database.scrub_after(Duration::from_secs(limits.scrub_after_s.into()));
    let repaid = Limits { lent_bytes: 0, ..*limits };
    database.on_recall(move || {
        give_back_all();
        let excess_bytes = excess_bytes(&repaid);
        hurry_allocator(excess_bytes);
        let owed_bytes = excess_bytes.saturating_sub(ROOM_BYTES);
        tracing::info!(owed_mb = owed_bytes / MB, "a heavy block has recalled the memory that was lent to the tails");
        EVICTED_BYTES_PER_EXCESS_BYTE * owed_bytes
    });
    Ok((database, saved))
}

/// Call it before each save. Tails are the cheapest part to give up, so the interiors follow only when few tails are left.
pub fn make_headroom(database: &Database, limits: &Limits) {
    UNSCRUBBED_ERASURES.set(database.unscrubbed_erasures() as i64);
    let usage = database.usage();
    let limits = &Limits { lent_bytes: database.lent_bytes(), ..*limits };
    if excess_bytes(limits) > 0 {
        // Only its own thread can free a page, and a pool falls idle with its pages when blocks move to another. What those
        // threads free counts from the next save on.
        on_each_thread(|| mimalloc::collect(true));
        give_back_all();
    }
    let excess_bytes = excess_bytes(limits);
    if limits.process_bytes.is_some() {
        hurry_allocator(excess_bytes);
        report(usage, excess_bytes, limits);
    }

    let wanted_bytes = usage.memory_bytes() + EVICTED_BYTES_PER_EXCESS_BYTE * excess_bytes;
    let is_short = excess_bytes > 0 && wanted_bytes > limits.memory_budget().index_bytes();
    let least_bytes = limits.memory_bytes / EVICTED_PARTS;
    let limit = |bytes: u64, shrinks| if shrinks { (bytes - bytes / EVICTED_PARTS).max(least_bytes) } else { u64::MAX };
    database.limit_resident_bytes(limit(usage.resident_bytes, is_short));
    database.limit_interior_bytes(limit(usage.fixed_bytes, is_short && usage.resident_bytes <= least_bytes));
}

fn excess_bytes(limits: &Limits) -> u64 {
    let over = |most| anonymous_bytes()?.checked_sub(most)?.checked_sub(limits.lent_bytes);
    limits.process_bytes.and_then(over).unwrap_or(0)
}

/// The allocator of the `troth` binary otherwise keeps freed memory for a while, which under load came to about 200 MB.
pub fn give_back_at_once() {
    mimalloc::option_set(mi_option_purge_delay, 0);
}

/// The allocator otherwise gives back only whole huge pages, and evicted tails leave few of those empty.
pub fn give_back_all() {
    const MAY_SPLIT_HUGE_PAGES: c_long = 1;
    let usual = mimalloc::option_get(mi_option_allow_thp);
    mimalloc::option_set(mi_option_allow_thp, usual.min(MAY_SPLIT_HUGE_PAGES));
    mimalloc::collect(true);
    mimalloc::option_set(mi_option_allow_thp, usual);
}

fn hurry_allocator(excess_bytes: u64) {
    let mut usual = USUAL_PURGE_DELAY.lock();
    if should_hurry_allocator(excess_bytes, usual.is_some()) {
        usual.get_or_insert_with(|| mimalloc::option_get(mi_option_purge_delay));
        give_back_at_once();
    } else if let Some(delay) = usual.take() {
        mimalloc::option_set(mi_option_purge_delay, delay);
    }
}

/// Giving memory back at once takes a busy server a tenth more CPU, and saves little. A server that is short of processor time
/// has a small excess for that very reason, so the cure would keep it short.
fn should_hurry_allocator(excess_bytes: u64, is_hurried: bool) -> bool {
    excess_bytes > if is_hurried { TOLERATED_EXCESS_BYTES } else { ROOM_BYTES }
}

fn report(usage: Usage, excess_bytes: u64, limits: &Limits) {
    INTERIOR_BYTES.set(usage.fixed_bytes as i64);
    TAIL_BYTES.set(usage.resident_bytes as i64);
    LENT_BYTES.set(limits.lent_bytes as i64);
    EXCESS_MEMORY_BYTES.set(excess_bytes as i64);
    let mut warned_at = WARNED_AT.lock();
    if let Some(shortage) = shortage(usage, excess_bytes, limits)
        && warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL)
    {
        *warned_at = Some(Instant::now());
        tracing::warn!(
            "this server may be killed for lack of memory: {shortage}; raise its limit, and see docs/storage.md"
        );
    }
}

/// A save evicts all that it can, so whatever is still over the share cannot go to the disk.
fn shortage(usage: Usage, excess_bytes: u64, limits: &Limits) -> Option<String> {
    let budget = limits.memory_budget();
    if usage.is_far_over(budget) {
        let [held, share] = [usage.memory_bytes(), budget.index_bytes()].map(|bytes| bytes / MB);
        return Some(format!("{held} MB of its indexes cannot go to the disk, and their share is {share} MB"));
    }
    (excess_bytes > TOLERATED_EXCESS_BYTES).then(|| format!("it holds {} MB more than it should", excess_bytes / MB))
}

/// The memory of this process that the system cannot take back. Only Linux tells.
pub fn anonymous_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"))?;
    kibibytes.trim().parse::<u64>().ok().map(|kibibytes| kibibytes << 10)
}

#[test]
fn the_allocator_is_hurried_only_from_an_excess_that_reaches_the_reserve_until_that_is_tolerable() {
    let mut is_hurried = false;
    let hurried = [100, 170, 100, 50, 100].map(|excess| {
        is_hurried = should_hurry_allocator(excess * MB, is_hurried);
        is_hurried
    });
    assert_eq!(hurried, [false, true, true, false, false]);
}

#[test]
fn a_shortage_names_the_indexes_if_they_are_its_cause() {
    let limits = Limits { memory_bytes: 600 * MB, ..Limits::default() };
    let of =
        |interiors, excess| shortage(Usage { fixed_bytes: interiors * MB, ..Usage::default() }, excess * MB, &limits);
    assert_eq!(of(200, 50), None);
    assert_eq!(of(200, 90).unwrap(), "it holds 90 MB more than it should");
    assert_eq!(of(250, 0).unwrap(), "250 MB of its indexes cannot go to the disk, and their share is 200 MB");
}
