//! The core's only source of tasks, time, randomness and files.

use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use rand::CryptoRng;
use std::time::UNIX_EPOCH;
use troth_model::Timestamp;

/// Either of the engine's runtimes: the real one, or the deterministic one.
pub trait Runtime: Spawner + Clock + Storage + Metrics + CryptoRng {}

impl<T: Spawner + Clock + Storage + Metrics + CryptoRng> Runtime for T {}

pub fn now(clock: &impl Clock) -> Timestamp {
    Timestamp(0).after(clock.current().duration_since(UNIX_EPOCH).unwrap_or_default())
}
