//! How large a block to propose.
//!
//! The engine's timeouts are fixed, so blocks too large to execute within them would halt the chain for good: every
//! leader would face the same backlog and fail the same way. Two signals make blocks smaller. This server times every
//! block that it executes, and failed rounds tell it that others are slower than it is.

use std::time::Duration;
use troth_database::work;

const BYTES_MIN: usize = 8 << 10;
/// Each block is reckoned with this much more work at a modest pace, so that a nearly empty one says little.
const USUAL: (u64, Duration) = (20_000, Duration::from_millis(10));

pub struct BlockSize {
    bytes_max: usize,
    /// The part of a full block that this server could execute in `time_max`.
    part: f64,
    time_max: Duration,
    rounds_excused: u64,
}

impl BlockSize {
    pub fn new(bytes_max: usize, leader_timeout: Duration, faults_tolerated: usize) -> Self {
        // Dead leaders fail their rounds whatever the size, and a block's parent is often not final yet.
        let rounds_excused = faults_tolerated as u64 + 2;
        Self { bytes_max, part: 1.0, time_max: leader_timeout * 2 / 5, rounds_excused }
    }

    /// Learns from the execution of any block, whoever proposed it.
    pub fn observe(&mut self, work: u64, took: Duration) {
        let work_that_fits = (work + USUAL.0) as f64 * self.time_max.div_duration_f64(took + USUAL.1);
        let part = self.part.midpoint((work_that_fits / work::BLOCK_MAX as f64).min(1.0));
        self.part = if took < USUAL.1 { part.max(self.part) } else { part };
    }

    /// A leader that is `late`, from executing the parent, has that much less time. A small block loses less than a round.
    pub fn bytes(&self, rounds_since_final: u64, late: Duration) -> usize {
        let halvings = rounds_since_final.saturating_sub(self.rounds_excused).min(31);
        let time_left = self.time_max.saturating_sub(late).div_duration_f64(self.time_max);
        ((self.bytes_max as f64 * self.part * time_left) as usize >> halvings).max(BYTES_MIN).min(self.bytes_max)
    }

    /// The same, as a part of the usual size. A few bytes can ask for much work, so that must shrink too.
    pub fn part(&self, bytes: usize) -> f64 {
        bytes as f64 / self.bytes_max as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: usize = 1 << 20;

    fn size() -> BlockSize {
        BlockSize::new(FULL, Duration::from_millis(750), 3)
    }

    #[test]
    fn dead_leaders_cost_nothing_but_further_failed_rounds_halve_the_block() {
        let bytes = [1, 5, 6, 7, u64::MAX].map(|rounds| size().bytes(rounds, Duration::ZERO));
        assert_eq!(bytes, [FULL, FULL, FULL / 2, FULL / 4, BYTES_MIN]);
    }

    #[test]
    fn a_late_leader_proposes_what_fits_in_the_time_that_is_left() {
        assert_eq!([0, 150, 900].map(|ms| size().bytes(1, Duration::from_millis(ms))), [FULL, FULL / 2, BYTES_MIN]);
    }

    #[test]
    fn blocks_settle_at_what_can_be_executed_in_time() {
        let mut size = size();
        let mut settle = |full_block_ms: f64| {
            for _ in 0..12 {
                let part = size.part;
                size.observe(
                    (work::BLOCK_MAX as f64 * part) as u64,
                    Duration::from_secs_f64(full_block_ms * part / 1e3),
                );
            }
            (size.part * full_block_ms).round()
        };
        assert!((280.0..330.0).contains(&settle(1500.0)));
        assert_eq!(settle(100.0), 100.0);
    }

    #[test]
    fn empty_blocks_lower_nothing_and_do_not_pass_for_quick_full_ones() {
        let mut size = size();
        size.observe(0, Duration::ZERO);
        assert_eq!(size.part, 1.0);
        (0..12).for_each(|_| size.observe(1000, Duration::from_secs(9)));
        (0..12).for_each(|_| size.observe(0, Duration::ZERO));
        assert!((0.25..0.35).contains(&size.part));
    }
}
