//! Opening a comb hashes all of its links, and a member can make more combs than a cache holds. So every opening must be
//! paid for. These tests have no cache, and count the openings by their reads.

use std::sync::Arc;
use troth_database::{Database, MemoryBudget, StateBuilder};
use troth_model::{
    ColumnId, Committee, Comparison, Condition, Genesis, SecretKey, Statement, TableId, Timestamp, Transaction, Value,
};
use troth_trie::{MemoryStore, ReadBudget};

const ID_BYTES: usize = 40;
const LINKS: usize = 250;
const LOOK_UPS: usize = 200;
/// More than execution keeps open.
const COMBS: usize = 40;
/// Opening a comb of so many links takes about 230 microseconds.
const UNITS_PER_OPENING_MIN: u64 = 250;

fn id(comb: usize, flipped_bit: usize, length: usize) -> Value {
    let mut id = vec![0x55; length];
    id[0] = 1 + comb as u8;
    id[flipped_bit / 8] ^= 0x80 >> (flipped_bit % 8);
    Value::Bytes(id)
}

/// Deletes a row that a comb could hold, and does not.
fn look_up(table: TableId, comb: usize) -> Statement {
    Statement::Delete { table, condition: Condition::Compare(ColumnId(2), Comparison::Equal, id(comb, 8, 2)) }
}

/// Executes one transaction on a table with many combs, and returns its work and the block's reads.
fn execute(statements: impl FnOnce(TableId) -> Vec<Statement>) -> (u64, u64) {
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE t (id BYTEA PRIMARY KEY, padding BYTEA)").unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("t").unwrap().0;
    let store = Arc::new(MemoryStore::default());
    let key = SecretKey::from_seed([1; 32]);
    let mut genesis = StateBuilder::new(store.clone(), catalogue, &std::env::temp_dir()).unwrap();
    genesis.add_key(0, key.public()).unwrap();
    for comb in 0..COMBS {
        for bit in 8..8 + LINKS {
            genesis.insert(table, [id(comb, bit, ID_BYTES), Value::Null]).unwrap();
        }
        for bit in 8 * ID_BYTES - 2..8 * ID_BYTES {
            genesis.insert(table, [id(comb, bit, ID_BYTES), Value::Bytes(vec![0; 33_000])]).unwrap();
        }
    }
    genesis.finish().unwrap();

    let (database, state) = Database::open(store, MemoryBudget::of_cache(0)).unwrap();
    let committee = Committee(Vec::new());
    let founding = Genesis { time: Timestamp(0), committee, catalogue: state.catalogue().hash(), tries: state.tries() };
    let parent = founding.header();
    let statements = statements(table);
    let transaction =
        Transaction { signer: key.public(), salt: [0; 16], expiry: Timestamp(9), reads: None, statements };
    let block = [transaction.sign(parent.network, &key)];
    let execute = || database.execute(&state, &parent, Timestamp(1), &block).unwrap();
    // A read budget counts the reads of one thread.
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let (executed, spent) = one_thread.install(|| ReadBudget { pages: usize::MAX, may_wait: true }.run(execute));
    (executed.total_work(), spent.reads.into())
}

#[test]
fn look_ups_that_take_turns_among_many_combs_pay_for_each_opening() {
    let (work, reads) = execute(|table| (0..LOOK_UPS).map(|n| look_up(table, n % COMBS)).collect());
    assert!(reads > 0 && work >= reads * UNITS_PER_OPENING_MIN, "{work} units for {reads} reads");
}

#[test]
fn look_ups_that_take_turns_among_a_few_combs_open_each_once_and_pay_once() {
    let (work, reads) = execute(|table| (0..LOOK_UPS).map(|n| look_up(table, n % 2)).collect());
    assert_eq!(reads, 2);
    assert!(work < 20 * LOOK_UPS as u64, "{work} units");
}

/// A member can put a comb around another member's parent row, which is looked up for each of its child rows.
#[test]
fn a_row_in_a_comb_is_charged_for_its_read_only_once() {
    let (work, _) = execute(|table| {
        let is_row = Condition::Compare(ColumnId(2), Comparison::Equal, id(0, 8, ID_BYTES));
        vec![Statement::Delete { table, condition: Condition::And(vec![is_row, Condition::Or(Vec::new())]) }; LOOK_UPS]
    });
    assert!(work < 50 * LOOK_UPS as u64, "{work} units");
}

#[test]
fn no_comb_is_opened_for_a_transaction_that_fails_at_once() {
    let (_, reads) = execute(|table| vec![look_up(TableId(999), 0), look_up(table, 0), look_up(table, 1)]);
    assert_eq!(reads, 0);
}
