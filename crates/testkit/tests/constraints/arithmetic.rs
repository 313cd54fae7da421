//! Overflow and division by zero fail a write, wherever it evaluates them.

use troth_database::StateBuilderError;
use troth_model::{Ending, Reason, TableId, Undefined, Undefined::*};
use troth_testkit::TestChain;

const TABLE: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, c BIGINT);";
const LARGEST: i64 = i64::MAX;

#[derive(Debug, PartialEq)]
enum Outcome {
    Committed,
    Violation,
    Error(Undefined),
}
use Outcome::*;

fn outcome(test_chain: &mut TestChain, sql: &str) -> Outcome {
    match test_chain.write(1, sql) {
        Ending::Committed => Committed,
        Ending::Rejected(
            Reason::CheckViolation { .. } | Reason::GroupViolation { .. } | Reason::GuardFailed { .. },
        ) => Violation,
        Ending::Rejected(
            Reason::UndefinedConstraint { why, .. }
            | Reason::UndefinedCondition { why, .. }
            | Reason::UndefinedValue { why, .. }
            | Reason::UndefinedGuard { why },
        ) => Error(why),
        other => panic!("{sql}: {other:?}"),
    }
}

/// Each outcome is that of PostgreSQL, except that its NUMERIC goes on beyond 128 bits.
#[test]
fn a_check_fails_where_it_does_in_postgresql() {
    let huge = "10000000000000, 10000000000000, 10000000000000";
    for (check, values, expected) in [
        ("a * b * c <= 1000000", huge, Error(Overflow)),
        ("a * b >= 0", huge, Error(Overflow)),
        ("a::numeric * b >= 0", huge, Committed),
        ("a::numeric * b * c >= 0", huge, Error(Overflow)),
        ("a::int > 0", huge, Error(Overflow)),
        ("a::int * b::int > 0", "70000, 70000, 0", Error(Overflow)),
        ("a::int * b > 0", "70000, 70000, 0", Committed),
        ("a::smallint + b::smallint > 0", "20000, 20000, 0", Error(Overflow)),
        ("-a > 0", &format!("-{LARGEST} - 1, 0, 0"), Error(Overflow)),
        ("a + b - c > 0", &format!("{LARGEST}, 1, 1"), Error(Overflow)),
        ("a / b <> 0", &format!("-{LARGEST} - 1, -1, 0"), Error(Overflow)),
        ("a % b = 0", &format!("-{LARGEST} - 1, -1, 0"), Committed),
        ("100 * a / b <= 15", "5, 0, 0", Error(DivisionByZero)),
        ("100 * a / b <= 15", "5, 10, 0", Violation),
        ("a % b = 0", "5, 0, 0", Error(DivisionByZero)),
        ("NOT a / b > 1", "5, 0, 0", Error(DivisionByZero)),
        ("a / b IN (1, 2)", "5, 0, 0", Error(DivisionByZero)),
        ("a / b BETWEEN 1 AND 2", "5, 0, 0", Error(DivisionByZero)),
        // Only a part that comes first, and decides, keeps the arithmetic from being done.
        ("b = 0 OR a / b < 2", "5, 0, 0", Committed),
        ("a / b < 2 OR b = 0", "5, 0, 0", Error(DivisionByZero)),
        ("b <> 0 AND a / b < 2", "5, 0, 0", Violation),
        ("a / b < 2 AND b <> 0", "5, 0, 0", Error(DivisionByZero)),
        ("NOT (b <> 0 AND a / b > 2)", "5, 0, 0", Committed),
        ("c = 0 OR a / b < 2", "5, 0, NULL", Error(DivisionByZero)),
        ("c = 0 AND a / b < 2", "5, 0, NULL", Error(DivisionByZero)),
        // An operator gives NULL for NULL, but only after both of its sides have been evaluated.
        ("a / b < 2", "NULL, 0, 0", Committed),
        ("a / b < c", "5, 0, NULL", Error(DivisionByZero)),
        ("c + a / b < 2", "5, 0, NULL", Error(DivisionByZero)),
    ] {
        let mut test_chain = TestChain::new(&format!("{TABLE} ALTER TABLE t ADD CHECK ({check})"));
        assert_eq!(
            outcome(&mut test_chain, &format!("INSERT INTO t VALUES (1, {values})")),
            expected,
            "{check}: {values}"
        );
        let update = format!("INSERT INTO t VALUES (2); UPDATE t SET {} WHERE id = 2", assignments(values));
        assert_eq!(outcome(&mut test_chain, &update), expected, "{check}: {update}");
    }
}

fn assignments(values: &str) -> String {
    let pairs = ["a", "b", "c"].iter().zip(values.split(','));
    pairs.map(|(column, value)| format!("{column} = {value}")).collect::<Vec<_>>().join(", ")
}

#[test]
fn the_rows_of_the_genesis_state_are_held_to_the_same() {
    let load = |rule: &str| {
        let row = [1, 5, 0, 0].map(Into::into);
        let loaded =
            TestChain::with_rows(&format!("{TABLE} ALTER TABLE t ADD {rule}"), |rows| rows.insert(TableId(3), row));
        loaded.err().as_ref().map(StateBuilderError::to_string).unwrap_or_default()
    };
    assert_eq!(load("CHECK (a / b < 2)"), "t_check: the arithmetic divides by zero for the row with id = 1");
    assert!(load("FOR EACH (c) CHECK (count(*) FILTER (WHERE a / b > 2) = 0)").contains("divides by zero"));
}

#[test]
fn a_row_cannot_hide_from_a_rule_over_groups() {
    let mut test_chain = TestChain::new(&format!(
        "{TABLE} ALTER TABLE t ADD FOR EACH (c) CHECK (count(*) FILTER (WHERE a * a * b > 100) = 0);
         ALTER TABLE t ADD FOR EACH (c) CHECK (count(*) / count(b) < 9)"
    ));
    assert_eq!(outcome(&mut test_chain, "INSERT INTO t VALUES (1, 2, 2, 0)"), Committed);
    assert_eq!(outcome(&mut test_chain, "INSERT INTO t VALUES (2, 20, 2, 0)"), Violation);
    assert_eq!(outcome(&mut test_chain, &format!("INSERT INTO t VALUES (2, {LARGEST}, 9, 0)")), Error(Overflow));
    assert_eq!(outcome(&mut test_chain, "INSERT INTO t VALUES (2, 0, NULL, 1)"), Error(DivisionByZero));
}

/// Summaries prune different rows in each index, and one row is found by its key without them.
#[test]
fn a_write_or_a_guard_fails_for_the_same_rows_whichever_index_finds_them() {
    let rows: Vec<_> = (0..300).map(|id| format!("({id}, 100, {}, {})", i64::from(id != 150), id % 10)).collect();
    for index in ["", "CREATE INDEX ON t (c) INCLUDE (a, b)", "CREATE INDEX ON t (b) INCLUDE (a, c)"] {
        let mut test_chain = TestChain::new(&format!("{TABLE} {index}"));
        assert_eq!(outcome(&mut test_chain, &format!("INSERT INTO t VALUES {}", rows.join(", "))), Committed);
        for (condition, fails) in [
            ("a / b > 1", true),
            ("a / b > 1 AND id = 150", true),
            ("a / b > 1 AND c = 0", true),
            ("a / b > 1 OR id >= 0", true),
            ("NOT (a / b > 1 AND id < 0)", true),
            ("a / b > 1 AND id = 151", false),
            ("a / b > 1 AND c = 1", false),
            ("a / b > 1 AND b <> 0", false),
            ("NOT (a / b > 1 OR b = 0)", false),
            ("b = 0 OR a / b > 1", false),
            ("b + 0 <> 0 AND a / b > 1", false),
        ] {
            for sql in [
                format!("UPDATE t SET a = a WHERE {condition}"),
                format!("DELETE FROM t WHERE {condition}"),
                format!("ASSERT (SELECT count(*) FROM t WHERE {condition}) >= 0"),
                format!("ASSERT (SELECT count(*) FILTER (WHERE {condition}) FROM t) >= 0"),
            ] {
                // The last guard undoes the statement, so that each finds the same rows.
                let undone = format!("{sql}; ASSERT (SELECT count(*) FROM t) < 0");
                let expected = if fails { Error(DivisionByZero) } else { Violation };
                assert_eq!(outcome(&mut test_chain, &undone), expected, "{sql} with {index:?}");
            }
        }
    }
}

#[test]
fn arithmetic_on_a_narrow_column_overflows_at_its_own_width() {
    let mut test_chain = TestChain::new("CREATE TABLE t (id INT PRIMARY KEY, a INT CHECK (a * a >= 0), b BIGINT)");
    assert_eq!(outcome(&mut test_chain, "INSERT INTO t VALUES (1, 70000)"), Error(Overflow));
    assert_eq!(outcome(&mut test_chain, "INSERT INTO t VALUES (1, 40000)"), Committed);
    assert_eq!(outcome(&mut test_chain, "UPDATE t SET b = a * 70000"), Error(Overflow));
    assert_eq!(outcome(&mut test_chain, "DELETE FROM t WHERE a * 70000 > 0"), Error(Overflow));
    assert_eq!(outcome(&mut test_chain, "UPDATE t SET b = a::bigint * 70000"), Committed);
}

#[test]
fn no_step_of_an_assignment_or_a_guard_may_overflow() {
    let mut test_chain = TestChain::new(TABLE);
    assert_eq!(outcome(&mut test_chain, &format!("INSERT INTO t VALUES (1, {LARGEST}, 0, 2)")), Committed);
    assert_eq!(outcome(&mut test_chain, "UPDATE t SET b = a * c / c"), Error(Overflow));
    assert_eq!(outcome(&mut test_chain, "UPDATE t SET b = a / b"), Error(DivisionByZero));
    assert_eq!(outcome(&mut test_chain, "ASSERT NOT EXISTS (SELECT 1 FROM t WHERE a * a * a > 100)"), Error(Overflow));
    // A sum is wider than a column, as in PostgreSQL.
    assert_eq!(outcome(&mut test_chain, "ASSERT (SELECT sum(a) * 2 FROM t) > 0"), Committed);
    assert_eq!(outcome(&mut test_chain, "ASSERT (SELECT sum(a) * sum(a) * sum(a) FROM t) > 0"), Error(Overflow));
}
