//! From an intent to a signed transaction, and from that to its proven outcome.

use crate::{
    Client, Error, Invalid, LightClientOn, Outcome, PagedQuery, Platform, TooLarge, TransactionBody,
    TransactionBuilder, Unsent, budget::Budget,
};
use std::time::Duration;
use troth_model::{
    Datum, Ending, Hash, Height, History, PublicKey, SecretKey, SignedTransaction, Timestamp, Transaction,
    TransactionId,
};
use troth_sql::{Command, WritePlan};

const LATENESS_MAX: Duration = Duration::from_secs(1);

impl<D: Platform> LightClientOn<D> {
    /// The transaction of one write with `ON CONFLICT` or `RETURNING`. This reads whatever the write depends on.
    pub async fn resolve(&self, plan: &WritePlan) -> Result<TransactionBody, Unsent> {
        self.resolve_at(plan, None).await
    }

    /// Without a `height`, it reads the present.
    async fn resolve_at(&self, plan: &WritePlan, height: Option<Height>) -> Result<TransactionBody, Unsent> {
        let mut builder = TransactionBuilder::default();
        builder.skip_checks();
        if let Some(reading) = builder.run(plan.for_effect(), &self.catalogue())? {
            let mut reading = height.into_iter().fold(reading, PagedQuery::pinned_at);
            self.complete(&mut reading).await?;
            builder.finish(reading);
        }
        Ok(builder.close()?)
    }

    /// Starts on the rows that `write` returns, given the transaction in which it was the only write to its table.
    pub async fn returned(&self, write: Command, id: TransactionId) -> Result<PagedQuery, Unsent> {
        let mut plan = match write {
            Command::PlannedWrite(plan) if !plan.headings.is_empty() => plan,
            _ => return Err(Invalid::NotReturning.into()),
        };
        match self.outcome(id).await {
            Outcome::Included { receipt, .. } if receipt.ending == Ending::Committed => {
                // Nothing that the write's query read had changed by the block before, so that gives its rows in their order.
                if plan.lacks_order() {
                    match self.resolve_at(&plan, Some(Height(receipt.version.height().0 - 1))).await {
                        Ok(body) => plan.follow(&self.catalogue(), body.computed_insert),
                        // The query cannot be repeated, as after an erasure. The rows themselves can still be read.
                        Err(Unsent::Unanswered(Error::Answer(_)) | Unsent::Invalid(_)) => {}
                        Err(error) => return Err(error),
                    }
                }
                Ok(PagedQuery::returned_later(plan, receipt.version, &self.catalogue()).map_err(Invalid::from)?)
            }
            Outcome::Unknown(error) => Err(error.into()),
            _ => Err(Invalid::NotCommitted.into()),
        }
    }

    /// The expiry counts from [`Self::time`]. By a fast wall clock it could let a liar keep the write for a day.
    pub async fn sign(&self, key: &SecretKey, intent: impl Into<TransactionBody>) -> Result<SignedTransaction, Unsent> {
        let (transaction, history) = self.unsigned(key.public(), intent).await?;
        Ok(transaction.sign(history, key))
    }

    /// The same, for a key that is held elsewhere. It comes with the history to sign it for.
    pub async fn unsigned(
        &self,
        signer: PublicKey,
        intent: impl Into<TransactionBody>,
    ) -> Result<(Transaction, History), Unsent> {
        // It would be signed for a history that has ended, and be left in the home with an unknown outcome.
        if let Some(restart) = self.client().restart() {
            return Err(crate::Error::Restarted(restart).into());
        }
        // Asking for the time may bring another catalogue or history than the writes were planned under.
        let (mut intent, catalogue) = (intent.into(), self.catalogue());
        self.note_history(&mut intent.meaning);
        // The usual life only has to outlast the timeout, but a life that the caller has chosen is a promise.
        let time = if self.limits().life.is_some() { self.earliest_time().await? } else { self.time().await? };
        self.writers().iter().for_each(|writer| writer.note_sent(&intent.statements));
        self.client().check_history_is(intent.meaning.history)?;
        let history = self.client().history_of(&intent);
        Ok((Client::unsigned(signer, intent, &catalogue, time.after(self.limits().life()), self.salt())?, history))
    }

    /// Like [`Self::time`], but a request that was held up on its way out makes it at most [`LATENESS_MAX`] too late.
    async fn earliest_time(&self) -> Result<Timestamp, Error> {
        // A slow reading would otherwise shorten the life of every write for minutes.
        self.client().clock.fix.take_if(|fix| fix.round_trip > LATENESS_MAX);
        let latest = self.time().await?;
        let excess = self.client().clock.fix.map_or(Duration::ZERO, |fix| fix.round_trip.saturating_sub(LATENESS_MAX));
        Ok(Timestamp(latest.0.saturating_sub(excess.as_millis() as u64)))
    }

    /// For when no server tells the time. The expiry counts from the newest header seen, so it may be past already.
    pub fn sign_offline(
        &self,
        key: &SecretKey,
        intent: impl Into<TransactionBody>,
    ) -> Result<SignedTransaction, TooLarge> {
        let client = self.client();
        let time = client.memory.newest.as_ref().map_or(Timestamp(0), |newest| newest.header().time);
        client.sign(key, intent, time, self.salt())
    }

    /// Only asks how a transaction ended.
    pub async fn outcome(&self, id: TransactionId) -> Outcome {
        self.run(self.task(id)).await.into()
    }

    /// Tells [`crate::Backoff`] how a transaction that read has ended. If it is worth trying again, says after how long.
    ///
    /// Only an abort is. A rejection would only recur, an expiry means that the network is already struggling, and a
    /// transaction whose outcome is unknown may yet commit.
    pub fn wait_before_retry(&self, outcome: &Outcome) -> Option<Duration> {
        match outcome.ending()? {
            Ending::Aborted(_) => return Some(self.backoff().lost()),
            Ending::Committed => self.backoff().won(),
            Ending::Rejected(_) => {}
        }
        None
    }

    pub fn network(&self) -> Hash {
        self.client().signature_cache.trust().id()
    }

    /// The history in which this client signs transactions and counts heights.
    pub fn history(&self) -> History {
        self.client().history()
    }

    /// Whether it has seen a header of a history that the network has left, and so accepts no more.
    pub fn is_left_behind(&self) -> bool {
        self.client().restart().is_some()
    }

    fn salt(&self) -> [u8; 16] {
        let random = self.platform.random();
        std::array::from_fn(|n| random[n])
    }

    /// However often a transaction is sent, it applies at most once.
    ///
    /// Servers refuse a stranger's key without a receipt, so that strangers cannot fill the state. Once many have
    /// refused, there is no need to wait for those that are down: the list of keys proves whether they were right.
    pub async fn send(&self, transaction: &SignedTransaction) -> Outcome {
        self.for_one_write().send_in_time(transaction).await
    }

    /// Sends a transaction that an earlier run may have signed, once a server has shown that it continues this client's
    /// history. A copy of a network has the same id, so the original would execute what was signed for the copy.
    pub async fn resend(&self, transaction: &SignedTransaction) -> Outcome {
        let light_client = self.for_one_write();
        match light_client.header(Height(0)).await {
            Ok(_) => light_client.send_in_time(transaction).await,
            Err(error) => Outcome::Unknown(error),
        }
    }

    async fn send_in_time(&self, transaction: &SignedTransaction) -> Outcome {
        let budget = &self.budget();
        self.find_live_server(budget).await;
        let mut outcome = self.deliver(transaction, budget).await;
        if let Outcome::Included { receipt, .. } = &mut outcome {
            receipt.ending.restore_text(transaction);
        }
        outcome
    }

    async fn deliver(&self, transaction: &SignedTransaction, budget: &Budget) -> Outcome {
        let quorum = self.client().signature_cache.trust().committee().quorum();
        let refusals = match self.run_on(budget, self.task(transaction.clone()).until_refused_by(quorum)).await {
            Err(refusals @ Error::Refused(_)) => refusals,
            ended => return ended.into(),
        };
        match self.prove_unknown(transaction.signer()).await {
            Ok(Some(unknown)) => return Outcome::Unknown(unknown),
            Ok(None) => {}
            Err(_) => return Outcome::Unknown(refusals),
        }
        // A revocation is taken even then, so the others are still asked.
        let over_quota = self.prove_over_quota(transaction.signer()).await;
        let mut ended = self.run_on(budget, self.task(transaction.clone())).await.map_err(|error| match error {
            Error::Refused(_) | Error::Timeout(_) => over_quota.unwrap_or(error),
            other => other,
        });
        ended.iter_mut().for_each(|accepted| accepted.warrant.recall(refusals.failures().to_vec()));
        ended.into()
    }

    async fn prove_over_quota(&self, key: PublicKey) -> Option<Error> {
        let sql = "SELECT k.member, (time_ms + (used_bytes - quota_bytes + 1) * 86400000 / bytes_per_day) / 1000 + 1 \
                   FROM troth_keys k JOIN troth_quotas q ON q.member = k.member WHERE key = $1 AND used_bytes >= quota_bytes";
        let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[Datum::Bytes(key.0.into())], &self.catalogue()) else {
            return None;
        };
        let found = self.select_uncached(plan).await.ok()?;
        let [Datum::Integer(member), Datum::Integer(room_at)] = found.rows.first()?[..] else { return None };
        let (member, room_at) = (member as i64, room_at as i64);
        (room_at > found.warrant.header.header().time.int() / 1000).then_some(Error::OverQuota { member, room_at })
    }

    async fn prove_unknown(&self, key: PublicKey) -> Result<Option<Error>, Error> {
        let sql = "SELECT member FROM troth_keys WHERE key = $1";
        let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[Datum::Bytes(key.0.into())], &self.catalogue()) else {
            return Ok(None);
        };
        let members = self.select_uncached(plan).await?;
        Ok(members.rows.is_empty().then_some(Error::UnknownKey { key, height: members.warrant.as_of }))
    }
}
