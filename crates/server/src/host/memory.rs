//! The one place that divides a server's memory, so that all its limits together stay within what it may use.
//! `docs/storage.md` has the same division as a table.

use std::thread;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use troth_database::MemoryBudget;

use crate::{CacheBytes, Error, Limits};

/// A flood of scans and connections killed a server that had 384 MB, once its tries had filled their share.
const MEMORY_BYTES_MIN: u64 = 512_000_000;
/// A control group rounds its limit down to whole pages.
const ROUNDING_BYTES: u64 = 64 << 10;
/// The program, the engine's buffers, and the blocks that are being executed.
const FIXED_BYTES: u64 = 64_000_000;
/// The threads of one core hold the segments that their queries have opened, and heaps of their own.
const CORE_BYTES: u64 = 40_000_000;
/// A server with less memory than this for each core uses fewer cores.
const MEMORY_BYTES_PER_CORE_MIN: u64 = 160_000_000;
const MEMORY_BYTES_PER_COLD_THREAD: u64 = 64_000_000;
/// One part in so many is left for memory that the allocator has yet to give back, and for dirty pages.
const SLACK_PARTS: u64 = 6;
/// With less, a server gives up some speed to stay small.
const AMPLE_BYTES: u64 = 2 << 30;

/// The limits of one of so many servers on this machine.
pub fn fit_to_memory(limits: Limits, servers: usize) -> Result<Limits, Error> {
    let memory_bytes = match Allowed::find() {
        Some(allowed) => allowed.for_one_of(servers)?,
        None => limits.memory_bytes,
    };
    // Partly used huge pages waste about 200 MB. A system that refuses only wastes that.
    #[cfg(target_os = "linux")]
    if memory_bytes < AMPLE_BYTES {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    Ok(divide(limits, memory_bytes, cores(memory_bytes, servers)))
}

/// How many cores one of so many servers should use. An idle thread spins for a while before it sleeps, so servers that
/// share a machine must not each take all its cores.
pub fn cores(memory_bytes: u64, servers: usize) -> usize {
    let share = thread::available_parallelism().map_or(1, usize::from).div_ceil(servers);
    share.min(cores_max(memory_bytes)).max(2)
}

/// How many threads may wait for the disk on behalf of queries. Each keeps a heap of about 5 MB, out of the cores' share.
pub fn cold_threads_max(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_COLD_THREAD).max(1) as usize
}

fn cores_max(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_CORE_MIN) as usize
}

/// Lowers each limit to its share of `memory_bytes`. The tries keep to their third by themselves.
fn divide(limits: Limits, memory_bytes: u64, cores: usize) -> Limits {
    let tries_bytes = MemoryBudget { cache_bytes: 0, server_bytes: memory_bytes }.index_bytes();
    let rest = memory_bytes - tries_bytes - memory_bytes / SLACK_PARTS - FIXED_BYTES - cores as u64 * CORE_BYTES;
    let percent = |share: u64| (rest / 100 * share) as usize;
    let cache_bytes = match limits.cache_bytes {
        CacheBytes::Auto => u64::MAX,
        CacheBytes::Exactly(bytes) => bytes,
    };
    Limits {
        memory_bytes,
        cache_bytes: CacheBytes::Exactly(cache_bytes.min(percent(26) as u64)),
        // Execution waits for the disk only at twice this limit.
        unsaved_bytes: limits.unsaved_bytes.min(percent(20) / 2),
        connection_bytes: limits.connection_bytes.min(percent(30)),
        large_message_bytes: limits.large_message_bytes.min(percent(12)),
        // The mempool counts a transaction's own bytes, and its indexes take about as much again.
        pending_bytes: limits.pending_bytes.min(percent(8) / 2),
        feed_bytes: limits.feed_bytes.min(percent(3)),
        shared_proof_bytes: limits.shared_proof_bytes.min(percent(1)),
        ..limits
    }
}

/// What the system lets this process use.
struct Allowed {
    machine_bytes: u64,
    /// The limit of its control group.
    group_bytes: u64,
    /// Whether its parent has the same limit, as when a whole local cluster runs in one container.
    is_group_shared: bool,
}

impl Allowed {
    fn find() -> Option<Self> {
        let mut system = System::new().ok()?;
        system.refresh_memory();
        let mut limit_and_parent = |pid| {
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, ProcessRefreshKind::nothing());
            let process = system.process(pid)?;
            Some((process.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory), process.parent()))
        };
        let (group_bytes, parent) = limit_and_parent(Pid::from_u32(std::process::id()))?;
        let is_group_shared = parent.and_then(limit_and_parent).is_some_and(|(bytes, _)| bytes == group_bytes);
        Some(Self { machine_bytes: system.total_memory(), group_bytes, is_group_shared })
    }

    fn for_one_of(&self, servers: usize) -> Result<u64, Error> {
        let available_bytes = self.machine_bytes.min(self.group_bytes);
        if available_bytes < MEMORY_BYTES_MIN - ROUNDING_BYTES {
            return Err(Error::TooLittleMemory { needed_bytes: MEMORY_BYTES_MIN, available_bytes });
        }
        let group_share = if self.is_group_shared { self.group_bytes / servers as u64 } else { self.group_bytes };
        // The servers of a local cluster are seldom all at their limits, so a small machine may run many.
        Ok(group_share.min(self.machine_bytes / servers as u64).max(MEMORY_BYTES_MIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GREEDY: &str = "cache_bytes = 900000000000\nunsaved_bytes = 900000000000\nconnection_bytes = 900000000000\n\
        large_message_bytes = 900000000000\npending_bytes = 900000000000\nfeed_bytes = 900000000000\n\
        shared_proof_bytes = 900000000000";

    #[test]
    fn the_limits_add_up_within_any_memory_whatever_the_settings_say() {
        for memory in [MEMORY_BYTES_MIN, 640_000_000, 1_620_000_000, 2 << 30, 6_500_000_000, 512 << 30] {
            let cores = cores_max(memory);
            let limits = divide(toml::from_str(GREEDY).unwrap(), memory, cores);
            let held = 2 * limits.unsaved_bytes
                + limits.connection_bytes
                + limits.large_message_bytes
                + 2 * limits.pending_bytes
                + limits.feed_bytes
                + limits.shared_proof_bytes;
            let all = held as u64 + limits.cache_size() + limits.memory_budget().index_bytes() + FIXED_BYTES;
            assert!(all + cores as u64 * CORE_BYTES <= memory - memory / SLACK_PARTS, "{all} of {memory}");
            assert!(limits.pending_bytes >= limits.block_bytes);
        }
    }

    #[test]
    fn a_limit_is_never_raised() {
        let small =
            Limits { unsaved_bytes: 1, feed_bytes: 0, cache_bytes: CacheBytes::Exactly(5), ..Limits::default() };
        assert_eq!(divide(small, 64 << 30, 4), Limits { memory_bytes: 64 << 30, ..small });
    }

    #[test]
    fn local_servers_divide_only_the_memory_that_they_share() {
        let megabytes = |machine: u64, group: u64, is_group_shared| {
            let allowed =
                Allowed { machine_bytes: machine * 1_000_000, group_bytes: group * 1_000_000, is_group_shared };
            allowed.for_one_of(4).map(|bytes| bytes / 1_000_000).map_err(|error| error.to_string())
        };
        assert_eq!(megabytes(64_000, 2000, false), Ok(2000));
        assert_eq!(megabytes(64_000, 2400, true), Ok(600));
        assert_eq!(megabytes(4000, 2000, false), Ok(1000));
        assert_eq!(megabytes(64_000, 600, true), Ok(512));
        let message = "a server needs at least 512 MB of memory, and this one has 100 MB; raise its limit";
        assert_eq!(megabytes(64_000, 100, false), Err(message.into()));
    }
}
