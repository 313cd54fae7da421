//! Puts verified pieces together into the rows of one SELECT.
//!
//! Rows flow one way: `reader` takes the first table's, `join` adds each further table's, `groups` adds them up, and
//! `output` sorts them and cuts the page. A row leaves only once no later piece could change it or come before it.
//! Every query after the first is pinned to the first reply's height, so writes meanwhile change nothing.
//!
//! Inside a transaction, `own` adds its writes to the pieces, and `footprint` notes what the answer depended on.
//! A compound query is answered in `steps`, each of which is such a SELECT.

mod advice;
mod budget;
mod erasures;
mod explain;
mod groups;
mod handover;
mod join;
mod output;
mod own_writes;
mod read_set;
mod reader;
mod row;
mod steps;

use std::sync::Arc;

use troth_model::{Catalogue, Datum, Height, Moment, Query, Reads, Reason, Restart, Statement, Undefined, Wanted};
use troth_sql::{ErrorKind, Heading, Plan, SqlError, ValueError};

pub(crate) use self::handover::is_order_of_an_index;
pub use self::{budget::AnswerBudget, handover::Handover};
use self::{explain::Explanation, groups::Groups, join::Batch, output::Output, reader::Reader, row::Row};
use crate::{Piece, ScanResults, Verified};
use own_writes::OwnWrites;
pub use own_writes::Unforeseen;
use read_set::ReadSetBuilder;

/// One SELECT, on its way to being answered.
///
/// Ask any server [`Self::next_query`], verify the reply, and [`Self::accept`] it, until there is no next query.
/// A reply that fails to verify never gets here, so it changes nothing, and another server can be asked the same.
/// But see [`Self::handover`] before asking one server to go on from another's page.
#[derive(Clone, Debug)]
pub struct Answer {
    plan: Plan,
    budget: AnswerBudget,
    query: Option<Query>,
    as_of: Option<Height>,
    /// Once this is set the answer can never be completed.
    failure: Option<AnswerError>,
    /// Whether that is because the rows of one reply came to too much.
    needs_smaller_pages: bool,
    reader: Reader,
    /// Joined rows that await pieces of a later table. The last batch is served first, which keeps them few.
    waiting: Vec<Batch>,
    groups: Groups,
    output: Output,
    /// Bytes of proof since a row last became final.
    fruitless_bytes: u64,
    explanation: Option<Explanation>,
    own: OwnWrites,
    /// Kept only for a transaction.
    footprint: Option<ReadSetBuilder>,
    /// Present for a compound query. All else is then about the plan that is being read for it.
    steps: Option<Box<steps::Steps>>,
    /// It is about the whole query, also if that is compound.
    erasures: erasures::ErasureCheck,
}

/// Why an answer was given up. None of these shows a lie, though a server that cuts its pieces badly can cause the first two.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnswerError {
    #[error(
        "the query took over {0} bytes of proof without yielding a row, which is this client's budget; \
         narrow it by indexed columns, use EXPLAIN to see why it is costly, or raise the limit on bytes of proof"
    )]
    TooCostly(u64),
    /// The same, with the statement that would make the query cheap.
    #[error("{costly}. The members could add what would serve it: {1}", costly = AnswerError::TooCostly(*.0))]
    TooCostlyWithout(u64, Arc<str>),
    #[error(
        "the query needs over {0} bytes of memory to sort, group or join, which is this client's budget; \
         narrow it, add a LIMIT, or order by columns of the first table"
    )]
    TooLarge(usize),
    #[error(
        "the proofs of the answer need over {0} bytes of memory before a row is final, which is this client's budget; \
         narrow the query, or save it with `troth sql --save`, which keeps them on disk"
    )]
    TooMuchEvidence(usize),
    #[error("{0}; guard it with CASE")]
    Undefined(#[from] Undefined),
    #[error("{1}")]
    Invalid(ErrorKind, &'static str),
    #[error(
        "the query's subqueries, joins or windows need over {0} bytes of memory, which is this client's budget; \
         narrow it, or raise the limit on bytes of proof, which that budget follows"
    )]
    TooLargeToCompute(usize),
    #[error(transparent)]
    Unforeseen(#[from] Unforeseen),
    /// The proven rows show that a write of a transaction breaks the schema.
    #[error("{0}")]
    Violation(Arc<Reason>),
    /// The statement is not valid under the catalogue that a reply has proven.
    #[error(transparent)]
    Sql(Box<SqlError>),
    #[error("a change of the schema has changed the columns of this statement; prepare it again")]
    ColumnsChanged,
    #[error("an enumeration that this query reads as text has gained a label; plan or run the query again")]
    LabelAdded,
    #[error("a value that this query depends on was erased while it was being answered; run it again")]
    Erased,
    #[error("{0}, so this would mix two histories; begin again")]
    Restarted(Restart),
    /// The caller's mistake. It leaves the answer as it was.
    #[error("these findings answer another query than the one that was asked")]
    NotAsked,
}

impl From<ValueError> for AnswerError {
    fn from(error: ValueError) -> AnswerError {
        match error {
            ValueError::Undefined(undefined) => AnswerError::Undefined(undefined),
            ValueError::Invalid(kind, problem) => AnswerError::Invalid(kind, problem),
        }
    }
}

impl Answer {
    pub fn new(plan: Plan, budget: AnswerBudget) -> Answer {
        if let Some(compound) = plan.compound.clone() {
            return Answer::of_compound(plan, compound, budget);
        }
        let mut answer = Answer {
            budget,
            query: None,
            as_of: None,
            failure: None,
            needs_smaller_pages: false,
            reader: Reader::new(&plan),
            waiting: Vec::new(),
            groups: Groups::default(),
            output: Output::new(&plan),
            fruitless_bytes: 0,
            explanation: None,
            own: OwnWrites::default(),
            footprint: None,
            steps: None,
            erasures: Default::default(),
            plan,
        };
        answer.query = answer.ask();
        answer
    }

    /// For EXPLAIN: asks the same queries, but its rows say how each table was proven, and what that cost.
    pub fn explaining(plan: Plan, budget: AnswerBudget, catalogue: &Catalogue) -> Answer {
        let answer = Answer::new(plan, budget);
        Answer { explanation: Some(Explanation::new(&answer.plan, catalogue)), ..answer }
    }

    /// Shows the rows as the transaction's `writes` so far would leave them, and keeps [`Self::reads`].
    /// A query that names a moment is about the past, which no write changes, so it stays as it is.
    pub fn in_transaction(mut self, writes: &[Statement], catalogue: &Catalogue) -> Result<Answer, AnswerError> {
        if self.plan.as_of == Moment::Now {
            self.steps.iter_mut().for_each(|steps| steps.writes = Some(writes.into()));
            if self.steps.as_ref().is_none_or(|steps| steps.reads_a_table()) {
                self.follow_writes(writes, catalogue)?;
            }
        }
        Ok(self)
    }

    fn follow_writes(&mut self, writes: &[Statement], catalogue: &Catalogue) -> Result<(), AnswerError> {
        self.own = OwnWrites::new(&self.plan, writes, catalogue)?;
        self.footprint = Some(ReadSetBuilder::new(&self.plan));
        self.query = self.ask_with_own_writes()?;
        Ok(())
    }

    /// Reads at `height`, as a transaction's reads must, unless the query names a moment itself.
    #[must_use]
    pub fn pinned_at(mut self, height: Height) -> Answer {
        if let Some(Query { as_of: moment @ Moment::Now, .. }) = &mut self.query {
            *moment = Moment::Height(height);
        }
        self.steps.iter_mut().for_each(|steps| steps.carried.is_pinned = true);
        self
    }

    /// Call it with each reply's catalogue, before [`Self::accept`]. The first reply's has every label that the answer can meet,
    /// since all later replies show the same height. Each also says which columns can have been erased.
    pub fn follow_labels(&mut self, catalogue: &Catalogue) -> Result<(), AnswerError> {
        self.query.iter().try_for_each(|asked| self.erasures.follow(&self.plan, asked, catalogue))?;
        if self.as_of().is_some() || self.steps.as_mut().is_some_and(|steps| steps.carried.meets_another(catalogue)) {
            return Ok(());
        } else if self.whole_plan().lacks_labels_of(catalogue) {
            return Err(AnswerError::LabelAdded);
        }
        self.plan.headings.iter_mut().for_each(|heading| heading.kind.follow_labels(catalogue.tables()));
        self.steps.iter_mut().for_each(|steps| steps.follow_labels(catalogue));
        Ok(())
    }

    /// Call it with the height of each reply, and the catalogue of the first. See [`troth_sql::Meaning::check_at`].
    ///
    /// A query of the present needs this too, since a transaction or a saved answer can pin it at an earlier height.
    pub fn check_names(&self, height: Height, catalogue: &Catalogue) -> Result<(), AnswerError> {
        let may_have_passed = self.whole_plan().meaning.may_have_passed_since(height, catalogue);
        if may_have_passed { self.refuse_passed_names(height, catalogue) } else { Ok(()) }
    }

    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    fn refuse_passed_names(&self, height: Height, catalogue: &Catalogue) -> Result<(), AnswerError> {
        let whole = self.whole_plan();
        whole.meaning.check_at(height, &self.plan, catalogue).map_err(|mut error| {
            if whole.as_of == Moment::Now {
                (error.kind, error.hint) = (ErrorKind::Outdated, "this reads an earlier height, so begin again".into());
            }
            AnswerError::Sql(error.into())
        })
    }

    /// The plan of the whole query, which it was started with.
    pub fn whole_plan(&self) -> &Plan {
        self.steps.as_ref().map_or(&self.plan, |steps| &steps.query)
    }

    /// The budget of the plan that is being read.
    fn own_budget(&self) -> AnswerBudget {
        if self.plan.headings.is_empty() { self.budget.for_compound() } else { self.budget }
    }

    pub fn budget(&self) -> AnswerBudget {
        self.budget
    }

    #[must_use]
    pub fn within(self, budget: AnswerBudget) -> Answer {
        Answer { budget, ..self }
    }

    pub fn columns(&self) -> &[Heading] {
        self.explanation.as_ref().map_or(&self.whole_plan().headings, |explanation| &explanation.headings)
    }

    /// The height whose state the rows show. It is known once a reply has been accepted.
    pub fn as_of(&self) -> Option<Height> {
        self.steps.as_ref().map_or(self.as_of, |steps| steps.as_of)
    }

    /// What the complete answer depended on, if it is a transaction's and not about the past.
    pub fn reads(&self) -> Option<Reads> {
        if let Some(steps) = &self.steps {
            let is_known = steps.writes.is_some() && self.query.is_none();
            return Some(Reads { height: steps.as_of.filter(|_| is_known)?, ranges: steps.ranges.clone() });
        }
        let footprint = self.footprint.as_ref().filter(|_| self.query.is_none())?;
        let is_full = self.output.lacking(&self.plan) == Some(0);
        let (last, last_keys) =
            if is_full { (self.output.last_place(), self.output.last_keys()) } else { (None, &[][..]) };
        let ranges = footprint.ranges(&self.plan, last, last_keys).into_iter().chain(self.own.ranges());
        Some(Reads { height: self.as_of?, ranges: ranges.filter(|_| self.plan.limit != Some(0)).collect() })
    }

    /// Whether its rows may differ from the committed ones, because of its transaction's writes.
    pub fn shows_own_writes(&self) -> bool {
        !self.own.is_empty() || self.steps.as_ref().is_some_and(|steps| steps.shows_own_writes)
    }

    /// `None` if and only if the answer is complete.
    pub fn next_query(&self) -> Option<&Query> {
        self.query.as_ref()
    }

    /// The rows that have become final since the last call. They are the last only once there is no next query.
    pub fn take_rows(&mut self) -> Vec<Vec<Datum>> {
        let rows = self.output.take();
        match &mut self.explanation {
            _ if let Some(steps) =
                self.steps.as_mut().filter(|steps| self.query.is_none() && !steps.rows.is_empty()) =>
            {
                std::mem::take(&mut steps.rows)
            }
            Some(explanation) if self.query.is_none() => explanation.take(&self.plan),
            Some(_) => Vec::new(),
            None => rows,
        }
    }

    /// How much of the budget for proofs is spent.
    pub fn fruitless_bytes(&self) -> u64 {
        self.fruitless_bytes
    }

    /// Roughly the memory of the rows that [`Self::take_rows`] would return.
    pub fn final_bytes(&self) -> usize {
        self.output.ready_bytes() + self.steps.as_ref().map_or(0, |steps| steps.final_bytes())
    }

    /// Roughly the memory of all the rows and groups that it holds, final or not.
    pub fn held_bytes(&self) -> usize {
        let waiting =
            self.waiting.iter().flat_map(Batch::rows).chain(self.reader.rows()).map(Row::bytes).sum::<usize>();
        waiting
            + self.steps.as_ref().map_or(0, |steps| steps.bytes())
            + self.own.bytes()
            + self.groups.bytes()
            + self.output.bytes()
            + self.final_bytes()
    }

    /// Whether it has failed for groups or rows that it would have to hold at once wherever its pieces were cut.
    pub fn is_too_large_however_cut(&self) -> bool {
        let keeps_every_row = self.plan.sources.len() == 1 && self.plan.limit.is_none();
        let bytes = self.groups.bytes() + if keeps_every_row { self.output.bytes() } else { 0 };
        let bytes = bytes + self.steps.as_ref().map_or(0, |steps| steps.bytes());
        // To compare errors by `==` would add the comparison of every `Reason` to a browser's first download.
        matches!(
            (&self.failure, self.own_budget().allow_memory(bytes)),
            (Some(AnswerError::TooLarge(passed)), Err(AnswerError::TooLarge(budget))) if *passed == budget
        )
    }

    /// Adds to its [`AnswerError::TooCostly`] the index or the materialized view that would serve the query, if there is any.
    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub fn with_advice(&self, error: AnswerError, catalogue: &Catalogue) -> AnswerError {
        let source = self.waiting.last().map_or(0, |batch| batch.source);
        let table = self.plan.sources.get(source).and_then(|source| catalogue.table(source.scan.table));
        match (error, table.and_then(|table| advice::for_source(&self.plan, source, table, catalogue.rules()))) {
            (AnswerError::TooCostly(budget), Some(advice)) => AnswerError::TooCostlyWithout(budget, advice.into()),
            (error, _) => error,
        }
    }

    /// Whether it has failed for the rows of one reply, so that smaller pages might have fitted.
    pub fn needs_smaller_pages(&self) -> bool {
        self.needs_smaller_pages
    }

    pub fn accept(&mut self, findings: Verified<ScanResults>) -> Result<(), AnswerError> {
        self.accept_until_paused(findings)?;
        while self.is_paused() {
            self.resume()?;
        }
        Ok(())
    }

    /// Whether it is in the middle of a long computation. It then takes no reply until [`Self::resume`] has finished that.
    pub fn is_paused(&self) -> bool {
        self.failure.is_none() && self.steps.as_ref().is_some_and(|steps| steps.is_paused())
    }

    /// Goes on until the next pause. Pauses alter neither the rows nor the queries.
    pub fn resume(&mut self) -> Result<(), AnswerError> {
        if self.is_paused() {
            let asked = self.query.take();
            // Only the first steps of a compound query read the header.
            self.failure = self.step(Default::default()).err();
            self.keep_incomplete(asked);
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// An answer must not look complete if it has failed or paused, or has yet to count erasures.
    fn keep_incomplete(&mut self, asked: Option<Query>) {
        if self.failure.is_some() || self.is_paused() {
            self.query = asked;
        } else if self.query.is_none() && self.erasures.counting.is_none() {
            self.query = self.erasures.begin();
        }
    }

    /// Like [`Self::accept`], for a caller that has other things to do during a long computation.
    pub fn accept_until_paused(&mut self, findings: Verified<ScanResults>) -> Result<(), AnswerError> {
        let header = (findings.header().header().height, findings.header().header().time);
        let ScanResults { asked, as_of, pieces } = findings.into_inner();
        // A late reply to an earlier page is genuine too, and would count its rows twice.
        if self.query.as_ref() != Some(&asked) || self.is_paused() {
            return Err(AnswerError::NotAsked);
        }
        if self.failure.is_none() && self.erasures.counting.is_some() {
            self.failure = self.count_erasures(pieces).err();
            self.keep_incomplete(Some(asked));
        } else if self.failure.is_none() {
            self.as_of = Some(as_of);
            self.erasures.note_header(header.0);
            self.failure = match self.steps {
                Some(_) => self.advance_steps(&asked, pieces, header).err(),
                None => self.advance(&asked, pieces).err(),
            };
            self.keep_incomplete(Some(asked));
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn advance(&mut self, asked: &Query, mut pieces: Vec<Piece>) -> Result<(), AnswerError> {
        let first_source = self.waiting.last().map_or(0, |batch| batch.source);
        self.fruitless_bytes += budget::charge(&pieces);
        if self.own.search().is_some() {
            self.own.found(pieces.remove(0), self.budget)?;
            self.budget.allow_proof(self.fruitless_bytes)?;
            self.query = self.ask_with_own_writes()?;
            return Ok(());
        }
        if !self.own.is_empty() {
            self.own.complete(&asked.scans[0], &mut pieces[0]);
        }
        self.explanation.iter_mut().for_each(|explanation| explanation.record(first_source, &pieces));

        let rows = self.join(pieces)?;
        let shown_before = self.output.shown();
        self.conclude(rows)?;
        if self.output.shown() > shown_before && !self.plan.headings.is_empty() {
            self.fruitless_bytes = 0;
        }

        let mut query = self.ask_with_own_writes()?;
        if self.explanation.as_mut().is_some_and(|explanation| explanation.ends_early(query.is_some())) {
            query = None;
        }
        if query.is_some() {
            self.budget.allow_proof(self.fruitless_bytes)?;
            self.own_budget().allow_memory(self.groups.bytes() + self.output.bytes())?;
        }
        self.query = query;
        Ok(())
    }

    /// Takes rows through as many tables as the reply has pieces for, and returns those that came through all.
    fn join(&mut self, pieces: Vec<Piece>) -> Result<Vec<Row>, AnswerError> {
        let budget = self.own_budget();
        for piece in pieces {
            let (source, rows) = match self.waiting.pop() {
                None => (0, self.reader.read(piece, &self.plan, self.budget)),
                Some(batch) => (batch.source, batch.meet(piece, &self.plan, budget, &mut self.waiting)?),
            };
            if rows.is_empty() || source + 1 == self.plan.sources.len() {
                return Ok(rows);
            }
            self.footprint.iter_mut().for_each(|footprint| footprint.note_keys(&self.plan, source + 1, &rows));
            self.waiting.push(Batch::new(source + 1, rows));
        }
        Ok(Vec::new())
    }

    /// Filters, groups, sorts and shows joined rows.
    fn conclude(&mut self, rows: Vec<Row>) -> Result<(), AnswerError> {
        let (plan, mut room) =
            (&self.plan, budget::room_for_rows(self.groups.bytes() + self.output.bytes() + self.final_bytes()));
        if let Some(totals) = self.reader.take_page_totals() {
            self.output.add_totals(plan, &totals, &mut room)?;
        }
        // Each row is freed as soon as it is used.
        for row in rows {
            match &plan.aggregation {
                _ if !plan.filter.holds(&row.values)? => {}
                Some(aggregation) => self.groups.add(aggregation, &row, &mut room)?,
                None => {
                    let place = self.footprint.as_ref().and_then(|footprint| footprint.place(plan, &row));
                    let added = self.output.add(plan, &row.values, place, &mut room);
                    self.needs_smaller_pages = matches!(added, Err(AnswerError::TooLarge(_)));
                    added?;
                }
            }
        }

        let all_read = self.reader.is_done() && self.waiting.is_empty();
        if let Some(aggregation) = plan.aggregation.as_ref().filter(|_| all_read) {
            let mut room = budget::GROUP_ROWS_BYTES_MAX.max(if plan.headings.is_empty() {
                self.own_budget().memory_bytes
            } else {
                0
            });
            for group in std::mem::take(&mut self.groups).finish(aggregation) {
                let group = group?;
                if aggregation.having.holds(&group)? {
                    self.output.add(plan, &group, None, &mut room)?;
                }
            }
        }
        let nothing_sorts_earlier = plan.order.is_empty() || (plan.read_in_order && self.waiting.is_empty());
        let totals_known = plan.windows.is_empty() || (plan.totals_come_with_rows() && !self.reader.is_totalling());
        self.output.trim(plan);
        if all_read || (nothing_sorts_earlier && totals_known) { Ok(self.output.release(plan)?) } else { Ok(()) }
    }

    fn ask_with_own_writes(&mut self) -> Result<Option<Query>, Unforeseen> {
        let mut query = match self.own.search() {
            Some(search) => Some(Query { as_of: self.moment(), scans: vec![search.clone()] }),
            None => self.ask(),
        };
        if let Some(query) = query.as_mut().filter(|_| !self.own.is_empty()) {
            // The transaction's writes may change which groups are the greatest, or add to a group that was only counted.
            query.scans.iter_mut().flat_map(|scan| &mut scan.totals).for_each(|totals| totals.wanted = Wanted::All);
            self.own.adapt(&mut query.scans)?;
        }
        Ok(query)
    }

    fn ask(&mut self) -> Option<Query> {
        let lacking = self.output.lacking(&self.plan);
        // Even LIMIT 0 takes one reply, so that it is answered at a proven height.
        if self.as_of.is_some() && (lacking == Some(0) || (self.reader.is_done() && self.waiting.is_empty())) {
            return None;
        }
        let scans = if self.waiting.is_empty() {
            self.reader.scans(&self.plan, self.output.released())
        } else {
            join::scans_for_last(&mut self.waiting, &self.plan)
        };
        Some(Query { as_of: self.moment(), scans })
    }

    fn moment(&self) -> Moment {
        self.as_of.map_or(self.plan.as_of, Moment::Height)
    }
}
