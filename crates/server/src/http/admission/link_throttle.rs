//! Decides what share of the attempts to connect the kernel answers, once this server's link has been full.
//!
//! A full link drops packets of every kind, so handshakes, replies and votes all fail, and are all repeated. Ignoring attempts
//! to connect moves that loss to the one packet on which nothing has been spent yet. A refusal would cost the link a second
//! packet, and would send the client to the next full link at once. See `journal/2027-01-08-retries-by-a-rota.md`.

use std::time::Instant;

use super::policy::{THROTTLE_CONNECTIONS_MIN, THROTTLE_STEP};

pub struct LinkThrottle {
    is_link_full: Box<dyn Fn() -> bool + Send + Sync>,
    was_full: bool,
    /// The share for times when the link has room. It halves whenever the link fills, and then grows steadily.
    allowance: f64,
    admitted: f64,
    /// The attempts of about the last second, as estimated from those that were admitted.
    attempts: f64,
    stepped_at: Instant,
}

impl LinkThrottle {
    pub fn new(is_link_full: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self {
            is_link_full: Box::new(is_link_full),
            was_full: false,
            allowance: 1.0,
            admitted: 1.0,
            attempts: 0.0,
            stepped_at: Instant::now(),
        }
    }

    pub fn admitted(&self) -> f64 {
        self.admitted
    }

    pub fn is_active(&self) -> bool {
        self.admitted < 1.0
    }

    pub fn note_connection(&mut self) {
        self.attempts += 1.0 / self.admitted;
    }

    /// Revises the share that is admitted, if that is due. Returns whether it has changed.
    pub fn step(&mut self, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(self.stepped_at);
        if elapsed < THROTTLE_STEP / 2 {
            return false;
        }
        let part = |name| troth_client::switch(name) as f64 / 100.0;
        self.stepped_at = now;
        self.attempts *= (-elapsed.as_secs_f64()).exp();
        let least = (THROTTLE_CONNECTIONS_MIN * part("least") / self.attempts.max(0.01)).clamp(0.02, 1.0);
        let is_full = (self.is_link_full)();
        let allowance = match (std::mem::replace(&mut self.was_full, is_full), is_full) {
            (false, true) => self.allowance / 2.0,
            (true, true) => self.allowance,
            (_, false) => self.allowance + part("grow") * elapsed.as_secs_f64(),
        };
        self.allowance = allowance.clamp(least, 1.0);
        let admitted = if is_full { least } else { self.allowance };
        std::mem::replace(&mut self.admitted, admitted) != admitted
    }
}
