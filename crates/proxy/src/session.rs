//! What one client has open, and what each of its statements does.

mod batches;
mod catching;
mod copying;
mod defining;
mod enumerations;
mod planned_write;
mod preparing;
mod steering;

pub use enumerations::UnusedTypes;

use super::{
    control::Control,
    ledger::Ledger,
    local::Sight,
    memory::{Kept, Running, Turn},
    prepared::{self, Body, Prepared, Statements},
    problem::{Checked, Problem},
    settings::Settings,
    spool::{self, Rows},
    transaction::Transaction,
};
use pgwire::messages::response::TransactionStatus;
use std::{collections::HashMap, mem, rc::Rc};
use troth_model::{Datum, Governance, Statement};
use troth_sql::{Command, WritePlan, Writes};

const PORTALS_MAX: usize = 64;
const UNSENT: &str = "none yet: nothing is sent until the transaction commits";
const NO_WARRANT: &str = "none: the last statement asked no server, or failed";

pub struct Session<'a> {
    pub ledger: Ledger<'a>,
    pub statements: Statements,
    portals: HashMap<String, Portal>,
    /// How many portals have been opened: in all, and until the last commit.
    portals_opened: u64,
    portals_committed: u64,
    pub settings: Settings,
    transaction: Transaction,
    /// Whether a statement about the schema has committed a part of the present transaction.
    has_lasting_changes: bool,
    /// Whether the catalogue was fetched for the statement that has just been prepared, and has yet to run.
    has_fresh_catalogue: bool,
    /// What the present transaction has done to the [`UnusedTypes`].
    changed_types: enumerations::ChangedTypes<'a>,
}

/// A statement with its values. A cursor is one too.
pub struct Portal {
    pub statement: Rc<Prepared>,
    pub values: Vec<Datum>,
    pub formats: Vec<i16>,
    pub progress: Progress,
    /// Whether it outlives the commit of its transaction.
    pub is_held: bool,
    /// How many were opened before it. A rollback closes those that were opened in what it undoes.
    pub number: u64,
    /// How many of the transaction's statements its rows show. It closes if any of those is rolled back.
    pub writes: usize,
    pub _memory: Option<Kept>,
}

/// Each but the first has the client's tag, or the start of it.
pub enum Progress {
    Waiting,
    Rows(&'static str, Rows),
    Done(String),
}

impl Portal {
    /// It shows all of the transaction's writes, unless it is [opened](Session::open_portal) before some.
    pub fn new(statement: Rc<Prepared>, values: Vec<Datum>) -> Self {
        Self {
            statement,
            values,
            formats: Vec::new(),
            progress: Progress::Waiting,
            is_held: false,
            number: 0,
            writes: usize::MAX,
            _memory: None,
        }
    }

    /// One that outlives its message. It may outlive its statement too, and so counts that again.
    pub fn kept(statement: Rc<Prepared>, values: Vec<Datum>) -> Checked<Self> {
        let bytes = spool::MEMORY_BYTES_MAX + prepared::size("", &statement) + prepared::size_of_values(&values);
        Ok(Self { _memory: Some(Kept::new(bytes)?), ..Self::new(statement, values) })
    }

    /// Whether it ends a transaction, or the part of one after a savepoint.
    fn ends_transaction(&self) -> bool {
        matches!(self.statement.body, Body::Control(Control::Commit | Control::Rollback | Control::RollbackTo(_)))
    }
}

impl<'a> Session<'a> {
    pub fn new(mut ledger: Ledger<'a>, settings: Settings) -> Self {
        ledger.warrant = NO_WARRANT.into();
        let (statements, portals, transaction) = Default::default();
        Self {
            changed_types: enumerations::ChangedTypes::of(ledger.unused_types()),
            ledger,
            statements,
            portals,
            portals_opened: 0,
            portals_committed: 0,
            settings,
            transaction,
            has_lasting_changes: false,
            has_fresh_catalogue: false,
        }
    }

    pub fn status(&self) -> TransactionStatus {
        match self.transaction {
            Transaction { has_failed: true, .. } => TransactionStatus::Error,
            Transaction { is_block: true, .. } => TransactionStatus::Transaction,
            _ => TransactionStatus::Idle,
        }
    }

    /// Outside BEGIN, the statements since the last Sync are one transaction, which ends here.
    pub fn sync(&mut self) -> Checked<()> {
        self.begin_statement();
        self.has_fresh_catalogue = false;
        if !self.transaction.is_block {
            self.end().commit(&mut self.ledger)?;
            self.note_commit();
        }
        Ok(())
    }

    /// Call it before the replies to writes are flushed ahead of their Sync. Outside BEGIN, drivers take those replies for
    /// the outcome, and some lose an error that comes only at the Sync.
    pub fn check_key(&mut self) -> Checked<()> {
        self.has_fresh_catalogue = false;
        if self.transaction.is_block { Ok(()) } else { self.transaction.check_key(&mut self.ledger) }
    }

    /// After any error, nothing that the transaction wrote may commit. Returns what the client is to be told.
    pub fn fail(&mut self, problem: Problem) -> Problem {
        self.ledger.forget_wait();
        self.transaction.has_failed = true;
        if self.transaction.is_block {
            return problem;
        }
        self.roll_back();
        if mem::take(&mut self.has_lasting_changes) { problem.with_lasting_changes() } else { problem }
    }

    /// Opens a transaction that lasts until COMMIT or ROLLBACK.
    pub fn begin_block(&mut self) {
        self.transaction.is_block = true;
    }

    /// Starts the statement's timeout, and forgets earlier cancellations.
    pub fn begin_statement(&mut self) {
        self.ledger.begin_statement(self.settings.statement_timeout());
        let Transaction { is_block, .. } = self.transaction;
        self.ledger.takes_last_known = self.settings.is_on("troth.last_known")
            && !(is_block || self.transaction.has_read() || self.transaction.has_written());
    }

    /// From here on, no rollback undoes the settings and the held cursors of the transaction that has ended.
    fn note_commit(&mut self) {
        self.settings.commit();
        self.changed_types.keep();
        self.portals_committed = self.portals_opened;
        self.has_lasting_changes = false;
    }

    fn roll_back(&mut self) {
        self.settings.roll_back_to(0);
        self.changed_types.roll_back_to(0);
        self.portals.retain(|_, portal| portal.number < self.portals_committed);
        self.end();
    }

    fn end(&mut self) -> Transaction {
        self.settings.end_transaction();
        self.portals.retain(|_, portal| portal.is_held);
        mem::take(&mut self.transaction)
    }

    pub fn portal(&mut self, name: &str) -> Checked<&mut Portal> {
        self.portals.get_mut(name).ok_or_else(|| no_portal(name))
    }

    pub fn take_portal(&mut self, name: &str) -> Checked<Portal> {
        self.portals.remove(name).ok_or_else(|| no_portal(name))
    }

    pub fn open_portal(&mut self, name: String, portal: Portal) -> Checked<()> {
        let number = self.portals_opened;
        self.portals_opened += 1;
        self.keep_portal(name, Portal { number, writes: self.transaction.writes(), ..portal })
    }

    /// Puts back one that was taken to be run, unless it has ended the transaction or the savepoint that it belongs to.
    pub fn return_portal(&mut self, name: String, portal: Portal) -> Checked<()> {
        if portal.ends_transaction() { Ok(()) } else { self.keep_portal(name, portal) }
    }

    fn keep_portal(&mut self, name: String, portal: Portal) -> Checked<()> {
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(Problem::new("42P03", format!("cursor \"{name:.63}\" already exists")));
        } else if !name.is_empty() && self.portals.len() >= PORTALS_MAX {
            return Err(Problem::new("54000", format!("at most {PORTALS_MAX} portals and cursors can be open")));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    fn look<T>(&self, act: impl FnOnce(&Sight) -> T) -> T {
        act(&Sight { catalogue: &self.ledger.catalogue(), settings: &self.settings, now: None })
    }

    fn check_not_failed(&self) -> Checked<()> {
        let failed = "current transaction is aborted, commands ignored until end of transaction block";
        if self.transaction.has_failed { Err(Problem::new("25P02", failed)) } else { Ok(()) }
    }

    pub fn check_may_write(&self, verb: &str) -> Checked<()> {
        self.check_not_failed()?;
        if self.settings.is_on("transaction_read_only") {
            return Err(Problem::new("25006", format!("cannot execute {verb} in a read-only transaction")));
        }
        self.ledger.key().map(drop)
    }

    /// Runs the portal unless it has run. If it `is_last` of a transaction without BEGIN, that commits before the client
    /// hears of either.
    pub fn start(&mut self, portal: &mut Portal, is_last: bool) -> Checked<()> {
        self.begin_statement();
        if !matches!(portal.statement.body, Body::Empty) && !portal.ends_transaction() {
            self.check_not_failed()?;
        }
        // To repeat its tag would report a write that was not made.
        if matches!(&portal.progress, Progress::Done(tag) if !tag.is_empty()) {
            return Err(Problem::new("55000", "this portal has run, and cannot be run again").hint("bind it again"));
        }
        if let Progress::Waiting = portal.progress {
            let is_last = is_last && !self.transaction.is_block;
            // As in PostgreSQL, a query does not show what the transaction has written since it was bound.
            if !matches!(portal.statement.body, Body::Ledger { is_query: true, .. }) {
                portal.writes = self.transaction.writes();
            }
            let later = self.transaction.take_writes_after(portal.writes);
            let progress = self.run(&portal.statement, &portal.values, is_last);
            self.transaction.put_back_writes(later);
            portal.progress = progress?;
            if is_last && !self.transaction.is_block && self.transaction.has_written() {
                self.end().commit(&mut self.ledger)?;
            }
        }
        Ok(())
    }

    fn run(&mut self, statement: &Prepared, values: &[Datum], is_last: bool) -> Checked<Progress> {
        let done = |tag: &str| Progress::Done(tag.into());
        self.transaction.has_run |= matches!(statement.body, Body::Ledger { .. } | Body::Constants(_) | Body::Local(_));
        if statement.prints_interval && self.settings.has_iso_intervals() {
            return Err(Problem::unsupported("an interval as text under this IntervalStyle")
                .hint("select the interval itself, or SET IntervalStyle = postgres"));
        }
        let has_fresh_catalogue = mem::take(&mut self.has_fresh_catalogue);
        match &statement.body {
            Body::Empty => Ok(done("")),
            Body::Ledger { is_query, .. } => {
                self.ledger.warrant = NO_WARRANT.into();
                self.check_search_path(&statement.text)?;
                let bytes = statement.text.len() + prepared::size_of_values(values);
                let _running = is_query.then(|| Running::query(bytes)).transpose()?;
                let is_alone = is_last && !self.transaction.has_written() && !self.transaction.has_read();
                let altered_at = self.ledger.catalogue().altered_at();
                let progress = match self.on_ledger(statement, values, is_last) {
                    // Its receipt has brought the catalogue that it lacked. A BATCH that has written has another code.
                    Err(problem) if problem.code == "40001" && is_alone && self.ledger.was_outdated() => {
                        self.ledger.back_off()?;
                        self.on_ledger(statement, values, is_last)
                    }
                    // So has the reply to its check. If an earlier write is the outdated one, it only fails again.
                    Err(problem)
                        if problem.code == "40001"
                            && self.transaction.is_block
                            && self.ledger.catalogue().altered_at() > altered_at =>
                    {
                        self.on_ledger(statement, values, is_last)
                    }
                    progress => progress,
                }?;
                self.show_warrant();
                Ok(progress)
            }
            Body::Constants(constants) => {
                // Programs take their snapshot by `SELECT 1`.
                if self.transaction.is_block && self.settings.is_repeatable() && !self.transaction.has_read() {
                    self.transaction.fix_height(&mut self.ledger, true)?;
                }
                self.ledger.warrant = NO_WARRANT.into();
                let _turn = Turn::to_read(statement.text.len() + prepared::size_of_values(values))?;
                let row = constants
                    .row(values, statement.zone_in(self.settings.zone()), &self.ledger.catalogue())
                    .map_err(|error| Problem::in_sql(&statement.text, error))?;
                let texts = statement.fields.iter().flatten().zip(row).map(|(field, datum)| field.text(datum));
                Ok(Progress::Rows("SELECT", Rows::of(vec![texts.collect()])?))
            }
            Body::Local(query) => {
                if !has_fresh_catalogue && statement.shows_schema()? {
                    self.refresh_unless_stalled()?;
                }
                let is_repeatable = self.settings.is_repeatable();
                let now =
                    query.uses_now.then(|| self.transaction.fix_now(&mut self.ledger, is_repeatable)).transpose()?;
                self.ledger.warrant = NO_WARRANT.into();
                Ok(Progress::Rows("SELECT", self.look(|sight| query.run(values, &Sight { now, ..*sight }))?))
            }
            Body::Copy { options, columns, statement, .. } => match values {
                [Datum::Bytes(data)] => self.copy_in(statement, data, options, columns, is_last),
                _ => self.run(statement, &[], is_last),
            },
            Body::Control(control) => self.control(control, statement),
            Body::Prepare { name, statement } => {
                self.statements.insert(name.clone(), statement.clone()).map(|()| done("PREPARE"))
            }
            Body::Execute { name, arguments } => {
                // The name may have been given to another statement since this one was prepared.
                let named = self.statements.get(name)?;
                if named.fields != statement.fields || matches!(named.body, Body::Execute { .. }) {
                    return Err(Problem::unsupported(
                        "an EXECUTE of an EXECUTE, or of a statement whose columns have changed",
                    ));
                }
                self.run(&named, &self.arguments(&named, arguments)?, is_last)
            }
            Body::Declare { name, is_held, query } => {
                if is_last && !is_held {
                    return Err(Problem::new("25P01", "a cursor needs BEGIN, or WITH HOLD"));
                } else if *is_held && self.transaction.has_written() {
                    return Err(
                        Problem::unsupported("WITH HOLD over writes that may never commit").hint("commit first")
                    );
                }
                let progress = self.run(query, values, false)?;
                self.open_portal(
                    name.clone(),
                    Portal { progress, is_held: *is_held, ..Portal::kept(query.clone(), Vec::new())? },
                )?;
                Ok(done("DECLARE CURSOR"))
            }
        }
    }

    fn on_ledger(&mut self, statement: &Prepared, values: &[Datum], is_last: bool) -> Checked<Progress> {
        self.ledger.takes_last_known &= is_last && matches!(statement.body, Body::Ledger { is_query: true, .. });
        let (zone, now) = (statement.zone_in(self.settings.zone()), self.transaction.now);
        let bind = || statement.command(values, zone, now, &self.ledger.catalogue());
        let command = bind();
        let needs_newest = command.as_ref().map_or_else(|problem| problem.may_be_outdated, |&(_, needs)| needs);
        let (command, _) = if needs_newest && self.ledger.refresh_catalogue()?? { bind() } else { command }?;
        let verb = match command {
            Command::Write(writes) => return self.write(writes, is_last).map(Progress::Done),
            Command::PlannedWrite(plan) => return self.planned_write(plan, is_last),
            Command::Batches(batches) => return self.write_in_batches(*batches, is_last),
            Command::Select(_) => "SELECT",
            Command::Explain(_) => "EXPLAIN",
            Command::Begin { .. } | Command::Commit | Command::Rollback | Command::Savepoint(..) => {
                return Err(Problem::unsupported("this form of BEGIN, COMMIT or ROLLBACK"));
            }
        };
        if self.ledger.takes_last_known {
            return Ok(Progress::Rows(verb, self.ledger.read_or_last_known(command)?));
        }
        Ok(Progress::Rows(verb, self.transaction.query(&mut self.ledger, command, self.settings.is_repeatable())?))
    }

    /// Returns its tag.
    fn write(&mut self, writes: Writes, is_last: bool) -> Checked<String> {
        let verb = match writes.first() {
            Some(Statement::Insert { .. } | Statement::Upsert(_) | Statement::ReserveIds { .. }) => "INSERT",
            Some(Statement::Update { .. }) => "UPDATE",
            Some(Statement::Delete { .. }) => "DELETE",
            Some(Statement::Erase(_)) => "ERASE",
            Some(Statement::Authorise { .. }) => "GRANT",
            Some(Statement::Revoke { .. } | Statement::Govern(Governance::RevokeVote(_))) => "REVOKE",
            Some(Statement::SetScope { .. }) => "ALTER KEY",
            Some(Statement::Replace { .. }) => "REPLACE",
            Some(Statement::Govern(Governance::Propose { .. })) => "PROPOSE",
            Some(Statement::Govern(Governance::Announce { .. } | Governance::AdvanceJob)) => "ANNOUNCE",
            Some(Statement::Govern(Governance::Approve { .. })) => "APPROVE",
            Some(Statement::Govern(Governance::Enact { .. })) => "ENACT",
            Some(Statement::Guard(_) | Statement::PlannedAt(_)) | None => "ASSERT",
        };
        self.check_may_write(verb)?;
        let count = if is_last && !self.transaction.has_written() {
            self.write_and_commit(writes)?
        } else {
            let count = self.transaction.write(&mut self.ledger, writes.statements, self.settings.is_repeatable())?;
            self.transaction.note_meaning(&writes.meaning);
            self.ledger.warrant = UNSENT.into();
            count
        };
        Ok(match verb {
            "INSERT" => format!("INSERT 0 {count}"),
            "UPDATE" | "DELETE" => format!("{verb} {count}"),
            _ => verb.into(),
        })
    }

    /// Commits a transaction's only write, and returns how many rows it wrote.
    fn write_and_commit(&mut self, Writes { mut statements, meaning }: Writes) -> Checked<u64> {
        let (catalogue, is_repeatable) = (self.ledger.catalogue(), self.settings.is_repeatable());
        let mut transaction = self.end();
        transaction.note_meaning(&meaning);
        let generating = transaction.now.and_then(|_| WritePlan::for_generating(&statements, &catalogue));
        if let Some(stamped) = generating.and_then(|plan| transaction.stamped(&plan)) {
            statements = vec![stamped.statement];
        }
        // The history would count the rows of a cascade into the same table too.
        let cascades_home = |write: &Statement| {
            catalogue.cascades_of(write).into_iter().any(|table| Some(table) == write.written_table())
        };
        if !statements.iter().any(cascades_home) {
            return transaction.commit_alone(&mut self.ledger, statements);
        }
        let count = transaction.write(&mut self.ledger, statements, is_repeatable)?;
        transaction.commit(&mut self.ledger).map(|()| count)
    }

    fn show_warrant(&mut self) {
        if self.settings.is_on("troth.show_warrant") {
            self.ledger.notices.push(Problem::new("00000", &self.ledger.warrant));
        }
    }
}

fn no_portal(name: &str) -> Problem {
    Problem::new("34000", format!("cursor \"{name:.63}\" does not exist"))
}
