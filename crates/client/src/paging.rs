//! An answer on its way, page by page.
//!
//! A server can make an answer dear without lying: one true, empty page with a bad cursor would turn the rest into a
//! full scan. So only [`Handover::Harmless`] cursors pass from server to server. After any other, the server goes on
//! alone, in an *attempt* of its own, and the others are still asked to go on from the last *shared* state. The first
//! attempt to get past its cursors becomes the shared state. Rows are handed over only from that state, so an answer is
//! never taken back.
//!
//! The other attempts are then *outdated*. They can add no row any more, but they are kept for second opinions: a server
//! that had to start again would repeat its earlier work before it showed anything new, and the answer would wait for that.
//!
//! All attempts share one budget of memory. Past it, the largest are dropped, except for the leading one.
//!
//! [`byte_budget`] decides whose turn it is, [`requests`] keeps track of the pages that are on their way, and [`time_budget`]
//! says how long the whole answer may take. [`replanning`] follows a change of the schema, and [`ageing`] counts the
//! time between a reply and the handing over of its rows.

mod ageing;
mod byte_budget;
mod checked_write;
mod planned_write;
mod progress;
mod replanning;
mod requests;
mod time_budget;

use crate::{Accepted, CacheUse, Failure, Fault, Invalid, Now, Warrant};
use byte_budget::ByteBudget;
pub(crate) use checked_write::{CheckSetup, FailedReads};
pub(crate) use planned_write::Signing;
pub use planned_write::WantedIds;
pub use progress::Progress;
pub use requests::PageRequest;
use std::{fmt, mem, ops::Range, sync::Arc, time::Duration};
use time_budget::TimeBudget;
use troth_model::{Catalogue, Datum, Hash, Height, Query, Reads, Statement, TableId, Timestamp};
use troth_sql::{Command, Heading, Plan};
use troth_verify::{Answer, AnswerBudget, AnswerError, Handover, ScanResults, Verified};

/// The memory for the shared state and all attempts together. The leading attempt alone may take [`AnswerBudget`]'s.
const ATTEMPTS_BYTES_MAX: usize = 20 << 20;
/// An attempt that is no larger than this is never dropped. That of a total is far smaller.
const SMALL_ATTEMPT_BYTES: usize = 256 << 10;
/// Every leaf of a page is compared with all earlier cursors. So a server that cuts pages as no honest one does is dropped once
/// its cursors have this many sorts, counting one more for each cursor.
const CURSOR_SORTS_MAX: usize = 128;

/// A `SELECT` in progress. Give it to [`crate::LightClientOn::next_page`] until it is complete.
#[derive(Debug)]
pub struct PagedQuery {
    shared: Arc<Attempt>,
    /// Each server's own, if it has gone beyond the shared state or an earlier one.
    attempts: Vec<(usize, Arc<Attempt>)>,
    shares: ByteBudget,
    time: TimeBudget,
    /// Those that are under way.
    requests: Vec<PageRequest>,
    /// What has yet to be handed over.
    page: Page,
    /// Roughly the memory of its rows.
    page_bytes: usize,
    /// See [`Progress::remaining_bytes`].
    remaining_bytes: u64,
    /// Covers every page, also those of attempts that came to nothing.
    warrant: Option<Warrant>,
    /// Whether a page has been asked for again, after every server had refused it.
    has_retried: bool,
    /// If replies are kept, the hash of the catalogue that they need not carry.
    first_catalogue: Option<Hash>,
    spool: Option<Spool>,
    /// [`crate::Limits::max_answer_age`], if the answer is about the present.
    age_max: Option<Duration>,
    /// Whether the shared state has passed that age.
    is_too_old: bool,
    /// When the age in the warrant was true, if a light client is fetching the pages.
    aged_at: Option<Now>,
    /// Whether rows were too old by the time that they could be handed over. It is then never complete.
    has_expired: bool,
    /// See [`Self::as_old_as`].
    pinned_date: Option<Timestamp>,
    paused: Option<Box<Evaluating>>,
    /// See [`Self::with_fixed_columns`].
    has_fixed_columns: bool,
    /// Present in a transaction.
    earlier_writes: Option<Vec<Statement>>,
    /// See [`Self::after_plan`].
    planned: Option<(Height, Vec<TableId>)>,
    /// See [`Self::pinned_at`].
    pin: Option<Height>,
    /// See [`Self::meant_as_under`].
    pinned_catalogue: Option<Arc<Catalogue>>,
    /// The name of the history that its heights are of, once a reply or [`Self::in_history`] has fixed that.
    history: Option<Hash>,
    /// The lowest header that has proven a page. An erasure above it may not show in the rows.
    lowest_header: Height,
    /// Present if it is asked for a write.
    write: Option<Box<planned_write::PlannedWrite>>,
    /// Present if it holds a write of a transaction to the schema.
    check: Option<Box<checked_write::CheckedWrite>>,
    /// Takes the place of [`crate::Limits::cache_use`].
    cache_use: Option<CacheUse>,
    /// Whether the caches have had their chance at the shared state's next query.
    has_tried_caches: bool,
}

/// See [`PagedQuery::spool_replies`].
struct Spool(Box<dyn Fn(Vec<u8>) -> Vec<u8> + Send + Sync>);

impl fmt::Debug for Spool {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Spool")
    }
}

#[derive(Clone, Debug)]
struct Attempt {
    answer: Answer,
    /// The date of the first page's header. Later pages show the same height, however new their own.
    dated: Option<Timestamp>,
    /// The catalogue under that header.
    catalogue: Option<Arc<Catalogue>>,
    /// Those since the shared state.
    replies: Vec<KeptReply>,
    /// Roughly the memory that it takes.
    bytes: usize,
}

/// An attempt that is taking a reply.
#[derive(Debug)]
struct Evaluating {
    server: usize,
    attempt: Attempt,
    too_old: Option<Fault>,
    /// The reply's.
    catalogue: Arc<Catalogue>,
}

impl Attempt {
    fn measured(mut self) -> Arc<Self> {
        self.bytes = self.answer.held_bytes() + self.evidence_bytes();
        Arc::new(self)
    }

    fn evidence_bytes(&self) -> usize {
        self.replies.iter().map(|reply| reply.bytes.capacity()).sum()
    }
}

/// What one or more replies have added to an answer, which may be nothing.
#[derive(Debug, Default)]
pub struct Page {
    /// The rows that have become final. They are not the whole answer until that is complete.
    pub rows: Vec<Vec<Datum>>,
    /// The replies that have become part of the answer, if it is keeping them. See [`PagedQuery::keep_replies`].
    pub replies: Vec<KeptReply>,
    /// The servers that lied or failed on the way to this page.
    pub failures: Vec<Failure>,
}

#[derive(Clone, Debug)]
pub struct KeptReply {
    pub warrant: Warrant,
    /// See [`Accepted::to_reply`] and [`PagedQuery::spool_replies`].
    pub bytes: Vec<u8>,
}

impl PagedQuery {
    pub fn new(plan: Plan) -> Self {
        // DISTINCT hands rows over as it goes, so those that it has met are in the shared state and in each copy of that.
        let memory_bytes = AnswerBudget::default().memory_bytes / if plan.distinct { 2 } else { 1 };
        Self::of(Answer::new(plan, AnswerBudget { memory_bytes, ..AnswerBudget::default() }))
    }

    /// Its rows say how the plan's were proven, and what that cost.
    pub fn explaining(plan: Plan, catalogue: &Catalogue) -> Self {
        Self::of(Answer::explaining(plan, AnswerBudget::default(), catalogue))
    }

    /// Refuses all but a `SELECT` or an `EXPLAIN`.
    pub fn of_query(command: Command, catalogue: &Catalogue) -> Result<Self, Invalid> {
        match command {
            Command::Select(plan) => Ok(Self::new(plan)),
            Command::Explain(plan) => Ok(Self::explaining(plan, catalogue)),
            _ => Err(Invalid::NotAQuery),
        }
    }

    /// For a caller that has spent a part of the statement's timeout on [`crate::LightClientOn::refresh_catalogue`].
    #[must_use]
    pub fn after_waiting(self, waited: Duration) -> Self {
        Self { time: TimeBudget::after(waited), ..self }
    }

    fn of(answer: Answer) -> Self {
        let waited = answer.whole_plan().provenance.as_ref().map_or(Duration::ZERO, |provenance| provenance.waited);
        Self {
            shared: Attempt { answer, dated: None, catalogue: None, replies: Vec::new(), bytes: 0 }.into(),
            attempts: Vec::new(),
            shares: ByteBudget::default(),
            time: TimeBudget::after(waited),
            requests: Vec::new(),
            page: Page::default(),
            page_bytes: 0,
            remaining_bytes: 0,
            warrant: None,
            has_retried: false,
            first_catalogue: None,
            spool: None,
            age_max: None,
            is_too_old: false,
            aged_at: None,
            has_expired: false,
            pinned_date: None,
            paused: None,
            has_fixed_columns: false,
            earlier_writes: None,
            planned: None,
            pin: None,
            pinned_catalogue: None,
            history: None,
            lowest_header: Height(u64::MAX),
            write: None,
            check: None,
            cache_use: None,
            has_tried_caches: false,
        }
    }

    /// Makes it one of a transaction's, which reads `height` if it has read before.
    #[inline(never)]
    pub(crate) fn in_transaction(
        self,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let reading = Self::of(Arc::unwrap_or_clone(self.shared).answer.in_transaction(writes, catalogue)?);
        Ok(height.into_iter().fold(Self { earlier_writes: Some(writes.into()), ..reading }, Self::pinned_at))
    }

    /// Says whether this query may go to a cache. With `None`, [`crate::Limits::cache_use`] decides.
    #[must_use]
    pub fn cached(self, is_cached: Option<bool>) -> Self {
        Self { cache_use: is_cached.map(CacheUse::from), ..self }
    }

    /// Reads at `height`, unless the query names a moment itself. Give [`Self::in_history`] too if an earlier answer chose it.
    #[must_use]
    pub fn pinned_at(mut self, height: Height) -> Self {
        let shared = Arc::unwrap_or_clone(self.shared);
        self.shared = Attempt { answer: shared.answer.pinned_at(height), ..shared }.into();
        self.pin = self.pin.or(Some(height));
        self.write.iter_mut().for_each(|write| write.height = write.height.or(Some(height)));
        self
    }

    /// From now on its pages come with their replies, as evidence for anyone who has the network's file.
    ///
    /// A reply waits in memory until its attempt is shared, which for a total is at the end. An answer whose replies do
    /// not fit there is refused, unless they are spooled.
    pub fn keep_replies(&mut self, first_catalogue: Hash) {
        self.first_catalogue = Some(first_catalogue);
    }

    /// Gives each kept reply to `store` as it comes. What that returns, such as a place in a file, stands for the reply in
    /// [`KeptReply::bytes`].
    pub fn spool_replies(&mut self, store: impl Fn(Vec<u8>) -> Vec<u8> + Send + Sync + 'static) {
        self.spool = Some(Spool(Box::new(store)));
    }

    pub(crate) fn reads(&self) -> Option<Reads> {
        self.shared.answer.reads()
    }

    /// Whether its rows may differ from the committed ones, because of its transaction's writes.
    pub fn shows_own_writes(&self) -> bool {
        self.shared.answer.shows_own_writes() || self.write.as_ref().is_some_and(|write| write.has_shown_own_writes)
    }

    pub fn columns(&self) -> &[Heading] {
        match (&self.write, &self.check) {
            (Some(write), _) => &write.plan.headings,
            (None, Some(check)) => check.columns(),
            (None, None) => self.shared.answer.columns(),
        }
    }

    /// Roughly the memory of the rows that it holds for later pages.
    pub fn held_bytes(&self) -> usize {
        self.shared.answer.held_bytes()
    }

    pub fn progress(&self) -> Progress {
        let remaining_bytes = if self.is_complete() { 0 } else { self.remaining_bytes };
        Progress { received_bytes: self.warrant.as_ref().map_or(0, |warrant| warrant.wire_bytes), remaining_bytes }
    }

    /// Call it before any reply has come. A light client does so itself.
    pub fn limit_proof(&mut self, proof_bytes: u64) {
        let budget = AnswerBudget { proof_bytes, ..self.shared.answer.budget() };
        if budget != self.shared.answer.budget() {
            let shared = Arc::make_mut(&mut self.shared);
            shared.answer = shared.answer.clone().within(budget);
            self.shares.budget = budget;
        }
    }

    pub fn is_complete(&self) -> bool {
        self.shared.answer.next_query().is_none() && !self.has_expired
    }

    /// What `server` must be asked next, or why its attempt has failed. The answer must not be complete.
    pub fn next_query(&self, server: usize) -> Result<&Query, AnswerError> {
        self.shares.check_not_given_up(server)?;
        Ok(self.attempt_of(server).unwrap_or(&self.shared).answer.next_query().expect("the answer is not complete"))
    }

    /// Takes a reply to [`Self::next_query`] for its server that came by no request of this reading, such as a saved one.
    pub fn accept(&mut self, reply: Accepted<Verified<ScanResults>>) -> Result<Page, AnswerError> {
        if self.is_complete() || *self.next_query(reply.warrant.server)? != reply.value.asked {
            return Err(AnswerError::NotAsked);
        }
        self.add(reply, Duration::ZERO..Duration::ZERO)?;
        self.finish_computing()?;
        Ok(self.take_page())
    }

    /// Adds a reply that was awaited `during` that time.
    fn add(&mut self, mut reply: Accepted<Verified<ScanResults>>, during: Range<Duration>) -> Result<(), AnswerError> {
        let server = reply.warrant.server;
        self.hold_to_history(reply.warrant.header.history().name, reply.warrant.header.epoch_proofs())?;
        self.lowest_header = self.lowest_header.min(reply.warrant.header.header().height);
        if self.planned.is_some() {
            self.check_plan(&reply.catalogue)?;
        }
        if self.shared.dated.is_none() && self.attempt_of(server).is_none_or(|own| own.dated.is_none()) {
            let lacks_ids = self.follow_catalogue(&reply.catalogue)?;
            if lacks_ids || self.shared.answer.next_query() != Some(&reply.value.asked) {
                self.has_tried_caches = false;
                self.page.failures.append(&mut reply.warrant.failures);
                return Ok(());
            }
            if let Some(earlier) = self.pinned_catalogue.as_ref().filter(|it| it.hash() != reply.catalogue.hash()) {
                self.check_meaning(earlier, &reply.catalogue)?;
            }
        }
        let timing = self.time.end_page(&reply, during);
        self.shares.record(&reply, timing);

        let own = self.attempts.iter().position(|(owner, _)| *owner == server);
        // Even a reply with no cursor needs an attempt. It may be too large only because its server did not cut it.
        let attempt = own.map_or_else(|| self.shared.clone(), |place| self.attempts.swap_remove(place).1);
        let mut attempt = Arc::unwrap_or_clone(attempt);
        let planned_by = attempt.catalogue.get_or_insert_with(|| reply.catalogue.clone());
        // An outdated attempt may have begun under a later catalogue, but it adds no row.
        if !self.shares.is_outdated(server) {
            attempt.answer.follow_labels(&reply.catalogue)?;
            attempt.answer.check_names(reply.value.as_of, planned_by)?;
        }
        let time = reply.warrant.header.header().time;
        reply.warrant.age += time.since(*attempt.dated.get_or_insert(self.pinned_date.unwrap_or(time)));
        let (height, age) = (reply.value.as_of, reply.warrant.age);
        let too_old =
            self.age_max.filter(|&max_age| age > max_age).map(|max_age| Fault::TooOld { height, age, max_age });
        if let Some(first) = self.first_catalogue {
            let bytes = reply.to_reply(first);
            let bytes = if let Some(Spool(store)) = &self.spool { store(bytes) } else { bytes };
            attempt.replies.push(KeptReply { warrant: reply.warrant.clone(), bytes });
        }
        if self.shares.leader().is_none_or(|leader| leader == server) {
            self.remaining_bytes = progress::remaining_bytes(&reply.value.pieces);
        }
        let ending = attempt.answer.accept_until_paused(reply.value);
        // The reply that counts erasures can be as of a later height than the rows.
        reply.warrant.as_of = attempt.answer.as_of().unwrap_or(height);

        self.page.failures.append(&mut reply.warrant.failures.clone());
        self.warrant = Some(match self.warrant.take() {
            Some(earlier) => earlier.followed_by(reply.warrant),
            None => reply.warrant,
        });
        self.conclude(Evaluating { server, attempt, too_old, catalogue: reply.catalogue }, ending)
    }

    /// Whether it is in the middle of a long computation. Only [`Self::resume`] may be called then.
    pub(crate) fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    /// Goes on until the next pause. It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(crate) fn resume(&mut self) -> Result<(), AnswerError> {
        let Some(mut paused) = self.paused.take() else { return Ok(()) };
        let ending = paused.attempt.answer.resume();
        self.conclude(*paused, ending)
    }

    fn finish_computing(&mut self) -> Result<(), AnswerError> {
        while self.is_paused() {
            self.resume()?;
        }
        Ok(())
    }

    /// Decides what becomes of an attempt that has taken a reply.
    fn conclude(&mut self, evaluating: Evaluating, ending: Result<(), AnswerError>) -> Result<(), AnswerError> {
        if evaluating.attempt.answer.is_paused() {
            self.paused = Some(evaluating.into());
            return Ok(());
        }
        let Evaluating { server, attempt, too_old, catalogue } = evaluating;
        match ending {
            Ok(()) => {}
            Err(_) if attempt.answer.needs_smaller_pages() && self.shares.shrink_pages(server) => {
                self.shares.evict(server);
                return Ok(());
            }
            // This server's cursors may be to blame.
            Err(error @ (AnswerError::TooCostly(_) | AnswerError::TooLarge(_)))
                if !attempt.answer.is_too_large_however_cut() =>
            {
                self.shares.give_up(server, attempt.answer.with_advice(error, &catalogue));
                return Ok(());
            }
            Err(error) => return Err(error),
        }
        let handover = attempt.answer.next_query().map(|_| attempt.answer.handover(&catalogue));
        let sorts = attempt
            .answer
            .next_query()
            .iter()
            .flat_map(|query| &query.scans)
            .flat_map(|scan| &scan.after)
            .map(|cursor| 1 + cursor.order.0.len())
            .sum::<usize>();
        match too_old {
            _ if handover == Some(Handover::Unusable) && sorts > CURSOR_SORTS_MAX => {
                self.dismiss(server, Fault::Stalled)
            }
            _ if self.shares.is_outdated(server) => self.keep_outdated(server, attempt),
            Some(fault) => {
                // Until a page is shared, another server can still begin at a newer height.
                self.is_too_old |= self.shared.dated.or(self.pinned_date).is_some();
                self.dismiss(server, fault);
            }
            None => self.place(server, attempt, handover),
        }
        while let Some(place) = self.attempt_to_evict() {
            self.shares.evict(self.attempts.swap_remove(place).0);
        }
        if self.write.is_some() {
            self.advance_write(&catalogue)?;
        }
        if self.check.is_some() { self.advance_check(&catalogue) } else { Ok(()) }
    }

    fn attempt_to_evict(&self) -> Option<usize> {
        let (mut bytes, mut largest, leader) = (self.shared.bytes, None, self.shares.leader());
        for (place, (owner, attempt)) in self.attempts.iter().enumerate() {
            if !Arc::ptr_eq(attempt, &self.shared) {
                bytes += attempt.bytes;
                largest = largest.max((leader != Some(*owner)).then_some((attempt.bytes, place)));
            }
        }
        largest.filter(|&(size, _)| bytes > ATTEMPTS_BYTES_MAX && size > SMALL_ATTEMPT_BYTES).map(|(_, place)| place)
    }

    fn dismiss(&mut self, server: usize, fault: Fault) {
        self.shares.dismiss(server);
        self.page.failures.push(Failure { server, fault });
        if let Some(warrant) = &mut self.warrant {
            warrant.failures.retain(|failure| failure.server != server);
            warrant.failures.extend(self.page.failures.last().cloned());
        }
    }

    pub(crate) fn take_page(&mut self) -> Page {
        self.page_bytes = 0;
        let page = mem::take(&mut self.page);
        if self.write.is_some() {
            self.begin_next_stage();
        } else if self.check.is_some() {
            self.begin_next_of_check();
        }
        page
    }

    /// Makes `attempt` the shared state, or leaves it to `server`, or gives it up. It has no `handover` if it is complete.
    fn place(&mut self, server: usize, attempt: Attempt, handover: Option<Handover>) {
        let (memory_bytes, proof_bytes) = (AnswerBudget::default().memory_bytes, attempt.answer.budget().proof_bytes);
        let (yield_bytes, evidence_bytes) = (attempt.answer.final_bytes(), attempt.evidence_bytes());
        let is_shared = handover.is_none_or(|handover| match handover {
            // Otherwise liars could spend the budget on padding, and leave honest servers none.
            Handover::Harmless if attempt.answer.fruitless_bytes() > proof_bytes / 4 => false,
            // Each page goes into a copy of the shared state, so a large one would take its memory twice.
            Handover::Harmless if yield_bytes == 0 && attempt.answer.held_bytes() > memory_bytes / 8 => false,
            Handover::Harmless => yield_bytes >= self.shares.yield_needed(server),
            // Its rows cannot wait any longer. An honest export can get here, by changing its order halfway.
            Handover::Costly => yield_bytes > memory_bytes,
            Handover::Unusable => false,
        });
        if is_shared {
            self.share(server, attempt);
        } else if yield_bytes > memory_bytes {
            self.shares.give_up(server, AnswerError::TooLarge(memory_bytes));
        } else if evidence_bytes > memory_bytes / 8 && evidence_bytes + attempt.answer.held_bytes() > memory_bytes {
            self.shares.give_up(server, AnswerError::TooMuchEvidence(memory_bytes));
        } else if self.shares.may_go_on(server) {
            self.attempts.push((server, attempt.measured()));
        }
    }

    /// Makes the attempt of `server` the shared state, and collects what it adds.
    fn share(&mut self, server: usize, mut attempt: Attempt) {
        self.page_bytes += attempt.answer.final_bytes();
        self.page.rows.append(&mut attempt.answer.take_rows());
        self.page.replies.append(&mut attempt.replies);
        self.shared = attempt.measured();
        self.has_tried_caches = false;
        self.shares.share(server);
        self.attempts.retain(|(owner, _)| self.shares.is_outdated(*owner));
    }

    /// Keeps only what says where `attempt` goes on. If it is complete, its server starts again from the shared state.
    fn keep_outdated(&mut self, server: usize, mut attempt: Attempt) {
        attempt.answer.take_rows();
        attempt.replies.clear();
        if attempt.answer.next_query().is_none() {
            self.shares.restart(server);
        } else if self.shares.may_go_on(server) {
            self.attempts.push((server, attempt.measured()));
        }
    }

    fn attempt_of(&self, server: usize) -> Option<&Arc<Attempt>> {
        self.attempts.iter().find(|(owner, _)| *owner == server).map(|(_, attempt)| attempt)
    }

    /// Only a complete answer has a warrant, so this panics otherwise.
    pub fn finish(self) -> Warrant {
        assert!(self.is_complete(), "the answer is not complete");
        let warrant = self.warrant.expect("even an empty answer takes a reply");
        Warrant { erasures: self.shared.answer.erasures(), ..warrant }
    }
}
