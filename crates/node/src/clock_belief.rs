//! Whether the wall clock has jumped forward, as the monotonic clock shows.

use std::time::{Duration, SystemTime, UNIX_EPOCH};
use troth_model::Timestamp;

/// A step forward of up to this much is followed at once. If it was a mistake, the chain then waits no longer than this.
pub const STEP_MAX: Duration = Duration::from_secs(60);
/// A larger one is a jump. It may be right, as when all virtual machines were frozen, so it is believed once it has lasted
/// for its size divided by this. That is 6 minutes for an hour, and 36 days for a year.
const JUMP_PER_DOUBT: u32 = 10;

/// What this server's two clocks say.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    pub monotonic: Timestamp,
    pub wall: Timestamp,
}

impl Now {
    pub fn new(monotonic: SystemTime, wall: SystemTime) -> Self {
        let [monotonic, wall] =
            [monotonic, wall].map(|time| Timestamp(0).after(time.duration_since(UNIX_EPOCH).unwrap_or_default()));
        Self { monotonic, wall }
    }
}

/// The last reading in which the wall clock was believed.
#[derive(Clone, Copy)]
pub struct Belief(Option<Now>);

impl Belief {
    /// It believes the first reading, whatever that is.
    pub const NONE: Self = Self(None);

    pub(crate) fn of(now: Now) -> Self {
        Self(Some(now))
    }

    /// Takes a reading where there are no peers to compare it with.
    pub fn observe(&mut self, monotonic: SystemTime, wall: SystemTime) {
        let now = Now::new(monotonic, wall);
        if !self.doubts(now) {
            *self = Self::of(now);
        }
    }

    pub(crate) fn doubts(&self, now: Now) -> bool {
        self.jump(now) > STEP_MAX && !self.doubt_left(now).is_zero()
    }

    pub(crate) fn steady(&self, now: Now) -> Now {
        let unjumped = self.0.map_or(now.wall, |then| then.wall.after(now.monotonic.since(then.monotonic)));
        Now { wall: unjumped.min(now.wall), ..now }
    }

    /// Believes so much of a jump. The time for which it has been doubted stays.
    pub(crate) fn concede(&mut self, part: Duration) {
        self.0.iter_mut().for_each(|then| then.wall = then.wall.after(part));
    }

    pub(crate) fn jump(&self, now: Now) -> Duration {
        now.wall.since(self.steady(now).wall)
    }

    pub(crate) fn doubt_left(&self, now: Now) -> Duration {
        let doubted_for = self.0.map_or(Duration::ZERO, |then| now.monotonic.since(then.monotonic));
        (self.jump(now) / JUMP_PER_DOUBT).saturating_sub(doubted_for)
    }
}
