//! Makes blocks rarer while nothing is written, since every header is kept for ever.
//!
//! An idle leader *lingers*: it puts its block off until a transaction comes or the idle interval has passed. Voters stop
//! their timers for as long. They need not agree with the leader, since a timeout is safe at any moment.
//! See `journal/2027-01-08-rarer-idle-blocks.md`.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use troth_model::Rules;

use crate::{
    Timing,
    block::{Block, Slot},
    settings::millis,
};

/// A voter goes by the final blocks that it has, which may be a few behind the leader's.
const VOTER_LAG_BLOCKS: u64 = 16;

pub struct Idleness {
    /// How many empty blocks make the chain idle.
    threshold: u64,
    /// How many of the newest final blocks are empty.
    empty_blocks: AtomicU64,
}

/// How much longer than usual the time between idle blocks is. By default they are 900 ms apart. With over a second, a
/// server that lacks only the newest header would count as lagging.
pub fn lingering_time(timing: &Timing) -> Duration {
    (millis(timing.block_interval_ms) * 13 / 5).min(millis(900).saturating_sub(millis(timing.block_interval_ms)))
}

impl Idleness {
    pub fn new(rules: &Rules, threshold: u64) -> Self {
        Self { threshold: if rules.slows_when_idle { threshold } else { u64::MAX }, empty_blocks: AtomicU64::new(0) }
    }

    pub fn note_final(&self, block: &Block) {
        self.empty_blocks.store(empty_blocks_up_to(block), Relaxed);
    }

    /// After a lost round the next block is overdue, and voters allow no more time than usual.
    pub fn may_linger(&self, slot: &Slot, parent: &Block) -> bool {
        slot.round.view() == slot.parent.0.next()
            && self.must_allow_lingering()
            && empty_blocks_up_to(parent) >= self.threshold
    }

    pub fn must_allow_lingering(&self) -> bool {
        self.empty_blocks.load(Relaxed) >= self.threshold.saturating_sub(VOTER_LAG_BLOCKS)
    }
}

fn empty_blocks_up_to(block: &Block) -> u64 {
    let [_, newest_filled] = block.last_filled_for_child();
    block.head().height.0.saturating_sub(newest_filled.0)
}
