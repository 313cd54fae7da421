//! Moves tails, and then pages of the crowns, from memory to disk when the process is short of memory.

use std::fs;
use troth_database::Database;

use crate::Limits;

/// While memory is short, each save moves one part in so many, since each tail takes a read and a write. That share of the memory stays for
/// the busiest tails.
const PARKED_PARTS: u64 = 64;

/// Call it before each save. Tails grow through every size, so the allocator wastes more on them than any share expects.
/// They are also the cheapest part to give up, so the crowns follow only when few tails are left.
pub fn make_headroom(database: &Database, limits: &Limits) {
    let is_short = limits.process_bytes.is_some_and(|most| anonymous_bytes().is_some_and(|bytes| bytes > most));
    if is_short {
        give_back_at_once();
    }
    let (usage, least_bytes) = (database.usage(), limits.memory_bytes / PARKED_PARTS);
    crate::metrics::CROWN_BYTES.set(usage.fixed_bytes as i64);
    crate::metrics::TAIL_BYTES.set(usage.resident_bytes as i64);
    let limit = |bytes: u64, shrinks| if shrinks { (bytes - bytes / PARKED_PARTS).max(least_bytes) } else { u64::MAX };
    database.limit_resident_bytes(limit(usage.resident_bytes, is_short));
    database.limit_crown_bytes(limit(usage.fixed_bytes, is_short && usage.resident_bytes <= least_bytes));
}

/// The allocator of the `troth` binary otherwise keeps freed memory for a while, which under load came to about 200 MB.
pub fn give_back_at_once() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

/// The memory of this process that the system cannot take back. Only Linux tells.
fn anonymous_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"))?;
    kibibytes.trim().parse::<u64>().ok().map(|kibibytes| kibibytes << 10)
}
