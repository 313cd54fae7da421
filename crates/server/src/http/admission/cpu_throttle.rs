//! Leaves the chain its share of a [`CpuQuota`].
//!
//! Once a quota is used up, the kernel stops all threads alike, whatever their priority. So while that happens and headers
//! are late, the serving threads get a falling share of the quota, and sleep for the rest of the time. To their queues this
//! looks like a slower processor: writes still go first, and new visitors are refused.

use parking_lot::Mutex;
use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::{runtime::Handle, time::sleep};
use troth_node::Service;

use super::{
    cpu_quota::CpuQuota,
    policy::{HEADER_AGE_MAX, SERVING_SHARE_MIN, THROTTLE_STEP},
    scheduler::thread_time,
};

/// A limited thread works for about this long between its sleeps, and sleeps for no longer than the second.
const SLICE: Duration = Duration::from_millis(2);
const SLEEP_MAX: Duration = Duration::from_millis(50);

struct CpuThrottle {
    cores: f64,
    /// How much of those the serving threads may use together.
    share: f64,
    /// When they will have made up for what they have used.
    rested_at: Instant,
}

/// Throttles the serving `threads` whenever that is needed, for as long as they run. Without a quota it does nothing.
pub fn start(threads: &[Handle], service: &Service) {
    let Some(quota) = CpuQuota::find() else { return };
    let throttle = Arc::new(Mutex::new(CpuThrottle { cores: quota.cores, share: 1.0, rested_at: Instant::now() }));
    for thread in threads {
        thread.spawn(keep_within_share(throttle.clone()));
    }
    let states = service.states.clone();
    threads[0].spawn(async move {
        let mut periods = quota.throttled_periods();
        loop {
            sleep(THROTTLE_STEP).await;
            let before = mem::replace(&mut periods, quota.throttled_periods());
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let is_late =
                states.newest().is_ok_and(|newest| Duration::from_millis(newest.header.time.0) + HEADER_AGE_MAX < now);
            throttle.lock().step(is_late && periods > before);
        }
    });
}

async fn keep_within_share(throttle: Arc<Mutex<CpuThrottle>>) {
    loop {
        while throttle.lock().share >= 1.0 {
            sleep(THROTTLE_STEP).await;
        }
        let began = thread_time();
        sleep(SLICE).await;
        let rest = throttle.lock().charge(thread_time().saturating_sub(began), Instant::now());
        thread::sleep(rest);
    }
}

impl CpuThrottle {
    /// The share reaches its least in under a second, and takes 14 s to become whole again.
    fn step(&mut self, is_chain_starved: bool) {
        let share = if is_chain_starved { (self.share * 0.9).min(0.5) } else { self.share * 1.01 };
        self.share = share.clamp(SERVING_SHARE_MIN, 1.0);
    }

    /// Returns how long a thread must sleep, which has just `used` so much time.
    fn charge(&mut self, used: Duration, now: Instant) -> Duration {
        let began = self.rested_at.max(now - used.max(SLEEP_MAX));
        self.rested_at = (began + used.div_f64(self.cores * self.share)).min(now + SLEEP_MAX);
        self.rested_at - now
    }
}

#[test]
fn a_busy_thread_keeps_a_quarter_of_the_quota_while_the_chain_starves_and_then_regains_all() {
    let mut now = Instant::now();
    let mut throttle = CpuThrottle { cores: 2.0, share: 1.0, rested_at: now };
    (0..10).for_each(|_| throttle.step(true));
    let began = now;
    for _ in 0..500 {
        now += SLICE + throttle.charge(SLICE, now + SLICE);
    }
    assert_eq!(now - began, 1000 * SLICE);
    (0..140).for_each(|_| throttle.step(false));
    assert!(throttle.share >= 1.0);
}
