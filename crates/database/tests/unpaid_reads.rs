//! What an executor reads ahead, and what a faulty leader can make it read with transactions that never run.

use std::{
    collections::HashSet,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use troth_database::{Allowance, Database, MemoryBudget, StateBuilder};
use troth_model::{ColumnId, Committee, Condition, Genesis, Hash, SecretKey, Statement, Timestamp, Transaction, Value};
use troth_trie::{MemoryStore, Store};

const ROWS: i64 = 100_000;

#[derive(Default)]
struct CountingStore {
    inner: MemoryStore,
    reads: AtomicU64,
    announced: Mutex<HashSet<u64>>,
    unannounced_reads: AtomicU64,
}

impl Store for CountingStore {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.reads.fetch_add(1, Relaxed);
        self.unannounced_reads.fetch_add(u64::from(!self.announced.lock().unwrap().contains(&offset)), Relaxed);
        self.inner.read(offset, buffer)
    }

    fn prefetch(&self, offset: u64, _: u64) {
        self.announced.lock().unwrap().insert(offset);
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
}

/// An insert looks up its key, which a filter now and then lets through to the disk.
#[test]
fn the_disk_is_asked_in_advance_for_all_that_inserts_and_deletes_read() {
    every_read_is_announced("CREATE INDEX by_n ON notes (n)", |n| n % 50 == 0);
}

#[test]
fn the_disk_is_asked_in_advance_for_the_groups_that_inserts_change_in_a_view() {
    every_read_is_announced(
        "CREATE MATERIALIZED VIEW by_n AS SELECT n, count(*) FROM notes WHERE n IS NOT NULL GROUP BY n",
        |_| false,
    );
}

#[test]
fn the_disk_is_asked_in_advance_for_the_groups_that_deletes_change_in_a_view() {
    every_read_is_announced(
        "CREATE MATERIALIZED VIEW by_n AS SELECT n, count(*) FROM notes WHERE n IS NOT NULL GROUP BY n",
        |_| true,
    );
}

/// `more_schema` is about the table `notes`, and `deletes` says which transactions of a block delete a row.
fn every_read_is_announced(more_schema: &str, deletes: fn(i64) -> bool) {
    let member = SecretKey::from_seed([1; 32]);
    let mut schema = troth_sql::Schema::new();
    schema.read(&format!("CREATE TABLE notes (id BIGINT PRIMARY KEY, n BIGINT); {more_schema}")).unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("notes").unwrap().0;
    let row = |id: i64| vec![id.into(), (id * 7907 % ROWS).into()];
    let (store, scratch) = (Arc::new(CountingStore::default()), tempfile::tempdir().unwrap());
    let mut genesis = StateBuilder::new(store.clone(), catalogue, scratch.path()).unwrap();
    genesis.add_key(0, member.public()).unwrap();
    (0..ROWS).for_each(|n| genesis.insert(table, row(2 * n)).unwrap());
    genesis.finish().unwrap();
    let sign = |n: i64| {
        let id = 2 * (n * 7919 % ROWS);
        let statements = vec![if deletes(n) {
            Statement::Delete { table, condition: Condition::equal(ColumnId(2), id.into()) }
        } else {
            Statement::Insert { table, rows: vec![row(id + 1)] }
        }];
        Transaction { signer: member.public(), salt: [0; 16], expiry: Timestamp(9), reads: None, statements }
            .sign(Hash::default(), &member)
    };
    let block = Vec::from_iter((0..2000).map(sign));

    let [alone, shared] = [1, 4].map(|threads| {
        let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(64 << 20)).unwrap();
        let (committee, tries) = (Committee(Vec::new()), state.tries());
        let header = Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries }.header();
        // This caches the member's key.
        assert!(state.admits(&block[0], Timestamp(1)).unwrap().is_ok());
        store.announced.lock().unwrap().clear();
        let take_counts = || [&store.reads, &store.unannounced_reads].map(|count| count.swap(0, Relaxed));
        take_counts();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let executed = pool.install(|| database.execute(&state, &header, Timestamp(1), &block)).unwrap();
        let [reads, unannounced] = take_counts();
        assert!(reads > 40 && unannounced == 0, "{unannounced} of {reads}");
        assert_eq!(executed.left_out, []);
        (executed.state.root(), executed.total_work())
    });
    assert_eq!(alone, shared);
}

#[test]
fn nothing_is_read_ahead_for_transactions_that_plainly_will_not_run() {
    let [member, stranger] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE notes (id BIGINT PRIMARY KEY)").unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("notes").unwrap().0;
    let store = Arc::new(CountingStore::default());
    let scratch = tempfile::tempdir().unwrap();
    let mut genesis = StateBuilder::new(store.clone(), catalogue, scratch.path()).unwrap();
    genesis.add_key(0, member.public()).unwrap();
    (0..ROWS).for_each(|id| genesis.insert(table, [id.into()]).unwrap());
    genesis.finish().unwrap();
    // The cache stands for one that holds a small part of a large table.
    let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(64 << 10)).unwrap();
    let committee = Committee(Vec::new());
    let header = Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: state.tries() }.header();

    let reads = |key: &SecretKey, allowance: &Allowance| {
        let delete =
            |n: i64| Statement::Delete { table, condition: Condition::equal(ColumnId(2), (n * 7919 % ROWS).into()) };
        let sign = |n: i64| {
            let statements = (4 * n..4 * n + 4).map(delete).collect();
            Transaction { signer: key.public(), salt: [0; 16], expiry: Timestamp(9), reads: None, statements }
                .sign(Hash::default(), key)
        };
        let block = Vec::from_iter((0..2000).map(sign));
        let before = store.reads.load(Relaxed);
        database.propose(&state, &header, Timestamp(1), &block, allowance).unwrap();
        store.reads.load(Relaxed) - before
    };
    assert!(reads(&member, &Allowance::WHOLE) > 1000);
    let of_a_stranger = reads(&stranger, &Allowance::WHOLE);
    let without_allowance = reads(&member, &Allowance { block: 0, ..Allowance::WHOLE });
    assert!(of_a_stranger < 100 && without_allowance < 100, "{of_a_stranger} and {without_allowance}");
}

/// Each transaction fails at its first statement, and then names rows that lie up to 2,000 levels deep.
#[test]
fn little_is_read_ahead_for_failing_transactions_that_name_deep_keys() {
    const DEPTH: usize = 2000;
    let member = SecretKey::from_seed([1; 32]);
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE notes (id BYTEA PRIMARY KEY)").unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("notes").unwrap().0;
    // Each level has a hundred rows beside it in the upper half, and one in the lower, which is stored as combs.
    let key = |level: usize, n: u8| {
        let mut key = vec![0xff; level / 8];
        key.extend([!(0x80 >> (level % 8)), n + 2]);
        Value::Bytes(key)
    };
    let (store, scratch) = (Arc::new(CountingStore::default()), tempfile::tempdir().unwrap());
    let mut genesis = StateBuilder::new(store.clone(), catalogue, scratch.path()).unwrap();
    genesis.add_key(0, member.public()).unwrap();
    for level in 0..DEPTH {
        (0..if level < DEPTH / 2 { 100 } else { 1 }).for_each(|n| genesis.insert(table, [key(level, n)]).unwrap());
    }
    genesis.finish().unwrap();
    let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(64 << 10)).unwrap();
    let committee = Committee(Vec::new());
    let header = Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: state.tries() }.header();

    for rows in [4, 60] {
        let delete =
            |n: usize| Statement::Delete { table, condition: Condition::equal(ColumnId(2), key(n * 7919 % DEPTH, 0)) };
        let sign = |n: usize| {
            let failing = Statement::Revoke { key: member.public() };
            let statements = [failing].into_iter().chain((rows * n..rows * (n + 1)).map(delete)).collect();
            Transaction { signer: member.public(), salt: [0; 16], expiry: Timestamp(9), reads: None, statements }
                .sign(Hash::default(), &member)
        };
        let block = Vec::from_iter((0..12_000 / rows).map(sign));
        let (before, began) = (store.reads.load(Relaxed), std::time::Instant::now());
        let executed = database.propose(&state, &header, Timestamp(1), &block, &Allowance::WHOLE).unwrap();
        let (reads, work) = (store.reads.load(Relaxed) - before, executed.total_work());
        println!(
            "{} bytes took {:?} and {reads} reads, and were charged {work}",
            block.iter().map(|one| one.bytes().len()).sum::<usize>(),
            began.elapsed()
        );
        assert!(reads > 0 && reads <= 4 * block.len() as u64 && reads <= work / 20, "{reads} reads for {work} units");
    }
}

/// A descent takes the bits beyond a key's end for zeros, so a key of one byte can lead down such a path too.
#[test]
fn reading_ahead_gives_up_on_a_deep_path() {
    let member = SecretKey::from_seed([1; 32]);
    let mut schema = troth_sql::Schema::new();
    schema.read("CREATE TABLE notes (id BYTEA PRIMARY KEY, memo TEXT)").unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("notes").unwrap().0;
    let key = |level: usize| Value::Bytes([vec![1; level / 7], vec![0x80 >> (level % 7)]].concat());
    let (store, scratch) = (Arc::new(CountingStore::default()), tempfile::tempdir().unwrap());
    let mut genesis = StateBuilder::new(store.clone(), catalogue, scratch.path()).unwrap();
    genesis.add_key(0, member.public()).unwrap();
    // Each row is too heavy for a comb.
    (0..300).for_each(|level| genesis.insert(table, [key(level), "a".repeat(33_000).as_str().into()]).unwrap());
    genesis.finish().unwrap();
    let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(0)).unwrap();
    let committee = Committee(Vec::new());
    let header = Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: state.tries() }.header();

    let reads_at = |level: usize| {
        let delete = Statement::Delete { table, condition: Condition::equal(ColumnId(2), key(level)) };
        let statements = vec![Statement::Revoke { key: member.public() }, delete];
        let failing =
            Transaction { signer: member.public(), salt: [0; 16], expiry: Timestamp(9), reads: None, statements };
        let (block, before) = ([failing.sign(Hash::default(), &member)], store.reads.load(Relaxed));
        database.propose(&state, &header, Timestamp(1), &block, &Allowance::WHOLE).unwrap();
        store.reads.load(Relaxed) - before
    };
    assert_eq!([20, 200].map(reads_at), [1, 0]);
}
