//! The conflict check never walks the blocks in between. `TROTH_BLOCKS` sets how many there are.

use crate::{dice::Dice, setting};
use std::{sync::Arc, time::Instant};
use troth_client::{Session, TransactionBody};
use troth_model::{Ending, TableId, Value};
use troth_testkit::{Ran, TestChain};
use troth_trie::DiskStore;

const SCHEMA: &str = "
    CREATE TABLE parts (id BIGINT PRIMARY KEY, bin BIGINT NOT NULL, weight BIGINT NOT NULL, colour BIGINT NOT NULL);
    CREATE INDEX ON parts (bin, weight);
    CREATE INDEX ON parts (weight);
    CREATE TABLE jobs (id BIGINT PRIMARY KEY, queue BIGINT NOT NULL, tries BIGINT NOT NULL);
    CREATE INDEX ON jobs (tries);
    CREATE INDEX ON jobs (queue);";
const PARTS: TableId = TableId(3);
const FIRST_ROWS: i64 = 10_000;

const SUITED: [&str; 6] = [
    "SELECT * FROM parts WHERE id = 5050",
    "SELECT sum(weight) FROM parts WHERE bin = 50",
    "SELECT * FROM parts WHERE bin = 50 AND weight BETWEEN 2000 AND 7000",
    "SELECT * FROM parts ORDER BY weight DESC LIMIT 10",
    "SELECT * FROM parts p JOIN jobs j ON j.id = p.id WHERE p.bin = 50 AND p.weight < 500",
    // This table never holds more than one row, so only its history can tell which index suits.
    "SELECT * FROM jobs WHERE tries = 0 AND queue = 50",
];
/// It shows what the others would look like if the check did walk.
const UNSUITED: &str = "SELECT * FROM parts WHERE colour = 1";

#[test]
fn a_check_costs_about_the_same_after_one_block_or_many() {
    let (dir, dice, blocks) = (tempfile::tempdir().unwrap(), Dice::new(0), setting("TROTH_BLOCKS", 2000) as i64);
    let mut test_chain = found(dir.path());
    let reads: Vec<_> = SUITED.into_iter().chain([UNSUITED]).map(|sql| read(&test_chain, sql)).collect();

    let mut costs = Vec::new();
    for block in 1..=blocks {
        write_around_the_reads(&mut test_chain, &dice, block);
        if block % 100 == 0 {
            test_chain.database.save().unwrap();
        }
        if block == blocks || block == 10i64.pow(block.ilog10()) {
            costs.push(Vec::from_iter(reads.iter().map(|read| cost(&mut test_chain, read))));
            println!("work and µs after {block} blocks: {:?}", costs.last().unwrap());
        }
    }

    let growth = |n: usize| costs[costs.len() - 1][n].0 / costs[0][n].0;
    assert!(growth(SUITED.len()) >= 10);
    for (n, sql) in SUITED.iter().enumerate() {
        assert!(growth(n) < 3, "{sql}");
        let signed = test_chain.sign(&TestChain::key(1), reads[n].clone());
        test_chain.commit(std::slice::from_ref(&signed));
        assert_eq!(test_chain.receipt(signed.id()).unwrap().ending, Ending::Committed, "{sql}");
    }
}

fn found(dir: &std::path::Path) -> TestChain {
    let (catalogue, store) = (TestChain::new(SCHEMA).catalogue().clone(), Arc::new(DiskStore::open(dir).unwrap()));
    let part = |id: i64| [id, id % 100, id * 7919 % FIRST_ROWS, 0].map(Value::Int);
    TestChain::found(catalogue, store, dir, 256 << 20, |genesis| {
        (0..FIRST_ROWS).try_for_each(|id| genesis.insert(PARTS, part(id)))
    })
    .unwrap()
}

fn read(test_chain: &TestChain, sql: &str) -> TransactionBody {
    let mut session = Session::default();
    match ["BEGIN", sql, "COMMIT"].map(|sql| test_chain.run(&mut session, sql).unwrap()) {
        [.., Ran::Commit(intent)] => intent,
        _ => panic!("{sql} left nothing to commit"),
    }
}

/// Inserts, updates and deletes on both sides of every read, and in none.
fn write_around_the_reads(test_chain: &mut TestChain, dice: &Dice, block: i64) {
    let (bin, weight, old) =
        ((51 + dice.within(0..=98)) % 100, dice.within(0..=9000), dice.within(0..=FIRST_ROWS + block));
    let id = FIRST_ROWS + block;
    let sql = format!(
        "INSERT INTO parts VALUES ({id}, {bin}, {weight}, 0);
         UPDATE parts SET bin = {bin}, weight = {weight} WHERE id = {old} AND bin <> 50 AND weight < 9000;
         DELETE FROM jobs; INSERT INTO jobs VALUES ({id}, {bin}, 0)"
    );
    let signed = test_chain.sign(&TestChain::key(2), test_chain.statements(&sql));
    assert_eq!(test_chain.commit(&[signed]), []);
}

/// The work and the least time that it would take in the next block, beyond those of an empty transaction.
fn cost(test_chain: &mut TestChain, read: &TransactionBody) -> (u64, u128) {
    let mut run = |intent: &TransactionBody| {
        let (signed, time) = (
            test_chain.sign(&TestChain::key(1), intent.clone()),
            test_chain.header().time.after(TestChain::BLOCK_INTERVAL),
        );
        let started = Instant::now();
        let executed = test_chain.database.execute(test_chain.state(), test_chain.header(), time, &[signed]).unwrap();
        (executed.work.values().sum::<u64>(), started.elapsed().as_micros())
    };
    let [with, without] = [read, &Vec::new().into()].map(|intent| (0..9).map(|_| run(intent)).min().unwrap());
    (with.0 - without.0, with.1.saturating_sub(without.1))
}
