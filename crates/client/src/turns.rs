//! Keeps a slow request from being overtaken for ever.
//!
//! A reply below the floor is refused, and quick requests raise the floor with every block. So a request whose reply
//! takes longer than a block would never get one. Once it has been overtaken, those that began after it wait for it.
//!
//! All who share a home share the floor, so the turn is kept there too. At first it goes by the wall clock, so that the
//! turn of a process that has ended costs a later one nothing. But machines that share a home may disagree on that clock.
//! So a request that is overtaken again *insists*: all others wait for it, each client by its own monotonic clock, from when
//! it first sees that turn. No request waits for over half of its timeout.

use crate::Now;
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use troth_model::Timestamp;

/// How often a request that is held back looks whether it still is.
pub(crate) const GLANCE: Duration = Duration::from_millis(10);

/// Requests are known by when they began.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Turns {
    pub turn: Option<Turn>,
    /// The latest insistent turn that this client has seen, and when it ends by the monotonic clock. It is not stored.
    watched: Option<(Turn, Duration)>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Turn {
    began: Timestamp,
    claimed: Timestamp,
    /// How often its request had been overtaken before.
    repeats: u32,
    /// It ends by itself too, since the request may be dropped.
    millis: u32,
}

impl Turns {
    /// A request's call was overtaken after it `took` so long, as were `repeats` earlier ones. The oldest such request has
    /// the turn, so each gets it.
    pub fn claim(&mut self, began: Timestamp, repeats: u32, took: Duration, now: Now) {
        let is_taken = if repeats == 0 { self.holds_back(began, now) } else { self.is_with_older(began, now.wall) };
        if !is_taken {
            let millis = (2 * took + GLANCE).as_millis() as u32;
            self.turn = Some(Turn { began, claimed: now.wall, repeats, millis });
        }
    }

    /// A request that `is_tired` of waiting ends an insistent turn too. Otherwise a long one that its process has left
    /// behind would hold back every later process.
    pub fn end(&mut self, began: Timestamp, is_tired: bool) {
        self.turn.take_if(|turn| turn.began == began || is_tired && turn.repeats > 0);
    }

    pub fn holds_back(&mut self, began: Timestamp, now: Now) -> bool {
        let Some(turn) = self.turn.filter(|turn| turn.repeats > 0) else { return self.is_with_older(began, now.wall) };
        self.watched.take_if(|(watched, _)| *watched != turn);
        if now.steady >= self.watched.get_or_insert((turn, now.steady + turn.length())).1 {
            self.turn = None;
        }
        self.turn.is_some() && turn.began != began
    }

    fn is_with_older(&self, began: Timestamp, now: Timestamp) -> bool {
        self.turn
            .is_some_and(|turn| turn.began < began && turn.claimed <= now && now.since(turn.claimed) < turn.length())
    }
}

impl Turn {
    fn length(self) -> Duration {
        Duration::from_millis(self.millis.into())
    }
}
