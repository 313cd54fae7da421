//! Reserving ids for a transaction, in a transaction of its own. That reads nothing, so it cannot abort.

use crate::{LightClientOn, Outcome, PagedQuery, Platform, WantedIds};
use std::sync::MutexGuard;
use troth_model::{
    Datum, Ending, GeneratedColumn, PublicKey, SecretKey, Signature, Statement, Timestamp, Transaction,
    system::id_ranges,
};
use troth_sql::{Command, Writer};

/// A client that signs with more keys than this forgets the oldest one's spare ids.
const WRITERS_MAX: usize = 64;

impl<D: Platform> LightClientOn<D> {
    /// The writer for the transactions that `key` will sign. They share its spare ids.
    pub fn writer(&self, key: PublicKey) -> Writer {
        let fresh = Writer::generating(key, self.network(), self.platform.random());
        let mut writers = self.writers();
        if let Some(known) = writers.iter().find(|writer| writer.key == key) {
            return known.clone();
        } else if writers.len() == WRITERS_MAX {
            writers.remove(0);
        }
        writers.push_mut(fresh).clone()
    }

    /// The same, for a key with which the client may reserve ids by itself.
    pub fn signing_writer(&self, key: &SecretKey) -> Writer {
        self.writer(key.public()).reserving(Some(key.clone()))
    }

    pub(super) fn writers(&self) -> MutexGuard<'_, Vec<Writer>> {
        self.writers.lock().expect("the client panicked")
    }

    /// Reserves any ids that `reading` wants. If that fails, validators number its rows, and its commit tells of the trouble.
    pub async fn reserve_ids<F>(&self, reading: &mut PagedQuery, sign: impl FnOnce(Vec<u8>) -> F)
    where
        F: Future<Output = Option<Signature>>,
    {
        if let Some(wanted) = reading.wanted_ids() {
            reading.use_ids(self.for_one_write().first_ids(wanted, sign).await.unwrap_or_default());
        }
    }

    async fn first_ids<F: Future<Output = Option<Signature>>>(
        &self,
        WantedIds { writer, now, counts }: WantedIds,
        sign: impl FnOnce(Vec<u8>) -> F,
    ) -> Option<Vec<(GeneratedColumn, i64)>> {
        let reserve = |&(of, count): &(GeneratedColumn, u16)| Statement::ReserveIds {
            table: of.table,
            column: of.column,
            count: writer.ids_to_reserve(of, count, now),
        };
        let (transaction, history) =
            self.unsigned(writer.key, Vec::from_iter(counts.iter().map(reserve))).await.ok()?;
        let signature = sign(transaction.message(history)).await?;
        let receipt = match self.send(&transaction.signed_with(history, |_| signature)).await {
            Outcome::Included { receipt, .. } if receipt.ending == Ending::Committed => receipt,
            _ => return None,
        };
        let sql = format!(
            "SELECT first_id, last_id, expiry_ms FROM {} WHERE _since = $1 ORDER BY column_id",
            id_ranges::NAME
        );
        let Ok(Command::Select(plan)) =
            troth_sql::parse(&sql, &[Datum::Integer(receipt.version.0.into())], &self.catalogue())
        else {
            return None;
        };
        let keep = |(&(of, count), row): (&(GeneratedColumn, u16), Vec<Datum>)| {
            let [Datum::Integer(first), Datum::Integer(last), Datum::Integer(expiry)] = row[..] else { return None };
            let date = Timestamp((expiry - Transaction::LIFE_MAX.as_millis() as i128) as u64);
            writer.keep_ids(of, (first as i64).saturating_add(count.into())..=last as i64, date);
            Some((of, first as i64))
        };
        counts.iter().zip(self.select_uncached(plan).await.ok()?.rows).map(keep).collect()
    }
}
