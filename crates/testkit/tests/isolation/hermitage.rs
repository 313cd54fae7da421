//! The anomalies of Martin Kleppmann's Hermitage suite, under Adya's names. None can happen.
//!
//! Nobody waits for a lock here. A transaction's writes all run at its place in a block, so where another database
//! would block one, it simply comes second.

use crate::story;

fn tell(story: &str) {
    let start = "
        T1: INSERT INTO test VALUES (1, 10), (2, 20) => committed
        T1: SELECT * FROM test                       => (1, 10) (2, 20)
        T1: BEGIN
        T2: BEGIN
        T3: BEGIN";
    story::tell("CREATE TABLE test (id BIGINT PRIMARY KEY, value BIGINT);", &format!("{start}{story}"));
}

#[test]
fn g0_writes_do_not_interleave() {
    tell(
        "
        T1: UPDATE test SET value = 11 WHERE id = 1
        T2: UPDATE test SET value = 12 WHERE id = 1
        T2: UPDATE test SET value = 22 WHERE id = 2
        T1: UPDATE test SET value = 21 WHERE id = 2
        T1: COMMIT             => committed
        T2: COMMIT             => committed
        T1: SELECT * FROM test => (1, 12) (2, 22)",
    );
}

#[test]
fn g1a_nobody_reads_a_write_that_is_taken_back() {
    tell(
        "
        T1: UPDATE test SET value = 101 WHERE id = 1
        T3: UPDATE test SET value = 102 WHERE id = 2; INSERT INTO test VALUES (1, 0)
        T2: SELECT * FROM test => (1, 10) (2, 20)
        T1: ROLLBACK
        T3: COMMIT             => rejected: another row has id = 1
        T2: SELECT * FROM test => (1, 10) (2, 20)
        T2: COMMIT             => committed",
    );
}

#[test]
fn g1b_nobody_reads_a_value_on_its_way() {
    tell(
        "
        T1: UPDATE test SET value = 101 WHERE id = 1
        T2: SELECT * FROM test => (1, 10) (2, 20)
        T1: UPDATE test SET value = 11 WHERE id = 1
        T1: COMMIT             => committed
        T2: SELECT * FROM test => (1, 10) (2, 20)
        T2: COMMIT             => aborted by T1
        T2: SELECT value FROM test FOR SYSTEM_TIME ALL ORDER BY value => (10) (11) (20)",
    );
}

#[test]
fn g1c_information_does_not_flow_in_a_circle() {
    tell(
        "
        T1: UPDATE test SET value = 11 WHERE id = 1
        T2: UPDATE test SET value = 22 WHERE id = 2
        T1: SELECT * FROM test WHERE id = 2 => (2, 20)
        T2: SELECT * FROM test WHERE id = 1 => (1, 10)
        T1: COMMIT                          => committed
        T2: COMMIT                          => aborted by T1
        T1: SELECT * FROM test              => (1, 11) (2, 20)",
    );
}

#[test]
fn otv_an_observed_transaction_does_not_vanish() {
    tell(
        "
        T1: UPDATE test SET value = 11 WHERE id = 1; UPDATE test SET value = 19 WHERE id = 2
        T2: UPDATE test SET value = 12 WHERE id = 1
        T1: COMMIT                          => committed
        T3: SELECT * FROM test WHERE id = 1 => (1, 11)
        T2: UPDATE test SET value = 18 WHERE id = 2
        T3: SELECT * FROM test WHERE id = 2 => (2, 19)
        T2: COMMIT                          => committed
        T3: SELECT * FROM test              => (1, 11) (2, 19)
        T3: COMMIT                          => aborted by T2",
    );
}

#[test]
fn pmp_no_phantom_comes_between_two_reads() {
    tell(
        "
        T1: SELECT * FROM test WHERE value = 30    => nothing
        T2: INSERT INTO test VALUES (3, 30); COMMIT => committed
        T1: SELECT * FROM test WHERE value % 3 = 0 => nothing
        T1: COMMIT                                 => aborted by T2",
    );
}

#[test]
fn pmp_a_write_predicate_sees_all_of_an_earlier_transaction() {
    tell(
        "
        T1: UPDATE test SET value = value + 10
        T2: DELETE FROM test WHERE value = 20
        T1: COMMIT             => committed
        T2: COMMIT             => committed
        T1: SELECT * FROM test => (2, 30)",
    );
}

#[test]
fn pmp_a_write_predicate_cannot_miss_what_its_transaction_saw() {
    tell(
        "
        T1: UPDATE test SET value = value + 10
        T2: DELETE FROM test WHERE value = 20
        T2: SELECT * FROM test WHERE id = 2 => nothing
        T1: COMMIT                          => committed
        T2: COMMIT                          => aborted by T1
        T1: SELECT * FROM test              => (1, 20) (2, 30)",
    );
}

#[test]
fn p4_no_update_is_lost() {
    tell(
        "
        T1: SELECT * FROM test WHERE id = 1 => (1, 10)
        T2: SELECT * FROM test WHERE id = 1 => (1, 10)
        T1: UPDATE test SET value = 11 WHERE id = 1
        T2: UPDATE test SET value = 11 WHERE id = 1
        T1: COMMIT => committed
        T2: COMMIT => aborted by T1",
    );
}

#[test]
fn p4_relative_updates_both_apply() {
    tell(
        "
        T1: UPDATE test SET value = value + 1 WHERE id = 1
        T2: UPDATE test SET value = value + 1 WHERE id = 1
        T1: COMMIT                          => committed
        T2: COMMIT                          => committed
        T1: SELECT * FROM test WHERE id = 1 => (1, 12)",
    );
}

#[test]
fn g_single_reads_are_not_skewed() {
    tell(
        "
        T1: SELECT * FROM test WHERE id = 1 => (1, 10)
        T2: SELECT * FROM test              => (1, 10) (2, 20)
        T2: UPDATE test SET value = 12 WHERE id = 1; UPDATE test SET value = 18 WHERE id = 2
        T2: COMMIT                          => committed
        T1: SELECT * FROM test WHERE id = 2 => (2, 20)
        T1: COMMIT                          => aborted by T2",
    );
}

#[test]
fn g_single_nor_are_reads_by_a_predicate() {
    tell(
        "
        T1: SELECT * FROM test WHERE value % 5 = 0 => (1, 10) (2, 20)
        T2: UPDATE test SET value = 12 WHERE value = 10
        T2: COMMIT                                 => committed
        T1: SELECT * FROM test WHERE value % 3 = 0 => nothing
        T1: COMMIT                                 => aborted by T2",
    );
}

#[test]
fn g_single_nor_is_a_write_predicate() {
    tell(
        "
        T1: SELECT * FROM test WHERE id = 1 => (1, 10)
        T2: UPDATE test SET value = 12 WHERE id = 1; UPDATE test SET value = 18 WHERE id = 2
        T2: COMMIT                          => committed
        T1: DELETE FROM test WHERE value = 20
        T1: COMMIT                          => aborted by T2
        T1: SELECT * FROM test              => (1, 12) (2, 18)",
    );
}

#[test]
fn g2_item_writes_are_not_skewed() {
    tell(
        "
        T1: SELECT * FROM test WHERE id IN (1, 2) => (1, 10) (2, 20)
        T2: SELECT * FROM test WHERE id IN (1, 2) => (1, 10) (2, 20)
        T1: UPDATE test SET value = 11 WHERE id = 1
        T2: UPDATE test SET value = 21 WHERE id = 2
        T1: COMMIT             => committed
        T2: COMMIT             => aborted by T1
        T1: SELECT * FROM test => (1, 11) (2, 20)",
    );
}

#[test]
fn g2_nor_are_inserts_into_a_range_that_both_found_empty() {
    tell(
        "
        T1: SELECT * FROM test WHERE value % 3 = 0 => nothing
        T2: SELECT * FROM test WHERE value % 3 = 0 => nothing
        T1: INSERT INTO test VALUES (3, 30)
        T2: INSERT INTO test VALUES (4, 42)
        T1: COMMIT                                 => committed
        T2: COMMIT                                 => aborted by T1
        T1: SELECT * FROM test WHERE value % 3 = 0 => (3, 30)",
    );
}

/// Fekete, O'Neil and O'Neil: T3 sees T2 but not T1, so T1 may not commit as if it had come before T2.
#[test]
fn g2_a_transaction_that_only_reads_sees_no_impossible_state() {
    tell(
        "
        T1: SELECT * FROM test => (1, 10) (2, 20)
        T2: UPDATE test SET value = value + 5 WHERE id = 2
        T2: COMMIT             => committed
        T3: SELECT * FROM test => (1, 10) (2, 25)
        T3: COMMIT             => committed
        T1: UPDATE test SET value = 0 WHERE id = 1
        T1: COMMIT             => aborted by T2",
    );
}
