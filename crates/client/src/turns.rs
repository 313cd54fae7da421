//! Keeps a slow request from being overtaken for ever.
//!
//! A reply below the floor is refused, and quick requests raise the floor with every block. So a request whose reply
//! takes longer than a block would never get one. Once it has been overtaken, those that began after it wait for it.

use std::time::Duration;

/// How often an errand that is held back looks whether it still is.
const GLANCE: Duration = Duration::from_millis(10);

/// Errands are known by when they began. All times are by the steady clock.
#[derive(Debug, Default)]
pub(crate) struct Turns(Option<Turn>);

#[derive(Debug)]
struct Turn {
    began: Duration,
    until: Duration,
}

impl Turns {
    /// An errand's call was overtaken after it `took` so long. The oldest such errand has the turn, so each gets it.
    pub fn claim(&mut self, began: Duration, took: Duration, now: Duration) {
        if self.0.as_ref().is_none_or(|turn| began <= turn.began || turn.until <= now) {
            // It ends by itself too, since the errand may be dropped.
            self.0 = Some(Turn { began, until: now + 2 * took + GLANCE });
        }
    }

    pub fn end(&mut self, began: Duration) {
        self.0.take_if(|turn| turn.began == began);
    }

    /// When to look again, if that errand may not call now. It keeps half of its `timeout` for itself.
    pub fn held_until(&self, began: Duration, timeout: Duration, now: Duration) -> Option<Duration> {
        let holds = |turn: &&Turn| turn.began < began && now < turn.until && now - began < timeout / 2;
        self.0.as_ref().filter(holds).map(|_| now + GLANCE)
    }
}
