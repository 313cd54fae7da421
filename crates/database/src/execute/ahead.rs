//! Reading what a transaction will need before its turn comes, so that a block need not wait for the disk.
//!
//! Transactions run one at a time, on one thread. Meanwhile the others prepare the transactions that come next.
//! None of this is charged, and none of it can change a result.

use super::{
    claims::Foreseen,
    foresight::Foresight,
    routes_ahead::{HeldBytes, RouteBatch},
    rows_ahead::{BegunGroups, FoundRow, Purpose, RowsAhead},
    tables::pinned_primary_key,
    work,
};
use crate::State;
use std::{
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use troth_model::{Cell, SignedTransaction, Statement, TableId, Transaction, Value, row::Cells};
use troth_trie::StoreError;

/// What a row that is read ahead is reckoned to cost.
const UNITS_PER_ROW: u64 = 20;
/// Of one transaction, so many inserted rows and so many other statements are reckoned at that.
const ROWS_MAX: usize = 64;
/// Of those that are read for a transaction that may fail at once, and so pay no more than its least charge. A large one
/// has as many for each batch.
const UNPAID_ROWS_MAX: usize = 4;

/// A batch is enough work to be worth handing to another thread. It ends at either limit, if need be within a transaction.
const BATCH_TRANSACTIONS: usize = 32;
const BATCH_ROWS: usize = 128;

/// What all of one block's reading ahead shares.
pub struct Lookout<'a> {
    parent: &'a State,
    foresight: Foresight<'a>,
    held_bytes: HeldBytes,
    begun_groups: Arc<BegunGroups>,
    /// What the transactions that were read ahead so far are reckoned to cost.
    reckoned_work: u64,
}

/// Some of a block's transactions, in batches that any thread may prepare while earlier ones run.
pub struct ReadAhead<'a> {
    lookout: &'a Lookout<'a>,
    parts: Vec<Part<'a>>,
    batches: Vec<Batch>,
    next_batch: AtomicUsize,
}

/// A transaction, or some of the rows that it inserts.
struct Part<'a> {
    /// Among the block's candidates.
    place: usize,
    transaction: &'a Transaction,
    rows: Range<usize>,
    /// How many of the transaction's first rows have [`NewRow::is_paid`].
    paid_rows: usize,
}

struct Batch {
    parts: Range<usize>,
    /// The thread that runs the statements takes it out.
    prepared: OnceLock<Slot>,
}

type Slot = Mutex<Option<Result<Prepared, StoreError>>>;

/// What has been worked out for a batch, all of it from the parent state.
pub struct Prepared {
    pub foreseen: Foreseen,
    pub routes: RouteBatch,
    /// The rows of views.
    pub groups: Vec<FoundRow>,
}

/// A row that a transaction inserts into a table that exists. Nothing else about it has been checked.
pub struct NewRow<'a> {
    /// That of its transaction among the block's candidates.
    pub place: usize,
    pub table: TableId,
    pub cells: Cells<'a>,
    /// Whether the transaction's least charge covers finding the row's routes, even if it fails at once.
    pub is_paid: bool,
}

impl<'a> Lookout<'a> {
    /// `least_work` is that of all the transactions that are likely to run.
    pub fn new(parent: &'a State, least_work: u64, begun_groups: Arc<BegunGroups>) -> Self {
        Self {
            parent,
            foresight: Foresight::new(parent, least_work),
            held_bytes: HeldBytes::default(),
            begun_groups,
            reckoned_work: 0,
        }
    }

    /// Plans the batches for the next transactions, each given with its place, as far as a block could pay for reading
    /// ahead. A lying leader may offer many more.
    pub fn read_ahead<'t>(
        &'t mut self,
        likely: impl Iterator<Item = (usize, &'t SignedTransaction, &'t Transaction)>,
    ) -> ReadAhead<'t> {
        let (parent, mut parts) = (self.parent, Vec::new());
        for (place, signed, transaction) in likely {
            let least = work::least(parent.rules(), signed);
            let inserted_rows = inserted(parent, transaction).count();
            let looked_up = inserted_rows.min(ROWS_MAX) + replaced(parent, transaction).count();
            self.reckoned_work += least + looked_up as u64 * UNITS_PER_ROW;
            if self.reckoned_work > parent.rules().block_work_max {
                break;
            }
            let paid_rows = paid_rows(parent, transaction, least);
            let rows = paid_rows.max(inserted_rows.min(UNPAID_ROWS_MAX));
            let part = |first: usize| Part { place, transaction, rows: first..rows.min(first + BATCH_ROWS), paid_rows };
            parts.extend((0..rows.max(1)).step_by(BATCH_ROWS).map(part));
        }
        ReadAhead { lookout: self, batches: batches_of(&parts), parts, next_batch: 0.into() }
    }
}

fn batches_of(parts: &[Part]) -> Vec<Batch> {
    let (mut batches, mut rows) = (Vec::<Batch>::new(), 0);
    for (n, part) in parts.iter().enumerate() {
        rows += part.rows.len();
        match batches.last_mut() {
            Some(last) if last.parts.len() < BATCH_TRANSACTIONS && rows <= BATCH_ROWS => last.parts.end += 1,
            _ => {
                batches.push(Batch { parts: n..n + 1, prepared: OnceLock::new() });
                rows = part.rows.len();
            }
        }
    }
    batches
}

impl ReadAhead<'_> {
    pub fn batches(&self) -> usize {
        self.batches.len()
    }

    /// Whether there is such a batch, and it must be ready before the transaction at `place` runs.
    pub fn is_due(&self, batch: usize, place: usize) -> bool {
        self.batches.get(batch).is_some_and(|batch| self.parts[batch.parts.start].place <= place)
    }

    /// Prepares the first batch that no thread has begun. Returns false if there is none.
    pub fn prepare_next(&self) -> bool {
        self.batches.get(self.next_batch.fetch_add(1, Relaxed)).map(|batch| self.prepared(batch)).is_some()
    }

    /// While another thread prepares this batch, this one prepares later ones.
    pub fn take(&self, batch: usize) -> Result<Prepared, StoreError> {
        let batch = &self.batches[batch];
        while batch.prepared.get().is_none() && self.prepare_next() {}
        self.prepared(batch).lock().expect("no holder panics").take().expect("each batch is taken once")
    }

    fn prepared<'b>(&self, batch: &'b Batch) -> &'b Slot {
        batch.prepared.get_or_init(|| Some(self.prepare(&self.parts[batch.parts.clone()])).into())
    }

    fn prepare(&self, parts: &[Part]) -> Result<Prepared, StoreError> {
        let Lookout { parent, foresight, held_bytes, begun_groups, .. } = self.lookout;
        let mut rows = Vec::with_capacity(parts.iter().map(|part| part.rows.len()).sum());
        rows.extend(parts.iter().flat_map(|part| part.new_rows(parent)));
        let routes = RouteBatch::find(parent, &rows, held_bytes);

        let mut ahead = RowsAhead::new(parent, begun_groups, UNPAID_ROWS_MAX * parts.len());
        let mut first_row = 0;
        for part in parts {
            let own_rows = first_row..first_row + part.rows.len();
            first_row = own_rows.end;
            // An insert looks its key up too, and a filter lets a few of those through to the disk.
            let doubtful = own_rows.filter(|&row| !routes.is_free(row));
            let inserted = doubtful.map(|row| (rows[row].table, rows[row].cells.clone(), Purpose::Read));
            let replaced = (part.rows.start == 0).then(|| replaced(parent, part.transaction)).into_iter().flatten();
            let replaced = replaced.map(|(table, like)| {
                let has_views = !parent.0.schema.views(table).is_empty();
                (table, like, if has_views { Purpose::FindGroups } else { Purpose::Read })
            });
            for (table, like, purpose) in replaced.chain(inserted).take(UNPAID_ROWS_MAX) {
                ahead.start_row(table, &like, purpose)?;
            }
        }
        for (_, row) in rows.iter().enumerate().filter(|&(n, _)| routes.is_routed(n)) {
            ahead.start_groups(row.table, &row.cells)?;
        }
        let foreseen = foresight.add_up(rows.iter().map(|row| (row.table, &row.cells[..])));
        Ok(Prepared { foreseen, routes, groups: ahead.finish()? })
    }
}

impl<'a> Part<'a> {
    fn new_rows(&self, state: &State) -> impl Iterator<Item = NewRow<'a>> {
        let rows = self.rows.clone().zip(inserted(state, self.transaction).skip(self.rows.start));
        rows.map(|(n, (table, values))| {
            let cells = [Cell::Null; 2].into_iter().chain(values.iter().map(Value::cell)).collect();
            NewRow { place: self.place, table, cells, is_paid: n < self.paid_rows }
        })
    }
}

/// How many of the first rows that `transaction` inserts can be prepared for `work`. Each takes about a unit for each index
/// and each unit of its weight, beside the conditions of its table's indexes and rules.
fn paid_rows(state: &State, transaction: &Transaction, work: u64) -> usize {
    let (schema, mut spent) = (&state.0.schema, 0);
    let is_paid = |&(table, values): &(TableId, &[Value])| {
        let bytes: usize = values.iter().filter_map(|value| Some(value.cell().bytes()?.len())).sum();
        let (indexes, constraints) = (schema.enforced[usize::from(table.0)].indexes.len(), schema.constraints(table));
        spent += (indexes * (1 + bytes / 128)) as u64
            + constraints.price.per_row(bytes)
            + constraints.of_index_conditions.per_row(bytes);
        spent <= work
    };
    inserted(state, transaction).take_while(is_paid).count()
}

/// The rows that it inserts into tables that exist.
fn inserted<'a>(state: &State, transaction: &'a Transaction) -> impl Iterator<Item = (TableId, &'a [Value])> {
    let inserts = transaction.statements.iter().filter_map(|statement| match statement {
        Statement::Insert { table, rows } if state.catalogue().table(*table).is_some() => Some((*table, rows)),
        _ => None,
    });
    inserts.flat_map(move |(table, rows)| rows.iter().map(move |values| (table, &values[..])))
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
    use troth_model::{Catalogue, Hash, SecretKey, Timestamp, system};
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
            let signed = one.clone().sign(Hash::default(), &key);
            Lookout::new(&state, 0, Arc::default())
                .read_ahead((0..5000).map(|place| (place, &signed, &one)))
                .parts
                .len()
        };
        assert_eq!(affordable_of_5000(1), 5000);
        let look_ups = affordable_of_5000(ROWS_MAX) * ROWS_MAX;
        assert!((1..=work::BLOCK_MAX / UNITS_PER_ROW).contains(&(look_ups as u64)), "{look_ups}");
    }
}
