//! The state root commits to a partial index, so a liar can make a sound proof from it for a query that needs other rows.

use troth_model::{Ending, proof::PieceHead};
use troth_testkit::{
    TestChain,
    forgery::{Insider, specimen},
};
use troth_verify::Rejection;

const PARTIAL: u8 = 1;

/// At height 2 the rows 1 and 2 are in the index. Then 1 leaves it, 3 enters it, and 2 is deleted.
fn database(condition: &str) -> TestChain {
    let mut test_chain = TestChain::new(&format!(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT); CREATE INDEX ON t (b) WHERE {condition}"
    ));
    for sql in [
        "INSERT INTO t VALUES (1, 6, 1), (2, 9, NULL), (3, NULL, 1), (4, 5, 1), (5, NULL, NULL), (6, 0, 2)",
        "UPDATE t SET a = NULL WHERE id = 1; UPDATE t SET a = 7 WHERE id = 3; DELETE FROM t WHERE id = 2",
    ] {
        assert_eq!(test_chain.write(0, sql), Ending::Committed);
    }
    test_chain
}

/// How a proof from the partial index fares, now and in the past. [`Insider::check`] compares what is believed with the rows.
fn verdict(index: &str, asked: &str) -> Result<(), Rejection> {
    let test_chain = database(index);
    let insider = Insider::new(&test_chain);
    let [now, past, ever] = ["", "AS OF HEIGHT 2", "FOR SYSTEM_TIME ALL"].map(|when| {
        let query = specimen::query(&test_chain, &format!("SELECT * FROM t {when} WHERE {asked}"));
        insider.check(&query, &insider.honest(&query).encode()).expect("an honest server keeps within the index");
        let reply = insider.prove(&query, |_| PieceHead { index: PARTIAL, ..PieceHead::default() });
        insider.check(&query, &reply.encode()).map(drop)
    });
    assert!(now == past && past == ever, "{index}; {asked}");
    now
}

#[test]
fn a_partial_index_proves_what_lies_within_its_condition() {
    for (index, asked) in [
        ("a > 5", "a > 5"),
        ("a > 5", "b = 1 AND a >= 6"),
        ("a > 5", "a IN (6, 7, NULL)"),
        ("a > 5", "NOT (a <= 5 OR b = 2)"),
        ("a > 5", "a = 7 OR a BETWEEN 8 AND 9"),
        ("a IS NOT NULL", "a <> 5"),
        ("a > 5 OR b IS NULL", "b IS NULL"),
        ("a > b", "a > b AND id < 9"),
    ] {
        assert_eq!(verdict(index, asked), Ok(()), "{index}; {asked}");
    }
}

#[test]
fn a_partial_index_proves_nothing_outside_its_condition() {
    for (index, asked) in [
        ("a > 5", "true"),
        ("a > 5", "b = 1"),
        ("a > 5", "a >= 5"),
        ("a > 5", "a > 5 OR b = 1"),
        ("a > 5", "a > 5 OR a IS NULL"),
        ("a > 5", "NOT (a <= 5 AND b = 2)"),
        ("a > 5", "a IN (5, 6)"),
        ("a > 5 AND b = 1", "a > 5"),
        // Neither side is true of a NULL.
        ("a > 5 OR NOT (a > 5)", "b = 1"),
        ("NOT (a = 5)", "a IS NULL"),
        ("a NOT IN (5, NULL)", "a = 6"),
        ("a > b", "a >= b"),
    ] {
        assert_eq!(verdict(index, asked), Err(Rejection::OutsidePartialIndex), "{index}; {asked}");
    }
}

#[test]
fn a_partial_index_cannot_pass_for_the_whole_one() {
    let test_chain = database("a > 5");
    let (insider, query) = (Insider::new(&test_chain), specimen::query(&test_chain, "SELECT * FROM t"));
    let mut forgery = insider.prove(&query, |_| PieceHead { index: PARTIAL, ..PieceHead::default() });
    forgery.pieces[0].head.index = 0;
    assert_eq!(insider.check(&query, &forgery.encode()).unwrap_err(), Rejection::WrongRoot);
}
