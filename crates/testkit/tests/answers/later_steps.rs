//! Materialized views serve the later steps of a compound query, while a block of writes comes between any two replies.

use super::{begin, commit};
use troth_database::Budget;
use troth_model::{Datum, Moment, Query, Wanted};
use troth_testkit::TestChain;
use troth_verify::{Answer, Handover};

const SCHEMA: &str = "CREATE TABLE funds (id BIGINT PRIMARY KEY, name TEXT NOT NULL);
    CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, party BIGINT NOT NULL, amount BIGINT NOT NULL);
    CREATE MATERIALIZED VIEW parties AS SELECT party, count(*), sum(amount) FROM t GROUP BY 1;
    CREATE MATERIALIZED VIEW payees AS SELECT fund, party, count(*), sum(amount) FROM t GROUP BY 1, 2;";
const ROWS: i64 = 20_000;
const TOP: &str = "GROUP BY 1 ORDER BY 2 DESC LIMIT 3";

fn database() -> TestChain {
    let chain = TestChain::with_rows(SCHEMA, |genesis| {
        let [funds, t] = ["funds", "t"].map(|name| genesis.catalogue().find(name).unwrap().0);
        let name = |id| troth_model::Value::Bytes(format!("the fund with the number {id}").into_bytes());
        (0..1000).try_for_each(|id: i64| genesis.insert(funds, vec![id.into(), name(id)]))?;
        (0..ROWS).try_for_each(|id| genesis.insert(t, [id, id % 5, id * 7 % 101, id % 97].map(troth_model::Value::Int)))
    });
    let mut chain = chain.unwrap();
    chain.budget.bytes = 100_000;
    chain
}

/// Returns the rows, the queries and the bytes of proof. Each write changes the totals and the greatest party.
fn under_writes(chain: &mut TestChain, answer: &mut Answer) -> (Vec<Vec<Datum>>, Vec<Query>, usize) {
    let (mut queries, mut bytes) = (Vec::new(), 0);
    while let Some(query) = answer.next_query() {
        let height = chain.header().height.0 as i64;
        commit(chain, 0, &format!("INSERT INTO t VALUES ({}, 1, {}, {})", ROWS + height, height % 101, 9000 * height));
        let results = chain.ask(queries.push_mut(query.clone()));
        bytes += results.pieces.iter().map(|piece| piece.cost.bytes).sum::<usize>();
        answer.accept(results).unwrap();
    }
    (answer.take_rows(), queries, bytes)
}

/// The rows of `sql` from every row, at the height of a finished `answer`.
fn truth(chain: &mut TestChain, sql: &str, answer: &Answer) -> Vec<Vec<Datum>> {
    let mut pinned = begin(chain, sql).pinned_at(answer.as_of().unwrap());
    let (rows, queries, _) = under_writes(chain, &mut pinned);
    assert!(queries.iter().all(|query| query.as_of != Moment::Now), "{sql} left its height");
    rows
}

#[test]
fn later_steps_are_proven_under_the_first_header() {
    let mut chain = database();
    let of_fund = |fund: &str| format!("SELECT party, sum(amount) FROM t WHERE fund = {fund} {TOP}");
    for (replies_max, bytes_max, sql) in [
        (2, 10_000, format!("SELECT party, sum(amount) * 100 / (SELECT sum(amount) FROM t) FROM t {TOP}")),
        (3, 20_000, format!("({}) UNION ALL ({}) UNION ALL ({})", of_fund("0"), of_fund("1"), of_fund("2"))),
        (2, 10_000, of_fund("(SELECT max(id) FROM funds WHERE id < 2)")),
        (
            4,
            10_000,
            "SELECT (SELECT count(*) FROM funds), (SELECT count(DISTINCT party) FROM t), now() < '2100-01-01'".into(),
        ),
        // The bound differs at each height.
        (
            3,
            20_000,
            "SELECT party FROM t GROUP BY 1 HAVING sum(amount) > (SELECT sum(amount)::bigint / 100 FROM t)".into(),
        ),
        // The first step is so dear that an index is tried first.
        (
            3,
            150_000,
            "SELECT party, count(*) FROM t WHERE fund < (SELECT count(*) FROM funds WHERE name LIKE '%7') GROUP BY 1"
                .into(),
        ),
        (
            3,
            30_000,
            format!(
                "SELECT 'all', sum(amount) FROM t UNION ALL (SELECT name, sum(amount) FROM t JOIN funds f ON f.id = party {TOP})"
            ),
        ),
    ] {
        let mut answer = begin(&chain, &sql);
        let (rows, queries, bytes) = under_writes(&mut chain, &mut answer);
        assert!(queries.len() <= replies_max && bytes < bytes_max, "{} replies of {bytes} bytes: {sql}", queries.len());
        assert!(!rows.is_empty() && rows == truth(&mut chain, &sql, &answer), "{sql}");
    }
}

#[test]
fn the_greatest_and_the_least_groups_are_two_steps() {
    let mut chain = database();
    let end = |order| format!("(SELECT party, sum(amount) FROM t GROUP BY 1 ORDER BY 2 {order} LIMIT 1)");
    let sql = format!("SELECT 0, count(*) FROM funds UNION ALL {} UNION ALL {}", end("DESC"), end("ASC"));
    let mut answer = begin(&chain, &sql);
    let (rows, queries, _) = under_writes(&mut chain, &mut answer);
    let carried = &queries.last().unwrap().scans[1..];
    assert!(carried.len() == 2 && carried.iter().all(|scan| scan.totals.as_ref().unwrap().wanted != Wanted::All));
    assert_eq!(rows, truth(&mut chain, &sql, &answer));
}

#[test]
fn a_step_that_differs_at_every_height_ends_all_the_same() {
    let mut chain = database();
    let sql = "SELECT count(*) FROM t WHERE party = (SELECT count(*) % 101 FROM t)";
    let mut answer = begin(&chain, sql);
    let (rows, queries, _) = under_writes(&mut chain, &mut answer);
    assert!(queries.len() < 30, "{} replies", queries.len());
    assert_eq!(rows, truth(&mut chain, sql, &answer));
}

#[test]
fn a_transaction_keeps_to_its_height() {
    let mut chain = database();
    let sql = format!("SELECT party, sum(amount) - (SELECT count(*) FROM t) FROM t {TOP}");
    let mut answer = begin(&chain, &sql).in_transaction(&[], chain.catalogue()).unwrap();
    let (rows, queries, _) = under_writes(&mut chain, &mut answer);
    assert!(queries[1..].iter().all(|query| query.as_of == Moment::Height(answer.reads().unwrap().height)));
    assert_eq!(rows, truth(&mut chain, &sql, &answer));
}

#[test]
fn a_server_that_cuts_a_carried_scan_must_go_on_alone() {
    let mut chain = database();
    let sql =
        "SELECT (SELECT count(*) FROM funds), (SELECT max(name) FROM funds WHERE id = 1), count(DISTINCT party) FROM t";
    let mut answer = begin(&chain, sql);
    while answer.next_query().unwrap().scans.len() == 1 {
        answer.accept(chain.ask(answer.next_query().unwrap())).unwrap();
    }
    // So small a budget makes a server pass over the view.
    chain.budget.bytes = 200;
    answer.accept(chain.ask(answer.next_query().unwrap())).unwrap();
    assert_eq!(answer.next_query().unwrap().scans[0].table, chain.catalogue().find("funds").unwrap().0);
    assert_eq!(answer.handover(chain.catalogue()), Handover::Costly);
    chain.budget = Budget::DEFAULT;
    let (rows, ..) = under_writes(&mut chain, &mut answer);
    assert_eq!(rows, truth(&mut chain, sql, &answer));
}
