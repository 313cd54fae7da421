//! Paces the turns of a serving thread, so that the whole process stays just within its [quota of CPU](super::cpu_quota).
//!
//! Once a quota is used up, the kernel stops all threads alike until its next period, whatever their priority. A crowd keeps
//! many threads busy, and so would stop consensus, execution and time stamps for most of each period. So once headers
//! are late, waiting requests get only what the rest of the process leaves. To their queue this looks like a slower processor,
//! and new visitors are refused. See `journal/2027-01-08-stay-within-the-quota.md`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use super::policy::{CHAIN_FIRST_TIME, QUOTA_BURST, QUOTA_SHARE_MAX, SERVING_SHARE_MIN};

/// A thread gives turns for this long between two looks at the clocks.
const SLICE: Duration = Duration::from_millis(2);
/// Reading and replying need no turn, and may take a thread's whole share. It must still give some turns.
const REST_MAX: Duration = Duration::from_millis(20);
/// A debt is at most so many bursts, which is the kernel's usual period. The kernel has punished any more itself.
const BURSTS_OWED_MAX: f64 = 4.0;

#[derive(Clone)]
pub struct CpuThrottle {
    is_chain_late: Arc<dyn Fn() -> bool + Send + Sync>,
    active_until: Instant,
    process: Bucket,
    /// What this thread may use however busy the process is.
    thread: Bucket,
    looked_at: Instant,
}

/// The processor time that has been used so far.
#[derive(Clone, Copy, Default)]
pub struct CpuTimes {
    pub process: Duration,
    pub thread: Duration,
}

/// A token bucket, in seconds of one core.
#[derive(Clone)]
struct Bucket {
    cores: f64,
    level: f64,
    used: Duration,
}

impl CpuThrottle {
    /// For one of so many serving `threads`, under a quota of so many `cores`.
    pub fn new(cores: f64, threads: usize, is_chain_late: Arc<dyn Fn() -> bool + Send + Sync>) -> Self {
        let now = Instant::now();
        let bucket = |cores| Bucket { cores, level: 0.0, used: Duration::ZERO };
        Self {
            is_chain_late,
            active_until: now,
            process: bucket(cores * QUOTA_SHARE_MAX),
            thread: bucket(cores * SERVING_SHARE_MIN / threads as f64),
            looked_at: now,
        }
    }

    /// Returns how long the thread must wait before it gives its next turn, if at all.
    pub fn rest(&mut self, now: Instant, read_clocks: impl FnOnce() -> CpuTimes) -> Option<Duration> {
        let elapsed = Some(now - self.looked_at).filter(|&elapsed| elapsed >= SLICE)?;
        self.looked_at = now;
        if (self.is_chain_late)() {
            self.active_until = now + CHAIN_FIRST_TIME;
        }
        let used = read_clocks();
        let rest = self.process.charge(used.process, elapsed).min(self.thread.charge(used.thread, elapsed));
        (now < self.active_until && !rest.is_zero()).then_some(rest.min(REST_MAX))
    }
}

impl Bucket {
    /// Takes the time `used` in all, and returns how long the bucket needs to get out of debt.
    fn charge(&mut self, used: Duration, elapsed: Duration) -> Duration {
        let spent = used.saturating_sub(std::mem::replace(&mut self.used, used));
        let burst = self.cores * QUOTA_BURST.as_secs_f64();
        let level = self.level + self.cores * elapsed.as_secs_f64() - spent.as_secs_f64();
        self.level = level.clamp(-BURSTS_OWED_MAX * burst, burst);
        Duration::try_from_secs_f64(-self.level / self.cores).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores that three threads with endless queues get of a quota of four, while the chain takes `chain_cores`.
    fn serving_cores(chain_cores: f64, is_chain_late: bool) -> f64 {
        let mut throttle = CpuThrottle::new(4.0, 3, Arc::new(move || is_chain_late));
        let began = throttle.looked_at;
        let (mut now, mut used) = (began, CpuTimes::default());
        while now - began < Duration::from_secs(20) {
            let step = throttle.rest(now, || used).unwrap_or_default() + SLICE;
            now += step;
            used.thread += SLICE;
            used.process += 3 * SLICE + step.mul_f64(chain_cores);
        }
        3.0 * used.thread.div_duration_f64(now - began)
    }

    #[test]
    fn no_thread_rests_while_the_chain_keeps_its_pace() {
        assert_eq!(serving_cores(3.9, false), 3.0);
    }

    #[test]
    fn serving_gets_what_the_chain_leaves_of_a_quota_and_at_least_its_own_share() {
        for (chain_cores, expected) in [(0.5, 3.0), (1.5, 2.3), (2.2, 1.6), (3.9, 4.0 * SERVING_SHARE_MIN)] {
            let cores = serving_cores(chain_cores, true);
            assert!((cores - expected).abs() < 0.02, "{cores} cores beside the chain's {chain_cores}");
        }
    }
}
