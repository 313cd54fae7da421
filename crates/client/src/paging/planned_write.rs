//! The queries that are asked for a [`WritePlan`], one after another and at one height.
//!
//! Their own rows are held back. Once the last is complete, the rows of `RETURNING` take their place. So whatever can show a query in
//! a transaction can show such a write too.

use super::{PagedQuery, replanning::note_past};
use std::{mem, sync::Arc};
use troth_model::{Catalogue, Datum, GeneratedColumn, Height, Moment, Range, Statement, Timestamp, Version};
use troth_sql::{Generation, Plan, ResolvedWrite, SqlError, WritePlan, Writer};
use troth_verify::AnswerError;

#[derive(Debug)]
pub(super) struct PlannedWrite {
    pub plan: Arc<WritePlan>,
    found: Vec<Vec<Datum>>,
    found_bytes: usize,
    stage: Stage,
    /// What an earlier stage has read.
    pub ranges: Vec<Range>,
    pub has_shown_own_writes: bool,
    signing: Signing,
    /// The height that its transaction sees, if an earlier statement has fixed that.
    pub height: Option<Height>,
    /// The query of the next stage, once this one's is complete.
    next: Option<Box<PagedQuery>>,
}

/// What a transaction generates its values from.
#[derive(Clone, Debug, Default)]
pub(crate) struct Signing {
    pub writer: Option<Writer>,
    /// Its time, if an earlier statement has fixed that.
    pub now: Option<Timestamp>,
}

/// The ids that a write needs before it can go on. Reserve them with [`crate::LightClientOn::reserve_ids`].
#[derive(Debug)]
pub struct WantedIds {
    pub writer: Writer,
    pub now: Timestamp,
    pub counts: Vec<(GeneratedColumn, u16)>,
}

#[derive(Debug)]
enum Stage {
    /// It reads the rows that an INSERT selects.
    Selecting,
    /// It reads the writer's member, and learns the time. The light client first reserves any ids that are `wanted`.
    Generating {
        wanted: Vec<(GeneratedColumn, u16)>,
        reserved: Option<Vec<(GeneratedColumn, i64)>>,
    },
    /// It reads the greatest id.
    Numbering,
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

    /// Takes over the ids that were reserved for an `earlier` plan of the same write, if it wants the same ones.
    fn keep_ids_of(&mut self, earlier: &Self) {
        if let Stage::Generating { wanted, reserved } = &mut self.stage
            && let Stage::Generating { wanted: wanted_before, reserved: reserved_before } = &earlier.stage
            && wanted == wanted_before
        {
            reserved.clone_from(reserved_before);
        }
    }
}

impl PagedQuery {
    /// The rows of `RETURNING`, for a write that has committed as `version`. Its names must mean what they did in that
    /// transaction, so call [`WritePlan::follow`] before the commit if working the write out has brought a new catalogue.
    pub fn returned_by(plan: Arc<WritePlan>, version: Version) -> Self {
        Self::new(plan.read_of_written(version)).for_write(plan, Stage::Committed(version))
    }

    /// The same, for a `plan` that may have been made before or after the commit. `catalogue` must be no older than that.
    pub(crate) fn returned_later(
        plan: Arc<WritePlan>,
        version: Version,
        catalogue: &Catalogue,
    ) -> Result<Self, SqlError> {
        let plan = plan.replanned(catalogue).unwrap_or(Ok(plan))?;
        plan.check_names_at(version, catalogue).map(|()| Self::returned_by(plan, version))
    }

    /// Makes it the next statement of a transaction that has made these `writes`, and reads `height` if it has read before.
    pub(crate) fn resolving(
        mut plan: Arc<WritePlan>,
        mut signing: Signing,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let mut reading = if let Some(query) = plan.read_of_inserted_rows() {
            Self::at_stage(plan, query, Stage::Selecting, height, writes, catalogue)?
        } else {
            let writer = signing.writer.as_ref();
            let generation = plan.should_generate().then(|| plan.generate(writer, signing.now, false, None));
            let wanted = match generation {
                Some(Generation::Done(generated)) => {
                    plan = (*generated).into();
                    None
                }
                Some(Generation::NeedsQuery) => Some(Vec::new()),
                Some(Generation::NeedsIds(wanted)) => Some(wanted),
                None => None,
            };
            match wanted {
                Some(wanted) => Self::generating(plan, writer, wanted, height, writes, catalogue)?,
                None => Self::generated(plan, height, writes, catalogue)?,
            }
        };
        reading.write.iter_mut().for_each(|write| write.signing = mem::take(&mut signing));
        Ok(reading)
    }

    fn generating(
        plan: Arc<WritePlan>,
        writer: Option<&Writer>,
        wanted: Vec<(GeneratedColumn, u16)>,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let query = Writer::read_of_member(writer, catalogue);
        Self::at_stage(plan, query, Stage::Generating { wanted, reserved: None }, height, writes, catalogue)
    }

    /// The first query of a write that has all the values which the client can generate.
    fn generated(
        plan: Arc<WritePlan>,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let (query, stage) = match plan.read_of_greatest_id(catalogue) {
            Some(query) => (query, Stage::Numbering),
            None => (plan.read(), Stage::Unresolved { last_id: 0 }),
        };
        Self::at_stage(plan, query, stage, height, writes, catalogue)
    }

    /// Hand the first of each column's ids to [`Self::use_ids`]. If that is not done, validators number the rows.
    #[inline(never)]
    pub fn wanted_ids(&self) -> Option<WantedIds> {
        let write = self.write.as_ref()?;
        let Stage::Generating { wanted, reserved: None } = &write.stage else { return None };
        let (writer, now) = write.signing.writer.clone().zip(write.signing.now).filter(|_| !wanted.is_empty())?;
        Some(WantedIds { writer, now, counts: wanted.clone() })
    }

    pub fn use_ids(&mut self, first_ids: Vec<(GeneratedColumn, i64)>) {
        if let Some(Stage::Generating { reserved, .. }) = self.write.as_mut().map(|write| &mut write.stage) {
            *reserved = Some(first_ids);
        }
    }

    /// The time that it has generated values from, if it has.
    pub(crate) fn stamped_at(&self) -> Option<Timestamp> {
        self.write.as_ref()?.plan.stamped_at
    }

    /// See [`WritePlan::computed_insert`].
    pub(crate) fn computed_insert(&self) -> Option<Arc<Statement>> {
        self.write.as_ref()?.plan.computed_insert.clone()
    }

    fn at_stage(
        plan: Arc<WritePlan>,
        query: Plan,
        stage: Stage,
        height: Option<Height>,
        writes: &[Statement],
        catalogue: &Catalogue,
    ) -> Result<Self, AnswerError> {
        let shown = match stage {
            Stage::Selecting => writes,
            Stage::Unresolved { .. } if plan.reads_own_writes() => writes,
            _ => &[],
        };
        let reading = Self::new(query).in_transaction(None, shown, catalogue)?;
        let reading = Self { earlier_writes: Some(writes.into()), ..reading }.for_write(plan, stage);
        Ok(height.into_iter().fold(reading, Self::pinned_at))
    }

    /// The same write under `catalogue`, unless it was planned by that one. It stays a function so that
    /// crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn replanned_write(&self, catalogue: &Catalogue) -> Result<Option<Self>, AnswerError> {
        let Some(write) = &self.write else { return Ok(None) };
        let Some(plan) = write.plan.replanned(catalogue) else { return Ok(None) };
        let plan = plan.map_err(|error| AnswerError::Sql(error.into()))?;
        Ok(Some(match write.stage {
            // If a name has passed on since, the caller keeps the plan that has committed.
            Stage::Committed(version) => {
                Self::returned_later(plan, version, catalogue).map_err(|error| AnswerError::Sql(error.into()))?
            }
            _ => {
                let writes = self.earlier_writes.as_deref().unwrap_or_default();
                let mut fresh = Self::resolving(plan, write.signing.clone(), write.height, writes, catalogue)?;
                fresh.write.iter_mut().for_each(|fresh| fresh.keep_ids_of(write));
                fresh
            }
        }))
    }

    pub(super) fn has_committed(&self) -> bool {
        self.write.as_ref().is_some_and(|write| matches!(write.stage, Stage::Committed(_)))
    }

    fn for_write(self, plan: Arc<WritePlan>, stage: Stage) -> Self {
        let (found, found_bytes, ranges, has_shown_own_writes, signing, height, next) = Default::default();
        let write =
            PlannedWrite { plan, found, found_bytes, stage, ranges, has_shown_own_writes, signing, height, next };
        Self { write: Some(write.into()), ..self }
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
        let write = self.write.as_ref().filter(|write| !write.plan.is_plain())?;
        if let Stage::Resolved { count, .. } = write.stage { Some(count) } else { None }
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

    /// Goes on to the query of the write's next stage, if the last is complete. Call it between pages.
    #[inline(never)]
    pub(super) fn begin_next_stage(&mut self) {
        let Some(next) = self.write.as_mut().and_then(|write| write.next.take()) else { return };
        // A query of the past says nothing about the state that the transaction sees.
        let shows_past = self.shared.answer.whole_plan().as_of != Moment::Now;
        let date = self.pinned_date;
        self.go_on_with(*next);
        if shows_past {
            (self.warrant, self.pinned_date) = (None, date);
        }
    }

    /// Makes `next` the following query of the same statement.
    pub(super) fn go_on_with(&mut self, next: Self) {
        *self = Self {
            warrant: self.warrant.take(),
            pinned_date: self.shared.dated,
            has_fixed_columns: self.has_fixed_columns,
            earlier_writes: self.earlier_writes.take(),
            check: self.check.take(),
            planned: self.planned.take(),
            history: self.history,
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
        } else if !is_complete {
            return Ok(());
        }
        let found = mem::take(&mut write.found);
        Arc::make_mut(&mut write.plan).follow_labels(catalogue.tables());
        let as_of = self.warrant.as_ref().expect("a query is complete").as_of;
        let writes = self.earlier_writes.as_deref().unwrap_or_default();
        let mut next = match write.stage {
            Stage::Selecting => {
                let reads = self.shared.answer.reads();
                write.ranges.extend(reads.into_iter().flat_map(|reads| reads.ranges));
                let is_present = self.shared.answer.whole_plan().as_of == Moment::Now;
                let height = if is_present { Some(as_of) } else { write.height };
                write.signing.now = write.signing.now.or(self.shared.dated.filter(|_| is_present));
                let mut plan = write.plan.with_inserted_rows(found)?;
                note_past(&mut plan.meaning, self.shared.answer.whole_plan(), self.lowest_header);
                Self::resolving(plan.into(), write.signing.clone(), height, writes, catalogue)?
            }
            Stage::Generating { ref wanted, ref reserved } => {
                let Signing { writer, now } = &mut write.signing;
                *now = now.or(self.shared.dated);
                writer.iter().for_each(|writer| writer.learn_member(found.clone()));
                let reserved = (!wanted.is_empty()).then(|| reserved.as_deref().unwrap_or_default());
                match write.plan.generate(writer.as_ref(), *now, true, reserved) {
                    Generation::Done(plan) if plan.needs_no_read() => {
                        (write.plan, write.stage) = ((*plan).into(), Stage::Unresolved { last_id: 0 });
                        return self.advance_write(catalogue);
                    }
                    Generation::Done(plan) => Self::generated((*plan).into(), Some(as_of), writes, catalogue)?,
                    Generation::NeedsIds(wanted) => {
                        Self::generating(write.plan.clone(), writer.as_ref(), wanted, Some(as_of), writes, catalogue)?
                    }
                    Generation::NeedsQuery => unreachable!("it has had its query"),
                }
            }
            Stage::Numbering => {
                let greatest =
                    if let Some(&Datum::Integer(id)) = found.iter().flatten().next() { id.max(0) } else { 0 };
                write.ranges.extend(write.plan.ids_above(greatest as i64));
                let stage = Stage::Unresolved { last_id: greatest + i128::from(write.plan.rows_inserted_by(writes)) };
                Self::at_stage(write.plan.clone(), write.plan.read(), stage, Some(as_of), writes, catalogue)?
            }
            Stage::Unresolved { last_id } => {
                if let Some(time) = self.shared.dated {
                    let plan = Arc::make_mut(&mut write.plan);
                    plan.foresee(as_of, time);
                    plan.stamp_if_needed(&found, last_id, time);
                }
                let ResolvedWrite { statements, guarded, returned, count } = write.plan.resolve(found, last_id)?;
                (write.stage, self.page.rows) = (Stage::Resolved { statements, guarded, count }, returned);
                return Ok(());
            }
            Stage::Committed(_) => {
                return write.plan.returned_by_commit(found).map(|rows| self.page.rows = rows).map_err(Into::into);
            }
            Stage::Resolved { .. } => return Ok(()),
        };
        let following = next.write.as_mut().expect("it is asked for a write");
        following.signing = write.signing.clone();
        following.ranges = mem::take(&mut write.ranges);
        following.has_shown_own_writes = write.has_shown_own_writes || self.shared.answer.shows_own_writes();
        write.next = Some(next.into());
        Ok(())
    }
}
