//! A block's charges and root must not depend on a server's threads, its memory, or when it saves.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, sync::Arc};
use troth_database::{MemoryBudget, StateBuilderError};
use troth_model::{Ending, Hash, Rules, Statement, TableId, Value};
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

const SCHEMA: &str = "
    CREATE TABLE t (id BYTEA PRIMARY KEY, n BIGINT NOT NULL, fund BIGINT NOT NULL, memo TEXT NOT NULL);
    CREATE INDEX by_n ON t (n);
    CREATE INDEX by_fund ON t (fund, n);
    ALTER TABLE t ADD CONSTRAINT few FOR EACH (fund) CHECK (count(*) < 1000000);";
const VIEW: &str = "CREATE MATERIALIZED VIEW totals AS SELECT fund, count(*), sum(n) FROM t GROUP BY fund";
const STORED_ROWS: i64 = 30_000;
const BLOCKS: i64 = 5;
const TRANSACTIONS: i64 = 40;
const ROWS: i64 = 100;

/// The keys are scattered, or grow, or make long chains of branches, or are too long to get a route.
fn row(n: i64) -> Vec<Value> {
    let scattered = n.wrapping_mul(0x1e37_79b9_7f4a_7c15);
    let chain = |links: i64| {
        let level = (scattered >> 20).rem_euclid(links) as usize;
        [vec![0xff; level / 8], vec![!(0x80 >> (level % 8))]].concat()
    };
    let start = match n % 5 {
        0 => scattered.to_be_bytes().into(),
        1 => Vec::new(),
        2 => [vec![7, (n % 7) as u8], chain(50)].concat(),
        3 => [vec![8, (n % 3) as u8], chain(900)].concat(),
        _ => vec![9; 110 + n as usize % 20],
    };
    let id = Value::Bytes([start, n.to_be_bytes().into()].concat());
    let memo = "m".repeat(if n % 97 == 0 { 3000 } else { n as usize % 40 });
    vec![id, n.into(), (scattered >> 30).rem_euclid(3000).into(), memo.as_str().into()]
}

fn id_in_sql(n: i64) -> String {
    let Value::Bytes(id) = &row(n)[0] else { unreachable!("the key is bytes") };
    format!("'\\x{}'", String::from_iter(id.iter().map(|byte| format!("{byte:02x}"))))
}

/// It inserts the rows from `first` on. It may also change earlier ones, scan, and be rolled back.
fn transaction(test_chain: &TestChain, table: TableId, first: i64, scans: bool, random: &mut StdRng) -> Vec<Statement> {
    let recent = first - random.random_range(1..3000);
    let other = match random.random_range(0..8) {
        0 if scans => format!("DELETE FROM t WHERE n BETWEEN {recent} AND {}", recent + 60),
        1 if scans => format!("UPDATE t SET memo = '' WHERE id > {0} AND id < {0}", id_in_sql(recent)),
        2 | 3 => format!("DELETE FROM t WHERE id = {}", id_in_sql(recent)),
        _ => format!("UPDATE t SET fund = fund + 1 WHERE id = {}", id_in_sql(recent)),
    };
    let padding = format!("DELETE FROM t WHERE id = '' AND memo = '{}'", "a".repeat(25_000));
    let insert = |rows| Statement::Insert { table, rows };
    let mut statements = vec![insert((first..first + ROWS).map(row).collect())];
    statements.extend(test_chain.statements(&format!("{other}; {padding}")));
    statements.extend(random.random_ratio(1, 4).then(|| insert(vec![row(first)])));
    statements
}

/// It saves `saves` times after the second block, and at most once after each other.
///
/// It returns, for each block, the root, the work, the bytes of nodes and how many transactions committed.
fn run(rules: &'static Rules, budget: MemoryBudget, saves: usize) -> Vec<(Hash, BTreeMap<i64, u64>, u64, usize)> {
    let mut schema = troth_sql::Schema::with_rules(rules);
    schema.read(&[SCHEMA, if rules.has_materialized_views { VIEW } else { "" }].concat()).unwrap();
    let catalogue = schema.finish();
    let table = catalogue.find("t").unwrap().0;
    let (store, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    TestChain::load::<StateBuilderError>(catalogue, store.clone(), scratch.path(), |genesis| {
        (0..STORED_ROWS).try_for_each(|n| genesis.insert(table, row(n)))
    })
    .unwrap();
    let mut test_chain = TestChain::open(store, budget).unwrap();
    if budget.cache_bytes == 0 {
        test_chain.database.limit_resident_bytes(3000);
        test_chain.database.limit_interior_bytes(15_000);
    }
    let mut random = StdRng::seed_from_u64(rules.version.into());
    let mut results = Vec::new();
    for height in 0..BLOCKS {
        let mut block = Vec::new();
        for place in 0..TRANSACTIONS {
            let first = STORED_ROWS + ROWS * (TRANSACTIONS * height + place);
            // A scan in a later window meets an early merge that is running, or one that has been adopted.
            let scans = height > 0 && place >= 7 * height;
            let statements = transaction(&test_chain, table, first, scans, &mut random);
            block.push(test_chain.sign(&TestChain::key(1 + place as u8 % 3), statements));
        }
        let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
        let executed = test_chain.database.execute(test_chain.state(), test_chain.header(), time, &block).unwrap();
        assert_eq!(test_chain.commit(&block), []);
        assert_eq!(executed.state.root(), test_chain.state().root());
        let committed = block.iter().filter(|one| test_chain.receipt(one.id()).unwrap().ending == Ending::Committed);
        results.push((executed.state.root(), executed.work.clone(), executed.total_node_bytes(), committed.count()));
        for _ in 0..if height == 1 { saves } else { saves.min(1) } {
            test_chain.database.save().unwrap();
        }
    }
    results
}

#[test]
fn large_blocks_of_hostile_keys_have_one_result_whatever_the_threads_and_memory() {
    let roomy = MemoryBudget::of_cache(64 << 20);
    let tight = MemoryBudget { cache_bytes: 0, server_bytes: 1_000_000, lent_bytes: 0 };
    for rules in [Rules::V3, Rules::V4] {
        let run_on = |threads, budget, saves| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            pool.install(|| run(rules, budget, saves))
        };
        let expected = run_on(1, roomy, 0);
        assert!(expected.iter().all(|(.., committed)| (20..TRANSACTIONS as usize).contains(committed)), "{expected:?}");
        // After so many saves, what has been idle is packed.
        for (threads, budget, saves) in [(2, tight, 1), (8, roomy, 0), (8, tight, 1), (8, roomy, 1100)] {
            assert_eq!(run_on(threads, budget, saves), expected, "{threads} threads, {budget:?}, {saves} saves");
        }
    }
}
