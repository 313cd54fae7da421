//! Runs one statement after another on a phone.

mod batches;
mod last_known;

use super::{progress::Meter, script::Script};
use crate::{
    show::{self, Format, Report, Sheet, Style},
    verify::Archive,
};
use anyhow::{Context, Result};
use futures_util::future::OptionFuture;
use std::{
    cell::RefCell,
    io,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    runtime::Runtime,
    signal::unix::{Signal, SignalKind, signal},
};
use troth_client::{
    Action, BatchRecord, Error, Invalid, LightClient, Outcome, Page, PagedQuery, Session, TransactionBody, Unsent,
    Warrant,
};
use troth_model::{Catalogue, Datum, Ending, Hash, Height, SecretKey, TransactionId};
use troth_sql::WritePlan;

const NO_KEY: &str = "a write must be signed; give a member's key with --key FILE";
const NO_ROOM: &str = "cannot hold the rows in a temporary file; set TMPDIR to a folder with room";
const TAKEN_FOR_BEGIN: &str = "Taken for a BEGIN: nothing commits until this transaction is ended.";

pub struct Runner {
    pub format: Format,
    pub parameters: Vec<String>,
    pub archive: Option<Archive>,
    /// Whether a query outside a transaction falls back on the last known state.
    pub takes_last_known: bool,
    key: Option<SecretKey>,
    light_client: LightClient,
    session: Session,
    /// The rows that the last write returns. They are read once its outcome has been reported.
    returning: Option<PagedQuery>,
    /// The place of the present `BATCH`, until its report has been printed.
    batch_record: RefCell<Option<BatchRecord>>,
    /// How long the present statement has waited for the catalogue.
    waited: Duration,
    runtime: Runtime,
    /// Present if Ctrl-C ends only the statement, and not the process.
    ctrl_c: RefCell<Option<Signal>>,
}

impl Runner {
    pub fn new(light_client: LightClient, format: Format) -> Result<Self> {
        // A worker notices connections closing while this thread waits for input.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (key, parameters, archive, session, returning, waited, ctrl_c) = Default::default();
        Ok(Self {
            format,
            takes_last_known: false,
            key,
            parameters,
            archive,
            light_client,
            session,
            returning,
            batch_record: RefCell::default(),
            waited,
            runtime,
            ctrl_c,
        })
    }

    /// Call it before the first statement.
    pub fn sign_with(&mut self, key: SecretKey) {
        (self.session, self.key) = (Session::of_writer(self.light_client.signing_writer(&key)), Some(key));
    }

    /// Call it after [`Self::sign_with`], and before the first statement.
    pub fn defer_checks(&mut self) {
        self.session = Session::without_checks();
    }

    /// From now on Ctrl-C cancels a statement. Any that came before this call is forgotten.
    pub fn listen_for_ctrl_c(&mut self) -> Result<()> {
        let _runtime = self.runtime.enter();
        self.ctrl_c.replace(Some(signal(SignalKind::interrupt())?));
        Ok(())
    }

    pub fn catalogue(&self) -> Arc<Catalogue> {
        self.light_client.catalogue()
    }

    /// The same, after asking the servers whether the schema has changed.
    pub fn newest_catalogue(&self) -> Arc<Catalogue> {
        if let Some(Err(error)) = self.wait(self.light_client.refresh_catalogue()) {
            show::note(&format!("This is the schema as this client last saw it, since {error}"));
        }
        self.catalogue()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.session.is_in_transaction()
    }

    /// Runs the script's next statement, if it has one. Returns its report and the line on which it starts.
    ///
    /// An error is this machine's, such as a full disk. All else is in the report.
    pub(super) fn run_next(&mut self, script: &mut Script) -> Result<Option<(Report, usize)>> {
        if let Some(reading) = self.returning.take() {
            let report = self.read("", reading)?;
            if report.exit_code() != 0 {
                show::note("The write has committed, so do not redo it. Only its rows cannot be shown.");
                script.fail(false);
            }
            return Ok(Some((report, 0)));
        }
        let next = script.next_statement(self.is_in_transaction()).context("cannot read the statements")?;
        let Some(statement) = next else { return Ok(None) };
        let report = match statement.damage {
            Some(damage) => self.refuse(&statement.text, damage.reason()),
            None => self.run(&statement.text)?,
        };
        if report.exit_code() != 0 {
            script.fail(matches!(report, Report::Invalid { .. }));
        }
        Ok(Some((report, statement.first_line)))
    }

    fn run(&mut self, sql: &str) -> Result<Report> {
        let parameters: Vec<_> = self.parameters.iter().cloned().map(Datum::Text).collect();
        if self.may_read_last_known(sql, &parameters)
            && let Some(report) = self.read_or_last_known(sql, &parameters)?
        {
            return Ok(report);
        }
        let was_in_transaction = self.is_in_transaction();
        let began = Instant::now();
        let parsed = self.wait(self.light_client.parse(sql, &parameters));
        self.waited = began.elapsed();
        if !matches!(parsed, Some(Ok(_))) {
            self.session.refuse(sql);
        }
        let action = match parsed {
            Some(Ok(command)) => self.session.read_parsed(sql, command, &self.catalogue()),
            Some(Err(Unsent::Invalid(invalid))) => Err(invalid),
            Some(Err(Unsent::Unanswered(error))) => {
                if let Err(mistake) = troth_sql::parse(sql, &parameters, &self.catalogue()) {
                    show::note(&format!("Unless the schema has changed, the statement is wrong at {mistake}"));
                }
                return Ok(error.into());
            }
            Some(Err(other)) => return Ok(Report::invalid(other)),
            None => return Ok(Report::Cancelled),
        };
        match (was_in_transaction, &action, self.is_in_transaction()) {
            (false, Err(_), true) => show::note(TAKEN_FOR_BEGIN),
            (false, Ok(Action::Nothing), false) => show::note("No transaction is open, so nothing was rolled back."),
            _ => {}
        }
        match action {
            Ok(Action::Nothing) => Ok(Report::Ok),
            Ok(Action::Read(reading)) => self.read(sql, *reading),
            Ok(Action::Commit(intent)) => Ok(self.commit(intent)),
            Ok(Action::Write(plan)) => Ok(self.write(plan)),
            Ok(Action::Batches(batches)) => Ok(self.write_in_batches(*batches)),
            Err(Invalid::Sql(error)) => Ok(Report::bad_sql(sql, &error)),
            Err(invalid) => Ok(Report::invalid(invalid)),
        }
    }

    /// A transaction stays outstanding until its proven outcome has been printed, so that no crash can lose that.
    pub fn print(&self, report: Report, style: Style) -> io::Result<()> {
        let settled = report.settled();
        report.print(self.format, style)?;
        settled.into_iter().for_each(|id| self.light_client.forget(id));
        self.batch_record.take().into_iter().for_each(BatchRecord::remove);
        Ok(())
    }

    /// Stands in for a statement that could not be read.
    pub fn refuse(&mut self, sql: &str, reason: &str) -> Report {
        let was_in_transaction = self.is_in_transaction();
        self.session.refuse(sql);
        if self.is_in_transaction() && !was_in_transaction {
            show::note(TAKEN_FOR_BEGIN);
        }
        Report::invalid(reason)
    }

    fn read(&mut self, sql: &str, reading: PagedQuery) -> Result<Report> {
        self.read_on(sql, reading, None)
    }

    /// `first` is a page that `reading` has given already.
    fn read_on(&mut self, sql: &str, mut reading: PagedQuery, mut first: Option<Page>) -> Result<Report> {
        let format = self.format;
        let empty_sheet =
            |reading: &PagedQuery| Sheet::new(format, reading.columns().iter().map(|column| &column.name));
        let mut sheet = None;
        let mut draft = match &self.archive {
            Some(_) if reading.is_write() => {
                if !reading.columns().is_empty() {
                    show::note("These rows are not saved: only a query's can be.");
                }
                None
            }
            Some(archive) => Some(archive.draft(
                sql,
                &self.parameters,
                self.session.height(),
                self.light_client.max_proof_bytes(),
            )?),
            None => None,
        };
        draft.iter().for_each(|draft| draft.keep_replies_of(&mut reading));
        let mut meter = Meter::default();
        while first.is_some() || !reading.is_complete() {
            let page = match first.take().map(Ok).or_else(|| self.wait(self.light_client.next_page(&mut reading))) {
                Some(Ok(page)) => page,
                Some(Err(error)) => return Ok(error.into()),
                None => return Ok(Report::Cancelled),
            };
            meter.update(reading.progress());
            if let Some(draft) = &mut draft {
                page.replies.into_iter().try_for_each(|reply| draft.add(&reply.bytes))?;
            }
            for row in &page.rows {
                sheet.get_or_insert_with(|| empty_sheet(&reading)).push(row).context(NO_ROOM)?;
            }
        }
        let sheet = sheet.unwrap_or_else(|| empty_sheet(&reading));
        let has_columns = !reading.columns().is_empty();
        // A compound query finds that out only as it goes.
        if draft.take_if(|_| reading.shows_own_writes()).is_some() {
            show::note("This answer is not saved: it shows writes that have not committed.");
        }
        if let Some(draft) = &mut draft {
            match self.wait(self.light_client.prove_date(&mut reading)) {
                Some(Ok(date)) => date.into_iter().try_for_each(|reply| draft.date(reply))?,
                failed => {
                    self.session.refuse(sql);
                    return Ok(failed.and_then(Result::err).map_or(Report::Cancelled, Report::from));
                }
            }
        }
        let warrant = self.session.finish(reading);
        if let (Some(archive), Some(draft)) = (&mut self.archive, draft) {
            archive.keep(draft)?;
        }
        Ok(if has_columns { Report::Verified { sheet, warrant, saved: None } } else { Report::Ok })
    }

    fn write(&mut self, mut plan: Arc<WritePlan>) -> Report {
        if self.key.is_none() {
            return Report::invalid(NO_KEY);
        }
        let report = match self.wait(self.light_client.resolve(&plan)) {
            Some(Ok(intent)) => {
                plan.follow(&self.catalogue(), intent.computed_insert.clone());
                self.commit(intent)
            }
            Some(Err(Unsent::Unanswered(Error::Answer(error)))) => Report::invalid(error),
            Some(Err(Unsent::Unanswered(error))) => error.into(),
            Some(Err(invalid)) => Report::invalid(invalid),
            None => Report::Cancelled,
        };
        if let Report::Included { receipt, .. } = &report
            && receipt.ending == Ending::Committed
            && !plan.headings.is_empty()
        {
            self.returning = Some(PagedQuery::returned_by(plan, receipt.version));
        }
        report
    }

    fn commit(&self, intent: TransactionBody) -> Report {
        let key = match &self.key {
            Some(key) => key,
            // Its reads were all true at one height. Only a receipt could say that they still are.
            None if intent.statements.is_empty() => return Report::Ok,
            None => return Report::invalid(NO_KEY),
        };
        let light_client = self.light_client.for_write_after(self.waited);
        let (signed, offline) = match self.wait(light_client.sign(key, intent.clone())) {
            Some(Err(Unsent::Unanswered(error @ (Error::Timeout(_) | Error::Busy(_) | Error::Refused(_))))) => {
                (self.light_client.sign_offline(key, intent).map_err(Unsent::from), Some(error))
            }
            Some(Err(Unsent::Unanswered(error))) => return error.into(),
            Some(signed) => (signed, None),
            None => return Report::Cancelled,
        };
        let signed = match signed {
            Ok(signed) => signed,
            Err(too_large) => return Report::invalid(too_large),
        };
        if let Some(Err(error)) = self.batch_record.borrow_mut().as_mut().map(|it| it.note_transaction(signed.id())) {
            return error.into();
        }
        match (self.light_client.keep(&signed), offline) {
            (Ok(()), None) => self.report_outcome(&light_client, signed.id(), light_client.send(&signed)),
            (Ok(()), Some(error)) => {
                Report::Unknown { id: signed.id(), reason: format!("it is kept, unsent: {error}") }
            }
            // The home may have it all the same, and `troth outcome` will then send it.
            (Err(error), _) => Report::Unknown { id: signed.id(), reason: error.to_string() },
        }
    }

    /// Sends the transaction if the home keeps it, and reports how it ended.
    pub fn settle(&self, id: TransactionId) -> Report {
        let light_client = self.light_client.for_one_write();
        self.report_outcome(&light_client, id, light_client.settle(id))
    }

    fn report_outcome(
        &self,
        light_client: &LightClient,
        id: TransactionId,
        outcome: impl Future<Output = Outcome>,
    ) -> Report {
        match self.wait(outcome) {
            Some(Outcome::Included { receipt, warrant }) => {
                let block =
                    (self.format == Format::Json).then(|| self.block(light_client, receipt.version.height(), &warrant));
                Report::Included { receipt, warrant, block: block.flatten() }
            }
            Some(Outcome::Expired(_)) => Report::Expired { id },
            Some(Outcome::Unknown(error)) => Report::Unknown { id, reason: error.to_string() },
            None => Report::Unknown { id, reason: "cancelled after it was sent".into() },
        }
    }

    /// The hash of the header at `height`. A receipt is nearly always proven under that one or the next.
    fn block(&self, light_client: &LightClient, height: Height, Warrant { header, .. }: &Warrant) -> Option<Hash> {
        match header.header().height {
            proven_at if proven_at == height => Some(header.hash()),
            proven_at if proven_at == height.next() => Some(header.header().parent),
            _ => Some(self.wait(light_client.header(height))?.ok()?.value.into_inner()?.hash()),
        }
    }

    /// `None` if the user pressed Ctrl-C first.
    fn wait<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut ctrl_c = self.ctrl_c.borrow_mut();
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                done = work => Some(done),
                Some(_) = OptionFuture::from(ctrl_c.as_mut().map(Signal::recv)) => None,
            }
        })
    }
}
