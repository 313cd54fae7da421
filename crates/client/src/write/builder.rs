//! An open transaction. It is gathered here, and no server hears of its writes before it is whole.

use crate::{Invalid, PagedQuery, Warrant};
use troth_model::{Catalogue, Guard, Height, Reads, Statement, Timestamp};
use troth_sql::{Command, WritePlan};

/// What is to be signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionBody {
    pub reads: Option<Reads>,
    pub statements: Vec<Statement>,
}

/// Its reads all show one height, that of the first, together with its own writes.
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
    /// The date of the state that it reads.
    date: Option<Timestamp>,
}

impl TransactionBuilder {
    pub(crate) fn new(is_read_only: bool) -> Self {
        Self { is_read_only, ..Self::default() }
    }

    /// Takes a write, or starts on a query. A write with `ON CONFLICT` or `RETURNING` is run as a query is.
    /// Hand the reading to [`Self::finish`], or the transaction cannot commit.
    pub fn run(&mut self, command: Command, catalogue: &Catalogue) -> Result<Option<PagedQuery>, Invalid> {
        self.is_spoiled |= std::mem::take(&mut self.is_reading);
        let reading = match command {
            Command::Write(_) | Command::PlannedWrite(_) if self.is_read_only => Err(Invalid::ReadOnly),
            Command::Write(statements) => {
                self.intent.statements.extend(statements);
                return Ok(None);
            }
            Command::PlannedWrite(plan) => match plan.unforeseeable_column() {
                Some(column) => Err(Invalid::Unforeseeable(column.into())),
                None => {
                    self.is_reading = true;
                    return Ok(Some(PagedQuery::resolving(plan, self.height(), &self.intent.statements, catalogue)?));
                }
            },
            Command::Select(plan) => Ok(PagedQuery::new(plan)),
            Command::Explain(plan) => Ok(PagedQuery::explaining(plan, catalogue)),
            Command::Begin { .. } => Err(Invalid::Nested),
            Command::Commit | Command::Rollback => Err(Invalid::NotAStatement),
        };
        // If this fails, no reading comes back.
        self.is_reading = true;
        Ok(Some(reading?.in_transaction(self.height(), &self.intent.statements, catalogue)?.as_old_as(self.date)))
    }

    /// Notes what a complete reading depended on, and what it writes.
    pub fn finish(&mut self, mut reading: PagedQuery) -> Warrant {
        let (schema_ranges, counts_as_read) = (reading.schema_ranges(), reading.counts_as_read());
        // A transaction that reports any read aborts for each changed row that it overwrites, so guards would gain nothing.
        let has_room = !self.reports_reads && self.intent.statements.len() <= WritePlan::GUARDED_ROWS_MAX;
        let guarded = reading.take_guarded().filter(|_| has_room);
        let (is_guarded, write) = (guarded.is_some(), reading.take_write());
        self.is_spoiled |= write.is_none();
        let (statements, earlier_ranges) = write.unwrap_or_default();
        if let Some(Reads { height, ranges }) = reading.reads().filter(|_| counts_as_read) {
            let reads = self.intent.reads.get_or_insert(Reads { height, ranges: Vec::new() });
            self.date = self.date.or(reading.date());
            self.is_spoiled |= reads.height != height;
            self.reports_reads |= !is_guarded;
            for range in schema_ranges.iter().filter(|_| is_guarded) {
                self.intent.statements.push(Statement::Guard(Guard::of_no_new_row(range, height)));
            }
            for range in earlier_ranges.into_iter().chain(ranges).chain(schema_ranges) {
                if !reads.ranges.contains(&range) {
                    reads.ranges.push(range);
                }
            }
        }
        self.intent.statements.extend(guarded.unwrap_or(statements));
        self.is_reading = false;
        reading.finish()
    }

    /// The height that it reads, once it has.
    pub fn height(&self) -> Option<Height> {
        self.intent.reads.as_ref().map(|reads| reads.height)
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
        if self.is_spoiled || self.is_reading { Err(Invalid::Spoiled) } else { Ok(self.intent) }
    }
}

/// Writes that read nothing beforehand, and so cannot conflict.
impl From<Vec<Statement>> for TransactionBody {
    fn from(statements: Vec<Statement>) -> Self {
        Self { reads: None, statements }
    }
}
