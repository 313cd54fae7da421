//! What a transaction shows and stores, where that could differ from PostgreSQL.

use super::{KEY, Proxy, Said, said, site_on};
use std::process::Command;

/// Runs each step as a message of one connection. Those that begin with `!` are run by another.
fn run(steps: &[&str]) -> Said {
    run_on("CREATE TABLE t (id INT PRIMARY KEY, n SMALLINT)", steps)
}

fn run_on(schema: &str, steps: &[&str]) -> Said {
    let site = site_on(schema);
    let proxy = Proxy::start(&site, &KEY);
    let mut psql = Command::new("psql");
    for step in ["INSERT INTO t VALUES (1, 32767)"].iter().chain(steps) {
        let by_another = step.strip_prefix('!').map(|sql| format!("\\! psql -Xq '{}' -c '{sql}'", proxy.url()));
        psql.args(["-c", by_another.as_deref().unwrap_or(step)]);
    }
    said(psql.args(["-XAtq", &proxy.url()]))
}

const INSERT: &str = "!INSERT INTO t VALUES (2, 5)";
const COUNT: &str = "SELECT count(*) FROM t";

#[test]
fn a_query_of_constants_takes_the_snapshot_of_a_repeatable_read() {
    let said = run(&["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 0", INSERT, COUNT, "COMMIT", COUNT]);
    assert_eq!(said.ok(), "0\n1\n2\n");
}

#[test]
fn discard_all_fails_the_writes_before_it_in_its_message() {
    assert_eq!(run(&["DELETE FROM t; DISCARD ALL", COUNT]).out, "1\n");
}

#[test]
fn a_query_shows_no_own_write_that_overflows_its_column() {
    let said = run(&["BEGIN", "UPDATE t SET n = n + 1 WHERE id = 1", "SELECT n FROM t"]);
    assert!(said.out.is_empty() && said.err.contains("must be a SMALLINT"), "{}{}", said.out, said.err);
}

#[test]
fn a_query_shows_no_earlier_write_together_with_a_later_one_that_it_conflicts_with() {
    for (write, by_another) in [
        ("UPDATE t SET n = 0 WHERE id > 0", &[INSERT][..]),
        ("UPDATE t SET n = 0 WHERE id > 0", &[INSERT, "!DELETE FROM t WHERE id = 1"]),
        ("DELETE FROM t WHERE id > 1", &[INSERT]),
        ("INSERT INTO t VALUES (2, 0)", &[INSERT]),
    ] {
        for query in ["SELECT n FROM t WHERE id = 2", "UPDATE t SET n = n WHERE id = 2 RETURNING n"] {
            let said = run(&[&["BEGIN", write], by_another, &[query]].concat());
            assert!(said.out.is_empty() && said.err.contains("aborted"), "{write}: {}{}", said.out, said.err);
        }
    }
}

#[test]
fn a_write_that_reads_its_rows_is_checked_on_what_another_has_made_of_them() {
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n <> 101))";
    let raise = "UPDATE t SET n = n + 1 WHERE id = 1";
    for again in [
        "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1",
    ] {
        let said = run_on(schema, &["BEGIN", raise, "!UPDATE t SET n = 99", again, "SELECT n FROM t"]);
        assert!(said.out.is_empty() && said.err.contains("t_n_check"), "{again}: {}{}", said.out, said.err);
    }
}

#[test]
fn a_query_shows_no_orphan_beside_a_parent_whose_id_is_yet_to_be_generated() {
    let schema = "CREATE TABLE p (id SERIAL PRIMARY KEY, n INT); CREATE TABLE t (id INT PRIMARY KEY, n INT);
        CREATE TABLE c (id INT PRIMARY KEY, p INT REFERENCES p)";
    let steps = ["BEGIN", "INSERT INTO p (n) VALUES (1)", "INSERT INTO c VALUES (1, 999)", "SELECT p FROM c"];
    assert!(run_on(schema, &steps).out != "999\n", "WC1: the orphan is shown");
}

#[test]
fn returning_may_fall_back_on_a_generated_time_and_take_its_age() {
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT, due TIMESTAMPTZ, at TIMESTAMPTZ DEFAULT now())";
    let write = "INSERT INTO t (id) VALUES (2) RETURNING coalesce(due, at + interval '30 days') > at, age(at, at)";
    assert_eq!(run_on(schema, &[write]).ok(), "t|00:00:00\n");
}

#[test]
fn a_blind_write_goes_on_from_what_another_has_made_of_its_row() {
    let (lower, by_another) = ("UPDATE t SET n = n - 1 WHERE id = 1", "!UPDATE t SET n = 100");
    let raise = "UPDATE t SET n = n + 5 WHERE id = 1";
    let said = run(&["BEGIN", lower, by_another, raise, INSERT, "SELECT n FROM t ORDER BY id", "COMMIT"]);
    assert_eq!((said.ok(), &*said.err), ("104\n5\n", ""));
    let said = run(&["BEGIN", lower, "SAVEPOINT a", "INSERT INTO t VALUES (3)", by_another, "COMMIT", COUNT]);
    assert_eq!((said.ok(), &*said.err), ("2\n", ""));
}

#[test]
fn a_duplicate_after_a_savepoint_counts_as_a_read_of_only_its_key() {
    for (by_another, count) in [(INSERT, "3\n"), ("!DELETE FROM t", "0\n")] {
        let failing = ["BEGIN", "SAVEPOINT a", "INSERT INTO t VALUES (1) RETURNING id", "ROLLBACK TO a"];
        let said = run(&[&failing[..], &["INSERT INTO t VALUES (3)", by_another, "COMMIT", COUNT]].concat());
        assert_eq!(said.out, count, "{}", said.err);
    }
}

#[test]
fn a_parameter_runs_wherever_its_value_would_as_a_literal() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, due DATE, at TIMESTAMPTZ)");
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO t VALUES (1, '2026-01-01', '2026-01-01')").ok();
    let execute = |kind, value, sql| proxy.psql(&format!("PREPARE p ({kind}) AS {sql}; EXECUTE p ({value})"));
    let upsert = "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET at = now() + $1 RETURNING id";
    for (kind, value, sql, shown) in [
        ("int", "30", "UPDATE t SET due = due + $1 RETURNING due", "2026-01-31"),
        ("int", "2", "UPDATE t SET at = at + $1 * interval '1 day' RETURNING at", "2026-01-03 00:00:00+00"),
        ("text", "'day'", "DELETE FROM t WHERE date_trunc($1, at) = '2026-01-01'", "DELETE 0"),
        ("text", "'month'", "UPDATE t SET id = 1 WHERE date_trunc($1, at) = '2026-01-01'", "UPDATE 1"),
        ("interval", "'1 day'", upsert, "1"),
        ("interval", "'1 month'", "UPDATE t SET at = at + $1", "UPDATE 1"),
        ("int", "6", "SELECT sum(id) OVER (ORDER BY id ROWS $1 PRECEDING) FROM t", "1"),
    ] {
        assert_eq!(execute(kind, value, sql).ok().lines().nth(1), Some(shown), "{sql}");
    }
}

#[test]
fn a_write_that_was_planned_under_rules_3_goes_on_when_validators_turn_out_to_compute_it() {
    let site = crate::harness::Site::openhand_under(troth_model::Rules::V3, 4);
    let proxy = Proxy::start(&site, &KEY);
    crate::governance::pass(&site, "SET RULES 4");
    crate::harness::until("rules 4 apply", || site.sql("SELECT count(*) FROM troth_erasures").code == 0);
    let add =
        "UPDATE funds f SET budget = CASE WHEN f.budget > 9 THEN 0 ELSE coalesce(f.budget, 0) + 2 END WHERE id = 7";
    assert_eq!(proxy.psql(add).ok(), "UPDATE 1\n");
    site.sql_with(&["--home", "new"], add).expect("committed");
    let in_transaction = site.sql_with(&["--home", "newer"], &format!("BEGIN; {add}; {add}; COMMIT"));
    assert_eq!(in_transaction.code, 0, "{}", in_transaction.stderr);
    let budget = site.sql_with(&["--strict"], "SELECT budget FROM funds WHERE id = 7").expect("verified");
    assert_eq!(budget["rows"], serde_json::json!([[8]]));
}
