//! Which server to ask, how long it should take, and whether a second may be asked as well.
//!
//! A phone stays with one server while it is fast enough: the connection is open, and that server is never behind the
//! phone. Each phone draws its own, which spreads the load. Were all to seek the very fastest, they would crowd it.
//! `journal/choice.md` has the policies that were tried.

mod stored;

use crate::Fault;
use std::time::Duration;

const AVOID_AFTER_LIE: Duration = Duration::from_secs(600);
const AVOID_AFTER_FAILURE: Duration = Duration::from_secs(10);
const AVOID_AFTER_PAGE: Duration = Duration::from_secs(1);
const PAGE_BYTES_MIN: usize = 16 << 10;

/// Nobody looks further than a server whose pace is this, or within a quarter of the best known.
const FAST_ENOUGH: Duration = Duration::from_millis(100);
/// A connection is taken to be open for this long after its last reply.
const OPEN_FOR: Duration = Duration::from_secs(60);

/// A spare call puts the phone in debt for this long, and each answer pays off a tenth of that. So a phone can make
/// two at once, and then one for every ten answers or ten seconds, however slow the servers are.
const SPARE_CALL: Duration = Duration::from_secs(10);
const ANSWERS_PER_SPARE_CALL: u32 = 10;
/// The debt for a spare call that did not help. A crowded network does that, and its servers cannot see it.
const IN_VAIN: Duration = Duration::from_secs(60);
/// The debt of a phone that has met an overload.
const OVERLOAD: Duration = Duration::from_secs(300);

/// All times are by the steady clock.
#[derive(Debug)]
pub(crate) struct Choice {
    favourite: Option<usize>,
    standings: Vec<Standing>,
    in_debt_until: Duration,
    random: fastrand::Rng,
}

#[derive(Clone, Copy, Debug, Default)]
struct Standing {
    /// How long its short answers have lately taken on an open connection.
    pace: Option<Duration>,
    open_until: Duration,
    /// An avoided server is still asked, but last.
    avoided_until: Duration,
    /// How many errands that have called it have yet to end.
    open_errands: u32,
    /// An earlier run ended while it was asking this server, whose reply may be what hung that run. The server comes
    /// after all others that are not avoided. It is not avoided itself, since another process may merely be at work.
    suspected_until: Duration,
}

impl Choice {
    pub fn new(servers: usize, seed: u64) -> Self {
        let (standings, random) = (vec![Standing::default(); servers], fastrand::Rng::with_seed(seed));
        Self { favourite: None, standings, in_debt_until: Duration::ZERO, random }
    }

    pub fn servers(&self) -> usize {
        self.standings.len()
    }

    /// `place` says how often the errand has asked a server and how it ranks it, or `None` if it may not ask that one now.
    /// Every server is asked once before any is asked twice, so the one honest server is always reached.
    pub fn pick(&mut self, now: Duration, place: &dyn Fn(usize) -> Option<(u32, u32)>) -> Option<usize> {
        // Strangers are worth a try until over a third of the servers have been timed, since one of those is honest.
        let has_seen_enough = self.paces().count() * 3 > self.servers();
        let best = self.paces().min().filter(|_| has_seen_enough).unwrap_or_default();
        let fast_enough = FAST_ENOUGH.max(best + best / 4);

        let ranked = self.standings.iter().enumerate().filter_map(|(server, standing)| {
            let Standing { pace, avoided_until, suspected_until, .. } = *standing;
            let (slowness, is_other) = (pace.unwrap_or_default().max(fast_enough), self.favourite != Some(server));
            Some((
                place(server)?,
                avoided_until.max(now),
                suspected_until > now,
                slowness,
                is_other,
                avoided_until,
                self.random.u32(..),
                server,
            ))
        });
        let (.., server) = ranked.min()?;
        self.favourite.get_or_insert(server);
        Some(server)
    }

    /// How long a short answer from `server` may take before it is late. It goes by the fastest server known, so that
    /// none can teach the phone to wait by slowing down little by little.
    pub fn patience(&self, server: usize, least: Duration, now: Duration) -> Duration {
        let patience = least.max(2 * self.paces().min().unwrap_or_default());
        if self.is_open(server, now) { patience } else { patience.saturating_add(patience / 5) }
    }

    pub fn is_connected(&self, now: Duration) -> bool {
        (0..self.servers()).any(|server| self.is_open(server, now))
    }

    pub fn can_spare_a_call(&self, now: Duration) -> bool {
        self.in_debt_until <= now + SPARE_CALL
    }

    pub fn spare_a_call(&mut self, now: Duration) {
        self.in_debt_until = self.in_debt_until.max(now) + SPARE_CALL;
    }

    /// A second server was asked, and the answer that came first was late even so.
    pub fn spared_in_vain(&mut self, now: Duration) {
        self.in_debt_until = self.in_debt_until.max(now + IN_VAIN);
    }

    /// Three servers have said that they are busy. Liars seldom draw all three calls, and an overload always does.
    pub fn overloaded(&mut self, now: Duration) {
        self.in_debt_until = now + OVERLOAD;
    }

    /// Forgets what was held against `server`.
    pub fn prefer(&mut self, server: usize) {
        let standing = &mut self.standings[server];
        *standing = Standing { open_errands: standing.open_errands, ..Standing::default() };
        self.suggest(server);
    }

    /// Asks `server` first, unless something is held against it.
    pub fn suggest(&mut self, server: usize) {
        self.favourite = Some(server);
        self.standings[server].pace = None;
    }

    pub fn errand_called(&mut self, server: usize) {
        self.standings[server].open_errands += 1;
    }

    /// Report this once for each [`Self::errand_called`].
    pub fn errand_ended(&mut self, server: usize) {
        self.standings[server].open_errands -= 1;
    }

    /// A short answer, asked for at `called_at`, came after `took`. Report this before [`Self::answered`].
    pub fn timed(&mut self, server: usize, called_at: Duration, took: Duration) {
        // Connecting took a round trip of its own.
        let took = if self.is_open(server, called_at) { took } else { took / 2 };
        let pace = &mut self.standings[server].pace;
        *pace = Some(pace.map_or(took, |pace| (pace + took) / 2));
    }

    pub fn answered(&mut self, server: usize, now: Duration) {
        (self.favourite, self.standings[server].open_until) = (Some(server), now + OPEN_FOR);
        self.in_debt_until = self.in_debt_until.saturating_sub(SPARE_CALL / ANSWERS_PER_SPARE_CALL);
    }

    pub fn failed(&mut self, server: usize, fault: &Fault, now: Duration) {
        self.standings[server].open_until = Duration::ZERO;
        self.avoid(server, now + if fault.is_lie() { AVOID_AFTER_LIE } else { AVOID_AFTER_FAILURE });
    }

    /// A server could make an answer last for ever without lying: one row a page, padded or not with seals that nobody
    /// needs. So each page is asked of another server, and one that sends very little has failed.
    pub fn cut_short(&mut self, server: usize, bytes: usize, now: Duration) {
        self.avoid(server, now + if bytes < PAGE_BYTES_MIN { AVOID_AFTER_FAILURE } else { AVOID_AFTER_PAGE });
    }

    fn avoid(&mut self, server: usize, until: Duration) {
        let standing = &mut self.standings[server];
        standing.avoided_until = standing.avoided_until.max(until);
        self.favourite.take_if(|favourite| *favourite == server);
    }

    fn is_open(&self, server: usize, now: Duration) -> bool {
        now < self.standings[server].open_until
    }

    fn paces(&self) -> impl Iterator<Item = Duration> {
        self.standings.iter().filter_map(|standing| standing.pace)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who sends 100 pages in a row, if each server's pages take `bytes`.
    fn senders(bytes: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut choice = Choice::new(4, 0);
        let page = |_| {
            let server = choice.pick(Duration::ZERO, &|_| Some((0, 0))).unwrap();
            choice.cut_short(server, bytes(server), Duration::ZERO);
            server
        };
        (0..100).map(page).collect()
    }

    #[test]
    fn no_server_can_hold_on_to_a_long_answer() {
        let count = |senders: &[usize], server| senders.iter().filter(|&&sender| sender == server).count();
        let all_large = senders(|_| 1 << 20);
        assert!((0..4).all(|server| count(&all_large, server) < 50));
        assert!(count(&senders(|server| if server == 2 { 1 << 20 } else { 100 }), 2) >= 97);
    }
}
