//! An answer on its way, page by page.
//!
//! A server can spoil an answer without lying. One true piece, cut along a column that suits no index, makes all the
//! rest a full scan; a few long cursors make it too much to ask. Nobody can tell which piece did it. So an answer that
//! fails after it has begun is started over, each time with one server for all its pages.

use crate::{Accepted, Error, Fault, Warrant};
use troth_model::{Catalogue, Datum, Height, Query, Reads, Statement, Timestamp};
use troth_sql::{Heading, Plan};
use troth_verify::{Answer, AnswerBudget, AnswerError, Findings, Verified};

/// A `SELECT` in progress: ask [`Self::next_query`], hand the result to [`Self::accept`], and repeat.
#[derive(Debug)]
pub struct Reading {
    answer: Answer,
    warrant: Option<Warrant>,
    /// The answer as it was before its first page, and the server that sent that page.
    beginning: Option<(Answer, usize)>,
    fresh_starts: usize,
    /// The date of the first page's header. Later pages show the same height, however new their own.
    dated: Option<Timestamp>,
}

impl Reading {
    pub fn new(plan: Plan) -> Self {
        Self::of(Answer::new(plan, AnswerBudget::default()))
    }

    /// Its rows say how the plan's were proven, and what that cost.
    pub fn explaining(plan: Plan, catalogue: &Catalogue) -> Self {
        Self::of(Answer::explaining(plan, AnswerBudget::default(), catalogue))
    }

    fn of(answer: Answer) -> Self {
        Self { answer, warrant: None, beginning: None, fresh_starts: 0, dated: None }
    }

    /// Makes it one of a transaction's, which reads `height` if it has read before.
    pub(crate) fn in_transaction(
        self,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let reading = Self { answer: self.answer.in_transaction(writes, catalogue)?, ..self };
        Ok(height.into_iter().fold(reading, Self::pinned_at))
    }

    /// Reads at `height`, unless the query names a moment itself.
    #[must_use]
    pub fn pinned_at(self, height: Height) -> Self {
        Self { answer: self.answer.pinned_at(height), ..self }
    }

    pub(crate) fn reads(&self) -> Option<Reads> {
        self.answer.reads()
    }

    /// Whether its rows may differ from the committed ones, because of its transaction's writes.
    pub fn shows_own_writes(&self) -> bool {
        self.answer.shows_own_writes()
    }

    pub fn columns(&self) -> &[Heading] {
        self.answer.columns()
    }

    /// `None` once the answer is complete.
    pub fn next_query(&self) -> Option<&Query> {
        self.answer.next_query()
    }

    /// Returns the rows that have become final. They are not the whole answer while there is a next query.
    pub fn accept(&mut self, mut page: Accepted<Verified<Findings>>) -> Result<Vec<Vec<Datum>>, AnswerError> {
        self.beginning.get_or_insert_with(|| (self.answer.clone(), page.warrant.server));
        self.answer.accept(page.value)?;
        let time = page.warrant.header.header().time;
        page.warrant.age += time.since(*self.dated.get_or_insert(time));
        self.warrant = Some(match self.warrant.take() {
            Some(earlier) => earlier.followed_by(page.warrant),
            None => page.warrant,
        });
        Ok(self.answer.take_rows())
    }

    /// Goes back to the beginning if pieces may be to blame for `error`, and returns the server that sent the first.
    /// Of `faults + 1` fresh starts, one is with an honest server. Together they may take as much as the first did.
    pub(crate) fn start_over(&mut self, error: &Error, faults: usize) -> Option<usize> {
        let is_refusal = |fault: &Fault| matches!(fault, Fault::Refused { status: 400 | 413, .. });
        let may_be_spoilt = matches!(error, Error::Answer(AnswerError::TooCostly(_) | AnswerError::TooLarge(_)))
            || error.failures().iter().any(|failure| is_refusal(&failure.fault));
        let (blank, server) = self.beginning.take_if(|_| may_be_spoilt && self.fresh_starts <= faults)?;
        let budget = AnswerBudget::default();
        let answer = blank.within(AnswerBudget { proof_bytes: budget.proof_bytes / (faults as u64 + 1), ..budget });
        *self = Self { fresh_starts: self.fresh_starts + 1, ..Self::of(answer) };
        Some(server)
    }

    /// The server that should send every page, after a fresh start.
    pub(crate) fn sole_server(&self) -> Option<usize> {
        self.beginning.as_ref().filter(|_| self.fresh_starts > 0).map(|(_, server)| *server)
    }

    /// Only a complete answer has a warrant, so this panics if there is a next query.
    pub fn finish(self) -> Warrant {
        self.warrant.filter(|_| self.answer.next_query().is_none()).expect("the answer is not complete")
    }
}
