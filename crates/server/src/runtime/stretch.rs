//! A clock that can run slow. The engine takes its timeouts only at its start, so this is how they are lengthened.

use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

#[derive(Clone)]
pub struct Stretch(Arc<Mutex<Setting>>);

struct Setting {
    percent: u32,
    /// What the monotonic clock and this one showed when `percent` was set.
    real: SystemTime,
    shown: SystemTime,
}

impl Stretch {
    /// At this setting the clock keeps pace with the monotonic one.
    pub const NONE: u32 = 100;

    pub fn percent(&self) -> u32 {
        self.0.lock().percent
    }

    /// From now on each timeout takes `percent` of its length. The time that is shown does not jump.
    pub fn set(&self, percent: u32, real: impl FnOnce() -> SystemTime) {
        let mut setting = self.0.lock();
        let real = real();
        *setting = Setting { percent, real, shown: setting.shown_at(real) };
    }

    /// `real` is read under the lock, so that a change of the setting never takes the time back.
    pub fn shown(&self, real: impl FnOnce() -> SystemTime) -> SystemTime {
        let setting = self.0.lock();
        setting.shown_at(real())
    }

    /// How long it takes this clock to advance by `duration`.
    pub fn lengthen(&self, duration: Duration) -> Duration {
        duration.saturating_mul(self.percent()) / Self::NONE
    }
}

impl Default for Stretch {
    fn default() -> Self {
        Self(Arc::new(Setting { percent: Self::NONE, real: UNIX_EPOCH, shown: UNIX_EPOCH }.into()))
    }
}

impl Setting {
    fn shown_at(&self, real: SystemTime) -> SystemTime {
        self.shown + real.duration_since(self.real).unwrap_or_default() * Stretch::NONE / self.percent
    }
}
