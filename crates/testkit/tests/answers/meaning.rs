//! Statements that were once answered differently from PostgreSQL. Each expected answer is PostgreSQL 15's.

use troth_model::{ColumnId, Cursor, Order, Sort, proof::PieceHead};
use troth_sql::parse;
use troth_testkit::{TestChain, forgery::Insider};

use crate::{begin, commit, expect};

fn ledger() -> TestChain {
    let mut test_chain = TestChain::new(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, small INT, at TIMESTAMPTZ, plain TIMESTAMP, s TEXT, b BYTEA)",
    );
    commit(
        &mut test_chain,
        0,
        "INSERT INTO t VALUES (1, 7, 7, '2026-03-01', '2026-03-01 00:00+05', 'abcdef', '\\x01'),
            (2, 20, 2000000000, '2026-03-20 12:00', NULL, 'abcxyz', NULL), (3, NULL, 2, '2026-04-01', NULL, NULL, NULL)",
    );
    test_chain
}

#[test]
fn a_sum_of_bigints_divides_as_a_decimal() {
    let mut test_chain = ledger();
    expect(&mut test_chain, "SELECT sum(n) FILTER (WHERE id = 1) / sum(n) FROM t", "0.25925925925925925926");
    expect(&mut test_chain, "SELECT sum(n) / 100, round(sum(n) / 100, 1) FROM t", "0.27000000000000000000 0.3");
    expect(&mut test_chain, "SELECT count(*) FROM t HAVING 100 * sum(id) / sum(n) > 22", "3");
    expect(&mut test_chain, "SELECT sum(n * 0.1), round(100.0 * count(n) / count(*), 2) FROM t", "2.7 66.67");
    // A sum of INTEGERs is a BIGINT, as a count is.
    expect(&mut test_chain, "SELECT sum(small) / 2, count(*) / 2 FROM t", "1000000004 1");
}

#[test]
fn aggregates_of_equal_numbers_of_different_types_stay_apart() {
    let sql = "SELECT sum(n / 2), sum(n / round(2, 1)), sum(n * 1.0), sum(n * 1.00) FROM t WHERE id = 1";
    expect(&mut ledger(), sql, "3 3.5000000000000000 7.0 7.00");
}

#[test]
fn dates_move_and_differ_by_days() {
    let mut test_chain = ledger();
    expect(
        &mut test_chain,
        "SELECT count(*) FROM t WHERE at >= DATE '2026-03-01' AND at < DATE '2026-03-01' + 31",
        "2",
    );
    expect(&mut test_chain, "SELECT max(at::date) - min(at::date), max(at)::date - 1 FROM t", "31 2026-03-31");
    expect(&mut test_chain, "SELECT id FROM t WHERE at::date = '2026-03-20 23:00'", "2");
}

#[test]
fn a_quoted_time_is_read_as_its_type_requires() {
    let mut test_chain = ledger();
    expect(&mut test_chain, "SELECT count(*) FROM t WHERE at >= '20260301' AND at < '20260401'", "2");
    expect(&mut test_chain, "SELECT id FROM t WHERE at = DATE '2026-03-01 23:00-05'", "1");
    expect(&mut test_chain, "SELECT id FROM t WHERE at = TIMESTAMP '2026-03-01 00:00+05' AND at = plain", "1");
    // An extension, which scripts rely on.
    expect(&mut test_chain, "SELECT id FROM t WHERE at = 1772323200", "1");
}

#[test]
fn casts_comments_and_keywords_do_what_they_say() {
    let mut test_chain = ledger();
    expect(&mut test_chain, "SELECT count(DISTINCT s::varchar(3)), max(s::varchar(4)) FROM t", "1 abcx");
    expect(&mut test_chain, "SELECT count(*) FROM t -- of one\rWHERE id = 1", "1");
    expect(&mut test_chain, "SELECT n isnull, n notnull FROM t WHERE id = 3", "true false");
}

#[test]
fn what_postgresql_refuses_or_needs_a_missing_type_is_refused() {
    let test_chain = ledger();
    for (sql, says) in [
        ("SELECT id FROM t WHERE at >= '2026'", "unquoted unix time"),
        ("SELECT id FROM t WHERE at >= '1772323200'", "unquoted unix time"),
        ("SELECT max(at) + min(at) FROM t", "not defined"),
        ("SELECT at - interval '1 dya' FROM t", "1 month 2 days"),
        ("SELECT at::date + n FROM t", "n * INTERVAL"),
        ("SELECT sum(round(n) / 7) FROM t", "floating-point"),
        ("SELECT id FROM t WHERE b = '01'", r"\x01ff"),
        ("SELECT x'ff' FROM t", "bits"),
        ("SELECT n / 2 operator FROM t", "write AS"),
        ("SELECT id FROM t WHERE at > n", "TIMESTAMPTZ is needed"),
        ("SELECT 2147483647 + 1 FROM t", "overflows"),
        ("SELECT id FROM t ORDER BY 'n'", "double quotes"),
        ("UPDATE t SET small = 2147483648", "32 bits"),
        ("ASSERT (SELECT sum(n) FROM t) / 2 = 13", "divides no sum"),
    ] {
        let error = parse(sql, &[], test_chain.catalogue()).expect_err(sql).to_string();
        assert!(error.contains(says), "{sql}: {error}");
    }
    for sql in [
        "SELECT small + small FROM t",
        "SELECT 1 / (n - 7) > 0 FROM t",
        "SELECT 1 FROM t HAVING 1 / (count(*) - 3) > 0",
    ] {
        let mut answer = begin(&test_chain, sql);
        assert!(answer.accept(test_chain.ask(answer.next_query().unwrap())).is_err(), "{sql}");
    }
}

/// The server sends the last row first, in a page that is true but oddly cut.
#[test]
fn a_server_cannot_choose_among_tied_or_equal_rows() {
    let mut test_chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT, n BIGINT)");
    commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, 'a', 5), (2, 'b', 5), (3, 'a', 5)");
    let one = "CASE WHEN id = 3 THEN 1.00 ELSE 1.0 END";
    for sql in [
        "SELECT DISTINCT name, abs(n), count(*) OVER () FROM t ORDER BY 2 LIMIT 1",
        &format!("SELECT {one}, min({one}), max({one}), sum(DISTINCT {one}) FROM t GROUP BY 1"),
    ] {
        let mut answer = begin(&test_chain, sql);
        let end = Cursor { order: Order(vec![Sort::descending(ColumnId(2))]), position: vec![3.into()] };
        let query = answer.next_query().unwrap().clone();
        let first =
            Insider::new(&test_chain).prove(&query, |_| PieceHead { end: Some(end.clone()), ..PieceHead::default() });
        answer.accept(test_chain.check(&query, &first.encode()).unwrap()).unwrap();
        answer.accept(test_chain.ask(answer.next_query().unwrap())).unwrap();
        assert_eq!(answer.take_rows(), test_chain.select(sql).rows, "{sql}");
    }
}
