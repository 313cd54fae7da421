//! Which headers a stamp can give an age to, whatever the wall clocks have done.
//!
//! A client takes a header's age to be a stamp's time less its date. That is too little if the servers that signed a
//! later header have lost time since: their clocks were set back, perhaps while they were down. So each server counts the
//! time since its blocks by its monotonic clock, and tells its peers from which date that count is unbroken. Any 2f + 1
//! servers include an honest signer of every header, so their counts together cover them all.
//!
//! A count begins again *from* the newest block at every start, and whenever it is over 1.5 s ahead of the wall clock.
//! A suspect has no count until the chain has passed the views from which it abstains. A stamp needs 2f + 1 counts that
//! are at most 2.5 s ahead of its time. It carries the latest of their *from* dates and, if the counts are over 2 s
//! old, the date *until* which they are good. A client takes a header before *from* to be of unknown age, and a header
//! after *until* to be as old as that date.
//!
//! Suppose that a client is shown header H, which lacks a write in the later block W. One of its f + 1 stamps is
//! honest, and that stamp's counts include one from an honest signer of W. There are three cases.
//!
//! 1. That count was requested before the signer executed W. Then the write is newer than *until*, or is under 2 s old.
//! 2. W is not after the count's *from* date. Then H is before that date, and is refused.
//! 3. Otherwise the count is at least W's date plus the write's age. So the stamp makes H look that old, less 2.5 s at
//!    most.
//!
//! Rolling restarts must not lose the age of earlier headers. So a validator that has started adopts the greatest of
//! its own count and those of 2f + 1 peers, with the latest of the peers' *from* dates. If W was certified before its
//! own count began, one of those peers is an honest signer of W, whose count covers W by induction. Otherwise its own
//! count covers W. It adopts no count that is over a second ahead of its clock.
//!
//! After a jump of its wall clock, the machines may really have been frozen. So the validator begins its count again
//! and drops its peers' counts. Until the jump is corrected or believed, it takes counts only from peers that have done
//! the same.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, time::Duration};
use troth_model::{CLOCK_SKEW_MAX, Coverage, TimeReading, Timestamp};

use crate::PeerKey;
use crate::clock_belief::Now;

/// No block is dated further ahead of a right clock. A count that is has been broken by a clock that went back.
const LEAD_MAX: Duration = CLOCK_SKEW_MAX.saturating_add(TimeReading::SPREAD_MAX);
/// The same for a peer's count, which that peer has held to its own clock.
const PEERS_LEAD_MAX: Duration = LEAD_MAX.saturating_add(TimeReading::SPREAD_MAX);
/// A count that is further ahead is not taken over, or a liar could bring every server's to the brink of [`LEAD_MAX`].
const TAKEN_LEAD_MAX: Duration = TimeReading::SPREAD_MAX;
/// Peers are probed every second, so a count of this age is as new as any.
const RECENT: Duration = Duration::from_secs(2);

/// For each block dated after `from` that a server has executed, its date and the time since its header was certified add up
/// to `reached` at most.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Count {
    from: Timestamp,
    reached: Timestamp,
}

/// A count, as it was at some moment of this server's monotonic clock or later.
#[derive(Clone, Copy)]
struct Timed {
    count: Count,
    at: Timestamp,
}

pub struct Counts {
    needed: usize,
    newest: Timestamp,
    /// It is `None` while this server may have lost blocks whose headers it has signed.
    own: Option<Timed>,
    /// The newest block's date when `own` began, which it has `reached` then.
    origin: Timed,
    /// The last of each peer. It stays true of the headers that were signed before it.
    by_peer: BTreeMap<PeerKey, Timed>,
    /// When the wall clock last jumped. A count that was asked for before may have stood still since.
    jumped_at: Timestamp,
}

impl Counts {
    pub fn new(faults: usize) -> Self {
        let origin = Timed { count: Count { from: Timestamp(0), reached: Timestamp(0) }, at: Timestamp(0) };
        Self {
            needed: 2 * faults + 1,
            newest: Timestamp(0),
            own: None,
            origin,
            by_peer: BTreeMap::new(),
            jumped_at: Timestamp(0),
        }
    }

    pub fn change_peers(&mut self, faults: usize, stays: impl Fn(&PeerKey) -> bool) {
        self.needed = 2 * faults + 1;
        self.by_peer.retain(|peer, _| stays(peer));
    }

    pub fn note_block(&mut self, date: Timestamp, now: Now) {
        self.newest = self.newest.max(date);
        if let Some(own) = self.own.as_mut().filter(|own| own.reached(now) < date) {
            (own.count.reached, own.at) = (date, now.monotonic);
        }
    }

    /// A count begins after the blocks that are known by then, since nothing tells how long ago those were signed.
    pub fn set_counting(&mut self, is_counting: bool, now: Now) {
        self.own = is_counting.then(|| self.own.unwrap_or_else(|| self.begin(now)));
    }

    /// Begins the count again if the wall clock has fallen behind it.
    pub fn observe(&mut self, now: Now) {
        if self.own.is_some_and(|own| own.reached(now).since(now.wall) > LEAD_MAX) {
            self.own = Some(self.begin(now));
        }
    }

    /// If a jump of the wall clock is right, this machine was frozen, and all counts that it holds have lost that time.
    pub fn note_jump(&mut self, now: Now) {
        self.own = self.own.map(|_| self.begin(now));
        self.by_peer.clear();
        self.jumped_at = now.monotonic;
    }

    fn begin(&mut self, now: Now) -> Timed {
        self.origin = Timed { count: Count { from: self.newest, reached: self.newest }, at: now.monotonic };
        Timed { count: Count { from: self.newest, reached: Timestamp(0) }, at: now.monotonic }
    }

    pub fn own(&self, now: Now) -> Option<Count> {
        self.own.map(|own| Count { reached: own.reached(now), ..own.count })
    }

    /// `sent` is when this server asked. A liar may choose it, which says no more than a false count would.
    pub fn add(&mut self, peer: PeerKey, count: Count, sent: Timestamp, now: Now) {
        if (self.jumped_at..=now.monotonic).contains(&sent)
            && self.by_peer.get(&peer).is_none_or(|held| held.at <= sent)
        {
            self.by_peer.insert(peer, Timed { count, at: sent });
            self.take_over(now);
        }
    }

    /// Extends this server's count to before its start, so that restarts one after another lose nothing.
    ///
    /// A header that was certified before the count began has an honest signer among any 2f + 1 peers, whose count covers
    /// it if it was asked for since. Any other header from before is covered by the count's origin.
    fn take_over(&mut self, now: Now) {
        let is_near = |timed: &Timed| timed.reached(now).since(now.wall) <= TAKEN_LEAD_MAX;
        let Some(own) = self.own.filter(|_| is_near(&self.origin)) else { return };
        let is_of_use =
            |timed: &&Timed| timed.at >= self.origin.at && timed.count.from < own.count.from && is_near(timed);
        let mut counts = Vec::from_iter(self.by_peer.values().filter(is_of_use));
        counts.sort_by_key(|timed| timed.count.from);
        let Some(taken @ [.., last]) = counts.get(..self.needed) else { return };
        let reached =
            taken.iter().map(|timed| timed.reached(now)).fold(own.reached(now).max(self.origin.reached(now)), Ord::max);
        self.own = Some(Timed { count: Count { from: last.count.from, reached }, at: now.monotonic });
    }

    /// What a stamp that says `time` covers, if 2f + 1 counts bear that time out. Liars can narrow it only while honest
    /// servers are missing, since the best 2f + 1 are taken.
    pub fn coverage(&self, time: Timestamp, now: Now) -> Option<Coverage> {
        let own = self.own(now).map(|count| Timed { count, at: now.monotonic });
        let agrees = |timed: &Timed| timed.reached(now).since(time) <= PEERS_LEAD_MAX;
        let mut counts = Vec::from_iter(self.by_peer.values().copied().chain(own).filter(agrees));
        let age = |timed: &Timed| now.monotonic.since(timed.at).max(RECENT);
        counts.sort_by_key(age);
        let unchecked = age(counts.get(self.needed - 1)?);
        counts.retain(|timed| age(timed) <= unchecked);
        counts.sort_by_key(|timed| timed.count.from);
        let until = if unchecked > RECENT { before(time, unchecked) } else { Coverage::FULL.until };
        Some(Coverage { from: counts[self.needed - 1].count.from, until })
    }
}

impl Timed {
    fn reached(&self, now: Now) -> Timestamp {
        self.count.reached.after(now.monotonic.since(self.at))
    }
}

pub fn before(time: Timestamp, by: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(by.as_millis() as u64))
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};

    use super::*;

    const TRUE: u64 = 1_000_000_000;

    /// What one server of four covers `after_ms` after its peers sent these counts.
    fn covered(peers: &[(u64, u64)], after_ms: u64) -> Option<(u64, u64)> {
        let at = |ms| Now { monotonic: Timestamp(ms), wall: Timestamp(TRUE + ms) };
        let mut counts = Counts::new(1);
        counts.note_block(Timestamp(5), at(0));
        counts.set_counting(true, at(0));
        for (peer, &(from, reached)) in (0..).zip(peers) {
            let count = Count { from: Timestamp(from), reached: Timestamp(reached) };
            counts.add(PrivateKey::from_seed(peer).public_key(), count, Timestamp(0), at(0));
        }
        counts.coverage(at(after_ms).wall, at(after_ms)).map(|coverage| (coverage.from.0, coverage.until.0))
    }

    /// What the count of a server of four is, once these have come 100 ms after its start. They were asked for at `sent`.
    fn taken_over(peers: &[(u64, u64)], sent: u64, newest: u64) -> (u64, u64) {
        let at = |ms| Now { monotonic: Timestamp(ms), wall: Timestamp(TRUE + ms) };
        let mut counts = Counts::new(1);
        counts.note_block(Timestamp(newest), at(100));
        counts.set_counting(true, at(100));
        for (peer, &(from, reached)) in (0..).zip(peers) {
            let count = Count { from: Timestamp(from), reached: Timestamp(reached) };
            counts.add(PrivateKey::from_seed(peer).public_key(), count, Timestamp(sent), at(200));
        }
        counts.own(at(200)).map(|own| (own.from.0, own.reached.0)).unwrap()
    }

    #[test]
    fn a_count_is_taken_over_only_from_three_new_ones_that_agree_with_the_clock() {
        let (newest, peers) = (TRUE - 5000, [(7, TRUE), (9, TRUE + 50), (0, 0)]);
        assert_eq!(taken_over(&peers, 100, newest), (9, TRUE + 150));
        assert_eq!(taken_over(&peers, 100, TRUE + 500), (9, TRUE + 600));
        assert_eq!(taken_over(&peers[..2], 100, newest).0, newest);
        assert_eq!(taken_over(&peers, 99, newest).0, newest);
        assert_eq!(taken_over(&[(7, TRUE), (7, TRUE + 1200), (0, 0)], 100, newest).0, newest);
        assert_eq!(taken_over(&peers, 100, TRUE + 20_000).0, TRUE + 20_000);
    }

    #[test]
    fn one_liar_neither_widens_nor_narrows_what_three_counts_cover() {
        for lie in [(0, 0), (u64::MAX, TRUE), (0, u64::MAX)] {
            assert_eq!(covered(&[(7, TRUE), (7, TRUE), lie], 0), Some((7, u64::MAX)));
            assert_eq!(covered(&[(7, TRUE), (7, TRUE), lie], 9000), Some((7, TRUE)));
            assert_eq!(covered(&[(7, TRUE + 20_000), (7, TRUE + 20_000), lie], 0), None);
        }
        assert_eq!(covered(&[(5, TRUE), (5, TRUE), (TRUE, 0)], 0), Some((5, u64::MAX)), "one restart costs nothing");
    }
}
