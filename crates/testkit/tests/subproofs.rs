//! A proof that is partly kept from an earlier one has the same bytes as one that is made afresh.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::sync::Arc;
use troth_database::{Budget, StateBuilderError};
use troth_model::{Ending, Query, Value};
use troth_testkit::TestChain;
use troth_trie::{MemoryStore, ReadBudget};

const SCHEMA: &str = "
    CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, amount BIGINT, day BIGINT NOT NULL, memo TEXT NOT NULL);
    CREATE INDEX by_fund ON t (fund, day) INCLUDE (amount);
    CREATE INDEX by_memo ON t (memo) INCLUDE (amount);";
const ROWS: i64 = 12_000;
/// The first has half of the rows, the next a quarter, and so on.
const FUNDS: i64 = 12;

fn chain(cache_bytes: u64) -> TestChain {
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let catalogue = schema.finish();
    let (table, scratch) = (catalogue.find("t").unwrap().0, tempfile::tempdir().unwrap());
    let row = |id: i64| {
        let amount = if id % 7 == 0 { Value::Null } else { (id * 7919 % 1000).into() };
        let memo = format!("memo {}", id % 23);
        vec![id.into(), i64::from(id.trailing_zeros()).into(), amount, (id % 365).into(), memo.as_str().into()]
    };
    let store = Arc::new(MemoryStore::default());
    TestChain::found::<StateBuilderError>(catalogue, store, scratch.path(), cache_bytes, |genesis| {
        (1..ROWS).try_for_each(|id| genesis.insert(table, row(id)))
    })
    .unwrap()
}

fn query(chain: &TestChain, sql: &str) -> Query {
    chain.answer(sql, Default::default()).next_query().unwrap().clone()
}

fn questions(fund: i64) -> [String; 8] {
    [
        format!("SELECT *, COUNT(*) OVER () FROM t WHERE fund = {fund} AND amount > 500 ORDER BY day DESC LIMIT 40"),
        format!("SELECT * FROM t WHERE fund = {fund} ORDER BY amount LIMIT 5"),
        format!("SELECT * FROM t WHERE fund = {fund} AND day BETWEEN 100 AND 140 ORDER BY day LIMIT 500"),
        format!("SELECT *, SUM(amount) OVER () FROM t WHERE fund = {fund} AND day < 300 ORDER BY day LIMIT 2"),
        format!("SELECT * FROM t WHERE memo = 'memo {fund}' ORDER BY amount DESC LIMIT 10"),
        format!("SELECT * FROM t WHERE fund = {fund} AND day > 1000 LIMIT 1"),
        format!("SELECT * FROM t WHERE id >= {} ORDER BY id LIMIT 3", 1 << fund),
        format!("SELECT * FROM t FOR SYSTEM_TIME ALL WHERE fund = {fund} AND day = 3 LIMIT 20"),
    ]
}

#[test]
fn kept_proofs_equal_fresh_ones_while_rows_and_the_budget_change() {
    let mut chains = [chain(64 << 20), chain(0)];
    let mut random = StdRng::seed_from_u64(1);
    let mut earlier = chains.clone();
    for block in 0..12 {
        let (fund, day) = (random.random_range(0..FUNDS), random.random_range(0..365));
        let id = (2 * random.random_range(0..ROWS >> (fund + 1)) + 1) << fund;
        let sql = match block % 3 {
            0 => format!("INSERT INTO t (id, fund, amount, day, memo) VALUES (-{block}, {fund}, 999, {day}, 'memo 1')"),
            1 => format!("UPDATE t SET amount = 1000 + {block}, day = 364 WHERE id = {id}"),
            _ => format!("DELETE FROM t WHERE id = {id}"),
        };
        for chain in &mut chains {
            assert_eq!(chain.write(0, &sql), Ending::Committed, "{sql}");
            chain.budget = if block % 4 == 2 { Budget { nodes: 300, bytes: 9000 } } else { Budget::DEFAULT };
        }
        // Queries under an older header go on beside those under the newest.
        for [keeping, fresh] in [&chains, &earlier] {
            for sql in (0..FUNDS).flat_map(questions) {
                let query = query(fresh, &sql);
                let expected = fresh.reply(&query).unwrap();
                assert!((0..3).all(|_| keeping.reply(&query).unwrap() == expected), "block {block}: {sql}");
                keeping.check(&query, &expected).unwrap();
            }
        }
        earlier = chains.clone();
    }
}

#[test]
fn a_popular_scan_opens_no_segment_until_its_own_rows_change() {
    let mut chain = chain(64 << 20);
    // An index was made for this scan. Pricing the indexes for another may open segments.
    let query = query(&chain, "SELECT * FROM t WHERE fund = 1 ORDER BY day DESC LIMIT 40");
    let opened_bytes = |chain: &TestChain| {
        ReadBudget { pages: usize::MAX, may_wait: true }.run(|| chain.reply(&query).unwrap()).1.bytes
    };
    assert!(opened_bytes(&chain) > 0 && opened_bytes(&chain) > 0);
    assert_eq!(opened_bytes(&chain), 0);
    assert_eq!(chain.write(0, "INSERT INTO t VALUES (-1, 0, 600, 1, '')"), Ending::Committed);
    assert_eq!(opened_bytes(&chain), 0);
    assert_eq!(chain.write(0, "INSERT INTO t VALUES (-2, 1, 600, 1, '')"), Ending::Committed);
    assert_eq!(opened_bytes(&chain), 0);
    assert_eq!(chain.write(0, "INSERT INTO t VALUES (-3, 1, 600, 364, '')"), Ending::Committed);
    assert!(opened_bytes(&chain) > 0);
    assert_eq!(opened_bytes(&chain), 0);
}
