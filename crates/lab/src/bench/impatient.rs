//! A crowd that is harsher than real visitors: a query that finds every visitor waiting for an answer brings another one.
//! So a delay multiplies the handshakes, which is what the tests of overload want.
//!
//! The schedule alone says when a query is due, so the loop stays open. A fifth of the queries bring a new visitor.
//! Each of the others goes to the visitor that has been thinking the longest. A visit lasts for a drawn time, whose mean
//! makes the think time come out as asked under a steady load. So the share of new connections stays a fifth when the
//! load changes, and the think time gives way for a few seconds.
//!
//! That makes all think times nearly equal. If they are to vary, each visitor draws its own, and the query goes to the one
//! whose time ends first.

use super::Visits;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use troth_testkit::workload::Dice;

/// A visitor that gets no query for this many think times goes on to linger, as when the load has stopped.
const THINK_TIMES_MAX: u32 = 4;

/// Dropping it closes its connections. Times count from the start of the run.
pub struct Visitor<C> {
    pub client: C,
    /// The first query that it asks after this is its last.
    leaves_after: Duration,
    pub idle_since: Duration,
}

/// The visitors that are not waiting for an answer.
pub struct Visitors<C> {
    think: Duration,
    think_times_vary: bool,
    linger: Duration,
    idle: Mutex<Idle<C>>,
}

struct Idle<C> {
    /// By when each would like to ask again, and then by the count of `returns`.
    thinking: BTreeMap<(Duration, u64), Visitor<C>>,
    returns: u64,
    /// The visitor that has been idle the longest comes first.
    lingering: VecDeque<Visitor<C>>,
}

impl<C> Visitors<C> {
    pub fn new(Visits { think_ms, linger_ms, .. }: Visits, think_times_vary: bool) -> Self {
        Self {
            think: Duration::from_millis(think_ms),
            think_times_vary,
            linger: Duration::from_millis(linger_ms),
            idle: Mutex::new(Idle { thinking: BTreeMap::new(), returns: 0, lingering: VecDeque::new() }),
        }
    }

    /// A new visitor, which will ask three to seven times.
    pub fn arrive(&self, client: C, now: Duration, dice: &mut Dice) -> Visitor<C> {
        Visitor { client, leaves_after: now + self.think.mul_f64(1.5 + 4.0 * dice.fraction()), idle_since: now }
    }

    /// Takes the visitor whose turn it is to ask again.
    pub fn next(&self) -> Option<Visitor<C>> {
        self.idle.lock().thinking.pop_first().map(|(_, visitor)| visitor)
    }

    /// Takes back a visitor whose query, which was due at `asked`, has ended.
    pub fn put_back(&self, visitor: Visitor<C>, asked: Duration, now: Duration, dice: &mut Dice) {
        let think = if self.think_times_vary { self.think.mul_f64(2.0 * dice.fraction()) } else { self.think };
        let visitor = Visitor { idle_since: now, ..visitor };
        let Idle { thinking, returns, lingering } = &mut *self.idle.lock();
        *returns += 1;
        if asked < visitor.leaves_after {
            thinking.insert((now + think, *returns), visitor);
        } else {
            lingering.push_back(visitor);
        }
    }

    /// Drops the visitors whose time is over.
    pub fn let_leave(&self, now: Duration) {
        let next_to_leave = || {
            let Idle { thinking, lingering, .. } = &mut *self.idle.lock();
            let finished = lingering.pop_front_if(|visitor| visitor.idle_since + self.linger <= now);
            finished.or_else(|| {
                let next = thinking.first_entry()?;
                (next.get().idle_since + self.think * THINK_TIMES_MAX + self.linger <= now).then(|| next.remove())
            })
        };
        while next_to_leave().is_some() {}
    }

    /// Drops one visitor early, to free its socket. One that only lingers goes first. Returns false if none is idle.
    pub fn cut_one_short(&self) -> bool {
        let lingering = self.idle.lock().lingering.pop_front();
        lingering.or_else(|| self.next()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::rc::Rc;

    /// Offers 1,000 queries a second for a minute. Each visitor holds a clone of `socket`.
    /// Returns the think times of the second half, in milliseconds.
    fn think_times_under_a_steady_load(think_times_vary: bool) -> Vec<u128> {
        let visitors =
            Visitors::new(Visits { think_ms: 2_000, linger_ms: 3_000, ..Visits::default() }, think_times_vary);
        let socket = Rc::new(());
        let mut dice = Dice::resume(1);
        let mut thinking = Vec::new();
        for now in (0..60_000).map(Duration::from_millis) {
            visitors.let_leave(now);
            let returning = if dice.percent(20) { None } else { visitors.next() };
            thinking.extend(returning.as_ref().map(|visitor| (now - visitor.idle_since).as_millis()));
            let visitor = returning.unwrap_or_else(|| visitors.arrive(socket.clone(), now, &mut dice));
            visitors.put_back(visitor, now, now, &mut dice);
        }
        assert!((47_500..48_500).contains(&thinking.len()), "{}", thinking.len());
        // 200 visitors a second, each for four think times and the lingering.
        assert!((2_050..2_350).contains(&Rc::strong_count(&socket)), "{}", Rc::strong_count(&socket));

        visitors.let_leave(Duration::from_secs(71));
        assert_eq!(Rc::strong_count(&socket), 1);
        assert!(!visitors.cut_one_short());
        thinking.split_off(24_000)
    }

    #[test]
    fn a_steady_load_gives_the_think_time_and_the_sockets_that_were_asked_for() {
        assert!(think_times_under_a_steady_load(false).iter().all(|ms| (1_800..2_200).contains(ms)));
    }

    #[test]
    fn think_times_that_vary_keep_their_mean() {
        let mut times = think_times_under_a_steady_load(true);
        times.sort_unstable();
        let mean = times.iter().sum::<u128>() / times.len() as u128;
        assert!((1_800..2_200).contains(&mean), "{mean}");
        assert!(times[times.len() / 10] < 700 && times[times.len() * 9 / 10] > 3_300);
    }
}
