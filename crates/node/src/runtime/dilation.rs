//! A clock that can run slow. The engine takes its timeouts only at its start, so this is how they are lengthened.

use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

#[derive(Clone)]
pub struct Dilation(Arc<Mutex<Setting>>);

struct Setting {
    percent: u32,
    /// The greater of this and `percent` applies.
    least_percent: u32,
    /// What the monotonic clock and this one showed when either was set.
    real: SystemTime,
    shown: SystemTime,
    follower: Option<Dilation>,
}

impl Dilation {
    /// At this setting the clock keeps pace with the monotonic one.
    pub const NONE: u32 = 100;

    pub fn percent(&self) -> u32 {
        self.0.lock().applied_percent()
    }

    /// From now on each timeout takes `percent` of its length. The time that is shown does not jump.
    pub fn set(&self, percent: u32, now: &dyn Fn() -> SystemTime) {
        let mut setting = self.0.lock();
        let real = now();
        (setting.shown, setting.real, setting.percent) = (setting.shown_at(real), real, percent);
        // The follower's clock may have been read since `real` was.
        setting.follower.iter().for_each(|follower| follower.set(percent, now));
    }

    /// A second clock, which gets each [`Self::set`] of this one, and which [`Self::set_least`] can slow further.
    pub fn follower(&self) -> Self {
        self.0.lock().follower.get_or_insert_default().clone()
    }

    pub fn set_least(&self, percent: u32, now: impl FnOnce() -> SystemTime) {
        let mut setting = self.0.lock();
        if setting.least_percent != percent {
            let real = now();
            (setting.shown, setting.real, setting.least_percent) = (setting.shown_at(real), real, percent);
        }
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

impl Default for Dilation {
    fn default() -> Self {
        let (percent, least_percent) = (Self::NONE, Self::NONE);
        Self(Arc::new(Setting { percent, least_percent, real: UNIX_EPOCH, shown: UNIX_EPOCH, follower: None }.into()))
    }
}

impl Setting {
    fn applied_percent(&self) -> u32 {
        self.percent.max(self.least_percent)
    }

    fn shown_at(&self, real: SystemTime) -> SystemTime {
        self.shown + real.duration_since(self.real).unwrap_or_default() * Dilation::NONE / self.applied_percent()
    }
}
