//! A client at work on a [`Platform`]: the loop that carries requests, and the pages of an answer.

mod attestation;
mod caching;
mod cross_check;
mod following;
mod hints;
pub(crate) mod last_known;
mod liveness;
mod reserving;
mod schema;
mod writing;

use crate::{
    Accepted, Backoff, Call, Client, Delivery, Error, Event, Fault, HintSource, Limits, Now, Page, PageRequest,
    PagedQuery, Platform, Question, RequestTask, SharedClient, SignatureCache, Step, TrustedState, Warrant,
    budget::{Budget, Device, Purpose},
    request::buffers::Buffers,
    trust::clock::TimeBound,
    trust::question::Reached,
};
use futures_util::future::{Either, select};
use std::{
    future::poll_fn,
    mem,
    pin::{Pin, pin},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    task::Poll,
    time::Duration,
};
use troth_model::{Catalogue, Datum, Header, Height, Query, Timestamp};
use troth_sql::{Heading, Plan, Writer};
use troth_verify::{ScanResults, Verified};

/// So that two phones do not pass one reading back and forth, and round its time down at each turn.
const SHARING_GAIN_MIN: Duration = Duration::from_secs(1);

const PAUSE: Duration = Duration::from_millis(1);

const HOME_WAIT_MIN: Duration = Duration::from_secs(1);

/// One light client. It is cheap to make, and its requests may overlap.
#[derive(Debug)]
pub struct LightClientOn<D> {
    pub(crate) platform: Arc<Device<D>>,
    client: Arc<SharedClient>,
    backoff: Arc<Mutex<Backoff>>,
    /// See [`Self::writer`].
    writers: Arc<Mutex<Vec<Writer>>>,
    /// When the write began, if this is [`Self::for_one_write`].
    write_began: Option<Duration>,
    /// Whether its requests take a header of any age. Only [`last_known`] holds such a client.
    reads_last_known: bool,
}

/// An accepted reply, and when it had the age that it states. All the time from then on is added once, as it is handed over.
type Dated<T> = (Accepted<Verified<T>>, Now);

/// A whole answer.
#[derive(Debug)]
pub struct Selected {
    pub columns: Vec<Heading>,
    pub rows: Vec<Vec<Datum>>,
    pub warrant: Warrant,
}

impl<D: Platform> LightClientOn<D> {
    /// A phone that has seen nothing, and can ask `servers` servers.
    pub fn on(platform: D, signature_cache: Arc<SignatureCache>, servers: usize, limits: Limits) -> Self {
        let client = SharedClient(Client::new(signature_cache, servers, limits, platform.random()).into());
        let [a, b, c, d, e, f, g, h, ..] = platform.random();
        let backoff = Mutex::new(Backoff::new(u64::from_le_bytes([a, b, c, d, e, f, g, h])));
        Self {
            client: client.into(),
            backoff: backoff.into(),
            platform: Device::new(platform).into(),
            writers: Arc::default(),
            write_began: None,
            reads_last_known: false,
        }
    }

    /// The same phone, except that all its requests share one timeout, which starts now unless it has started already.
    /// A write may take a time reading, a submission and a lookup, and a liar could stretch each to a timeout of its own.
    #[must_use]
    pub fn for_one_write(&self) -> Self {
        self.for_write_since(self.write_began.unwrap_or(self.now().steady))
    }

    /// The same, for a write that has `waited` so long already.
    #[must_use]
    pub fn for_write_after(&self, waited: Duration) -> Self {
        self.for_write_since(self.now().steady.saturating_sub(waited))
    }

    /// The same, for a write that `began` then by the device's monotonic clock.
    #[must_use]
    pub fn for_write_since(&self, began: Duration) -> Self {
        let Self { platform, client, backoff, writers, .. } = self;
        Self {
            platform: platform.clone(),
            client: client.clone(),
            backoff: backoff.clone(),
            writers: writers.clone(),
            write_began: Some(began),
            reads_last_known: self.reads_last_known,
        }
    }

    /// The client's limits, with as much of the timeout as is left.
    pub(crate) fn limits(&self) -> Limits {
        let limits = self.client().limits;
        let used = self.write_began.map_or(Duration::ZERO, |began| self.now().steady.saturating_sub(began));
        Limits { timeout: limits.timeout.saturating_sub(used), ..limits }
    }

    /// Takes in what its home holds, as it will again at each step.
    pub async fn recall(&self) -> Result<(), Error> {
        let timeout = self.limits().timeout;
        self.update_home(self.now().steady.saturating_add(timeout), None).await
    }

    /// What it would keep in a home. See [`Client::memory`].
    pub fn memory(&self) -> TrustedState {
        self.client().memory().clone()
    }

    /// See [`Client::recall`].
    pub fn recall_memory(&self, stored: TrustedState) {
        self.client().recall(stored);
    }

    /// See [`Client::recall_experience`].
    pub fn recall_experience(&self, stored: &[u8]) {
        self.client().recall_experience(stored, self.now());
    }

    /// Asks this server first, for as long as it serves well.
    pub fn prefer(&self, server: usize) {
        self.client().prefer(server);
    }

    /// Asks this server first, unless it has lied, failed or hung an earlier run.
    pub fn suggest(&self, server: usize) {
        self.client().selector.suggest(server);
    }

    /// See [`Client::resume`].
    pub fn resume(&self) {
        self.client().resume();
    }

    /// Takes another phone's time reading, if it will last longer than its own. That saves this one a nonce.
    pub fn share_time(&self, other: &Self) {
        // Read first, so that the time between the two readings of the clocks is counted twice and not lost.
        let now = self.now();
        let Some(theirs) = other.client().clock.fix.and_then(|fix| fix.advanced(other.now())) else { return };
        let ours = &mut self.client().clock.fix;
        if ours.and_then(|fix| fix.advanced(now)).is_none_or(|ours| ours.life + SHARING_GAIN_MIN < theirs.life) {
            *ours = Some(TimeBound { at: now, ..theirs });
        }
    }

    /// The newest catalogue that was proven to this phone. SQL is read against it.
    pub fn catalogue(&self) -> Arc<Catalogue> {
        self.client().memory().catalogue().clone()
    }

    /// Holds every row in memory. For an answer of any size, use a [`PagedQuery`] and [`Self::next_page`].
    pub async fn select(&self, plan: Plan) -> Result<Selected, Error> {
        self.select_all(PagedQuery::new(plan)).await
    }

    /// The same, but it asks no cache. It is for what a client looks up on behalf of a write.
    pub async fn select_uncached(&self, plan: Plan) -> Result<Selected, Error> {
        self.select_all(PagedQuery::new(plan).cached(Some(false))).await
    }

    async fn select_all(&self, mut reading: PagedQuery) -> Result<Selected, Error> {
        let (rows, columns) = (self.complete(&mut reading).await?, reading.columns().to_vec());
        Ok(Selected { columns, rows, warrant: reading.finish() })
    }

    /// Asks for all the pages that `reading` still needs, and returns their rows.
    pub async fn complete(&self, reading: &mut PagedQuery) -> Result<Vec<Vec<Datum>>, Error> {
        let mut rows = Vec::new();
        while !reading.is_complete() {
            rows.append(&mut self.next_page(reading).await?.rows);
        }
        Ok(rows)
    }

    /// Asks for at least one more reply towards `reading`, which must not be complete.
    pub async fn next_page(&self, reading: &mut PagedQuery) -> Result<Page, Error> {
        #[cfg(feature = "native")]
        if let Some(secret) = reading.wanted_ids().and_then(|wanted| wanted.writer.secret().cloned()) {
            Box::pin(self.reserve_ids(reading, |message| std::future::ready(Some(secret.sign(&message))))).await;
        }
        reading.forget_tasks();
        let deadline = self.now().steady.saturating_add(self.limits().timeout);
        // An earlier call was dropped in the middle of a computation.
        if reading.is_paused() {
            self.compute(reading, deadline).await?;
            return self.hand_over(reading);
        }
        let buffers = &Buffers::default();
        let mut tasks = Vec::new();
        loop {
            while let Some((request, task)) = self.next_task(reading)? {
                tasks.push(Box::pin(async move {
                    let mut called = Called { light_client: self, servers: Vec::new() };
                    let budget = &self.budget_until(task.deadline());
                    let result = self.carry(task, budget, &mut called, &request.heard, buffers).await;
                    (request, result, called)
                }));
            }
            // The server stays on record while the query is evaluated on its reply, too.
            let (request, result, called) = first_to_finish(&mut tasks).await;
            let (now, replies) = (result.as_ref().map_or_else(|_| self.now(), |dated| dated.1), reading.replies());
            let result = result.map(|(accepted, _)| accepted);
            reading.end_task_until_paused(request, result, now.steady)?;
            if reading.replies() > replies {
                reading.note_reply(now);
            }
            self.compute(reading, deadline).await?;
            // Taking a server off the record may wait for a disk, so it comes before the answer is dated.
            drop(called);
            if reading.is_page_due() {
                drop(tasks);
                return self.hand_over(reading);
            }
            reading.age_until(self.now())?;
        }
    }

    /// A long computation pauses now and then, so that it can be cancelled, and other requests can go on.
    async fn compute(&self, reading: &mut PagedQuery, deadline: Duration) -> Result<(), Error> {
        while reading.is_paused() {
            self.platform.sleep_until(self.now().steady + PAUSE).await;
            if self.now().steady >= deadline {
                return Err(Error::Late(
                    "this client could not join the query's rows in time; narrow it, match on equal values, or raise the timeout",
                ));
            }
            reading.resume()?;
        }
        Ok(())
    }

    fn hand_over(&self, reading: &mut PagedQuery) -> Result<Page, Error> {
        reading.age_until(self.now())?;
        Ok(reading.take_page())
    }

    fn next_task(&self, reading: &mut PagedQuery) -> Result<Option<(PageRequest, RequestTask<Query>)>, Error> {
        let timeout = self.limits().timeout;
        reading.next_task(timeout, &mut self.client(), self.now())
    }

    /// For saved evidence: a reply that proves the date of the state that an answer shows. None is needed if that is the
    /// state of the answer's own header.
    ///
    /// The answer must be complete. The wait counts towards its age.
    pub async fn prove_date(&self, reading: &mut PagedQuery) -> Result<Option<Vec<u8>>, Error> {
        let Some(answer) = reading.warrant().filter(|answer| answer.as_of != answer.header.header().height) else {
            return Ok(None);
        };
        let reply = self.header(answer.as_of).await?.to_reply(self.first_catalogue());
        reading.age_until(self.now())?;
        Ok(Some(reply))
    }

    /// See [`Limits::max_proof_bytes`]. A saved answer records it, since it decides what a compound query asks.
    pub fn max_proof_bytes(&self) -> u64 {
        self.limits().max_proof_bytes
    }

    /// The newest header that it has accepted.
    pub fn newest_header(&self) -> Option<Header> {
        self.client().memory().newest_header()
    }

    /// The header at `height`, or the proof that there is no such block yet.
    pub async fn header(&self, height: Height) -> Result<Accepted<Verified<Option<Header>>>, Error> {
        self.run(self.task(height)).await
    }

    /// The same, but it is never `None`. It goes on asking until a server has that block, or the time is up.
    pub async fn reached_header(&self, height: Height) -> Result<Accepted<Verified<Option<Header>>>, Error> {
        self.run(self.task(Reached(height))).await
    }

    /// The latest that the network's time can be. It takes a round trip unless this phone holds a reading.
    pub async fn time(&self) -> Result<Timestamp, Error> {
        if let Some(time) = self.client().time(self.now()) {
            return Ok(time);
        }
        let Warrant { header, age, .. } = self.header(Height(0)).await?.warrant;
        Ok(header.header().time.after(age))
    }

    /// The most that the age of a header with this `date` can be, unless the servers cannot tell.
    pub async fn age_of(&self, date: Timestamp) -> Result<Option<Duration>, Error> {
        let time = self.time().await?;
        Ok(self.client().clock.fix.and_then(|fix| fix.coverage.age(date, time)))
    }

    /// One reply's worth of `query`.
    pub async fn ask(&self, query: &Query) -> Result<Accepted<Verified<ScanResults>>, Error> {
        self.request(query.clone()).await
    }

    /// The same, but the reply is to be smaller than usual. See [`troth_model::Request::page_halvings`].
    pub async fn ask_halved(&self, query: &Query, page_halvings: u8) -> Result<Accepted<Verified<ScanResults>>, Error> {
        let mut task = self.task(query.clone());
        task.page_halvings = page_halvings;
        self.run(task).await
    }

    /// Takes any question from server to server, until a reply is accepted or the time is up.
    pub async fn request<Q: Question>(&self, question: Q) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        self.run(self.task(question)).await
    }

    /// The same, but it asks the caches first, as a [`PagedQuery`] would.
    pub async fn request_through_caches<Q: Question>(
        &self,
        question: Q,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let (task, cache_use) = (self.task(question), self.limits().cache_use);
        let task = task.through_caches(cache_use, &self.client());
        self.run(task).await
    }

    pub(crate) fn task<Q: Question>(&self, question: Q) -> RequestTask<Q> {
        let timeout = self.limits().timeout;
        RequestTask::within(timeout, question, &self.client(), self.now())
    }

    pub(crate) async fn run<Q: Question>(&self, task: RequestTask<Q>) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let budget = &self.budget_until(task.deadline());
        self.run_on(budget, task).await
    }

    fn budget_until(&self, deadline: Duration) -> Budget {
        let now = self.now().steady;
        Budget::new(now, deadline, self.client().selector.servers())
    }

    /// The budget of a request that begins now.
    fn budget(&self) -> Budget {
        let timeout = self.limits().timeout;
        self.budget_until(self.now().steady.saturating_add(timeout))
    }

    async fn run_on<Q: Question>(
        &self,
        budget: &Budget,
        task: RequestTask<Q>,
    ) -> Result<Accepted<Verified<Q::Answer>>, Error> {
        let mut called = Called { light_client: self, servers: Vec::new() };
        let (mut accepted, then) =
            self.carry(task, budget, &mut called, &AtomicUsize::new(0), &Buffers::default()).await?;
        drop(called);
        accepted.warrant.age += self.now().since(then);
        Ok(accepted)
    }

    async fn exchange<Q: Question>(
        &self,
        task: &mut RequestTask<Q>,
        budget: &Budget,
        called: &mut Called<'_, D>,
        heard: &AtomicUsize,
        buffers: &Buffers,
    ) -> Result<Dated<Q::Answer>, Error> {
        task.is_last_known = self.reads_last_known;
        task.is_optional &= self.write_began.is_none();
        if D::FETCHES_HINTS && task.is_optional {
            // A plain `await` would leave its code in a browser's download.
            let mut asking = Box::pin(self.ask_after_absence(budget));
            poll_fn(|context| if D::FETCHES_HINTS { asking.as_mut().poll(context) } else { Poll::Ready(()) }).await;
        }
        let mut heard_before = 0;
        let mut calls = Vec::new();
        let mut event = Event::Wake;
        let began = self.now().steady;
        let is_awaited = &AtomicBool::new(false);
        let (mut cross_check, mut is_unchecked) = (None, false);
        let mut hint = if D::FETCHES_HINTS { self.seek_hint(task.expected(), began, None, budget) } else { None };
        let mut cross_check_at =
            self.cross_check_delay(task.deadline().saturating_sub(began)).map(|delay| began + delay);
        loop {
            let heard_now = heard.load(Ordering::Relaxed);
            task.hear(heard_now - mem::replace(&mut heard_before, heard_now));
            let deadline = task.deadline();
            let step = |client: &mut Client| {
                let now = self.now();
                client.clock.reseed(self.platform.random());
                (task.step(client, now, event), now)
            };
            let (call, until) = match self.at_home(deadline, step).await? {
                (Step::Done(Err(Error::Timeout(_))), _) if is_unchecked => return Err(cross_check::LATE),
                (Step::Done(result), then) => return Ok((result?, then)),
                (Step::Wait { call, until }, _) => (call, until),
            };
            if let Some(mut call) = call {
                let is_for_cache = Q::IS_CACHEABLE && call.body.is_empty();
                if !is_for_cache {
                    called.add(call.server);
                }
                calls.push(Box::pin(async move {
                    if Q::IS_CACHEABLE && is_for_cache {
                        return Box::pin(self.call_cache(call, budget)).await;
                    }
                    let (server, has_slept) = (call.server, self.has_slept());
                    let asked = has_slept.then(|| self.ask_for_attestation(&mut call));
                    let result = self.call_place(call, heard, buffers, budget, Purpose::Answer).await;
                    if has_slept && let Ok(reply) = &result {
                        self.note_first_reply(reply, asked.flatten());
                    }
                    Event::Returned { server, result }
                }));
            }
            if cross_check_at.take_if(|at| *at <= self.now().steady).is_some() {
                cross_check = self.begin_cross_check(budget, is_awaited);
            }
            let sleep = pin!(self.platform.sleep_until(cross_check_at.map_or(until, |at| at.min(until))));
            let mut next = select(first_to_finish(&mut calls), sleep);
            event = poll_fn(|context| {
                let polled = Pin::new(&mut next).poll(context);
                cross_check.take_if(|(calls, _)| calls.as_mut().poll(context).is_ready());
                while D::FETCHES_HINTS
                    && polled.is_pending()
                    && let Some(Poll::Ready(is_found)) = hint.as_mut().map(|hint| Pin::new(hint).poll(context))
                {
                    let is_unheard = task.is_optional && heard.load(Ordering::Relaxed) == 0;
                    let source = match budget.spent(Purpose::Hint) {
                        1 if !is_found => Some(HintSource::File),
                        0 | 1 => Some(HintSource::Datagram),
                        _ => None,
                    };
                    hint = self.seek_hint(task.expected(), self.now().steady, source, budget);
                    hint.take_if(|_| !is_unheard || source.is_none());
                    if is_found {
                        task.reconsider_hedge(&self.client(), self.now());
                        return Poll::Ready(Event::Wake);
                    }
                }
                polled.map(|next| if let Either::Left((returned, _)) = next { returned } else { Event::Wake })
            })
            .await;
            if matches!(event, Event::Returned { result: Ok(_), .. } | Event::FromCache(Ok(_)))
                && !self.await_cross_check(cross_check.take(), is_awaited, budget, &called.servers).await
            {
                (event, is_unchecked) = (Event::Wake, true);
            }
        }
    }

    /// Makes a call at the address that its place is using. If the validator may have moved from there, a call that gets no
    /// connection goes on to the new address at once. Otherwise a row of closed ports would look like an overload.
    async fn call_place(
        &self,
        mut call: Call,
        heard: &AtomicUsize,
        buffers: &Buffers,
        budget: &Budget,
        purpose: Purpose,
    ) -> Result<Delivery, Fault> {
        let (place, moved_at) = (call.server, call.moved_at.clone());
        loop {
            let (url, number, goes_on) = self.client().dial(place);
            let spare = goes_on.then(|| call.clone());
            let call_here = Call { url, joins_split_reply: call.nonce.is_some(), ..call };
            let result = self.call(call_here, heard, buffers, budget, purpose).await.and_then(Delivery::joined);
            match &result {
                Ok(_) => self.client().note_reply(Height(moved_at.load(Ordering::Relaxed))),
                Err(fault) => self.client().note_failed_call(place, number, fault),
            }
            match (result, spare) {
                (Err(Fault::Unreachable(_) | Fault::NotConnected(_)), Some(spare)) => call = spare,
                (result, _) => return result,
            }
        }
    }

    /// Makes a call, and ends it early if it is a probe, or its reply is too slow or must make room for others.
    async fn call(
        &self,
        call: Call,
        heard: &AtomicUsize,
        buffers: &Buffers,
        budget: &Budget,
        purpose: Purpose,
    ) -> Result<Delivery, Fault> {
        let (buffer, arrived) = (buffers.open(call.server), AtomicUsize::new(0));
        let mut cut_off = pin!(call.until.map(|until| self.platform.sleep_until(until)));
        let (is_probe, arrival_max, promised) = (call.until.is_some(), call.arrival_max, call.promised.clone());
        let mut progress = None;
        let mut reply = pin!(self.platform.call(call, &arrived, budget, purpose));
        poll_fn(|context| {
            if buffer.is_evicted() {
                return Poll::Ready(Err(Fault::OverShare));
            }
            let polled = reply.as_mut().poll(context);
            let bytes = arrived.swap(0, Ordering::Relaxed);
            heard.fetch_add(bytes, Ordering::Relaxed);
            if polled.is_ready() {
                return polled;
            }
            // All calls of a request are in one task, so this also wakes the one that was evicted.
            if buffer.grow(bytes) {
                context.waker().wake_by_ref();
            }
            if bytes > 0 && (is_probe || arrival_max.is_some()) {
                let now = self.now().steady;
                let (since, so_far) = progress.get_or_insert((now, 0));
                *so_far += bytes;
                let (promised, arriving_for) = (promised.load(Ordering::Relaxed), now.saturating_sub(*since));
                if is_probe && Call::is_hopeless(promised, *so_far, arriving_for) {
                    return Poll::Ready(Err(Fault::Silent));
                }
                if arrival_max.is_some_and(|most| Call::is_too_slow(promised, *so_far, arriving_for, most)) {
                    return Poll::Ready(Err(Fault::TooSlow));
                }
            }
            cut_off
                .as_mut()
                .as_pin_mut()
                .map_or(Poll::Pending, |cut_off| cut_off.poll(context))
                .map(|()| Err(Fault::Silent))
        })
        .await
    }

    /// Gives up at `deadline`, since another process or tab may keep the home locked for good.
    async fn at_home<T>(&self, deadline: Duration, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        let has_acted = AtomicBool::new(false);
        let visit = self.platform.at_home(&self.client, |client| {
            has_acted.store(true, Ordering::Relaxed);
            act(client)
        });
        match select(pin!(visit), pin!(self.wait_for_home(deadline, &has_acted))).await {
            Either::Left((visited, _)) => visited,
            Either::Right(_) => Err(Error::Home(Error::HOME_LOCKED.into())),
        }
    }

    async fn wait_for_home(&self, deadline: Duration, has_acted: &AtomicBool) {
        // The step that ends a request at its deadline needs the home too, and a busy device is slow to give it.
        let least = HOME_WAIT_MIN.max(self.client().limits.timeout / 4);
        self.platform.sleep_until(deadline.max(self.now().steady + least)).await;
        // The time went on checking a reply, and what was learnt has yet to be stored.
        if has_acted.load(Ordering::Relaxed) {
            self.platform.sleep_until(self.now().steady + least).await;
        }
    }

    pub(crate) fn client(&self) -> MutexGuard<'_, Client> {
        self.client.lock()
    }

    pub(crate) fn backoff(&self) -> MutexGuard<'_, Backoff> {
        self.backoff.lock().expect("the client panicked")
    }

    fn keep_experience(&self) {
        self.platform.keep_experience(|| self.client().experience(self.now()));
    }

    fn now(&self) -> Now {
        self.platform.now()
    }
}

/// Removes the first of `futures` to finish, and gives its output. With none, it never finishes.
/// There are only a few at a time, and `FuturesUnordered` would add kilobytes to the wasm build.
fn first_to_finish<F: Future>(futures: &mut Vec<Pin<Box<F>>>) -> impl Future<Output = F::Output> + Unpin {
    poll_fn(|context| {
        for place in 0..futures.len() {
            if let Poll::Ready(output) = futures[place].as_mut().poll(context) {
                futures.remove(place);
                return Poll::Ready(output);
            }
        }
        Poll::Pending
    })
}

/// The servers that one request has called. They are on record from before any reply is checked until the request ends or
/// is dropped. So if a reply hangs or crashes this client, the next run starts with another server.
struct Called<'a, D: Platform> {
    light_client: &'a LightClientOn<D>,
    servers: Vec<usize>,
}

impl<D: Platform> Called<'_, D> {
    fn add(&mut self, server: usize) {
        self.servers.push(server);
        self.light_client.client().selector.task_called(server);
        self.light_client.keep_experience();
    }
}

impl<D: Platform> Drop for Called<'_, D> {
    fn drop(&mut self) {
        if !self.light_client.client.0.is_poisoned() {
            self.servers.iter().for_each(|&server| self.light_client.client().selector.task_ended(server));
            self.light_client.keep_experience();
        }
    }
}
