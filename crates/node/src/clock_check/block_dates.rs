//! The dates of the latest final blocks, aged by the monotonic clock.
//!
//! A client takes a header's age to be a stamp's time less its date. If all wall clocks are set back, the chain waits, and that
//! wait would count towards no header's age. A liar could then show the state before a write that was confirmed long ago.

use std::{collections::VecDeque, time::Duration};
use troth_model::{TimeReading, Timestamp};

/// A client's usual limit on age, and the lead that a stamp is allowed. If dates aged for longer, such clients would also
/// refuse the new headers of a chain that has resumed.
const AGEING_MAX: Duration = Duration::from_secs(10).saturating_add(TimeReading::LEAD_MAX);

/// Oldest first. A block is left out once a later one says as much.
#[derive(Default)]
pub struct BlockDates(VecDeque<Noted>);

struct Noted {
    date: Timestamp,
    /// By the monotonic clock.
    at: Timestamp,
}

impl BlockDates {
    pub fn note(&mut self, date: Timestamp, monotonic: Timestamp) {
        if date <= self.newest() {
            return;
        }
        while self.0.pop_back_if(|earlier| earlier.aged(monotonic) <= date).is_some() {}
        self.0.push_back(Noted { date, at: monotonic });
        while self.0.get(1).is_some_and(|next| monotonic.since(next.at) >= AGEING_MAX) {
            self.0.pop_front();
        }
    }

    pub fn newest(&self) -> Timestamp {
        self.0.back().map_or(Timestamp(0), |block| block.date)
    }

    /// The newest block's date, and all the time since it was noted.
    pub fn newest_aged(&self, monotonic: Timestamp) -> Timestamp {
        self.0.back().map_or(Timestamp(0), |block| block.date.after(monotonic.since(block.at)))
    }

    /// The time that the blocks show to have come, whatever the wall clock says.
    pub fn time_reached(&self, monotonic: Timestamp) -> Timestamp {
        self.0.iter().map(|block| block.aged(monotonic)).max().unwrap_or(Timestamp(0))
    }
}

impl Noted {
    fn aged(&self, monotonic: Timestamp) -> Timestamp {
        self.date.after(monotonic.since(self.at).min(AGEING_MAX))
    }
}
