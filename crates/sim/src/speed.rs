//! How long a simulated machine takes to execute a block.
//!
//! Simulated time stands still while code runs, so without a model execution would be free, and no simulation could
//! meet a fault that comes from slow machines. `journal/2027-01-05-the-simulation-charges-for-execution.md` has the
//! measurements behind the constants.

use rand::{Rng, RngExt};
use std::time::Duration;

/// The work units of one ordinary row, in a transaction of its own.
pub const ROW_WORK: u64 = 216;

/// What even an empty block takes.
const BLOCK_TIME: Duration = Duration::from_millis(2);
/// The size of block to which [`Speed::row_time`] refers.
const REFERENCE_ROWS: f64 = 1250.0;
/// Rows share the upper nodes of the tries, so the time for each falls with the size of the block to this power.
const BATCHING_EXPONENT: f64 = -0.27;
/// The standard deviation of the logarithm of a block's time.
const NOISE: f64 = 0.25;
/// A slow spell fills the end of each period.
pub const SPELL_PERIOD: Duration = Duration::from_secs(55);
const SPELL_LENGTH: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Debug)]
pub struct Speed {
    /// For one row in a block of 1,250, outside a slow spell.
    pub row_time: Duration,
    /// How many times as long execution takes during a slow spell.
    pub spell_factor: f64,
    /// How far into its period this machine is when the simulation starts.
    pub spell_phase: Duration,
}

impl Speed {
    /// For a block that is begun when the simulation is `age` old.
    pub fn block_time(&self, work: u64, age: Duration, random: &mut impl Rng) -> Duration {
        let rows = work as f64 / ROW_WORK as f64;
        let batching = libm::pow(rows.clamp(300.0, 10_000.0) / REFERENCE_ROWS, BATCHING_EXPONENT);
        let into_period = (age + self.spell_phase).as_millis() % SPELL_PERIOD.as_millis();
        let spell = if into_period >= (SPELL_PERIOD - SPELL_LENGTH).as_millis() { self.spell_factor } else { 1.0 };
        // Twelve uniform draws make a nearly normal one, and the second term brings the mean of the noise to 1.
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        let noise = libm::exp(normal * NOISE - NOISE * NOISE / 2.0);
        BLOCK_TIME + self.row_time.mul_f64(rows * batching * spell * noise)
    }
}
