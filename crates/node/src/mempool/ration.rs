//! Bounds the writes' share of the processor while queries are being refused.
//!
//! Every validator checks and executes every write, so a surge of them leaves no server time for queries. An overloaded
//! server therefore states how many writes a second it can afford. While more than that enter the mempool, it *rations* what it
//! takes from its own clients. Each lane gets the same ration, so only the busiest members are refused.
//!
//! A lane that has used up its ration counts as backed up. Its refusals then carry the [notes](super::backlog_notes) that end a
//! write at once. A write that merely waited would go to every server, and would still be there when the surge is over.

use super::{Lane, Mempool};

/// What a lane may send at once, however small the ration is.
const BURST: f64 = 8.0;
/// In writes for each tick.
const RATION_MIN: f64 = 0.1;
/// The most by which one review lowers the ration, and what it adds while the server has room.
const DECREASE: f64 = 0.5;
const INCREASE: f64 = 1.05;
/// A stall leaves a burst of writes, which must be taken whole. So rationing begins only after so many reviews in a row.
const REVIEWS_TO_BEGIN: u32 = 3;
/// It ends after so many in which no lane has used up its ration.
const REVIEWS_TO_END: u32 = 4;

#[derive(Default)]
pub(super) struct Rationing {
    /// The writes that each lane may send in a tick.
    ration: Option<f64>,
    /// How many reviews in a row have spoken for beginning, or for ending.
    reviews: u32,
    ticks: u32,
    arrived: u64,
    was_binding: bool,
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
                self.was_binding = true;
                lane.backlog.note_too_long();
            }
            lane.sent.beyond_ration = self.ration.map_or(0.0, |ration| (lane.sent.beyond_ration - ration).max(0.0));
        }
    }
}

impl Mempool {
    /// Call it about twice a second. An overloaded server says how many writes it could have `afforded` since the last call.
    pub fn review_ration(&self, afforded: Option<f64>) {
        let queue = &mut *self.0.lock();
        let Rationing { ration, reviews, ticks, arrived, was_binding } = &mut queue.rationing;
        let writes = (queue.arrived - std::mem::replace(arrived, queue.arrived)) as f64;
        let busiest = queue.lanes.values_mut().map(|lane| std::mem::take(&mut lane.sent.since_review)).max();
        let busiest = f64::from(busiest.unwrap_or(0)) / f64::from(std::mem::take(ticks).max(1));
        let excess = afforded.filter(|&afforded| writes > afforded).map(|afforded| DECREASE.max(afforded / writes));
        let is_for_change = if ration.is_some() { !std::mem::take(was_binding) } else { excess.is_some() };
        *reviews = if is_for_change { *reviews + 1 } else { 0 };
        let next = match *ration {
            None => (*reviews >= REVIEWS_TO_BEGIN).then_some(busiest),
            Some(_) if *reviews >= REVIEWS_TO_END && excess.is_none() => None,
            Some(ration) => Some(ration),
        };
        if next.is_some() != ration.is_some() {
            *reviews = 0;
        }
        *ration = next.map(|next| RATION_MIN.max(next * excess.unwrap_or(INCREASE)));
    }
}
