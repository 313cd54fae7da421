//! When an errand makes its next call.
//!
//! A call is *owed* when the last one failed, or has had its whole turn. Those calls are always made, so one honest
//! server is enough. Any earlier call is *spare*: it may add to an overload, so the phone has a budget of them.
//! - One is made when a reply is late, or when a server says that it is busy.
//! - One goes out together with the second call of a write, or of a phone that has no open connection. With 3 bad
//!   servers of 12, one such phone in 22 draws two of them in a row, and cannot afford to wait for both.
//!
//! The more servers are late, the likelier it is that all are, and that no call can help. So turns double for the first
//! half of the time, and only then do the remaining servers get short ones.

use crate::{Expected, Fault, Limits, choice::Choice};
use std::time::Duration;

/// How long a server has to itself when no call can be spared.
pub const TURN: Duration = Duration::from_millis(1500);
/// When two servers are late, all may be. So the second has this many times the patience, in which to say so.
const SECOND_THOUGHTS: u32 = 4;
/// Time for the second server of a late write to prove a backlog, before a third is asked.
const BACKLOG_WAIT: Duration = Duration::from_millis(400);
/// A long reply is arriving if this much of it comes in each spell of patience. Less is a trickle.
const ARRIVING_BYTES_MIN: usize = 4 << 10;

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
    patience: Duration,
    /// Since the last call, or the last time that it would have been late.
    bytes_heard: usize,
    calls: u32,
    may_double: bool,
    hedging: bool,
}

impl Tempo {
    pub fn new(expected: Expected, choice: &Choice, limits: &Limits, now: Duration) -> Self {
        let timeout = limits.timeout;
        Self {
            expected,
            deadline: now.saturating_add(timeout),
            began: now,
            turns_end: now.saturating_add(if expected == Expected::Held {
                timeout.min(limits.life())
            } else {
                timeout
            }),
            half_time: now.saturating_add(timeout / 2),
            owed_at: now,
            late_at: now,
            patience: Duration::ZERO,
            bytes_heard: 0,
            calls: 0,
            hedging: limits.hedging,
            may_double: match expected {
                Expected::Short => !choice.is_connected(now),
                // Two at once would each take twice as long.
                Expected::Long => false,
                Expected::Held => true,
            },
        }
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
        if self.expected == Expected::Long && is_arriving && now < self.half_time {
            self.late_at = now.saturating_add(self.patience).min(self.half_time);
            self.owed_at = self.owed_at.max(self.late_at);
            return false;
        }
        let is_due = now >= self.owed_at || self.hedging && choice.can_spare_a_call(now);
        if !is_due {
            self.late_at = self.owed_at;
        }
        is_due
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
        if self.is_spare(now) {
            choice.spare_a_call(now);
        }
        (self.calls, self.patience, self.bytes_heard) = (self.calls + 1, patience, 0);
        self.owed_at = now + self.turn(unasked, now);
        self.late_at = match self.expected {
            Expected::Held if self.calls == 2 && self.may_double => now + BACKLOG_WAIT,
            _ if self.calls == 2 && self.may_double => now,
            Expected::Held => self.owed_at,
            _ if self.calls > 1 && !self.may_double => now.saturating_add(patience * SECOND_THOUGHTS),
            Expected::Short | Expected::Long => now.saturating_add(patience),
        };
    }

    fn turn(&self, unasked: usize, now: Duration) -> Duration {
        if unasked == 0 {
            return TURN;
        }
        // However short the timeout, the last server must get its turn after all the others stayed silent.
        let share = self.turns_end.saturating_sub(now) / (unasked as u32 + 2);
        let (waited, half) = (now.saturating_sub(self.began), (self.turns_end - self.began) / 2);
        TURN.max(self.patience).max(waited).min(share.max(half.saturating_sub(waited)))
    }

    pub fn failed(&mut self, fault: &Fault, now: Duration) {
        self.may_double &= !fault.is_blameless();
        (self.late_at, self.bytes_heard) = (now, 0);
        self.owed_at = if fault.is_busy() { self.owed_at.min(now + TURN) } else { now };
    }

    /// There is nobody to call before `until`, or at all.
    pub fn rest(&mut self, until: Option<Duration>) {
        self.late_at = until.unwrap_or(self.deadline);
        self.owed_at = self.owed_at.max(self.late_at);
    }
}
