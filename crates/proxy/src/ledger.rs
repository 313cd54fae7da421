//! One client's use of the phone. Every row of the ledger that the proxy passes on comes out of [`Ledger::read`],
//! or of [`Ledger::read_or_last_known`].

mod last_known;

use super::{
    Proxy,
    memory::{self, Held},
    problem::{Checked, Problem},
    spool::{Rows, Spool},
    types::Field,
};
use futures_util::future::OptionFuture;
use std::{cell::Cell, mem, sync::Arc, time::Duration};
use tokio::{sync::watch, time::Instant};
use troth_client::{
    BatchRecord, Error, Failure, Outcome, Page, PagedQuery, Resumption, Selected, TransactionBody, Warrant, words,
};
use troth_model::{Catalogue, Ending, Reason, Receipt, SecretKey, TransactionId, Version};
use troth_sql::{Batches, Plan, Writer};

pub struct Ledger<'a> {
    /// For the client, before whatever it is told next.
    pub notices: Vec<Problem>,
    /// Why to believe the last answer or ending, in the words of `troth sql`.
    pub warrant: String,
    /// Whether the present statement may be read by the catalogue of the last known state.
    pub takes_last_known: bool,
    proxy: &'a Proxy,
    may_sign: bool,
    is_cancelled: watch::Sender<bool>,
    deadline: Option<Instant>,
    /// Whether the present statement has committed. Neither a timeout nor a cancellation can stop it then.
    has_committed: bool,
    /// Whether the present statement was aborted because one of its tables had been altered.
    was_outdated: bool,
    /// What has ended since the client was last told that the proxy is ready.
    settled: Endings,
    /// What it was told of then, unless it was seen to be waiting for that.
    unconfirmed: Endings,
    /// The place of the `BATCH` that is running.
    pub batch_record: Option<BatchRecord>,
    /// How long to wait before the last transaction is tried again, if it aborted.
    retry_after: Duration,
    /// How long it took to learn of a new catalogue. The statement that needed it has that much less time.
    waited: Cell<Duration>,
}

/// They stay in the home until the client has been told, so that no crash of either side can lose them.
#[derive(Default)]
struct Endings {
    transactions: Vec<TransactionId>,
    batches: Vec<BatchRecord>,
}

impl<'a> Ledger<'a> {
    pub fn new(proxy: &'a Proxy, may_sign: bool, is_cancelled: watch::Sender<bool>) -> Self {
        let (notices, warrant, deadline, has_committed, settled, retry_after, waited) = Default::default();
        Self {
            notices,
            warrant,
            takes_last_known: false,
            proxy,
            may_sign,
            is_cancelled,
            deadline,
            has_committed,
            was_outdated: false,
            settled,
            unconfirmed: Endings::default(),
            batch_record: None,
            retry_after,
            waited,
        }
    }

    pub fn catalogue(&self) -> Arc<Catalogue> {
        self.proxy.light_client.catalogue()
    }

    /// Asks the servers whether the schema has changed. Returns false if it is still the first one. The outer error is a
    /// cancellation.
    pub fn refresh_catalogue(&self) -> Checked<Result<bool, Error>> {
        let (began, known) = (Instant::now(), self.catalogue().hash());
        let (light_client, current) = (&self.proxy.light_client, self.proxy.light_client.refresh_catalogue());
        let refreshed = match self.takes_last_known {
            true => self.wait(light_client.or_last_known(current))?.map(drop),
            false => self.wait(current)?.map(drop),
        };
        if self.catalogue().hash() != known {
            self.waited.set(began.elapsed());
        }
        Ok(refreshed.map(|()| self.catalogue().hash() != self.proxy.light_client.first_catalogue()))
    }

    /// Call it when a statement has failed, so that the next has its whole timeout.
    pub fn forget_wait(&self) {
        self.waited.take();
    }

    pub fn key(&self) -> Checked<&'a SecretKey> {
        match &self.proxy.key {
            Some(key) if self.may_sign => Ok(key),
            Some(_) => Err(Problem::new("42501", "the proxy signs only for programs of the user that runs it")
                .hint("outside Linux, it needs lsof to tell whose a program is")),
            None => Err(Problem::new("25006", "a write must be signed").hint("start the proxy with --key FILE")),
        }
    }

    pub fn writer(&self) -> Option<Writer> {
        self.proxy.writer.clone()
    }

    pub fn unused_types(&self) -> &'a crate::session::UnusedTypes {
        &self.proxy.unused_types
    }

    /// A cancellation that came before this is forgotten.
    pub fn begin_statement(&mut self, timeout: Option<Duration>) {
        self.is_cancelled.send_replace(false);
        (self.has_committed, self.was_outdated) = (false, false);
        self.deadline = timeout.map(|timeout| Instant::now() + timeout);
        memory::interrupt_by(self.is_cancelled.subscribe(), self.deadline);
    }

    /// Lets a timeout or a cancellation stop a statement again, although a part of it has committed.
    pub fn begin_next_batch(&mut self) {
        self.has_committed = false;
    }

    /// It is too late once something has committed, since an error would say that it had not.
    pub fn check_cancelled(&self) -> Checked<()> {
        let is_in_time = self.settled.transactions.is_empty();
        if *self.is_cancelled.borrow() && is_in_time { Err(Problem::cancelled()) } else { Ok(()) }
    }

    /// All the rows, or none. `finish` takes the complete reading.
    pub fn read(&mut self, reading: PagedQuery, finish: impl FnOnce(PagedQuery) -> Warrant) -> Checked<Rows> {
        self.read_on(reading.with_fixed_columns().after_waiting(self.waited.take()), None, finish)
    }

    /// `first` is a page that `reading` has given already.
    fn read_on(
        &mut self,
        mut reading: PagedQuery,
        mut first: Option<Page>,
        finish: impl FnOnce(PagedQuery) -> Warrant,
    ) -> Checked<Rows> {
        let (light_client, mut spool, mut held) = (&self.proxy.light_client, Spool::new(), Held::default());
        let fields = Vec::from_iter(reading.columns().iter().map(Field::from));
        while first.is_some() || !reading.is_complete() {
            let page =
                if let Some(page) = first.take() { page } else { self.wait(light_client.next_page(&mut reading))?? };
            spool_page(&mut spool, &fields, page)?;
            held.update(reading.held_bytes())?;
        }
        let own = if reading.shows_own_writes() { " · with writes that have not committed" } else { "" };
        let (rows, warrant) = (spool.finish()?, finish(reading));
        self.tell_of_lies(&warrant.failures, warrant.server);
        self.warrant = words::warrant(rows.left, &warrant) + own;
        Ok(rows)
    }

    /// For the proxy's own use. The client sees neither its rows nor its warrant.
    pub fn select(&mut self, plan: Plan) -> Checked<Selected> {
        let selected = self.wait(self.proxy.light_client.select_uncached(plan))??;
        self.tell_of_lies(&selected.warrant.failures, selected.warrant.server);
        Ok(selected)
    }

    /// Reads what the last commit wrote. If that fails, the error is the one that tells a client not to redo a write.
    pub fn read_after_commit(&mut self, reading: Checked<PagedQuery>) -> Checked<Rows> {
        let warrant = self.warrant.clone();
        let rows = reading.and_then(|reading| self.read(reading, PagedQuery::finish));
        self.warrant = warrant;
        rows.map_err(|_| {
            Problem::new(
                "08007",
                format!("the write committed, but its rows could not be counted or returned: {}", self.warrant),
            )
            .hint("do not redo it")
        })
    }

    /// Waits before a transaction that has aborted is tried again. Its client will never be told of that abort.
    pub fn back_off(&mut self) -> Checked<()> {
        self.settled.transactions.pop().into_iter().for_each(|id| self.proxy.light_client.forget(id));
        self.wait(async { tokio::time::sleep(self.retry_after).await })
    }

    /// Succeeds only with the proof that it committed.
    pub fn commit(&mut self, intent: TransactionBody) -> Checked<Version> {
        let receipt = self.commit_quietly(intent)?;
        self.notices.extend(receipt.proposal.map(|proposal| Problem::new("00000", format!("proposal {proposal}"))));
        Ok(receipt.version)
    }

    /// The same, but the client is not told of a proposal's id.
    pub fn commit_quietly(&mut self, intent: TransactionBody) -> Checked<Receipt> {
        let light_client = self.proxy.light_client.for_write_after(self.waited.take());
        let signed = self.wait(light_client.sign(self.key()?, intent))??;
        let id = signed.id();
        self.batch_record.iter_mut().try_for_each(|record| record.note_transaction(id))?;
        // Not 40003, since many programs try again after any error of class 40.
        let unknown = |reason: &str| {
            Problem::new("08007", format!("the outcome of transaction {id} is unknown: {reason}"))
                .hint(format!("It may yet commit. Before you redo it, ask: troth outcome {id}"))
        };
        // The home may have it all the same, and whoever settles what is outstanding there will then send it.
        light_client.keep(&signed).map_err(|error| unknown(&error.to_string()))?;
        let outcome = self.wait(light_client.send(&signed));
        self.retry_after =
            outcome.iter().find_map(|outcome| light_client.wait_before_retry(outcome)).unwrap_or_default();
        let (receipt, warrant) = match outcome {
            Err(_) => return Err(unknown("it was cancelled after it was sent")),
            Ok(Outcome::Unknown(error)) => return Err(unknown(&error.to_string())),
            Ok(Outcome::Expired(_)) => {
                self.settled.transactions.push(id);
                let expired = format!("expired: no block includes transaction {id}, and none ever can");
                return Err(Problem::new("40000", expired).hint("it is safe to redo"));
            }
            Ok(Outcome::Included { receipt, warrant }) => (receipt, warrant),
        };
        self.settled.transactions.push(id);
        self.tell_of_lies(&warrant.failures, warrant.server);
        self.was_outdated = matches!(receipt.ending, Ending::Aborted(Reason::TableAltered { .. }));
        let (ending, result) = match &receipt.ending {
            Ending::Committed => ("committed", Ok(receipt.clone())),
            Ending::Aborted(reason) => ("aborted", Err(Problem::aborted(reason))),
            Ending::Rejected(reason) => ("rejected", Err(Problem::rejected(reason))),
        };
        self.has_committed = result.is_ok();
        let signers = words::count(warrant.header.signers().len() as u64, "signer");
        self.warrant =
            format!("{ending} · height {} · {signers} · transaction {id}", words::number(receipt.version.height().0));
        if let Some(proposal) = receipt.proposal {
            self.warrant += &format!(" · proposal {proposal}");
        }
        result
    }

    pub fn was_outdated(&self) -> bool {
        self.was_outdated
    }

    pub fn has_settled(&self) -> bool {
        !(self.settled.transactions.is_empty() && self.settled.batches.is_empty())
    }

    /// Call it after the flush that says that the proxy is ready. The first write to a socket whose peer has gone succeeds, and
    /// only the next fails. So a flush confirms its own news only if the client `was_waiting` for it.
    pub fn forget_settled(&mut self, was_waiting: bool) {
        let earlier = mem::replace(&mut self.unconfirmed, mem::take(&mut self.settled));
        for endings in [earlier].into_iter().chain(was_waiting.then(|| mem::take(&mut self.unconfirmed))) {
            endings.transactions.into_iter().for_each(|id| self.proxy.light_client.forget(id));
            endings.batches.into_iter().for_each(BatchRecord::remove);
        }
    }

    /// Moves `batches` past the rows of an earlier run that was cut off.
    pub fn begin_batches(&mut self, batches: &mut Batches) -> Checked<Resumption> {
        let (record, resumption) = self.wait(self.proxy.light_client.resume_batches(batches))??;
        self.batch_record = record;
        self.notices.extend(words::resumption(resumption, batches).map(|note| Problem::new("01000", note)));
        Ok(resumption)
    }

    pub fn end_batches(&mut self) {
        self.settled.batches.extend(self.batch_record.take());
    }

    /// Most drivers hide notices, so the proxy says it aloud as well.
    fn tell_of_lies(&mut self, failures: &[Failure], truthful: usize) {
        for lie in failures.iter().filter(|failure| failure.fault.is_lie()) {
            let caught = format!("Caught: {lie}. Server {truthful} answered instead.");
            (self.proxy.note)(&caught);
            self.notices.push(Problem::new("01000", caught));
        }
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> Checked<T> {
        if self.has_committed {
            return Ok(self.proxy.runtime.block_on(work));
        }
        let mut is_cancelled = self.is_cancelled.subscribe();
        self.proxy.runtime.block_on(async {
            tokio::select! {
                done = work => Ok(done),
                _ = is_cancelled.wait_for(|is_cancelled| *is_cancelled) => Err(Problem::cancelled()),
                Some(()) = OptionFuture::from(self.deadline.map(tokio::time::sleep_until)) => {
                    Err(Problem::timed_out())
                }
            }
        })
    }
}

fn spool_page(spool: &mut Spool, fields: &[Field], page: Page) -> Checked<()> {
    for row in page.rows {
        spool.push(&fields.iter().zip(row).map(|(field, datum)| field.text(datum)).collect())?;
    }
    Ok(())
}
