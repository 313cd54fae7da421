//! When a request makes its next call.
//!
//! A call is *owed* when the last one failed, or has had its whole turn. Those calls are always made, so one honest
//! server is enough. Any earlier call is *spare*: it may add to an overload, so a client must earn it with answers.
//! - One is made when a reply is late, or when a server is busy.
//! - One follows the second call of a client that has no open connection, since it may have drawn two bad servers.
//!
//! The more servers are late, the likelier it is that all are, and that no call can help. So turns are long for the first
//! half of the time, and only then do the remaining servers get short ones. At the end the first two are called again,
//! since the client's own link may have been down.
//!
//! Each call to a further server is a handshake, so the schedule is bounded however quickly its calls fail. Among twelve
//! silent servers a query calls at 0, 5 and 10 s, and 14 times in all. See `docs/overload.md`.

use crate::{Expected, Fault, Limits, selector::ServerSelector};
use std::time::Duration;

/// How long a server has to itself when no call can be spared.
pub const TURN: Duration = Duration::from_millis(1500);
/// The same for a query's first reply. Through a full link that can take seconds, since lost packets must be sent again.
const QUERY_TURN: Duration = Duration::from_secs(5);
/// A server on trial that is as near as most answers within this time, and no other is called.
const TRIAL_HEAD_START: Duration = Duration::from_millis(60);
/// Time for the second server of a late write to prove a backlog, before a spare call goes to a third.
const BACKLOG_WAIT: Duration = Duration::from_millis(400);
/// One write in 22 draws two of three bad servers, and should still take under 4 s. So its second turn is short.
const SECOND_WRITE_TURN: Duration = Duration::from_millis(1200);
/// A long reply is arriving if this much of it comes in each spell of patience. Less is a trickle.
const ARRIVING_BYTES_MIN: usize = 4 << 10;

/// A short query has gone to every server within this time, however long its timeout.
const FIRST_ROUND: Duration = Duration::from_secs(20);
/// A query keeps time for so many further calls. They go to servers that were busy, or else to those asked first.
const SECOND_CALLS: u32 = 2;
/// So many failures of a kind that an overload causes each bring the next call at once. The next one cuts a turn to
/// [`TURN`], and any more leave the schedule as it is.
const QUICK_RETRIES: u32 = 2;
/// The time between further calls, once every server has been asked. The least is about one block.
pub const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct CallSchedule {
    pub expected: Expected,
    pub deadline: Duration,
    began: Duration,
    /// Every server must have had its turn by then. A write is of no use to one that hears of it after its expiry.
    turns_end: Duration,
    /// After this, even a reply that is arriving must let the other servers have their turns.
    half_time: Duration,
    pub owed_at: Duration,
    late_at: Duration,
    first_late_at: Duration,
    patience: Duration,
    /// It is short enough for every server to be asked a second time.
    backoff_max: Duration,
    /// Since the last call, or the last time that it would have been late.
    bytes_heard: usize,
    /// Whether a call is being put off because a long reply is arriving.
    pub is_arriving: bool,
    calls: u32,
    /// How many of [`SECOND_CALLS`] are still to come.
    second_calls: u32,
    has_asked_all: bool,
    /// How many calls have failed as they would in an overload.
    overloads: u32,
    /// Whether a server has lied, claimed another version, or shown a header far older than the newest. A slow network
    /// causes none of these, so the spare call that follows need not be earned.
    has_met_faulty: bool,
    called_at: Duration,
    /// Whether it fetches a state, or a later page of an answer. Few requests do, and they meet every bad server in turn.
    /// So their turns are short, and any failure brings the next call.
    pub is_bulk: bool,
    may_double: bool,
    /// How long a large write takes to send on a slow link.
    pub upload: Duration,
    hedging: bool,
    /// See [`ServerSelector::begin_trial`].
    pub is_trial: bool,
}

impl CallSchedule {
    pub fn new(expected: Expected, selector: &ServerSelector, limits: &Limits, now: Duration) -> Self {
        let timeout = limits.timeout;
        let first_round = match expected {
            Expected::Short => FIRST_ROUND,
            Expected::Long => timeout,
            Expected::Held => limits.life(),
        };
        Self {
            expected,
            deadline: now.saturating_add(timeout),
            began: now,
            turns_end: now.saturating_add(timeout.min(first_round)),
            half_time: now.saturating_add(timeout / 2),
            owed_at: now,
            late_at: now,
            first_late_at: now,
            patience: Duration::ZERO,
            backoff_max: BACKOFF_MAX.min(timeout / (selector.servers() as u32 + 4)).max(BACKOFF_MIN),
            bytes_heard: 0,
            is_arriving: false,
            calls: 0,
            second_calls: if expected == Expected::Held { 0 } else { SECOND_CALLS },
            has_asked_all: false,
            overloads: 0,
            has_met_faulty: false,
            called_at: now,
            is_bulk: limits.undated,
            may_double: match expected {
                Expected::Short => !selector.is_connected(now),
                // Two at once would each take twice as long.
                Expected::Long => false,
                Expected::Held => true,
            },
            upload: Duration::ZERO,
            hedging: limits.hedging,
            is_trial: false,
        }
    }

    /// No device can tell how much of an upload has arrived. A copy of one that is still on its way would slow it down.
    pub fn expect_upload(&mut self, upload: Duration) {
        (self.upload, self.may_double) = (upload, false);
    }

    pub fn hear(&mut self, bytes: usize) {
        self.bytes_heard = self.bytes_heard.saturating_add(bytes);
    }

    pub fn next(&self) -> Duration {
        self.owed_at.min(self.late_at).min(self.deadline)
    }

    pub fn is_due(&mut self, selector: &ServerSelector, now: Duration) -> bool {
        if now < self.next() {
            return false;
        }
        let is_arriving = std::mem::take(&mut self.bytes_heard) >= ARRIVING_BYTES_MIN;
        self.is_arriving = self.expected == Expected::Long && is_arriving && now < self.half_time;
        if self.is_arriving {
            self.late_at = now.saturating_add(self.patience).min(self.half_time);
            self.owed_at = self.owed_at.max(self.late_at);
            return false;
        }
        let is_due = now >= self.owed_at || self.hedging && (self.is_free() || selector.can_spare_a_call(now));
        if !is_due {
            self.late_at = self.owed_at;
        }
        is_due
    }

    fn is_free(&self) -> bool {
        self.calls < 3 && (self.is_trial || self.has_met_faulty)
    }

    /// Whether a short answer that took this long was late. A long one or a receipt may take its time.
    pub fn is_late(&self, took: Duration) -> bool {
        self.expected == Expected::Short && took > self.patience
    }

    pub fn is_spare(&self, now: Duration) -> bool {
        now < self.owed_at
    }

    /// A call was made, after which `unasked` servers have yet to be asked.
    pub fn called(&mut self, selector: &mut ServerSelector, patience: Duration, unasked: usize, now: Duration) {
        if self.is_spare(now) && !self.is_free() {
            selector.spare_a_call(now);
        }
        if self.calls == 0 && self.expected == Expected::Short {
            self.is_trial = selector.begin_trial(now);
            self.may_double |= self.is_trial;
        }
        self.calls += 1;
        let had_asked_all = std::mem::replace(&mut self.has_asked_all, unasked == 0);
        self.second_calls = self.second_calls.saturating_sub(u32::from(had_asked_all));
        self.called_at = now;
        self.patience = patience;
        self.bytes_heard = 0;
        self.owed_at = now + self.turn(unasked, now);
        if self.expected == Expected::Held && self.calls == 2 && self.may_double {
            self.owed_at = self.owed_at.min(self.first_late_at.max(now + SECOND_WRITE_TURN));
        }
        self.late_at = match self.expected {
            _ if unasked == 0 => self.owed_at,
            _ if self.calls == 1 && self.is_trial => now + TRIAL_HEAD_START,
            // If the first call failed at once, the second has time to answer alone.
            Expected::Held if self.calls == 2 && self.may_double => self.first_late_at.max(now + BACKLOG_WAIT),
            _ if self.calls == 2 && self.may_double => self.first_late_at.max(now),
            Expected::Held => self.owed_at,
            Expected::Short | Expected::Long => now.saturating_add(patience),
        };
        if self.calls == 1 {
            self.first_late_at = self.late_at;
        }
    }

    /// How long the latest call has to itself.
    fn turn(&self, unasked: usize, now: Duration) -> Duration {
        let waited = now.saturating_sub(self.began);
        // However short the timeout, the last server must get its turn after all the others stayed silent.
        let last_turns = if self.upload.is_zero() { 2 } else { 4 };
        let to_come = unasked as u32 + self.second_calls;
        let share = self.turns_end.saturating_sub(now) / (to_come + last_turns);
        if unasked > 0 {
            let half = (self.turns_end - self.began) / 2;
            let least = if self.is_bulk || self.expected == Expected::Held { TURN } else { QUERY_TURN };
            // The first servers may be silent, so the next ones too have a slow link to themselves, while time allows.
            let upload = self.upload.min((half * 8 / 5).saturating_sub(waited));
            least.max(self.patience).max(waited).min(share.max(half.saturating_sub(waited))).max(upload)
        } else {
            let (backoff, left) = ((waited / 2).min(self.backoff_max), self.deadline.saturating_sub(now));
            match self.second_calls {
                // The last call keeps the time that is left.
                0 if left < 2 * backoff => left,
                0 => backoff,
                _ => backoff.min(share),
            }
            .max(BACKOFF_MIN)
        }
    }

    pub fn failed(&mut self, fault: &Fault, unasked: usize, now: Duration) {
        match fault {
            Fault::WasIdle => self.calls -= 1,
            _ => self.may_double &= !fault.is_blameless(),
        }
        self.has_met_faulty |= fault.disqualifies() || matches!(fault, Fault::Lagging { .. });
        self.bytes_heard = 0;
        if unasked == 0 && !fault.is_blameless() {
            self.owed_at = self.owed_at.min(now + self.turn(unasked, now));
            self.late_at = self.owed_at;
        } else {
            self.overloads += u32::from(fault.may_be_overload());
            let turn_end = now + self.turn(unasked, now);
            let has_time = self.turns_end - self.began >= QUERY_TURN;
            self.owed_at = self.owed_at.min(match fault {
                _ if (self.is_bulk || !has_time) && !fault.is_busy() => now,
                Fault::Silent if self.calls > 1 && self.upload.is_zero() => turn_end,
                _ if !fault.may_be_overload() || self.overloads <= QUICK_RETRIES => now,
                _ if self.overloads == QUICK_RETRIES + 1 => turn_end.min(self.called_at + TURN),
                _ => turn_end,
            });
            self.late_at = now;
        }
    }

    /// There is nobody to call before `until`, or at all.
    pub fn rest(&mut self, until: Option<Duration>) {
        self.late_at = until.unwrap_or(self.deadline);
        self.owed_at = self.owed_at.max(self.late_at);
    }
}
