//! Donors as they really come. Each is a device that is new or has slept for days, and four in five are browsers.
//!
//! Visits arrive in an open loop. Each asks three to seven queries in turn, so a donor who waits for an answer asks nothing
//! else and brings no other donor. Nobody gives up.

use futures_util::future::{Either, select};
use serde::{Deserialize, Serialize};
use std::{
    ops::Range,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::sync::Notify;
use troth_testkit::workload::Dice;

pub const QUERIES: Range<u64> = 3..8;
pub const QUERIES_MEAN: f64 = 5.0;
const BROWSER_PERCENT: u64 = 80;
const RETURNING_PERCENT: u64 = 50;
/// After so many think times, visits end about as often as they begin.
const THINK_TIMES_UNTIL_STEADY: u64 = 6;

/// A visit holds its connection for about four think times, and then lingers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visits {
    /// The mean time from an answer to the visitor's next query.
    pub think_ms: u64,
    /// How long a visitor keeps its connection after its last answer.
    pub linger_ms: u64,
    /// Whether the crowd is the impatient one, in place of real visitors.
    #[serde(default)]
    pub impatient: bool,
    /// Whether each visitor knows of no publisher, and so cross-checks.
    #[serde(default)]
    pub surveys: bool,
}

/// What is drawn for a visit as it begins.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    pub queries: u64,
    pub is_browser: bool,
    /// Whether its home holds an old header, so that its first reply must prove its descent from that.
    pub is_returning: bool,
}

/// The visitors that are not waiting for an answer. They leave early when the load is short of sockets.
#[derive(Default)]
pub struct Idlers {
    thinking: Lounge,
    lingering: Lounge,
}

#[derive(Default)]
struct Lounge {
    count: AtomicUsize,
    leave: Notify,
}

impl Visits {
    /// How long real visitors take to reach the rate of queries that was asked for.
    pub fn seconds_until_steady(&self) -> u64 {
        if self.impatient { 0 } else { (THINK_TIMES_UNTIL_STEADY * self.think_ms).div_ceil(1000) }
    }

    pub(super) fn draw_think_time(&self, dice: &mut Dice) -> Duration {
        Duration::from_millis(self.think_ms).mul_f64(2.0 * dice.fraction())
    }
}

impl Visit {
    pub fn draw(dice: &mut Dice) -> Self {
        Self {
            queries: dice.within(QUERIES),
            is_browser: dice.percent(BROWSER_PERCENT),
            is_returning: dice.percent(RETURNING_PERCENT),
        }
    }
}

impl Idlers {
    /// Waits for `time`. Returns false if the visitor was sent away before that.
    pub async fn rest(&self, time: Duration, will_ask_again: bool) -> bool {
        let lounge = if will_ask_again { &self.thinking } else { &self.lingering };
        lounge.count.fetch_add(1, Relaxed);
        let has_rested =
            matches!(select(pin!(tokio::time::sleep(time)), pin!(lounge.leave.notified())).await, Either::Left(_));
        lounge.count.fetch_sub(1, Relaxed);
        has_rested
    }

    /// Sends one visitor away. One that only lingers goes first. Returns false if none is idle.
    pub fn cut_one_short(&self) -> bool {
        let lounge = [&self.lingering, &self.thinking].into_iter().find(|lounge| lounge.count.load(Relaxed) > 0);
        lounge.inspect(|lounge| lounge.leave.notify_one()).is_some()
    }
}
