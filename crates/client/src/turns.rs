//! Keeps a slow request from being overtaken for ever.
//!
//! A reply below the floor is refused, and quick requests raise the floor with every block. So a request whose reply
//! takes longer than a block would never get one. Once it has been overtaken, those that began after it wait for it.
//!
//! All who share a home share the floor, so the turn is kept there too, and goes by the only clock that they share. A wall
//! clock that jumps can end a turn early or give it to the wrong request. It cannot make one wait over half of its timeout.

use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use troth_model::Timestamp;

/// How often an errand that is held back looks whether it still is.
pub(crate) const GLANCE: Duration = Duration::from_millis(10);

/// Errands are known by when they began.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Turns(pub Option<Turn>);

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Turn {
    began: Timestamp,
    claimed: Timestamp,
    until: Timestamp,
}

impl Turns {
    /// An errand's call was overtaken after it `took` so long. The oldest such errand has the turn, so each gets it.
    pub fn claim(&mut self, began: Timestamp, took: Duration, now: Timestamp) {
        if !self.holds_back(began, now) {
            // It ends by itself too, since the errand may be dropped.
            self.0 = Some(Turn { began, claimed: now, until: now.after(2 * took + GLANCE) });
        }
    }

    pub fn end(&mut self, began: Timestamp) {
        self.0.take_if(|turn| turn.began == began);
    }

    pub fn holds_back(&self, began: Timestamp, now: Timestamp) -> bool {
        self.0.is_some_and(|turn| turn.began < began && (turn.claimed..turn.until).contains(&now))
    }
}
