//! Holds a statement to the catalogue and the history of its first reply. Every front end relies on this one check.

use super::PagedQuery;
use std::sync::Arc;
use troth_model::{
    Catalogue, Condition, EpochProof, Hash, Height, JobStatus, Moment, Range, Restart, Statement,
    system::{jobs, proposals},
};
use troth_sql::{Command, Heading, Meaning, Plan};
use troth_verify::{AnswerBudget, AnswerError, Unforeseen};

impl PagedQuery {
    /// For a caller that has announced the columns already. Otherwise [`Self::columns`] is final only once a page has come.
    ///
    /// If the network's catalogue gives other columns, it fails with [`AnswerError::ColumnsChanged`]. But a write that has
    /// committed returns the announced ones.
    #[must_use]
    pub fn with_fixed_columns(self) -> Self {
        Self { has_fixed_columns: true, ..self }
    }

    /// For a statement of a transaction whose `writes` cannot be planned again. It fails if validators would abort them, and so
    /// neither shows nor checks rows that they were not meant for.
    pub(crate) fn after_plan(self, earlier: &Meaning, writes: &[Statement]) -> Self {
        let mut tables = Vec::from_iter(writes.iter().flat_map(Statement::tables));
        tables.dedup();
        Self { planned: earlier.planned_at.map(|height| (height, tables)), history: earlier.history, ..self }
    }

    /// For a later query of a transaction. It fails if it would mean something else under the [`Self::catalogue`] of the first.
    #[must_use]
    pub fn meant_as_under(self, first: Option<Arc<Catalogue>>) -> Self {
        Self { pinned_catalogue: first.filter(|_| !self.is_write()), ..self }
    }

    /// The catalogue under the header of its first page, once that has come.
    pub fn catalogue(&self) -> Option<Arc<Catalogue>> {
        self.shared.catalogue.clone()
    }

    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn check_meaning(&self, earlier: &Catalogue, newest: &Catalogue) -> Result<(), AnswerError> {
        self.shared
            .answer
            .whole_plan()
            .check_same_under(earlier, newest)
            .map_err(|error| AnswerError::Sql(error.into()))
    }

    /// For a statement whose height or values come from the history with this `name`. It fails in any other.
    #[must_use]
    pub fn in_history(self, name: Hash) -> Self {
        Self { history: Some(name), ..self }
    }

    /// Fails if it has begun in another history than that with this `name`, which `proofs` lead to.
    pub(super) fn hold_to_history(&mut self, name: Hash, proofs: &[EpochProof]) -> Result<(), AnswerError> {
        if *self.history.get_or_insert(name) == name {
            return Ok(());
        }
        Err(AnswerError::Restarted(Restart::among(proofs).unwrap_or(Restart { history: name, from: Height(0) })))
    }

    /// What it has been made under so far. A reply may have it planned again.
    pub(crate) fn meaning(&self) -> Meaning {
        let query = self.shared.answer.whole_plan();
        let mut meaning = self.write.as_ref().map_or(&query.meaning, |write| &write.plan.meaning).clone();
        meaning.history = self.history;
        if self.write.is_none() {
            note_past(&mut meaning, query, self.lowest_header);
        }
        meaning
    }

    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn check_plan(&self, catalogue: &Catalogue) -> Result<(), AnswerError> {
        let Some((height, tables)) = &self.planned else { return Ok(()) };
        let is_altered = tables.iter().filter_map(|&id| catalogue.table(id)).any(|table| table.altered_at() > *height);
        if is_altered { Err(Unforeseen::Altered.into()) } else { Ok(()) }
    }

    /// Starts again if the plan was made by another catalogue. No page may have been shared yet.
    ///
    /// Returns whether it has become a write that must reserve ids before it takes a reply.
    pub(super) fn follow_catalogue(&mut self, catalogue: &Catalogue) -> Result<bool, AnswerError> {
        let Some(Self { shared, write, .. }) = self.replanned(catalogue)? else { return Ok(false) };
        let mut shared = Arc::unwrap_or_clone(shared);
        let budget = AnswerBudget { proof_bytes: self.shared.answer.budget().proof_bytes, ..shared.answer.budget() };
        shared.answer = shared.answer.within(budget);
        (self.shared, self.write) = (shared.into(), write);
        while let Some((owner, _)) = self.attempts.pop() {
            self.shares.evict(owner);
        }
        Ok(self.write.is_some() && self.wanted_ids().is_some())
    }

    /// The same statement under `catalogue`, before its first reply. It is `None` if the present plan stands.
    fn replanned(&self, catalogue: &Catalogue) -> Result<Option<Self>, AnswerError> {
        let fresh = match self.write {
            Some(_) => self.replanned_write(catalogue),
            None => self.replanned_query(catalogue),
        };
        let fresh = match fresh {
            Ok(Some(fresh)) if self.has_fixed_columns && !are_alike(self.columns(), fresh.columns(), catalogue) => {
                Err(AnswerError::ColumnsChanged)
            }
            fresh => fresh,
        };
        if fresh.is_err() && self.has_committed() { Ok(None) } else { fresh }
    }

    fn replanned_query(&self, catalogue: &Catalogue) -> Result<Option<Self>, AnswerError> {
        let provenance = self.shared.answer.whole_plan().provenance.as_ref();
        let fresh = match provenance.and_then(|provenance| provenance.replanned(catalogue)) {
            None => return Ok(None),
            Some(Err(error)) => return Err(AnswerError::Sql(error.into())),
            Some(Ok(Command::Select(plan))) => Self::new(plan),
            Some(Ok(Command::Explain(plan))) => Self::explaining(plan, catalogue),
            Some(Ok(_)) => unreachable!("the text alone decides which kind of command it is"),
        };
        Ok(Some(match &self.earlier_writes {
            Some(writes) => fresh.in_transaction(self.pin, writes, catalogue)?,
            None => self.pin.into_iter().fold(fresh, Self::pinned_at),
        }))
    }

    /// The rows of the network's own tables that change whenever the schema does, if the statement's reads or writes would
    /// then be others. A transaction that reports them aborts if that happens before it commits.
    pub(crate) fn schema_ranges(&self) -> Vec<Range> {
        let Some(catalogue) = &self.shared.catalogue else { return Vec::new() };
        let upsert = self.write.as_ref().map(|write| &write.plan).filter(|plan| plan.rests_on_constraints());
        let range = |name, condition: Condition| {
            catalogue.find(name).map(|(table, _)| Range {
                table,
                condition: Condition::Not(condition.into()),
                last: None,
            })
        };
        let mut ranges = Vec::new();
        // Validators see no statement of a computed write that has found no row, and so cannot hold it to a later REVOKE.
        let mut computed = self.write.iter().filter(|write| write.plan.is_computed());
        let is_idle = computed.any(|write| write.statements(false).is_some_and(<[_]>::is_empty));
        if upsert.is_some() || is_idle || !self.shared.answer.whole_plan().labels_as_text.is_empty() {
            ranges.extend(range(proposals::NAME, Condition::IsNull(proposals::ENACTED_AT)));
        }
        // The end of a job starts to enforce a UNIQUE whose index it has built, or removes one that an old row breaks.
        if upsert.and_then(|plan| catalogue.table(plan.table_id)).is_some_and(|table| !table.unchecked_rules.is_empty())
        {
            ranges.extend(range(jobs::NAME, JobStatus::Pending.condition()));
        }
        ranges
    }
}

/// Notes the tables of `query` if that is about the past, and was proven under a `header` of this height.
pub(super) fn note_past(meaning: &mut Meaning, query: &Plan, header: Height) {
    let sources = query.sources.iter().filter(|_| query.as_of != Moment::Now && header < Height(u64::MAX));
    sources.for_each(|source| meaning.note_past_of(source.scan.table, header));
}

/// Whether the columns differ at most in the labels that their enumerations have gained.
#[inline(never)]
fn are_alike(old: &[Heading], new: &[Heading], catalogue: &Catalogue) -> bool {
    let mut old = old.to_vec();
    old.iter_mut().for_each(|heading| heading.kind.follow_labels(catalogue.tables()));
    old == new
}
