//! Reading what a transaction will need before its turn comes, so that a block need not wait for the disk.
//!
//! Transactions run one at a time, on one thread. Meanwhile the others prepare the transactions that come next.
//! None of this is charged, and none of it can change a result.

use super::{claims::Foreseen, foresight::Foresight, paths_ahead::PathsAhead, tables::pinned_primary_key, work};
use crate::State;
use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use troth_model::{
    Cell, SignedTransaction, Statement, TableId, Transaction,
    row::{self, Cells},
};
use troth_trie::StoreError;

/// What a row that is read ahead is reckoned to cost.
const UNITS_PER_ROW: u64 = 20;
/// Of one transaction.
const ROWS_MAX: usize = 64;
/// Of those that are read for a transaction that may fail at once, and so pay no more than its least charge.
const UNPAID_ROWS_MAX: usize = 4;

/// A batch is enough work to be worth handing to another thread.
pub const BATCH_TRANSACTIONS: usize = 32;

/// A block's first transactions, in batches that any thread may prepare while earlier ones run.
pub struct ReadAhead<'a> {
    parent: &'a State,
    /// By their places among the candidates. Those that will not run are left out.
    likely: &'a [Option<&'a Transaction>],
    foresight: Foresight<'a>,
    prepared: Vec<OnceLock<Prepared>>,
    next_batch: AtomicUsize,
}

type Prepared = Result<(Foreseen, PathsAhead), StoreError>;

impl<'a> ReadAhead<'a> {
    pub fn new(parent: &'a State, likely: &'a [Option<&'a Transaction>]) -> Self {
        let foresight = Foresight::new(parent, likely.iter().flatten().count());
        let prepared = likely.chunks(BATCH_TRANSACTIONS).map(|_| OnceLock::new()).collect();
        Self { parent, likely, foresight, prepared, next_batch: 0.into() }
    }

    pub fn batches(&self) -> usize {
        self.prepared.len()
    }

    /// Prepares the first batch that no thread has begun. Returns false if there is none.
    pub fn prepare_next(&self) -> bool {
        self.prepare(self.next_batch.fetch_add(1, Relaxed)).is_some()
    }

    /// Returns the groups that were added up for this batch. While another thread prepares it, this one prepares later ones.
    pub fn wait_for(&self, batch: usize) -> Result<Foreseen, StoreError> {
        while self.prepared.get(batch).is_some_and(|prepared| prepared.get().is_none()) && self.prepare_next() {}
        let Some(prepared) = self.prepare(batch) else { return Ok(Foreseen::new()) };
        let (foreseen, paths) = prepared.as_ref().map_err(StoreError::clone)?;
        paths.prefetch(self.parent);
        Ok(foreseen.clone())
    }

    fn prepare(&self, batch: usize) -> Option<&Prepared> {
        let (parent, transactions) = (self.parent, self.likely.chunks(BATCH_TRANSACTIONS).nth(batch)?);
        let transactions = || transactions.iter().copied().flatten();
        Some(self.prepared[batch].get_or_init(|| {
            let paths = PathsAhead::of(parent, transactions());
            paths.prefetch_filters(parent);
            // An insert looks its key up too, and a filter lets a few of those through to the disk.
            let looked_up = |one| replaced(parent, one).chain(inserted(parent, one)).take(UNPAID_ROWS_MAX);
            let mut reading = Vec::new();
            for (table, like) in transactions().flat_map(looked_up) {
                if parent.start_reading(table, &like)? {
                    reading.push((table, like));
                }
            }
            let foreseen = self.foresight.add_up(transactions());
            reading.iter().try_for_each(|(table, like)| parent.read_ahead(*table, like))?;
            Ok((foreseen, paths))
        }))
    }
}

/// The first of the `candidates`, decoded, as far as a block could pay for reading ahead. A lying leader may offer many more.
pub fn affordable<'a>(
    state: &State,
    candidates: impl Iterator<Item = (&'a SignedTransaction, Option<&'a Transaction>)>,
) -> Vec<Option<&'a Transaction>> {
    let mut all = 0;
    let fits = |&(candidate, transaction): &(&SignedTransaction, Option<&Transaction>)| {
        let Some(transaction) = transaction else { return true };
        let rows = inserted(state, transaction).chain(replaced(state, transaction)).count() as u64;
        all += work::least(state.rules(), candidate) + rows * UNITS_PER_ROW;
        all <= state.rules().block_work_max
    };
    candidates.take_while(fits).map(|(_, transaction)| transaction).collect()
}

/// The first rows that it inserts into tables that exist. Nothing else about them has been checked.
pub fn inserted<'a>(state: &State, transaction: &'a Transaction) -> impl Iterator<Item = (TableId, Cells<'a>)> {
    let inserts = transaction.statements.iter().filter_map(|statement| match statement {
        Statement::Insert { table, rows } if state.catalogue().table(*table).is_some() => Some((*table, rows)),
        _ => None,
    });
    let whole = |values| [Cell::Null; 2].into_iter().chain(row::cells(values)).collect();
    inserts.flat_map(move |(table, rows)| rows.iter().map(move |values| (table, whole(values)))).take(ROWS_MAX)
}

/// The primary keys that its first updates and deletes name.
fn replaced<'a>(state: &State, transaction: &'a Transaction) -> impl Iterator<Item = (TableId, Cells<'a>)> {
    transaction.statements.iter().take(ROWS_MAX).filter_map(|statement| match statement {
        Statement::Update { table, condition, .. } | Statement::Delete { table, condition } => {
            Some((*table, pinned_primary_key(state.catalogue().table(*table)?, condition)?))
        }
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StateBuilder;
    use std::sync::Arc;
    use troth_model::{Catalogue, Hash, SecretKey, Timestamp, Value, system};
    use troth_trie::MemoryStore;

    #[test]
    fn a_padded_list_of_candidates_is_read_no_further_than_a_block_could_pay_for() {
        let (catalogue, scratch) = (Catalogue::new(system::tables()), tempfile::tempdir().unwrap());
        let state =
            StateBuilder::new(Arc::new(MemoryStore::default()), catalogue, scratch.path()).unwrap().finish().unwrap();
        let affordable_of_5000 = |rows: usize| {
            let key = SecretKey::from_seed([1; 32]);
            let statements =
                vec![Statement::Insert { table: system::keys::TABLE, rows: vec![vec![Value::Int(1)]; rows] }];
            let one =
                Transaction { signer: key.public(), salt: [0; 16], expiry: Timestamp(0), reads: None, statements };
            affordable(&state, std::iter::repeat_n((&one.clone().sign(Hash::default(), &key), Some(&one)), 5000)).len()
        };
        assert_eq!(affordable_of_5000(1), 5000);
        let look_ups = affordable_of_5000(ROWS_MAX) * ROWS_MAX;
        assert!((1..=work::BLOCK_MAX / UNITS_PER_ROW).contains(&(look_ups as u64)), "{look_ups}");
    }
}
