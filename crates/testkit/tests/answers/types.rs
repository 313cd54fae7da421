//! NUMERIC, DATE, UUID, CHAR and fractions of a second, where the tests against PostgreSQL do not reach.

use troth_model::{Bucket, Condition, Ending, Measure, Period, Rules, Type};
use troth_sql::{Command, Schema, parse};
use troth_testkit::TestChain;

use crate::{commit, expect};

fn ledger() -> TestChain {
    let mut test_chain = TestChain::new(
        "CREATE TABLE funds (code CHAR(3) PRIMARY KEY, cap NUMERIC(9, 4), opened TIMESTAMPTZ(0));
         CREATE TABLE gifts (id UUID PRIMARY KEY, fund CHAR(4) REFERENCES funds, amount NUMERIC(14, 2), due DATE,
             at TIMESTAMPTZ UNIQUE, CHECK (at AT TIME ZONE 'UTC' < due + 30),
             FOR EACH (fund) CHECK (sum(amount) * 1.5 <= 150.75));
         CREATE INDEX ON gifts (month(at), amount)",
    );
    commit(
        &mut test_chain,
        0,
        "INSERT INTO funds VALUES ('GB', 20.5, '2026-03-01 00:00:00.5');
         INSERT INTO gifts VALUES
            ('00000000000000000000000000000001', 'GB ', 10.005, '2026-03-01', '2026-02-28 23:59:59.999999'),
            ('00000000000000000000000000000002', 'GB', 20.5, '2026-03-01 23:00-05', '2026-03-01 00:00:01')",
    );
    test_chain
}

fn rejection(test_chain: &mut TestChain, sql: &str) -> String {
    match test_chain.write(0, sql) {
        Ending::Rejected(reason) => reason.to_string(),
        other => panic!("{sql} ended as {other:?}"),
    }
}

#[test]
fn conditions_and_totals_go_into_the_scan() {
    let sql = "SELECT month(at), sum(amount) FROM gifts WHERE amount > 9.995 AND amount <> 1.001 AND due IS NOT NULL
               AND month(at) < '2026-04-01' AND at <> '2026-03-01 00:00:00.25' GROUP BY 1";
    let mut test_chain = ledger();
    expect(&mut test_chain, sql, "2026-02-01 10.01; 2026-03-01 20.50");
    let Ok(Command::Select(plan)) = parse(sql, &[], test_chain.catalogue()) else { panic!("it is a query") };
    let (scan, totals) = (&plan.sources[0].scan, plan.sources[0].scan.totals.as_ref().unwrap());
    assert!(plan.filter == troth_sql::Formula::TRUE && scan.rows.is_none() && !scan.condition.may_be_undefined());
    assert!(matches!(&totals.group_by[..], [by] if by.bucket == Bucket::PrecisePeriod(Period::Month, 6)));
    assert!(matches!(totals.measures[..], [Measure::Sum(_)]) && scan.condition != Condition::TRUE);
}

#[test]
fn columns_with_different_decimal_places_compare_by_value() {
    let mut test_chain = ledger();
    let sql = "SELECT amount, cap, opened FROM gifts JOIN funds ON code = fund WHERE amount = cap AND at = opened";
    expect(&mut test_chain, sql, "20.50 20.5000 2026-03-01T00:00:01Z");
    expect(&mut test_chain, "SELECT amount, cap FROM gifts JOIN funds ON amount = cap", "20.50 20.5000");
    let schema = "CREATE TABLE a (n NUMERIC(9, 2) PRIMARY KEY, m NUMERIC(9, 3) REFERENCES a)";
    assert!(Schema::new().read(schema).unwrap_err().problem.contains("do not match"));
}

#[test]
fn a_time_can_be_written_as_the_unix_seconds_that_json_shows() {
    let mut test_chain = ledger();
    expect(&mut test_chain, "SELECT amount FROM gifts WHERE at = 1772323199.999999", "10.01");
    commit(&mut test_chain, 0, "UPDATE gifts SET at = 1772323205.25 WHERE at IN (1772323201, 0.5)");
    expect(&mut test_chain, "SELECT at FROM gifts WHERE at > 1772323205.2", "2026-03-01T00:00:05.25Z");
    let unclear =
        parse("SELECT 1772323200 IN ('1969-03-01', DATE '2026-03-02') FROM gifts", &[], test_chain.catalogue());
    assert!(unclear.unwrap_err().problem.contains("not clear"));
}

#[test]
fn constraints_hold_and_name_the_values_as_they_are_written() {
    let mut test_chain = ledger();
    let id = "'00000000000000000000000000000003'";
    for (values, words) in [
        ("'GB', 70, NULL, NULL", "1507.65"),
        ("'US', 1, NULL, NULL", "fund = US"),
        ("'GB', 1, NULL, '2026-02-28 23:59:59.999999'", "at = 2026-02-28T23:59:59.999999Z"),
        ("'GB', 1, '2026-03-01', '2026-03-31'", "id = 00000000-0000-0000-0000-000000000003"),
    ] {
        let reason = rejection(&mut test_chain, &format!("INSERT INTO gifts VALUES ({id}, {values})"));
        assert!(reason.contains(words), "{reason}");
    }
    commit(&mut test_chain, 0, &format!("INSERT INTO gifts VALUES ({id}, 'GB', 69.99, '2026-03-01', '2026-03-30')"));
    commit(&mut test_chain, 0, "ASSERT (SELECT coalesce(sum(amount), 0) FROM gifts) = 100.5");
    commit(&mut test_chain, 0, "ASSERT (SELECT min(amount) FROM gifts) < (SELECT cap FROM funds WHERE code = 'GB')");
    assert!(rejection(&mut test_chain, "ASSERT (SELECT sum(amount) FROM gifts) > 101").contains("100.50 > 101.00"));
    assert!(rejection(&mut test_chain, "UPDATE funds SET cap = cap * 10000").contains("NUMERIC(9, 4)"));
}

#[test]
fn released_rules_keep_whole_seconds_and_refuse_the_newer_types() {
    let read = |column: &str| {
        let mut schema = Schema::with_rules(Rules::V1);
        schema.read(&format!("CREATE TABLE t (id BIGINT PRIMARY KEY, at {column})")).map(|()| schema.finish())
    };
    assert!(["NUMERIC(9, 2)", "DATE", "UUID", "CHAR(3)"].into_iter().all(|column| read(column).is_err()));
    let catalogue = read("TIMESTAMPTZ").unwrap();
    assert_eq!(catalogue.find("t").unwrap().1.declared()[1].kind, Type::Time);

    let mut test_chain = TestChain::with_catalogue(catalogue);
    commit(&mut test_chain, 0, "INSERT INTO t VALUES (1, '2026-03-01 00:00:00.4'), (2, '2026-03-01 00:00:00.5')");
    expect(&mut test_chain, "SELECT id FROM t WHERE at < '2026-03-01 00:00:00.000001'", "1");
    expect(&mut test_chain, "SELECT at FROM t WHERE at > '2026-03-01 00:00:00.999999'", "2026-03-01T00:00:01Z");
    commit(&mut test_chain, 0, "DELETE FROM t WHERE at = '2026-03-01 00:00:00.5'");
    expect(&mut test_chain, "SELECT count(*) FROM t", "2");
}
