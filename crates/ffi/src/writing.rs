//! Writes, and how they end.

use crate::{
    background,
    error::{Result, TrothError, invalid},
    key::Key,
    phone::Phone,
    value::Cell,
    warrant::Warrant,
};
use std::{sync::Arc, time::Duration};
use troth_client::{Action, TransactionBody};
use troth_model::{Ending, SignedTransaction, TransactionId};

/// A signed transaction, as plain data. However often it is submitted, it applies at most once.
#[derive(uniffi::Record)]
pub struct Signed {
    pub id: String,
    pub bytes: Vec<u8>,
}

/// How a transaction ended. A server's word is never an outcome: each of these is proven, or else it is unknown.
#[derive(uniffi::Enum)]
pub enum Outcome {
    /// It took effect, and all that it read was still true. After a `PROPOSE`, `proposal` is the new proposal's id.
    Committed { id: String, height: u64, warrant: Warrant, proposal: Option<String> },
    /// Another write changed what it had read. Wait as long as this says, and begin again.
    Aborted { id: String, height: u64, reason: String, retry_after: Duration, warrant: Warrant },
    /// It broke a rule, and changed nothing. `reason` is for people; programs go by `code` and `constraint`.
    Rejected { id: String, height: u64, reason: String, code: String, constraint: Option<String>, warrant: Warrant },
    /// No block includes it, and none ever can. Sign it anew.
    Expired { id: String, warrant: Warrant },
    /// It may have committed, or may yet. Do not redo it: settle it later.
    Unknown { id: String, error: TrothError },
}

#[uniffi::export]
impl Phone {
    /// Signs one statement, and submits it. After an error nothing has been sent, but a cancelled write may commit.
    #[uniffi::method(default(parameters = []))]
    pub async fn write(self: Arc<Self>, key: Arc<Key>, sql: String, parameters: Vec<Cell>) -> Result<Outcome> {
        let phone = self.for_one_write();
        let signed = phone.clone().sign(key, sql, parameters).await?;
        phone.submit(signed).await
    }

    /// Sends nothing, but may ask for the network's time, from which the transaction's life counts.
    #[uniffi::method(default(parameters = []))]
    pub async fn sign(self: Arc<Self>, key: Arc<Key>, sql: String, parameters: Vec<Cell>) -> Result<Signed> {
        background::run(async move {
            match self.action(&sql, parameters).await? {
                Action::Commit(intent) => self.signed(&key, intent).await,
                Action::Write(plan) => self.signed(&key, self.core.resolve(&plan).await?).await,
                Action::Batches(_) => Err(invalid(troth_client::Invalid::Batches)),
                _ => Err(invalid("this is not a write; use `query`, or `begin` a transaction")),
            }
        })
        .await
    }

    /// The home keeps the transaction from before it is sent until its outcome is proven.
    pub async fn submit(self: Arc<Self>, signed: Signed) -> Result<Outcome> {
        let phone = self.clone();
        // Once a cancellation has returned, the transaction is either outstanding or will never be sent.
        let (id, outcome) = background::run_prepared(move || {
            let transaction = SignedTransaction::decode(phone.core.history(), &signed.bytes).ok();
            let transaction = transaction
                .filter(|transaction| transaction.id().to_string() == signed.id && transaction.is_signed())
                .ok_or_else(|| invalid("this signed transaction is damaged, or is of another network or history"));
            let sending = transaction.map(|transaction| (transaction.id(), phone.core.keep_and_send(transaction)));
            async move {
                let (id, outcome) = sending?;
                Result::<_>::Ok((id, outcome.await))
            }
        })
        .await?;
        Ok(self.hand_over(id, outcome))
    }

    /// The ids of what was submitted and has no proven outcome yet, by this phone or an earlier one with its home.
    pub async fn outstanding(self: Arc<Self>) -> Result<Vec<String>> {
        background::run(async move { Ok(self.core.outstanding()?.iter().map(ToString::to_string).collect()) }).await
    }

    /// Makes a transaction outstanding again, whose outcome may have been lost on its way. Kotlin calls this by itself.
    pub fn keep_outstanding(&self, id: String) -> Result<()> {
        Ok(self.core.keep_id(TransactionId::parse(self.core.network(), &id).map_err(invalid)?)?)
    }

    /// Finds out how any transaction ended. One that is outstanding is sent again, which never applies it twice.
    pub async fn settle(self: Arc<Self>, id: String) -> Result<Outcome> {
        let id = TransactionId::parse(self.core.network(), &id).map_err(invalid)?;
        let phone = self.clone();
        let outcome = background::run(async move { phone.core.settle(id).await }).await;
        Ok(self.hand_over(id, outcome))
    }
}

impl Phone {
    pub(crate) async fn signed(&self, key: &Key, intent: TransactionBody) -> Result<Signed> {
        let transaction = self.core.sign(&key.0, intent).await?;
        Ok(Signed { id: transaction.id().to_string(), bytes: transaction.bytes().to_vec() })
    }

    /// This must run on the caller's thread, as the call's last step. A call that is cancelled once its outcome has
    /// been proven tells nobody, and so must leave the transaction outstanding.
    fn hand_over(&self, id: TransactionId, outcome: troth_client::Outcome) -> Outcome {
        if !matches!(outcome, troth_client::Outcome::Unknown(_)) {
            self.core.forget(id);
        }
        let (id, retry_after) = (id.to_string(), self.core.wait_before_retry(&outcome).unwrap_or_default());
        match outcome {
            troth_client::Outcome::Included { receipt, warrant } => {
                let (height, warrant) = (receipt.version.height().0, warrant.into());
                match receipt.ending {
                    Ending::Committed => {
                        Outcome::Committed { id, height, warrant, proposal: receipt.proposal.map(|id| id.to_string()) }
                    }
                    Ending::Aborted(reason) => {
                        Outcome::Aborted { id, height, reason: reason.to_string(), retry_after, warrant }
                    }
                    Ending::Rejected(reason) => Outcome::Rejected {
                        id,
                        height,
                        reason: reason.to_string(),
                        code: reason.code().into(),
                        constraint: reason.constraint().map(ToString::to_string),
                        warrant,
                    },
                }
            }
            troth_client::Outcome::Expired(warrant) => Outcome::Expired { id, warrant: warrant.into() },
            troth_client::Outcome::Unknown(error) => Outcome::Unknown { id, error: error.into() },
        }
    }
}
