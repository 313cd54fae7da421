//! An answer on its way, page by page.

use crate::{Accepted, Warrant};
use troth_model::{Catalogue, Datum, Height, Query, Reads, Statement};
use troth_sql::{Heading, Plan};
use troth_verify::{Answer, AnswerBudget, AnswerError, Findings, Verified};

/// A `SELECT` in progress: ask [`Self::next_query`], hand the result to [`Self::accept`], and repeat.
#[derive(Debug)]
pub struct Reading {
    answer: Answer,
    warrant: Option<Warrant>,
}

impl Reading {
    pub fn new(plan: Plan) -> Self {
        Self { answer: Answer::new(plan, AnswerBudget::default()), warrant: None }
    }

    /// Its rows say how the plan's were proven, and what that cost.
    pub fn explaining(plan: Plan, catalogue: &Catalogue) -> Self {
        Self { answer: Answer::explaining(plan, AnswerBudget::default(), catalogue), warrant: None }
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
    pub fn accept(&mut self, page: Accepted<Verified<Findings>>) -> Result<Vec<Vec<Datum>>, AnswerError> {
        self.answer.accept(page.value)?;
        self.warrant = Some(match self.warrant.take() {
            Some(earlier) => earlier.followed_by(page.warrant),
            None => page.warrant,
        });
        Ok(self.answer.take_rows())
    }

    /// Only a complete answer has a warrant, so this panics if there is a next query.
    pub fn finish(self) -> Warrant {
        self.warrant.filter(|_| self.answer.next_query().is_none()).expect("the answer is not complete")
    }
}
