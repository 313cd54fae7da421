//! Sending the groups of a checked file.
//!
//! It works in rounds: sign a number of batches, store them, send them side by side, and wait for every receipt. A run
//! that finds a stored round sends the very same transactions again, so each applies once and tells how it ended.
//! A [`Window`] keeps what is sent at once within what the link has shown that it can carry.
//!
//! A plan that rests on a comparison with the table is *guarded*: its transactions go one at a time, and each is aborted
//! if anyone else has meanwhile written among the rows that were compared. So two homes cannot both add one line.

use super::{
    groups::Groups,
    progress::{BadLine, Batch, Fate, Progress},
    record::Record,
    window::Window,
};
use anyhow::{Result, bail, ensure};
use futures_util::{TryStreamExt, future, stream::FuturesOrdered};
use indicatif::ProgressBar;
use std::{
    cell::{Cell, RefCell},
    io::{self, Write},
    time::Instant,
};
use troth_client::{Error, LightClient, Outcome, TransactionBody};
use troth_model::{
    ColumnId, Comparison, Condition, Ending, Height, History, Range, Reads, Reason, SecretKey, SignedTransaction,
    Statement, TableId, Version,
};
use troth_terminal::show;

/// So many rounds in a row in which everything expired mean that the network is taking no writes.
const IDLE_ROUNDS_MAX: u32 = 3;
/// The validators execute one round while the receipts of the other come back and the next is signed and ordered.
const ROUNDS_AT_ONCE: usize = 2;
/// So many rejected lines before any has committed mean that the fault is not the lines'. Each costs the member some quota.
const HOPELESS_LINES: u64 = 50;

pub struct Sender<'a> {
    pub light_client: &'a LightClient,
    /// The one that the table was read in. Nothing is signed for another.
    pub history: History,
    pub key: SecretKey,
    pub table: TableId,
    /// When the table was last altered, by the catalogue that the file is read by.
    pub altered_at: Height,
    pub bar: &'a ProgressBar,
    pub window: Window,
    /// Selects the rows that the plan was compared with, and says up to which version they are known.
    pub guard: RefCell<Option<(Condition, Version)>>,
    /// A guard has aborted a transaction, so the plan must be made again.
    pub is_overtaken: Cell<bool>,
    /// A batch has needed too much work, so the later ones must be smaller.
    pub has_met_work_limit: Cell<bool>,
    /// Whether to go on although every line so far was rejected.
    pub persists: bool,
}

impl Sender<'_> {
    /// Ends early if it is overtaken.
    pub async fn send_all(&self, mut groups: Groups, progress: &mut Progress, record: &Record) -> Result<()> {
        progress.is_serial = self.guard.borrow().is_some();
        let mut idle_rounds = 0;
        let mut on_their_way = FuturesOrdered::new();
        loop {
            while on_their_way.len() < ROUNDS_AT_ONCE {
                let has_extra_work = self.light_client.catalogue().rules().extra_change_work > 0;
                progress.has_large_batches = has_extra_work && !self.has_met_work_limit.get();
                while progress.wants_more()
                    && let Some(group) = groups.read()?
                {
                    progress.take(group).into_iter().try_for_each(|line| print(self.bar, line))?;
                }
                let next = if on_their_way.is_empty() { Progress::round } else { Progress::further_round };
                let round = self.sign(next(progress, self.window.bytes())).await?;
                // Nothing is sent before this, and every bad line so far has been printed.
                record.store(progress)?;
                if round.is_empty() {
                    break;
                }
                on_their_way.push_back(async move { self.send(&round, false).await });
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
            if self.is_overtaken.get() {
                return Ok(());
            }
            let rejected = progress.rejected();
            if progress.imported == 0 && rejected >= HOPELESS_LINES && progress.ended_at().is_none() && !self.persists {
                progress.abandon_plan();
                record.store(progress)?;
                bail!(
                    "the servers have rejected all {rejected} lines so far, so nothing was imported and the rest was not \
                     sent. Mend the cause and run this again, or give --skip-bad-lines to try every line"
                );
            }
            ensure!(idle_rounds < IDLE_ROUNDS_MAX, "the transactions keep expiring; run this again later to go on");
        }
    }

    /// Learns how the transactions of an earlier run ended, so that the table shows all that this run need not send.
    pub async fn settle_and_start_over(&self, progress: &mut Progress, needs_guard: bool) -> Result<()> {
        let mut batches = progress.abandon_plan();
        let (fates, _) = self.send(&self.sign(&mut batches).await?, needs_guard).await?;
        let committed = batches.iter().zip(fates).filter(|(_, fate)| matches!(fate, Fate::Committed(_)));
        progress.imported +=
            committed.flat_map(|(batch, _)| &batch.groups).map(|group| group.rows.len() as u64).sum::<u64>();
        Ok(())
    }

    /// Servers refuse what a revoked key has signed. It may have committed before that, or else it will expire.
    async fn submit(&self, transaction: &SignedTransaction, needs_guard: bool) -> Outcome {
        if needs_guard && transaction.transaction().reads.is_none() {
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
                Some(bytes) => SignedTransaction::decode(self.history, bytes)?,
                None => {
                    let rows = groups.iter().flat_map(|group| group.rows.iter().cloned()).collect();
                    self.sign_guarded(vec![Statement::Insert { table: self.table, rows }], None).await?
                }
            };
            *signed = Some(transaction.bytes().to_vec());
            round.push(transaction);
        }
        Ok(round)
    }

    /// The guard covers the `further` rows too.
    pub async fn sign_guarded(
        &self,
        statements: Vec<Statement>,
        further: Option<Condition>,
    ) -> Result<SignedTransaction> {
        // Reads name only a height, and others may have written after this import's last transaction in the same block.
        let reads = self.guard.borrow().clone().map(|(rows, version)| {
            let rows = further.into_iter().fold(rows, |rows, further| Condition::Or(vec![rows, further]));
            let is_later = Condition::Compare(ColumnId::SINCE, Comparison::Greater, version.0.into());
            let range = Range { table: self.table, condition: Condition::And(vec![rows, is_later]), last: None };
            Reads { height: Height(version.height().0.saturating_sub(1)), ranges: vec![range] }
        });
        let mut meaning = troth_sql::Meaning::of_plan_at(self.altered_at);
        meaning.history = Some(self.history.name);
        let body = TransactionBody { stamped_at: None, computed_insert: None, meaning, reads, statements };
        Ok(self.light_client.sign(&self.key, body).await?)
    }

    /// Also returns the last rejection for being over the quota, beyond the key's scope or for an altered table, which is no fault of any line's.
    ///
    /// With `needs_guard`, a transaction that an earlier run signed without one is not sent again, but left to commit
    /// or to expire.
    pub async fn send(&self, round: &[SignedTransaction], needs_guard: bool) -> Result<(Vec<Fate>, Option<Reason>)> {
        let over_quota = Cell::new(None);
        let fate = async |transaction: &SignedTransaction| match self.submit(transaction, needs_guard).await {
            Outcome::Included { receipt, .. } => Ok(match receipt.ending {
                Ending::Committed => {
                    self.guard.borrow_mut().iter_mut().for_each(|(_, known)| *known = receipt.version);
                    Fate::Committed(receipt.version)
                }
                Ending::Aborted(reason @ Reason::TableAltered { .. }) => {
                    over_quota.set(Some(reason));
                    Fate::Expired
                }
                Ending::Aborted(_) => {
                    self.is_overtaken.set(true);
                    Fate::Expired
                }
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
                Ending::Rejected(why) => {
                    self.has_met_work_limit.update(|has_met| has_met || matches!(why, Reason::TooMuchWork { .. }));
                    Fate::Rejected(receipt.version, why.to_string())
                }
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
