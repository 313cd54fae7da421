//! Transactions of several statements, which may read.

use crate::{
    background,
    error::{Result, TrothError, invalid},
    key::Key,
    phone::Phone,
    value::{self, Cell},
    writing::{Outcome, Signed},
};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};
use tokio::sync::Mutex;
use troth_client::TransactionBuilder;
use troth_sql::{Command, SavepointAction};

const ENDED: &str = "this transaction has ended: it was signed, another task used it, or a statement failed, was \
                     cancelled or was not awaited; begin again";

/// Its queries all show one height, together with its own writes. No server hears of those before it is whole, so to
/// roll it back, drop it. In Python and Kotlin it belongs to one task or coroutine, and a call from another spoils it.
#[derive(uniffi::Object)]
pub struct Transaction {
    phone: Arc<Phone>,
    /// Each call takes the draft out, and only a statement that succeeds or is rejected puts it back.
    draft: Mutex<Option<TransactionBuilder>>,
    /// Statements that have begun and not succeeded. One may be cancelled while it still waits for the draft.
    unfinished: AtomicUsize,
}

#[uniffi::export]
impl Phone {
    /// With the `key` that will sign it, a write to another member's row is rejected at once, and not only at the commit.
    /// The transaction can then also generate its own ids and UUIDs.
    #[uniffi::method(default(key = None))]
    pub fn begin(self: Arc<Self>, key: Option<Arc<Key>>) -> Transaction {
        let mut draft = TransactionBuilder::default();
        key.into_iter().for_each(|key| draft.set_writer(self.core.signing_writer(&key.0)));
        Transaction { phone: self, draft: Some(draft).into(), unfinished: 0.into() }
    }
}

#[uniffi::export]
impl Transaction {
    /// Gives the statement's rows: none, if it is a write. After an error or a cancellation the transaction cannot
    /// commit, except that `ROLLBACK TO` a savepoint undoes a write that was rejected.
    #[uniffi::method(default(parameters = []))]
    pub async fn run(&self, sql: String, parameters: Vec<Cell>) -> Result<Vec<Vec<Cell>>> {
        self.unfinished.fetch_add(1, Ordering::Relaxed);
        let mut place = self.draft.lock().await;
        let draft = place.take().ok_or_else(|| invalid(ENDED))?;
        let (draft, rows) = background::run(statement(self.phone.clone(), draft, sql, parameters)).await?;
        *place = Some(draft);
        self.unfinished.fetch_sub(1, Ordering::Relaxed);
        rows
    }

    /// Keeps it from being signed. The bindings call this when a statement fails before it reaches the library.
    pub fn abandon(&self) {
        self.unfinished.fetch_add(1, Ordering::Relaxed);
    }

    /// Signs it, and submits it. After an error nothing has been sent, but if this is cancelled it may still commit.
    pub async fn commit(&self, key: Arc<Key>) -> Result<Outcome> {
        let phone = self.phone.for_one_write();
        let signed = self.sign_on(phone.clone(), key).await?;
        phone.submit(signed).await
    }

    /// As the phone's method of this name. Kotlin calls it by itself.
    pub fn keep_outstanding(&self, id: String) -> Result<()> {
        self.phone.keep_outstanding(id)
    }

    /// Ends it, and sends nothing.
    pub async fn sign(&self, key: Arc<Key>) -> Result<Signed> {
        self.sign_on(self.phone.clone(), key).await
    }
}

impl Transaction {
    async fn sign_on(&self, phone: Arc<Phone>, key: Arc<Key>) -> Result<Signed> {
        let is_whole = || self.unfinished.load(Ordering::Relaxed) == 0;
        let draft = self.draft.lock().await.take().filter(|_| is_whole());
        let intent = draft.ok_or_else(|| invalid(ENDED))?.close()?;
        let signed = background::run(async move { phone.signed(&key, intent).await }).await?;
        // A task that the caller did not wait for may have given a statement meanwhile, which this lacks.
        if is_whole() { Ok(signed) } else { Err(invalid(ENDED)) }
    }
}

/// The inner error is a rejection, which the transaction outlives.
async fn statement(
    phone: Arc<Phone>,
    mut draft: TransactionBuilder,
    sql: String,
    parameters: Vec<Cell>,
) -> Result<(TransactionBuilder, Result<Vec<Vec<Cell>>>)> {
    let parameters = value::parameters(&sql, parameters)?;
    let command = phone.core.parse(&sql, &parameters).await?;
    if draft.has_failed() && !matches!(command, Command::Savepoint(SavepointAction::RollBackTo, _)) {
        return Err(invalid(ENDED));
    }
    let Some(mut reading) = draft.run(command, &phone.core.catalogue())? else { return Ok((draft, Ok(Vec::new()))) };
    match phone.core.complete(&mut reading).await.map_err(TrothError::from) {
        Ok(rows) => {
            draft.finish(reading);
            Ok((draft, Ok(value::rows(rows))))
        }
        Err(rejection @ TrothError::Rejected { .. }) => Ok((draft, Err(rejection))),
        Err(error) => Err(error),
    }
}
