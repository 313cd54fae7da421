//! Transactions that read, and the loop that tries them again.

use super::LightClient;
use crate::{Outcome, TransactionBuilder, Unsent};
use troth_model::{Datum, Height, SecretKey};

/// An open transaction. Dropping it rolls it back: no server has heard of its writes.
#[derive(Debug)]
pub struct Transaction<'a> {
    light_client: &'a LightClient,
    draft: TransactionBuilder,
    /// Statements that were given to `run` and have not ended.
    unfinished: usize,
}

/// How the last try of [`LightClient::transact`] ended, and what its body returned.
#[derive(Debug)]
#[must_use]
pub struct Transacted<T> {
    pub value: T,
    pub outcome: Outcome,
    pub tries: u32,
}

impl LightClient {
    pub fn begin(&self) -> Transaction<'_> {
        Transaction { light_client: self, draft: TransactionBuilder::default(), unfinished: 0 }
    }

    /// Runs `body` and commits. If that is aborted, it waits as [`crate::Backoff`] says, and runs `body` on new reads.
    /// Nothing else is tried again.
    pub async fn transact<T, E: From<Unsent>>(
        &self,
        key: &SecretKey,
        tries_max: u32,
        mut body: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<Transacted<T>, E> {
        let writer = self.signing_writer(key);
        let mut tries = 0;
        loop {
            tries += 1;
            let mut transaction = self.begin();
            transaction.draft.set_writer(writer.clone());
            let value = body(&mut transaction).await?;
            let outcome = transaction.commit(key).await?;
            match self.wait_before_retry(&outcome).filter(|_| tries < tries_max) {
                Some(wait) => tokio::time::sleep(wait).await,
                None => return Ok(Transacted { value, outcome, tries }),
            }
        }
    }
}

impl Transaction<'_> {
    /// Runs one statement, and returns its rows: none, if it is a write. The transaction cannot commit after an error,
    /// unless it is rolled back to a savepoint. Nor can it if the future is dropped before it has ended.
    pub fn run(&mut self, sql: &str, parameters: &[Datum]) -> impl Future<Output = Result<Vec<Vec<Datum>>, Unsent>> {
        // This is counted outside the future, which `select!` may drop without ever polling it.
        self.unfinished += 1;
        async move {
            let rows = self.execute(sql, parameters).await;
            self.unfinished -= 1;
            rows
        }
    }

    async fn execute(&mut self, sql: &str, parameters: &[Datum]) -> Result<Vec<Vec<Datum>>, Unsent> {
        let command = self.light_client.parse(sql, parameters).await.inspect_err(|_| self.draft.spoil());
        let Some(mut reading) = self.draft.run(command?, &self.light_client.catalogue())? else {
            return Ok(Vec::new());
        };
        let rows = self.light_client.complete(&mut reading).await?;
        self.draft.finish(reading);
        Ok(rows)
    }

    /// See [`TransactionBuilder::skip_checks`].
    pub fn skip_checks(&mut self) {
        self.draft.skip_checks();
    }

    /// The height that it reads, once it has.
    pub fn height(&self) -> Option<Height> {
        self.draft.height()
    }

    pub async fn commit(mut self, key: &SecretKey) -> Result<Outcome, Unsent> {
        if self.unfinished > 0 {
            self.draft.spoil();
        }
        let light_client = self.light_client.for_one_write();
        let signed = light_client.sign(key, self.draft.close()?).await?;
        Ok(light_client.submit(&signed).await)
    }
}
