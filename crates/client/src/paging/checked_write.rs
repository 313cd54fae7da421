//! The queries of a [`WriteCheck`], as one [`PagedQuery`]. So whatever can run a query in a transaction can check a write too.
//!
//! Each query takes the place of the last, at the same height, and their rows are held back. A write with `ON CONFLICT` or
//! `RETURNING` is worked out first. Its own answer is put aside until the check has passed.

use super::{Attempt, PagedQuery, planned_write::PlannedWrite};
use std::{
    mem,
    sync::{Arc, OnceLock},
};
use troth_model::{Catalogue, Datum, Reads, Statement};
use troth_sql::{Effects, Heading, Meaning, Plan, WriteCheck, WritePlan, Writer};
use troth_verify::AnswerError;

/// What a failed check has read. Its [`PagedQuery`] does not come back to the transaction, so this is shared between them.
pub(crate) type FailedReads = Arc<OnceLock<(Reads, Meaning)>>;

/// What the check of a transaction's next write starts from.
#[derive(Debug)]
pub(crate) struct CheckSetup {
    pub earlier: Effects,
    pub writer: Option<Writer>,
    pub failed_reads: FailedReads,
    /// Whether the transaction takes the guarded form of an upsert that has one.
    pub takes_guarded: bool,
}

#[derive(Debug)]
pub(super) struct CheckedWrite {
    setup: CheckSetup,
    /// `None` while a planned write is being worked out.
    check: Option<WriteCheck>,
    found: Vec<Vec<Datum>>,
    found_bytes: usize,
    /// The query to go on with, once the requests of the last have been dropped.
    next: Option<Plan>,
    planned: Option<Planned>,
}

/// A planned write that has been worked out.
#[derive(Debug)]
struct Planned {
    write: Box<PlannedWrite>,
    answer: Arc<Attempt>,
    returned: Vec<Vec<Datum>>,
}

impl CheckSetup {
    fn check(&mut self, statements: Vec<Statement>) -> WriteCheck {
        WriteCheck::new(statements, mem::take(&mut self.earlier), self.writer.clone())
    }
}

impl CheckedWrite {
    fn new(setup: CheckSetup, check: Option<WriteCheck>) -> Box<Self> {
        Self { setup, check, found: Vec::new(), found_bytes: 0, next: None, planned: None }.into()
    }

    /// The columns of the write's own rows.
    #[inline(never)]
    pub fn columns(&self) -> &[Heading] {
        self.planned.as_ref().map_or(&[], |planned| &planned.write.plan.headings)
    }
}

impl PagedQuery {
    /// Checks `statements`. If they pass without a query, and `needs_height` is false, it gives their effects instead.
    pub(crate) fn checking(
        statements: Vec<Statement>,
        mut setup: CheckSetup,
        needs_height: bool,
        catalogue: &Catalogue,
    ) -> Result<Self, Effects> {
        let mut check = setup.check(statements);
        // `expect` would add the debug format of every reason to what a browser downloads.
        let Ok(first) = check.next(catalogue, None) else {
            unreachable!("a check does not fail before its first reply")
        };
        let first = match first {
            Some(first) => first,
            None if needs_height => WriteCheck::empty_query(catalogue),
            None => return Err(check.into_effects().expect("it has passed")),
        };
        Ok(Self { check: Some(CheckedWrite::new(setup, Some(check))), ..Self::new(first) })
    }

    /// Has a planned write checked once it has been worked out.
    pub(crate) fn then_checked(self, setup: CheckSetup) -> Self {
        Self { check: Some(CheckedWrite::new(setup, None)), ..self }
    }

    /// The effects of the transaction's writes with this one, if that has passed its check.
    pub(crate) fn take_effects(&mut self) -> Option<Effects> {
        self.check.take()?.check?.into_effects()
    }

    /// Call it after each reply. It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn advance_check(&mut self, catalogue: &Catalogue) -> Result<(), AnswerError> {
        let is_complete = self.is_complete();
        let Some(checked) = &mut self.check else { return Ok(()) };
        if checked.check.is_some() {
            checked.found.append(&mut self.page.rows);
            checked.found_bytes += mem::take(&mut self.page_bytes);
            if checked.found_bytes > WritePlan::ROWS_BYTES_MAX {
                return Err(WritePlan::TOO_MANY_ROWS.into());
            }
            checked
                .check
                .iter_mut()
                .filter(|_| is_complete)
                .for_each(|check| check.accept(mem::take(&mut checked.found)));
        } else if let Some(statements) =
            self.write.as_ref().and_then(|write| write.statements(checked.setup.takes_guarded))
        {
            checked.check = Some(checked.setup.check(statements.into()));
            let (answer, returned) = (self.shared.clone(), mem::take(&mut self.page.rows));
            checked.planned = self.write.take().map(|write| Planned { write, answer, returned });
        }
        let Some((check, warrant)) = checked.check.as_mut().zip(self.warrant.as_ref()).filter(|_| is_complete) else {
            return Ok(());
        };
        match check.next(catalogue, Some(warrant.header.header().time)) {
            Ok(Some(next)) => checked.next = Some(next),
            Ok(None) => {
                if let Some(Planned { write, answer, returned }) = checked.planned.take() {
                    (self.write, self.shared, self.page.rows) = (Some(write), answer, returned);
                }
            }
            Err(violation) => {
                let planned = checked.planned.iter().filter_map(|planned| planned.answer.answer.reads());
                // The rows that an INSERT has selected are as much a cause of the error as those that they collide with.
                let selected = checked.planned.iter().flat_map(|planned| planned.write.ranges.clone());
                let mut meaning = checked.planned.as_ref().map_or(Meaning::EMPTY, |it| it.write.plan.meaning.clone());
                violation.ranges.iter().for_each(|range| meaning.note_rows(range.table, &range.condition, catalogue));
                let ranges = selected.chain(planned.flat_map(|reads| reads.ranges)).chain(violation.ranges).collect();
                (meaning.history, meaning.planned_at) = (self.history, None);
                _ = checked.setup.failed_reads.set((Reads { height: warrant.as_of, ranges }, meaning));
                return Err(AnswerError::Violation(violation.reason));
            }
        }
        Ok(())
    }

    /// Goes on to the check's next query, if the last is complete. Call it between pages.
    #[inline(never)]
    pub(super) fn begin_next_of_check(&mut self) {
        let Some(next) = self.check.as_mut().and_then(|checked| checked.next.take()) else { return };
        let height = self.warrant.as_ref().expect("a query is complete").as_of;
        self.go_on_with(Self::new(next).pinned_at(height));
    }
}
