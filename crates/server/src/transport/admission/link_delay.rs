//! Estimates how long packets wait in the queue of this server's link, from the round trips of visitors' handshakes.
//!
//! Visitors are near or far, but a standing queue delays them all. So it shows in the quickest of the recent handshakes, as the
//! excess over what that usually takes. Slow handshakes cannot feign a queue while a few prompt ones are among them.
//! So that a few addresses cannot crowd those out, it goes by newcomers alone while there are enough of them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use super::address_prefix::AddressPrefix;

/// The recent handshakes are those of this time, or as many more as it takes to have so many addresses.
const WINDOW: Duration = Duration::from_millis(150);
const ADDRESSES_MIN: usize = 9;
/// So many of the quickest are left out. Peers and publishers may come by another link.
const OUTLIERS: usize = 3;
const HANDSHAKES_MAX: usize = 256;
/// An address is a newcomer once in this time, as far as the last [`HANDSHAKES_MAX`] newcomers are remembered.
const NEWCOMER_INTERVAL: Duration = Duration::from_secs(10);
/// Their window is longer, so that a burst of them leaves others in it.
const NEWCOMERS_WINDOW: Duration = Duration::from_millis(550);
/// There are enough newcomers if the recent ones have all come within this time.
const NEWCOMERS_AGE_MAX: Duration = Duration::from_secs(2);
/// Only a crowd shows what is usual. A few callers, such as peers and publishers, may all be much nearer than visitors are.
const CROWD_WINDOW: Duration = Duration::from_millis(600);
/// Until it has learned from so many estimates, it reports no delay.
const WEIGHT_MIN: f64 = 40.0;
/// The usual round trip is the mean over about this time.
const MEMORY_S: f64 = 60.0;
/// A delay that outlasts all that the gate can do is no queue: the visitors are further away. It becomes usual at this pace.
const DRIFT_PER_S: f64 = 0.02;
/// No link is further away than this, so a longer delay that will not end is a queue all the same.
const DRIFT_END_S: f64 = 1.0;
/// No chance makes a handshake so much quicker than usual. The usual one then follows it down.
const SHORTFALL_MAX_S: f64 = 0.1;
/// The quickest handshake varies by chance. So many times its mean shortfall from the usual is no sign of a queue.
const NOISE_SHORTFALLS: f64 = 7.0;
/// A queue that still stood would let another handshake end within this time, and four times its own round trip.
const SILENCE: Duration = Duration::from_secs(2);

/// A queue is witnessed once it has delayed so many sites within this time, and the median of the recent sites too.
/// Far visitors may be among the former, so it is the median that a stranger must move. That takes about 8 sites (SK4).
const WITNESSES_MIN: usize = 16;
const WITNESS_LIFE: Duration = Duration::from_secs(3);
/// The recent sites are those of this time, or as many more as it takes to have so many. The witnesses are a majority of those.
const SITES_WINDOW: Duration = Duration::from_millis(300);
const SITES_MIN: usize = 2 * WITNESSES_MIN - 1;
/// A handshake is delayed if it takes this much longer than usual.
const DELAYED_S: f64 = 0.01;

/// What the gate is doing.
#[derive(Clone, Copy, PartialEq)]
pub enum Restraint {
    None,
    Some,
    Utmost,
}

#[derive(Clone, Copy)]
struct Handshake {
    from: AddressPrefix,
    round_trip: Duration,
    at: Instant,
}

/// The recent handshakes, oldest first, and at most one for each address.
#[derive(Default)]
struct Recent(VecDeque<Handshake>);

/// What the quickest, or the median, of the recent handshakes usually takes.
#[derive(Default)]
struct Usual {
    round_trip_s: f64,
    /// A queue makes no handshake quicker than usual, so this measures chance alone.
    shortfall_s: f64,
    /// How many estimates those two stand for.
    weight: f64,
}

pub struct LinkDelay {
    everyone: Recent,
    newcomers: Recent,
    /// The same with one entry for each site, so that all the addresses of one count as one visitor.
    sites: Recent,
    known: VecDeque<Handshake>,
    /// When each of the latest sites had a handshake delayed.
    witnesses: BTreeMap<AddressPrefix, Instant>,
    usual: Usual,
    /// This is of the median, which a few sites can neither teach nor move.
    usual_of_sites: Usual,
    /// Of how many sites that median was, on average.
    usual_site_count: f64,
    learned_at: Instant,
}

impl Recent {
    fn add(&mut self, new: Handshake, window: Duration, count_min: usize) {
        self.0.retain(|handshake| handshake.from != new.from);
        self.0.push_back(new);
        while self.0.len() > HANDSHAKES_MAX || self.0.len() > count_min && new.at - self.0[0].at > window {
            self.0.pop_front();
        }
    }

    /// The oldest and the newest, if there are enough.
    fn ends(&self) -> Option<(Handshake, Handshake)> {
        (self.0.len() >= ADDRESSES_MIN).then(|| (self.0[0], self.0[self.0.len() - 1]))
    }

    fn quickest(&self) -> Duration {
        self.nth_quickest(OUTLIERS)
    }

    fn median(&self) -> Duration {
        self.nth_quickest((self.0.len() - 1) / 2)
    }

    fn nth_quickest(&self, rank: usize) -> Duration {
        *Vec::from_iter(self.0.iter().map(|handshake| handshake.round_trip)).select_nth_unstable(rank).1
    }
}

impl Usual {
    fn learn(&mut self, quickest_s: f64, elapsed_s: f64) {
        let excess_s = quickest_s - self.round_trip_s;
        self.weight = self.weight * (-elapsed_s / MEMORY_S).exp() + 1.0;
        self.round_trip_s += excess_s / self.weight;
        self.shortfall_s += ((-excess_s).max(0.0) - self.shortfall_s) / self.weight;
    }

    /// The part of `quickest_s` that so many `shortfalls` do not explain. It is 0 until enough has been learned.
    fn delay_s(&self, quickest_s: f64, shortfalls: f64) -> f64 {
        if self.weight < WEIGHT_MIN {
            0.0
        } else {
            (quickest_s - self.round_trip_s - shortfalls * self.shortfall_s).max(0.0)
        }
    }
}

impl LinkDelay {
    pub fn new(now: Instant) -> Self {
        let (everyone, newcomers, sites, known, witnesses, usual, usual_of_sites) = Default::default();
        Self {
            everyone,
            newcomers,
            sites,
            known,
            witnesses,
            usual,
            usual_of_sites,
            usual_site_count: 0.0,
            learned_at: now,
        }
    }

    pub fn note_handshake(&mut self, from: AddressPrefix, round_trip: Duration, now: Instant) {
        let new = Handshake { from, round_trip, at: now };
        self.everyone.add(new, WINDOW, ADDRESSES_MIN);
        self.sites.add(Handshake { from: from.site(), ..new }, SITES_WINDOW, SITES_MIN);
        if round_trip.as_secs_f64() > self.usual.round_trip_s + DELAYED_S {
            self.witnesses.retain(|_, at| now - *at < WITNESS_LIFE);
            if self.witnesses.len() < 2 * WITNESSES_MIN {
                self.witnesses.insert(from.site(), now);
            }
        }
        if !self.known.iter().any(|known| known.from == from && now - known.at < NEWCOMER_INTERVAL) {
            self.newcomers.add(new, NEWCOMERS_WINDOW, ADDRESSES_MIN);
            self.known.push_back(new);
            self.known.drain(..self.known.len().saturating_sub(HANDSHAKES_MAX));
        }
    }

    /// Whether many sites have met a queue. It allows twice as much for chance as the estimate does, since more depends on it.
    pub fn is_witnessed(&self, now: Instant) -> bool {
        // The median of fewer sites varies more, and whoever shuts the gate makes them fewer.
        let scarcity = (self.usual_site_count / self.sites.0.len() as f64).max(1.0).sqrt();
        self.witnesses.values().filter(|&&at| now - at < WITNESS_LIFE).count() >= WITNESSES_MIN
            && self.usual_of_sites.delay_s(self.sites.median().as_secs_f64(), 2.0 * scarcity * NOISE_SHORTFALLS)
                > DELAYED_S
    }

    pub fn usual_round_trip_s(&self) -> f64 {
        self.usual.round_trip_s
    }

    /// Returns the present delay, and learns what is usual from any new handshakes.
    pub fn estimate(&mut self, restraint: Restraint, now: Instant) -> Duration {
        let has_newcomers = self.newcomers.ends().is_some_and(|(oldest, _)| now - oldest.at < NEWCOMERS_AGE_MAX);
        let recent = if has_newcomers { &mut self.newcomers } else { &mut self.everyone };
        let Some((oldest, newest)) = recent.ends() else { return Duration::ZERO };
        if now - newest.at > SILENCE + 4 * newest.round_trip {
            recent.0.clear();
            return Duration::ZERO;
        }
        let quickest_s = recent.quickest().as_secs_f64();
        let is_crowd = restraint != Restraint::None || newest.at - oldest.at < CROWD_WINDOW;
        if newest.at > self.learned_at && is_crowd {
            self.learn(quickest_s, restraint, now);
        }
        Duration::from_secs_f64(self.usual.delay_s(quickest_s, NOISE_SHORTFALLS))
    }

    fn learn(&mut self, quickest_s: f64, restraint: Restraint, now: Instant) {
        let elapsed_s = (now - std::mem::replace(&mut self.learned_at, now)).as_secs_f64();
        self.usual.round_trip_s = self.usual.round_trip_s.min(quickest_s + SHORTFALL_MAX_S);
        let excess_s = quickest_s - self.usual.round_trip_s;
        match restraint {
            Restraint::Some if excess_s > 0.0 => {}
            Restraint::Utmost if excess_s > 0.0 => {
                let room_s = (DRIFT_END_S - self.usual.round_trip_s).max(0.0);
                self.usual.round_trip_s += excess_s.min(DRIFT_PER_S * elapsed_s.min(1.0)).min(room_s);
            }
            _ => {
                self.usual.learn(quickest_s, elapsed_s);
                if self.sites.0.len() >= WITNESSES_MIN {
                    self.usual_of_sites.learn(self.sites.median().as_secs_f64(), elapsed_s);
                    self.usual_site_count +=
                        (self.sites.0.len() as f64 - self.usual_site_count) / self.usual_of_sites.weight;
                }
            }
        }
    }
}
