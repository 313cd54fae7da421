//! Queries, writes and transactions.

use crate::{harness::Site, isolation::Terminal};
use serde_json::json;

/// One validator, with the table `t` and these lines of CSV in it.
fn site_with(columns: &str, csv: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", format!("CREATE TABLE t ({columns});"));
    site.write("t.csv", csv);
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "t=t.csv"]);
    site
}

#[test]
#[should_panic(expected = "W5:")]
fn a_row_can_be_added_although_unique_values_begin_alike() {
    let url = |n| format!("https://receipts.storage.example.org/charities/riverbank-aid/2027/{n}.pdf");
    let rows = String::from_iter((0..2400).map(|n| format!("{n},{},{}.\n", url(n), "text ".repeat(1600))));
    let site = site_with("id BIGINT PRIMARY KEY, url TEXT NOT NULL UNIQUE, body TEXT", &format!("id,url,body\n{rows}"));
    let outcome = site.sql(&format!("INSERT INTO t VALUES (9999, '{}', '')", url(9999))).lines().remove(0);
    assert_ne!(outcome["code"], "too_much_work", "W5: it has read the whole table");
}

#[test]
#[should_panic(expected = "W8:")]
fn a_write_whose_returning_fails_stores_nothing() {
    let site = site_with("id BIGSERIAL PRIMARY KEY, n BIGINT NOT NULL", "n\n1\n");
    assert_ne!(site.sql("INSERT INTO t (n) VALUES (0) RETURNING id / n").code, 0);
    assert_eq!(site.rows("SELECT count(*) FROM t"), json!([[1]]), "W8: the row is stored");
}

#[test]
#[should_panic(expected = "U12:")]
fn a_bare_year_beside_a_timestamp_is_not_taken_for_unix_seconds() {
    let site = site_with("id INT PRIMARY KEY, at TIMESTAMPTZ", "id,at\n1,2025-06-01T00:00:00Z\n");
    let answer = site.sql("SELECT id FROM t WHERE at >= 2026").lines().remove(0);
    assert_ne!(answer["rows"], json!([[1]]), "U12: the year has passed for a time in 1970");
}

#[test]
#[should_panic(expected = "CB4:")]
fn returning_a_given_value_does_not_make_a_transaction_without_a_query_abort() {
    let site = site_with("id BIGINT PRIMARY KEY, total BIGINT", "id,total\n7,0\n");
    let mut terminal = Terminal::open(&site, "other");
    terminal.run("BEGIN");
    assert_eq!(terminal.run("INSERT INTO t VALUES (1, 0) RETURNING id")["rows"], json!([[1]]));
    site.sql("UPDATE t SET total = total + 1 WHERE id = 7").expect("committed");
    terminal.run("UPDATE t SET total = total + 5 WHERE id = 7");
    assert_ne!(terminal.run("COMMIT")["status"], "aborted", "CB4: it had read no row");
}

#[test]
#[should_panic(expected = "CB6:")]
fn a_condition_that_is_too_deep_for_servers_is_not_sent_to_them() {
    let site = site_with("id BIGINT PRIMARY KEY, n BIGINT", "id,n\n1,1\n");
    let step = |n| format!(", c{} AS (SELECT n{} AS n FROM c{n})", n + 1, " + 1".repeat(10));
    let steps = String::from_iter((0..6).map(step));
    let sql = format!("WITH c0 AS (SELECT n FROM t){steps} SELECT count(*) FROM c6 WHERE n + 1 + 1 + 1 + 1 > 0");
    let answer = site.sql(&sql).stdout;
    assert!(!answer.contains("malformed"), "CB6: {answer}");
}
