//! Decides what share of the clients' [hedges and late retries](troth_client::Call::has_low_priority) the kernel answers.
//!
//! A query that is refused goes on calling until its timeout, so after an overload old queries make most of the attempts to
//! connect. If all attempts had the same chance, new queries would be refused in turn, and the overload would renew itself.
//! So hedges and late retries get only the room that first calls leave.
//! See `journal/bugs/2027-01-09-bug-G27-an-overload-outlasts-its-cause.md`.

use std::time::Instant;

use super::policy::{RETRY_SHARE_DOUBLING, RETRY_SHARE_MIN, THROTTLE_STEP};

/// The share is counted on beyond all attempts, so that two crowded steps ignore none.
const SHARE_MAX: f64 = 4.0;

pub struct RetryThrottle {
    share: f64,
    /// Whether the server has been without a queue of pending connections at any time since the last step.
    had_room: bool,
    stepped_at: Instant,
}

impl RetryThrottle {
    pub fn new() -> Self {
        Self { share: SHARE_MAX, had_room: false, stepped_at: Instant::now() }
    }

    pub fn admitted(&self) -> f64 {
        self.share.min(1.0)
    }

    pub fn is_active(&self) -> bool {
        self.share < 1.0
    }

    /// Notes whether the server `has_room`, and revises the share that is admitted if that is due. Returns whether it has changed.
    pub fn step(&mut self, has_room: bool, now: Instant) -> bool {
        self.had_room |= has_room;
        let (elapsed, before) = (now.saturating_duration_since(self.stepped_at), self.admitted());
        if elapsed < THROTTLE_STEP {
            return false;
        }
        self.stepped_at = now;
        let had_room = std::mem::take(&mut self.had_room);
        let factor = if had_room { elapsed.div_duration_f64(RETRY_SHARE_DOUBLING).exp2() } else { 0.5 };
        self.share = (self.share * factor).clamp(RETRY_SHARE_MIN, SHARE_MAX);
        self.admitted() != before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_queue_holds_back_retries_and_never_all_and_not_for_long() {
        let mut throttle = RetryThrottle::new();
        let mut run = |has_room: &[bool], steps: u32| {
            for _ in 0..steps {
                has_room.iter().for_each(|&has_room| _ = throttle.step(has_room, throttle.stepped_at));
                throttle.step(false, throttle.stepped_at + THROTTLE_STEP);
            }
            throttle.admitted()
        };
        assert_eq!(run(&[false, true, false], 100), 1.0, "the queue drains now and then");
        assert_eq!(run(&[false], 2), 1.0, "it was only a burst");
        assert_eq!(run(&[false], 100), RETRY_SHARE_MIN);
        assert!(run(&[true], 10) < 0.1, "the whole crowd would fill the queue again");
        assert_eq!(run(&[true], 40), 1.0);
    }
}
