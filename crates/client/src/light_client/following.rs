//! What a client does beside its requests to keep up with the network's committee.
//!
//! Every reply brings the proofs of epochs that the client lacks, so one honest server is enough. But whoever holds retired keys
//! will leave those proofs out. So a client whose time reading is far behind its own clock makes a *survey*: it asks all its
//! addresses for proofs, and one honest reply moves it on or shows a fork. A long sleep is no reason for one, since most donors
//! sleep long. `docs/guarantees.md` says what that does and does not promise.

use super::{Called, first_to_finish};
use crate::{
    Accepted, Call, Client, Error, LightClientOn, Now, Platform, Question, RequestTask, Warrant,
    request::buffers::Buffers,
};
use futures_util::future::{Either, join, select};
use std::{pin::pin, sync::atomic::AtomicUsize, time::Duration};
use troth_model::{Reply, Timestamp};
use troth_verify::Verified;

/// A client surveys if a time reading is further than this behind its wall clock.
const BEHIND_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// How long a survey waits for silent addresses.
const SURVEY_WAIT: Duration = Duration::from_secs(5);
/// A device whose clock is wrong would otherwise survey at every request.
const SURVEY_PAUSE: Duration = Duration::from_secs(60 * 60);
/// The longest that a request waits for the validators' addresses.
const ADDRESS_WAIT: Duration = Duration::from_secs(2);

impl<D: Platform> LightClientOn<D> {
    /// Carries `task` to its end. Beside it, this reads the validators' addresses if they may have changed.
    pub(super) async fn carry<Q: Question>(
        &self,
        mut task: RequestTask<Q>,
        called: &mut Called<'_, D>,
        heard: &AtomicUsize,
        buffers: &Buffers,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let deadline = task.deadline();
        let answer = async {
            loop {
                let accepted = self.exchange(&mut task, called, heard, buffers).await?;
                let then = self.now();
                if self.is_confirmed(&accepted.warrant, deadline).await? {
                    return Ok((accepted, then));
                }
                task.begin_again(&self.client(), self.now());
            }
        };
        let (answer, _): (Result<_, Error>, _) = join(answer, self.read_addresses(deadline)).await;
        let (mut accepted, then) = answer?;
        // There may be no next request before the server that has just answered has moved too.
        if self.client().has_heard_of_move() {
            self.read_addresses(deadline).await;
        }
        accepted.warrant.age += self.now().since(then);
        Ok(accepted)
    }

    /// It returns at once unless the validators' addresses may have changed.
    async fn read_addresses(&self, deadline: Duration) -> Option<()> {
        let (now, epoch) = (self.now(), self.client().certifier.trust().epoch());
        let query = self.client().address_query(now.steady)?;
        let timeout = ADDRESS_WAIT.min(deadline.saturating_sub(now.steady));
        let mut task = RequestTask::within(timeout, query, &self.client(), now);
        let (called, heard) = (&mut Called { light_client: self, servers: Vec::new() }, &AtomicUsize::new(0));
        let found = Box::pin(self.exchange(&mut task, called, heard, &Buffers::default())).await.ok()?;
        self.at_home(deadline, |client| client.learn_addresses(&found.value, epoch)).await.ok()
    }

    /// With f + 1 retired keys, a liar can show an old header with a time reading to match. Only the wall clock would tell.
    async fn is_confirmed(&self, Warrant { header, age, .. }: &Warrant, deadline: Duration) -> Result<bool, Error> {
        if !self.client().needs_survey(header.header().time.after(*age), self.now()) {
            return Ok(true);
        }
        self.survey(deadline).await?;
        let client = self.client();
        match client.memory.fork() {
            Some(fork) => Err(Error::Fork(fork.clone())),
            None => Ok(client.certifier.trust().is_current(header.header())),
        }
    }

    /// It leaves the request at least half of its time.
    async fn survey(&self, deadline: Duration) -> Result<(), Error> {
        let now = self.now().steady;
        let mut late = pin!(self.platform.sleep_until(now + SURVEY_WAIT.min(deadline.saturating_sub(now) / 2)));
        let (epoch, unread) = (self.client().certifier.trust().epoch(), &AtomicUsize::new(0));
        let mut calls = Vec::new();
        let places = self.client().selector.servers();
        for place in 0..places {
            let call = Call::new(place, format!("/v1/epochs?after={epoch}"), Vec::new());
            let call = Call { url: self.client().learnt_url(place), bytes_max: Reply::EPOCHS_BYTES_MAX, ..call };
            calls.push(Box::pin(self.platform.call(call, unread)));
        }
        while !calls.is_empty() {
            let Either::Left((reply, _)) = select(first_to_finish(&mut calls), late.as_mut()).await else { break };
            if let Some(reply) = reply.ok().filter(|reply| !reply.body.is_empty()) {
                // A false proof counts for nothing, and a fork is kept in the client's memory.
                _ = self.at_home(deadline, |client| client.follow(&reply.body, epoch)).await?;
            }
        }
        *self.client().certifier.surveyed.lock().expect("nothing panics under this lock") = Some(self.now().wall);
        Ok(())
    }
}

impl Client {
    fn needs_survey(&self, time: Timestamp, now: Now) -> bool {
        let is_recent = |at: Timestamp| now.wall.since(at).max(at.since(now.wall)) < SURVEY_PAUSE;
        now.wall.since(time) > BEHIND_MAX
            && !self.limits.undated
            && !self.certifier.surveyed.lock().expect("nothing panics under this lock").is_some_and(is_recent)
    }
}
