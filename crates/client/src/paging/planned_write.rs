//! A query that is asked for a write with `ON CONFLICT` or `RETURNING`.
//!
//! Its own rows are held back. Once it is complete, the rows of `RETURNING` take their place. So whatever can show a query in
//! a transaction can show such a write too.

use super::PagedQuery;
use std::{mem, sync::Arc};
use troth_model::{Catalogue, Datum, Height, Range, Statement, Version};
use troth_sql::{ResolvedWrite, WritePlan};
use troth_verify::AnswerError;

#[derive(Debug)]
pub(super) struct PlannedWrite {
    pub plan: Arc<WritePlan>,
    found: Vec<Vec<Datum>>,
    found_bytes: usize,
    stage: Stage,
    /// What an earlier stage has read.
    ranges: Vec<Range>,
}

#[derive(Debug)]
enum Stage {
    /// It reads the greatest id. Its transaction has `inserted` so many rows in the table, and `next` is the write's main query.
    Numbering {
        inserted: u64,
        next: Box<PagedQuery>,
    },
    Unresolved {
        last_id: i128,
    },
    Resolved {
        statements: Vec<Statement>,
        guarded: Option<Vec<Statement>>,
        count: u64,
    },
    Committed(Version),
}

impl PlannedWrite {
    /// What it adds to a transaction, once that is known.
    pub fn statements(&self, takes_guarded: bool) -> Option<&[Statement]> {
        let Stage::Resolved { statements, guarded, .. } = &self.stage else { return None };
        Some(guarded.as_ref().filter(|_| takes_guarded).unwrap_or(statements))
    }
}

impl PagedQuery {
    /// The rows of `RETURNING`, for a write that has committed as `version`.
    pub fn returned_by(plan: Arc<WritePlan>, version: Version) -> Self {
        Self::new(plan.read_of_written(version)).for_write(plan, Stage::Committed(version))
    }

    /// Makes it the next statement of a transaction that has made these `writes`, and reads `height` if it has read before.
    pub(crate) fn resolving(
        plan: Arc<WritePlan>,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let shown = if plan.reads_own_writes() { writes } else { &[] };
        let next = Self::new(plan.read()).in_transaction(height, shown, catalogue)?;
        let earlier_writes = Some(writes.into());
        let Some(first) = plan.read_of_greatest_id() else {
            return Ok(Self { earlier_writes, ..next }.for_write(plan, Stage::Unresolved { last_id: 0 }));
        };
        let stage = Stage::Numbering { inserted: plan.rows_inserted_by(writes), next: next.into() };
        Ok(Self { earlier_writes, ..Self::new(first).in_transaction(height, &[], catalogue)? }.for_write(plan, stage))
    }

    /// The same write under `catalogue`, unless it was planned by that one. It stays a function so that
    /// crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn replanned_write(
        &self,
        height: Option<Height>,
        catalogue: &Catalogue,
    ) -> Result<Option<Self>, AnswerError> {
        let Some(write) = &self.write else { return Ok(None) };
        let Some(plan) = write.plan.replanned(catalogue) else { return Ok(None) };
        let plan = plan.map_err(|error| AnswerError::Sql(error.into()))?;
        Ok(Some(match write.stage {
            Stage::Committed(version) => Self::returned_by(plan, version),
            _ => Self::resolving(plan, height, self.earlier_writes.as_deref().unwrap_or_default(), catalogue)?,
        }))
    }

    pub(super) fn has_committed(&self) -> bool {
        self.write.as_ref().is_some_and(|write| matches!(write.stage, Stage::Committed(_)))
    }

    fn for_write(self, plan: Arc<WritePlan>, stage: Stage) -> Self {
        Self {
            write: Some(PlannedWrite { plan, found: Vec::new(), found_bytes: 0, stage, ranges: Vec::new() }.into()),
            ..self
        }
    }

    pub fn is_write(&self) -> bool {
        self.write.is_some() || self.check.is_some()
    }

    /// Whether its transaction must report what it has read.
    pub(crate) fn counts_as_read(&self) -> bool {
        self.write.as_ref().is_none_or(|write| write.plan.rests_on_read())
    }

    /// How many rows it writes, if it is a complete write that has yet to commit.
    pub fn rows_written(&self) -> Option<u64> {
        if let Stage::Resolved { count, .. } = self.write.as_ref()?.stage { Some(count) } else { None }
    }

    /// See [`ResolvedWrite::guarded`].
    pub(crate) fn take_guarded(&mut self) -> Option<Vec<Statement>> {
        if let Stage::Resolved { guarded, .. } = &mut self.write.as_mut()?.stage { guarded.take() } else { None }
    }

    /// What it adds to its transaction, besides the ranges of its last query. `None` if it is a write that has failed.
    pub(crate) fn take_write(&mut self) -> Option<(Vec<Statement>, Vec<Range>)> {
        match self.write.take().map(|write| (write.stage, write.ranges)) {
            Some((Stage::Resolved { statements, .. }, ranges)) => Some((statements, ranges)),
            Some((Stage::Committed(_), _)) | None => Some(Default::default()),
            Some(_) => None,
        }
    }

    /// Once the greatest id is known, goes on to the write's main query at the same height. Call it between pages.
    #[inline(never)]
    pub(super) fn end_numbering(&mut self) {
        let is_complete = self.is_complete();
        let write = self.write.take_if(|write| is_complete && matches!(write.stage, Stage::Numbering { .. }));
        let Some(PlannedWrite { plan, found, stage: Stage::Numbering { inserted, next }, .. }) =
            write.map(|write| *write)
        else {
            return;
        };
        let greatest = if let Some(&Datum::Integer(id)) = found.iter().flatten().next() { id.max(0) } else { 0 };
        let reads = self.reads().expect("it is a complete query of a transaction");
        let ranges = Vec::from_iter(plan.ids_above(greatest as i64));
        let stage = Stage::Unresolved { last_id: greatest + i128::from(inserted) };
        self.go_on_with(next.pinned_at(reads.height).for_write(plan, stage));
        self.write.as_mut().expect("it has just been set").ranges = ranges;
    }

    /// Makes `next` the following query of the same statement.
    pub(super) fn go_on_with(&mut self, next: Self) {
        *self = Self {
            warrant: self.warrant.take(),
            pinned_date: self.shared.dated,
            has_fixed_columns: self.has_fixed_columns,
            earlier_writes: self.earlier_writes.take(),
            check: self.check.take(),
            ..next
        };
    }

    /// Call it after each reply. It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn advance_write(&mut self, catalogue: &Catalogue) -> Result<(), AnswerError> {
        let is_complete = self.is_complete();
        let Some(write) = &mut self.write else { return Ok(()) };
        write.found.append(&mut self.page.rows);
        write.found_bytes += mem::take(&mut self.page_bytes);
        if write.found_bytes > WritePlan::ROWS_BYTES_MAX {
            return Err(WritePlan::TOO_MANY_ROWS.into());
        } else if !is_complete || matches!(write.stage, Stage::Numbering { .. }) {
            return Ok(());
        }
        let found = mem::take(&mut write.found);
        Arc::make_mut(&mut write.plan).follow_labels(catalogue.tables());
        self.page.rows = if let Stage::Unresolved { last_id } = write.stage {
            if let Some((warrant, time)) = self.warrant.as_ref().zip(self.shared.dated) {
                Arc::make_mut(&mut write.plan).foresee(warrant.as_of, time);
            }
            let ResolvedWrite { statements, guarded, returned, count } = write.plan.resolve(found, last_id)?;
            write.stage = Stage::Resolved { statements, guarded, count };
            returned
        } else {
            write.plan.returned_by_commit(found)?
        };
        Ok(())
    }
}
