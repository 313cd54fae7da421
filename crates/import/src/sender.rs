//! Sending the groups of a checked file.
//!
//! It works in rounds: sign a number of batches, store them, send them side by side, and wait for every receipt. A run
//! that finds a stored round sends the very same transactions again, so each applies once and tells how it ended.
//! A [`Window`] keeps what is sent at once within what the link has shown that it can carry.

use super::{
    groups::Groups,
    overtaken::Overtaken,
    progress::{BadLine, Batch, Fate, Progress},
    record::Record,
    window::Window,
};
use anyhow::{Result, bail, ensure};
use futures_util::{TryStreamExt, future, stream::FuturesOrdered};
use indicatif::ProgressBar;
use std::{
    cell::Cell,
    io::{self, Write},
    time::Instant,
};
use troth_client::{Error, LightClient, Outcome};
use troth_model::{Ending, Hash, Reason, SecretKey, SignedTransaction, Statement, TableId};
use troth_terminal::show;

/// So many rounds in a row in which everything expired mean that the network is taking no writes.
const IDLE_ROUNDS_MAX: u32 = 3;
/// The validators execute one round while the receipts of the other come back and the next is signed and ordered.
const ROUNDS_AT_ONCE: usize = 2;

pub struct Sender<'a> {
    pub light_client: &'a LightClient,
    pub network: Hash,
    pub key: SecretKey,
    pub table: TableId,
    pub bar: &'a ProgressBar,
    pub window: Window,
}

impl Sender<'_> {
    pub async fn send_all(
        &self,
        mut groups: Groups,
        overtaken: &Overtaken,
        progress: &mut Progress,
        record: &Record,
    ) -> Result<()> {
        progress.revise_unsigned(|group| overtaken.remove_from(group));
        let mut idle_rounds = 0;
        let mut on_their_way = FuturesOrdered::new();
        loop {
            while on_their_way.len() < ROUNDS_AT_ONCE {
                while progress.wants_more()
                    && let Some(mut group) = groups.read()?
                {
                    overtaken.remove_from(&mut group.readable);
                    progress.take(group).into_iter().try_for_each(|line| print(self.bar, line))?;
                }
                let next = if on_their_way.is_empty() { Progress::round } else { Progress::further_round };
                let round = self.sign(next(progress, self.window.bytes())).await?;
                // Nothing is sent before this, and every bad line so far has been printed.
                record.store(progress)?;
                if round.is_empty() {
                    break;
                }
                on_their_way.push_back(async move { self.send(&round, &Overtaken::default()).await });
            }
            let Some((mut fates, mut over_quota)) = on_their_way.try_next().await? else { return Ok(()) };
            // A batch that did not commit is sent again, and nothing after it may be on its way then.
            while !fates.iter().all(|fate| matches!(fate, Fate::Committed(_)))
                && let Some((later_fates, later_over_quota)) = on_their_way.try_next().await?
            {
                fates.extend(later_fates);
                over_quota = later_over_quota.or(over_quota);
            }
            idle_rounds = if fates.iter().all(|fate| *fate == Fate::Expired) { idle_rounds + 1 } else { 0 };
            progress.settle(fates).into_iter().try_for_each(|line| print(self.bar, line))?;
            self.bar.set_message(show::count(progress.imported, "row"));
            self.bar.set_position(progress.imported + progress.bad);
            if let Some(reason) = over_quota {
                // Otherwise the next run would only learn of the same rejections.
                record.store(progress)?;
                bail!("{reason}; run this again then to go on");
            }
            ensure!(idle_rounds < IDLE_ROUNDS_MAX, "the transactions keep expiring; run this again later to go on");
        }
    }

    /// Learns how the transactions of an earlier run ended, so that the table shows all that this run need not send.
    pub async fn settle_and_start_over(&self, progress: &mut Progress, overtaken: &Overtaken) -> Result<()> {
        let mut batches = progress.abandon_plan();
        let (fates, _) = self.send(&self.sign(&mut batches).await?, overtaken).await?;
        let committed = batches.iter().zip(fates).filter(|(_, fate)| matches!(fate, Fate::Committed(_)));
        progress.imported +=
            committed.flat_map(|(batch, _)| &batch.groups).map(|group| group.rows.len() as u64).sum::<u64>();
        Ok(())
    }

    /// The same for a run that keeps its plan.
    pub async fn settle(&self, progress: &mut Progress, overtaken: &Overtaken) -> Result<()> {
        let (fates, _) = self.send(&self.sign(progress.signed()).await?, overtaken).await?;
        Ok(progress.settle(fates).into_iter().try_for_each(|line| print(self.bar, line))?)
    }

    /// Servers refuse what a revoked key has signed. It may have committed before that, or else it will expire.
    async fn submit(&self, transaction: &SignedTransaction, overtaken: &Overtaken) -> Outcome {
        if overtaken.count() > 0 {
            return self.light_client.outcome(transaction.id()).await;
        }
        match self.light_client.submit(transaction).await {
            Outcome::Unknown(Error::UnknownKey { .. }) if transaction.signer() != self.key.public() => {
                self.light_client.outcome(transaction.id()).await
            }
            outcome => outcome,
        }
    }

    async fn sign(&self, batches: &mut [Batch]) -> Result<Vec<SignedTransaction>> {
        let mut round = Vec::new();
        for Batch { groups, signed, .. } in batches {
            let transaction = match signed {
                Some(bytes) => SignedTransaction::decode(self.network, bytes)?,
                None => {
                    let rows = groups.iter().flat_map(|group| group.rows.iter().cloned()).collect();
                    self.light_client.sign(&self.key, vec![Statement::Insert { table: self.table, rows }]).await?
                }
            };
            *signed = Some(transaction.bytes().to_vec());
            round.push(transaction);
        }
        Ok(round)
    }

    /// Also returns the last rejection for being over the quota or beyond the key's scope, which is no fault of any line's.
    ///
    /// If lines were `overtaken` after the round was signed, it is not sent again, but left to commit or to expire.
    pub async fn send(
        &self,
        round: &[SignedTransaction],
        overtaken: &Overtaken,
    ) -> Result<(Vec<Fate>, Option<Reason>)> {
        let over_quota = Cell::new(None);
        let fate = async |transaction: &SignedTransaction| match self.submit(transaction, overtaken).await {
            Outcome::Included { receipt, .. } => Ok(match receipt.ending {
                Ending::Committed => Fate::Committed(receipt.version),
                Ending::Rejected(
                    reason @ (Reason::OverQuota { .. }
                    | Reason::KeyOverQuota { .. }
                    | Reason::KeyExpired { .. }
                    | Reason::WriteOutOfScope { .. }),
                ) => {
                    // The limits of the key that an earlier run had do not stop this one.
                    if transaction.signer() == self.key.public() {
                        over_quota.set(Some(reason));
                    }
                    Fate::Expired
                }
                Ending::Aborted(why) | Ending::Rejected(why) => Fate::Rejected(receipt.version, why.to_string()),
            }),
            Outcome::Expired(_) => Ok(Fate::Expired),
            Outcome::Unknown(error) => bail!("{error}; run this again to go on"),
        };
        // A round that an earlier run stored may be larger than the window.
        let mut fates = Vec::new();
        while fates.len() < round.len() {
            let rest = &round[fates.len()..];
            let (count, bytes) = self.window.fit(rest.iter().map(|transaction| transaction.bytes().len()));
            let began = Instant::now();
            fates.extend(future::try_join_all(rest[..count].iter().map(fate)).await?);
            self.window.carried(bytes, began.elapsed());
        }
        Ok((fates, over_quota.take()))
    }
}

pub fn print(bar: &ProgressBar, BadLine { line, why }: BadLine) -> io::Result<()> {
    bar.suspend(|| writeln!(io::stdout(), "line {line}: {}", show::inert(&why)))
}
