//! What a client does beside its requests to keep up with the network's committee.

use super::{Called, Dated, cross_check};
use crate::{
    Error, LightClientOn, Platform, Question, RequestTask, Warrant, budget::Budget, request::buffers::Buffers,
};
use futures_util::future::select;
use std::{future::poll_fn, pin::pin, sync::atomic::AtomicUsize, time::Duration};
use troth_verify::{ScanResults, Verified};

/// An answer waits for the validators' addresses this long, and so many times as long as it took itself, since the link may be slow.
const ADDRESS_WAIT: Duration = Duration::from_secs(2);
const ADDRESS_WAIT_IN_ANSWERS: u32 = 2;

impl<D: Platform> LightClientOn<D> {
    /// Carries `task` to its end. Beside it, this reads the validators' addresses if they may have changed.
    pub(super) async fn carry<Q: Question>(
        &self,
        mut task: RequestTask<Q>,
        budget: &Budget,
        called: &mut Called<'_, D>,
        heard: &AtomicUsize,
        buffers: &Buffers,
    ) -> Result<Dated<Q::Answer>, Error> {
        let (began, deadline) = (self.now().steady, task.deadline());
        // The header of that query could become the floor, although it does not descend from the epoch's start.
        let may_read = task.epoch_start.is_none();
        let read_addresses = || may_read.then(|| Box::pin(self.read_addresses(deadline)));
        let answer = async {
            loop {
                let (accepted, then) = self.exchange(&mut task, budget, called, heard, buffers).await?;
                if self.is_confirmed(&accepted.warrant, budget).await? {
                    return Ok::<_, Error>((accepted, then));
                }
                task.begin_again(&self.client(), self.now());
            }
        };
        let (mut answer, mut reading) = (pin!(answer), read_addresses());
        let (accepted, then) = poll_fn(|context| {
            let polled = answer.as_mut().poll(context);
            reading.take_if(|reading| reading.as_mut().poll(context).is_ready());
            polled
        })
        .await?;
        // There may be no next request before the server that has just answered has moved too.
        let reading = reading.or_else(|| self.client().has_heard_of_move().then(read_addresses)?);
        if let Some(reading) = reading {
            let wait = ADDRESS_WAIT + ADDRESS_WAIT_IN_ANSWERS * then.steady.saturating_sub(began);
            select(reading, pin!(self.platform.sleep_until(then.steady + wait))).await;
        }
        Ok((accepted, then))
    }

    /// It returns at once unless the validators' addresses may have changed.
    async fn read_addresses(&self, deadline: Duration) -> Option<()> {
        let (now, epoch) = (self.now(), self.client().signature_cache.trust().epoch());
        let query = self.client().address_query(now.steady)?;
        let timeout = deadline.saturating_sub(now.steady);
        let mut task = RequestTask::within(timeout, query, &self.client(), now);
        let (called, heard) = (&mut Called { light_client: self, servers: Vec::new() }, &AtomicUsize::new(0));
        let budget = &self.budget_until(deadline);
        let (found, _) = self.exchange(&mut task, budget, called, heard, &Buffers::default()).await.ok()?;
        self.update_home(deadline, Some((&found.value, epoch))).await.ok()
    }

    /// Takes in what the home holds, and stores what this client knows. That may be the `addresses` that it has read in an epoch.
    pub(super) async fn update_home(
        &self,
        deadline: Duration,
        addresses: Option<(&Verified<ScanResults>, u64)>,
    ) -> Result<(), Error> {
        self.at_home(deadline, |client| {
            addresses.into_iter().for_each(|(found, epoch)| client.learn_addresses(found, epoch))
        })
        .await
    }

    /// With f + 1 retired keys, a liar can show an old header with a time reading to match. Only the wall clock would tell.
    async fn is_confirmed(&self, Warrant { header, age, .. }: &Warrant, budget: &Budget) -> Result<bool, Error> {
        if !self.client().needs_cross_check(header.header().time.after(*age), self.now()) {
            return Ok(true);
        }
        let is_complete = self.cross_check_at_length(budget).await;
        self.update_home(budget.deadline, None).await?;
        let client = self.client();
        match client.memory.fork() {
            Some(fork) => Err(Error::Fork(fork.clone())),
            None if !is_complete => Err(cross_check::LATE),
            None => Ok(client.signature_cache.trust().is_current(header.header())),
        }
    }
}
