//! Decides what share of the attempts to connect the kernel answers, once this server's link has been full.
//!
//! A full link drops packets of every kind, so handshakes, replies and votes all fail, and are all repeated. Ignoring attempts
//! to connect moves that loss to the one packet on which nothing has been spent yet. A refusal would cost the link a second
//! packet, and would send the client to the next full link at once. See `journal/2027-01-08-retries-by-a-rota.md`.

use std::time::Instant;

use super::{
    packet_loss::{PacketLoss, Segments},
    policy::{
        LINK_FULL_STEPS_MIN, LINK_MEMORY, LINK_SHARE_GROWTH, LINK_SHARE_MIN, LINK_THROTTLE_STEP,
        THROTTLE_CONNECTIONS_MIN,
    },
};

pub struct LinkThrottle {
    is_link_full: Box<dyn Fn() -> bool + Send + Sync>,
    count_segments: Box<dyn Fn() -> Option<Segments> + Send + Sync>,
    loss: PacketLoss,
    /// How often it has lately found the link full.
    full_steps: f64,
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
            count_segments: Box::new(|| None),
            loss: PacketLoss::default(),
            full_steps: 0.0,
            was_full: false,
            allowance: 1.0,
            admitted: 1.0,
            attempts: 0.0,
            stepped_at: Instant::now(),
        }
    }

    /// Has it believe that the link is full only while these counts, if there are any, show a loss of packets.
    pub fn confirmed_by(self, count_segments: impl Fn() -> Option<Segments> + Send + Sync + 'static) -> Self {
        Self { count_segments: Box::new(count_segments), ..self }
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
        if elapsed < LINK_THROTTLE_STEP {
            return false;
        }
        self.stepped_at = now;
        self.attempts *= (-elapsed.as_secs_f64()).exp();
        let least = (THROTTLE_CONNECTIONS_MIN / self.attempts).clamp(LINK_SHARE_MIN, 1.0);
        let seems_full = (self.is_link_full)();
        self.full_steps = self.full_steps * (-elapsed.div_duration_f64(LINK_MEMORY)).exp() + f64::from(seems_full);
        let is_usual = self.full_steps < 1.0 && !self.is_active();
        self.loss.observe((self.count_segments)(), elapsed, is_usual);
        let is_full = seems_full && self.full_steps >= LINK_FULL_STEPS_MIN && !self.loss.is_as_usual();
        let allowance = match (std::mem::replace(&mut self.was_full, is_full), is_full) {
            (false, true) => self.allowance / 2.0,
            (true, true) => self.allowance,
            (_, false) => self.allowance + LINK_SHARE_GROWTH * elapsed.as_secs_f64(),
        };
        self.allowance = allowance.clamp(least, 1.0);
        let admitted = if is_full { least } else { self.allowance };
        std::mem::replace(&mut self.admitted, admitted) != admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use parking_lot::Mutex;
    use std::sync::Arc;

    /// Offers so many attempts a second for so many seconds. Returns how many a second it admits at the end.
    fn run(throttle: &mut LinkThrottle, is_full: bool, attempts: f64, seconds: f64) -> f64 {
        throttle.is_link_full = Box::new(move || is_full);
        let step = LINK_THROTTLE_STEP.as_secs_f64();
        let mut due = 0.0;
        for _ in 0..(seconds / step) as u32 {
            due += attempts * step * throttle.admitted();
            (0..due as u32).for_each(|_| throttle.note_connection());
            due = due.fract();
            throttle.step(throttle.stepped_at + LINK_THROTTLE_STEP);
        }
        attempts * throttle.admitted()
    }

    #[test]
    fn late_peers_hold_back_nobody_unless_more_packets_are_lost_than_usual() {
        for usual in [0.0, 0.05] {
            let (loss, total) = (Arc::new(Mutex::new(usual)), Mutex::new(Segments::default()));
            let present = loss.clone();
            let mut throttle = LinkThrottle::new(|| false).confirmed_by(move || {
                let mut total = total.lock();
                total.sent += 100.0;
                total.retransmitted += 100.0 * *present.lock();
                Some(*total)
            });
            run(&mut throttle, false, 200.0, 10.0);
            assert_eq!(run(&mut throttle, true, 200.0, 10.0), 200.0);
            *loss.lock() += 0.1;
            assert!(run(&mut throttle, true, 200.0, 0.5) < 20.0);
            assert!(run(&mut throttle, true, 200.0, 600.0) < 20.0, "a full link does not become the usual one");
        }
    }

    #[test]
    fn a_full_link_holds_back_a_crowd_but_never_everyone_and_not_for_long() {
        let mut throttle = LinkThrottle::new(|| false);
        assert_eq!(run(&mut throttle, true, 5.0, 10.0), 5.0, "a few clients fill no link");
        assert_eq!(run(&mut throttle, false, 200.0, 30.0), 200.0);
        assert_eq!(run(&mut throttle, true, 200.0, 0.11), 200.0, "it was only a hiccup");
        assert!((8.0..12.0).contains(&run(&mut throttle, true, 200.0, 10.0)));
        assert!((20.0..150.0).contains(&run(&mut throttle, false, 200.0, 1.0)), "the whole crowd would fill it again");
        assert_eq!(run(&mut throttle, false, 200.0, 5.0), 200.0);
    }
}
