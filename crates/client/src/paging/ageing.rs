//! An answer is dated as it is handed over. Whatever the client does or waits for after a reply counts towards its age.

use super::PagedQuery;
use crate::{Error, Now, Warrant};
use std::time::Duration;
use troth_model::{Moment, Timestamp};

impl PagedQuery {
    /// For a later query of a transaction, whose rows are as old as those of the first. `date` is that one's [`Self::date`].
    #[must_use]
    pub fn as_old_as(self, date: Option<Timestamp>) -> Self {
        let shows_present = self.shared.answer.whole_plan().as_of == Moment::Now && !self.is_write();
        Self { pinned_date: date.filter(|_| shows_present), ..self }
    }

    /// The date from which its age counts, once a page has come.
    pub fn date(&self) -> Option<Timestamp> {
        self.shared.dated
    }

    /// [`crate::Limits::max_answer_age`], if that applies to this answer.
    pub fn age_max(&self) -> Option<Duration> {
        self.age_max
    }

    pub(crate) fn warrant(&self) -> Option<&Warrant> {
        self.warrant.as_ref()
    }

    /// Says that a reply has come `now`, and states the age that it has now.
    pub(crate) fn note_reply(&mut self, now: Now) {
        self.aged_at = Some(now);
    }

    /// Brings its age up to `now`, and fails if rows are then too old to be handed over.
    pub(crate) fn age_until(&mut self, now: Now) -> Result<(), Error> {
        let has_rows = self.is_complete() || !self.page.rows.is_empty();
        if let (Some(warrant), Some(then)) = (&mut self.warrant, self.aged_at.replace(now)) {
            warrant.age += now.since(then);
            self.has_expired |= has_rows && self.age_max.is_some_and(|most| warrant.age > most);
        }
        self.check_not_expired()
    }

    pub(super) fn check_not_expired(&self) -> Result<(), Error> {
        let problem = "the answer was older than this client allows by the time that it was ready; \
                       narrow the query, or allow a greater age";
        if self.has_expired { Err(Error::Late(problem)) } else { Ok(()) }
    }
}
