//! What an operator may change. Nothing here decides whether a block is valid, so servers need not agree on it.

use commonware_utils::NZU64;
use serde::{Deserialize, Serialize};
use std::{num::NonZeroU64, time::Duration};
use troth_database::MemoryBudget;
use troth_model::SignedTransaction;

use crate::{BadSetting, block::BODY_BYTES_MAX};

/// The last transaction may start just short of the limit, and each goes behind its length.
const BLOCK_BYTES_MAX: usize = BODY_BYTES_MAX - SignedTransaction::BYTES_MAX - size_of::<u32>();

/// How long things may take, in milliseconds. The timeouts for a leader, a round, silence and a fetch grow while rounds are slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// The time between blocks, idle or not.
    pub block_interval_ms: u32,
    /// A round is given up if its leader has proposed nothing by then.
    pub leader_timeout_ms: u32,
    /// A round is given up if its block has not been voted for by then.
    pub round_timeout_ms: u32,
    /// A leader that has been silent this long is skipped without waiting.
    pub silence_timeout_ms: u32,
    /// A peer that has not supplied a missing block or certificate by then is passed over.
    pub fetch_timeout_ms: u32,
    /// Transactions gather this long before they are checked and passed on together.
    pub gossip_interval_ms: u32,
    /// The longest that the state on disk lags behind the block log.
    pub save_interval_ms: u32,
    /// How long a query waits for this server to reach the height that the phone has seen.
    pub floor_wait_ms: u32,
    /// How long the reply to a transaction waits for its receipt, and a strictly current read for its header.
    pub receipt_wait_ms: u32,
    /// A server that is far behind fetches a snapshot once it has waited this long for blocks. Each block that comes earns
    /// back half of the time that it spans, or nine tenths while the server catches up from a snapshot.
    /// So does one that lacks only a few blocks, if none comes for this long. A validator that has just started from a
    /// snapshot waits at least 20 s.
    pub catch_up_timeout_ms: u32,
    /// A server that is far behind also fetches a snapshot if that is expected to save this much. Its log then lacks
    /// all earlier blocks, so one that is to keep its recent ones needs the greatest value here.
    pub shortcut_gain_ms: u32,
    // This ends a halt that would otherwise last as long as the clocks were fast. It is 0 because every later date is
    // wrong by as much, for good. Set it only for such a halt, when waiting for the date would take too long. See
    // journal/bugs/2027-01-05-bug-K8-fast-clocks-stop-the-chain-until-their-date.md.
    /// Added to the wall clock, and the same on all servers. Dates never go back, so this is how a chain goes on whose newest
    /// block is dated far in the future. It can never be lowered again without a halt. See `docs/halts.md`.
    pub clock_ahead_s: u32,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            block_interval_ms: 250,
            leader_timeout_ms: 750,
            round_timeout_ms: 1000,
            silence_timeout_ms: 2000,
            fetch_timeout_ms: 2000,
            gossip_interval_ms: 20,
            save_interval_ms: 3000,
            floor_wait_ms: 500,
            receipt_wait_ms: 8000,
            catch_up_timeout_ms: 30_000,
            shortcut_gain_ms: 6000,
            clock_ahead_s: 0,
        }
    }
}

/// How much may be held and done. A server lowers each limit on memory to its share: see `troth_server::fit_to_memory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The transactions in a block that this server proposes. Less makes the slowest servers lag less, and carries fewer rows.
    pub block_bytes: usize,
    /// The transactions that wait for a block.
    pub pending_bytes: usize,
    /// The transactions that are taken from one member's own key, and as much again from its staff's.
    pub member_bytes_per_s: usize,
    /// What one member may keep up in the blocks that this server proposes. A one-row insert costs about 200.
    /// Under rules 4, 32 bytes of new index nodes count as a unit if they come to more.
    pub member_work: u64,
    /// What all leaders together order in a second while a validator lags, and seven times what one member gets then. The
    /// slowest machine must be able to execute it. Give all servers the same, or those with more may lose their rounds.
    pub work_per_s: u64,
    /// What this server may use of its machine, less its reserve for the worst blocks and peers. It is found out, not set.
    #[serde(skip)]
    pub memory_bytes: u64,
    /// The part of the reserve that tails may use until a heavy block needs it.
    #[serde(skip)]
    pub lent_bytes: u64,
    /// While the process really holds more than this and the loan, saves move tails to the disk. A simulation has no limit.
    #[serde(skip)]
    pub process_bytes: Option<u64>,
    /// What one peer may queue here on each channel. Twice as much may wait to be sent to it, and for its state sync.
    #[serde(skip)]
    pub peer_queue_bytes: usize,
    /// The cache of segments, for reading.
    pub cache_bytes: CacheBytes,
    /// The proofs that are kept under the newest header, for phones that ask the same. With 0, each is made anew.
    pub shared_proof_bytes: usize,
    /// Changed segments are saved early once they reach this, and execution waits for the disk at twice this.
    pub unsaved_bytes: usize,
    /// The block log keeps at least this many blocks, as far as its shares of memory and of open files allow. They must
    /// outlast a peer's state sync. No row, receipt or header depends on them. Only a test keeps all, with `None`.
    pub blocks_kept: Option<u64>,
    /// A scrub of the store begins once an erased value has waited for this long. It reads the tables that have had erasures.
    pub scrub_after_s: u32,
    /// The latest blocks that are kept in memory for mirrors. A voter reads older ones from its log; a mirror has none.
    pub feed_bytes: usize,
    /// The log is trimmed a file at a time. Only a test changes this: a log cannot be read with another size.
    #[serde(skip)]
    pub blocks_per_file: NonZeroU64,
    /// Clients' connections, as far as the limit on open files allows. One more evicts an idle one.
    pub connections: usize,
    /// The memory of those connections. `docs/overload.md` says what each is charged.
    pub connection_bytes: usize,
    /// All the large requests and replies that are on their way. One more evicts the slowest.
    pub large_message_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            block_bytes: 2 << 20,
            pending_bytes: 32 << 20,
            member_bytes_per_s: 4 << 20,
            member_work: 600_000,
            work_per_s: 2_100_000,
            memory_bytes: 2 << 30,
            lent_bytes: 0,
            process_bytes: None,
            peer_queue_bytes: 16 << 20,
            cache_bytes: CacheBytes::Auto,
            shared_proof_bytes: 4 << 20,
            unsaved_bytes: 128 << 20,
            // About a day's.
            blocks_kept: Some(350_000),
            scrub_after_s: 12 * 3600,
            feed_bytes: 64 << 20,
            // About an hour's. Every file is kept open.
            blocks_per_file: NZU64!(1 << 14),
            connections: 65_536,
            connection_bytes: 1 << 30,
            large_message_bytes: 256 << 20,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", expecting = "give a number of bytes, or \"auto\"")]
pub enum CacheBytes {
    /// Its whole share of the memory.
    Auto,
    #[serde(untagged)]
    Exactly(u64),
}

impl Timing {
    pub fn check(&self) -> Result<(), BadSetting> {
        let zero = ("0", 0);
        let interval = ("timing.block_interval_ms", self.block_interval_ms);
        let leader = ("timing.leader_timeout_ms", self.leader_timeout_ms);
        let round = ("timing.round_timeout_ms", self.round_timeout_ms);
        let silence = ("timing.silence_timeout_ms", self.silence_timeout_ms);
        let fetch = ("timing.fetch_timeout_ms", self.fetch_timeout_ms);
        let gossip = ("timing.gossip_interval_ms", self.gossip_interval_ms);
        let rules = [(leader, interval), (round, leader), (silence, round), (fetch, zero), (gossip, zero)];
        match rules.into_iter().find(|(greater, lesser)| greater.1 <= lesser.1) {
            Some((greater, lesser)) => Err(BadSetting::TooSmall(greater.0, lesser.0)),
            None => Ok(()),
        }
    }
}

impl Limits {
    /// The size is `Auto` only in limits that were never fitted to a machine, as in a simulation.
    pub fn cache_size(&self) -> u64 {
        match self.cache_bytes {
            CacheBytes::Auto => 256 << 20,
            CacheBytes::Exactly(bytes) => bytes,
        }
    }

    /// What the database may use.
    pub fn memory_budget(&self) -> MemoryBudget {
        MemoryBudget { cache_bytes: self.cache_size(), server_bytes: self.memory_bytes, lent_bytes: self.lent_bytes }
    }

    pub fn check(&self) -> Result<(), BadSetting> {
        if self.block_bytes > BLOCK_BYTES_MAX {
            return Err(BadSetting::BlockTooLarge(BLOCK_BYTES_MAX));
        }
        let zeros = [
            ("limits.block_bytes", self.block_bytes == 0),
            ("limits.member_bytes_per_s", self.member_bytes_per_s == 0),
            ("limits.member_work", self.member_work == 0),
            ("limits.work_per_s", self.work_per_s == 0),
            ("limits.unsaved_bytes", self.unsaved_bytes == 0),
        ];
        zeros.iter().find(|(_, is_zero)| *is_zero).map_or(Ok(()), |(name, _)| Err(BadSetting::TooSmall(name, "0")))
    }
}

pub fn millis(setting_ms: u32) -> Duration {
    Duration::from_millis(setting_ms.into())
}

#[test]
fn the_cache_is_set_in_bytes_or_left_to_the_server() {
    let read = |setting: &str| toml::from_str::<Limits>(setting).map(|limits| limits.cache_bytes);
    assert_eq!(read("cache_bytes = 'auto'"), Ok(CacheBytes::Auto));
    assert_eq!(read("cache_bytes = 1048576"), Ok(CacheBytes::Exactly(1 << 20)));
    assert!(read("cache_bytes = '1 GB'").unwrap_err().to_string().contains("a number of bytes"));
}
