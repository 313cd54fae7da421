//! Queries that take several plans. The tests against PostgreSQL check their meaning; these check heights, costs and limits.

use troth_client::TransactionBody;
use troth_model::{Datum, Ending, Moment, Query, time};
use troth_sql::{Command, Dialect, ErrorKind, parse, parse_in};
use troth_testkit::TestChain;
use troth_verify::{Answer, AnswerBudget, AnswerError};

use crate::{begin, commit, expect, shown};

const SCHEMA: &str = "
    CREATE TABLE funds (id BIGINT PRIMARY KEY, restricted BOOLEAN);
    CREATE TABLE entries (id BIGINT PRIMARY KEY, fund BIGINT, amount BIGINT, at TIMESTAMPTZ(0));
    CREATE INDEX ON entries (fund, at) INCLUDE (amount);
    CREATE VIEW balances AS SELECT fund, sum(amount) AS total FROM entries GROUP BY fund";

const TWO_COUNTS: &str = "SELECT (SELECT count(*) FROM funds), (SELECT count(*) FROM entries WHERE fund = 1)";

/// Funds 0 to 3 have `per_fund` entries of 1 each, an hour apart from the start of 2020 on. Fund 4 has none.
fn ledger(per_fund: usize) -> TestChain {
    let mut test_chain = TestChain::new(SCHEMA);
    commit(&mut test_chain, 0, "INSERT INTO funds VALUES (0, true), (1, true), (2, false), (3, false), (4, true)");
    for ids in Vec::from_iter(0..4 * per_fund).chunks(2000) {
        let rows = ids.iter().map(|id| format!("({id}, {}, 1, {})", id % 4, 1_577_836_800 + id / 4 * 3600));
        commit(&mut test_chain, 0, &format!("INSERT INTO entries VALUES {}", Vec::from_iter(rows).join(", ")));
    }
    test_chain
}

fn finish(test_chain: &TestChain, answer: &mut Answer) -> Result<String, AnswerError> {
    while let Some(query) = answer.next_query() {
        answer.accept(test_chain.ask(query))?;
    }
    Ok(shown(&answer.take_rows()))
}

#[test]
fn a_liar_cannot_answer_a_later_plan_at_another_height() {
    let mut test_chain = ledger(2);
    let mut answer = begin(&test_chain, TWO_COUNTS);
    answer.accept(test_chain.ask(answer.next_query().unwrap())).unwrap();
    let height = test_chain.header().height;
    commit(&mut test_chain, 0, "INSERT INTO funds VALUES (5, true); INSERT INTO entries VALUES (100, 1, 1, 0)");

    let asked = answer.next_query().unwrap().clone();
    assert_eq!(asked.as_of, Moment::Height(height));
    for as_of in [Moment::Now, Moment::Height(troth_model::Height(height.0 - 1))] {
        let other = Query { as_of, ..asked.clone() };
        assert_eq!(answer.accept(test_chain.ask(&other)), Err(AnswerError::NotAsked));
        // A proof that was made for another height either fails, or shows the rows of the height that was asked.
        if let Ok(findings) = test_chain.check(&asked, &test_chain.reply(&other).unwrap()) {
            let mut misled = answer.clone();
            misled.accept(findings).unwrap();
            assert_eq!(finish(&test_chain, &mut misled).unwrap(), "5 2");
        }
    }
    assert_eq!(finish(&test_chain, &mut answer).unwrap(), "5 2");
    assert_eq!(answer.as_of(), Some(height));
}

#[test]
fn summaries_prove_the_parts_of_a_compound_query() {
    let test_chain = ledger(2500);
    for (sql, expected) in [
        ("SELECT count(*) FROM entries WHERE fund IN (SELECT id FROM funds WHERE restricted)", "5000"),
        ("SELECT id FROM funds f WHERE NOT EXISTS (SELECT * FROM entries WHERE fund = f.id)", "4"),
        ("SELECT (SELECT count(*) FROM entries WHERE fund = f.id) FROM funds f WHERE id > 2 ORDER BY id", "2500; 0"),
        ("SELECT count(*) FROM entries e WHERE EXISTS (SELECT 1 FROM funds WHERE id = e.fund AND restricted)", "5000"),
        ("SELECT total FROM funds JOIN balances ON fund = id WHERE id = 1", "2500"),
        ("SELECT count(*) FROM balances WHERE total > 0", "4"),
        ("SELECT count(*) FROM (SELECT * FROM entries WHERE fund = 1) e", "2500"),
        (
            "SELECT f.id, count(e.id) FROM entries e RIGHT JOIN funds f ON e.fund = f.id WHERE f.id > 2 GROUP BY 1",
            "3 2500; 4 0",
        ),
        ("SELECT sum(amount) FROM entries WHERE fund = 1 UNION ALL SELECT sum(amount) FROM entries", "2500; 10000"),
        ("SELECT sum(sum(amount)) OVER (ORDER BY fund) FROM entries GROUP BY fund", "2500; 5000; 7500; 10000"),
        (
            "SELECT to_char(at, 'Mon'), count(*) FROM entries WHERE fund = 1 GROUP BY 1 ORDER BY 2 LIMIT 2",
            "Apr 316; Feb 696",
        ),
        ("SELECT id FROM entries WHERE fund = 1 AND extract(year FROM at) = 2021", ""),
        ("SELECT count(*) FROM entries WHERE fund = 1 AND at < now() + INTERVAL '100 years'", "2500"),
        (
            "SELECT id, count(*) OVER () FROM entries WHERE fund = (SELECT min(id) FROM funds) ORDER BY at LIMIT 1",
            "0 2500",
        ),
        ("SELECT id FROM entries WHERE fund = 1 AND (at, id) > ('2020-02-01', 0) ORDER BY at, id LIMIT 1", "2977"),
        (
            "SELECT e.id FROM funds f, LATERAL (SELECT id FROM entries WHERE fund = f.id ORDER BY at DESC LIMIT 1) e ORDER BY 1",
            "9996; 9997; 9998; 9999",
        ),
    ] {
        let selected = test_chain.select(sql);
        assert_eq!(shown(&selected.rows), expected, "{sql}");
        assert!(selected.bytes < 12_000, "{sql} takes {} bytes", selected.bytes);
    }
    assert!(test_chain.select("SELECT * FROM entries WHERE fund = 1").bytes > 30_000);
}

#[test]
fn a_list_of_keys_may_be_longer_than_a_request() {
    let test_chain = ledger(50);
    for (sql, expected) in [
        ("SELECT count(*) FROM entries WHERE id IN (SELECT g FROM generate_series(-200000, 200000, 4) g)", "50"),
        ("SELECT count(*) FROM entries WHERE id NOT IN (SELECT g FROM generate_series(-200000, 200000, 4) g)", "150"),
        (
            "SELECT count(id), count(*) FROM generate_series(-200000, 200000, 4) g LEFT JOIN entries ON id = g",
            "50 100001",
        ),
    ] {
        assert_eq!(shown(&test_chain.select(sql).rows), expected, "{sql}");
    }
}

#[test]
fn a_saved_total_over_many_tables_keeps_its_scans() {
    let mut test_chain = ledger(2);
    let sql = "SELECT count(*) FROM funds f JOIN entries a ON a.amount = f.id JOIN entries b ON b.at = a.at";
    for (dialect, is_compound) in [(Dialect::V1, false), (Dialect::V2, true)] {
        let Ok(Command::Select(plan)) = parse_in(dialect, sql, &[], test_chain.catalogue()) else { panic!("{sql}") };
        assert_eq!(plan.compound.is_some(), is_compound);
    }
    expect(&mut test_chain, sql, "32");
}

#[test]
fn how_a_server_cuts_its_pieces_does_not_decide_ties() {
    let mut test_chain = ledger(20);
    expect(&mut test_chain, "SELECT DISTINCT ON (amount) id FROM entries WHERE fund > 0", "1");
    expect(&mut test_chain, "SELECT string_agg(id::text, '') FROM entries WHERE fund > 1 AND id < 9", "2367");
    expect(
        &mut test_chain,
        "SELECT id, row_number() OVER (ORDER BY amount) FROM entries WHERE fund > 1 LIMIT 2",
        "2 1; 3 2",
    );
}

#[test]
fn now_is_the_date_of_the_block_that_is_read() {
    let mut test_chain = ledger(1);
    let then = test_chain.header().clone();
    let date = shown(&[vec![Datum::time(time::from_micros(then.time.int() * 1000)).unwrap()]]);
    expect(&mut test_chain, "SELECT now()", &date);
    test_chain.idle(3);
    expect(&mut test_chain, &format!("SELECT now() FROM funds AS OF HEIGHT {} WHERE id = 1", then.height.0), &date);
    let mut pinned = begin(&test_chain, "SELECT current_timestamp").pinned_at(then.height);
    assert_eq!(finish(&test_chain, &mut pinned).unwrap(), date);
    assert_eq!(pinned.as_of(), Some(then.height));
}

#[test]
fn every_plan_sees_a_transactions_writes_and_counts_as_read() {
    for (rival, commits) in [
        ("entries VALUES (101, 2, 1, 0)", true),
        ("entries VALUES (101, 1, 1, 0)", false),
        ("funds VALUES (6, true)", false),
    ] {
        let mut test_chain = ledger(2);
        let statements =
            test_chain.statements("DELETE FROM funds WHERE id = 4; INSERT INTO entries VALUES (100, 1, 1, 0)");
        let mut answer = begin(&test_chain, TWO_COUNTS).in_transaction(&statements, test_chain.catalogue()).unwrap();
        assert_eq!(finish(&test_chain, &mut answer).unwrap(), "4 3");
        assert!(answer.shows_own_writes());

        commit(&mut test_chain, 1, &format!("INSERT INTO {rival}"));
        let signed = test_chain.sign(
            &TestChain::key(0),
            TransactionBody {
                stamped_at: None,
                meaning: Default::default(),
                computed_insert: None,
                reads: answer.reads(),
                statements,
            },
        );
        test_chain.commit(std::slice::from_ref(&signed));
        assert_eq!(test_chain.receipt(signed.id()).unwrap().ending == Ending::Committed, commits, "{rival}");
    }
}

#[test]
fn a_query_of_with_does_not_hide_a_table_that_is_named_with_its_schema() {
    let mut test_chain = ledger(1);
    expect(&mut test_chain, "WITH funds AS (SELECT 9 AS id) SELECT max(id) FROM public.funds", "4");
    expect(&mut test_chain, "WITH funds AS (SELECT 9 AS id) SELECT max(id) FROM funds", "9");
}

#[test]
fn a_case_guards_a_correlated_subquery() {
    let mut test_chain = ledger(6);
    let share = "(SELECT count(*) / f.id FROM entries WHERE fund = f.id)";
    for case in [
        format!("CASE WHEN id <> 0 THEN {share} ELSE -1 END"),
        format!("CASE id WHEN 0 THEN -1 ELSE {share} END"),
        format!("CASE WHEN id = 0 THEN -1 WHEN {share} > 0 THEN CASE WHEN id < 9 THEN {share} END ELSE 0 END"),
        "CASE WHEN rank() OVER (ORDER BY id) = 1 THEN -1 ELSE (SELECT count(*) / nullif(f.id, 0) FROM entries WHERE fund = f.id) END".into(),
    ] {
        expect(&mut test_chain, &format!("SELECT {case} FROM funds f ORDER BY id"), "-1; 6; 3; 2; 0");
    }
    let running = "sum((SELECT count(*) FROM entries WHERE fund = f.id)) OVER (ORDER BY id)";
    let sql = format!("SELECT CASE WHEN id = 2 THEN {running} ELSE 0 END FROM funds f ORDER BY id");
    expect(&mut test_chain, &sql, "0; 0; 18; 0; 0");
}

#[test]
fn a_query_that_seems_to_compare_two_moments_is_refused() {
    let mut test_chain = ledger(1);
    let then = format!("AS OF HEIGHT {}", test_chain.header().height.0);
    commit(&mut test_chain, 0, "INSERT INTO funds VALUES (5, true); INSERT INTO entries VALUES (100, 5, 1, 0)");
    for sql in [
        format!("SELECT * FROM funds EXCEPT SELECT * FROM funds {then}"),
        format!("SELECT * FROM balances {then} EXCEPT SELECT * FROM balances"),
        format!("SELECT id FROM funds WHERE id NOT IN (SELECT id FROM funds {then})"),
        format!("WITH past AS (SELECT * FROM funds {then}) SELECT * FROM funds LEFT JOIN past USING (id)"),
    ] {
        let error = parse(&sql, &[], test_chain.catalogue()).unwrap_err();
        assert!(error.to_string().contains("one moment"), "{sql}: {error}");
    }
    for sql in [
        format!("SELECT id FROM funds {then} WHERE id = (SELECT max(id) FROM funds)"),
        format!("SELECT id FROM funds {then} EXCEPT SELECT fund FROM entries"),
        format!("SELECT count(*) FROM entries {then} UNION SELECT count(*) FROM balances {then}"),
    ] {
        expect(&mut test_chain, &sql, "4");
    }
}

#[test]
fn explain_lists_the_tables_of_every_plan() {
    let rows = ledger(2).select(&format!("EXPLAIN {TWO_COUNTS}")).rows;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[0].to_string())), ["funds", "entries"]);
}

#[test]
fn endless_work_is_refused() {
    let test_chain = ledger(2);
    let phone = AnswerBudget { proof_bytes: 8 << 20, ..AnswerBudget::default() };
    let chain = String::from_iter((1..200).map(|n| format!(", w{n} AS (SELECT DISTINCT id FROM w{})", n - 1)));
    for sql in [
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r JOIN funds ON id = n) SELECT count(*) FROM r",
        "SELECT count(*) FROM generate_series(1, 1000000000000) g",
        "SELECT count(*) FROM generate_series(1, 50000) a, generate_series(1, 50000) b WHERE a + b < 0",
        "SELECT repeat('x', 1000000) FROM generate_series(1, 1000) g WHERE g > 0",
        &format!("WITH w0 AS (SELECT id FROM funds){chain} SELECT * FROM w199"),
    ] {
        if let Err(error) = parse(sql, &[], test_chain.catalogue()) {
            assert_eq!(error.kind, ErrorKind::TooComplex, "{sql}");
            continue;
        }
        let mut answer = test_chain.answer(sql, phone);
        let error = finish(&test_chain, &mut answer).unwrap_err();
        assert!(
            matches!(error, AnswerError::TooLargeToCompute(_) | AnswerError::Invalid(ErrorKind::TooComplex, _)),
            "{sql}: {error}"
        );
        assert!(answer.next_query().is_some() && answer.take_rows().is_empty(), "{sql}");
    }
    let nested = |before: &str, after: &str, times| format!("SELECT {}1{}", before.repeat(times), after.repeat(times));
    for sql in [
        nested("(SELECT ", ")", 10_000),
        nested("nullif(", ", id)", 40) + " FROM funds",
        nested("* FROM (SELECT ", ") a", 10_000),
    ] {
        assert_eq!(parse(&sql, &[], test_chain.catalogue()).unwrap_err().kind, ErrorKind::TooComplex, "{sql:.50}");
    }
}
