//! From a signed transaction to its outcome, also across a restart.

use super::Phone;
use crate::{Error, Outcome};
use troth_model::{Datum, PublicKey, SignedTransaction, TransactionId};
use troth_sql::Command;

impl Phone {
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
        self.home.iter().try_for_each(|home| home.outbox.keep(transaction).map_err(|error| home.unusable(error)))
    }

    /// What has been kept and not forgotten, by this process or an earlier one.
    pub fn outstanding(&self) -> Result<Vec<TransactionId>, Error> {
        self.home.as_ref().map_or(Ok(Vec::new()), |home| home.outbox.ids().map_err(|error| home.unusable(error)))
    }

    /// Sends the transaction again if it is kept here, and otherwise only asks how it ended.
    pub async fn settle(&self, id: TransactionId) -> Outcome {
        match self.home.as_ref().and_then(|home| home.outbox.get(id)) {
            Some(transaction) => self.send(&transaction).await,
            None => self.run(self.errand(id)).await.into(),
        }
    }

    pub fn forget(&self, id: TransactionId) {
        self.home.iter().for_each(|home| home.outbox.forget(id));
    }

    /// Servers refuse a stranger's key without a receipt, so that strangers cannot fill the state. Once many have
    /// refused, there is no need to wait for those that are down: the list of keys proves whether they were right.
    async fn send(&self, transaction: &SignedTransaction) -> Outcome {
        let (quorum, key) = (self.servers.certifier.trust().committee().quorum(), transaction.transaction().signer);
        let refusals = match self.run(self.errand(transaction.clone()).until_refused_by(quorum)).await {
            Err(refusals @ Error::Refused(_)) => refusals,
            ended => return ended.into(),
        };
        match self.prove_unknown(key).await {
            Ok(Some(unknown)) => return Outcome::Unknown(unknown),
            Ok(None) => {}
            Err(_) => return Outcome::Unknown(refusals),
        }
        let mut ended = self.run(self.errand(transaction.clone())).await;
        ended.iter_mut().for_each(|accepted| accepted.warrant.recall(refusals.failures().to_vec()));
        ended.into()
    }

    async fn prove_unknown(&self, key: PublicKey) -> Result<Option<Error>, Error> {
        let sql = "SELECT member FROM troth_keys WHERE key = $1";
        let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[Datum::Bytes(key.0.into())], &self.catalogue()) else {
            return Ok(None);
        };
        let members = self.select(plan).await?;
        Ok(members.rows.is_empty().then_some(Error::UnknownKey { key, height: members.warrant.as_of }))
    }
}
