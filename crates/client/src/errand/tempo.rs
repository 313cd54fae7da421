//! When an errand makes its next call.
//!
//! A call is *owed* when the last one failed, or has had its whole turn. Those calls are always made, so one honest
//! server is enough. Any earlier call is *spare*: it may add to an overload, so the client has a budget of them.
//! - One is made when a reply is late, or when a server is busy.
//! - One follows the second call of a write, or of a client that has no open connection. With 3 bad servers of 12, one
//!   such client in 22 draws two of them in a row, and cannot afford to wait for both.
//!
//! The more servers are late, the likelier it is that all are, and that no call can help. So turns double at first, and
//! only then do the remaining servers get short ones.
//!
//! Most clients are new, and so no budget can protect the servers. What does is that the schedule of one errand is
//! bounded, however quickly its calls fail. Once every server has been asked, it backs off as a whole.

use crate::{Expected, Fault, Limits, choice::Choice};
use std::time::Duration;

/// How long a server has to itself when no call can be spared.
pub const TURN: Duration = Duration::from_millis(1500);
/// A server on trial that is as near as most answers within this time, and no other is called.
const TRIAL_HEAD_START: Duration = Duration::from_millis(60);
/// Time for the second server of a late write to prove a backlog, before a third is asked.
const BACKLOG_WAIT: Duration = Duration::from_millis(400);
/// A long reply is arriving if this much of it comes in each spell of patience. Less is a trickle.
const ARRIVING_BYTES_MIN: usize = 4 << 10;

/// A short query has gone to every server within this many times the patience, which is usually 4.8 s. A server cannot
/// tell an old query from a new one before it has paid for the handshake, so an overload lasts for as long as old
/// queries keep calling.
const FIRST_ROUND: u32 = 24;
/// The time between further calls, once every server has been asked. The least is about one block.
pub const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Tempo {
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
    may_double: bool,
    /// How long a large write takes to send on a slow link.
    pub upload: Duration,
    hedging: bool,
    /// See [`Choice::begin_trial`].
    pub is_trial: bool,
}

impl Tempo {
    pub fn new(expected: Expected, choice: &Choice, limits: &Limits, now: Duration) -> Self {
        let timeout = limits.timeout;
        let first_round = match expected {
            Expected::Short => choice.patience(None, limits.patience, now).saturating_mul(FIRST_ROUND),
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
            backoff_max: BACKOFF_MAX.min(timeout / (choice.servers() as u32 + 4)).max(BACKOFF_MIN),
            bytes_heard: 0,
            is_arriving: false,
            calls: 0,
            may_double: match expected {
                Expected::Short => !choice.is_connected(now),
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

    pub fn is_due(&mut self, choice: &Choice, now: Duration) -> bool {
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
        let is_due = now >= self.owed_at || self.hedging && (self.is_free() || choice.can_spare_a_call(now));
        if !is_due {
            self.late_at = self.owed_at;
        }
        is_due
    }

    fn is_free(&self) -> bool {
        self.is_trial && self.calls < 3
    }

    /// Whether a short answer that took this long was late. A long one or a receipt may take its time.
    pub fn is_late(&self, took: Duration) -> bool {
        self.expected == Expected::Short && took > self.patience
    }

    pub fn is_spare(&self, now: Duration) -> bool {
        now < self.owed_at
    }

    /// A call was made, after which `unasked` servers have yet to be asked.
    pub fn called(&mut self, choice: &mut Choice, patience: Duration, unasked: usize, now: Duration) {
        if self.is_spare(now) && !self.is_free() {
            choice.spare_a_call(now);
        }
        if self.calls == 0 && self.expected == Expected::Short {
            self.is_trial = choice.begin_trial(now);
            self.may_double |= self.is_trial;
        }
        self.calls += 1;
        self.patience = patience;
        self.bytes_heard = 0;
        self.owed_at = now + self.turn(unasked, now);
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
        if unasked > 0 {
            // However short the timeout, the last server must get its turn after all the others stayed silent.
            let last_turns = if self.upload.is_zero() { 2 } else { 4 };
            let share = self.turns_end.saturating_sub(now) / (unasked as u32 + last_turns);
            let half = (self.turns_end - self.began) / 2;
            // The first servers may be silent, so the next ones too have a slow link to themselves, while time allows.
            let upload = self.upload.min((half * 8 / 5).saturating_sub(waited));
            TURN.max(self.patience).max(waited).min(share.max(half.saturating_sub(waited))).max(upload)
        } else {
            (waited / 2).min(self.backoff_max).max(BACKOFF_MIN)
        }
    }

    pub fn failed(&mut self, fault: &Fault, unasked: usize, now: Duration) {
        match fault {
            Fault::WasIdle => self.calls -= 1,
            _ => self.may_double &= !fault.is_blameless(),
        }
        self.bytes_heard = 0;
        if unasked == 0 && !fault.is_blameless() {
            self.owed_at = self.owed_at.min(now + self.turn(unasked, now));
            self.late_at = self.owed_at;
        } else {
            self.owed_at = if fault.is_busy() { self.owed_at.min(now + TURN) } else { now };
            self.late_at = now;
        }
    }

    /// There is nobody to call before `until`, or at all.
    pub fn rest(&mut self, until: Option<Duration>) {
        self.late_at = until.unwrap_or(self.deadline);
        self.owed_at = self.owed_at.max(self.late_at);
    }
}
