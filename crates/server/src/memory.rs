//! The one place that divides a server's memory, so that all its limits together stay within what it may use.
//! What the worst blocks and the validators can make it hold is reserved first, and the rest is divided into shares.
//! `docs/storage.md` shows the result for two sizes of server.
//!
//! Some needs are the same however small a server is, since it must execute every valid block, and each queue must have
//! room for one block. The reserve is their sum. All these figures are computed.
//!
//! | For | MB | Why |
//! |---|--:|---|
//! | The worst legal block | 210 | Two transactions are decoded, at up to 37 MB each. Up to 8 MiB of new rows wait for the tries, and one transaction can find and make 57 MB more. New interior nodes take up to 70 MB, of which rules 4 allow 38 before the last transaction and 32 in it |
//! | The two blocks before it | 140 | The nodes that they replaced stay until their states are certified and saved |
//! | Final blocks that wait for the executor | 10 | Those beyond 8 MiB are dropped, and read from the block log again |
//! | Final blocks that the log has yet to deliver | 66 | The library keeps eight, and the largest takes 8.2 MB |
//! | Requests that are passed on to peers | 34 | 32 requests and replies of up to 128 KiB, and one reply of 8 MiB and its copy |
//! | The block log's index | 12 | The least server could not spare this part of it from its other shares |
//! | Each validator | 7 | Its last two proposals, and 2.2 MB of its gossip that the mempool could not take |
//! | Each faulty validator, and at least one | 100 | Its queues at their least of 75 MB, its larger proposals, and the old block that is being read for it |
//!
//! A mirror has the same reserve, and uses the validators' part for the sockets with which it passes writes on.
//!
//! A start reads back all that the last save had in memory. If that is over its share, the server saves again within
//! the share, and opens the store once more. It refuses to start only if that is more than all the memory that it
//! divides.

mod watchdog;

pub use watchdog::Watchdog;

use std::{os::unix::process::parent_id, path::Path, process, thread};
use sysinfo::System;
use troth_database::MemoryBudget;
use troth_trie::ReadBudget;

use crate::{
    Error,
    api::{CHEAP_PAGES, COLD_THREADS},
    folder::{DATA, EXECUTED},
    host::control_group::MemoryLimit,
    membership::roster::Roster,
};
use troth_node::{CacheBytes, Limits, execution::give_back_at_once};

/// The least that can be divided. With 384 MB, a flood of scans and connections killed a server whose tries were full.
const DIVIDED_BYTES_MIN: u64 = 512_000_000;
/// The worst block while it is executed, the interior nodes that the two blocks before it replaced, and the blocks that wait,
/// for the executor or in the log.
const BLOCKS_RESERVE_BYTES: u64 = 426_000_000;
/// The part of that which light blocks do not need. Tails use it until a heavy block comes.
const LOAN_BYTES: u64 = 270_000_000;
/// The replies that a validator which lags has from its peers, and its copies of the requests.
const FORWARDING_RESERVE_BYTES: u64 = 34_000_000;
/// Each validator's last two proposals, and its gossip that the mempool could not take.
const VALIDATOR_RESERVE_BYTES: u64 = 7_000_000;
/// A faulty validator's queues at their least, its larger proposals, and the old block that is being read for it.
const FAULTY_RESERVE_BYTES: u64 = 100_000_000;
/// A control group rounds its limit down to whole pages.
const ROUNDING_BYTES: u64 = 64 << 10;
/// The program, and the engine's buffers.
const FIXED_BYTES: u64 = 64_000_000;
/// Of the share for what is unsaved, so much is left for the block that is being executed.
const BLOCK_UNSAVED_BYTES: u64 = 37_000_000;
/// A server with less memory than this for each core uses fewer cores.
const MEMORY_BYTES_PER_CORE_MIN: u64 = 200_000_000;
const MEMORY_BYTES_PER_COLD_THREAD: u64 = 128_000_000;
const WRITE_SOCKET_BYTES: u64 = 40_000;
/// The queues of all faulty validators together may take one part in so many, if each still has room for a block.
const FAULTY_PEERS_PARTS: u64 = 16;
const PEER_QUEUE_BYTES_MIN: usize = 6 << 20;
/// A peer has a queue in each direction on each of four channels for large messages, one more for the old blocks that are
/// sent to it, and two for its state sync.
const QUEUES_PER_PEER: u64 = 11;
/// The block log's index may take one part in so many. Its blocks then last for about 50 times as long as a state sync of
/// the largest state that fits.
const LOG_PARTS: u64 = 32;
/// As measured in a running server. The indexes of the log's two archives are 96 of them.
const LOGGED_BLOCK_BYTES: u64 = 240;
/// So much of that is in the reserve, since the least server could not spare it from its other shares.
const LOG_RESERVE_BYTES: u64 = 12_000_000;
/// One part in so many is left for memory that the allocator has yet to give back, and for dirty pages.
const SLACK_PARTS: u64 = 6;
/// A server that really has less than this left beside its reserve, or less than its slack, moves tails to the disk.
const HEADROOM_BYTES_MIN: u64 = 160_000_000;
/// With less, a server gives up some speed to stay small.
const AMPLE_BYTES: u64 = 2_000_000_000;
/// With less, its slack cannot hold the memory that the allocator keeps for reuse.
const SCARCE_BYTES: u64 = 1_200_000_000;

/// The limits of the server in `dir`. One that has run before is not kept from starting because the committee has grown.
pub(crate) fn fit_folder(dir: &Path, limits: Limits, servers: usize, roster: &Roster) -> Result<Limits, Error> {
    let validators = roster.trust().committee().0.len();
    let has_run = [DATA, EXECUTED].iter().any(|name| dir.join(name).exists());
    let allowed = Allowed::find().filter(|_| has_run && roster.trust().epoch() > 0);
    let covered = allowed.map_or(validators, |allowed| allowed.validators_covered(validators));
    if covered < validators {
        tracing::warn!(
            "a server among {validators} validators needs at least {} MB of memory, and this one has only enough for \
             {covered}. Faulty validators could make it run out, so raise its limit",
            least_memory_bytes(validators) / 1_000_000
        );
    }
    fit_to_memory(limits, servers, covered)
}

/// The limits of one of so many `servers` on this machine, in a network that has so many `validators`.
pub fn fit_to_memory(limits: Limits, servers: usize, validators: usize) -> Result<Limits, Error> {
    let reserve_bytes = reserve_bytes(validators);
    let all_bytes = match Allowed::find() {
        Some(allowed) => allowed.for_one_of(servers, least_memory_bytes(validators))?,
        None => limits.memory_bytes + reserve_bytes,
    };
    let memory_bytes = all_bytes - reserve_bytes;
    // Partly used huge pages waste about 200 MB. A system that refuses only wastes that.
    #[cfg(target_os = "linux")]
    if memory_bytes < AMPLE_BYTES {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    if memory_bytes < SCARCE_BYTES {
        give_back_at_once();
    }
    let lent_bytes = lent_bytes(memory_bytes);
    let process_bytes = Some(all_bytes - (reserve_bytes + HEADROOM_BYTES_MIN).max(all_bytes / SLACK_PARTS));
    Ok(Limits { process_bytes, lent_bytes, ..divide(limits, memory_bytes, cores(memory_bytes, servers), validators) })
}

/// The least memory with which a server starts among so many `validators`.
pub fn least_memory_bytes(validators: usize) -> u64 {
    DIVIDED_BYTES_MIN + reserve_bytes(validators)
}

/// These do not shrink with the server: every legal block must be executed, and each queue must have room for one.
fn reserve_bytes(validators: usize) -> u64 {
    BLOCKS_RESERVE_BYTES + FORWARDING_RESERVE_BYTES + LOG_RESERVE_BYTES + validators_reserve_bytes(validators)
}

fn validators_reserve_bytes(validators: usize) -> u64 {
    validators as u64 * VALIDATOR_RESERVE_BYTES + faulty(validators) * FAULTY_RESERVE_BYTES
}

/// The reserve is nearly always idle, and tails that stay in it save most of the disk's writes. A small server's share for
/// what is unsaved has no room for the nodes of ordinary blocks.
fn lent_bytes(memory_bytes: u64) -> u64 {
    if memory_bytes < SCARCE_BYTES { 0 } else { LOAN_BYTES }
}

/// Even in a network that tolerates none, one peer may be slow.
fn faulty(validators: usize) -> u64 {
    (validators.saturating_sub(1) / 3).max(1) as u64
}

/// How many cores one of so many servers should use. An idle thread spins for a while before it sleeps, so servers that
/// share a machine must not each take all its cores.
pub fn cores(memory_bytes: u64, servers: usize) -> usize {
    let share = thread::available_parallelism().map_or(1, usize::from).div_ceil(servers);
    share.min(cores_max(memory_bytes)).max(2)
}

/// A quarter of the cores is left to the chain, whatever clients do, but no more than the two on which a usual block runs.
pub fn serving_threads(cores: usize) -> usize {
    cores - (cores / 4).min(2)
}

/// How many threads may wait for the disk on behalf of queries.
pub fn cold_threads_max(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_COLD_THREAD).clamp(1, COLD_THREADS as u64) as usize
}

/// How many sockets a mirror may use to pass writes on. Their buffers take what a validator reserves for its peers.
pub fn write_sockets_max(validators: usize) -> usize {
    (validators_reserve_bytes(validators) / WRITE_SOCKET_BYTES) as usize
}

fn cores_max(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_CORE_MIN.max(8 * budget(memory_bytes).proof_bytes())) as usize
}

fn budget(memory_bytes: u64) -> MemoryBudget {
    MemoryBudget { cache_bytes: 0, server_bytes: memory_bytes, lent_bytes: 0 }
}

/// What all proofs may hold at once. Each serving thread tries queries within a read budget, as do those that wait for the disk,
/// and has a thread for costly queries and one for state sync beside it.
fn proofs_bytes(memory_bytes: u64, cores: usize) -> u64 {
    let cheap_bytes = ReadBudget { pages: CHEAP_PAGES, may_wait: false }.bytes() as u64;
    serving_threads(cores) as u64 * (cheap_bytes + 2 * budget(memory_bytes).proof_bytes())
        + cold_threads_max(memory_bytes) as u64 * cheap_bytes
}

/// How many blocks the log may keep, and what its index then takes. It is trimmed a file at a time.
fn log_share(limits: &Limits, memory_bytes: u64) -> (u64, u64) {
    let spare = limits.blocks_per_file.get();
    let kept = limits.blocks_kept.unwrap_or(u64::MAX).min(memory_bytes / LOG_PARTS / LOGGED_BLOCK_BYTES - spare);
    (kept, (kept + spare) * LOGGED_BLOCK_BYTES)
}

/// Lowers each limit to its share of `memory_bytes`. The tries and the proofs keep to their shares by themselves.
fn divide(limits: Limits, memory_bytes: u64, cores: usize, validators: usize) -> Limits {
    let budget = budget(memory_bytes);
    let tries_bytes = budget.index_bytes() + budget.unsaved_bytes();
    let queues = faulty(validators) * QUEUES_PER_PEER;
    let queue_share = (memory_bytes / FAULTY_PEERS_PARTS / queues) as usize;
    let peer_queue_bytes = limits.peer_queue_bytes.min(queue_share.max(PEER_QUEUE_BYTES_MIN));
    let unreserved_queues_bytes = queues * peer_queue_bytes.saturating_sub(PEER_QUEUE_BYTES_MIN) as u64;
    let rest = memory_bytes
        - tries_bytes
        - memory_bytes / SLACK_PARTS
        - FIXED_BYTES
        - proofs_bytes(memory_bytes, cores)
        - unreserved_queues_bytes;
    let (blocks_kept, log_bytes) = log_share(&limits, memory_bytes);
    let rest = rest - log_bytes.saturating_sub(LOG_RESERVE_BYTES);
    let percent = |share: u64| (rest / 100 * share) as usize;
    let cache_bytes = match limits.cache_bytes {
        CacheBytes::Auto => u64::MAX,
        CacheBytes::Exactly(bytes) => bytes,
    };
    let connection_bytes = limits.connection_bytes.min(percent(50));
    // A large server's connections do not need their whole share, and the cache gets a little of what they leave.
    let cache_share = percent(28) + percent(4).min(percent(50) - connection_bytes);
    Limits {
        memory_bytes,
        peer_queue_bytes,
        cache_bytes: CacheBytes::Exactly(cache_bytes.min(cache_share as u64)),
        // Execution waits for the disk only at twice this limit.
        unsaved_bytes: limits.unsaved_bytes.min((budget.unsaved_bytes() - BLOCK_UNSAVED_BYTES) as usize / 2),
        connection_bytes,
        large_message_bytes: limits.large_message_bytes.min(percent(10)),
        // The mempool counts a transaction's own bytes, and its indexes take about as much again.
        pending_bytes: limits.pending_bytes.min(percent(8) / 2),
        blocks_kept: Some(blocks_kept),
        feed_bytes: limits.feed_bytes.min(percent(3)),
        shared_proof_bytes: limits.shared_proof_bytes.min(percent(1)),
        ..limits
    }
}

/// What the system lets this process use.
#[derive(Default)]
struct Allowed {
    machine_bytes: u64,
    /// What the machine can still give to any program, with its swap.
    machine_free_bytes: u64,
    /// The limit of its control group.
    group_bytes: u64,
    /// What all programs in that group hold, apart from the cache of files.
    group_held_bytes: u64,
    /// Whether its parent has the same limit, as when a whole local cluster runs in one container.
    is_group_shared: bool,
}

impl Allowed {
    fn find() -> Option<Self> {
        let mut system = System::new().ok()?;
        system.refresh_memory();
        let limit = |pid| MemoryLimit::of(pid).unwrap_or(MemoryLimit { bytes: u64::MAX, held_bytes: 0 });
        let MemoryLimit { bytes: group_bytes, held_bytes: group_held_bytes } = limit(process::id());
        let is_group_shared = parent_id() != 0 && limit(parent_id()).bytes == group_bytes;
        let (machine_bytes, machine_free_bytes) =
            (system.total_memory(), system.available_memory() + system.free_swap());
        Some(Self { machine_bytes, machine_free_bytes, group_bytes, group_held_bytes, is_group_shared })
    }

    /// The most of these `validators` whose reserve fits, or all if not even one's does.
    fn validators_covered(&self, validators: usize) -> usize {
        let fits = |&covered: &usize| self.for_one_of(1, least_memory_bytes(covered)).is_ok();
        (1..=validators).rev().find(fits).unwrap_or(validators)
    }

    fn for_one_of(&self, servers: usize, least_bytes: u64) -> Result<u64, Error> {
        let available_bytes = self.machine_bytes.min(self.group_bytes);
        if available_bytes < least_bytes - ROUNDING_BYTES {
            return Err(Error::TooLittleMemory { needed_bytes: least_bytes, available_bytes });
        }
        let group_share = if self.is_group_shared { self.group_bytes / servers as u64 } else { self.group_bytes };
        // The servers of a local cluster are seldom all at their limits, so a small machine may run many.
        Ok(group_share.min(self.machine_bytes / servers as u64).max(least_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GREEDY: &str = "cache_bytes = 900000000000\nunsaved_bytes = 900000000000\nconnection_bytes = 900000000000\n\
        large_message_bytes = 900000000000\npending_bytes = 900000000000\nfeed_bytes = 900000000000\n\
        shared_proof_bytes = 900000000000\nblocks_kept = 900000000000";

    /// All that the division counts, on as many cores as the server would use.
    fn divided_bytes(memory: u64, validators: usize) -> u64 {
        let cores = cores_max(memory);
        let limits = divide(toml::from_str(GREEDY).unwrap(), memory, cores, validators);
        assert!(limits.pending_bytes >= limits.block_bytes, "{memory}");
        assert!(limits.pending_bytes >= 4 * troth_model::SignedTransaction::BYTES_MAX, "{memory}");
        assert!(2 * limits.unsaved_bytes as u64 + BLOCK_UNSAVED_BYTES <= budget(memory).unsaved_bytes());
        let held = limits.connection_bytes
            + limits.large_message_bytes
            + 2 * limits.pending_bytes
            + limits.feed_bytes
            + limits.shared_proof_bytes;
        let tries = limits.cache_size() + budget(memory).index_bytes() + budget(memory).unsaved_bytes();
        let log = (limits.blocks_kept.unwrap() + limits.blocks_per_file.get()) * 240 - LOG_RESERVE_BYTES;
        held as u64 + tries + log + FIXED_BYTES + proofs_bytes(memory, cores)
    }

    #[test]
    fn the_limits_add_up_within_any_memory_whatever_the_settings_say() {
        let small = (DIVIDED_BYTES_MIN..8 << 30).step_by(4_000_000);
        for memory in small.chain([2 << 30, 6_500_000_000, 64 << 30, 512 << 30]) {
            let all = divided_bytes(memory, 12);
            assert!(all <= memory - memory / SLACK_PARTS, "{all} of {memory}");
        }
    }

    /// Every share is full, and the slack is left to the allocator. The module's essay explains each term.
    fn worst_case_bytes(memory: u64, validators: usize) -> u64 {
        const WORST_BLOCK_BYTES: u64 = 210_000_000;
        const REPLACED_NODES_BYTES: u64 = 70_000_000;
        let (divided, block_bytes) = (memory - reserve_bytes(validators), troth_node::block::BODY_BYTES_MAX as u64);
        // The largest block that the log can keep has as many transactions as its work allows, and each costs at least 96.
        let kept_bytes = 2
            * troth_node::consensus::UNACKNOWLEDGED_BLOCKS_MAX.get() as u64
            * (block_bytes + 192 * (troth_model::Rules::NEWEST.block_least_work_max / 96));
        let blocks_bytes = kept_bytes
            + FORWARDING_RESERVE_BYTES
            + LOG_RESERVE_BYTES
            + WORST_BLOCK_BYTES
            + 2 * REPLACED_NODES_BYTES
            + troth_node::ordering::QUEUED_BYTES_MAX as u64;
        let limits = divide(Limits::default(), divided, 2, validators);
        let (queue_bytes, proposals_bytes) = (limits.peer_queue_bytes as u64, 2 * limits.block_bytes as u64);
        // A state sync has at least 16 MiB, and the channels for small messages take about 2.
        let queues_bytes = (QUEUES_PER_PEER - 2) * queue_bytes + (2 * queue_bytes).max(16 << 20) + (2 << 20);
        // Two proposals and the parts of a third, and an old block as it is read, decoded and encoded.
        let faulty_bytes = queues_bytes + 6 * block_bytes;
        let (all, faulty) = (validators as u64, (validators as u64 - 1) / 3);
        let peers_bytes = (all - faulty) * proposals_bytes + faulty * faulty_bytes;
        let peers_bytes = peers_bytes + all * troth_node::mempool::overflow::PEER_BYTES_MAX as u64;
        divided_bytes(divided, validators) + divided / SLACK_PARTS + blocks_bytes + peers_bytes
    }

    fn assert_the_worst_case_fits(memory: u64, validators: usize) {
        let all = worst_case_bytes(memory, validators);
        assert!(all <= memory, "the worst case takes more memory than there is: {all} of {memory}");
    }

    /// The library keeps twice as many new final blocks as it may deliver unacknowledged.
    #[test]
    fn the_worst_case_fits_in_the_least_server_while_it_lags() {
        let kept_bytes =
            (2 * troth_node::consensus::UNACKNOWLEDGED_BLOCKS_MAX.get() * Limits::default().block_bytes) as u64;
        let (all, memory) = (worst_case_bytes(least_memory_bytes(12), 12) + kept_bytes, least_memory_bytes(12));
        assert!(all <= memory, "the blocks that the log has yet to deliver do not fit: {all} of {memory}");
    }

    #[test]
    fn the_worst_block_and_three_faulty_validators_fit_in_a_server_of_2700_mb_or_more() {
        for memory in [2_700_000_000, 2_925_000_000, 6_500_000_000, 512 << 30] {
            assert_the_worst_case_fits(memory, 12);
        }
    }

    #[test]
    fn the_worst_block_and_three_faulty_validators_fit_in_the_least_server() {
        assert_the_worst_case_fits(least_memory_bytes(12), 12);
    }

    #[test]
    fn the_worst_case_fits_in_any_server_that_starts_whatever_the_size_of_its_network() {
        for validators in [1, 2, 4, 7, 12, 13, 40, 100] {
            for memory in (least_memory_bytes(validators)..16 << 30).step_by(7_000_000) {
                assert_the_worst_case_fits(memory, validators);
            }
        }
    }

    /// The other figures are the worst block's, from the module's essay.
    #[test]
    fn no_more_is_lent_than_light_blocks_leave_of_the_reserve() {
        use troth_database::{LightBlock, work};
        let decoding = 37_000_000 - LightBlock::DECODED_BYTES;
        let rows = 57_000_000 - 57_000_000 * LightBlock::TRANSACTION_WORK / work::TRANSACTION_MAX;
        let nodes = 3 * 70_000_000 - LightBlock::NODE_BYTES;
        assert!((1..=decoding + rows + nodes).contains(&lent_bytes(2_925_000_000 - reserve_bytes(12))));
        assert_eq!(lent_bytes(DIVIDED_BYTES_MIN), 0);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn saves_park_tails_only_while_the_process_really_holds_too_much() {
        use troth_database::Database;
        use troth_model::{Height, TableId, Version};
        use troth_node::execution::make_headroom;
        let mut schema = troth_sql::Schema::new();
        schema.read("CREATE TABLE t (id BIGINT PRIMARY KEY, memo TEXT)").unwrap();
        let (store, scratch) = (std::sync::Arc::new(troth_trie::MemoryStore::default()), tempfile::tempdir().unwrap());
        let mut genesis = troth_database::StateBuilder::new(store.clone(), schema.finish(), scratch.path()).unwrap();
        // Each group has two segments that are only tails, and a load leaves those in memory.
        for (id, bytes) in [(0, 32_700), (1, 32_700), (2, 3000), (4, 3000)] {
            for group in 0..100_i64 {
                let row = [(8 * group + id).into(), "a".repeat(bytes).as_str().into()];
                genesis.insert_at(TableId(3), Version::new(Height(1), 0), &row).unwrap();
            }
        }
        genesis.finish().unwrap();
        let (database, _) = Database::open(store, MemoryBudget::of_cache(0)).unwrap();
        let tails_after_saves = |process_bytes| {
            for _ in 0..50 {
                make_headroom(&database, &Limits { process_bytes, memory_bytes: 0, ..Limits::default() });
                database.save().unwrap();
            }
            database.usage().resident_bytes
        };
        assert!(tails_after_saves(None) > 600_000 && tails_after_saves(Some(u64::MAX)) > 600_000);
        assert!((100_000..300_000).contains(&tails_after_saves(Some(1))));
    }

    /// A row takes at least 6 bytes of the interiors' share and 9 µs to fetch, and the chain makes four blocks a second.
    #[test]
    fn the_log_outlasts_a_state_sync_of_the_largest_state_even_if_that_is_25_times_slower_than_usual() {
        for memory in [512_000_000, 1_620_000_000, 2_925_000_000, 6_500_000_000] {
            let sync_s = budget(memory).index_bytes() / 6 * 9 / 1_000_000;
            assert!(log_share(&Limits::default(), memory).0 / 4 > 25 * sync_s, "{memory}");
        }
    }

    /// Nine servers share 100,000 queries a second. A visitor asks five, waits 100 ms for each reply of 10 KB, thinks for
    /// 2 s between them, and lingers for 3 s.
    #[test]
    fn a_server_of_2925_mb_holds_its_visitors_at_twice_the_peak_with_three_servers_dead() {
        use crate::api::{IDLE_BYTES, REQUEST_BYTES};
        let queries_per_s = 100_000 / 9;
        let connections = queries_per_s / 5 * 11_500 / 1000;
        let needed = connections * IDLE_BYTES + queries_per_s / 10 * (REQUEST_BYTES + 10_000);
        let limits = divide(Limits::default(), 2_925_000_000 - reserve_bytes(12), 4, 12);
        assert!(needed < limits.connection_bytes, "{needed} of {}", limits.connection_bytes);
    }

    #[test]
    fn a_limit_is_never_raised() {
        let small =
            Limits { unsaved_bytes: 1, feed_bytes: 0, cache_bytes: CacheBytes::Exactly(5), ..Limits::default() };
        assert_eq!(divide(small, 64 << 30, 4, 12), Limits { memory_bytes: 64 << 30, ..small });
    }

    #[test]
    fn local_servers_divide_only_the_memory_that_they_share() {
        let megabytes = |machine: u64, group: u64, is_group_shared| {
            let allowed = Allowed {
                machine_bytes: machine * 1_000_000,
                group_bytes: group * 1_000_000,
                is_group_shared,
                ..Allowed::default()
            };
            allowed
                .for_one_of(4, least_memory_bytes(4))
                .map(|bytes| bytes / 1_000_000)
                .map_err(|error| error.to_string())
        };
        assert_eq!(megabytes(64_000, 2000, false), Ok(2000));
        assert_eq!(megabytes(64_000, 4800, true), Ok(1200));
        assert_eq!(megabytes(4800, 2000, false), Ok(1200));
        assert_eq!(megabytes(64_000, 1200, true), Ok(1112));
        let laptop = Allowed {
            machine_bytes: 4_000_000_000,
            group_bytes: u64::MAX,
            is_group_shared: true,
            ..Allowed::default()
        };
        assert_eq!(laptop.for_one_of(12, least_memory_bytes(12)).ok(), Some(least_memory_bytes(12)));
        let message = "a server needs at least 1112 MB of memory, and this one has 1111 MB; raise its limit";
        assert_eq!(megabytes(64_000, 1111, false), Err(message.into()));
        assert_eq!([1, 4, 12].map(|validators| least_memory_bytes(validators) / 1_000_000), [1091, 1112, 1368]);
    }

    #[test]
    fn a_server_that_its_committee_has_outgrown_reserves_for_as_many_as_fit() {
        let covered = |megabytes: u64| {
            Allowed {
                machine_bytes: megabytes * 1_000_000,
                group_bytes: u64::MAX,
                is_group_shared: false,
                ..Allowed::default()
            }
            .validators_covered(7)
        };
        assert_eq!([1000, 1112, 1200, 1233].map(covered), [7, 4, 6, 7]);
    }
}
