//! Equal shares of an overloaded thread's time, so that a flood mostly delays itself.
//!
//! This is start-time fair queueing. Each connection has a count of the time that it has used, and the thread has a *level*:
//! what every connection may have used by now. One that is above the level waits. The level rises as the thread works,
//! and to the lowest count when those below it run out. A phone asks seldom, so it stays below the level and passes them all.

use rustix::time::{ClockId, clock_gettime};
use std::{collections::BTreeMap, time::Duration};

/// What a new or rested connection may use at once: about a dozen usual queries.
const ALLOWANCE: Duration = Duration::from_millis(2);
/// This bounds a wait: the level has only so far to rise.
const DEBT_MAX: Duration = Duration::from_millis(20);
/// How far above the level one is put who has lost its allowance. It is more than any request costs this thread.
const FORFEIT: Duration = Duration::from_millis(10);

pub struct Shares<T> {
    level: Duration,
    over: BTreeMap<Ticket, T>,
    tickets: u64,
}

/// A connection's count.
#[derive(Clone, Copy, Default)]
pub struct Used(Duration);

/// A place among those that are over their share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(Duration, u64);

impl<T> Shares<T> {
    pub fn new() -> Self {
        Self { level: ALLOWANCE, over: BTreeMap::new(), tickets: 0 }
    }

    /// However long a connection has rested, it has saved up no more than the allowance.
    ///
    /// The level rises by half of an equal share among so many `rivals`. At the whole, a flood would sink below it by
    /// whatever others had used. At none, a crowd of new connections would starve the old ones.
    pub fn charge(&mut self, used: &mut Used, time: Duration, rivals: usize) {
        used.0 = (used.0.max(self.level - ALLOWANCE) + time).min(self.level + DEBT_MAX);
        self.level += time / (2 * (rivals as u32 + 1));
    }

    /// Takes what is left of a connection's allowance.
    pub fn forfeit(&self, used: &mut Used) {
        used.0 = used.0.max(self.level + FORFEIT);
    }

    pub fn is_over(&self, used: Used) -> bool {
        used.0 > self.level
    }

    pub fn wait(&mut self, used: Used, waiter: T) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket(used.0, self.tickets);
        self.over.insert(ticket, waiter);
        ticket
    }

    pub fn leave(&mut self, ticket: Ticket) {
        self.over.remove(&ticket);
    }

    /// The one that has used least, once the level has reached it. A thread that `is_free` raises the level to it.
    pub fn next(&mut self, is_free: bool) -> Option<T> {
        let lowest = self.over.first_entry().filter(|lowest| is_free || lowest.key().0 <= self.level)?;
        self.level = self.level.max(lowest.key().0);
        Some(lowest.remove())
    }

    pub fn waiting(&self) -> usize {
        self.over.len()
    }
}

/// The thread's own time, so that nobody is charged for a core that the thread lost.
pub fn time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, done) = (now(), work());
    (done, now().saturating_sub(began))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_gets_the_same_time_whatever_its_requests_cost() {
        let (mut shares, mut used, mut turns) = (Shares::new(), [Used::default(); 2], [0; 2]);
        let costs = [100, 400].map(Duration::from_micros);
        (0..2).for_each(|who| _ = shares.wait(used[who], who));
        for _ in 0..1000 {
            let who = shares.next(true).unwrap();
            shares.charge(&mut used[who], costs[who], 1000);
            shares.wait(used[who], who);
            turns[who] += 1;
        }
        assert_eq!(turns, [800, 200]);
    }

    #[test]
    fn an_endless_crowd_of_new_connections_starves_no_old_one() {
        let mut shares = Shares::new();
        shares.wait(Used(ALLOWANCE + DEBT_MAX), ());
        let newcomers = (1..).find(|_| {
            shares.charge(&mut Used::default(), Duration::from_millis(1), 99);
            shares.next(false).is_some()
        });
        assert_eq!(newcomers, Some(4000));
    }

    #[test]
    fn neither_forfeits_nor_debts_pile_up() {
        let (mut shares, [mut refused, mut busy]) = (Shares::<()>::new(), [Used::default(); 2]);
        shares.forfeit(&mut refused);
        let once = refused.0;
        shares.forfeit(&mut refused);
        assert!(shares.is_over(refused));
        shares.charge(&mut busy, Duration::from_secs(60), 0);
        assert_eq!((refused.0, busy.0), (once, ALLOWANCE + DEBT_MAX));
    }

    #[test]
    fn rest_saves_up_the_allowance_and_no_more() {
        let (mut shares, mut rested) = (Shares::new(), Used::default());
        shares.wait(Used(Duration::from_secs(60)), ());
        shares.next(true);
        shares.charge(&mut rested, ALLOWANCE, 1000);
        assert!(!shares.is_over(rested));
        shares.charge(&mut rested, Duration::from_micros(10), 1000);
        assert!(shares.is_over(rested));
    }
}
