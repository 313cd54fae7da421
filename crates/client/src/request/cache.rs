//! A query's detour to the HTTP caches that `network.json` lists, before any server is asked.
//!
//! A cache can only withhold an answer. If it fails, the next cache or the servers are asked at once. If it is late, the servers
//! are asked as well. Caches are numbered after the servers, and have no part in the [selector](crate::selector).
//!
//! The servers cannot carry an appeal. So a query that they leave unanswered *returns* to the caches, even to one that has just
//! failed, and the crowd leaves the servers as soon as a cache is back. It returns ever more rarely, since a cache may have failed
//! for its load.
//!
//! A cache's time readings come from the servers, so it is late whenever they are slow, and a crowd that then went to them would
//! keep them slow. So a cache gets more time while a publisher reports that. While it reports an overload, each query begins at a
//! cache, even at one that has just failed.
//!
//! Whoever runs a cache sees its queries, and anyone can tell by the time of a reply whether another client has just asked the
//! same. So a query takes the detour only if all the columns that it compares are listed as public, or its caller says so.

use super::{Call, Delivery, Event, RequestTask, Step};
use crate::{
    Accepted, CacheUse, Client, Failure, Fault, Now, Question, Warrant, WinningCall,
    trust::cached::{CacheRequest, CacheTerms},
};
use std::time::Duration;
use troth_model::Reply;
use troth_verify::{Rejection, Verified};

/// A longer answer comes from the servers, which are held to a pace and to a share of its bytes.
const REPLY_BYTES_MAX: usize = 128 << 10;
const TRIES_MAX: u32 = 3;
/// The servers are left all but this fraction of the timeout.
const TIMEOUT_DIVISOR: u32 = 4;
/// The least time between a call to a cache and a return to one. Otherwise it is as long as the query has waited.
const RETURN_PAUSE_MIN: Duration = Duration::from_secs(1);

/// One request's dealings with the caches.
#[derive(Debug, Default)]
pub(super) struct Detour {
    tries_left: u32,
    /// When it may next return to the caches, if they may answer it at all.
    return_at: Option<Duration>,
    is_any_query_public: bool,
    /// Whether a sound reply has failed only for the floor, which the next GET must therefore name.
    is_retry: bool,
    called: Option<Called>,
    failures: Vec<Failure>,
}

#[derive(Debug)]
struct Called {
    cache: usize,
    terms: CacheTerms,
    late_at: Duration,
}

/// The replies to a GET and to the call beside it. The second is empty if there was no such call.
pub type CacheReplies = Result<[Delivery; 2], Fault>;

impl<Q: Question> RequestTask<Q> {
    /// Has it ask the network's caches first, as far as `cache_use` and the client's limits allow.
    #[must_use]
    pub fn through_caches(mut self, cache_use: CacheUse, client: &Client) -> Self {
        let limits = &client.limits;
        self.is_optional = !limits.undated && self.question.is_about_now();
        let is_wanted = cache_use == CacheUse::Always || cache_use == CacheUse::Public && limits.learns_addresses;
        if is_wanted && !client.signature_cache.caches.is_empty() && !limits.strict && !limits.undated {
            self.detour.tries_left = TRIES_MAX;
            self.detour.return_at = Some(self.began + RETURN_PAUSE_MIN);
            self.detour.is_any_query_public = cache_use == CacheUse::Always;
        }
        self
    }

    /// Takes the next step, which is the detour's while that lasts.
    pub(super) fn step_with_detour(&mut self, client: &mut Client, now: Now, mut event: Event) -> Step<Q::Answer> {
        if let Event::FromCache(replies) = event {
            let Called { cache, terms, .. } =
                self.detour.called.take().expect("the transport returned a call not made");
            match self.accept_cached(client, now, cache, terms, replies) {
                Ok(accepted) => return Step::Done(Ok(accepted)),
                Err(fault) => self.detour.fail(client, now, cache, fault),
            }
            event = Event::Wake;
        }
        let ends = self.began + (self.deadline() - self.began) / TIMEOUT_DIVISOR;
        let has_try = self.detour.tries_left > 0 && now.steady < ends;
        let call = if has_try { self.call_cache(client, ends, now) } else { None };
        if let Some(Called { late_at, .. }) = self.detour.called.as_ref().filter(|called| now.steady < called.late_at) {
            return Step::Wait { call, until: *late_at };
        }
        self.detour.tries_left = 0;
        let mut step = self.advance(client, now, event);
        match &mut step {
            Step::Done(Ok(accepted)) => {
                if let Some(Called { cache, .. }) = self.detour.called.take() {
                    self.detour.fail(client, now, cache, Fault::Silent);
                }
                accepted.warrant.failures.append(&mut self.detour.failures);
            }
            Step::Wait { call: call @ None, until } if !self.schedule.is_arriving => {
                match self.detour.return_at {
                    Some(at) if now.steady < at => *until = at.min(*until),
                    // It is late from the start, so that the servers' calls go on.
                    Some(_) => *call = self.call_cache(client, now.steady, now),
                    None => {}
                }
            }
            _ => {}
        }
        step
    }

    pub(super) fn awaits_cache(&self) -> bool {
        self.detour.called.is_some()
    }

    /// The call is late by `ends` at the latest.
    fn call_cache(&mut self, client: &mut Client, ends: Duration, now: Now) -> Option<Call> {
        if self.detour.called.is_some() {
            return None;
        }
        let is_stopped = client.memory.fork.is_some() || client.restart().is_some();
        if is_stopped || client.memory.turns.holds_back(self.began_at, now) {
            return None;
        }
        let query = self.question.query();
        let is_last_resort = match self.detour.tries_left {
            TRIES_MAX => client.selector.is_hinted_overloaded(now.steady),
            left => left == 0,
        };
        let cache = client.caches.usable(is_last_resort, now.steady).find(|&cache| {
            self.detour.is_any_query_public
                || client.signature_cache.caches[cache].may_see(&query, &client.memory.catalogue)
        })?;
        let CacheRequest { shared, beside, terms } = client.cache_request(&self.question, self.detour.is_retry, now)?;
        // A reading takes as long as a server's answer, and passes through a mirror too.
        let slowness = 2 * client.selector.shared_delay(now.steady);
        let patience = client.caches.patience(cache, client.limits.patience).max(slowness);
        let late_at = ends.min(now.steady + patience + terms.terms.detour());
        let pause = client.selector.jitter(RETURN_PAUSE_MIN.max(now.steady - self.began));
        self.detour.return_at = Some(now.steady + pause);
        self.detour.tries_left = self.detour.tries_left.saturating_sub(1);
        client.has_asked_cache = true;
        self.detour.called = Some(Called { cache, terms, late_at });

        let url = client.signature_cache.caches[cache].url.trim_end_matches('/');
        let call = |target, body| Call {
            url: Some(url.into()),
            bytes_max: REPLY_BYTES_MAX,
            ..Call::new(client.selector.servers() + cache, target, body)
        };
        let beside = beside.map(|(target, body)| Box::new(call(target.into(), body)));
        Some(Call { beside, ..call(shared, Vec::new()) })
    }

    fn accept_cached(
        &mut self,
        client: &mut Client,
        now: Now,
        cache: usize,
        terms: CacheTerms,
        replies: CacheReplies,
    ) -> Result<Accepted<Verified<Q::Answer>>, Fault> {
        let [shared, beside] = replies?;
        let reply = Reply::decode(&shared.body).map_err(Rejection::from)?;
        let (proofs, lineage_bytes) = (shared.body.slice_ref(reply.proofs), reply.lineage.len() as u64);
        let (with_reading, took) = (terms.terms.freshness.nonce().is_some(), now.steady - terms.terms.sent.steady);
        let (value, age, catalogue) = client.accept_cached(&self.question, reply, &beside.body, terms, now)?;
        // The cache could not be asked to go on from its own cursor.
        if Q::is_cut_short(&value) {
            return Err(Fault::Endless);
        }
        let as_of = self.question.settle(&value)?;
        client.caches.answered(cache, took);
        let warrant = Warrant {
            as_of,
            header: value.header().clone(),
            age,
            age_proven: with_reading,
            wire_bytes: shared.wire_bytes + beside.wire_bytes,
            replies: 1,
            with_reading,
            lineage_bytes,
            erasures: 0,
            server: client.selector.servers() + cache,
            failures: std::mem::take(&mut self.detour.failures),
        };
        let call = WinningCall { took, ..WinningCall::default() };
        Ok(Accepted { catalogue, value, warrant, proofs, wasted_bytes: self.bytes_heard, call })
    }
}

impl Detour {
    fn fail(&mut self, client: &mut Client, now: Now, cache: usize, fault: Fault) {
        match fault {
            _ if fault.is_blameless() => self.is_retry = true,
            // The query is the cause, so no other cache would do better, and this one may serve the next query.
            Fault::Endless | Fault::Refused { status: 400 | 413 | 414 | 422, .. } => {
                (self.tries_left, self.return_at) = (0, None);
            }
            _ => {
                client.caches.failed(cache, &fault, now.steady);
                self.failures.retain(|failure| failure.server != client.selector.servers() + cache);
                self.failures.push(Failure { server: client.selector.servers() + cache, fault });
            }
        }
    }
}
