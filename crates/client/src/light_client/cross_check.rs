//! A *cross-check* asks all of a client's addresses whether its committee has retired.
//!
//! Every reply brings the proofs that the client lacks, but whoever holds retired keys leaves them out. One honest answer to a
//! cross-check moves the client on, or shows a fork. `docs/guarantees.md` says what that does and does not promise.
//!
//! A client that is new or has slept long judges no reply before it has cross-checked, or has had an
//! [attestation](super::attestation). So the header that its home then keeps is also the record of that. With publishers, it
//! cross-checks only once a reply has come without one, or is overdue within a short timeout. With none, it does so beside its
//! first request.
//!
//! One server that withholds the attestation must not cost a call to every address. So *scouts* are called first: two addresses,
//! and then enough to make f. An attestation from any of them ends the cross-check, and nothing else does. The wait for silent
//! addresses begins only when all have been called.
//!
//! An address answers only with the hash of the last header that it could prove. The first reply usually brings that proof, and
//! otherwise the client fetches it. No liar can shorten the time that an honest address has for either step. A call that
//! fails is repeated within that time, and a request that has less ends in a timeout. One that has too little time for two steps
//! asks every address for the proofs themselves.

use super::first_to_finish;
use crate::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Now, Platform,
    budget::{Budget, Purpose},
    request::{TURN, time_alone},
    trust::{accept::DETOUR, cross_checks::Claim},
};
use futures_util::future::{Either, select};
use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    task::Poll,
    time::Duration,
};
use troth_model::{Reply, Timestamp};

/// A client cross-checks if its last answer, or a time reading, is further than this behind its wall clock.
const BEHIND_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// How long silent addresses are awaited by a client that is new or has slept, and by one that was told a time long past.
const WAIT_AFTER_SLEEP: Duration = Duration::from_secs(2);
const WAIT_WHEN_BEHIND: Duration = Duration::from_secs(5);
/// The time from a call that fails to the next. It doubles, so an address is called four times within 2 s.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// The usual wait, and a little for what comes before and after.
const TIME_NEEDED: Duration = Duration::from_millis(2500);
/// A request that has this long gives every server its turn, and can still cross-check after the last one's reply.
const AMPLE_TIME: Duration = Duration::from_secs(16);
/// Scouts are called first only if the request has this long left.
const SCOUTING_TIME_MIN: Duration = Duration::from_secs(8);
/// Among twelve servers, a single scout would be the second of three liars for over one visitor in a hundred.
const FIRST_SCOUTS: usize = 2;
/// A device whose clock is wrong would otherwise cross-check at every request.
const CROSS_CHECK_PAUSE: Duration = Duration::from_secs(60 * 60);
/// How often a request looks whether another's cross-check is over.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub(super) const LATE: Error = Error::Late("every address must have 2 s to report new validators; raise the timeout");

/// A cross-check that runs beside a request, and when its wait for silent addresses ends.
pub(super) type CrossCheck<F> = (Pin<Box<F>>, Duration);

/// A call that has ended, with its result and whether that came with an attestation.
type Answer = (Call, Result<Delivery, Fault>, bool);

/// Set once a reply waits for the cross-check. Whoever sets it polls the cross-check next.
pub(super) type IsAwaited = AtomicBool;

impl<D: Platform> LightClientOn<D> {
    /// Has it count as new at its next request, whatever its home holds and whatever other clients of this process have done.
    /// A benchmark's clients stand for separate devices that are new or have slept for days.
    #[doc(hidden)]
    pub fn cross_check_alone(&self) {
        let mut client = self.client();
        client.cross_checks = Default::default();
        client.cross_checks.lock().presumes_sleep = true;
    }

    /// How long a request that has so much `time` in all hopes for an attestation. What is left suffices for a cross-check.
    /// With ample time it awaits a reply, since in an overload every request is overdue.
    pub(super) fn cross_check_delay(&self, time: Duration) -> Option<Duration> {
        let hopes = self.has_publishers() && self.has_slept();
        if hopes {
            (time < AMPLE_TIME).then(|| (time / 3).min(time.saturating_sub(TIME_NEEDED)))
        } else {
            Some(Duration::ZERO)
        }
    }

    /// Begins a cross-check if one is due, unless another request has just begun one.
    pub(super) fn begin_cross_check(
        &self,
        budget: &Budget,
        is_awaited: &IsAwaited,
    ) -> Option<CrossCheck<impl Future<Output = Option<()>>>> {
        let claim = self.has_slept().then(|| self.client().cross_checks.claim())??;
        let calls = Box::pin(self.cross_check(Some(claim), WAIT_AFTER_SLEEP, budget, is_awaited, Vec::new()));
        Some((calls, self.now().steady + WAIT_AFTER_SLEEP))
    }

    /// Returns whether a reply may be judged, or false at the deadline. A request passes its `own` cross-check, unless that
    /// has ended, and the servers that it has `called`.
    pub(super) async fn await_cross_check(
        &self,
        own: Option<CrossCheck<impl Future<Output = Option<()>>>>,
        is_awaited: &IsAwaited,
        budget: &Budget,
        called: &[usize],
    ) -> bool {
        is_awaited.store(true, Relaxed);
        // An attestation may have come with the reply.
        if let Some((calls, until)) = own.filter(|_| self.has_slept()) {
            // One that nobody answered before this reply came was made offline, and counts for nothing.
            let was_in_time = self.now().steady < until;
            if calls.await.is_some() && was_in_time {
                self.note_cross_checked();
            }
        }
        // The other request may never be polled again.
        let now = self.now().steady;
        let patience_ends = budget.deadline.min(now + half_of_rest(budget, now));
        while self.has_slept() {
            let claim = self.client().cross_checks.claim();
            let now = self.now().steady;
            if claim.is_some() || now >= patience_ends {
                let may_scout = self.has_publishers() && budget.deadline.saturating_sub(now) >= SCOUTING_TIME_MIN;
                let scouts = if may_scout { self.pick_scouts(called, now) } else { Vec::new() };
                let ended = Box::pin(self.cross_check(claim, WAIT_AFTER_SLEEP, budget, is_awaited, scouts)).await;
                return ended.inspect(|()| self.note_cross_checked()).is_some();
            }
            self.platform.sleep_until(patience_ends.min(now + LOOK_EVERY)).await;
        }
        true
    }

    /// For a client that [was told a time long past](Client::needs_cross_check). Returns false at the deadline.
    pub(super) async fn cross_check_at_length(&self, budget: &Budget) -> bool {
        let claim = self.client().cross_checks.claim();
        let wait = half_of_rest(budget, self.now().steady);
        let ended = Box::pin(self.cross_check(claim, wait, budget, &IsAwaited::new(true), Vec::new())).await;
        if ended.is_some() {
            self.note_cross_checked();
            let now = self.now();
            self.client().cross_checks.lock().ended_at_length = Some(now.wall);
        }
        ended.is_some()
    }

    /// Takes in the proofs of epochs in the `reply` to a call, and then its attestation, which is of the epoch that they lead to.
    pub(super) fn note_first_reply(&self, reply: &Delivery, asked: Option<super::attestation::Asked>) {
        if let Ok(reply) = Reply::decode(&reply.body) {
            // Rivals of known proofs are left to the judging of the reply, which knows from which epoch on it asked for them.
            _ = self.client().follow(reply.epochs, u64::MAX);
        }
        if self.client().is_attested(asked) {
            self.note_cross_checked();
        }
    }

    /// Returns the f best servers besides those that were `called`, the best first.
    fn pick_scouts(&self, called: &[usize], now: Duration) -> Vec<usize> {
        let selector = &mut self.client().selector;
        let mut scouts = Vec::new();
        while scouts.len() < selector.faults.max(1) {
            let place = |server| (!called.contains(&server) && !scouts.contains(&server)).then_some((0, 0));
            let Some(server) = selector.pick(now, &place) else { break };
            scouts.push(server);
        }
        scouts
    }

    fn note_cross_checked(&self) {
        let now = self.now();
        self.client().cross_checks.lock().ended = Some(now.wall);
    }

    /// Returns `None` if the budget has cut it short. It is on record once any address has answered and the others have had their time.
    async fn cross_check(
        &self,
        claim: Option<Claim>,
        wait: Duration,
        budget: &Budget,
        is_awaited: &IsAwaited,
        scouts: Vec<usize>,
    ) -> Option<()> {
        let calls = pin!(self.ask_all(claim, wait, budget, is_awaited, scouts));
        match select(calls, pin!(self.platform.sleep_until(budget.deadline))).await {
            Either::Left((ended, _)) => ended,
            Either::Right(_) => None,
        }
    }

    /// It takes up to `wait`, and more if it must fetch proofs. On a slow link, its calls go on for as long as none has been
    /// answered and no reply waits. The time that its `scouts` have to themselves comes on top of that.
    async fn ask_all(
        &self,
        mut claim: Option<Claim>,
        wait: Duration,
        budget: &Budget,
        is_awaited: &IsAwaited,
        scouts: Vec<usize>,
    ) -> Option<()> {
        let epoch = self.client().last_checked_epoch();
        let target = format!("/v1/epochs?after={epoch}");
        let time = budget.deadline.saturating_sub(budget.began);
        let is_brief = wait <= time / 4;
        let mut calls = Vec::new();
        // The wait counts from when the last address was called.
        let mut began = self.now().steady;
        let mut call_places = |places: &[usize], calls: &mut Vec<_>| {
            for &place in places {
                began = self.now().steady;
                for url in self.client().urls_of(place) {
                    let call = Call::new(place, target.clone(), Vec::new());
                    let call = Call { url: url.map(String::from), bytes_max: Reply::EPOCHS_BYTES_MAX, ..call };
                    calls.push(Box::pin(self.ask_about_epochs(call, is_brief, wait, budget)));
                }
            }
        };
        let mut scouted = Vec::new();
        let (first, next) = scouts.split_at(scouts.len().min(FIRST_SCOUTS));
        for places in [first, next] {
            call_places(places, &mut calls);
            let until = Some(self.scouts_are_late_at());
            while !places.is_empty() && !calls.is_empty() {
                let Some(answer) = self.next_answer(&mut calls, until, || false).await else { break };
                if let (call, _, true) = answer {
                    // The reply that waits may be a lie, and this connection is open.
                    self.client().selector.suggest(call.server);
                    self.note_cross_checked();
                    return Some(());
                }
                scouted.push(answer);
            }
        }
        let places = self.client().selector.servers();
        call_places(&Vec::from_iter((0..places).filter(|place| !scouts.contains(place))), &mut calls);
        // The addresses that may have proofs, each with the hash that it has named.
        let mut leads = Vec::new();
        let mut is_answered = false;
        let mut until = Some(began + wait);
        while !calls.is_empty() || !scouted.is_empty() {
            let is_late = until.is_none();
            let ends = || is_late && (is_answered || is_awaited.load(Relaxed));
            let answer =
                if scouted.is_empty() { self.next_answer(&mut calls, until, ends).await } else { scouted.pop() };
            match answer {
                Some((_, _, true)) => {
                    self.note_cross_checked();
                    return Some(());
                }
                Some((_, Ok(reply), _)) if !is_brief => {
                    is_answered = true;
                    _ = self.client().follow(&reply.body, epoch);
                }
                Some((call, Ok(reply), _)) => {
                    is_answered = true;
                    leads.extend((!reply.body.is_empty()).then(|| (call, <[u8; 32]>::try_from(&reply.body[..]).ok())));
                }
                // A server of Troth 0.2.1 gives only whole proofs.
                Some((call, Err(Fault::Refused { status: 400, .. }), _)) if is_brief => {
                    is_answered = true;
                    leads.push((call, None));
                }
                Some(_) => {}
                None if is_late || is_answered => break,
                None => {
                    until = None;
                    drop(claim.take());
                }
            }
        }
        calls.clear();

        // The first lead has a head start, since its proofs usually settle all the others.
        let is_open = |hash: Option<[u8; 32]>| hash.is_none_or(|hash| !self.client().knows_end_of_epoch(hash));
        if leads.iter().any(|&(_, hash)| is_open(hash)) {
            self.next_answer(&mut calls, Some(began + time / 4), || is_awaited.load(Relaxed)).await;
        }
        let mut fetching = Vec::new();
        for (count, turn) in [(1, wait / 4), (usize::MAX, wait)] {
            leads.retain(|&(_, hash)| is_open(hash));
            for (call, hash) in leads.drain(..count.min(leads.len())) {
                fetching.push(hash);
                calls.push(Box::pin(self.ask_about_epochs(call, false, wait, budget)));
            }
            let until = Some(self.now().steady + turn);
            while !calls.is_empty() && fetching.iter().any(|&hash| is_open(hash)) {
                let Some((_, result, _)) = self.next_answer(&mut calls, until, || false).await else { break };
                if let Ok(reply) = result {
                    // A false proof counts for nothing. A fork stays in the client's memory, which the next step stores.
                    _ = self.client().follow(&reply.body, epoch);
                }
            }
        }
        // A call that the budget has held back or refused has not had its time.
        if budget.allowed_at(Purpose::CrossCheck) > began || self.now().steady >= budget.deadline {
            return None;
        }
        if is_answered {
            self.note_cross_checked();
        }
        Some(())
    }

    fn scouts_are_late_at(&self) -> Duration {
        let (now, client) = (self.now().steady, self.client());
        let patience = client.selector.patience(None, client.limits.patience, now) + DETOUR;
        now + time_alone(patience, &client.selector, now).min(TURN)
    }

    /// Makes `call` as it is, or asks only for the hash that its proofs would end with. A full server closes calls, and one that
    /// restarts refuses them, so it tries again for as long as `wait`.
    async fn ask_about_epochs(&self, call: Call, is_brief: bool, wait: Duration, budget: &Budget) -> Answer {
        let (began, mut again_after) = (self.now().steady, FIRST_PAUSE);
        loop {
            let mut sent = call.clone();
            sent.target += if is_brief { "&brief" } else { "" };
            let asked = self.ask_for_attestation(&mut sent);
            let result = self.platform.call(sent, &AtomicUsize::new(0), budget, Purpose::CrossCheck).await;
            let again_at = self.now().steady.max(began + again_after);
            if again_at >= began + wait || !result.as_ref().is_err_and(Fault::may_pass) {
                let is_attested = self.client().is_attested(asked);
                return (call, result, is_attested);
            }
            self.platform.sleep_until(again_at).await;
            again_after = 2 * again_after + FIRST_PAUSE;
        }
    }

    /// Returns the next of `calls` to end. It returns `None` at `until`, or once it is polled while `ends` holds.
    async fn next_answer(
        &self,
        calls: &mut Vec<Pin<Box<impl Future<Output = Answer>>>>,
        until: Option<Duration>,
        ends: impl Fn() -> bool,
    ) -> Option<Answer> {
        let mut next = first_to_finish(calls);
        let mut late = pin!(until.map(|until| self.platform.sleep_until(until)));
        poll_fn(|context| match Pin::new(&mut next).poll(context) {
            Poll::Ready(answer) => Poll::Ready(Some(answer)),
            Poll::Pending if ends() => Poll::Ready(None),
            Poll::Pending => late.as_mut().as_pin_mut().map_or(Poll::Pending, |late| late.poll(context)).map(|()| None),
        })
        .await
    }

    /// Whether it needs a cross-check or an attestation. A client with one address learns nothing by a cross-check that a reply
    /// would not tell it.
    pub(super) fn has_slept(&self) -> bool {
        let (now, client) = (self.now(), self.client());
        let record = client.cross_checks.lock();
        let heard_at = client.memory.newest.as_ref().filter(|_| !record.presumes_sleep).map(|_| client.memory.heard_at);
        let is_recent = |at: Option<Timestamp>| at.is_some_and(|at| apart(at, now) <= BEHIND_MAX);
        (client.selector.servers() > 1 || client.has_asked_cache)
            && !client.limits.undated
            && !is_recent(heard_at)
            && !is_recent(record.ended)
            && client.vouched.is_none_or(|(from, time)| now.since(from) >= time)
    }
}

/// Half of the time that is left, within the bounds of a cross-check's wait.
fn half_of_rest(budget: &Budget, now: Duration) -> Duration {
    (budget.deadline.saturating_sub(now) / 2).clamp(TIME_NEEDED, WAIT_WHEN_BEHIND)
}

/// A record from the future shows only that the device's clock has been set back.
fn apart(at: Timestamp, now: Now) -> Duration {
    Duration::from_millis(at.0.abs_diff(now.wall.0))
}

impl Client {
    /// Whether a reading of `time` calls for the longer cross-check. A short one that came before it may have missed a slow address.
    pub(super) fn needs_cross_check(&self, time: Timestamp, now: Now) -> bool {
        let is_recent = |at: Timestamp| apart(at, now) < CROSS_CHECK_PAUSE;
        now.wall.since(time) > BEHIND_MAX
            && !self.limits.undated
            && !self.cross_checks.lock().ended_at_length.is_some_and(is_recent)
    }

    /// The epoch of its `network.json`, or of its newest header. It may know later ones only from a liar's first reply, and an
    /// honest address that was asked about those would see nothing wrong.
    fn last_checked_epoch(&self) -> u64 {
        let of_header =
            self.memory.newest.as_ref().map(|newest| newest.header().epoch + u64::from(newest.ends_epoch()));
        self.signature_cache.listed().epoch().max(of_header.unwrap_or(0))
    }

    fn knows_end_of_epoch(&self, hash: [u8; 32]) -> bool {
        self.signature_cache.trust().proofs().iter().rev().any(|proof| proof.header.hash().0 == hash)
    }
}
