//! From a signed transaction to its outcome, also across a restart.

use super::LightClient;
use crate::{Error, Outcome};
use troth_model::{SignedTransaction, TransactionId};

impl LightClient {
    /// However often a transaction is submitted, it applies at most once.
    /// A phone with a home keeps it there from before it is sent until its outcome is proven.
    pub async fn submit(&self, transaction: &SignedTransaction) -> Outcome {
        let outcome = self.keep_and_send(transaction.clone()).await;
        if !matches!(outcome, Outcome::Unknown(_)) {
            self.forget(transaction.id());
        }
        outcome
    }

    /// This and [`Self::forget`] are the steps of [`Self::submit`], for a caller with a home who must record the outcome
    /// before it is forgotten. The call keeps the transaction, and its future sends it.
    pub fn keep_and_send(&self, transaction: SignedTransaction) -> impl Future<Output = Outcome> + use<> {
        let was_outstanding = self.kept(transaction.id()).is_some();
        let (kept, light_client) = (self.keep(&transaction), self.for_one_write());
        async move {
            match kept {
                Ok(()) if was_outstanding => light_client.resend(&transaction).await,
                Ok(()) => light_client.send(&transaction).await,
                Err(error) => Outcome::Unknown(error),
            }
        }
    }

    /// Makes the transaction outstanding.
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
        match self.kept(id) {
            Some(transaction) => self.resend(&transaction).await,
            None => self.outcome(id).await,
        }
    }

    fn kept(&self, id: TransactionId) -> Option<SignedTransaction> {
        self.platform.home.as_ref()?.outbox.get(id, self.history())
    }

    pub fn forget(&self, id: TransactionId) {
        self.platform.home.iter().for_each(|home| home.outbox.forget(id));
    }
}
