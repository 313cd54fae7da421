//! From a signed transaction to its outcome, also across a restart.

use super::LightClient;
use crate::{Error, Outcome};
use troth_model::{SignedTransaction, TransactionId};

impl LightClient {
    /// However often a transaction is submitted, it applies at most once.
    /// A phone with a home keeps it there from before it is sent until its outcome is proven.
    pub async fn submit(&self, transaction: &SignedTransaction) -> Outcome {
        if let Err(error) = self.keep(transaction) {
            return Outcome::Unknown(error);
        }
        let outcome = self.send(transaction).await;
        if !matches!(outcome, Outcome::Unknown(_)) {
            self.forget(transaction.id());
        }
        outcome
    }

    /// This, [`Self::settle`] and [`Self::forget`] are the steps of [`Self::submit`], for a caller with a home who must
    /// record the outcome before it is forgotten.
    pub fn keep(&self, transaction: &SignedTransaction) -> Result<(), Error> {
        self.platform
            .home
            .iter()
            .try_for_each(|home| home.outbox.keep(transaction).map_err(|error| home.unusable(error)))
    }

    /// Undoes [`Self::forget`] for a transaction that has ended, if its outcome may not have been recorded after all.
    pub fn keep_id(&self, id: TransactionId) -> Result<(), Error> {
        self.platform
            .home
            .iter()
            .try_for_each(|home| home.outbox.keep_as(id, &[]).map_err(|error| home.unusable(error)))
    }

    /// What has been kept and not forgotten, by this process or an earlier one.
    pub fn outstanding(&self) -> Result<Vec<TransactionId>, Error> {
        self.platform
            .home
            .as_ref()
            .map_or(Ok(Vec::new()), |home| home.outbox.ids().map_err(|error| home.unusable(error)))
    }

    /// Sends the transaction again if it is kept here, and otherwise only asks how it ended.
    pub async fn settle(&self, id: TransactionId) -> Outcome {
        match self.platform.home.as_ref().and_then(|home| home.outbox.get(id)) {
            Some(transaction) => self.resend(&transaction).await,
            None => self.outcome(id).await,
        }
    }

    pub fn forget(&self, id: TransactionId) {
        self.platform.home.iter().for_each(|home| home.outbox.forget(id));
    }
}
