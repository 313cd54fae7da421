//! A proof has the same bytes whatever the cache holds: no page's nodes, some or all, and a memo of any age.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::sync::Arc;
use troth_database::StateBuilderError;
use troth_model::{Ending, Query};
use troth_testkit::TestChain;
use troth_trie::{MemoryStore, ReadBudget};

const SCHEMA: &str = "
    CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, amount BIGINT NOT NULL, day BIGINT NOT NULL, memo TEXT NOT NULL);
    CREATE INDEX by_fund ON t (fund, day) INCLUDE (amount);";
const ROWS: i64 = 6000;
/// The first has half of the rows, the next a quarter, and so on.
const FUNDS: i64 = 8;

fn chain(cache_bytes: u64) -> TestChain {
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let catalogue = schema.finish();
    let (table, scratch) = (catalogue.find("t").unwrap().0, tempfile::tempdir().unwrap());
    let row = |id: i64| {
        let (fund, memo) = (i64::from(id.trailing_zeros()), format!("memo {id}"));
        vec![id.into(), fund.into(), (id * 7919 % 1000).into(), (id % 365).into(), memo.as_str().into()]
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

fn opened_bytes(chain: &TestChain, query: &Query) -> usize {
    ReadBudget { pages: usize::MAX, may_wait: true }.run(|| chain.reply(query).unwrap()).1.bytes
}

fn questions(fund: i64) -> [String; 6] {
    let rows = format!("FROM t WHERE fund = {fund} AND amount > 800");
    [
        format!("SELECT * {rows}"),
        format!("SELECT COUNT(*), SUM(amount) {rows}"),
        format!("SELECT * {rows} ORDER BY day DESC LIMIT 30"),
        format!("SELECT *, COUNT(*) OVER (), SUM(amount) OVER () {rows} ORDER BY day LIMIT 20"),
        format!("SELECT * {rows} AND day < 100 ORDER BY amount DESC LIMIT 5"),
        format!("SELECT * FROM t WHERE id = {}", 7 << fund),
    ]
}

#[test]
fn a_proof_is_the_same_however_often_it_is_asked_for_while_rows_come_and_go() {
    let mut chains = [chain(64 << 20), chain(0)];
    let mut random = StdRng::seed_from_u64(1);
    for block in 0..40 {
        // Most of these miss any one answer, and together they fold tails and split segments.
        let mut draw = |below: i64| random.random_range(0..below);
        let rows =
            (0..draw(40) + 1).map(|n| format!("(-{block}{n:02}, {}, {}, {}, '')", draw(FUNDS), draw(830), draw(365)));
        let insert = format!("INSERT INTO t VALUES {}", Vec::from_iter(rows).join(", "));
        let update = format!("UPDATE t SET amount = {} WHERE id = {}", draw(1000), draw(ROWS));
        let delete = format!("DELETE FROM t WHERE fund = {} AND day = {}", draw(FUNDS), draw(365));
        for (chain, sql) in (0..2).flat_map(|chain| [&insert, &update, &delete].map(|sql| (chain, sql))) {
            assert_eq!(chains[chain].write(0, sql), Ending::Committed, "{sql}");
        }
        let [caching, fresh] = &chains;
        for sql in (0..FUNDS).flat_map(questions) {
            let query = query(fresh, &sql);
            let expected = fresh.reply(&query).unwrap();
            assert!((0..2).all(|_| caching.reply(&query).unwrap() == expected), "block {block}: {sql}");
            caching.check(&query, &expected).unwrap();
        }
    }
}

#[test]
fn only_a_busy_page_has_its_nodes_cached() {
    let chain = chain(64 << 20);
    let query = query(&chain, "SELECT * FROM t WHERE id = 1000");
    let cached_bytes = Vec::from_iter((0..12).map(|_| {
        chain.reply(&query).unwrap();
        chain.state().cache_stats().bytes
    }));
    assert!(cached_bytes[0] == cached_bytes[3] && cached_bytes[3] < cached_bytes[11], "{cached_bytes:?}");
}

#[test]
fn a_write_that_misses_a_popular_answer_leaves_the_other_segments_of_its_proof_closed() {
    let mut chain = chain(64 << 20);
    let query = query(&chain, "SELECT * FROM t WHERE fund = 0 AND amount > 980 ORDER BY day LIMIT 100");
    let [_, afresh, kept] = [(); 3].map(|()| opened_bytes(&chain, &query));
    assert_eq!(chain.write(0, "INSERT INTO t VALUES (-1, 0, 600, 100, '')"), Ending::Committed);
    let after = opened_bytes(&chain, &query);
    assert!(after - kept < (afresh - kept) / 4, "{afresh}, {kept}, {after}");
}
