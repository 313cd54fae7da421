//! How long a whole answer may take.
//!
//! An answer starts with the client's timeout, and waiting for a page uses that up. Progress earns time back, up to the
//! timeout again. So an export of any length finishes, and pages that get nowhere end in a timeout. The time that the
//! caller takes between pages does not count.
//!
//! Each server may waste two turns free of charge, and is passed over once it has wasted one. Otherwise enough lying
//! mirrors could use up the time before an honest server is asked.
//!
//! The same goes for servers that fail. A page may be small, on a slow link or from a liar, and then cannot earn back the
//! time that it took to find a server that sends it.
//!
//! That free time serves to find an honest server, which completes a small answer at once. So once every server has had a
//! turn, an answer that has not shown itself to be long has only its timeout.
//!
//! A page earns one second for each 4 KiB of rows and seals between its cursors, so empty and padded pages earn
//! nothing. In each round of a sort, a row earns at most once for each index and once besides. A page that finishes its
//! scans earns the whole timeout back. An answer counts as long once its pages have earned half of the timeout, or one
//! was cut off as too slow.

use crate::{Accepted, Error, Failure, Failures, Fault, request::TURN};
use std::{mem, ops::Range, time::Duration};
use troth_verify::{ScanResults, Verified};

/// The slowest progress that keeps an answer alive. It is less than a 2G link carries.
const PROGRESS_BYTES_PER_SECOND: u64 = 4 << 10;
/// With a short timeout, turns are short too.
const TURNS_PER_TIMEOUT_MIN: u32 = 8;
/// On a slow link a turn is this many times as long, since one honest page that gets nowhere may take 4 s.
const SLOW_LINK_TURNS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct TimeBudget {
    /// How much of the timeout is gone.
    used: Duration,
    /// When the latest page came.
    charged_until: Duration,
    turn: Duration,
    /// How long pages have waited for other servers' calls, less what progress has earned beyond `used`.
    excused: Duration,
    servers: u32,
    /// Each server that has sent a page, and how much longer its pages took than they earned.
    wasted: Vec<(usize, Duration)>,
    /// Whether each server has sent a page, failed, or let a whole turn pass.
    has_had_turn: Vec<bool>,
    /// How long all pages have taken, and what they have earned.
    waited: Duration,
    earned: Duration,
    /// Within a write, each page is given only what is left of it.
    first_timeout: Duration,
}

/// How one page went.
pub(super) struct Timing {
    pub took: Duration,
    /// Whether its server has now wasted a whole turn.
    pub is_stalling: bool,
}

impl TimeBudget {
    pub fn after(waited: Duration) -> Self {
        Self { used: waited, waited, ..Self::default() }
    }

    /// Returns how long the page may take.
    pub fn begin_page(&mut self, timeout: Duration, servers: usize, is_link_slow: bool) -> Result<Duration, Error> {
        self.servers = servers as u32;
        self.turn = TURN.min(timeout / TURNS_PER_TIMEOUT_MIN);
        self.has_had_turn.resize(servers, false);
        self.first_timeout = self.first_timeout.max(timeout);
        let mut left = timeout.saturating_sub(self.used);
        if self.earned < timeout / 2 && !is_link_slow {
            let search = if self.has_had_turn.contains(&false) { self.turn * self.servers } else { Duration::ZERO };
            left = left.min(self.first_timeout.saturating_sub(self.waited).max(search));
        }
        if left.is_zero() {
            let stalled = |&(server, _): &(usize, Duration)| Failure { server, fault: Fault::Stalled };
            return Err(Error::Timeout(Failures(self.wasted.iter().map(stalled).collect())));
        }
        Ok(left)
    }

    pub fn end_page(
        &mut self,
        reply: &Accepted<Verified<ScanResults>>,
        Range { start, end }: Range<Duration>,
    ) -> Timing {
        let took = end.saturating_sub(start);
        // Pages may overlap, and the same moment must not be charged twice.
        let waited = end.saturating_sub(start.max(mem::replace(&mut self.charged_until, end)));
        let server = reply.warrant.server;
        let pieces = &reply.value.pieces;
        let place = self.wasted.iter().position(|(sender, _)| *sender == server);
        let earned = match place {
            _ if pieces.iter().all(|piece| piece.end.is_none()) => Duration::MAX,
            Some(_) => time_for(pieces.iter().map(|piece| piece.cost.progress_bytes as u64).sum()),
            // An honest first page may be spent on finding out that the index does not suit the order.
            None => time_for(reply.warrant.wire_bytes),
        };
        self.waited += waited;
        self.earned = self.earned.saturating_add(earned);
        for (server, has_had_turn) in self.has_had_turn.iter_mut().enumerate() {
            *has_had_turn |= reply.call.had_turns.contains(&server);
        }

        let wasted = match place {
            Some(place) => &mut self.wasted[place].1,
            None => &mut self.wasted.push_mut((server, Duration::ZERO)).1,
        };
        let turn = if reply.call.page_halvings > 0 { SLOW_LINK_TURNS * self.turn } else { self.turn };
        let free = (2 * turn).saturating_sub(*wasted).min(took.saturating_sub(earned));
        *wasted = wasted.saturating_add(took).saturating_sub(earned);
        let charged = waited.saturating_sub(free);
        let excusable = (2 * SLOW_LINK_TURNS * self.turn * self.servers.saturating_sub(1)).saturating_sub(self.excused);
        let excused = charged.min(took.saturating_sub(reply.call.took)).min(excusable);
        self.excused += excused;
        self.used = self.used.saturating_add(charged - excused);
        self.excused = self.excused.saturating_sub(earned.saturating_sub(self.used));
        self.used = self.used.saturating_sub(earned);
        Timing { took, is_stalling: *wasted > turn }
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_millis(bytes * 1000 / PROGRESS_BYTES_PER_SECOND)
}
