//! An open transaction. It is gathered here, and no server hears of its writes before it is whole.

use crate::{
    Invalid, PagedQuery, TransactionBody, Warrant,
    paging::{CheckSetup, FailedReads, Signing},
};
use std::{mem, sync::Arc};
use troth_model::{Catalogue, Condition, Guard, Height, Moment, Range, Reads, Statement, TableId, Timestamp};
use troth_sql::{Command, Effects, Generation, Meaning, SavepointAction, WritePlan, Writer, Writes};

/// Its statements all see one height, that of the first, together with its own writes. Each write is held to the schema at that
/// height, by a [`troth_sql::WriteCheck`].
#[derive(Debug, Default)]
pub struct TransactionBuilder {
    intent: TransactionBody,
    /// A statement failed, so none may take effect.
    is_spoiled: bool,
    /// A [`PagedQuery`] is out. Unless it comes back complete, its rows may have been used with no range reported.
    is_reading: bool,
    is_read_only: bool,
    /// If not, guards check all that its reads have decided, and those only fix the height for later queries.
    reports_reads: bool,
    /// How many of its statements there were after the last one whose reads only guards check.
    guarded_until: usize,
    /// The date of the state that it reads.
    date: Option<Timestamp>,
    /// See [`Self::set_now`].
    now: Option<Timestamp>,
    /// The height of that state.
    height: Option<Height>,
    /// The catalogue of that state.
    catalogue: Option<Arc<Catalogue>>,
    skips_checks: bool,
    effects: Effects,
    writer: Option<Writer>,
    savepoints: Vec<Savepoint>,
    /// What the failure of the reading that is out would tell of: these rows if its check fails, and else these whole tables.
    failed_reads: FailedReads,
    tables_at_risk: Vec<TableId>,
    /// What those tables were named by. Unlike the reading's own meaning, no reply corrects this.
    meaning_at_risk: Meaning,
}

/// What was read after it still counts after a rollback, since the caller has seen that.
#[derive(Debug)]
struct Savepoint {
    name: String,
    statements: usize,
    effects: usize,
    was_spoiled: bool,
}

impl TransactionBuilder {
    pub(crate) fn new(is_read_only: bool) -> Self {
        Self { is_read_only, ..Self::default() }
    }

    /// Goes on from writes that have these `effects`. See [`Self::add_checked`].
    pub fn after(effects: Effects) -> Self {
        Self { effects, ..Self::default() }
    }

    /// Names the key that will sign it. Otherwise only validators check `OWNED BY`.
    pub fn set_writer(&mut self, writer: Writer) {
        self.writer = Some(writer);
    }

    /// Gives the time that it generates, in place of the date of the state that it reads.
    pub fn set_now(&mut self, now: Timestamp) {
        self.now = Some(now);
    }

    /// Leaves the schema's rules to validators, so that a plain write asks no server. It is for a caller that runs no query.
    pub fn skip_checks(&mut self) {
        self.skips_checks = true;
    }

    /// Adds statements whose effects it has been given, and what their transaction has been made under.
    pub fn add_checked(&mut self, statements: Vec<Statement>, meaning: &Meaning) {
        self.intent.meaning.extend(meaning);
        self.intent.statements.extend(statements);
    }

    /// Takes a statement. A query gives a reading, and so does a write unless it needs no rows to be worked out and checked.
    /// Hand the reading to [`Self::finish`], or the transaction cannot commit.
    pub fn run(&mut self, command: Command, catalogue: &Catalogue) -> Result<Option<PagedQuery>, Invalid> {
        if self.is_reading {
            self.note_failure();
        }
        // If this fails, no reading comes back.
        self.is_reading = true;
        (self.failed_reads, self.tables_at_risk) = Default::default();
        self.meaning_at_risk = match &command {
            Command::Select(plan) | Command::Explain(plan) => plan.meaning.clone(),
            Command::PlannedWrite(plan) => plan.meaning.clone(),
            _ => Meaning::EMPTY,
        };
        self.meaning_at_risk.planned_at = None;
        self.intent.meaning.history = self.intent.meaning.history.or(self.meaning_at_risk.history);
        if let Command::Write(writes) = &command {
            self.intent.meaning.extend(&writes.meaning);
            self.intent
                .meaning
                .extend(&Meaning::of_plan_at(writes.meaning.planned_at.unwrap_or(catalogue.altered_at())));
        }
        let reading = match command {
            Command::Write(_) | Command::PlannedWrite(_) if self.is_read_only => return Err(Invalid::ReadOnly),
            Command::Write(Writes { statements, .. }) => match WritePlan::for_generating(&statements, catalogue) {
                Some(plan) if !self.skips_checks => self.generate(plan, catalogue)?,
                _ => self.write(statements, catalogue),
            },
            Command::PlannedWrite(plan) => Some(self.resolve(plan, catalogue)?),
            Command::Select(ref plan) | Command::Explain(ref plan) => {
                let sources = plan.sources.iter().filter(|_| plan.as_of == Moment::Now);
                self.tables_at_risk.extend(sources.map(|source| source.scan.table));
                let reading = match command {
                    Command::Select(plan) => PagedQuery::new(plan),
                    _ => PagedQuery::explaining(plan.clone(), catalogue),
                };
                let reading = reading.in_transaction(self.height, &self.intent.statements, catalogue)?;
                Some(reading.as_old_as(self.date).meant_as_under(self.catalogue.clone()))
            }
            Command::Savepoint(action, name) => self.savepoint(action, name, catalogue)?,
            Command::Batches(_) => return Err(Invalid::Batches),
            Command::Begin { .. } => return Err(Invalid::Nested),
            Command::Commit | Command::Rollback => return Err(Invalid::NotAStatement),
        };
        self.is_reading = reading.is_some();
        Ok(reading.map(|reading| reading.after_plan(&self.intent.meaning, &self.intent.statements)))
    }

    /// Like [`Self::run`] for a write, except that it generates no values.
    pub fn check_as_written(&mut self, statements: Vec<Statement>, catalogue: &Catalogue) -> Option<PagedQuery> {
        self.write(statements, catalogue).inspect(|_| self.is_reading = true)
    }

    /// A plain write with generated values. It asks no server for those if it has all that it needs.
    fn generate(&mut self, plan: WritePlan, catalogue: &Catalogue) -> Result<Option<PagedQuery>, Invalid> {
        let Generation::Done(plan) = plan.generate(self.writer.as_ref(), self.now.or(self.date), false, None) else {
            return self.resolve(plan.into(), catalogue).map(Some);
        };
        self.intent.stamped_at = self.intent.stamped_at.or(plan.stamped_at);
        Ok(self.write(vec![plan.statement], catalogue))
    }

    fn resolve(&mut self, plan: Arc<WritePlan>, catalogue: &Catalogue) -> Result<PagedQuery, Invalid> {
        let unforeseeable = plan.unforeseeable_column(self.writer.as_ref());
        unforeseeable.map_or(Ok(()), |column| Err(Invalid::Unforeseeable(column.into())))?;
        self.tables_at_risk.extend(plan.tables());
        let signing = Signing { writer: self.writer.clone(), now: self.now.or(self.date) };
        let reading = PagedQuery::resolving(plan, signing, self.height, &self.intent.statements, catalogue)?;
        Ok(if self.skips_checks { reading } else { reading.then_checked(self.check_setup()) })
    }

    /// Its statements stay even if their check fails. The transaction can then go on only from a savepoint before them.
    fn write(&mut self, statements: Vec<Statement>, catalogue: &Catalogue) -> Option<PagedQuery> {
        self.intent.statements.extend_from_slice(&statements);
        let writes_rows = statements.iter().any(|statement| statement.written_table().is_some());
        if self.skips_checks || !writes_rows {
            return None;
        }
        self.check(statements, self.height.is_none() && self.effects.writes() == 0, catalogue)
    }

    fn check(&mut self, statements: Vec<Statement>, needs_height: bool, catalogue: &Catalogue) -> Option<PagedQuery> {
        let reading = PagedQuery::checking(statements, self.check_setup(), needs_height, catalogue);
        let reading = reading.map_err(|effects| self.effects = effects).ok()?;
        Some(self.height.into_iter().fold(reading, PagedQuery::pinned_at))
    }

    fn check_setup(&self) -> CheckSetup {
        CheckSetup {
            earlier: self.effects.clone(),
            writer: self.writer.clone(),
            failed_reads: self.failed_reads.clone(),
            takes_guarded: self.takes_guarded(),
        }
    }

    /// A transaction that reports any read aborts for each changed row that it overwrites, so guards would gain nothing.
    fn takes_guarded(&self) -> bool {
        !self.reports_reads && self.intent.statements.len() <= WritePlan::GUARDED_ROWS_MAX
    }

    /// An error names no height, so a savepoint fixes one for the errors after it.
    fn savepoint(
        &mut self,
        action: SavepointAction,
        name: String,
        catalogue: &Catalogue,
    ) -> Result<Option<PagedQuery>, Invalid> {
        if action == SavepointAction::Set {
            let (statements, effects) = (self.intent.statements.len(), self.effects.writes());
            self.savepoints.push(Savepoint { name, statements, effects, was_spoiled: self.is_spoiled });
            return Ok(self.check(Vec::new(), self.height.is_none(), catalogue));
        }
        let place = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        let place = place.ok_or(Invalid::NoSavepoint(name))?;
        let Savepoint { statements, effects, was_spoiled, .. } = self.savepoints[place];
        if action == SavepointAction::RollBackTo {
            // The guards go with their statements, but the caller has seen what they protected.
            self.reports_reads |= self.guarded_until > statements;
            self.intent.statements.truncate(statements);
            self.effects.truncate(effects);
            self.is_spoiled = was_spoiled || self.height.is_none();
            self.savepoints.truncate(place + 1);
        } else if !self.is_spoiled {
            self.savepoints.truncate(place);
        }
        Ok(None)
    }

    /// After a savepoint the caller can go on from an error, such as a duplicate key, that told it about the rows.
    fn note_failure(&mut self) {
        self.is_spoiled = true;
        let whole = |&table| Range { table, condition: Condition::TRUE, last: None };
        let ranges = match self.failed_reads.get() {
            Some((reads, _)) => reads.ranges.clone(),
            None => self.tables_at_risk.iter().map(whole).collect(),
        };
        if let Some(height) = self.height.filter(|_| !ranges.is_empty()) {
            self.reports_reads = true;
            self.intent.meaning.extend(&self.meaning_of_failure());
            self.note_reads(height, ranges);
        }
    }

    fn note_reads(&mut self, height: Height, ranges: Vec<Range>) {
        let reads = self.intent.reads.get_or_insert(Reads { height, ranges: Vec::new() });
        for range in ranges {
            if !reads.ranges.contains(&range) {
                reads.ranges.push(range);
            }
        }
    }

    /// Notes what a complete reading depended on, and what it writes.
    pub fn finish(&mut self, mut reading: PagedQuery) -> Warrant {
        let (schema_ranges, counts_as_read) = (reading.schema_ranges(), reading.counts_as_read());
        self.intent.stamped_at = self.intent.stamped_at.or(reading.stamped_at());
        self.intent.computed_insert = reading.computed_insert().or(self.intent.computed_insert.take());
        let meaning = reading.meaning();
        self.intent.meaning.extend(&if counts_as_read { meaning } else { meaning.without_names() });
        let guarded = reading.take_guarded().filter(|_| self.takes_guarded());
        let (is_guarded, write) = (guarded.is_some(), reading.take_write());
        self.is_spoiled |= write.is_none();
        let (statements, earlier_ranges) = write.unwrap_or_default();
        if reading.is_write() {
            self.fix_height(reading.warrant().map(|warrant| warrant.as_of), &reading);
            let effects = reading.take_effects();
            self.is_spoiled |= effects.is_none();
            self.effects = effects.unwrap_or_else(|| mem::take(&mut self.effects));
        }
        if let Some(Reads { height, ranges }) = reading.reads().filter(|_| counts_as_read) {
            self.fix_height(Some(height), &reading);
            self.reports_reads |= !is_guarded;
            for range in schema_ranges.iter().filter(|_| is_guarded) {
                self.intent.statements.push(Statement::Guard(Guard::of_no_new_row(range, height)));
            }
            self.note_reads(height, [earlier_ranges, ranges, schema_ranges].concat());
        }
        self.intent.statements.extend(guarded.unwrap_or(statements));
        if is_guarded {
            self.guarded_until = self.intent.statements.len();
        }
        self.is_reading = false;
        reading.finish()
    }

    fn fix_height(&mut self, height: Option<Height>, reading: &PagedQuery) {
        (self.height, self.date) = (self.height.or(height), self.date.or(reading.date()));
        self.catalogue = self.catalogue.take().or_else(|| reading.catalogue());
        self.is_spoiled |= self.height != height;
    }

    /// The height that it sees, once a statement has fixed that.
    pub fn height(&self) -> Option<Height> {
        self.height
    }

    /// What its writes have done to rows.
    pub fn effects(&self) -> &Effects {
        &self.effects
    }

    /// The rows that show why its last write has failed its check, if that has.
    pub fn failed_reads(&self) -> Option<&Reads> {
        self.failed_reads.get().map(|(reads, _)| reads)
    }

    /// What its last statement was made under, if that has failed.
    pub fn meaning_of_failure(&self) -> Meaning {
        let mut meaning = self.meaning_at_risk.clone();
        self.failed_reads.get().into_iter().for_each(|(_, checked)| meaning.extend(checked));
        meaning
    }

    /// Whether it cannot commit, unless it is rolled back to a savepoint.
    pub fn has_failed(&self) -> bool {
        self.is_spoiled || self.is_reading
    }

    /// Has its upserts report their reads, where guards would otherwise do.
    pub fn report_reads(&mut self) {
        self.reports_reads = true;
    }

    /// Keeps it from committing: a statement of it failed before it got here.
    pub fn spoil(&mut self) {
        self.is_spoiled = true;
    }

    pub fn close(mut self) -> Result<TransactionBody, Invalid> {
        self.intent.reads.take_if(|_| !self.reports_reads);
        if self.has_failed() { Err(Invalid::Spoiled) } else { Ok(self.intent) }
    }
}
