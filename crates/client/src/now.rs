//! A reading of the device's clocks, which the core takes as an argument.

use std::time::Duration;
use troth_model::Timestamp;

/// What the phone's own clocks say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// It need not be right, but it should go on while the phone sleeps.
    pub wall: Timestamp,
    /// Counts from any moment, and never runs backwards. It times every wait.
    pub steady: Duration,
}

impl Now {
    /// By whichever clock has gone further.
    pub(crate) fn since(self, earlier: Self) -> Duration {
        self.steady.saturating_sub(earlier.steady).max(self.wall.since(earlier.wall))
    }
}
