//! Which server to ask, how long it should take, and whether a second may be asked as well.
//!
//! A client stays with the server that answered it last: the connection is open, and that server is never behind the
//! client. Each client draws its own, which spreads the load, and draws again if that one fails or loses to a hedge.
//! It does not look for a quicker server, since a handshake costs as much as three queries.

mod stored;

use crate::Fault;
use std::time::Duration;

const AVOID_AFTER_LIE: Duration = Duration::from_secs(600);
const AVOID_AFTER_FAILURE: Duration = Duration::from_secs(10);
const AVOID_AFTER_PAGE: Duration = Duration::from_secs(1);
const PAGE_BYTES_MIN: usize = 16 << 10;

/// A client puts its server on trial at most once in this time.
const TRIAL_INTERVAL: Duration = Duration::from_secs(60);
/// On a new connection, TCP, TLS and the request each take one.
const NEW_ROUND_TRIPS: u32 = 3;
/// A connection is taken to be open for this long after its last reply.
const OPEN_FOR: Duration = Duration::from_secs(60);

/// A spare call puts the phone in debt for this long, and each answer pays off a tenth of that. It may owe for two.
/// A new phone starts with that debt, or the whole crowd would multiply its load as soon as replies were late.
const SPARE_CALL: Duration = Duration::from_secs(10);
const ANSWERS_PER_SPARE_CALL: u32 = 10;

/// All times are by the monotonic clock.
#[derive(Debug)]
pub(crate) struct ServerSelector {
    favourite: Option<usize>,
    standings: Vec<Standing>,
    /// The least that a short answer has taken on an open connection. Were it a mean, a server could teach the client
    /// to wait by slowing down little by little.
    pace: Option<Duration>,
    in_debt_until: Duration,
    /// See [`Self::leave_the_crowd`].
    earns_by_time: bool,
    wants_trial: bool,
    no_trial_until: Duration,
    random: fastrand::Rng,
}

#[derive(Clone, Copy, Debug, Default)]
struct Standing {
    open_until: Duration,
    /// An avoided server is still asked, but last.
    avoided_until: Duration,
    /// How many requests that have called it have yet to end.
    open_tasks: u32,
    /// An earlier run ended while it was asking this server, whose reply may be what hung that run. The server comes
    /// after all others that are not avoided. It is not avoided itself, since another process may merely be at work.
    suspected_until: Duration,
    /// It has not been asked since another server was preferred, so its answers are to earlier calls.
    is_passed_over: bool,
}

impl ServerSelector {
    pub fn new(servers: usize, seed: u64) -> Self {
        let (standings, random) = (vec![Standing::default(); servers], fastrand::Rng::with_seed(seed));
        Self {
            favourite: None,
            standings,
            pace: None,
            in_debt_until: 2 * SPARE_CALL,
            earns_by_time: false,
            wants_trial: false,
            no_trial_until: Duration::ZERO,
            random,
        }
    }

    /// Few clients fetch a state or an answer of several pages, and a handshake is little beside those. So their first
    /// debt is forgiven, and time pays off later ones too.
    pub fn leave_the_crowd(&mut self) {
        if !std::mem::replace(&mut self.earns_by_time, true) {
            self.in_debt_until = Duration::ZERO;
        }
    }

    pub fn servers(&self) -> usize {
        self.standings.len()
    }

    /// `place` says how often the request has asked a server and how it ranks it, or `None` if it may not ask that one now.
    /// Every server is asked once before any is asked twice, so the one honest server is always reached.
    pub fn pick(&mut self, now: Duration, place: &dyn Fn(usize) -> Option<(u32, u32)>) -> Option<usize> {
        let ranked = self.standings.iter().enumerate().filter_map(|(server, standing)| {
            Some((
                place(server)?,
                standing.avoided_until.max(now),
                standing.suspected_until > now,
                self.favourite != Some(server),
                standing.avoided_until,
                self.random.u32(..),
                server,
            ))
        });
        let (.., server) = ranked.min()?;
        self.favourite.get_or_insert(server);
        self.standings[server].is_passed_over = false;
        Some(server)
    }

    /// How long a short answer from `server`, or else from one that has yet to be connected to, may take before it is late.
    pub fn patience(&self, server: Option<usize>, least: Duration, now: Duration) -> Duration {
        let round_trips = if server.is_some_and(|server| self.is_open(server, now)) { 1 } else { NEW_ROUND_TRIPS };
        least.max(self.pace.unwrap_or_default() * (round_trips + 1))
    }

    pub fn is_connected(&self, now: Duration) -> bool {
        (0..self.servers()).any(|server| self.is_open(server, now))
    }

    pub fn can_spare_a_call(&self, now: Duration) -> bool {
        self.in_debt_until <= self.paid_by_time(now) + SPARE_CALL
    }

    pub fn spare_a_call(&mut self, now: Duration) {
        self.in_debt_until = self.in_debt_until.max(self.paid_by_time(now)) + SPARE_CALL;
    }

    fn paid_by_time(&self, now: Duration) -> Duration {
        if self.earns_by_time { now } else { Duration::ZERO }
    }

    #[cfg(test)]
    pub fn earn_spare_calls(&mut self) {
        self.in_debt_until = Duration::ZERO;
    }

    /// A second server was asked, and the answer that came first was late even so.
    pub fn spared_in_vain(&mut self, now: Duration) {
        self.wants_trial = now >= self.no_trial_until;
    }

    /// Whether the next query puts the favourite on trial. Its last answer was late, but not late enough for a hedge to
    /// win, since that had to connect first. So this time two others start almost with it, whatever the budget.
    ///
    /// The favourite is still asked. If the fault lay in the link or in a queue of handshakes, it wins before the
    /// others have cost their servers anything. Simply moving to another server would feed an overload with handshakes.
    pub fn begin_trial(&mut self, now: Duration) -> bool {
        if self.wants_trial {
            self.no_trial_until = now + TRIAL_INTERVAL;
        }
        std::mem::take(&mut self.wants_trial)
    }

    /// Forgets what was held against `server`.
    pub fn prefer(&mut self, server: usize) {
        self.standings.iter_mut().for_each(|standing| standing.is_passed_over = true);
        let standing = &mut self.standings[server];
        *standing = Standing { open_tasks: standing.open_tasks, ..Standing::default() };
        self.suggest(server);
    }

    /// Asks `server` first, unless something is held against it.
    pub fn suggest(&mut self, server: usize) {
        self.favourite = Some(server);
    }

    pub fn task_called(&mut self, server: usize) {
        self.standings[server].open_tasks += 1;
    }

    /// Report this once for each [`Self::task_called`].
    pub fn task_ended(&mut self, server: usize) {
        self.standings[server].open_tasks -= 1;
    }

    /// A short answer, asked for at `called_at`, came after `took`. Report this before [`Self::answered`].
    pub fn timed(&mut self, server: usize, called_at: Duration, took: Duration, was_trial: bool) {
        let took = if self.is_open(server, called_at) { took } else { took / NEW_ROUND_TRIPS };
        // If not even the best of three servers keeps the old pace, the link has become slower.
        self.pace = Some(self.pace.filter(|_| !was_trial).map_or(took, |pace| pace.min(took)));
    }

    pub fn answered(&mut self, server: usize, now: Duration) {
        if !self.standings[server].is_passed_over {
            self.favourite = Some(server);
        }
        self.standings[server].open_until = now + OPEN_FOR;
        self.in_debt_until = self.in_debt_until.saturating_sub(SPARE_CALL / ANSWERS_PER_SPARE_CALL);
    }

    /// Whether a call that was dropped after `took` may only have met a connection that its server had closed as idle.
    /// That shows within a round trip, and can be so only once.
    pub fn was_idle(&mut self, server: usize, took: Duration, least_patience: Duration, now: Duration) -> bool {
        let was_idle = self.is_open(server, now) && took <= self.patience(Some(server), least_patience, now);
        self.standings[server].open_until = Duration::ZERO;
        was_idle
    }

    pub fn failed(&mut self, server: usize, fault: &Fault, now: Duration) {
        self.standings[server].open_until = Duration::ZERO;
        self.avoid(server, now + if fault.disqualifies() { AVOID_AFTER_LIE } else { AVOID_AFTER_FAILURE });
    }

    /// A server could make an answer last for ever without lying: one row a page, padded or not with seals that nobody
    /// needs. So each page is asked of another server, and one that sends very little has failed.
    pub fn cut_short(&mut self, server: usize, bytes: usize, now: Duration) {
        self.leave_the_crowd();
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
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who sends 100 pages in a row, if each server's pages take `bytes`.
    fn senders(bytes: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut selector = ServerSelector::new(4, 0);
        let page = |_| {
            let server = selector.pick(Duration::ZERO, &|_| Some((0, 0))).unwrap();
            selector.cut_short(server, bytes(server), Duration::ZERO);
            server
        };
        (0..100).map(page).collect()
    }

    #[test]
    fn an_answer_to_an_earlier_call_does_not_undo_a_preference() {
        let (mut selector, now) = (ServerSelector::new(2, 0), Duration::ZERO);
        let first = selector.pick(now, &|_| Some((0, 0))).unwrap();
        selector.prefer(1 - first);
        selector.answered(first, now);
        assert_eq!(selector.pick(now, &|_| Some((0, 0))), Some(1 - first));

        // A hedge that wins still does.
        selector.pick(now, &|server| (server == first).then_some((0, 0)));
        selector.answered(first, now);
        assert_eq!(selector.pick(now, &|_| Some((0, 0))), Some(first));
    }

    #[test]
    fn no_server_can_hold_on_to_a_long_answer() {
        let count = |senders: &[usize], server| senders.iter().filter(|&&sender| sender == server).count();
        let all_large = senders(|_| 1 << 20);
        assert!((0..4).all(|server| count(&all_large, server) < 50));
        assert!(count(&senders(|server| if server == 2 { 1 << 20 } else { 100 }), 2) >= 97);
    }
}
