//! The table of a case, and the queries that a client may ask of it.

use crate::case::{Case, Gene};
use std::iter::repeat_n;
use troth_database::Budget;
use troth_model::{TableId, Value, proof::NODES_MAX};
use troth_testkit::TestChain;

pub const TABLE: TableId = TableId(3);
/// One reply must be able to hold the whole table.
const TABLE_BYTES_MAX: usize = 3 << 20;

pub const QUERIES: [&str; 11] = [
    "SELECT * FROM t",
    "SELECT id FROM t ORDER BY words DESC, n LIMIT 10",
    "SELECT count(*), sum(n), max(words) FROM t",
    "SELECT words, id, count(*), min(words) FROM t GROUP BY words, id",
    "SELECT count(*) FROM t WHERE words LIKE '%aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab%'",
    "SELECT a.id, b.id FROM t a JOIN t b ON a.n = b.n",
    "SELECT a.id FROM t a LEFT JOIN t b ON a.n = b.n AND a.words < b.words",
    "SELECT DISTINCT words, n + 1, count(*) OVER () FROM t ORDER BY 2",
    "SELECT n, count(DISTINCT id), avg(n / 3.0) FROM t GROUP BY n ORDER BY 2",
    "SELECT * FROM t FOR SYSTEM_TIME ALL ORDER BY _since DESC",
    "SELECT a.id FROM t a JOIN t b ON a.n = b.n JOIN t c ON c.n = b.n WHERE a.words < c.words",
];

pub fn database(case: &Case) -> TestChain {
    let columns = case[Gene::Columns];
    let names = Vec::from_iter((0..columns).map(|n| format!("c{n}")));
    let declared: String = names.iter().map(|name| format!(", {name} BYTEA")).collect();
    let included =
        names.iter().filter(|_| case[Gene::Summarised] > 0).fold("words".to_string(), |all, name| all + ", " + name);
    let key_type = if case[Gene::Key] > 0 { "TEXT" } else { "BIGINT" };
    let schema = format!(
        "CREATE TABLE t (id {key_type} PRIMARY KEY, n BIGINT, words TEXT{declared});
         CREATE INDEX ON t (n) INCLUDE ({included})"
    );

    // This is too long for a summary, whose greatest value then sorts after all others.
    let filling = if case[Gene::Filled] > 0 { vec![0xff; 17] } else { Vec::new() };
    let row_bytes = 32 + case[Gene::Key] + case[Gene::Text] + columns * filling.len();
    let row = |n: usize| {
        let id = match case[Gene::Key] {
            0 => Value::Int(n as i64),
            prefix => format!("{}{n}", "k".repeat(prefix)).as_str().into(),
        };
        let group = Value::Int((n % (1 + case[Gene::Groups])) as i64);
        let more = if filling.is_empty() { Value::Null } else { Value::Bytes(filling.clone()) };
        Vec::from_iter(
            [id, group, Value::Bytes(vec![b'a'; case[Gene::Text]])].into_iter().chain(repeat_n(more, columns)),
        )
    };
    // A node with a long seal counts as several.
    let weight = 1 + (2 * case[Gene::Key] + 32 * columns * case[Gene::Summarised]) / 1024;
    let rows = case[Gene::Rows].min(TABLE_BYTES_MAX / row_bytes).min(NODES_MAX / 2 / weight);
    let test_chain = TestChain::with_rows(&schema, |genesis| (0..rows).try_for_each(|n| genesis.insert(TABLE, row(n))));
    let mut test_chain = test_chain.expect("the rows fit the schema");
    test_chain.budget = Budget { nodes: NODES_MAX, bytes: 2 * TABLE_BYTES_MAX };
    test_chain
}
