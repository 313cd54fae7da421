//! How many hedges a client may make. It is a token bucket that starts full, as the one for gRPC's retries does.
//!
//! On a full link every reply is late, and hedges would keep it full. So a client that was slow to connect must earn them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// A new client that hedges twice has asked three servers, and only one in 220 draws three bad ones among twelve.
const HEDGES_MAX: u32 = 2;
/// The bucket gains one hedge in this time, and one more for so many answers.
const REFILL_TIME: Duration = Duration::from_secs(30);
const ANSWERS_PER_HEDGE: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct HedgeBudget {
    /// By the monotonic clock.
    full_at: Duration,
    answers: u32,
    /// See [`crate::Call::is_slow_to_connect`].
    pub is_slow_to_connect: Arc<AtomicBool>,
}

impl HedgeBudget {
    /// Whether the last handshake was slow, and too few answers have shown that the link merely has a long delay.
    pub fn suspects_full_link(&self) -> bool {
        self.answers < ANSWERS_PER_HEDGE && self.is_slow_to_connect.load(Relaxed)
    }

    pub fn is_spent(&self, now: Duration) -> bool {
        self.full_at > now + (HEDGES_MAX - 1) * REFILL_TIME
    }

    pub fn spend(&mut self, now: Duration) {
        self.full_at = self.full_at.max(now) + REFILL_TIME;
    }

    pub fn credit_answer(&mut self) {
        self.answers = self.answers.saturating_add(1);
        self.full_at = self.full_at.saturating_sub(REFILL_TIME / ANSWERS_PER_HEDGE);
    }

    pub fn refill(&mut self) {
        self.full_at = Duration::ZERO;
    }
}
