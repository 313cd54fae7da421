//! The core's only source of tasks, time, randomness and files.
//!
//! There are two clocks. The engine's `Clock` is monotonic here and counts from an arbitrary moment: every timer,
//! deadline and rate limiter uses it. [`now`] reads the wall clock, which may be wrong and may be stepped at any moment,
//! so it serves only for dates that other machines will see.

mod context;
mod dilation;
mod disk;
mod housekeeper;
mod log_failure;
mod logged;
mod wal;

pub use context::{Context, Engine, Machine, PeerSockets};
pub(crate) use dilation::Dilation;
pub use log_failure::{LogFailure, panic_message};
#[doc(hidden)]
pub use wal::fuzzing as wal_fuzzing;
pub(crate) use wal::{Partitions, Wal};

use commonware_runtime::{Clock, Metrics, Spawner, Storage, deterministic};
use rand::CryptoRng;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use troth_model::Timestamp;

/// A [`Context`], or in a unit test the engine's deterministic runtime.
pub trait Runtime: Spawner + WallClock + Processor + Storage + Metrics + CryptoRng {}

impl<T: Spawner + WallClock + Processor + Storage + Metrics + CryptoRng> Runtime for T {}

/// A monotonic clock that has a wall clock beside it.
pub trait WallClock: Clock {
    fn wall_time(&self) -> SystemTime;

    /// See [`Machine::lasting_belief`].
    fn lasting_belief(&self) -> Option<&parking_lot::Mutex<crate::Belief>> {
        None
    }
}

/// Simulated time is never stepped, so it serves as both clocks.
impl WallClock for deterministic::Context {
    fn wall_time(&self) -> SystemTime {
        self.current()
    }
}

/// What computing costs on this machine.
pub trait Processor: Clock {
    /// See [`Machine::execution_delay`].
    fn execution_delay(&self, work: u64) -> Duration;
}

impl Processor for deterministic::Context {
    fn execution_delay(&self, _: u64) -> Duration {
        Duration::ZERO
    }
}

/// The date by the wall clock. Never subtract two of these to measure a duration: use `elapsed`.
pub fn now(clock: &impl WallClock) -> Timestamp {
    Timestamp(0).after(clock.wall_time().duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// The time since `clock.current()` returned `earlier`, or zero if that moment is still to come.
pub fn elapsed(clock: &impl Clock, earlier: SystemTime) -> Duration {
    clock.current().duration_since(earlier).unwrap_or_default()
}
