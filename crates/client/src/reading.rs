//! An answer on its way, page by page.

use crate::{Accepted, Warrant};
use troth_model::{Catalogue, Datum, Query};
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
