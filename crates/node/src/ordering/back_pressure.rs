//! Slows writes while a validator lags, so that the chain does not wait long for it when it is next needed for a quorum.
//!
//! A validator *lags* while it is in touch, and has yet to sign the headers of blocks that cost over [`BACKLOG_MAX`]. Leaders
//! then order no more than `limits.work_per_s` together, each an equal part. So the chain goes at the pace of its slowest
//! validator or at that rate, whichever is quicker, and a faulty validator that claims to lag can slow it no further.
//!
//! A validator that returns from an absence is excused for as long as it gains quickly, since it will then catch up anyway.
//!
//! Voters hold faulty leaders to their parts. A liar could claim to lag to the voters alone, and so have an honest leader
//! refused. So a voter first *warns* all its peers, and a leader that has been warned keeps to its part too.
//!
//! Back-pressure delays writes, but must not make them fail. So leaders also order what is overdue in the mempool. They borrow
//! from their later parts for that, until 2f + 1 validators say that their mempools are *congested*. More than f of those are
//! honest, and a voter that hears it from so many stops counting. The laggard then falls further behind until the surge ends.
//!
//! All of this only chooses transactions and withholds first votes. It never decides whether a block is valid.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};
use troth_database::Allowance;
use troth_model::{Height, Rules, Timestamp};

/// It is about a second at the default `limits.work_per_s`.
const BACKLOG_MAX: u64 = 2_000_000;
/// A running validator repeats its newest signature, and any warning or word of congestion, twice a second.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// A validator that returns is excused for this long. Each block that it signs adds two thirds of that block's own time, up to
/// the same limit, so it must replay half as fast again as the chain goes.
const EXCUSED_MAX: Duration = Duration::from_secs(5);
/// Once a validator has lagged this long without a break, its peers warn each other.
const WARN_AFTER: Duration = Duration::from_secs(2);
/// And from then on they count what each leader orders.
const ENFORCE_AFTER: Duration = Duration::from_secs(3);
/// One member gets at most one part in so many, so that a lone import is borne by a far slower machine.
const MEMBER_PARTS: u64 = 7;
/// A member's unused time is saved up to this much, which outlasts the rounds of f faulty leaders in a row.
const MEMBER_SAVED_MAX: Duration = Duration::from_secs(4);
/// However much of its work faulty leaders have ordered, a member waits no longer for honest ones.
const MEMBER_DEBT_MAX: Duration = Duration::from_secs(6);

/// The certifier tells it of peers, and the executor of blocks.
#[derive(Clone)]
pub struct BackPressure(Arc<Mutex<State>>);

struct State {
    server: u16,
    faults: usize,
    leader_work_per_s: u64,
    member_work_per_s: u64,
    /// The work of the newest blocks, as far as it fits in [`BACKLOG_MAX`], and its sum.
    recent: VecDeque<(Height, u64)>,
    recent_work: u64,
    /// A peer that has not signed this height lags.
    due: Height,
    /// By peer. Each `SystemTime` here is by the monotonic clock.
    signed: BTreeMap<usize, LastSigned>,
    warned_at: Option<SystemTime>,
    /// When each validator last said that it is congested. This server is among them.
    congested_at: BTreeMap<usize, SystemTime>,
    /// Since when a peer has lagged, with no congestion.
    lagging_since: Option<SystemTime>,
    is_on: bool,
    /// Whether so many are congested that no honest voter counts this server's work.
    is_waived: bool,
    is_enforced: bool,
    /// Whether this server is itself behind. The blocks that it then executes may be from before any leader was warned.
    is_behind: bool,
    /// The date of the last block that was executed.
    now: Timestamp,
    /// The dates at which their work so far is paid for.
    leaders: BTreeMap<u16, Timestamp>,
    members: BTreeMap<i64, Timestamp>,
    /// The date of each leader's last block. Time that it left unused in that turn is lost.
    last_led: BTreeMap<u16, Timestamp>,
}

/// The header that a peer has last signed.
#[derive(Clone, Copy)]
struct LastSigned {
    height: Height,
    date: Timestamp,
    heard_at: SystemTime,
    /// For how long after that the peer does not count as lagging. Once that has run out, only another absence renews it.
    excused: Duration,
}

impl BackPressure {
    pub fn new(server: u16, servers: usize, work_per_s: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            server,
            faults: (servers - 1) / 3,
            leader_work_per_s: (work_per_s / servers as u64).max(1),
            member_work_per_s: (work_per_s / MEMBER_PARTS).max(1),
            recent: VecDeque::new(),
            recent_work: 0,
            due: Height(0),
            signed: BTreeMap::new(),
            warned_at: None,
            congested_at: BTreeMap::new(),
            lagging_since: None,
            is_on: false,
            is_waived: false,
            is_enforced: false,
            is_behind: false,
            now: Timestamp(0),
            leaders: BTreeMap::new(),
            members: BTreeMap::new(),
            last_led: BTreeMap::new(),
        })))
    }

    /// It is the peer's own word, so its signature need not have been checked.
    pub fn note_signed(&self, peer: usize, height: Height, date: Timestamp, now: SystemTime) {
        let signed = &mut self.0.lock().signed;
        let excused = signed.get(&peer).and_then(|last| match now.duration_since(last.heard_at).unwrap_or_default() {
            silence if silence >= SILENCE_MAX => Some(EXCUSED_MAX),
            silence if silence < last.excused => {
                Some(EXCUSED_MAX.min(last.excused - silence + date.since(last.date) / 3 * 2))
            }
            _ => None,
        });
        signed.insert(peer, LastSigned { height, date, heard_at: now, excused: excused.unwrap_or_default() });
    }

    pub fn note_warning(&self, now: SystemTime) {
        self.0.lock().warned_at = Some(now);
    }

    pub fn note_congested(&self, server: usize, now: SystemTime) {
        self.0.lock().congested_at.insert(server, now);
    }

    pub fn note_behind(&self, is_behind: bool) {
        self.0.lock().is_behind = is_behind;
    }

    /// Decides anew whether a peer lags. Returns whether the others are to be warned.
    pub fn review(&self, now: SystemTime) -> bool {
        let state = &mut *self.0.lock();
        let age = |time: SystemTime| now.duration_since(time).unwrap_or_default();
        let lags =
            |last: &LastSigned| last.height < state.due && (last.excused..SILENCE_MAX).contains(&age(last.heard_at));
        let laggard = state.signed.iter().find(|(_, last)| lags(last));
        state.congested_at.retain(|_, time| age(*time) < SILENCE_MAX);
        let congested = state.congested_at.len();
        let is_waived = congested > 2 * state.faults;
        if let Some((&peer, _)) = laggard.filter(|_| is_waived && !state.is_waived) {
            tracing::info!(
                peer,
                "a validator lags, but writes exceed limits.work_per_s, so it may fall further behind"
            );
        }
        state.is_waived = is_waived;
        state.lagging_since = laggard.map(|_| state.lagging_since.filter(|_| congested <= state.faults).unwrap_or(now));
        let lasted = state.lagging_since.map(age);
        let is_enforced = lasted >= Some(ENFORCE_AFTER);
        if let Some((&peer, _)) = laggard.filter(|_| is_enforced && !state.is_enforced) {
            tracing::info!(peer, "a validator lags, so writes are held to limits.work_per_s");
        }
        state.is_enforced = is_enforced;
        state.is_on = lasted.is_some() || state.warned_at.is_some_and(|time| age(time) < SILENCE_MAX);
        lasted >= Some(WARN_AFTER)
    }

    pub(super) fn is_on(&self) -> bool {
        self.0.lock().is_on
    }

    /// Takes each final block, once it has been executed, with each member's work in it.
    pub(super) fn observe(&self, height: Height, leader: u16, time: Timestamp, work: &BTreeMap<i64, u64>) {
        let state = &mut *self.0.lock();
        let total = work.values().sum();
        state.now = time;
        if total > 0 {
            state.recent.push_back((height, total));
            state.recent_work += total;
        }
        // No peer is expected to have signed the very newest.
        while state.recent_work > BACKLOG_MAX && state.recent.len() > 1 {
            let (height, work) = state.recent.pop_front().expect("it has two");
            (state.due, state.recent_work) = (height, state.recent_work - work);
        }

        let last_led = state.last_led.insert(leader, time).unwrap_or(time);
        let paid_at = state.leaders.entry(leader).or_default();
        // The f + 1 honest signers of the newest certificate are not behind, and they are enough to refuse a leader.
        let counted = if state.is_behind && leader != state.server { 0 } else { total };
        *paid_at = last_led.max(*paid_at).after(time_for(counted, state.leader_work_per_s));
        let earliest = Timestamp(time.0.saturating_sub(MEMBER_SAVED_MAX.as_millis() as u64));
        for (&member, &work) in work {
            let paid_at = state.members.entry(member).or_default();
            *paid_at = earliest.max(*paid_at).after(time_for(work, state.member_work_per_s));
        }

        // What was ordered while nobody lagged is no debt.
        let latest = if state.is_on { time.after(MEMBER_DEBT_MAX) } else { time };
        state.members.retain(|_, paid_at| {
            *paid_at = latest.min(*paid_at);
            *paid_at > earliest
        });
        for (&leader, paid_at) in &mut state.leaders {
            if !(state.is_enforced || state.is_on && !state.is_waived && leader == state.server) {
                *paid_at = time.min(*paid_at);
            }
        }
    }

    /// Lowers the allowance of this server's block, which is to be dated `time`, if a validator lags. It leaves room for the work
    /// of each member that is `overdue`.
    pub(super) fn restrict(
        &self,
        rules: &Rules,
        allowance: &mut Allowance,
        time: Timestamp,
        overdue: &BTreeMap<i64, u64>,
    ) {
        let state = self.0.lock();
        if !state.is_on {
            return;
        }
        let of = |work: &BTreeMap<i64, u64>, member| work.get(&member).copied().unwrap_or(0);
        let earned = |paid_at: &BTreeMap<u16, Timestamp>| paid_at.get(&state.server).map(|&since| time.since(since));
        let unspent = earned(&state.leaders).min(earned(&state.last_led));
        let part = work_in(unspent.unwrap_or(MEMBER_SAVED_MAX), state.leader_work_per_s);
        let fair = |(&member, &work)| allowance.member.saturating_sub(of(&allowance.used, member)).min(work);
        let credit = rules.block_work_max.saturating_sub(state.debt(state.server, time));
        let block = part.saturating_add(credit.min(overdue.iter().map(fair).sum()));
        if overdue.is_empty() {
            allowance.member = allowance.member.min(work_in(MEMBER_SAVED_MAX, state.member_work_per_s));
        } else if part < allowance.block && block >= allowance.block {
            return; // The block will be full, so the usual shares must keep room for the members that are not overdue.
        }
        allowance.block = allowance.block.min(block);
        for (&member, &paid_at) in &state.members {
            let left = work_in(time.since(paid_at), state.member_work_per_s).saturating_add(of(overdue, member));
            let spent = allowance.member.saturating_sub(left);
            if spent > of(&allowance.used, member) {
                allowance.used.insert(member, spent);
            }
        }
    }

    /// Whether this leader has gone on ordering far more than its part, although it was warned.
    pub(super) fn has_overrun(&self, rules: &Rules, leader: u16) -> bool {
        let state = self.0.lock();
        state.is_enforced && state.debt(leader, state.now) > leader_debt_max(rules)
    }
}

impl State {
    /// The work by which `leader` is over its part at `time`.
    fn debt(&self, leader: u16, time: Timestamp) -> u64 {
        self.leaders.get(&leader).map_or(0, |paid_at| work_in(paid_at.since(time), self.leader_work_per_s))
    }
}

/// A leader that is further over its part gets first votes only for empty blocks. An honest one never plans to be more
/// than a block over it, so it would have to overrun by three of the costliest blocks before it has executed one.
fn leader_debt_max(rules: &Rules) -> u64 {
    3 * (rules.block_work_max + rules.transaction_work_max + rules.extra_change_work)
}

fn time_for(work: u64, work_per_s: u64) -> Duration {
    Duration::from_millis(work.saturating_mul(1000) / work_per_s)
}

fn work_in(time: Duration, work_per_s: u64) -> u64 {
    (time.as_millis() * u128::from(work_per_s) / 1000).try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests;
