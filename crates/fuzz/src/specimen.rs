//! The small database of the test vectors, with queries and writes for it.

use std::sync::LazyLock;
use troth_model::{Height, Query, Range, Reads, SignedTransaction, Statement, Transaction};
use troth_testkit::{
    TestChain,
    forgery::{Insider, specimen},
};

pub static TEST_CHAIN: LazyLock<TestChain> = LazyLock::new(database);
pub static INSIDER: LazyLock<Insider> = LazyLock::new(|| Insider::new(&TEST_CHAIN));
pub static QUERIES: LazyLock<Vec<Query>> =
    LazyLock::new(|| specimen::QUESTIONS.iter().map(|sql| specimen::query(&TEST_CHAIN, sql)).collect());

pub const WRITES: [&str; 6] = [
    "INSERT INTO entries VALUES (20, 7, -5, '2026-03-01', 'new'), (21, NULL, NULL, 0, NULL)",
    "UPDATE entries SET id = id + 100, amount = amount / 2 - fund WHERE memo LIKE 'r%' OR fund IN (8, 9)",
    "DELETE FROM funds WHERE id = 7 AND logo IS NOT NULL; INSERT INTO funds VALUES (7, 'again', x'00ff')",
    "DELETE FROM entries WHERE NOT (month(at) = '2026-03-01' AND amount > id)",
    "ASSERT (SELECT sum(amount) FILTER (WHERE fund = 7) - count(*) FROM entries) >= (SELECT min(id) FROM funds)
        AND NOT EXISTS (SELECT * FROM nothing)",
    "GRANT KEY '5866666666666666666666666666666666666666666666666666666666666666' TO 'ana' WITH PROOF
     '58666666666666666666666666666666666666666666666666666666666666660100000000000000000000000000000000000000000000000000000000000000';
     REVOKE KEY '5866666666666666666666666666666666666666666666666666666666666666'",
];

pub fn database() -> TestChain {
    specimen::database_with(specimen::evolved_catalogue())
}

/// The bytes of one field of each test vector of one kind. They are of the same network as [`TEST_CHAIN`].
pub fn vectors(kind: &str, field: &str) -> Vec<Vec<u8>> {
    let file: serde_json::Value = serde_json::from_str(include_str!("../../../docs/vectors-rules-2.json")).unwrap();
    assert_eq!(file["network"]["id"], TEST_CHAIN.network.id.to_string(), "write the vectors anew");
    file[kind].as_array().unwrap().iter().map(|case| hex::decode(case[field].as_str().unwrap()).unwrap()).collect()
}

/// Inputs for a fuzzer that reads its bytes as choices.
pub fn choices() -> impl Iterator<Item = Vec<u8>> {
    (1..64).map(|n: usize| (0..200).map(|at| (n * (at + 7) * (at + n) / 3) as u8).collect())
}

/// It claims to have read one range, which nothing has touched since.
pub fn signed(statements: Vec<Statement>) -> SignedTransaction {
    let (key, expiry) = (TestChain::key(0), TEST_CHAIN.header().time.after(Transaction::LIFE_MAX));
    let scan = &QUERIES[0].scans[0];
    let ranges = vec![Range { table: scan.table, condition: scan.condition.clone(), last: None }];
    let reads = Some(Reads { height: Height(5), ranges });
    Transaction { signer: key.public(), salt: [0; 16], expiry, reads, statements }.sign(TEST_CHAIN.network.id, &key)
}

/// A transaction may be rejected or left out. It may not make a server think that its store is damaged.
pub fn execute(chain: &TestChain, transaction: SignedTransaction) {
    let time = chain.header().time.after(TestChain::BLOCK_INTERVAL);
    chain.database.execute(chain.state(), chain.header(), time, &[transaction]).unwrap();
}
