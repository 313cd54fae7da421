//! What a faulty leader can make an executor read, with transactions that never run.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use troth_database::{Allowance, Database, Genesis, MemoryBudget};
use troth_model::{ColumnId, Committee, Condition, Founding, Hash, SecretKey, Statement, Timestamp, Transaction};
use troth_trie::{MemoryStore, Store};

const ROWS: i64 = 100_000;

#[derive(Default)]
struct CountingStore {
    inner: MemoryStore,
    reads: AtomicU64,
}

impl Store for CountingStore {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.reads.fetch_add(1, Relaxed);
        self.inner.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }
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
    let mut genesis = Genesis::new(store.clone(), catalogue, scratch.path()).unwrap();
    genesis.add_key(0, member.public()).unwrap();
    (0..ROWS).for_each(|id| genesis.insert(table, [id.into()]).unwrap());
    genesis.finish().unwrap();
    // The cache stands for one that holds a small part of a large table.
    let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(64 << 10)).unwrap();
    let committee = Committee(Vec::new());
    let header = Founding { time: Timestamp(0), committee, catalogue: Hash::default(), tries: state.tries() }.header();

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
