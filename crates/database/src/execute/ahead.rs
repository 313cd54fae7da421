//! Bringing into the cache the pages that a transaction will need, so that a block need not wait for the disk.
//!
//! None of this is charged, and none of it can change a result.

use super::{
    lookups::Lookups,
    tables::pinned_primary_key,
    work::{self, Work},
};
use crate::State;
use rayon::prelude::*;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use troth_model::{
    Cell, Era, SignedTransaction, Statement, TableId, Transaction,
    row::{self, Cells},
};
use troth_trie::StoreError;

/// Of one transaction.
const ROWS_MAX: usize = 64;
/// Of one that waits, and may expire without paying.
const WAITING_ROWS_MAX: usize = 4;

impl State {
    /// Reads the places in every index that `transactions` plainly will change. Call it while they wait.
    pub fn read_ahead(&self, transactions: &[SignedTransaction]) -> Result<(), StoreError> {
        let mut lookups = Lookups::new(self);
        for transaction in transactions.iter().map(SignedTransaction::transaction) {
            for (table, row) in inserted(self, &transaction).take(WAITING_ROWS_MAX) {
                lookups.reach_places(table, &row)?;
            }
            for (table, like) in replaced(self, &transaction).take(WAITING_ROWS_MAX) {
                lookups.row(table, &like, |lookups, old| Some(lookups.reach_places(table, old)))?.transpose()?;
            }
        }
        Ok(())
    }
}

/// Does `work`, which takes one thread. Until it ends, the others read the places that `transactions` will add rows to.
pub fn read_beside<T>(state: &State, transactions: &[Transaction], work: impl FnOnce() -> T) -> T {
    let is_over = AtomicBool::new(false);
    // A page that cannot be read is left for the block to meet.
    let read = |lookups: &mut Lookups, transaction| {
        let mut rows = inserted(state, transaction).take(WAITING_ROWS_MAX);
        rows.try_for_each(|(table, row)| lookups.reach_places(table, &row)).ok()?;
        (!is_over.load(Relaxed)).then_some(())
    };
    // On a thread of the pool, `work` could be handed a reader's job while it waits, and so never end the reading.
    rayon::in_place_scope(|scope| {
        scope.spawn(|_| _ = transactions.par_iter().with_min_len(16).try_for_each_init(|| Lookups::new(state), read));
        let done = work();
        is_over.store(true, Relaxed);
        done
    })
}

impl Lookups<'_> {
    /// Reads only what the statements themselves look at. They run one at a time, whereas indexes change side by side.
    pub fn reach_primary_keys(&mut self, transaction: &Transaction) -> Result<(), StoreError> {
        let state = self.state;
        let mut rows = inserted(state, transaction).chain(replaced(state, transaction));
        rows.try_for_each(|(table, row)| self.reach(state.0.schema.primary(table), &row))
    }

    fn reach_places(&mut self, table: TableId, row: &[Cell]) -> Result<(), StoreError> {
        self.state.0.schema.indexes(table, Era::Live).try_for_each(|position| self.reach(position, row))
    }
}

/// The first of the `decoded` `candidates`, as far as a block could pay for reading ahead. A lying leader may offer many more.
pub fn affordable<'a>(
    state: &State,
    candidates: &[SignedTransaction],
    decoded: &'a [Transaction],
) -> &'a [Transaction] {
    let mut all = 0;
    let fits = |&(candidate, transaction): &(&SignedTransaction, &Transaction)| {
        let rows = inserted(state, transaction).chain(replaced(state, transaction)).count() as u64;
        all += work::least(candidate) + rows * Work::LOOK_UP;
        all <= work::BLOCK_MAX
    };
    &decoded[..candidates.iter().zip(decoded).take_while(fits).count()]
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
    use crate::Genesis;
    use std::sync::Arc;
    use troth_model::{Catalogue, Hash, SecretKey, Timestamp, Value, system};
    use troth_trie::MemoryStore;

    #[test]
    fn a_padded_list_of_candidates_is_read_no_further_than_a_block_could_pay_for() {
        let (catalogue, scratch) = (Catalogue::new(system::tables()), tempfile::tempdir().unwrap());
        let state =
            Genesis::new(Arc::new(MemoryStore::default()), catalogue, scratch.path()).unwrap().finish().unwrap();
        let affordable_of_5000 = |rows: usize| {
            let key = SecretKey::from_seed([1; 32]);
            let statements =
                vec![Statement::Insert { table: system::keys::TABLE, rows: vec![vec![Value::Int(1)]; rows] }];
            let one =
                Transaction { signer: key.public(), salt: [0; 16], expiry: Timestamp(0), reads: None, statements };
            affordable(&state, &vec![one.clone().sign(Hash::default(), &key); 5000], &vec![one; 5000]).len()
        };
        assert_eq!(affordable_of_5000(1), 5000);
        let look_ups = affordable_of_5000(ROWS_MAX) * ROWS_MAX;
        assert!((1..=work::BLOCK_MAX / Work::LOOK_UP).contains(&(look_ups as u64)), "{look_ups}");
    }
}
