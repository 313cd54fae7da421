//! What a client has read and written since it last committed.
//!
//! Drivers open transactions unasked and leave them open, and their users expect each query to be current. So unless
//! they ask for more than READ COMMITTED, queries are not held to one height. Servers are still told the height of the
//! first, with the ranges of all. If no row in those has changed since then, every query saw what it would have seen at
//! the commit. So a transaction that writes is serializable at any level.
//!
//! Each write is held to the schema as it is made. Others may write meanwhile, so before a later height is shown together with
//! the transaction's writes, all of those are checked again at that height.

mod key_limits;

use super::{
    ledger::Ledger,
    problem::{Checked, Problem},
    spool::Rows,
};
use std::sync::Arc;
use troth_client::{PagedQuery, TransactionBody, TransactionBuilder};
use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Expression, Guard, Height, Moment, Range, Reads, SignedTransaction,
    Statement, TableId, Timestamp, Value, Version, Versions, system::receipts, wire,
};
use troth_sql::{Command, Effects, Generation, Meaning, Plan, Source, WritePlan};

const SAVEPOINTS_MAX: usize = 1000;
const NAME_BYTES_MAX: usize = 63;

#[derive(Default)]
pub struct Transaction {
    /// Whether it began with BEGIN. If not, it ends with the client's message or at its next Sync.
    pub is_block: bool,
    pub has_failed: bool,
    /// Whether a query or a write has run in it. From then on its modes are fixed.
    pub has_run: bool,
    /// It is settled by the first query, or a later one could go back in time.
    pub is_repeatable: Option<bool>,
    /// What `now()` gives in all its statements. It is the date of the first state that any of them has seen.
    pub now: Option<Timestamp>,
    intent: TransactionBody,
    /// The date of the state that it read first.
    date: Option<Timestamp>,
    /// The catalogue of that state.
    catalogue: Option<Arc<Catalogue>>,
    /// Whether an upsert has found nothing to do. What it read may be out of date, and only a commit can tell.
    has_idle_write: bool,
    /// What its writes have done to rows.
    effects: Effects,
    /// The height at which the oldest of those effects was worked out.
    checked_at: Option<Height>,
    /// What the key may write, once that has been asked.
    key_scope: Option<troth_model::KeyScope>,
    /// Once this is more than a transaction can hold, no more ranges are kept, and it cannot commit a write.
    read_bytes: usize,
    savepoints: Vec<Savepoint>,
    /// What the counts after a savepoint have read, each with the place of the guard that stands in for that.
    guarded_reads: Vec<(usize, Reads)>,
}

/// It holds how many of each there were before it. What was read after it still counts, as the client has seen it.
struct Savepoint {
    name: String,
    statements: usize,
    effects: usize,
    session: SessionMark,
    /// Whether something that came after it has committed.
    is_out_of_reach: bool,
}

/// How many of each there were in the session before a savepoint.
#[derive(Clone, Copy)]
pub struct SessionMark {
    pub changed_settings: usize,
    pub changed_types: usize,
    pub opened_portals: u64,
}

/// The outcome of a query or a write.
struct Looked {
    rows: Rows,
    reads: Option<Reads>,
    writes: Vec<Statement>,
    rows_written: u64,
    /// Present for a write. They include those of the earlier ones.
    effects: Option<Effects>,
    /// `None` if it has asked no server, or is about the past.
    height: Option<Height>,
    shows_own_writes: bool,
}

/// A statement's error. If it broke a constraint, it has the rows that show so.
type Failure = (Problem, Option<Reads>);

impl Transaction {
    /// `is_repeatable` holds it to the height of the first query.
    pub fn query(&mut self, ledger: &mut Ledger, command: Command, is_repeatable: bool) -> Checked<Rows> {
        self.run(ledger, command, is_repeatable).map(|(rows, _)| rows)
    }

    /// Returns the rows of its `RETURNING`, and how many rows it writes.
    pub fn write_planned(
        &mut self,
        ledger: &mut Ledger,
        plan: Arc<WritePlan>,
        is_repeatable: bool,
    ) -> Checked<(Rows, u64)> {
        let written = self.run(ledger, Command::PlannedWrite(plan), is_repeatable)?;
        self.has_idle_write |= !self.has_written();
        self.check_size().map(|()| written)
    }

    fn run(&mut self, ledger: &mut Ledger, command: Command, is_repeatable: bool) -> Checked<(Rows, u64)> {
        // After a savepoint the client can go on from an error, such as a division by zero, that told it about the rows.
        let tables = match &command {
            Command::Select(plan) | Command::Explain(plan) if self.has_savepoint() && plan.as_of == Moment::Now => {
                Vec::from_iter(plan.sources.iter().map(|source| source.scan.table))
            }
            Command::PlannedWrite(plan) if self.has_savepoint() => plan.tables().collect(),
            _ => Vec::new(),
        };
        let is_telling = |problem: &Problem| !tables.is_empty() && problem.may_depend_on_rows();
        let mut looked = self.look(ledger, command.clone(), is_repeatable);
        match &looked {
            // This write's check has gone by what the earlier writes made of older rows, so its verdict may be wrong either way.
            Err((_, Some(Reads { height, .. })))
            | Ok(Looked { effects: Some(_), shows_own_writes: true, height: Some(height), .. })
                if self.is_checked_before(*height) =>
            {
                self.check_again(ledger, *height)?;
                looked = self.look_at(ledger, command, is_repeatable, Some(*height));
            }
            // Any other error names no height. So an empty query fixes one, and the client gets the outcome of a second try.
            Err((problem, None)) if is_telling(problem) && !self.has_read() => {
                self.fix_height(ledger, is_repeatable)?;
                looked = self.look(ledger, command, is_repeatable);
            }
            _ => {}
        }
        let looked = looked.map_err(|(problem, told)| {
            let whole = |&table| Range { table, condition: Condition::TRUE, last: None };
            let height = self.intent.reads.as_ref().map(|reads| reads.height).filter(|_| is_telling(&problem));
            let told = told.or(height.map(|height| Reads { height, ranges: tables.iter().map(whole).collect() }));
            let is_fixed = self.is_repeatable == Some(true);
            told.into_iter().filter(|reads| is_fixed || !reads.ranges.is_empty()).for_each(|reads| self.note(reads));
            problem
        })?;
        self.take(ledger, looked)
    }

    /// Makes a statement that has succeeded a part of the transaction.
    fn take(&mut self, ledger: &mut Ledger, looked: Looked) -> Checked<(Rows, u64)> {
        let Looked { rows, reads, writes, rows_written, effects, height, shows_own_writes } = looked;
        if let Some(height) = height.filter(|&height| shows_own_writes && self.is_checked_before(height)) {
            self.check_again(ledger, height)?;
        }
        if let Some(effects) = effects {
            (self.effects, self.checked_at) = (effects, self.checked_at.or(height));
        }
        reads.into_iter().for_each(|reads| self.note(reads));
        self.intent.statements.extend(writes);
        Ok((rows, rows_written))
    }

    fn is_checked_before(&self, height: Height) -> bool {
        self.effects.writes() > 0 && self.checked_at.is_some_and(|checked_at| checked_at < height)
    }

    /// Runs all its writes again at `height`, and keeps their effects there. It fails if they then touch other rows, or break
    /// the schema. In PostgreSQL, the write that has caused that would have waited for this transaction, or been left alone.
    fn check_again(&mut self, ledger: &mut Ledger, height: Height) -> Checked<()> {
        let mut draft = TransactionBuilder::default();
        ledger.writer().into_iter().for_each(|writer| draft.set_writer(writer));
        let Some(reading) = draft.check_as_written(self.intent.statements.clone(), &ledger.catalogue()) else {
            return Ok(());
        };
        let warrant = std::mem::take(&mut ledger.warrant);
        let reading = self.intent.meaning.history.into_iter().fold(reading.pinned_at(height), PagedQuery::in_history);
        let checked = ledger.read(reading, |reading| draft.finish(reading));
        ledger.warrant = warrant;
        let is_whole = draft.effects().writes() == self.effects.writes();
        match checked {
            Ok(_) if self.effects.renew(draft.effects().clone()) => {
                self.checked_at = if is_whole { Some(height) } else { self.checked_at };
                Ok(())
            }
            Err(problem) if draft.failed_reads().is_none() => Err(problem),
            _ => {
                let overtaken =
                    "aborted: another transaction has changed rows that an earlier write of this one depends on";
                Err(Problem::new("40001", overtaken).hint("begin again"))
            }
        }
    }

    /// Makes an empty query its first.
    pub fn fix_height(&mut self, ledger: &mut Ledger, is_repeatable: bool) -> Checked<()> {
        let nothing = counting(ledger, receipts::TABLE, Versions::Live, Condition::Or(Vec::new()))?;
        self.intent.reads =
            self.look(ledger, Command::Select(nothing), is_repeatable).map_err(|(problem, _)| problem)?.reads;
        Ok(())
    }

    /// What `now()` gives in all its queries. If none has fixed that, an empty one does.
    pub fn fix_now(&mut self, ledger: &mut Ledger, is_repeatable: bool) -> Checked<Timestamp> {
        if !self.has_read() || self.date.is_none() {
            let earlier = self.intent.reads.take();
            let fixed = self.fix_height(ledger, is_repeatable);
            self.intent.reads = earlier.or(self.intent.reads.take());
            fixed?;
        }
        let now = self.now.or(self.date).expect("an answer has a date");
        self.now = Some(now);
        Ok(now)
    }

    fn note(&mut self, Reads { height, ranges }: Reads) {
        let known = &mut self.intent.reads.get_or_insert(Reads { height, ranges: Vec::new() }).ranges;
        for range in ranges {
            if self.read_bytes <= SignedTransaction::BYTES_MAX && !known.contains(&range) {
                self.read_bytes += wire::encode(&range).len();
                known.push(range);
            }
        }
    }

    fn look(&mut self, ledger: &mut Ledger, command: Command, is_repeatable: bool) -> Result<Looked, Failure> {
        self.look_at(ledger, command, is_repeatable, None)
    }

    /// Without a `height`, it sees the one that its isolation level gives.
    fn look_at(
        &mut self,
        ledger: &mut Ledger,
        command: Command,
        is_repeatable: bool,
        height: Option<Height>,
    ) -> Result<Looked, Failure> {
        let is_repeatable = *self.is_repeatable.get_or_insert(is_repeatable);
        let mut draft = TransactionBuilder::after(self.effects.clone());
        let has_cascades = self.intent.statements.iter().any(|write| !ledger.catalogue().cascades_of(write).is_empty());
        let seen = if has_cascades {
            self.intent.statements.clone()
        } else {
            writes_seen_by(&command, &self.intent.statements)
        };
        let (seen_count, mut rows_written, mut shows_own_writes) = (seen.len(), None, false);
        let is_write = matches!(command, Command::Write(_) | Command::PlannedWrite(_));
        // The draft sees only a part of the transaction. See also `write` for what a guard cannot do.
        if is_repeatable || self.has_savepoint() || self.has_read() || self.writes() > WritePlan::GUARDED_ROWS_MAX {
            draft.report_reads();
        }
        ledger.writer().into_iter().for_each(|writer| draft.set_writer(writer));
        self.now.or(self.date).into_iter().for_each(|now| draft.set_now(now));
        draft.add_checked(seen, &self.intent.meaning);
        let pin = self.intent.reads.as_ref().filter(|_| is_repeatable).map(|reads| reads.height);
        let rows = match draft.run(command, &ledger.catalogue()) {
            Ok(Some(reading)) => {
                let reading = reading.as_old_as(self.date.filter(|_| pin.is_some()));
                let reading = reading.meant_as_under(self.catalogue.clone().filter(|_| pin.is_some()));
                ledger.read(pin.or(height).into_iter().fold(reading, PagedQuery::pinned_at), |reading| {
                    if !self.has_read() {
                        (self.date, self.catalogue) = (reading.date(), reading.catalogue());
                    }
                    self.now = self.now.or(reading.date());
                    (rows_written, shows_own_writes) = (reading.rows_written(), reading.shows_own_writes());
                    draft.finish(reading)
                })
            }
            Ok(None) => Rows::of([]).map_err(Problem::from),
            Err(invalid) => Err(invalid.into()),
        };
        let rows = rows.inspect_err(|_| self.note_meaning(&draft.meaning_of_failure()));
        let rows = rows.map_err(|problem| (problem, draft.failed_reads().cloned()))?;
        let (effects, height) = (is_write.then(|| draft.effects().clone()), draft.height());
        let TransactionBody { reads, mut statements, stamped_at, meaning, computed_insert } =
            draft.close().map_err(|invalid| (invalid.into(), None))?;
        (self.intent.stamped_at, self.now) = (self.intent.stamped_at.or(stamped_at), self.now.or(stamped_at));
        self.note_meaning(&meaning);
        self.intent.computed_insert = computed_insert;
        // As in PostgreSQL, a write takes the snapshot too.
        let reads = reads.or(height.filter(|_| is_repeatable).map(|height| Reads { height, ranges: Vec::new() }));
        let writes = statements.split_off(seen_count);
        // An INSERT whose query reads no table becomes a plain one, which its reading does not count.
        let rows_written = rows_written.unwrap_or_else(|| inserted(&writes));
        Ok(Looked { rows, reads, writes, rows_written, effects, height, shows_own_writes })
    }

    /// Returns how many rows it writes, if the transaction commits. A write that cannot be counted is refused, because
    /// JDBC takes a tag without a count for 0 rows.
    ///
    /// A receipt holds no count. So the rows that it replaces are counted now, with proof, and a guard rejects the
    /// transaction if there are more or fewer at the commit. Unlike a read, that lets others write to the same rows.
    pub fn write(&mut self, ledger: &mut Ledger, statements: Vec<Statement>, is_repeatable: bool) -> Checked<u64> {
        let Some((table, condition)) = replaced(&statements).map(|(table, condition)| (table, condition.clone()))
        else {
            let count = inserted(&statements);
            self.run(ledger, Command::Write(statements.into()), is_repeatable)?;
            return self.check_size().map(|()| count);
        };
        let place = self.writes();
        self.run(ledger, Command::Write(statements.into()), is_repeatable)?;
        // A guard neither fixes the height, nor outlives a ROLLBACK TO as the client's knowledge does.
        let is_read = self.is_repeatable == Some(true);
        let count = match self.effects.rows_replaced().filter(|_| !is_read && !self.has_savepoint()) {
            Some(count) => count,
            None => {
                let write = self.take_writes_after(place);
                let counted = self.count(ledger, table, condition.clone(), is_read);
                self.put_back_writes(write);
                counted?
            }
        };
        self.intent.statements.insert(place, guard(table, condition, count));
        self.check_size().map(|()| count)
    }

    /// Counts rows by a query, which the transaction reports if it `is_read`, or once the guard that comes next is rolled back.
    fn count(&mut self, ledger: &mut Ledger, table: TableId, condition: Condition, is_read: bool) -> Checked<u64> {
        if self.has_savepoint() {
            self.intent.meaning.note_rows(table, &condition, &ledger.catalogue());
        }
        let plan = counting(ledger, table, Versions::Live, condition)?;
        if !troth_sql::scans_fit_in_request(plan.sources.iter().map(|source| &source.scan)) {
            let problem =
                Problem::new("54000", "this write's condition is too long to count its rows before the commit");
            return Err(problem.hint("send it as several statements, or by itself outside BEGIN"));
        }
        let query = Command::Select(plan);
        let counted = if is_read {
            self.query(ledger, query, false)
        } else {
            self.look(ledger, query, false).map_err(|(problem, _)| problem).map(|Looked { rows, reads, .. }| {
                let guarded = reads.filter(|_| self.has_savepoint()).map(|reads| (self.writes(), reads));
                self.guarded_reads.extend(guarded);
                rows
            })
        };
        only_number(counted.map_err(|problem| match problem.code {
            // The transaction's earlier writes cannot be read back: they are too many, or have no versions yet.
            "0A000" | "54000" => problem.hint("the rows that this changes cannot be counted, so COMMIT before it"),
            _ => problem,
        })?)
    }

    /// See [`WritePlan::computed_insert`]. It is that of the last statement.
    pub fn computed_insert(&self) -> Option<Arc<Statement>> {
        self.intent.computed_insert.clone()
    }

    pub fn writes(&self) -> usize {
        self.intent.statements.len()
    }

    /// Hides all but the first `count` from a query. They must be [put back](Self::put_back_writes) after it.
    pub fn take_writes_after(&mut self, count: usize) -> Vec<Statement> {
        self.intent.statements.split_off(count.min(self.writes()))
    }

    pub fn put_back_writes(&mut self, writes: Vec<Statement>) {
        self.intent.statements.extend(writes);
    }

    pub fn has_savepoint(&self) -> bool {
        !self.savepoints.is_empty()
    }

    pub fn has_read(&self) -> bool {
        self.intent.reads.is_some()
    }

    pub fn has_written(&self) -> bool {
        self.writes() > 0 || self.has_idle_write
    }

    /// Its last write with the time that an earlier statement has fixed, if validators would otherwise fill in their own.
    pub fn stamped(&mut self, write: &WritePlan) -> Option<WritePlan> {
        let Generation::Done(stamped) = write.generate(None, Some(self.now?), true, None) else { return None };
        self.intent.stamped_at = self.intent.stamped_at.or(Some(stamped.stamped_at?));
        Some(*stamped)
    }

    /// Commits a transaction's only write. The rows that it replaced are counted afterwards, in the table's history.
    pub fn commit_alone(self, ledger: &mut Ledger, statements: Vec<Statement>) -> Checked<u64> {
        let Some((table, condition)) = replaced(&statements) else {
            let inserted = inserted(&statements);
            return self.commit_with(ledger, statements).map(|_| inserted);
        };
        let version = self.commit_with(ledger, statements.clone())?;
        let mut is_counted = Condition::equal(ColumnId::UNTIL, version.0.into());
        // The receipt may have brought a cascade into the same table, whose rows the history marks alike.
        if ledger.catalogue().cascades_of(&statements[0]).contains(&table) {
            let is_older = Condition::Compare(ColumnId::SINCE, Comparison::Less, version.0.into());
            is_counted = Condition::And(vec![is_counted, is_older, condition.clone()]);
        }
        count_in_history(ledger, table, is_counted)
    }

    /// Adds `statements` without counting their rows, and commits.
    pub fn commit_with(mut self, ledger: &mut Ledger, statements: Vec<Statement>) -> Checked<Version> {
        self.intent.statements.extend(statements);
        self.check_size()?;
        ledger.commit(self.intent)
    }

    /// One that only read asks no server.
    pub fn commit(self, ledger: &mut Ledger) -> Checked<()> {
        if !self.has_written() {
            return Ok(());
        }
        self.check_size()?;
        ledger.commit(self.intent).map(drop)
    }

    /// Commits what it has written, and goes on as if it had just begun, with the same savepoints.
    pub fn commit_so_far(&mut self, ledger: &mut Ledger) -> Checked<()> {
        let mut savepoints = std::mem::take(&mut self.savepoints);
        savepoints.iter_mut().for_each(|savepoint| (savepoint.statements, savepoint.effects) = (0, 0));
        let next = Self { is_block: self.is_block, savepoints, ..Self::default() };
        let committed = std::mem::replace(self, next).commit(ledger);
        // Its writes are gone, so no rollback to a savepoint may go on as if they were there.
        committed.inspect_err(|_| self.savepoints.clear())
    }

    /// From here on, a rollback to any of its savepoints fails.
    pub fn put_savepoints_out_of_reach(&mut self) {
        self.savepoints.iter_mut().for_each(|savepoint| savepoint.is_out_of_reach = true);
    }

    /// Adds what one of its statements was made under.
    pub fn note_meaning(&mut self, meaning: &Meaning) {
        self.intent.meaning.extend(meaning);
    }

    pub fn save(&mut self, name: &str, session: SessionMark) -> Checked<()> {
        if !self.is_block {
            return Err(Problem::new("25P01", "a savepoint needs BEGIN"));
        } else if self.savepoints.len() == SAVEPOINTS_MAX || name.len() > NAME_BYTES_MAX {
            return Err(Problem::new("54000", "there are too many savepoints, or this one's name is too long"));
        }
        let (statements, effects) = (self.writes(), self.effects.writes());
        self.savepoints.push(Savepoint { name: name.into(), statements, effects, session, is_out_of_reach: false });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Checked<()> {
        self.savepoint(name).map(|place| self.savepoints.truncate(place))
    }

    pub fn roll_back_to(&mut self, name: &str) -> Checked<SessionMark> {
        let place = self.savepoint(name)?;
        let Savepoint { statements, effects, session, is_out_of_reach, .. } = self.savepoints[place];
        if is_out_of_reach {
            return Err(Problem::new("2D000", "a change of the schema has committed what came after that savepoint"));
        }
        let kept = self.guarded_reads.partition_point(|(place, _)| *place < statements);
        for (_, reads) in self.guarded_reads.split_off(kept) {
            self.intent.reads.iter_mut().for_each(|later| later.height = later.height.min(reads.height));
            self.note(reads);
        }
        self.intent.statements.truncate(statements);
        self.effects.truncate(effects);
        self.savepoints.truncate(place + 1);
        self.has_failed = false;
        Ok(session)
    }

    fn savepoint(&self, name: &str) -> Checked<usize> {
        if !self.is_block {
            return Err(Problem::new("25P01", "a savepoint needs BEGIN"));
        }
        let place = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        place.ok_or_else(|| Problem::new("3B001", format!("there is no savepoint `{name}`")))
    }

    fn check_size(&self) -> Checked<()> {
        if self.read_bytes + wire::encode(&self.intent.statements).len() > SignedTransaction::BYTES_MAX {
            return Err(too_large());
        }
        Ok(())
    }
}

/// The advice is in the message as well as the hint, since some tools show only the message.
pub fn too_large() -> Problem {
    let problem = "this transaction takes over 512 KiB, so none of it is sent; commit every 1,000 rows or so, or use troth import";
    Problem::new("54000", problem).hint(
        "The proxy never splits a transaction, and the conditions that it read count too. \
         In pandas, call to_sql once for each part: chunksize keeps all the rows in one transaction.",
    )
}

/// Leaves out the writes that cannot bear on a query, since it would have to read back the rows of each.
///
/// If no statement assigns to a column, every row keeps its value there. So a statement that demands one value of it
/// touches no row that a query for another value can see.
fn writes_seen_by(query: &Command, statements: &[Statement]) -> Vec<Statement> {
    match query {
        Command::PlannedWrite(plan) if plan.is_computed() => return statements.to_vec(),
        Command::PlannedWrite(plan) => return writes_seen_by(&Command::Select(plan.read()), statements),
        // Its check goes by their effects.
        Command::Write(_) => return Vec::new(),
        _ => {}
    }
    let Command::Select(Plan { sources, .. }) = query else { return statements.to_vec() };
    let [Source { scan, .. }] = &sources[..] else { return statements.to_vec() };
    let mut wanted = equalities(&scan.condition);
    for statement in statements {
        if matches!(statement, Statement::Upsert(upsert) if upsert.table == scan.table) {
            wanted.clear();
        }
        if let Statement::Update { table, set, condition } = statement
            && *table == scan.table
        {
            wanted.retain(|(column, _)| set.iter().all(|(assigned, _)| assigned != column));
            // It could otherwise compute on a row whose earlier writes were left out, and fail where it should not.
            if set.iter().any(|(_, to)| !matches!(to, Expression::Value(_))) {
                let demanded = equalities(condition);
                wanted.retain(|(column, _)| demanded.iter().any(|(same, _)| same == column));
            }
        }
    }
    let is_unwanted =
        |(column, value): &(ColumnId, &Value)| wanted.iter().any(|(same, other)| same == column && other != value);
    let is_seen = |statement: &&Statement| match statement {
        Statement::Update { table, condition, .. } | Statement::Delete { table, condition } => {
            *table == scan.table && !equalities(condition).iter().any(is_unwanted)
        }
        Statement::Guard(_) => false,
        _ => true,
    };
    statements.iter().filter(is_seen).cloned().collect()
}

/// The values that `condition` demands of declared columns. Every write changes the hidden ones.
fn equalities(condition: &Condition) -> Vec<(ColumnId, &Value)> {
    let mut found = Vec::new();
    condition.for_each_conjunct(&mut |part| {
        if let Condition::Compare(column, Comparison::Equal, value) = part
            && column.index() >= ColumnId::HIDDEN
        {
            found.push((*column, value));
        }
    });
    found
}

fn inserted(statements: &[Statement]) -> u64 {
    if let [Statement::Insert { rows, .. }] = statements { rows.len() as u64 } else { 0 }
}

fn replaced(statements: &[Statement]) -> Option<(TableId, &Condition)> {
    match statements {
        [Statement::Update { table, condition, .. } | Statement::Delete { table, condition }] => {
            Some((*table, condition))
        }
        _ => None,
    }
}

fn counting(ledger: &Ledger, table: TableId, versions: Versions, condition: Condition) -> Checked<Plan> {
    let catalogue = ledger.catalogue();
    let sql =
        format!("SELECT count(*) FROM \"{}\"", catalogue.tables()[usize::from(table.0)].name.replace('"', "\"\""));
    let Ok(Command::Select(mut plan)) = troth_sql::parse(&sql, &[], &catalogue) else {
        return Err(Problem::new("XX000", "the table's rows cannot be counted"));
    };
    let source = &mut plan.sources[0];
    source.reads_versions = condition.mentions(ColumnId::SINCE);
    (source.scan.versions, source.scan.condition) = (versions, condition);
    Ok(plan)
}

/// How many versions of a table's rows meet `condition`, which names the version of the last commit.
pub fn count_in_history(ledger: &mut Ledger, table: TableId, condition: Condition) -> Checked<u64> {
    let plan = counting(ledger, table, Versions::All, condition);
    only_number(ledger.read_after_commit(plan.map(|plan| PagedQuery::new(plan).cached(Some(false))))?)
}

fn only_number(mut rows: Rows) -> Checked<u64> {
    let number = rows.next().transpose()?.and_then(|row| row.first()?.as_ref()?.parse().ok());
    Ok(number.expect("a count is one number"))
}

fn guard(table: TableId, condition: Condition, count: u64) -> Statement {
    Statement::Guard(Guard::of_count(table, condition, count))
}
