//! A limited resource, such as connections or bytes, that evicts its slowest holder and never refuses a new one.
//!
//! A holder renews its lease whenever it makes progress. Once the pool is over its capacity, it closes the connection
//! whose lease was renewed longest ago. To hold the pool, an attacker must therefore be quicker than its victims.
//!
//! Idle connections are the exception. Visitors think for similar times, so the longest idle is the one about to ask again,
//! and evicting it would make every query need a handshake. One of a random age is evicted instead, unless one has been idle
//! for so long that its visitor has probably left. The pool says when it [evicts visitors too quickly](Pool::is_churning).
//!
//! A write that waits for its receipt is not evicted at all. The one that has waited longest is the nearest to its end, so a
//! crowd of retries could otherwise keep every write from ending.

mod holders;

use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{sync::Notify, time::Instant};

use super::policy::{
    EVICTION_BURST, EVICTION_INTERVAL_MAX, PROMPT_EVICTION_PAUSE, PROMPT_REQUEST_TIME, THINK_TIME_MAX, TURNOVER_TIME,
};
use holders::{HolderId, Holders};

/// Writes that wait for receipts leave one part in so many of a nearly full pool to others.
const UNPROTECTED_PARTS: usize = 2;
/// While one part in so many is free, a pending connection evicts nobody, even once its request has come.
const ROOMY_PARTS: usize = 8;

/// What a holder is waiting for. Idle connections are evicted first, unless another kind holds half of the pool. So a
/// flood of silent connections does not cut off a query that waits for its turn, a flood of long polls does not cut off
/// a pending connection, and neither takes all the room from visitors who are reading.
#[derive(Clone, Copy, PartialEq)]
pub enum WaitingFor {
    Client,
    Server,
    NextRequest,
    Receipt,
}

pub struct Pool {
    capacity: usize,
    holders_max: usize,
    /// How often a visitor may be evicted, in the long run.
    eviction_interval: Duration,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    /// One for each kind of [`WaitingFor`].
    kinds: [Kind; 4],
    /// When the visitors that were evicted will have been made up for, at one in each interval.
    rested_at: Option<Instant>,
}

#[derive(Default)]
struct Kind {
    holders: Holders<Holder>,
    total: usize,
}

struct Holder {
    amount: usize,
    renewed_at: Instant,
    is_admitted: bool,
    evicted: Arc<Notify>,
}

/// Dropping it gives its amount back.
pub struct Lease {
    pool: Arc<Pool>,
    evicted: Arc<Notify>,
    entry: Option<(WaitingFor, HolderId)>,
    is_admitted: bool,
}

impl Pool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Self::with_holders_max(capacity, usize::MAX)
    }

    pub fn with_holders_max(capacity: usize, holders_max: usize) -> Arc<Self> {
        let eviction_interval = TURNOVER_TIME.div_f64(holders_max.max(1) as f64).min(EVICTION_INTERVAL_MAX);
        Arc::new(Self { capacity, holders_max, eviction_interval, ledger: Mutex::default() })
    }

    /// Whether it has lately evicted too many connections whose clients will come back, and a pending connection could evict another.
    pub fn is_churning(&self, now: Instant) -> bool {
        let ledger = self.ledger.lock();
        ledger.rested_at.is_some_and(|at| at > now + EVICTION_BURST) && !self.has_part_free(ROOMY_PARTS, &ledger.kinds)
    }

    /// Whether one more holder may wait for a [receipt](WaitingFor::Receipt).
    pub fn has_room_for_write(&self) -> bool {
        let kinds = &self.ledger.lock().kinds;
        self.has_part_free(ROOMY_PARTS, kinds)
            || self.has_part_free(UNPROTECTED_PARTS, &kinds[WaitingFor::Receipt as usize..])
    }

    /// Whether these holders leave over one of so many `parts` of the pool.
    fn has_part_free(&self, parts: usize, kinds: &[Kind]) -> bool {
        let is_below =
            |most: usize, used: fn(&Kind) -> usize| kinds.iter().map(used).sum::<usize>() < most - most / parts;
        is_below(self.capacity, |kind| kind.total) && is_below(self.holders_max, |kind| kind.holders.count())
    }

    /// It holds nothing until it is renewed. `evicted` is notified if its connection must close.
    pub fn lease(self: &Arc<Self>, evicted: &Arc<Notify>) -> Lease {
        Lease { pool: self.clone(), evicted: evicted.clone(), entry: None, is_admitted: true }
    }
}

impl Lease {
    /// For a connection that has sent nothing yet. Nothing limits how quickly those come, so their evictions are no churn.
    pub fn before_admission(mut self) -> Self {
        self.is_admitted = false;
        self
    }

    pub fn note_admission(&mut self) {
        self.is_admitted = true;
    }

    /// Holds `amount` from now on, and evicts others to make room for it. One that is alone may exceed the capacity.
    pub fn renew(&mut self, amount: usize, waiting_for: WaitingFor) {
        self.renew_at(Instant::now(), amount, waiting_for);
    }

    fn renew_at(&mut self, now: Instant, amount: usize, waiting_for: WaitingFor) {
        let mut ledger = self.pool.ledger.lock();
        // An evicted holder is about to close, so it must not evict another in turn.
        if self.entry.is_some_and(|entry| !ledger.holds(entry)) {
            return;
        }
        self.entry.inspect(|&entry| ledger.remove(entry));
        while let Some(victim) = ledger.take_victim(&self.pool, amount, now) {
            victim.evicted.notify_one();
        }
        let holder = Holder { amount, renewed_at: now, is_admitted: self.is_admitted, evicted: self.evicted.clone() };
        self.entry = Some(ledger.add(waiting_for, holder));
    }

    /// Holds `amount` in place of what it held, and evicts holders to make room, perhaps itself. That is no progress, so
    /// the holder keeps its place among those to be evicted.
    pub fn resize(&mut self, amount: usize) {
        let Some((waiting_for, id)) = self.entry else { return };
        let mut ledger = self.pool.ledger.lock();
        let kind = &mut ledger.kinds[waiting_for as usize];
        let Some(holder) = kind.holders.get_mut(id) else { return };
        kind.total = kind.total + amount - std::mem::replace(&mut holder.amount, amount);
        while ledger.total() > self.pool.capacity
            && let Some(victim) = ledger.take_victim(&self.pool, 0, Instant::now())
        {
            victim.evicted.notify_one();
        }
    }

    pub fn is_from(&self, pool: &Arc<Pool>) -> bool {
        Arc::ptr_eq(&self.pool, pool)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.entry.inspect(|&entry| self.pool.ledger.lock().remove(entry));
    }
}

impl Ledger {
    fn total(&self) -> usize {
        self.kinds.iter().map(|kind| kind.total).sum()
    }

    fn add(&mut self, waiting_for: WaitingFor, holder: Holder) -> (WaitingFor, HolderId) {
        let kind = &mut self.kinds[waiting_for as usize];
        kind.total += holder.amount;
        (waiting_for, kind.holders.push(holder))
    }

    fn holds(&self, (waiting_for, id): (WaitingFor, HolderId)) -> bool {
        self.kinds[waiting_for as usize].holders.get(id).is_some()
    }

    /// It may have been evicted already.
    fn remove(&mut self, (waiting_for, id): (WaitingFor, HolderId)) {
        self.kinds[waiting_for as usize].take(id);
    }

    /// Returns `None` once `pool` has room for one more holder of `amount`.
    fn take_victim(&mut self, pool: &Pool, amount: usize, now: Instant) -> Option<Holder> {
        let counts = self.kinds.each_ref().map(|kind| kind.holders.count());
        let [for_client, for_server, idle, _] = if counts.iter().sum::<usize>() >= pool.holders_max {
            counts
        } else if self.total() + amount > pool.capacity {
            self.kinds.each_ref().map(|kind| kind.total)
        } else {
            return None;
        };
        let waiting_for = if for_client >= for_server + idle {
            WaitingFor::Client
        } else if for_server >= for_client + idle {
            WaitingFor::Server
        } else {
            WaitingFor::NextRequest
        };
        let kind = &mut self.kinds[waiting_for as usize];
        let oldest = kind.holders.oldest()?;
        let Holder { renewed_at, is_admitted, .. } = *kind.holders.get(oldest)?;
        let is_abandoned = waiting_for != WaitingFor::Server && now > renewed_at + THINK_TIME_MAX;
        if is_abandoned || !is_admitted {
            return kind.take(oldest);
        }
        let debt = self.rested_at.map_or(Duration::ZERO, |at| at - now) + pool.eviction_interval;
        let was_being_served = waiting_for == WaitingFor::Server && now < renewed_at + PROMPT_REQUEST_TIME;
        let least = if was_being_served { EVICTION_BURST + PROMPT_EVICTION_PAUSE } else { Duration::ZERO };
        self.rested_at = Some(now + debt.clamp(least, 2 * EVICTION_BURST));
        kind.take(if waiting_for == WaitingFor::NextRequest { kind.holders.random()? } else { oldest })
    }
}

impl Kind {
    fn take(&mut self, id: HolderId) -> Option<Holder> {
        self.holders.remove(id).inspect(|holder| self.total -= holder.amount)
    }
}

#[cfg(test)]
mod tests {
    use super::{WaitingFor::*, *};
    use futures::FutureExt;

    fn holding(pool: &Arc<Pool>, amount: usize, waiting_for: WaitingFor) -> Lease {
        let mut lease = pool.lease(&Arc::default());
        lease.renew(amount, waiting_for);
        lease
    }

    fn is_evicted(lease: &Lease) -> bool {
        lease.evicted.notified().now_or_never().is_some()
    }

    #[test]
    fn the_holder_that_made_progress_longest_ago_goes_first() {
        let pool = Pool::new(100);
        let [mut moving, stalled, recent] = [30; 3].map(|amount| holding(&pool, amount, Client));
        moving.renew(40, Client);
        let pending_connection = holding(&pool, 30, Client);
        assert_eq!([&moving, &stalled, &recent, &pending_connection].map(is_evicted), [false, true, false, false]);
        drop((stalled, recent));
        assert_eq!(pool.ledger.lock().total(), 70);
        let huge = holding(&pool, 1000, Client);
        assert_eq!([&moving, &pending_connection, &huge].map(is_evicted), [true, true, false]);
    }

    /// Each visitor asks again just when it has become the longest idle.
    #[test]
    fn a_tenth_more_visitors_than_fit_mostly_keep_their_connections() {
        let pool = Pool::new(1000);
        let mut visitors = Vec::from_iter((0..1100).map(|_| holding(&pool, 1, NextRequest)));
        let mut handshakes = 0;
        for query in 0..11_000 {
            let visitor = &mut visitors[query % 1100];
            if is_evicted(visitor) {
                handshakes += 1;
                *visitor = pool.lease(&Arc::default());
            }
            visitor.renew(1, NextRequest);
        }
        assert!((1000..2500).contains(&handshakes), "{handshakes}");
    }

    #[test]
    fn a_flood_of_one_kind_evicts_only_its_own_kind() {
        for (victim, flood) in [(Client, Server), (Server, Client), (Client, NextRequest), (NextRequest, Client)] {
            let pool = Pool::new(10);
            let victim = holding(&pool, 1, victim);
            let flood = Vec::from_iter((0..1000).map(|_| holding(&pool, 1, flood)));
            assert!(!is_evicted(&victim));
            assert_eq!(flood.iter().filter(|lease| !is_evicted(lease)).count(), 9);
        }
    }

    #[test]
    fn a_large_holder_takes_only_one_of_the_places() {
        let pool = Pool::with_holders_max(100, 10);
        let idle = [1; 9].map(|amount| holding(&pool, amount, NextRequest));
        let large = [40; 2].map(|amount| holding(&pool, amount, Client));
        assert_eq!(idle.iter().filter(|lease| is_evicted(lease)).count(), 1);
        assert!(!large.iter().any(is_evicted));
    }

    #[test]
    fn abandoned_connections_go_first_and_only_the_others_count_as_churn() {
        let pool = Pool::with_holders_max(usize::MAX, 1000);
        let arrive = |count, now| {
            let mut leases = Vec::from_iter((0..count).map(|_| pool.lease(&Arc::default())));
            leases.iter_mut().for_each(|lease| lease.renew_at(now, 1, NextRequest));
            leases
        };
        let abandoned = arrive(500, Instant::now());
        let later = Instant::now() + 2 * THINK_TIME_MAX;
        let visitors = arrive(1000, later);
        assert!(abandoned.iter().all(is_evicted) && !visitors.iter().any(is_evicted));
        let _few = arrive(10, later);
        assert!(!pool.is_churning(later));
        let _many = arrive(5000, later);
        assert!(pool.is_churning(later) && !pool.is_churning(later + EVICTION_BURST));
    }

    /// Each request takes 300 ms, and 1,000 fit. A client that is refused or evicted tries again, ten in each millisecond.
    #[test]
    fn a_crowd_of_retries_is_served_at_nearly_the_pace_that_the_pool_allows() {
        for waiting_for in [Client, Server] {
            let (pool, start) = (Pool::with_holders_max(usize::MAX, 1000), Instant::now());
            let (mut waiting, mut served) = (Vec::new(), 0);
            for ms in 0..3000 {
                let now = start + Duration::from_millis(ms);
                waiting.retain(|(lease, _)| !is_evicted(lease));
                served += waiting.extract_if(.., |(_, began)| ms == *began + 300).count();
                for _ in (0..10).take_while(|_| !pool.is_churning(now)) {
                    let mut lease = pool.lease(&Arc::default());
                    lease.renew_at(now, 1, waiting_for);
                    waiting.push((lease, ms));
                }
            }
            assert!(served > 7000, "{served}");
        }
    }

    #[test]
    fn pending_connections_are_refused_as_soon_as_they_displace_requests_that_are_being_served() {
        let (pool, now) = (Pool::with_holders_max(usize::MAX, 10_000), Instant::now());
        let arrive = |_| {
            let mut lease = pool.lease(&Arc::default());
            lease.renew_at(now, 1, Server);
            lease
        };
        let admitted = Vec::from_iter((0..20_000).take_while(|_| !pool.is_churning(now)).map(arrive));
        assert_eq!(admitted.iter().filter(|lease| is_evicted(lease)).count(), 1);
        assert!(!pool.is_churning(now + PROMPT_EVICTION_PAUSE), "a flood of long polls must not keep everyone out");
    }

    #[test]
    fn writes_keep_their_places_until_their_receipts_but_cannot_take_all() {
        let pool = Pool::new(100);
        let writes = Vec::from_iter((0..100).filter(|_| pool.has_room_for_write()).map(|_| holding(&pool, 1, Receipt)));
        let _floods = [Server, Client, NextRequest].map(|kind| [1; 100].map(|amount| holding(&pool, amount, kind)));
        assert_eq!((writes.len(), writes.iter().position(is_evicted)), (88, None));
        assert_eq!(pool.ledger.lock().total(), 100);

        drop(writes);
        let _visitors = [1; 100].map(|amount| holding(&pool, amount, NextRequest));
        let writes = Vec::from_iter((0..100).filter(|_| pool.has_room_for_write()).map(|_| holding(&pool, 1, Receipt)));
        assert_eq!(writes.len(), 50, "of a full pool they get half");
    }

    #[test]
    fn silent_connections_that_evict_each_other_hold_back_no_pending_connection() {
        let (pool, now) = (Pool::with_holders_max(usize::MAX, 10), Instant::now());
        let mut silent = Vec::from_iter((0..1000).map(|_| pool.lease(&Arc::default()).before_admission()));
        silent.iter_mut().for_each(|lease| lease.renew_at(now, 1, Client));
        assert!(!pool.is_churning(now));
    }

    #[test]
    fn an_evicted_holder_that_renews_evicts_nobody() {
        let pool = Pool::new(1);
        let [mut first, mut second] = [(); 2].map(|()| pool.lease(&Arc::default()));
        first.renew(1, WaitingFor::Client);
        second.renew(1, WaitingFor::Client);
        first.renew(1, WaitingFor::Server);
        assert!(pool.ledger.lock().holds(second.entry.unwrap()));
    }
}
