//! A subscription: every change to a query's rows, once each and in the order of their heights.
//!
//! Servers keep nothing for a subscriber. It polls with an ordinary query for the versions that began or ended after the
//! last height that was proven to it. That answer is proven complete and recent like any other, so a server can neither
//! hide a change nor pass off silence as no news.

use crate::{Error, Invalid, LightClientOn, PagedQuery, Platform, Unsent, Warrant};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use troth_model::{Catalogue, Datum, Hash, Height, Moment, Version};
use troth_sql::{ChangePlan, Command, Heading, Sql, Unwatchable};
use troth_verify::AnswerError;

/// From the start of one poll to the start of the next.
const POLL_INTERVAL: Duration = Duration::from_millis(750);
/// A server can hold changes back by answering under a header that is old but acceptable. Past this age another is asked.
const AGE_MAX: Duration = Duration::from_millis(1100);
/// In an overload every header is old, and moving between servers would deepen it. So a subscriber moves on from at most as
/// many servers as may lie in this time.
const MOVES_PERIOD: Duration = Duration::from_secs(20);
/// A backlog that takes more memory is fetched in several ranges of heights. One block's changes are never split.
const BACKLOG_BYTES_MAX: usize = 8 << 20;

/// What one block did to a query's rows. A row that it changed is in both lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Change {
    pub height: Height,
    pub added: Vec<Vec<Datum>>,
    pub removed: Vec<Vec<Datum>>,
    /// Whether it erased a value in a column that the query reads. That makes no new version, and what the value was cannot be
    /// told any more. So a subscriber that keeps rows must read them again, as of this height.
    pub erased: bool,
}

/// Call [`LightClientOn::poll`] to fetch changes, and [`Self::take`] to get them.
#[derive(Clone, Debug)]
pub struct Subscription {
    sql: Arc<Sql>,
    /// The one that it began under, which fixes its columns.
    catalogue: Arc<Catalogue>,
    plan: ChangePlan,
    history: Hash,
    /// Every change up to this height has been taken, or is in `ready`.
    proven: Height,
    ready: VecDeque<Change>,
    backlog: Option<Backlog>,
    /// By the monotonic clock, as is the next field.
    next_poll: Duration,
    moves_period_end: Duration,
    moves: usize,
}

#[derive(Clone, Copy, Debug)]
struct Backlog {
    /// A height that the chain is proven to have reached.
    end: Height,
    /// How many heights to ask for next.
    span: u64,
}

impl<D: Platform> LightClientOn<D> {
    /// Subscribes to the changes above the height `after`, or else to those from now on.
    pub async fn watch(&self, sql: &str, parameters: &[Datum], after: Option<Height>) -> Result<Subscription, Unsent> {
        self.watch_in(None, sql, parameters, after).await
    }

    /// The same, for a height of the `history` with this name. A height without one is taken to be of the network's first history,
    /// unless this client has passed it since it was made.
    pub async fn watch_in(
        &self,
        history: Option<Hash>,
        sql: &str,
        parameters: &[Datum],
        after: Option<Height>,
    ) -> Result<Subscription, Unsent> {
        let history = history.or_else(|| {
            let client = self.client();
            let (history, first) = client.first_seen?;
            (first..=client.memory().floor()).contains(&after?).then_some(history.name)
        });
        change_plan(self.parse(sql, parameters).await?, &self.catalogue())?;
        let present = self.refresh_catalogue().await;
        let own = self.history();
        if let (Ok(_) | Err(Error::Stalled(_)), Some(after @ Height(1..))) = (&present, after)
            && let Some(other) = Some(history.unwrap_or(own.network)).filter(|&name| name != own.name)
        {
            let restart = self.client().signature_cache.trust().restart_after(other);
            return Err(restart.map_or(Invalid::UnknownHistory, |it| Invalid::CursorOfOtherHistory(it, after)).into());
        }
        let proven = match (present, after) {
            (Ok(present), None) => present,
            (Ok(present), Some(after)) if after <= present => after,
            // A height that the chain has not reached, such as another network's, would hide all changes up to it.
            (Ok(_) | Err(Error::Stalled(_)), Some(after)) => self.reached_header(after).await.map(|_| after)?,
            (Err(error), _) => return Err(error.into()),
        };
        // Only now is it known which columns the table has.
        let (sql, catalogue) = (Sql::new(sql, parameters), self.catalogue());
        let plan = change_plan(sql.plan(&catalogue).command.map_err(Invalid::from)?, &catalogue)?;
        plan.check_names_at(proven, &catalogue).map_err(Invalid::from)?;
        let (ready, now) = (VecDeque::new(), self.platform.now().steady);
        Ok(Subscription {
            sql,
            catalogue,
            plan,
            history: own.name,
            proven,
            ready,
            backlog: None,
            next_poll: now,
            moves_period_end: now,
            moves: 0,
        })
    }

    /// Waits until the next poll is due, and makes it. It returns at once if a change is ready to be taken.
    /// If it fails or is dropped, the subscription has lost nothing and can be polled again.
    pub async fn poll(&self, subscription: &mut Subscription) -> Result<(), Error> {
        if !subscription.ready.is_empty() {
            return Ok(());
        }
        self.platform.sleep_until(subscription.next_poll).await;
        subscription.next_poll = self.platform.now().steady + POLL_INTERVAL;
        loop {
            match self.fetch_changes(subscription).await {
                Err(Error::Answer(AnswerError::LabelAdded)) if subscription.plan.lacks_labels_of(&self.catalogue()) => {
                    subscription.replan(&self.catalogue())?;
                }
                Err(Error::Answer(AnswerError::TooCostly(_) | AnswerError::TooCostlyWithout(..)))
                    if subscription.narrow_below(self.floor()) => {}
                Err(Error::Answer(AnswerError::Erased)) => {}
                fetched => return fetched,
            }
        }
    }

    fn floor(&self) -> Height {
        self.client().memory().floor()
    }

    async fn fetch_changes(&self, subscription: &mut Subscription) -> Result<(), Error> {
        loop {
            let (after, until) = (subscription.proven, subscription.range_end());
            let mut reading = PagedQuery::new(subscription.plan.between(after, until)).in_history(subscription.history);
            let mut found = Found { after, by_height: BTreeMap::new(), bytes: 0 };
            let is_one_block = until == Moment::Height(after.next());
            while !reading.is_complete() && (is_one_block || found.bytes <= BACKLOG_BYTES_MAX) {
                let page = self.next_page(&mut reading).await;
                // The catalogue of another history says nothing about this plan.
                self.client().check_history_is(Some(subscription.history))?;
                if subscription.plan.is_outdated(&subscription.catalogue, &self.catalogue()) {
                    return Err(AnswerError::ColumnsChanged.into());
                }
                if subscription.plan.lacks_marks_of(&self.catalogue()) {
                    subscription.replan_for_marks(self.catalogue())?;
                    // The poll begins again.
                    return Err(AnswerError::Erased.into());
                }
                page?.rows.into_iter().for_each(|version| found.add(version));
            }
            if !reading.is_complete() {
                subscription.narrow(&found);
                continue;
            }
            let warrant = reading.finish();
            self.fetch_erasures(subscription, warrant.as_of, &mut found).await?;
            let has_room = found.bytes < BACKLOG_BYTES_MAX / 4 && warrant.wire_bytes < self.max_proof_bytes() / 4;
            subscription.accept(found, warrant.as_of, has_room);
            if until != Moment::Now || self.move_on_if_old(subscription, &warrant) {
                subscription.next_poll = Duration::ZERO;
            }
            return Ok(());
        }
    }

    /// Notes the heights up to `until` at which a column that the query reads was erased.
    async fn fetch_erasures(&self, subscription: &Subscription, until: Height, found: &mut Found) -> Result<(), Error> {
        let catalogue = self.catalogue();
        let (table, columns) = subscription.plan.erasable_columns(&catalogue);
        if columns.is_empty() || until <= found.after {
            return Ok(());
        }
        let columns = Vec::from_iter(columns.iter().map(|column| column.0.to_string())).join(", ");
        let sql = format!(
            "SELECT _since FROM troth_erasures WHERE table_id = {} AND column_id IN ({columns}) AND _since > {} GROUP BY _since",
            table.0,
            Version::end_of(found.after).0,
        );
        let planned = Sql::new(&sql, &[]).plan(&catalogue).command.map_err(|error| AnswerError::Sql(error.into()))?;
        let Command::Select(plan) = planned else { unreachable!("it is a query") };
        let mut reading = PagedQuery::new(plan).pinned_at(until).in_history(subscription.history);
        while !reading.is_complete() {
            for row in self.next_page(&mut reading).await?.rows {
                let [Datum::Integer(version)] = row[..] else { unreachable!("a version is an integer") };
                found.at(Version(version as i64).height(), &[]).erased = true;
            }
        }
        Ok(())
    }

    /// Returns whether the next poll will go to another server.
    fn move_on_if_old(&self, subscription: &mut Subscription, warrant: &Warrant) -> bool {
        let (now, servers) = (self.platform.now().steady, self.client().selector.servers());
        if now >= subscription.moves_period_end {
            (subscription.moves, subscription.moves_period_end) = (0, now + MOVES_PERIOD);
        }
        let moves_on = warrant.age > AGE_MAX && servers > 1 && subscription.moves < servers.div_ceil(3);
        if moves_on {
            subscription.moves += 1;
            // The steps grow, since the selector ignores the suggestion of a server that has lately failed.
            self.suggest((warrant.server + subscription.moves) % servers);
        }
        moves_on
    }
}

fn change_plan(command: Command, catalogue: &Catalogue) -> Result<ChangePlan, Invalid> {
    let Command::Select(plan) = command else { return Err(Unwatchable("is not such a SELECT").into()) };
    Ok(ChangePlan::new(plan, catalogue)?)
}

impl Subscription {
    pub fn columns(&self) -> &[Heading] {
        self.plan.headings()
    }

    /// The next change that has been fetched.
    pub fn take(&mut self) -> Option<Change> {
        self.ready.pop_front()
    }

    pub fn has_change(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Every change up to this height has been taken, and none above it. Watch after it to resume.
    pub fn height(&self) -> Height {
        self.ready.front().map_or(self.proven, |next| Height(next.height.0 - 1))
    }

    /// The name of the history that its heights are of. Keep it with [`Self::height`], and give both to resume.
    pub fn history(&self) -> Hash {
        self.history
    }

    /// Takes on the labels of the `newest` catalogue, but none of the columns that it has gained.
    fn replan(&mut self, newest: &Catalogue) -> Result<(), AnswerError> {
        let catalogue = self.catalogue.with_labels_of(newest);
        let command = self.sql.plan(&catalogue).command.map_err(|error| AnswerError::Sql(error.into()))?;
        self.plan = change_plan(command, &catalogue).map_err(|_| AnswerError::LabelAdded)?;
        Ok(())
    }

    /// Takes on the marks that columns have gained in the `newest` catalogue. It fails if the query then has other columns.
    fn replan_for_marks(&mut self, newest: Arc<Catalogue>) -> Result<(), AnswerError> {
        let command = self.sql.plan(&newest).command.map_err(|error| AnswerError::Sql(error.into()))?;
        let plan = change_plan(command, &newest).ok().filter(|plan| plan.headings().len() == self.columns().len());
        (self.plan, self.catalogue) = (plan.ok_or(AnswerError::ColumnsChanged)?, newest);
        Ok(())
    }

    fn range_end(&self) -> Moment {
        let end_of = |Backlog { end, span }| Moment::Height(end.min(Height(self.proven.0.saturating_add(span))));
        self.backlog.map_or(Moment::Now, end_of)
    }

    /// Chooses a shorter range, after only part of one has filled the memory.
    fn narrow(&mut self, part: &Found) {
        let last = part.by_height.last_key_value().map_or(self.proven.next(), |(&height, _)| height);
        let end = self.backlog.map_or(last, |backlog| backlog.end);
        self.backlog = Some(Backlog { end, span: ((last.0 - self.proven.0) / 4).max(1) });
    }

    /// Chooses a shorter range, after one has had too many unwanted rows for the budget of proof. The chain has reached
    /// `floor`. Returns false if the range was one block already.
    fn narrow_below(&mut self, floor: Height) -> bool {
        let Backlog { end, span } = self.backlog.unwrap_or(Backlog { end: floor, span: u64::MAX });
        let tried = span.min(end.0.saturating_sub(self.proven.0));
        if tried > 1 {
            self.backlog = Some(Backlog { end, span: (tried / 4).max(1) });
        }
        tried > 1
    }

    fn accept(&mut self, found: Found, as_of: Height, has_room: bool) {
        self.proven = self.proven.max(as_of);
        let growth = if has_room { 2 } else { 1 };
        let rest = self.backlog.filter(|backlog| backlog.end > as_of);
        self.backlog = rest.map(|backlog| Backlog { span: backlog.span.saturating_mul(growth), ..backlog });
        let changes = found.by_height.into_values().map(Change::net);
        self.ready
            .extend(changes.filter(|change| change.erased || !change.added.is_empty() || !change.removed.is_empty()));
    }
}

/// The changes that the pages of one answer have shown so far.
struct Found {
    after: Height,
    by_height: BTreeMap<Height, Change>,
    /// Roughly their memory.
    bytes: usize,
}

impl Found {
    fn add(&mut self, mut row: Vec<Datum>) {
        let mut pop_height = || match row.pop() {
            Some(Datum::Integer(version)) => Some(Version(version as i64).height()).filter(|&one| one > self.after),
            _ => None,
        };
        let (until, since) = (pop_height(), pop_height());
        if let Some(height) = until {
            self.at(height, &row).removed.push(row.clone());
        }
        if let Some(height) = since {
            self.at(height, &row).added.push(row);
        }
    }

    /// The change to which `row` is about to be added.
    fn at(&mut self, height: Height, row: &[Datum]) -> &mut Change {
        let heap_bytes = |datum: &Datum| match datum {
            Datum::Text(text) => text.len(),
            Datum::Bytes(bytes) => bytes.len(),
            _ => 0,
        };
        self.bytes += size_of::<Change>() + size_of_val(row) + row.iter().map(heap_bytes).sum::<usize>();
        self.by_height.entry(height).or_insert_with(|| Change { height, ..Change::default() })
    }
}

impl Change {
    /// Drops each pair of equal rows that was removed and added, as by an update of a column that is not selected.
    fn net(mut self) -> Self {
        if self.added.is_empty() || self.removed.is_empty() {
            return self;
        }
        let key = |row: &[Datum]| Vec::from_iter(row.iter().map(|one| (*one != Datum::Null).then(|| one.to_string())));
        let mut gains = BTreeMap::new();
        for (rows, sign) in [(&self.added, 1), (&self.removed, -1)] {
            rows.iter().for_each(|row| *gains.entry(key(row)).or_insert(0i64) += sign);
        }
        for (rows, sign) in [(&mut self.added, 1), (&mut self.removed, -1)] {
            rows.retain(|row| {
                let unreported = gains.get_mut(&key(row)).filter(|gain| gain.signum() == sign);
                unreported.map(|gain| *gain -= sign).is_some()
            });
        }
        self
    }
}
