//! What an answer is charged for, how it keeps its requests few, and what EXPLAIN says of that.

use troth_database::Budget;
use troth_model::{Datum, Query, Value};
use troth_testkit::TestChain;
use troth_verify::{AnswerBudget, AnswerError};

const ROWS: i64 = 1000;
const PAGES: Budget = Budget { nodes: 200, bytes: 1 << 20 };

/// `text` and `bytes` take 1,000 bytes each. `mixed` is summarised, but has nothing to do with the order of `id`.
fn table(budget: Budget) -> TestChain {
    let schema = "CREATE TABLE t (id BIGINT, mixed BIGINT, text TEXT, bytes BYTEA, PRIMARY KEY (id) INCLUDE (mixed))";
    let mut test_chain = TestChain::with_rows(schema, |genesis| {
        let table = genesis.catalogue().find("t").unwrap().0;
        let long = |id: i64| Value::from(&*format!("{id:01000}"));
        (0..ROWS).try_for_each(|id| genesis.insert(table, [id.into(), (id * 37 % 100).into(), long(id), long(id)]))
    })
    .unwrap();
    test_chain.budget = budget;
    test_chain
}

/// Every query that the answer takes.
fn queries(test_chain: &TestChain, sql: &str, budget: AnswerBudget) -> Result<Vec<Query>, AnswerError> {
    let (mut answer, mut queries) = (test_chain.answer(sql, budget), Vec::new());
    while let Some(query) = answer.next_query() {
        assert!(queries.len() < 500, "{sql} does not end");
        queries.push(query.clone());
        answer.accept(test_chain.ask(query))?;
    }
    Ok(queries)
}

#[test]
fn all_that_waits_in_memory_is_counted_within_a_small_factor() {
    let test_chain = table(PAGES);
    for (sql, bytes_for_each_row) in [
        ("SELECT count(*) FROM t GROUP BY text", 1200),
        ("SELECT max(text) FROM t GROUP BY id", 1200),
        ("SELECT count(*), min(id), max(id), sum(id), sum(mixed) FROM t GROUP BY id", 600),
        ("SELECT count(DISTINCT text) FROM t", 1000),
        ("SELECT count(DISTINCT id) FROM t", 48),
        ("SELECT DISTINCT text FROM t", 1000),
        ("SELECT text FROM t ORDER BY -id", 1200),
        ("SELECT bytes FROM t ORDER BY -id", 1200),
        ("SELECT id FROM t ORDER BY -id, text", 1200),
        ("SELECT id, id, id, id, id, id, id, id, id, id FROM t ORDER BY -id", 600),
    ] {
        let within = |memory_bytes| queries(&test_chain, sql, AnswerBudget { memory_bytes, ..AnswerBudget::default() });
        let needed = bytes_for_each_row * ROWS as usize;
        assert_eq!(within(needed / 2), Err(AnswerError::TooLarge(needed / 2)), "{sql}");
        assert!(within(needed * 2).is_ok(), "{sql}");
    }
}

#[test]
fn rows_that_are_read_in_order_take_as_many_rounds_as_memory_demands() {
    let (test_chain, sql) = (table(PAGES), "SELECT id FROM t ORDER BY text DESC");
    let rounds = |memory_bytes| {
        let mut queries = queries(&test_chain, sql, AnswerBudget { memory_bytes, ..AnswerBudget::default() }).unwrap();
        // A round starts with at most the cursor that the round before it left.
        queries.retain(|query| query.scans[0].after.iter().all(|seen| seen.order.0[0].descending));
        queries.len()
    };
    // A quarter of the memory is for a round's rows, which take 2.2 MB in all.
    assert_eq!([rounds(10_000_000), rounds(3_200_000)], [1, 3]);
}

#[test]
fn proof_is_charged_only_since_the_last_row() {
    let test_chain = table(PAGES);
    let within = |sql, proof_bytes| queries(&test_chain, sql, AnswerBudget { proof_bytes, ..AnswerBudget::default() });
    assert!(within("SELECT id FROM t", 1000).is_ok());
    assert_eq!(within("SELECT id FROM t OFFSET 900", 500_000), Err(AnswerError::TooCostly(500_000)));
    let first_and_last = "SELECT id FROM t WHERE id * 1 IN (0, 999)";
    assert_eq!(within(first_and_last, 500_000), Err(AnswerError::TooCostly(500_000)));

    // A reply counts for its header too, however little it proves.
    let answer = test_chain.answer("SELECT count(text) FROM t", AnswerBudget::default());
    let first = test_chain.ask(answer.next_query().unwrap());
    let charge = 1024 + first.pieces[0].cost.bytes as u64;
    for (proof_bytes, verdict) in [(charge, Ok(())), (charge - 1, Err(AnswerError::TooCostly(charge - 1)))] {
        let budget = AnswerBudget { proof_bytes, ..AnswerBudget::default() };
        assert_eq!(answer.clone().within(budget).accept(first.clone()), verdict);
    }
}

#[test]
fn the_more_rows_are_dropped_the_more_are_asked_for() {
    let test_chain = table(Budget::DEFAULT);
    // Only the phone can divide decimals, and it keeps the ids 0, 10, 20...
    let sql = "SELECT id FROM t WHERE id % 10 / 1.0 = 0 LIMIT 20";
    let limit = |query: &Query| query.scans[0].rows.as_ref().unwrap().limit.unwrap();
    let limits: Vec<_> = queries(&test_chain, sql, AnswerBudget::default()).unwrap().iter().map(limit).collect();
    assert_eq!(limits, [20, 18 + 3 * 18, 10 + 3 * 82]);
}

#[test]
fn a_full_page_rules_out_later_rows_in_the_pieces_that_remain() {
    let test_chain = table(Budget { nodes: 60, ..PAGES });
    let sql = "SELECT id FROM t WHERE text LIKE '%0' ORDER BY mixed, text LIMIT 2";
    let queries = queries(&test_chain, sql, AnswerBudget::default()).unwrap();
    assert!(queries.last().unwrap().scans[0].condition.size() > queries[0].scans[0].condition.size());
}

#[test]
fn keys_are_asked_for_together_as_far_as_a_request_has_room() {
    let test_chain = table(Budget { nodes: 2000, bytes: 2 << 20 });
    // 400 keys of 1,000 bytes, whose partners are not all in the first reply.
    let sql = "SELECT count(a.bytes) FROM t a LEFT JOIN t b ON a.text = b.text WHERE a.id < 400 AND a.id * 1 >= 0";
    let sizes = queries(&test_chain, sql, AnswerBudget::default()).unwrap();
    let largest = sizes.iter().map(|query| troth_model::wire::encode(query).len()).max().unwrap();
    assert!((96 << 10..200 << 10).contains(&largest), "{largest}");
}

#[test]
fn explain_adds_up_what_the_replies_held() {
    let test_chain = table(PAGES);
    for (sql, replies) in [("SELECT id FROM t WHERE id < 120 AND mixed > 4", 3), ("SELECT id FROM t", 8)] {
        let (mut answer, mut expected) =
            (test_chain.answer(&format!("EXPLAIN {sql}"), AnswerBudget::default()), [0; 5]);
        while let Some(query) = answer.next_query() {
            let findings = test_chain.ask(query);
            let (wanted, cost) = (findings.pieces[0].rows.len(), findings.pieces[0].cost);
            assert!(cost.rows > 0 && cost.seals > 0);
            expected
                .iter_mut()
                .zip([1, wanted, cost.rows, cost.seals, cost.bytes])
                .for_each(|(all, more)| *all += more);
            assert_eq!(answer.take_rows().len(), 0);
            answer.accept(findings).unwrap();
        }
        let row = answer.take_rows().remove(0);
        assert_eq!((expected[0], &row[2..7]), (replies, &expected.map(|n| Datum::Integer(n as i128))[..]), "{sql}");
        assert_eq!(row[7].to_string().contains("more remain"), replies == 8, "{sql}");
    }
}

#[test]
fn explain_says_when_rows_lie_scattered_or_are_checked_on_the_phone() {
    let test_chain = table(Budget::DEFAULT);
    let why = |sql: &str| test_chain.select(&format!("EXPLAIN {sql}")).rows.pop().unwrap()[7].to_string();
    assert!(why("SELECT id FROM t WHERE mixed < 20").contains("scattered"));
    assert!(why("SELECT count(*) FROM t WHERE mixed < 50").contains("scattered"));
    for sql in ["SELECT id FROM t WHERE id < 900", "SELECT id FROM t WHERE id < 400 AND mixed = 0"] {
        assert_eq!(why(sql), "the index suits the query", "{sql}");
    }
    assert!(why("SELECT id FROM t WHERE id = 1 AND mixed / 3.0 > 0").contains("checked on the client"));
    let on = "SELECT 1 FROM t a LEFT JOIN t b ON a.id = b.id AND a.mixed <= b.mixed WHERE a.id = 1";
    assert!(why(on).contains("checked on the client"));
}

/// 1,500 rows with one key make over two million pairs, from a reply of 20 KB. None of them meets the condition.
#[test]
fn one_reply_is_not_joined_with_itself_for_long() {
    let mut test_chain = troth_testkit::TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    let rows = Vec::from_iter((0..1500).map(|id| format!("({id}, 0)")));
    test_chain.write(0, &format!("INSERT INTO t VALUES {}", rows.join(", ")));
    let sql = "SELECT a.id, b.id FROM t a LEFT JOIN t b ON a.n = b.n AND a.id + b.id < 0";

    let mut answer = test_chain.answer(sql, Default::default());
    answer.accept(test_chain.ask(answer.next_query().unwrap())).unwrap();
    assert!(answer.take_rows().len() < 200, "each row that came out was tried with 1,500 others");
    assert_eq!(test_chain.select(sql).rows.len(), 1500);
}

#[test]
fn a_total_under_a_choice_is_still_proven_by_summaries() {
    let schema = "CREATE TABLE t (id BIGINT PRIMARY KEY, g BIGINT, name TEXT); CREATE INDEX ON t (g) INCLUDE (name)";
    let mut test_chain = TestChain::with_rows(schema, |genesis| {
        let table = genesis.catalogue().find("t").unwrap().0;
        (0..10 * ROWS).try_for_each(|id| genesis.insert(table, [id.into(), (id % 3 - 1).into(), "ab".into()]))
    })
    .unwrap();
    test_chain.budget = PAGES;
    for sql in [
        "SELECT count(*) FROM t WHERE abs(g) = 1",
        "SELECT count(*) FROM t WHERE coalesce(name, '') LIKE '%b'",
        "SELECT DISTINCT g FROM t WHERE coalesce(g, 0) % 2 = 0",
    ] {
        assert_eq!(queries(&test_chain, sql, AnswerBudget::default()).unwrap().len(), 1, "{sql}");
    }
}
