//! The phone's sense of the network's time: a signed reading, and how long ago its nonce was sent.
//!
//! The wall clock may say anything. It serves only to notice that the monotonic clock has stopped, as it does in sleep.

use crate::Now;
use std::time::Duration;
use troth_model::{Coverage, Domain, Nonce, Timestamp, digest, wire};

/// A quartz clock drifts by under 30 ms in this time.
const READING_LIFE: Duration = Duration::from_secs(300);
/// How far the phone's two clocks may drift apart before neither is believed.
const DRIFT_MAX: Duration = Duration::from_secs(1);

/// When the phone's clocks said `at`, the network's time was at most `time`. It is never stored, so a restart ends it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeBound {
    pub at: Now,
    pub time: Timestamp,
    /// What `time` was when the reading's nonce was sent.
    pub stamped: Timestamp,
    pub life: Duration,
    /// How long the reading took to fetch. `time` may be too late by as much.
    pub round_trip: Duration,
    pub coverage: Coverage,
}

#[derive(Debug)]
pub(crate) struct Clock {
    pub fix: Option<TimeBound>,
    /// When an answer about the present came with a reading, and how old its header was. See [`crate::request::lag`].
    pub excuse: Option<(Now, Duration)>,
    /// How often the phone has said that it woke. A nonce from before that is of no use.
    pub wakings: u32,
    secret: [u8; 32],
    drawn: u64,
}

impl TimeBound {
    /// From the reading of a nonce that was `sent` then.
    pub fn new(sent: Now, time: Timestamp, coverage: Coverage) -> Self {
        Self { at: sent, time, stamped: time, life: READING_LIFE, round_trip: Duration::ZERO, coverage }
    }

    /// The same fix, as of `now`. `None` if it has lapsed.
    pub fn advanced(self, now: Now) -> Option<Self> {
        let lead = |now: Now| i128::from(now.wall.0) - now.steady.as_millis() as i128;
        let (drift_ms, elapsed) = (lead(now) - lead(self.at), now.steady.saturating_sub(self.at.steady));
        let life = self.life.checked_sub(elapsed).filter(|_| drift_ms.unsigned_abs() <= DRIFT_MAX.as_millis())?;
        // A nap too short to end it still counts.
        let time = self.time.after(elapsed + Duration::from_millis(drift_ms.max(0) as u64));
        Some(Self { at: now, time, life, ..self })
    }
}

impl Clock {
    /// Whoever can guess `secret` can have its nonces stamped today, and pass for the present next week.
    pub fn new(secret: [u8; 32]) -> Self {
        Self { fix: None, excuse: None, wakings: 0, secret, drawn: 0 }
    }

    pub fn time(&self, now: Now) -> Option<Timestamp> {
        Some(self.fix?.advanced(now)?.time)
    }

    /// How long ago the nonce of the reading that it holds was sent.
    pub fn held_for(&self, now: Now) -> Option<Duration> {
        self.fix?.advanced(now).map(|fix| fix.time.since(fix.stamped))
    }

    /// A copy of this process, made by a fork or from a snapshot, has the same secret and count. Unless each takes a new
    /// secret, a server that saw one copy's nonce can answer the other with a reading from long ago.
    pub fn reseed(&mut self, secret: [u8; 32]) {
        self.secret = secret;
    }

    pub fn draw(&mut self) -> Nonce {
        self.drawn += 1;
        Nonce(digest(Domain::Draw, &wire::encode(&(self.secret, self.drawn))).0)
    }
}
