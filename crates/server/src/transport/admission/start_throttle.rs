//! Decides what share of new connections is reset while this server catches up with a quorum after a start.
//!
//! It would otherwise make a crowd's handshakes only to send it away, and lack the time to catch up.

use std::time::Instant;

use super::policy::{THROTTLE_CONNECTIONS_MIN, THROTTLE_STEP};

/// What each step does to the share that is admitted. It falls to a fifth in a second, and doubles in one.
const DECREASE: f64 = 0.85;
const INCREASE: f64 = 1.075;
/// It must be able to grow back within seconds.
const ADMITTED_MIN: f64 = 0.001;

pub struct StartThrottle {
    is_catching_up: Box<dyn Fn() -> bool + Send + Sync>,
    admitted: f64,
    /// Connections that it has accepted. Each counts for about a second.
    recent: f64,
    stepped_at: Instant,
}

impl StartThrottle {
    pub fn new(is_catching_up: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_catching_up: Box::new(is_catching_up), admitted: 1.0, recent: 0.0, stepped_at: Instant::now() }
    }

    /// Whether to take a connection that has just arrived.
    pub fn admits(&mut self) -> bool {
        let admits = !self.is_active() || rand::random_bool(self.admitted);
        self.recent += f64::from(admits);
        admits
    }

    pub fn is_active(&self) -> bool {
        self.admitted < 1.0
    }

    /// Revises the share that is admitted, if that is due.
    pub fn step(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.stepped_at);
        if elapsed < THROTTLE_STEP {
            return;
        }
        self.stepped_at = now;
        self.recent *= (-elapsed.as_secs_f64()).exp();
        let is_too_many = (self.is_catching_up)() && self.recent > THROTTLE_CONNECTIONS_MIN;
        self.admitted = (self.admitted * if is_too_many { DECREASE } else { INCREASE }).clamp(ADMITTED_MIN, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for that many steps, in each of which `attempts` are made. Returns how many the last one accepts.
    fn run(throttle: &mut StartThrottle, steps: u32, attempts: f64) -> f64 {
        for _ in 0..steps {
            throttle.recent += attempts * throttle.admitted;
            throttle.step(throttle.stepped_at + THROTTLE_STEP);
        }
        attempts * throttle.admitted
    }

    #[test]
    fn a_start_holds_back_a_crowd_but_never_everyone_and_not_for_long() {
        let mut throttle = StartThrottle::new(|| true);
        assert_eq!(run(&mut throttle, 100, 0.5), 0.5, "a few clients are not held back");
        assert!(run(&mut throttle, 20, 100.0) < 5.0);
        assert!((0.3..3.0).contains(&run(&mut throttle, 300, 100.0)));
        throttle.is_catching_up = Box::new(|| false);
        assert_eq!(run(&mut throttle, 100, 100.0), 100.0);
    }
}
