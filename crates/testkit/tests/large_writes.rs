//! How much one transaction and one block may write. Rules 4 allow more work, but no more memory.

use std::sync::Arc;
use troth_database::{Executed, StateBuilderError};
use troth_model::{Ending, Height, Reason, Rules, Statement, Value, Version};
use troth_testkit::{
    TestChain,
    openhand::{SCHEMA, SOLVENCY, VIEWS},
};
use troth_trie::MemoryStore;

const FUNDS: i64 = 50;
const MANY_FUNDS: i64 = 2000;
const FIVE_YEARS: i64 = 5 * 365 * 86_400;
const STORED_ROWS: i64 = 200_000;

fn scattered(n: i64) -> i64 {
    n.wrapping_mul(0x1e37_79b9_7f4a_7c15) & i64::MAX
}

/// An entry of charity 1. A payment lies in nine indexes.
fn entry(n: i64, id: i64, is_payment: bool) -> Vec<Value> {
    let (drawn, amount) = (scattered(n) >> 16, if is_payment { 1 + n % 997 } else { 1_000_000 });
    let numbers = [id, 1, n % FUNDS, is_payment.into(), amount, 1_800_000_000 + n, drawn % 99_991, n % 12, drawn % 61];
    numbers.map(Value::Int).into_iter().chain(["Pumps for the northern wells".into()]).collect()
}

fn openhand(rules: &'static Rules, id_of: fn(i64) -> i64) -> TestChain {
    found(rules, SOLVENCY, STORED_ROWS, |n| entry(n, id_of(n), n % 7 == 0))
}

fn found(rules: &'static Rules, more_schema: &str, rows: i64, stored: impl Fn(i64) -> Vec<Value>) -> TestChain {
    let mut schema = troth_sql::Schema::with_rules(rules);
    schema.read(&[SCHEMA, more_schema].concat()).unwrap();
    let catalogue = schema.finish();
    let [funds, entries] = ["funds", "entries"].map(|name| catalogue.find(name).unwrap().0);
    let (store, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    let found = TestChain::found(catalogue, store, scratch.path(), 64 << 20, |genesis| {
        (0..MANY_FUNDS).try_for_each(|id| genesis.insert(funds, [id.into(), 1.into(), "".into(), 0.into()]))?;
        let version = |n: i64| Version::new(Height(1 + n as u64 / 1000), (n % 1000) as u16);
        (0..rows).try_for_each(|n| genesis.insert_at(entries, version(n), &stored(n)))?;
        Ok::<_, StateBuilderError>(())
    });
    found.unwrap()
}

fn insert(test_chain: &TestChain, rows: impl Iterator<Item = Vec<Value>>) -> Vec<Statement> {
    vec![Statement::Insert { table: test_chain.catalogue().find("entries").unwrap().0, rows: rows.collect() }]
}

/// Executes a block of member 1's transactions, but does not commit it.
fn try_block(test_chain: &mut TestChain, block: Vec<Vec<Statement>>) -> Executed {
    let block = Vec::from_iter(block.into_iter().map(|statements| test_chain.sign(&TestChain::key(1), statements)));
    let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
    test_chain.database.execute(test_chain.state(), test_chain.header(), time, &block).unwrap()
}

fn is_too_much_work(ending: &Ending) -> bool {
    matches!(ending, Ending::Rejected(Reason::TooMuchWork { .. }))
}

#[test]
fn under_rules_4_one_transaction_inserts_5000_payments_or_updates_1000_with_a_fifth_to_spare() {
    for rules in [Rules::V3, Rules::V4] {
        let mut test_chain = openhand(rules, scattered);
        let payments = insert(&test_chain, (STORED_ROWS..STORED_ROWS + 5000).map(|n| entry(n, scattered(n), true)));
        let by_key = |n: i64| format!("UPDATE entries SET amount = amount + 1 WHERE id = {};", scattered(7 * 23 * n));
        let updates = test_chain.statements(&String::from_iter((0..1000).map(by_key)));
        for statements in [payments, updates] {
            let executed = try_block(&mut test_chain, vec![statements.clone()]);
            let signed = test_chain.sign(&TestChain::key(1), statements);
            test_chain.commit(std::slice::from_ref(&signed));
            let (ending, work) = (test_chain.receipt(signed.id()).unwrap().ending, executed.total_work());
            println!("rules {}: {work} units, {} bytes of nodes", rules.version, executed.total_node_bytes());
            if rules == Rules::V3 {
                assert!(is_too_much_work(&ending), "{ending:?}");
            } else {
                assert_eq!(ending, Ending::Committed);
                assert!(work * 6 / 5 < rules.transaction_work_max + rules.extra_change_work, "{work}");
            }
        }
    }
}

/// How 5,000 payments end beside the default views, if they lie in so many funds and seconds.
fn insert_beside_views(funds: i64, seconds: i64) -> Ending {
    const ROWS: i64 = 1_000_000;
    let spread = |n: i64, is_payment, funds: i64, seconds: i64| {
        let drawn = scattered(scattered(n) >> 29) >> 16;
        let mut row = entry(n, scattered(n), is_payment);
        row[2] = (drawn % funds).into();
        row[5] = (1_700_000_000 + (drawn >> 12) % seconds).into();
        row[6] = (drawn % 999_983).into();
        row
    };
    let mut test_chain = found(Rules::V4, VIEWS, ROWS, |n| spread(n, n % 7 == 0, MANY_FUNDS, FIVE_YEARS));
    let payments = insert(&test_chain, (ROWS..ROWS + 5000).map(|n| spread(n, true, funds, seconds)));
    let signed = test_chain.sign(&TestChain::key(1), payments);
    test_chain.commit(std::slice::from_ref(&signed));
    test_chain.receipt(signed.id()).unwrap().ending
}

#[test]
fn one_transaction_inserts_5000_payments_beside_the_default_views() {
    assert_eq!(insert_beside_views(FUNDS, 86_400), Ending::Committed);
}

#[test]
#[should_panic(expected = "PR3:")]
fn one_transaction_inserts_5000_payments_of_any_days_and_funds() {
    assert!(!is_too_much_work(&insert_beside_views(MANY_FUNDS, FIVE_YEARS)), "PR3: each changes groups of its own");
}

/// Each row of 60 KB costs about 1,000 units, so the extra work alone would let one transaction make 140 MB of them.
#[test]
fn a_transaction_that_makes_large_rows_gets_no_extra_work() {
    let mut test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, memo TEXT)");
    let ids = Vec::from_iter((0..700).map(|id| format!("({id})"))).join(",");
    assert_eq!(test_chain.write(1, &format!("INSERT INTO t (id) VALUES {ids}")), Ending::Committed);
    let update = |rows| format!("UPDATE t SET memo = '{}' WHERE id < {rows}", "a".repeat(60_000));
    let ending = test_chain.write(1, &update(700));
    assert!(is_too_much_work(&ending), "{ending:?}");
    assert_eq!(test_chain.write(1, &update(200)), Ending::Committed);
}

#[test]
fn a_block_holds_over_15000_rows_whose_ids_grow_with_time() {
    let rules = Rules::V4;
    let mut test_chain = openhand(rules, |n| n);
    let batch = |first: i64| insert(&test_chain, (first..first + 500).map(|n| entry(n, n, n % 7 == 0)));
    let block = Vec::from_iter((STORED_ROWS..STORED_ROWS + 40_000).step_by(500).map(batch));
    let executed = try_block(&mut test_chain, block);
    let rows = 40_000 - 500 * executed.left_out.len();
    println!("{rows} rows: {} units, {} bytes of nodes", executed.total_work(), executed.total_node_bytes());
    assert!(executed.total_work() >= rules.block_work_max && executed.total_node_bytes() < rules.block_node_bytes_max);
    assert!(rows > 15_000, "{rows}");
}

/// With many threads, a block's first windows are merged while its later ones run.
#[test]
fn a_large_block_has_the_same_result_on_one_thread_as_on_many() {
    let mut test_chain = openhand(Rules::V4, scattered);
    let transaction = |n: i64| {
        let first = STORED_ROWS + 150 * n;
        // Some repeat a key of an earlier one after many rows, and are rolled back.
        let repeated = (n % 5 == 4).then(|| entry(first, scattered(first - 300), false));
        let rows = (first..first + 150).map(|n| entry(n, scattered(n), n % 7 == 0)).chain(repeated);
        let others = match n % 8 {
            0 => format!("DELETE FROM entries WHERE id = {}", scattered(first - 3000)),
            3 if n > 50 => format!("DELETE FROM entries WHERE party = {n} AND amount = 0"),
            _ => format!("UPDATE entries SET amount = amount + 1 WHERE id = {}", scattered(first - 4000)),
        };
        let padding = format!("DELETE FROM entries WHERE id = -1 AND memo = '{}'", "a".repeat(8000));
        [insert(&test_chain, rows), test_chain.statements(&others), test_chain.statements(&padding)].concat()
    };
    let block = Vec::from_iter((0..90).map(transaction));
    let block = Vec::from_iter(block.into_iter().map(|statements| test_chain.sign(&TestChain::key(1), statements)));
    let time = test_chain.header().time.after(TestChain::BLOCK_INTERVAL);
    let [one, many] = [1, 8].map(|threads| {
        let execute = || test_chain.database.execute(test_chain.state(), test_chain.header(), time, &block).unwrap();
        let executed = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(execute);
        (executed.state.root(), executed.work, executed.node_bytes, executed.left_out)
    });
    assert_eq!(one, many);
    let run_bytes: usize = block[..block.len() - one.3.len()].iter().map(|signed| signed.bytes().len()).sum();
    assert!(run_bytes > 2 * troth_model::SignedTransaction::BYTES_MAX, "{run_bytes} bytes make too few windows");
}
