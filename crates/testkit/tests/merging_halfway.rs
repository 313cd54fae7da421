//! A block like the peak's has its first half merged while the second runs, and its views' groups found by other threads.

use std::{collections::BTreeMap, sync::Arc};
use troth_database::{MemoryBudget, StateBuilderError};
use troth_model::{Datum, Hash, Statement, Value};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

const SCHEMA: &str = "
    CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT NOT NULL, fund BIGINT NOT NULL, memo TEXT NOT NULL);
    CREATE INDEX by_n ON t (n);
    CREATE MATERIALIZED VIEW totals AS SELECT fund, count(*), sum(n) FROM t GROUP BY fund";
/// With their long memos, they fill over a thousand segments of the primary key.
const STORED_ROWS: i64 = 120_000;
const TRANSACTIONS: i64 = 1000;

fn id(n: i64) -> i64 {
    n.wrapping_mul(0x1e37_79b9_7f4a_7c15)
}

/// Half of the rows fall into a few groups, and the others mostly have a group to themselves.
fn row(n: i64) -> Vec<Value> {
    let fund = (id(n) >> 20).rem_euclid(if n % 2 == 0 { 20 } else { 100_000 });
    vec![id(n).into(), n.into(), fund.into(), "m".repeat(300).as_str().into()]
}

/// Returns the root and the work of each block.
fn run() -> Vec<(Hash, BTreeMap<i64, u64>)> {
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("t").unwrap().0;
    let (store, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    TestChain::load::<StateBuilderError>(catalogue, store.clone(), scratch.path(), |genesis| {
        (0..STORED_ROWS).try_for_each(|n| genesis.insert(table, row(n)))
    })
    .unwrap();
    let mut chain = TestChain::open(store, MemoryBudget::of_cache(16 << 20)).unwrap();
    let insert = |n| Statement::Insert { table, rows: vec![row(n)] };
    let mut results = Vec::new();
    for height in 0..3 {
        let transaction = |place: i64| {
            let n = STORED_ROWS + TRANSACTIONS * height + place;
            let statements = match place % 25 {
                // A scan applies what waits, while the early merge runs.
                _ if (height, place) == (1, 700) => {
                    chain.statements(&format!("DELETE FROM t WHERE id BETWEEN 0 AND {}", i64::MAX / 5000))
                }
                // These two reach from the second half into the first.
                1 => chain.statements(&format!("DELETE FROM t WHERE id = {}", id(n - 503))),
                2 => chain.statements(&format!("UPDATE t SET fund = fund + 1 WHERE id = {}", id(n - 505))),
                3 => chain.statements(&format!("UPDATE t SET n = 0 WHERE id = {}", id(n - STORED_ROWS))),
                // This is rolled back.
                4 => vec![insert(n), insert(n)],
                _ => vec![insert(n)],
            };
            chain.sign(&TestChain::key(1 + place as u8 % 3), statements)
        };
        let block = Vec::from_iter((0..TRANSACTIONS).map(transaction));
        let time = chain.header().time.after(TestChain::BLOCK_INTERVAL);
        let executed = chain.database.execute(chain.state(), chain.header(), time, &block).unwrap();
        assert_eq!(chain.commit(&block), []);
        assert_eq!(executed.state.root(), chain.state().root());
        results.push((executed.state.root(), executed.work));
        chain.database.save().unwrap();
    }
    // No view can answer the second.
    let [of_view, of_rows]: [Vec<Vec<Datum>>; 2] = ["", "AND memo <> ''"].map(|more| {
        let sql =
            format!("SELECT fund, count(*), sum(n) FROM t WHERE fund IN (3, 4) {more} GROUP BY fund ORDER BY fund");
        chain.select(&sql).rows
    });
    assert_eq!(of_view, of_rows);
    results
}

#[test]
fn blocks_of_scattered_rows_have_one_result_on_any_number_of_threads() {
    let run_on = |threads| rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(run);
    let expected = run_on(1);
    for threads in [3, 8] {
        assert_eq!(run_on(threads), expected, "{threads} threads");
    }
}
