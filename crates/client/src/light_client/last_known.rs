//! The *last known state*: the highest certified state that a client can find, of whatever age.
//!
//! While the chain has halted, nothing can be proven current. The rows of the last certified state are still real and
//! complete, so a caller may ask for those instead. Such a reply goes through [`crate::Client::accept`] like any other, and only its
//! age is not judged. So the floor, the lineage, the epochs, the history and the cross-check all apply, and its header
//! becomes the floor. It changes nothing that the client knows of the time, and so cannot make a later answer pass for current.
//!
//! Nothing proves that a state is the last. The [`survey`] makes it so if one honest server in reach has it, and otherwise
//! the answer's date shows how old it is.
//!
//! Where a restart from a backup gave its history no name, only the age of a header shows that it was given up. So there is no
//! last known state under rules 3. The vote for rules 4 keeps the first name, and a restart from a backup of before the vote
//! does too. Two more checks cover that. The state must descend from the header that began its epoch, which fails if the two
//! histories have each voted. And no server in the survey may show that rules 3 went on beyond that vote, or a later
//! header that descends from another vote.
//!
//! No [`Warrant`] and no [`PagedQuery`] leaves this module. A transaction takes its reads only from those, so it cannot rest on
//! a last known answer.

mod survey;

use super::{
    LightClientOn,
    cross_check::{self, CrossCheck},
};
use crate::{
    Error, Failure, Failures, Fault, Invalid, Page, PagedQuery, Platform, Progress, RequestTask, Unsent, Warrant,
    request::{Route, Turn},
};
use futures_util::future::{Either, join, select};
use std::{
    future::Pending,
    pin::pin,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use survey::Survey;
use troth_model::{Datum, Header, Height, Query, Reply, Timestamp};
use troth_sql::{Command, Heading, Sql};
use troth_verify::{CertifiedHeader, TrustAnchor};

/// Nothing else is asked while a current answer has been awaited for less than this.
const HEAD_START: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A chain whose newest header is younger by the device's clock may be running, so a current answer is still awaited.
const HALT_MIN: Duration = Duration::from_secs(3);
/// A survey calls every address, so a client repeats it no sooner. Its floor keeps what the last one found.
const SURVEY_PAUSE: Duration = Duration::from_secs(30);
/// A liar may show a certificate and keep the state back. The next lower state is asked for after this long.
const HIGHER_STATE_WAIT: Duration = Duration::from_secs(2);
/// A current answer is not awaited into the last such part of the timeout, which the last known one needs.
const LAST_PART: u32 = 4;
const NO_CROSS_CHECK: Option<CrossCheck<Pending<Option<()>>>> = None;

/// Reads from the highest state that was found, or from a later one.
#[derive(Debug)]
pub struct LastKnownState<D> {
    light_client: LightClientOn<D>,
    header: CertifiedHeader,
    /// How much of the timeout its search took. Its first query has only the rest.
    waited_ms: AtomicU64,
}

/// A query of a [`LastKnownState`] in progress.
#[derive(Debug)]
pub struct LastKnownQuery<D> {
    light_client: LightClientOn<D>,
    reading: PagedQuery,
}

/// What comes with a last known answer in place of a [`Warrant`]. The rows are real and complete as of a height. It has no
/// age, and later writes may be missing.
#[derive(Clone, Debug)]
pub struct LastKnown {
    /// The height whose state the answer shows.
    pub as_of: Height,
    /// The header that proved the answer, or its last page.
    pub header: CertifiedHeader,
    /// The date of the newest state that was known as the answer began. Writes after it may be missing.
    pub time: Timestamp,
    pub wire_bytes: u64,
    pub erasures: u64,
    pub server: usize,
    pub failures: Vec<Failure>,
}

/// What a client has found that takes the last known state if it can get nothing current.
#[derive(Debug)]
pub enum Newest<C, L> {
    Current(C),
    LastKnown(L),
}

/// A current answer with its first page, or a query of the last known state that has yet to ask for one.
type Begun<D> = Newest<(PagedQuery, Page), LastKnownQuery<D>>;

impl<D: Platform> LightClientOn<D> {
    /// Finds the highest state that the servers in reach have, which is no lower than any that this client has seen.
    pub async fn last_known(&self) -> Result<LastKnownState<D>, Unsent> {
        if self.limits().strict {
            return Err(Invalid::StrictLastKnown.into());
        }
        // All the requests of the search share one timeout.
        let light_client = Self { reads_last_known: true, ..self.for_one_write() };
        let header = light_client.find_highest_header().await?;
        let waited = light_client.write_began.map_or(Duration::ZERO, |began| self.now().steady.saturating_sub(began));
        let waited_ms = AtomicU64::new(waited.as_millis() as u64 + 1);
        Ok(LastKnownState { light_client: Self { write_began: None, ..light_client }, header, waited_ms })
    }

    /// Awaits `current`, which asks this client for an answer, unless the chain seems to have halted.
    ///
    /// A slow link or a crowd is no reason to call every server. So it looks for the last known state only once there has been a
    /// [sign of a halt](Self::signs_of_halt). A strict client never does. The search, and the first query of the state that it
    /// finds, end within the timeout that begins now.
    pub async fn or_last_known<T>(
        &self,
        current: impl Future<Output = Result<T, Error>>,
    ) -> Result<Newest<T, LastKnownState<D>>, Error> {
        let (began, signs, has_failed) = (self.now().steady, self.signs_of_halt(), &AtomicBool::new(false));
        let in_time = self.for_one_write();
        let search = pin!(async {
            while !has_failed.load(Relaxed) && (self.now().steady < began + HEAD_START || self.signs_of_halt() == signs)
            {
                self.platform.sleep_until(self.now().steady + LOOK_EVERY).await;
            }
            in_time.last_known_once_halted(has_failed).await
        });
        let (ended, found) = match select(pin!(current), search).await {
            Either::Left((Err(error), search)) if error.suggests_halt() && self.signs_of_halt() != signs => {
                has_failed.store(true, Relaxed);
                (Err(error), search.await)
            }
            Either::Left((ended, _)) => return ended.map(Newest::Current),
            Either::Right((Ok(state), _)) => return Ok(Newest::LastKnown(state)),
            Either::Right((failed, current)) => (current.await, failed),
        };
        match (ended, found) {
            (Ok(current), _) => Ok(Newest::Current(current)),
            (_, Ok(state)) => Ok(Newest::LastKnown(state)),
            (_, Err(Unsent::Unanswered(graver))) if !graver.suggests_halt() || graver.is_nameless() => Err(graver),
            (Err(error), _) => Err(error),
        }
    }

    /// Reads `sql`, which must be a query, and gets its first page. If the chain has halted, it begins that query on the last
    /// known state instead.
    pub async fn begin_or_last_known(&self, sql: &str, parameters: &[Datum]) -> Result<Begun<D>, Unsent> {
        let current = async {
            let reading = self.parse(sql, parameters).await;
            match reading.and_then(|command| Ok(PagedQuery::of_query(command, &self.catalogue())?)) {
                Ok(mut reading) => self.next_page(&mut reading).await.map(|first| Ok((reading, first))),
                Err(Unsent::Unanswered(error)) => Err(error),
                Err(invalid) => Ok(Err(invalid)),
            }
        };
        Ok(match self.or_last_known(current).await? {
            Newest::Current(begun) => Newest::Current(begun?),
            Newest::LastKnown(state) => Newest::LastKnown(state.parse(sql, parameters)?),
        })
    }

    /// The same as [`Self::last_known`], but it waits while the chain seems to run, unless the query for a current answer
    /// `has_failed`. The device's clock decides only how long it waits.
    pub async fn last_known_once_halted(&self, has_failed: &AtomicBool) -> Result<LastKnownState<D>, Unsent> {
        let (in_time, last_part) = (self.for_one_write(), self.client().limits.timeout / LAST_PART);
        let is_over = || has_failed.load(Relaxed) || in_time.limits().timeout <= last_part;
        let mut state = in_time.last_known().await?;
        loop {
            let (now, Header { height, time, .. }) = (self.now(), state.header.header().clone());
            let halted_at = now.steady + HALT_MIN.saturating_sub(now.wall.since(time));
            while !is_over() && self.now().steady < halted_at {
                self.platform.sleep_until(self.now().steady + LOOK_EVERY).await;
            }
            if halted_at == now.steady || is_over() {
                *state.waited_ms.get_mut() += (self.now().steady - now.steady).as_millis() as u64;
                return Ok(state);
            }
            state = in_time.last_known().await?;
            if state.header.header().height == height {
                return Ok(state);
            }
        }
    }

    /// A count that rises whenever a server's header is too old, or when more than f servers have said that they cannot answer
    /// yet, or one has said so twice. A few that lag behind a busy chain say so too, but then serve a second call.
    pub fn signs_of_halt(&self) -> u32 {
        self.client().signs_of_halt
    }

    #[inline(never)]
    async fn find_highest_header(&self) -> Result<CertifiedHeader, Error> {
        let (now, surveyed) = (self.now().steady, self.client().surveyed);
        if let Some((_, nameless)) = surveyed.filter(|&(at, _)| now < at + SURVEY_PAUSE) {
            refuse(nameless)?;
            return self.header_from(&[], Height(0), Duration::MAX).await;
        }
        // The survey must not take a rival of a proof that only the home holds so far.
        self.recall().await?;
        let budget = &self.budget();
        let mut survey = Survey::begin(self, budget);
        survey.await_first().await;
        // The servers may have been starting. Whichever answers first then need not have the highest state.
        if survey.is_empty() {
            self.header_from(&[], Height(0), Duration::MAX).await?;
            survey = Survey::begin(self, budget);
        }
        // Both cross-checks come first, since a request that has little time would cut them short.
        if !join(self.await_cross_check(NO_CROSS_CHECK, &AtomicBool::new(true), budget, &[]), survey.finish()).await.0 {
            return Err(cross_check::LATE);
        }
        let header = loop {
            if let nameless @ Some(_) = survey.nameless_server() {
                self.client().surveyed = Some((now, nameless));
                refuse(nameless)?;
            }
            let Some(&Header { height, time, .. }) = survey.highest() else {
                break self.header_from(&[], Height(0), Duration::MAX).await?;
            };
            if self.client().needs_cross_check(time, self.now()) {
                if !self.cross_check_at_length(budget).await {
                    return Err(cross_check::LATE);
                }
                continue;
            }
            let servers = survey.servers_from(height);
            let may_all_lie = servers.len() <= self.client().selector.faults;
            let wait = if may_all_lie { HIGHER_STATE_WAIT + 2 * survey.took() } else { Duration::MAX };
            match self.header_from(&servers, height, wait).await {
                Err(error) if may_all_lie && error.suggests_halt() => survey.forget_from(height),
                found => break found?,
            }
        };
        self.client().surveyed = Some((now, None));
        Ok(header)
    }

    /// Accepts no header that is lower than `least`, and asks the `first` servers before the others.
    async fn header_from(&self, first: &[usize], least: Height, wait: Duration) -> Result<CertifiedHeader, Error> {
        let (timeout, bytes_max) = (self.limits().timeout.min(wait), Reply::BYTES_MAX);
        let route = |server| Route {
            question: None,
            turn: if first.contains(&server) { Turn::First { bytes_max } } else { Turn::Next { bytes_max } },
            may_probe: false,
            sent_last_page: false,
            page_halvings: 0,
        };
        loop {
            let trust = self.client().signature_cache.trust();
            let (start, query) = epoch_start(&trust);
            let routes = (0..self.client().selector.servers()).map(route).collect();
            let task = RequestTask::within(timeout, query, &self.client(), self.now());
            let mut task = task.routed(routes, false).at_least(least);
            task.epoch_start = start;
            let Warrant { header, server, .. } = self.run(task).await?.warrant;
            // The reply may have brought the proof of a later start.
            if self.client().signature_cache.trust().epoch() == trust.epoch() {
                self.client().selector.pardon(server);
                return Ok(header);
            }
        }
    }
}

/// The header that began the newest epoch, unless that is the first, and the query that shows whether a state descends from it.
fn epoch_start(trust: &TrustAnchor) -> (Option<CertifiedHeader>, Query) {
    let start = trust.proofs().last().map(|proof| trust.certify(proof.header.clone(), &proof.certificate));
    // An `expect` would add the debug form of every rejection to what a browser downloads.
    let start = start.map(|start| start.unwrap_or_else(|_| panic!("a proof that was followed has a certificate")));
    let query = Header::query(start.as_ref().map_or(Height(0), |start| start.header().height));
    (start, query)
}

/// It fails as any query does in a halt, since a current answer may still come.
fn refuse(nameless: Option<usize>) -> Result<(), Error> {
    nameless.map_or(Ok(()), |server| Err(Error::Timeout(Failures(vec![Failure { server, fault: Fault::Nameless }]))))
}

impl<D: Platform> LastKnownState<D> {
    pub fn header(&self) -> &CertifiedHeader {
        &self.header
    }

    /// The header at `height`, unless this state is below that.
    pub async fn header_at(&self, height: Height) -> Result<Option<Header>, Error> {
        Ok(self.light_client.header(height).await?.value.into_inner())
    }

    /// Reads one query by the catalogue of this state.
    pub fn parse(&self, sql: &str, parameters: &[Datum]) -> Result<LastKnownQuery<D>, Invalid> {
        self.query(Sql::new(sql, parameters).plan(&self.light_client.catalogue()).command?)
    }

    /// Refuses all but a `SELECT` or an `EXPLAIN`.
    pub fn query(&self, command: Command) -> Result<LastKnownQuery<D>, Invalid> {
        let reading = PagedQuery::of_query(command, &self.light_client.catalogue())?;
        let reading = reading.after_waiting(Duration::from_millis(self.waited_ms.swap(0, Relaxed)));
        let light_client = LightClientOn { write_began: None, ..self.light_client.for_one_write() };
        Ok(LastKnownQuery { light_client, reading: reading.cached(Some(false)) })
    }
}

impl<D: Platform> LastKnownQuery<D> {
    /// See [`PagedQuery::with_fixed_columns`].
    #[must_use]
    pub fn with_fixed_columns(self) -> Self {
        Self { reading: self.reading.with_fixed_columns(), ..self }
    }

    pub fn columns(&self) -> &[Heading] {
        self.reading.columns()
    }

    pub fn is_complete(&self) -> bool {
        self.reading.is_complete()
    }

    pub fn progress(&self) -> Progress {
        self.reading.progress()
    }

    /// See [`PagedQuery::held_bytes`].
    pub fn held_bytes(&self) -> usize {
        self.reading.held_bytes()
    }

    /// The query must not be complete.
    pub async fn next_page(&mut self) -> Result<Page, Error> {
        self.light_client.next_page(&mut self.reading).await
    }

    /// Asks for all the pages that it still needs, and returns their rows.
    pub async fn complete(&mut self) -> Result<Vec<Vec<Datum>>, Error> {
        self.light_client.complete(&mut self.reading).await
    }

    /// It panics unless the query is complete.
    pub fn finish(self) -> LastKnown {
        let dated = self.reading.date();
        let Warrant { as_of, header, wire_bytes, erasures, server, failures, .. } = self.reading.finish();
        let time = dated.unwrap_or(header.header().time);
        LastKnown { as_of, header, time, wire_bytes, erasures, server, failures }
    }
}

impl Error {
    /// Whether a query could end so because the chain has halted, while its last state can still be had.
    pub fn suggests_halt(&self) -> bool {
        matches!(self, Self::Timeout(_) | Self::Stalled(_))
    }

    /// Whether there is no last known state because a history has no name.
    pub fn is_nameless(&self) -> bool {
        self.failures().iter().any(|failure| failure.fault == Fault::Nameless)
    }
}
