//! Answers that take many replies, and what answers cost.

use troth_database::Budget;
use troth_model::{Datum, Request, Value, time, wire};
use troth_testkit::{TestChain, openhand};
use troth_verify::{AnswerBudget, AnswerError};

use crate::{begin, commit, shown};

const ENTRIES: i64 = 6000;
const SMALL_PAGES: Budget = Budget { nodes: 400, bytes: 1 << 20 };
const SMALL_PHONE: AnswerBudget = AnswerBudget { memory_bytes: 400_000, proof_bytes: 64 << 20 };

/// Ten funds, of which the last is empty, over a quarter. Amounts and memos tie often.
fn ledger() -> TestChain {
    let rows = |genesis: &mut troth_database::StateBuilder| {
        let [funds, entries] = ["funds", "entries"].map(|name| genesis.catalogue().find(name).unwrap().0);
        for id in 0..10 {
            genesis.insert(funds, [id.into(), 0.into(), Value::from(&*format!("fund {}", id / 2)), 0.into()])?;
        }
        (0..ENTRIES).try_for_each(|id| {
            let at = time::parse("2026-01-01").unwrap() + id * 7919 % 2160 * 3600;
            let numbers = [id, 0, id % 9, id / 9 % 2, id * 31 % 101 * 100, at, id % 500, 0, id % 12].map(Value::Int);
            genesis.insert(entries, [&numbers[..], &[Value::from(&*format!("memo {}", id * 17 % 1000))]].concat())
        })
    };
    TestChain::with_rows(openhand::SCHEMA, rows).unwrap()
}

const PAGE: &str = "SELECT *, count(*) OVER (), sum(amount) OVER () FROM entries
    WHERE fund = 7 AND kind = 'payment' AND amount > 1000 AND month(at) = '2026-03-01' ORDER BY amount DESC LIMIT 10";

#[test]
fn neither_pages_nor_little_memory_nor_writes_meanwhile_change_an_answer() {
    let mut test_chain = ledger();
    for sql in [
        "SELECT * FROM entries ORDER BY id",
        "SELECT * FROM entries ORDER BY memo DESC, at",
        "SELECT id FROM entries WHERE fund > 2 ORDER BY amount DESC LIMIT 1500 OFFSET 1000",
        "SELECT id FROM entries ORDER BY country LIMIT 20",
        "SELECT id FROM entries ORDER BY amount % 700, memo LIMIT 20",
        "SELECT id FROM entries WHERE abs(party - 7) / 1.0 < 1 ORDER BY at DESC LIMIT 9",
        "SELECT id, count(*) OVER (), avg(country) OVER () FROM entries WHERE memo LIKE '%1%' ORDER BY at",
        "SELECT country, month(at), count(DISTINCT fund), sum(amount), min(memo) FROM entries GROUP BY 1, 2",
        "SELECT e.id, name FROM entries e JOIN funds f ON f.id = fund ORDER BY e.memo",
        "SELECT e.id, name FROM funds f JOIN entries e ON f.id = fund ORDER BY e.memo LIMIT 50",
        "SELECT name, count(e.id), max(memo) FROM funds f LEFT JOIN entries e ON f.id = fund GROUP BY name",
        "SELECT a.id, b.id, name FROM entries a LEFT JOIN entries b ON b.id = a.amount AND b.fund < 4
         LEFT JOIN funds f ON f.id = b.fund WHERE a.party < 60 ORDER BY a.id",
    ] {
        test_chain.budget = Budget::DEFAULT;
        let (whole, height) = (test_chain.select(sql), test_chain.header().height);
        test_chain.budget = SMALL_PAGES;
        let (mut answer, mut rows, mut replies) = (test_chain.answer(sql, SMALL_PHONE), Vec::new(), 0);
        while let Some(query) = answer.next_query() {
            answer.accept(test_chain.ask(query)).unwrap_or_else(|error| panic!("{sql}: {error}"));
            rows.extend(answer.take_rows());
            replies += 1;
            if replies < 4 {
                commit(
                    &mut test_chain,
                    0,
                    "UPDATE entries SET amount = amount + 100, at = at + 1 WHERE id % 97 = 0; UPDATE funds SET name = 'new' WHERE id = 1",
                );
            }
        }
        assert!(replies > 1 && !rows.is_empty(), "{sql} took {replies} replies for {} rows", rows.len());
        assert!(rows == whole.rows, "{sql}");
        assert_eq!(answer.as_of(), Some(height));
    }
}

#[test]
fn rows_are_handed_over_as_they_come() {
    let mut test_chain = ledger();
    test_chain.budget = SMALL_PAGES;
    for sql in [
        "SELECT id FROM entries",
        "SELECT id FROM entries ORDER BY id DESC",
        "SELECT e.id FROM funds f JOIN entries e ON fund = f.id",
    ] {
        let (mut answer, mut ids) = (begin(&test_chain, sql), Vec::new());
        while let Some(query) = answer.next_query() {
            answer.accept(test_chain.ask(query)).unwrap();
            let rows = answer.take_rows();
            assert!(rows.len() < 500, "{sql} held back {} rows", rows.len());
            ids.extend(rows.iter().map(|row| row[0].to_string().parse::<i64>().unwrap()));
        }
        ids.sort();
        assert!(ids.into_iter().eq(0..ENTRIES), "{sql}");
    }
}

#[test]
fn where_no_key_suits_an_index_that_summarises_the_column_is_chosen() {
    let mut test_chain = ledger();
    commit(&mut test_chain, 0, "UPDATE entries SET amount = -1 WHERE id IN (7, 4000)");
    // Funds now seem too many to look into one by one.
    commit(&mut test_chain, 0, "INSERT INTO funds VALUES (1000000, 0); UPDATE entries SET fund = 1000000 WHERE id = 0");
    for sql in ["SELECT id FROM entries WHERE amount < 0", "SELECT id FROM entries WHERE amount < 0 AND memo <> ''"] {
        let reversals = test_chain.select(sql);
        assert!(reversals.rows.len() == 2 && reversals.bytes < 4000, "{sql}: {} bytes", reversals.bytes);
    }
}

#[test]
fn summaries_answer_in_one_small_reply() {
    let test_chain = ledger();
    for (sql, bytes_max) in [
        (PAGE, 4000),
        ("SELECT count(*), sum(amount), avg(amount), min(at), max(amount) FROM entries", 1500),
        ("SELECT DISTINCT fund FROM entries", 2500),
        ("SELECT month(at), kind, sum(amount) FROM entries WHERE fund = 3 GROUP BY 1, 2", 2500),
        ("SELECT name, sum(amount) FROM funds f LEFT JOIN entries ON fund = f.id GROUP BY name", 3000),
        ("SELECT name, sum(amount) FROM entries JOIN funds f ON fund = f.id GROUP BY name", 3000),
        ("SELECT e.*, name FROM entries e JOIN funds f ON f.id = fund WHERE party = 7 ORDER BY at DESC LIMIT 5", 4000),
        (
            "SELECT e.id FROM entries e JOIN funds f ON f.id = fund WHERE name = 'fund 1' ORDER BY amount DESC LIMIT 5",
            9000,
        ),
        ("SELECT * FROM entries FOR SYSTEM_TIME ALL WHERE height(_since) = 1", 1500),
    ] {
        let selected = test_chain.select(sql);
        assert!(
            selected.replies == 1 && selected.bytes < bytes_max,
            "{sql}: {} replies, {} bytes",
            selected.replies,
            selected.bytes
        );
    }
}

#[test]
fn a_reply_to_an_earlier_page_is_not_counted_twice() {
    let mut test_chain = ledger();
    test_chain.budget = SMALL_PAGES;
    let mut answer = begin(&test_chain, "SELECT sum(country) FROM entries");
    while let Some(query) = answer.next_query() {
        let findings = test_chain.ask(query);
        assert_eq!(answer.accept(findings.clone()), Ok(()));
        assert_eq!(answer.accept(findings), Err(AnswerError::NotAsked));
    }
    assert_eq!(shown(&answer.take_rows()), (ENTRIES / 12 * 66).to_string());
}

#[test]
fn past_its_budget_an_answer_is_refused_and_shows_no_part() {
    let mut test_chain = ledger();
    test_chain.budget = SMALL_PAGES;
    let (too_large, too_costly) = (AnswerError::TooLarge(100_000), AnswerError::TooCostly(200_000));
    for (sql, refusal) in [
        ("SELECT * FROM entries ORDER BY -amount", &too_large),
        ("SELECT memo, at, count(*) FROM entries GROUP BY 1, 2", &too_large),
        ("SELECT count(*) FROM entries a JOIN entries b ON a.charity = b.charity WHERE a.id <> b.id", &too_costly),
        ("SELECT count(*) FROM entries WHERE memo LIKE '%9'", &too_costly),
    ] {
        let mut answer = test_chain.answer(sql, AnswerBudget { memory_bytes: 100_000, proof_bytes: 200_000 });
        let error = loop {
            if let Err(error) = answer.accept(test_chain.ask(answer.next_query().expect(sql))) {
                break error;
            }
        };
        assert_eq!((&error, answer.take_rows().len(), answer.next_query().is_some()), (refusal, 0, true), "{sql}");
    }
}

#[test]
fn a_join_on_very_many_equal_values_is_answered_in_parts() {
    let test_chain = ledger();
    let pairs = "FROM entries a JOIN entries b ON a.charity = b.charity WHERE a.id < 400 AND b.id < 400";
    assert_eq!(test_chain.select(&format!("SELECT a.id, b.id {pairs}")).rows.len(), 400 * 400);
    let dearest = test_chain.select(&format!("SELECT a.id, b.id {pairs} ORDER BY a.id + 2 * b.id DESC LIMIT 2"));
    assert_eq!(shown(&dearest.rows), "399 399; 398 399");
}

#[test]
fn the_first_of_a_few_long_rows_among_many_can_be_proven() {
    let schema = "CREATE TABLE t (id BIGINT, rare BOOLEAN, long TEXT, PRIMARY KEY (id) INCLUDE (rare))";
    let rows = |genesis: &mut troth_database::StateBuilder| {
        let table = genesis.catalogue().find("t").unwrap().0;
        let long = |id: i64| Value::from(&*format!("{:x<4000}", 9999 - id));
        (0..2000).try_for_each(|id| genesis.insert(table, [id.into(), i64::from(id % 16 == 0).into(), long(id)]))
    };
    let test_chain = TestChain::with_rows(schema, rows).unwrap();
    assert_eq!(shown(&test_chain.select("SELECT id FROM t WHERE rare ORDER BY long LIMIT 2").rows), "1984; 1968");
}

#[test]
fn a_join_on_long_keys_is_asked_in_requests_that_fit() {
    let mut test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, long TEXT)");
    for id in 0..40 {
        commit(&mut test_chain, 0, &format!("INSERT INTO t VALUES ({id}, '{}{}')", id / 2, "x".repeat(30_000)));
    }
    test_chain.budget = Budget { nodes: 1000, bytes: 200_000 };
    // An order that no index suits gathers all of the first table into one batch.
    let mut answer =
        begin(&test_chain, "SELECT a.id + b.id FROM t a JOIN t b ON a.long = b.long AND a.id < b.id ORDER BY a.long");
    while let Some(query) = answer.next_query() {
        assert!(wire::encode(query).len() < Request::BYTES_MAX);
        answer.accept(test_chain.ask(query)).unwrap();
    }
    assert_eq!(answer.take_rows().len(), 20);
}

#[test]
fn explain_names_the_index_and_why_a_proof_is_large() {
    let mut test_chain = ledger();
    let explained = |test_chain: &TestChain, sql: &str| {
        let line = |row: &Vec<Datum>| format!("{} by {}: {}", row[0], row[1], row[7]);
        test_chain.select(&format!("EXPLAIN {sql}")).rows.iter().map(line).collect::<Vec<_>>()
    };
    assert_eq!(explained(&test_chain, PAGE), ["entries by entries_audit: the index suits the query"]);
    assert_eq!(
        explained(&test_chain, "SELECT sum(country) FROM funds f JOIN entries ON fund = f.id WHERE f.id = 1"),
        [
            "funds by funds_pkey: the index suits the query",
            "entries by entries_audit: entries_audit does not summarise country, so rows are sent to be added up"
        ]
    );
    test_chain.budget = SMALL_PAGES;
    assert_eq!(
        explained(&test_chain, "SELECT * FROM entries WHERE memo = 'none'"),
        ["entries by entries_pkey: entries_pkey does not summarise memo, so rows are sent to be ruled out; \
          these are only the first 8 replies, and more remain"]
    );
}
