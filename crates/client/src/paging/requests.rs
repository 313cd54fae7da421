//! The requests that a [`PagedQuery`] has under way: one for the leading attempt's next page, and any second opinions.
//!
//! Each is an ordinary request, which goes on to other servers if its own fails or is late.

use super::{Page, PagedQuery};
use crate::{
    Accepted, Client, Error, Failure, Failures, Fault, Now, RequestTask, StaleAnswer,
    request::{Route, Turn},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use troth_model::{Catalogue, Moment, Query};
use troth_verify::{AnswerBudget, ScanResults, Verified};

/// Identifies a request from [`PagedQuery::next_task`].
#[derive(Clone, Debug)]
pub struct PageRequest {
    /// The server that it asks first, if other requests may overlap it.
    server: Option<usize>,
    began: Duration,
    /// How many replies the answer had taken by then.
    replies_before: u32,
    /// How many bytes its calls have received.
    pub(crate) heard: Arc<AtomicUsize>,
}

impl PagedQuery {
    /// A request to start now, alongside those that are under way. Call this until it gives `None`, and again after each
    /// [`Self::end_task`]. The answer must not be complete.
    pub fn next_task(
        &mut self,
        timeout: Duration,
        client: &mut Client,
        now: Now,
    ) -> Result<Option<(PageRequest, RequestTask<Query>)>, Error> {
        self.check_not_expired()?;
        if self.is_too_old {
            return Err(Error::Timeout(self.failures()));
        }
        // A client follows a restart when another with its home is told to, and the new history may never reach a pinned height.
        if self.history.is_some() {
            self.hold_to_history(client.history().name, client.signature_cache.trust().proofs())?;
        }
        if self.replies() == 0 {
            self.limit_proof(client.limits.max_proof_bytes);
        }
        self.shares.compare_speeds();
        if let Some(server) = self.shares.restart_outdated_leader() {
            self.attempts.retain(|(owner, _)| *owner != server);
        }
        // Without an attempt every server would be asked the same, and any server's page counts.
        let may_overlap = !self.attempts.is_empty();
        if (!may_overlap || self.shares.is_slow()) && !self.requests.is_empty() {
            return Ok(None);
        }
        let timeout = self.time.begin_page(timeout, client.selector.servers(), self.shares.has_met_slow_link())?;
        let faults = client.signature_cache.trust().committee().faults();
        let usual_turns = self.shares.turns(client.selector.servers(), faults)?;
        let place = |server| self.shares.is_untried(server).then_some((0, 0));
        let untried = self.shares.is_overdue().then(|| client.selector.pick(now.steady, &place)).flatten();
        let Some(turns) = untried.map(|server| self.shares.turns_after(server)).or(usual_turns) else {
            return Ok(None);
        };
        // Requests that overlap can each catch the server that the other relied on.
        if turns.iter().all(|turn| matches!(turn, Turn::Never)) {
            return if self.requests.is_empty() { Err(Error::Refused(self.failures())) } else { Ok(None) };
        }

        // Its first server is chosen here, so that the next request does not choose the same.
        let place = |server: usize| Some((0, turns[server].rank(false)?));
        let first = may_overlap.then(|| client.selector.pick(now.steady, &place)).flatten();
        // Each further request takes a server of its own, so the caller's loop ends whatever the turns are.
        if self.requests.iter().any(|request| request.server == first) {
            return Ok(None);
        }
        if let Some(server) = first {
            self.shares.reserve(server, turns[server].bytes_max());
            // The shared state may have moved on by the time that the reply comes.
            if self.attempt_of(server).is_none() {
                self.attempts.push((server, self.shared.clone()));
            }
        }
        let route = |(server, turn)| {
            let question = self.attempt_of(server).and_then(|attempt| attempt.answer.next_query().cloned());
            let turn = match turn {
                Turn::First { bytes_max } if first.is_some_and(|first| first != server) => Turn::Next { bytes_max },
                turn => turn,
            };
            Route {
                question,
                turn,
                may_probe: self.shares.is_untried(server),
                sent_last_page: self.shares.last_sender == Some(server),
                page_halvings: self.shares.page_halvings(server),
            }
        };
        let routes = turns.into_iter().enumerate().map(route).collect();
        let query = self.shared.answer.next_query().expect("the answer is not complete").clone();
        if query.as_of == Moment::Now || self.pinned_date.is_some() {
            self.age_max = client.limits.max_answer_age;
        }
        let is_for_write = self.earlier_writes.is_some() || self.write.is_some() || self.check.is_some();
        let is_first_page = !may_overlap && query.scans.iter().all(|scan| scan.after.is_empty());
        // A later query holds values from the replies before it, which are private unless they came from a cache too.
        let is_public_so_far = self.shares.last_sender.is_none_or(|sender| sender >= client.selector.servers());
        let mut task = RequestTask::within(timeout, query, client, now).routed(routes, may_overlap);
        if is_first_page && is_public_so_far && !is_for_write && !std::mem::replace(&mut self.has_tried_caches, true) {
            task = task.through_caches(self.cache_use.unwrap_or(client.limits.cache_use), client);
        }
        if self.replies() > 0 {
            task.expect_later_page();
        }
        if self.shares.has_met_slow_link() {
            task.expect_slow_link(client, now);
            task.slow_turn = self.shares.slow_turn();
        }

        let request =
            PageRequest { server: first, began: now.steady, replies_before: self.replies(), heard: Arc::default() };
        self.requests.push(request.clone());
        Ok(Some((request, task)))
    }

    /// Takes the result of a request. `now` is by the monotonic clock. It gives a page once no other request is worth waiting
    /// for. Drop those that remain then, and call [`Self::forget_tasks`].
    pub fn end_task(
        &mut self,
        request: PageRequest,
        result: Result<Accepted<Verified<ScanResults>>, Error>,
        now: Duration,
    ) -> Result<Option<Page>, Error> {
        self.end_task_until_paused(request, result, now)?;
        self.finish_computing()?;
        Ok(self.is_page_due().then(|| self.take_page()))
    }

    pub(crate) fn end_task_until_paused(
        &mut self,
        request: PageRequest,
        result: Result<Accepted<Verified<ScanResults>>, Error>,
        now: Duration,
    ) -> Result<(), Error> {
        let place = self.requests.iter().position(|other| other.server == request.server);
        self.requests.swap_remove(place.expect("the errand is under way"));
        request.server.into_iter().for_each(|server| self.shares.release(server));
        let took = now.saturating_sub(request.began);
        match result {
            Ok(reply) if self.next_query(reply.warrant.server).is_ok_and(|query| *query == reply.value.asked) => {
                self.add(reply, request.began..now)?;
            }
            // Another request has had this page from the same server meanwhile.
            Ok(reply) => self.go_on(reply.wasted_bytes + reply.warrant.wire_bytes, reply.warrant.failures, took),
            Err(error) => {
                let failures = self.recover(&request, error)?;
                self.go_on(request.bytes_heard(), failures, took);
            }
        }
        Ok(())
    }

    pub(crate) fn is_page_due(&self) -> bool {
        // Handing over a page drops the second opinions that are on their way, so rows wait for those while they fit.
        self.requests.is_empty() || self.is_complete() || self.page_bytes > AnswerBudget::default().memory_bytes
    }

    /// Says that the requests under way have been dropped. What they received still counts, or a liar could send most of a
    /// reply each time, free of charge.
    pub fn forget_tasks(&mut self) {
        while let Some(request) = self.requests.pop() {
            request.server.into_iter().for_each(|server| self.shares.release(server));
            self.shares.waste(request.bytes_heard(), &[], Duration::ZERO);
        }
    }

    /// Returns the failures in `error`, if the answer can go on in spite of it.
    fn recover(&mut self, request: &PageRequest, error: Error) -> Result<Vec<Failure>, Error> {
        let is_refusal = |failure: &Failure| matches!(failure.fault, Fault::Refused { .. });
        match error {
            // The answer has moved on meanwhile, so it did not depend on this request.
            Error::Refused(Failures(failures))
            | Error::Timeout(Failures(failures))
            | Error::Busy(Failures(failures))
                if self.replies() > request.replies_before =>
            {
                Ok(failures)
            }
            // Servers that took a query's first page have no reason to refuse a later one, so the first time that happens
            // the answer does not lose all its pages.
            Error::Refused(Failures(failures))
                if self.replies() > 0 && !self.has_retried && failures.iter().any(is_refusal) =>
            {
                self.has_retried = true;
                Ok(failures)
            }
            // A second opinion that begins afresh has met the stall, but the answer's height was fixed in time.
            Error::Stalled(_) if self.replies() > request.replies_before => Ok(Vec::new()),
            Error::Stalled(mut stall) => {
                stall.answer =
                    stall.results.take().and_then(|(results, catalogue)| self.stale_answer(results, &catalogue));
                Err(Error::Stalled(stall))
            }
            error => Err(error),
        }
    }

    /// The whole answer, if `results` alone make it.
    fn stale_answer(&mut self, results: Verified<ScanResults>, catalogue: &Catalogue) -> Option<StaleAnswer> {
        // The rows that a write reads are not the rows that it returns.
        if self.shared.dated.is_some() || self.is_write() {
            return None;
        }
        self.follow_catalogue(catalogue).ok()?;
        let mut answer = self.shared.answer.clone();
        answer.follow_labels(catalogue).and_then(|()| answer.check_names(results.as_of, catalogue)).ok()?;
        answer.accept(results).ok()?;
        answer
            .next_query()
            .is_none()
            .then(|| StaleAnswer { columns: answer.columns().to_vec(), rows: answer.take_rows() })
    }

    fn go_on(&mut self, wasted_bytes: u64, mut failures: Vec<Failure>, took: Duration) {
        self.shares.waste(wasted_bytes, &failures, took);
        self.warrant.iter_mut().for_each(|warrant| warrant.recall(failures.clone()));
        self.page.failures.append(&mut failures);
    }

    fn failures(&self) -> Failures {
        Failures(self.warrant.as_ref().map_or(Vec::new(), |warrant| warrant.failures.clone()))
    }

    pub(crate) fn replies(&self) -> u32 {
        self.warrant.as_ref().map_or(0, |warrant| warrant.replies)
    }
}

impl PageRequest {
    fn bytes_heard(&self) -> u64 {
        self.heard.load(Ordering::Relaxed) as u64
    }
}
