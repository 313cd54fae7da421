//! A *cross-check* asks all of a client's addresses for the proofs of later epochs.
//!
//! Every reply brings the proofs that the client lacks, but whoever holds retired keys leaves them out. One honest answer to a
//! cross-check moves the client on, or shows a fork. `docs/guarantees.md` says what that does and does not promise.
//!
//! A client that is new or has slept long cross-checks beside its first request, and judges no reply before that is over. So the header
//! that its home then keeps is also the record that it has cross-checked.

use super::first_to_finish;
use crate::{Call, Client, LightClientOn, Now, Platform, trust::cross_checks::Claim};
use futures_util::future::{Either, FutureExt, select};
use std::{
    pin::{Pin, pin},
    sync::atomic::AtomicUsize,
    time::Duration,
};
use troth_model::{Reply, Timestamp};

/// A client cross-checks if its newest header, or a time reading, is further than this behind its wall clock.
const BEHIND_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// How long silent addresses are awaited by a client that is new or has slept, and by one that was told a time long past.
const WAIT_AFTER_SLEEP: Duration = Duration::from_secs(2);
const WAIT_WHEN_BEHIND: Duration = Duration::from_secs(5);
/// A device whose clock is wrong would otherwise cross-check at every request.
const CROSS_CHECK_PAUSE: Duration = Duration::from_secs(60 * 60);
/// How often a request looks whether another's cross-check is over.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A cross-check's calls, and until when they are awaited.
pub(super) type CrossCheck<F> = (Pin<Box<F>>, Duration);

impl<D: Platform> LightClientOn<D> {
    /// Has it make its own cross-check at its next request, whatever its home holds and whatever other clients of this process
    /// have done. A benchmark's clients stand for separate devices that are new or have slept for days.
    #[doc(hidden)]
    pub fn cross_check_alone(&self) {
        let mut client = self.client();
        client.cross_checks = Default::default();
        client.cross_checks.lock().presumes_sleep = true;
    }

    /// Begins a cross-check if one is due, unless another request has just begun one.
    pub(super) fn begin_cross_check(&self, deadline: Duration) -> Option<CrossCheck<impl Future<Output = ()>>> {
        let claim = self.has_slept().then(|| self.client().cross_checks.claim())??;
        Some(self.cross_check(Some(claim), WAIT_AFTER_SLEEP, deadline))
    }

    /// Returns once a reply may be judged. A request passes its `own` cross-check, unless that has ended.
    pub(super) async fn await_cross_check(
        &self,
        own: Option<CrossCheck<impl Future<Output = ()>>>,
        deadline: Duration,
    ) {
        if let Some(cross_check) = own.filter(|(_, until)| self.now().steady < *until) {
            return self.finish_cross_check(cross_check).await;
        }
        // The other request may be dropped or never polled again, and a cross-check that was made offline counts for nothing.
        let began = self.now().steady;
        let patience_ends = began + WAIT_WHEN_BEHIND.min(deadline.saturating_sub(began) / 2);
        while self.has_slept() {
            let claim = self.client().cross_checks.claim();
            let now = self.now().steady;
            if claim.is_some() || now >= patience_ends {
                return self.finish_cross_check(self.cross_check(claim, WAIT_AFTER_SLEEP, deadline)).await;
            }
            self.platform.sleep_until(now + LOOK_EVERY).await;
        }
    }

    /// For a client that [was told a time long past](Client::needs_cross_check).
    pub(super) async fn cross_check_at_length(&self, deadline: Duration) {
        let claim = self.client().cross_checks.claim();
        self.finish_cross_check(self.cross_check(claim, WAIT_WHEN_BEHIND, deadline)).await;
        let now = self.now();
        self.client().cross_checks.lock().ended_at_length = Some(now.wall);
    }

    async fn finish_cross_check(&self, (mut calls, until): CrossCheck<impl Future<Output = ()>>) {
        select(calls.as_mut(), pin!(self.platform.sleep_until(until))).await;
        self.note_cross_checked();
    }

    fn note_cross_checked(&self) {
        let now = self.now();
        self.client().cross_checks.lock().ended = Some(now.wall);
    }

    /// It leaves the request at least half of its time. On a slow link, its calls go on for as long as none has been answered.
    fn cross_check(
        &self,
        mut claim: Option<Claim>,
        wait: Duration,
        deadline: Duration,
    ) -> CrossCheck<impl Future<Output = ()>> {
        let now = self.now().steady;
        let until = now + wait.min(deadline.saturating_sub(now) / 2);
        let (epoch, places) = {
            let client = self.client();
            (client.signature_cache.trust().epoch(), client.selector.servers())
        };
        let calls = async move {
            let (unread, mut calls, mut is_answered) = (&AtomicUsize::new(0), Vec::new(), false);
            for place in 0..places {
                for url in self.client().urls_of(place) {
                    let url = url.map(String::from);
                    let call = Call::new(place, format!("/v1/epochs?after={epoch}"), Vec::new());
                    calls.push(Box::pin(
                        self.platform.call(Call { url, bytes_max: Reply::EPOCHS_BYTES_MAX, ..call }, unread),
                    ));
                }
            }
            let mut late = pin!(self.platform.sleep_until(until));
            let mut is_late = false;
            while !calls.is_empty() {
                let next = first_to_finish(&mut calls);
                let reply = if is_late {
                    let reply = if is_answered { next.now_or_never() } else { Some(next.await) };
                    let Some(reply) = reply else { break };
                    reply
                } else if let Either::Left((reply, _)) = select(next, late.as_mut()).await {
                    reply
                } else if is_answered {
                    break;
                } else {
                    is_late = true;
                    drop(claim.take());
                    continue;
                };
                if let Ok(reply) = reply {
                    // A false proof counts for nothing. A fork stays in the client's memory, which the next step stores.
                    _ = self.client().follow(&reply.body, epoch);
                    is_answered = true;
                }
            }
            if is_answered {
                self.note_cross_checked();
            }
        };
        (Box::pin(calls), until)
    }

    /// A client with one address learns nothing by a cross-check that a reply would not tell it.
    fn has_slept(&self) -> bool {
        let (now, client) = (self.now(), self.client());
        let record = client.cross_checks.lock();
        let newest = client.memory.newest.as_ref().filter(|_| !record.presumes_sleep);
        let known = newest.map(|newest| newest.header().time).max(record.ended);
        client.selector.servers() > 1
            && !client.limits.undated
            && known.is_none_or(|time| now.wall.since(time) > BEHIND_MAX)
    }
}

impl Client {
    /// Whether a reading of `time` calls for the longer cross-check. A short one that came before it may have missed a slow address.
    pub(super) fn needs_cross_check(&self, time: Timestamp, now: Now) -> bool {
        let is_recent = |at: Timestamp| now.wall.since(at).max(at.since(now.wall)) < CROSS_CHECK_PAUSE;
        now.wall.since(time) > BEHIND_MAX
            && !self.limits.undated
            && !self.cross_checks.lock().ended_at_length.is_some_and(is_recent)
    }
}
