//! Bounds the writes' share of the processor while queries are being refused.
//!
//! Every validator checks and executes every write, so a surge of them leaves no server time for queries. An overloaded
//! server therefore states how many writes a second it can afford. While more than that enter the mempool, it *rations* what it
//! takes from its own clients. Each lane gets the same ration, so only the busiest members are refused.
//!
//! A lane that has used up its ration counts as backed up. Its refusals then carry the [notes](super::backlog_notes) that end a
//! write at once. A write that merely waited would go to every server, and would still be there when the surge is over.

use std::mem::{replace, take};

use super::{Lane, Mempool};

/// What a lane may send at once, however small the ration is.
const BURST: f64 = 8.0;
/// In writes for each tick.
const RATION_MIN: f64 = 0.1;
/// The most by which one review changes the ration, and what it adds while the server has room for more than its share.
const STEP_MAX: f64 = 1.5;
const INCREASE: f64 = 1.05;
/// Writes come in bursts. So rationing begins by their excess over several reviews, each of which counts this much less than the next.
const FADING: f64 = 0.75;
/// It ends after so many reviews in which no lane has used up its ration.
const REVIEWS_TO_END: u32 = 4;

#[derive(Default)]
pub(super) struct Rationing {
    /// The writes that each lane may send in a tick.
    ration: Option<f64>,
    excess: f64,
    reviews_left: u32,
    ticks: u32,
    arrived: u64,
}

/// What one lane has sent to this server.
#[derive(Default)]
pub(super) struct Sent {
    since_review: u32,
    beyond_ration: f64,
}

impl Sent {
    pub fn note_write(&mut self) {
        self.since_review += 1;
        self.beyond_ration += 1.0;
    }
}

impl Rationing {
    pub fn is_used_up(&self, sent: &Sent) -> bool {
        self.ration.is_some_and(|ration| sent.beyond_ration >= BURST + ration)
    }

    pub fn tick<'a>(&mut self, lanes: impl Iterator<Item = &'a mut Lane>) {
        self.ticks += 1;
        for lane in lanes {
            if self.is_used_up(&lane.sent) {
                self.reviews_left = REVIEWS_TO_END;
                lane.backlog.note_too_long();
            }
            lane.sent.beyond_ration = self.ration.map_or(0.0, |ration| (lane.sent.beyond_ration - ration).max(0.0));
        }
    }
}

impl Mempool {
    /// Call it about twice a second, with the writes that would have taken their whole share of the time since the last call.
    pub fn review_ration(&self, share: f64, is_overloaded: bool) {
        let queue = &mut *self.0.lock();
        let Rationing { ration, excess, reviews_left, ticks, arrived } = &mut queue.rationing;
        let writes = (queue.arrived - replace(arrived, queue.arrived)) as f64;
        let busiest = queue.lanes.values_mut().map(|lane| take(&mut lane.sent.since_review)).max().unwrap_or(0);
        let busiest = f64::from(busiest) / f64::from(take(ticks).max(1));
        *excess = FADING * *excess + writes - share;
        let is_surge = is_overloaded && *excess > 0.0 && writes > share;
        *reviews_left = if is_surge { REVIEWS_TO_END } else { reviews_left.saturating_sub(1) };
        let step = (share / writes.max(1.0)).powi(2).clamp(if is_overloaded { 1.0 / STEP_MAX } else { INCREASE }, STEP_MAX);
        *ration = (*reviews_left > 0).then(|| RATION_MIN.max(ration.unwrap_or(busiest / 2.0) * step));
    }
}
