//! Reading what a transaction will need before its turn comes, so that a block need not wait for the disk.
//!
//! None of this is charged, and none of it can change a result.

use super::{tables::pinned_primary_key, work};
use crate::State;
use rayon::prelude::*;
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

impl State {
    /// Caches the rows that each transaction's first updates and deletes name. Statements run one at a time, but here the
    /// disk is asked for all of them at once.
    pub(super) fn cache_replaced_rows(&self, transactions: &[&Transaction]) -> Result<(), StoreError> {
        let rows =
            || transactions.par_iter().with_min_len(16).flat_map_iter(|one| replaced(self, one).take(UNPAID_ROWS_MAX));
        rows().try_for_each(|(table, like)| self.start_reading(table, &like))?;
        rows().try_for_each(|(table, like)| self.read_ahead(table, &like))
    }
}

/// The first of the `candidates`, decoded, as far as a block could pay for reading ahead. A lying leader may offer many more.
pub fn affordable<'a>(
    state: &State,
    candidates: impl Iterator<Item = (&'a SignedTransaction, &'a Transaction)>,
) -> Vec<&'a Transaction> {
    let mut all = 0;
    let fits = |&(candidate, transaction): &(&SignedTransaction, &Transaction)| {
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
            affordable(&state, std::iter::repeat_n((&one.clone().sign(Hash::default(), &key), &one), 5000)).len()
        };
        assert_eq!(affordable_of_5000(1), 5000);
        let look_ups = affordable_of_5000(ROWS_MAX) * ROWS_MAX;
        assert!((1..=work::BLOCK_MAX / UNITS_PER_ROW).contains(&(look_ups as u64)), "{look_ups}");
    }
}
