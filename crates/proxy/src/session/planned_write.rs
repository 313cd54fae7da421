//! Writes with `ON CONFLICT` or `RETURNING`. The light client works them out, and this decides when they commit.

use super::{Progress, Session, UNSENT};
use crate::{
    problem::Checked,
    spool::Rows,
    transaction::{Transaction, count_in_history},
};
use std::sync::Arc;
use troth_client::PagedQuery;
use troth_model::{ColumnId, Condition, Statement, Version};
use troth_sql::{Command, WritePlan};

/// PostgreSQL never fails a lone upsert because of another writer, so programs are not ready to try one again.
const TRIES_MAX: u32 = 20;

impl Session<'_> {
    pub(super) fn planned_write(&mut self, plan: Arc<WritePlan>, is_last: bool) -> Checked<Progress> {
        let (verb, tag) = match plan.statement {
            Statement::Insert { .. } => ("INSERT", "INSERT 0"),
            Statement::Update { .. } => ("UPDATE", "UPDATE"),
            _ => ("DELETE", "DELETE"),
        };
        self.check_may_write(verb)?;
        let (rows, count) = if is_last && !self.transaction.has_written() {
            self.write_alone(&plan)?
        } else {
            let written =
                self.transaction.write_planned(&mut self.ledger, plan.clone(), self.settings.is_repeatable())?;
            self.ledger.warrant = UNSENT.into();
            written
        };
        Ok(if plan.headings.is_empty() { Progress::Done(format!("{tag} {count}")) } else { Progress::Rows(tag, rows) })
    }

    /// Commits first, and then reads the rows to return from the table's history.
    pub(super) fn write_alone(&mut self, plan: &Arc<WritePlan>) -> Checked<(Rows, u64)> {
        let mut plan = plan.clone();
        let (version, count) = self.commit_for_effect(&mut plan)?;
        let version = match version {
            Some(version) if !plan.headings.is_empty() => version,
            Some(version) if plan.has_uncertain_count() => {
                let is_written = Condition::equal(ColumnId::SINCE, version.0.into());
                return Ok((Rows::of([])?, count_in_history(&mut self.ledger, plan.table_id, is_written)?));
            }
            _ => return Ok((Rows::of([])?, count)),
        };
        let rows = self.ledger.read_after_commit(Ok(PagedQuery::returned_by(plan, version)))?;
        let count = rows.left;
        Ok((rows, count))
    }

    /// Returns the version, unless there was nothing to write. The count is known only if it had to read first.
    /// It leaves in `plan` the one whose names the commit has gone by.
    fn commit_for_effect(&mut self, plan: &mut Arc<WritePlan>) -> Checked<(Option<Version>, u64)> {
        let is_repeatable = self.settings.is_repeatable();
        let mut transaction = self.end();
        if self.ledger.catalogue().rules().has_reserved_values
            && let Some(stamped) = transaction.stamped(plan)
        {
            *plan = stamped.into();
        }
        let Command::PlannedWrite(reading) = plan.for_effect() else {
            transaction.note_meaning(&plan.meaning.clone().without_names());
            return Ok((Some(transaction.commit_with(&mut self.ledger, vec![plan.statement.clone()])?), 0));
        };
        // What the client has been shown cannot be read again.
        let mut tries_left = if transaction.has_read() { 1 } else { TRIES_MAX };
        let mut has_aborted = false;
        loop {
            let (_, count) = transaction.write_planned(&mut self.ledger, reading.clone(), is_repeatable)?;
            // A read after an abort is newer than this statement, so it needs no commit to show that there is nothing to do.
            if has_aborted && count == 0 {
                return Ok((None, count));
            }
            tries_left -= 1;
            plan.follow(&self.ledger.catalogue(), transaction.computed_insert());
            match transaction.commit_with(&mut self.ledger, Vec::new()) {
                Err(problem) if problem.code == "40001" && tries_left > 0 => self.ledger.back_off()?,
                committed => return Ok((Some(committed?), count)),
            }
            (transaction, has_aborted) = (Transaction::default(), true);
        }
    }
}
