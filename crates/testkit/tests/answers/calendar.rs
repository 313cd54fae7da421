//! The periods of computed times that are beyond the years 1 to 9998.

use crate::{commit, expect};
use troth_model::{Ending, Reason, Rules};
use troth_sql::{Dialect, Schema};
use troth_testkit::TestChain;

#[test]
fn a_condition_takes_a_time_beyond_the_calendar_for_what_it_is() {
    let mut chain =
        TestChain::new("CREATE TABLE t (id INT PRIMARY KEY, whole TIMESTAMPTZ(0), fine TIMESTAMPTZ, n INT)");
    for (id, day) in ["0001-01-01", "2026-03-01", "9998-12-31"].iter().enumerate() {
        commit(&mut chain, 0, &format!("INSERT INTO t VALUES ({id}, '{day}', '{day}')"));
    }
    let cases = [
        ("(? + 86400)::date = '9998-12-31'", ""),
        ("(? + 86400)::date > '9998-12-31'", "2"),
        ("month(? - 1) < month(?)", "0; 1"),
        ("year(week(? + 864000) + 1) > year(?)", "2"),
        ("week(? + 86400) = '2026-03-02'", "1"),
    ];
    for (column, (condition, ids)) in ["whole", "fine"].into_iter().flat_map(|column| cases.map(|case| (column, case)))
    {
        let condition = condition.replace('?', column);
        expect(&mut chain, &format!("SELECT id FROM t WHERE {condition} ORDER BY id"), ids);
        commit(&mut chain, 0, "UPDATE t SET n = 0");
        commit(&mut chain, 0, &format!("UPDATE t SET n = 1 WHERE {condition}"));
        expect(&mut chain, "SELECT id FROM t WHERE n = 1 ORDER BY id", ids);
    }
}

pub const CHECKED: &str =
    "CREATE TABLE t (due DATE PRIMARY KEY CHECK ((due + INTERVAL '30 days')::date <= '9998-12-31'))";

#[test]
fn a_check_takes_a_time_beyond_the_calendar_for_what_it_is() {
    let mut chain = TestChain::new(CHECKED);
    commit(&mut chain, 0, "INSERT INTO t VALUES ('9998-12-01')");
    let ending = chain.write(0, "INSERT INTO t VALUES ('9998-12-02')");
    assert!(matches!(ending, Ending::Rejected(Reason::CheckViolation { .. })), "{ending:?}");
}

#[test]
fn text_that_earlier_releases_have_stored_keeps_its_numbers_as_unix_seconds() {
    let table = "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ);";
    let mut old = Schema::with_rules(Rules::V2);
    old.read(table).unwrap();
    for declaration in [
        "ALTER TABLE t ADD COLUMN seen TIMESTAMPTZ DEFAULT 2026",
        "ALTER TABLE t ADD CHECK (at > 2026)",
        "ALTER TABLE t ADD CONSTRAINT few FOR EACH (id) CHECK (count(*) FILTER (WHERE at > 2026) < 9)",
        "CREATE INDEX ON t (at) WHERE at > 20260101",
        "CREATE VIEW v AS SELECT id FROM t WHERE at > 2000",
    ] {
        old.read(declaration).unwrap();
        assert!(Schema::new().read(&[table, declaration].concat()).is_err(), "{declaration}");
    }
    let catalogue = old.finish();
    let is_read = |dialect, sql| troth_sql::parse_in(dialect, sql, &[], &catalogue).is_ok();
    assert!(is_read(Dialect::V4, "SELECT * FROM v"));
    for sql in ["SELECT id FROM t WHERE at > 20260101", "SELECT t.id FROM v, t WHERE at > 2026"] {
        assert!(is_read(Dialect::V3, sql) && !is_read(Dialect::V4, sql), "{sql}");
    }
}
