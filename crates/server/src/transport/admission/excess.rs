//! Turns the [gate](super::gate)'s share into the figure of an [`OverloadNote`](troth_model::OverloadNote): how many of a hundred
//! new visitors should stay away, so that the rest find the gate mostly open.
//!
//! The figure takes about two seconds to reach visitors. So it rises at once and falls slowly, or the crowd would come back in waves.
//! See `journal/2027-01-10-visitors-that-cannot-be-carried.md`.

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering::Relaxed},
};

/// The share is averaged over about this time.
const MEMORY_S: f64 = 0.7;
/// A gate that is open for more of the time refuses few, and those get in elsewhere.
const SHARE_ENOUGH: f64 = 0.8;
/// Below that, the part that should come is this power of the share.
const STEEPNESS: f64 = 1.5;
/// The figure falls with this time constant.
const RELEASE_S: f64 = 2.0;
/// Some must always come, or nothing would show that there is room again.
const WELCOME_MIN: f64 = 0.05;
/// Visitors wait out a burst that is no longer than this, such as when others' servers die. A full link cannot wait.
const BURST_S: f64 = 3.0;

pub struct Excess {
    mean_share: f64,
    /// The part of the new visitors that should come.
    welcome: f64,
    /// For how long that has been under 1.
    lasted_s: f64,
    percent: Arc<AtomicU8>,
}

impl Excess {
    /// It will keep the figure in `percent`.
    pub fn new(percent: Arc<AtomicU8>) -> Self {
        Self { mean_share: 1.0, welcome: 1.0, lasted_s: 0.0, percent }
    }

    pub fn step(&mut self, share: f64, is_link_full: bool, elapsed_s: f64) {
        let towards = |from: f64, to: f64, time_s: f64| to + (from - to) * (-elapsed_s / time_s).exp();
        self.mean_share = towards(self.mean_share, share, MEMORY_S);
        let fitting = (self.mean_share / SHARE_ENOUGH).powf(STEEPNESS);
        self.welcome = fitting.min(towards(self.welcome, fitting, RELEASE_S)).clamp(WELCOME_MIN, 1.0);
        let step_s = if is_link_full { BURST_S } else { elapsed_s };
        self.lasted_s = if self.welcome < 1.0 { self.lasted_s + step_s } else { 0.0 };
        let welcome = if self.lasted_s < BURST_S { 1.0 } else { self.welcome };
        self.percent.store((100.0 * (1.0 - welcome)) as u8, Relaxed);
    }

    pub fn percent(&self) -> u8 {
        self.percent.load(Relaxed)
    }
}
