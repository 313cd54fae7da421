//! When a request makes its next call.
//!
//! A call is *owed* when the last one has failed, has had its whole turn, or has gone to a server that a new hint names. Those
//! calls are always made, so one honest server is enough. [`crate::reaction`] says how soon one follows a failure. Any earlier call is a *hedge*, which is made
//! when a reply is late, and only if the client's budget allows it. A client that has no open connection makes two at once,
//! since it may draw a second bad server.
//!
//! While a publisher [finds the network calm](ServerSelector::is_calm), a late reply is its server's fault, and a request may
//! *search*: a query then hedges until it has called f + 1 servers, and a late write goes to two more at once, or to
//! fewer if the hint names most of the f that may be faulty.
//! A hint can be minutes old when an overload begins. So a search overdraws the budget, and only a new client's query may
//! begin one while that is spent.
//!
//! No hedge cures a slowness that all servers share, and every visitor's budget starts full. So while a publisher reports one,
//! each call has [that long](ServerSelector::shared_delay) to itself, and no write is copied early. If it reports an overload,
//! turns are as long as on a full link, also for a write, and a query's late calls go by the rota.
//!
//! An overloaded server refuses at once, so silence means a bad server, and the first f + 1 servers are asked quickly.
//! If they are all silent, a link is at fault and no call can help. So turns are then long for the first half of the time,
//! and only after that do the remaining servers get short ones. At the end the first few are called again, since the
//! client's own link may have been down. See `docs/overload.md`.

use super::slotted_retries;
use crate::reaction::{Cause, Reaction, Situation};
use crate::{Call, Expected, Fault, Limits, selector::ServerSelector};
use std::time::Duration;

/// How long a server has to itself when there is no hedge.
pub const TURN: Duration = Duration::from_millis(1500);
/// The same once a query has gone to more than f servers, or was slow to connect. Through a full link a reply can take seconds.
const QUERY_TURN: Duration = Duration::from_secs(5);
/// A reset may mean an overload. So a new client then puts off its third call, as far as its target of 600 ms allows.
const RESET_GRACE: Duration = Duration::from_millis(40);
/// If the reply may be long, a new client's second call has this lead over its third. A near server has begun to send by then.
const LONG_REPLY_LEAD: Duration = Duration::from_millis(50);
/// One write in 22 draws two of three bad servers, and should still take under 4 s. So its second turn is short.
const SECOND_WRITE_TURN: Duration = Duration::from_millis(1200);
/// Only one write in 220 draws three bad servers among twelve.
const WRITE_HEDGES_MAX: u32 = 2;
/// A long reply is arriving if this much of it comes in each spell of patience. Less is a trickle.
const ARRIVING_BYTES_MIN: usize = 4 << 10;

/// A request joins the rota once so many of its attempts to connect have been ignored. After only one, a few
/// losses would flood a server that the chain may need.
const IGNORED_BEFORE_SLOTS: u32 = 2;
/// It leaves the rota once it has only a turn left, and this much for each server that it has yet to ask.
const LAST_TURN: Duration = Duration::from_millis(600);

/// A short query has gone to every server within this time, however long its timeout.
const FIRST_ROUND: Duration = Duration::from_secs(20);
/// A query's further calls are its late retries. Among twelve servers they begin halfway to its timeout.
const EARLY_CALLS: u32 = 5;
/// A query keeps time for so many further calls. They go to servers that were busy, or else to those asked first.
const SECOND_CALLS: u32 = 2;
/// The time between further calls, once every server has been asked. The least is about one block.
pub const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// When a write that searches is hedged. With the usual `patience` that is after 0.7 s, when nearly every receipt has come, and
/// another can still come within 1.5 s.
pub fn write_hedge_delay(patience: Duration, selector: &ServerSelector, now: Duration) -> Duration {
    selector.patience(None, patience / 20 * 7, now)
}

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
    /// What `owed_at` becomes if the link turns out to be full.
    owed_on_full_link_at: Duration,
    /// Whether a handshake of this query was slow. A later one that happens to be prompt does not undo that.
    is_link_full: bool,
    /// How many attempts to connect have got no answer at all, as when a full link or its server drops them.
    ignored: u32,
    /// Whether it has been refused in an overload, or has gone unanswered in one that a publisher reports.
    is_crowded_out: bool,
    late_at: Duration,
    /// Whether the latest call is late, and no hedge was allowed.
    is_hedge_held_back: bool,
    first_late_at: Duration,
    called_at: Duration,
    first_write_turn_ends: Duration,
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
    faults: u32,
    /// Whether it fetches a state, or a later page of an answer. Few requests do, and they meet every bad server in turn.
    /// So their turns are short, and any failure brings the next call.
    pub is_bulk: bool,
    pub is_write: bool,
    may_double: bool,
    /// Whether the budget had a hedge left when it began.
    may_search: bool,
    is_searching: bool,
    /// How long a large write takes to send on a slow link.
    pub upload: Duration,
    hedging: bool,
    /// See [`ServerSelector::doubt_favourite`].
    pub has_doubt: bool,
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
            owed_on_full_link_at: now,
            is_link_full: false,
            ignored: 0,
            is_crowded_out: false,
            late_at: now,
            is_hedge_held_back: false,
            first_late_at: now,
            called_at: now,
            first_write_turn_ends: now,
            patience: Duration::ZERO,
            backoff_max: BACKOFF_MAX.min(timeout / (selector.servers() as u32 + 4)).max(BACKOFF_MIN),
            bytes_heard: 0,
            is_arriving: false,
            calls: 0,
            second_calls: if expected == Expected::Held { 0 } else { SECOND_CALLS },
            has_asked_all: false,
            faults: selector.faults as u32,
            is_bulk: limits.undated,
            is_write: false,
            may_double: expected == Expected::Held || !selector.is_connected(now),
            may_search: !selector.budget.is_spent(now),
            is_searching: false,
            upload: Duration::ZERO,
            hedging: limits.hedging,
            has_doubt: false,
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
        // Two long replies at once would each take twice as long. But most answers that may be long are not.
        self.may_double &= self.expected != Expected::Long || self.bytes_heard == 0 && !self.is_bulk;
        let is_arriving = std::mem::take(&mut self.bytes_heard) >= ARRIVING_BYTES_MIN;
        self.is_arriving = self.expected == Expected::Long && is_arriving && now < self.half_time;
        if self.is_arriving {
            self.late_at = now.saturating_add(self.patience).min(self.half_time);
            self.owed_at = self.owed_at.max(self.late_at);
            return false;
        }
        let is_new = self.is_plain_query() && !selector.is_connected(now);
        self.is_searching = selector.is_calm(now) && !self.is_bulk && (self.may_search || is_new);
        let is_crowded = selector.budget.suspects_full_link() || selector.is_hinted_overloaded(now);
        if self.is_searching {
            self.is_link_full = false;
        } else if self.calls > 0 && self.is_plain_query() && is_crowded {
            self.is_link_full = true;
            self.is_crowded_out |= selector.is_hinted_overloaded(now);
            self.owed_at = self.owed_at.max(self.owed_on_full_link_at);
        } else if self.calls > 0 && self.is_small_write() && selector.is_hinted_overloaded(now) {
            self.owed_at = self.owed_at.max(self.owed_on_full_link_at);
        }
        let alone_until = self.called_at + selector.shared_delay(now);
        if now < self.owed_at.min(alone_until) {
            (self.late_at, self.is_hedge_held_back) = (alone_until, true);
            return false;
        }
        let may_hedge = self.is_searching || selector.may_hedge(now);
        let is_due = now >= self.owed_at || self.is_worth_hedging(selector, now) && may_hedge;
        self.is_hedge_held_back = !is_due;
        if !is_due {
            self.late_at = self.owed_at;
        }
        is_due
    }

    pub fn reconsider_hedge(&mut self, are_awaited_down: bool, now: Duration) {
        if are_awaited_down {
            self.owed_at = self.owed_at.min(now);
            self.owed_on_full_link_at = self.owed_at;
        } else if self.is_hedge_held_back {
            self.late_at = self.late_at.min(now);
        }
    }

    /// Whether its calls go by the [`slotted_retries`]. They never do for so long that a server could miss its turn.
    pub fn uses_retry_slots(&self, unasked: usize, now: Duration) -> bool {
        self.ignored >= IGNORED_BEFORE_SLOTS
            && (unasked == 0 || now + TURN + LAST_TURN * unasked as u32 <= self.turns_end)
    }

    /// Whether it is a query that an overload has kept out for half of its first round, and is still within that round.
    fn is_retrying_late(&self, now: Duration) -> bool {
        self.is_crowded_out && now < self.turns_end && self.turns_end - now <= now.saturating_sub(self.began)
    }

    /// Whether its next call must wait for a slot. It never waits for so long that a call could be left unmade.
    pub fn yields_to_first_calls(&self, unasked: usize, now: Duration) -> bool {
        let to_come = unasked as u32 + self.second_calls.saturating_sub(1);
        self.is_retrying_late(now) && now + TURN + LAST_TURN * to_come < self.turns_end
    }

    pub fn is_late(&self, took: Duration) -> bool {
        took > self.patience
    }

    /// [`Call::has_low_priority`] for the latest call. Few clients wait beyond the first round, and those must get through in the end.
    pub fn has_low_priority(&self, is_hedge: bool, now: Duration) -> bool {
        let is_late_retry = self.calls > EARLY_CALLS && now.saturating_sub(self.began) < FIRST_ROUND;
        !self.is_write && !self.is_bulk && (is_hedge || is_late_retry)
    }

    pub fn is_hedge(&self, now: Duration) -> bool {
        now < self.owed_at
    }

    /// A call was made, after which `unasked` servers have yet to be asked.
    pub fn called(&mut self, selector: &mut ServerSelector, patience: Duration, unasked: usize, now: Duration) {
        if self.is_hedge(now) {
            selector.budget.spend(now);
        }
        if self.calls == 0 && self.expected == Expected::Short {
            self.has_doubt = selector.take_doubt(now);
            self.may_double |= self.has_doubt;
        }
        self.calls += 1;
        let had_asked_all = std::mem::replace(&mut self.has_asked_all, unasked == 0);
        self.second_calls = self.second_calls.saturating_sub(u32::from(had_asked_all));
        self.patience = patience;
        self.called_at = now;
        self.bytes_heard = 0;
        self.owed_at = now + self.turn(unasked, now);
        self.owed_on_full_link_at = now + self.turn_of_at_least(QUERY_TURN, unasked, now);
        if self.expected == Expected::Held && self.calls == 2 && self.may_double {
            self.owed_at = self.owed_at.min(self.first_write_turn_ends.max(now + SECOND_WRITE_TURN));
        }
        // A write that was refused everywhere and has now got through must wait for a block like any other.
        if self.is_write && unasked == 0 && selector.is_overloaded(now) {
            self.owed_at = self.owed_at.max(now + patience.min(self.deadline.saturating_sub(now) / 2));
        }
        self.late_at = match self.calls {
            _ if unasked == 0 => self.owed_at,
            1 if self.is_small_write() => now + write_hedge_delay(patience, selector, now),
            2 if self.is_small_write() && self.may_double => self.first_late_at.max(now),
            _ if self.expected == Expected::Held => self.owed_at,
            1 if self.has_doubt => now,
            // If the first call failed at once, the second has time to answer alone.
            2 if self.may_double && self.expected == Expected::Long => self.first_late_at.max(now + LONG_REPLY_LEAD),
            2 if self.may_double => self.first_late_at.max(now),
            // A fourth call that waited for the third would be answered after more than a second.
            3 if self.is_searching && !self.may_double => now,
            _ => now.saturating_add(patience),
        };
        if self.calls == 1 {
            self.first_late_at = self.late_at;
            self.first_write_turn_ends = self.owed_at;
        }
    }

    /// A write waits for a block wherever it is sent. And once more than f servers have been asked, an honest one has.
    fn is_worth_hedging(&self, selector: &ServerSelector, now: Duration) -> bool {
        let may_copy = self.is_searching && self.is_small_write() && selector.shared_delay(now).is_zero();
        let write_hedges = if may_copy { selector.unknown_faults(now) } else { 0 };
        self.hedging
            && match self.expected {
                Expected::Held => self.calls <= WRITE_HEDGES_MAX.min(write_hedges as u32),
                _ => self.has_short_turns(),
            }
    }

    fn is_small_write(&self) -> bool {
        self.is_write && self.upload.is_zero()
    }

    fn has_short_turns(&self) -> bool {
        !self.is_plain_query() || !self.is_link_full && self.calls <= self.faults.max(2)
    }

    fn is_plain_query(&self) -> bool {
        !self.is_bulk && self.expected != Expected::Held
    }

    /// How long the latest call has to itself.
    fn turn(&self, unasked: usize, now: Duration) -> Duration {
        self.turn_of_at_least(if self.has_short_turns() { TURN } else { QUERY_TURN }, unasked, now)
    }

    /// The same, if it is to last for `least` where time allows.
    fn turn_of_at_least(&self, least: Duration, unasked: usize, now: Duration) -> Duration {
        let waited = now.saturating_sub(self.began);
        // However short the timeout, the last server must get its turn after all the others stayed silent.
        let last_turns = if self.upload.is_zero() { 2 } else { 4 };
        let to_come = unasked as u32 + self.second_calls;
        let share = self.turns_end.saturating_sub(now) / (to_come + last_turns);
        if self.is_retrying_late(now) && to_come == 1 && unasked == 0 {
            (self.turns_end - now).saturating_sub(TURN + LAST_TURN).max(BACKOFF_MIN)
        } else if self.uses_retry_slots(unasked, now) || to_come > 0 && self.yields_to_first_calls(unasked, now) {
            // A whole slot could miss the next one.
            slotted_retries::SLOT / 2
        } else if unasked > 0 {
            let half = (self.turns_end - self.began) / 2;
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

    pub fn failed(&mut self, selector: &ServerSelector, fault: &Fault, was_hedge: bool, unasked: usize, now: Duration) {
        let cause = Cause::of(fault);
        match fault {
            Fault::WasIdle => self.calls = self.calls.saturating_sub(1),
            Fault::Dropped => self.first_late_at = self.first_late_at.saturating_add(RESET_GRACE),
            // A true reply takes as long as this lie did, so the second could not come before the third call is due.
            _ if fault.is_lie() && self.is_plain_query() && self.is_late(2 * now.saturating_sub(self.began)) => {
                self.first_late_at = now;
            }
            _ => self.may_double &= cause != Cause::Nobody,
        }
        self.bytes_heard = 0;
        // This call too may have fallen into a time when the client's link was down. One that had all its time outlasted that.
        let was_lost = cause == Cause::Silence && now < self.began.saturating_add(Call::TIME_MAX);
        self.second_calls += u32::from(was_hedge && was_lost && !self.is_bulk);
        let is_small = !self.is_bulk && self.upload.is_zero();
        self.ignored += u32::from(is_small && cause == Cause::Silence && selector.budget.suspects_full_link());
        self.is_crowded_out |= cause == Cause::Load && self.is_plain_query() && selector.is_overloaded(now);
        // A server puts a write ahead of the crowd, but only once it has a connection.
        let is_write_shut_out = self.is_write && matches!(fault, Fault::NotConnected(_) | Fault::Dropped);
        // Such a refusal has cost its server a handshake, so fewer are followed up at once.
        let is_third_busy = self.calls > 2 && matches!(fault, Fault::Refused { status: 429, .. });
        let reaction = cause.reaction(Situation {
            is_widespread: is_third_busy || selector.is_widespread(cause, now),
            was_hedge,
            is_hurried: self.is_bulk || self.turns_end - self.began < QUERY_TURN || is_write_shut_out,
            was_alone: self.calls <= 1 || !self.upload.is_zero(),
        });
        let is_owed_now = reaction == Reaction::CallNow && (unasked > 0 || cause == Cause::Nobody);
        self.owed_at = self.owed_at.min(if is_owed_now { now } else { now + self.turn(unasked, now) });
        let long_turn = if is_owed_now { Duration::ZERO } else { self.turn_of_at_least(QUERY_TURN, unasked, now) };
        self.owed_on_full_link_at = self.owed_on_full_link_at.min(now + long_turn);
        self.late_at = if reaction == Reaction::Hedge && unasked > 0 { now } else { self.owed_at };
    }

    /// There is nobody to call before `until`, or at all.
    pub fn rest(&mut self, until: Option<Duration>) {
        self.late_at = until.unwrap_or(self.deadline);
        self.is_hedge_held_back = false;
        self.owed_at = self.owed_at.max(self.late_at);
    }
}
