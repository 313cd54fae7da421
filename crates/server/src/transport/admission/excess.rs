//! Turns the [gate](super::gate)'s share into the figure of an [`OverloadNote`]: how many of a hundred
//! new visitors should stay away, so that the rest find the gate mostly open.
//!
//! The figure takes about two seconds to reach visitors. So it rises at once and falls slowly, or the crowd would come back in waves.
//! See `journal/2027-01-10-visitors-that-cannot-be-carried.md`.

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering::Relaxed},
};
use troth_model::OverloadNote;

/// The share is averaged over about this time.
const MEMORY_S: f64 = 0.7;
/// A gate that is open for more of the time refuses few, and those get in at another try.
const SHARE_ENOUGH: f64 = 0.55;
/// A link that has lately been full has less room for those tries.
const SHARE_ENOUGH_ON_FULL_LINK: f64 = 0.8;
const LINK_MEMORY_S: f64 = 5.0;
/// Below that, the part that should come is this power of the share.
const STEEPNESS: f64 = 1.5;
/// The figure falls with this time constant.
const RELEASE_S: f64 = 2.0;
/// Some must always come, or nothing would show that there is room again.
const WELCOME_MIN: f64 = 0.05;
/// Visitors wait out a burst that is no longer than this, such as when other servers die. A full link cannot wait.
const BURST_S: f64 = 2.0;
/// The figure outlasts the evidence of a shortage by this long at most. A very full link lets no handshake end.
const EVIDENCE_LIFE_S: f64 = 10.0;
/// Fewer connections a second could fill no link, even if all their queries failed. A crowd is remembered for a while, since the gate cuts it.
const CROWD_PER_S: f64 = 20.0;
const CROWD_MEMORY_S: f64 = 30.0;

/// What shuts the gate just now, as far as that is hard to feign.
pub struct Shortage {
    pub is_own: bool,
    pub is_link_full: bool,
}

pub struct Excess {
    mean_share: f64,
    /// The part of the new visitors that should come.
    welcome: f64,
    /// For how long there has been a shortage beside a crowd. It fades slowly, or each lull would be followed by a wave.
    short_s: f64,
    since_link_was_full_s: f64,
    /// The connections of about the last second, and the most that those have lately been.
    admitted: f64,
    crowd: f64,
    percent: Arc<AtomicU8>,
}

impl Excess {
    /// It will keep the figure in `percent`.
    pub fn new(percent: Arc<AtomicU8>) -> Self {
        Self {
            mean_share: 1.0,
            welcome: 1.0,
            short_s: 0.0,
            since_link_was_full_s: f64::INFINITY,
            admitted: 0.0,
            crowd: 0.0,
            percent,
        }
    }

    pub fn note_connection(&mut self) {
        self.admitted += 1.0;
    }

    pub fn step(&mut self, share: f64, shortage: Shortage, elapsed_s: f64) {
        let towards = |from: f64, to: f64, time_s: f64| to + (from - to) * (-elapsed_s / time_s).exp();
        self.admitted = towards(self.admitted, 0.0, 1.0);
        self.crowd = self.admitted.max(towards(self.crowd, 0.0, CROWD_MEMORY_S));
        self.mean_share = towards(self.mean_share, share, MEMORY_S);
        self.since_link_was_full_s = if shortage.is_link_full { 0.0 } else { self.since_link_was_full_s + elapsed_s };
        let enough = if self.since_link_was_full_s < LINK_MEMORY_S { SHARE_ENOUGH_ON_FULL_LINK } else { SHARE_ENOUGH };
        let fitting = (self.mean_share / enough).powf(STEEPNESS);
        self.welcome = fitting.min(towards(self.welcome, fitting, RELEASE_S)).clamp(WELCOME_MIN, 1.0);
        let counts = self.welcome < 1.0 && self.crowd >= CROWD_PER_S;
        self.short_s = match shortage {
            Shortage { is_link_full: true, .. } if counts => f64::MAX,
            Shortage { is_own: true, .. } if counts => self.short_s + elapsed_s,
            // Separate bursts must not add up.
            _ if self.short_s < BURST_S => self.short_s - elapsed_s,
            _ => self.short_s - elapsed_s / EVIDENCE_LIFE_S,
        }
        .clamp(0.0, BURST_S + 1.0);
        let welcome = if self.short_s < BURST_S { 1.0 } else { self.welcome };
        let percent = (100.0 * (1.0 - welcome)) as u8;
        let is_for_link = percent > 0 && self.since_link_was_full_s < EVIDENCE_LIFE_S;
        self.percent.store(if is_for_link { percent | OverloadNote::FULL_LINK } else { percent }, Relaxed);
    }

    pub fn percent(&self) -> u8 {
        self.percent.load(Relaxed) & !OverloadNote::FULL_LINK
    }
}
