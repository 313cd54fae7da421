//! Estimates how long packets wait in the queue of this server's link, from the round trips of visitors' handshakes.
//!
//! Visitors are near or far, but a standing queue delays them all. So it shows in the quickest of the recent handshakes, as the
//! excess over what that usually takes. Slow handshakes cannot feign a queue while a few prompt ones are among them.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::address_prefix::AddressPrefix;

/// The recent handshakes are those of this time, or as many more as it takes to have so many addresses.
const WINDOW: Duration = Duration::from_millis(150);
const ADDRESSES_MIN: usize = 9;
/// So many of the quickest are left out. Peers and publishers may come by another link.
const OUTLIERS: usize = 3;
const HANDSHAKES_MAX: usize = 256;
/// Only a crowd shows what is usual. A few callers, such as peers and publishers, may all be much nearer than visitors are.
const CROWD_WINDOW: Duration = Duration::from_millis(600);
/// Until it has learned from so many estimates, it reports no delay.
const WEIGHT_MIN: f64 = 40.0;
/// The usual round trip is the mean over about this time.
const MEMORY_S: f64 = 60.0;
/// A delay that outlasts all that the gate can do is no queue: the visitors are further away. It becomes usual at this pace.
const DRIFT_PER_S: f64 = 0.02;
const USUAL_MAX_S: f64 = 0.5;
/// No chance makes a handshake so much quicker than usual. The usual one then follows it down.
const SHORTFALL_MAX_S: f64 = 0.1;
/// The quickest handshake varies by chance. So many times its mean shortfall from the usual is no sign of a queue.
const NOISE_SHORTFALLS: f64 = 6.0;
/// A queue that still stood would let another handshake end within this time, and four times its own round trip.
const SILENCE: Duration = Duration::from_secs(2);

/// What the gate is doing.
#[derive(Clone, Copy, PartialEq)]
pub enum Restraint {
    None,
    Some,
    Utmost,
}

struct Handshake {
    from: AddressPrefix,
    round_trip: Duration,
    at: Instant,
}

pub struct LinkDelay {
    /// Oldest first, and at most one for each address.
    recent: VecDeque<Handshake>,
    usual_s: f64,
    /// A queue makes no handshake quicker than usual, so this measures chance alone.
    shortfall_s: f64,
    /// How many estimates those two stand for.
    weight: f64,
    learned_at: Instant,
}

impl LinkDelay {
    pub fn new(now: Instant) -> Self {
        Self { recent: VecDeque::new(), usual_s: 0.0, shortfall_s: 0.0, weight: 0.0, learned_at: now }
    }

    pub fn note_handshake(&mut self, from: AddressPrefix, round_trip: Duration, now: Instant) {
        self.recent.retain(|handshake| handshake.from != from);
        self.recent.push_back(Handshake { from, round_trip, at: now });
        while self.recent.len() > HANDSHAKES_MAX
            || self.recent.len() > ADDRESSES_MIN && now - self.recent[0].at > WINDOW
        {
            self.recent.pop_front();
        }
    }

    /// Returns the present delay, and learns what is usual from any new handshakes.
    pub fn estimate(&mut self, restraint: Restraint, now: Instant) -> Duration {
        let Some(newest) = self.recent.back().filter(|_| self.recent.len() >= ADDRESSES_MIN) else {
            return Duration::ZERO;
        };
        if now - newest.at > SILENCE + 4 * newest.round_trip {
            self.recent.clear();
            return Duration::ZERO;
        }
        let mut round_trips = Vec::from_iter(self.recent.iter().map(|handshake| handshake.round_trip));
        let quickest_s = round_trips.select_nth_unstable(OUTLIERS).1.as_secs_f64();
        let is_crowd = restraint != Restraint::None || newest.at - self.recent[0].at < CROWD_WINDOW;
        if newest.at > self.learned_at && is_crowd {
            self.learn(quickest_s, restraint, now);
        }
        if self.weight < WEIGHT_MIN {
            return Duration::ZERO;
        }
        Duration::from_secs_f64((quickest_s - self.usual_s - NOISE_SHORTFALLS * self.shortfall_s).max(0.0))
    }

    fn learn(&mut self, quickest_s: f64, restraint: Restraint, now: Instant) {
        let elapsed_s = (now - std::mem::replace(&mut self.learned_at, now)).as_secs_f64();
        self.usual_s = self.usual_s.min(quickest_s + SHORTFALL_MAX_S);
        let excess_s = quickest_s - self.usual_s;
        match restraint {
            Restraint::Some if excess_s > 0.0 => {}
            Restraint::Utmost if excess_s > 0.0 => self.usual_s += excess_s.min(DRIFT_PER_S * elapsed_s.min(1.0)),
            _ => {
                self.weight = self.weight * (-elapsed_s / MEMORY_S).exp() + 1.0;
                self.usual_s += excess_s / self.weight;
                self.shortfall_s += ((-excess_s).max(0.0) - self.shortfall_s) / self.weight;
            }
        }
        self.usual_s = self.usual_s.min(USUAL_MAX_S);
    }
}
