//! A *cross-check* asks all of a client's addresses for the proofs of later epochs.
//!
//! Every reply brings the proofs that the client lacks, but whoever holds retired keys leaves them out. One honest answer to a
//! cross-check moves the client on, or shows a fork. `docs/guarantees.md` says what that does and does not promise.
//!
//! A client that is new or has slept long cross-checks beside its first request, and judges no reply before that is over. So the header
//! that its home then keeps is also the record that it has cross-checked.

use super::first_to_finish;
use crate::{Call, Client, LightClientOn, Now, Platform};
use futures_util::future::{Either, select};
use std::{
    pin::{Pin, pin},
    sync::{MutexGuard, atomic::AtomicUsize},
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
    /// Has it make its own cross-check, although it shares its certifier. A benchmark's clients stand for separate devices.
    pub fn cross_check_alone(&self) {
        self.client().cross_checked = Default::default();
    }

    /// Begins a cross-check if one is due, unless another request has just begun one.
    pub(super) fn begin_cross_check(&self, deadline: Duration) -> Option<CrossCheck<impl Future<Output = ()>>> {
        let is_due = self.has_slept() && self.now().steady >= self.client().cross_checking_until;
        is_due.then(|| self.cross_check(WAIT_AFTER_SLEEP, deadline))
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
        // The other request may be dropped, and a cross-check that was made offline counts for nothing.
        let mut is_overdue = self.now().steady >= self.client().cross_checking_until;
        while self.has_slept() {
            if is_overdue {
                return self.finish_cross_check(self.cross_check(WAIT_AFTER_SLEEP, deadline)).await;
            }
            let now = self.now().steady;
            is_overdue = now >= deadline.min(self.client().cross_checking_until);
            self.platform.sleep_until(now + LOOK_EVERY).await;
        }
    }

    /// For a client that [was told a time long past](Client::needs_cross_check).
    pub(super) async fn cross_check_at_length(&self, deadline: Duration) {
        self.finish_cross_check(self.cross_check(WAIT_WHEN_BEHIND, deadline)).await;
        *self.client().cross_checked_at_length() = Some(self.now().wall);
    }

    async fn finish_cross_check(&self, (calls, until): CrossCheck<impl Future<Output = ()>>) {
        select(calls, pin!(self.platform.sleep_until(until))).await;
        *self.client().cross_checked() = Some(self.now().wall);
    }

    /// It leaves the request at least half of its time. On a slow link, its calls go on for as long as none has been answered.
    pub(super) fn cross_check(&self, wait: Duration, deadline: Duration) -> CrossCheck<impl Future<Output = ()>> {
        let now = self.now().steady;
        let until = now + wait.min(deadline.saturating_sub(now) / 2);
        self.client().cross_checking_until = until;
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
            while !calls.is_empty() {
                let next = first_to_finish(&mut calls);
                let reply = if is_answered {
                    let Either::Left((reply, _)) = select(next, late.as_mut()).await else { break };
                    reply
                } else {
                    next.await
                };
                if let Ok(reply) = reply {
                    // A false proof counts for nothing. A fork stays in the client's memory, which the next step stores.
                    _ = self.client().follow(&reply.body, epoch);
                    is_answered = true;
                }
            }
            self.client().cross_checking_until = Duration::ZERO;
            if is_answered {
                *self.client().cross_checked() = Some(self.now().wall);
            }
        };
        (Box::pin(calls), until)
    }

    /// A client with one address learns nothing by a cross-check that a reply would not tell it.
    fn has_slept(&self) -> bool {
        let (now, client) = (self.now(), self.client());
        let known = client.memory.newest.as_ref().map(|newest| newest.header().time).max(*client.cross_checked());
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
            && !self.cross_checked_at_length().is_some_and(is_recent)
    }

    fn cross_checked_at_length(&self) -> MutexGuard<'_, Option<Timestamp>> {
        self.signature_cache.cross_checked_at_length.lock().expect("nothing panics under this lock")
    }

    fn cross_checked(&self) -> MutexGuard<'_, Option<Timestamp>> {
        self.cross_checked.lock().expect("nothing panics under this lock")
    }
}
