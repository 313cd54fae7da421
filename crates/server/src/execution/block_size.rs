//! How large a block to propose.
//!
//! The engine's timeouts are fixed, so blocks too large to execute within them would halt the chain for good: every
//! leader would face the same backlog and fail the same way. Two signals make blocks smaller. This server's own slow
//! executions warn it early, and failed rounds tell it that others are slower than it is.

use std::time::Duration;

const BYTES_MIN: usize = 8 << 10;

pub struct BlockSize {
    bytes: usize,
    bytes_max: usize,
    slow: Duration,
    rounds_excused: u64,
}

impl BlockSize {
    pub fn new(bytes_max: usize, leader_timeout: Duration, faults_tolerated: usize) -> Self {
        // Dead leaders fail their rounds whatever the size, and a block's parent is often not final yet.
        let rounds_excused = faults_tolerated as u64 + 2;
        Self { bytes: bytes_max, bytes_max, slow: leader_timeout / 2, rounds_excused }
    }

    /// Learns from the execution of any block, whoever proposed it.
    pub fn observe(&mut self, execution: Duration) {
        let bytes = if execution > self.slow { self.bytes / 2 } else { self.bytes + self.bytes / 8 };
        self.bytes = self.bounded(bytes);
    }

    pub fn bytes(&self, rounds_since_final: u64) -> usize {
        let halvings = rounds_since_final.saturating_sub(self.rounds_excused).min(31);
        self.bounded(self.bytes >> halvings)
    }

    /// The same, as a part of the usual size. A few bytes can ask for much work, so that must shrink too.
    pub fn part(&self, rounds_since_final: u64) -> f64 {
        self.bytes(rounds_since_final) as f64 / self.bytes_max as f64
    }

    fn bounded(&self, bytes: usize) -> usize {
        bytes.max(BYTES_MIN).min(self.bytes_max)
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
        let bytes = [1, 5, 6, 7, u64::MAX].map(|rounds| size().bytes(rounds));
        assert_eq!(bytes, [FULL, FULL, FULL / 2, FULL / 4, BYTES_MIN]);
    }

    #[test]
    fn slow_executions_shrink_blocks_until_they_are_quick_again() {
        let mut size = size();
        (0..2).for_each(|_| size.observe(Duration::from_millis(400)));
        assert_eq!(size.bytes(1), FULL / 4);
        (0..12).for_each(|_| size.observe(Duration::from_millis(100)));
        assert_eq!(size.bytes(1), FULL);
    }
}
