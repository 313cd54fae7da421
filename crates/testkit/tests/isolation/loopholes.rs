//! Attempts to get around Openhand's rules: no fund pays out more than it received, and a charity writes only its own.

use crate::story;
use troth_testkit::openhand::{SCHEMA, SOLVENCY};

const MOST: i64 = i64::MAX;

/// Our fund 7 has received 100 and paid 60. Our fund 8 is empty, and the rival's fund 9 holds 500.
fn tell(story: &str) {
    let start = format!(
        "
        we: INSERT INTO funds (id, charity) VALUES (7, 1), (8, 1)      => committed
        we: {} => committed
        we: {} => committed
        rival: INSERT INTO funds (id, charity) VALUES (9, 2)           => committed
        rival: {} => committed
        ",
        entry(1, 1, 7, "donation", 100),
        entry(2, 1, 7, "payment", 60),
        entry(3, 2, 9, "donation", 500)
    );
    story::tell(&[SCHEMA, SOLVENCY].concat(), &(start + story));
}

fn entry(id: i64, charity: i64, fund: i64, kind: &str, amount: i64) -> String {
    format!("INSERT INTO entries VALUES ({id}, {charity}, {fund}, '{kind}', {amount}, 0, 0, 0, 0, '')")
}

fn give(id: i64, amount: i64) -> String {
    entry(id, 1, 7, "donation", amount)
}

fn pay(id: i64, amount: i64) -> String {
    entry(id, 1, 7, "payment", amount)
}

/// Each attempt is rejected for `reason`. It leaves no version behind, and fund 7 with exactly 40 to spend.
fn all_fail(reason: &str, attempts: &[&str]) {
    for attempt in attempts {
        tell(&format!(
            "
            we: BEGIN; {attempt}; COMMIT => rejected: {reason}
            we: {} => rejected: solvent
            we: {} => committed
            we: SELECT fund, amount FROM entries FOR SYSTEM_TIME ALL ORDER BY id => (7, 100) (7, 60) (9, 500) (7, 40)
            we: SELECT id, charity FROM funds FOR SYSTEM_TIME ALL ORDER BY id => (7, 1) (8, 1) (9, 2)",
            pay(4, 41),
            pay(4, 40)
        ));
    }
}

#[test]
fn paying_too_much_at_once_or_in_parts() {
    all_fail(
        "solvent",
        &[
            &pay(4, 41),
            &[pay(4, 20), pay(5, 21)].join(";"),
            &entry(4, 1, 8, "payment", 1),
            "UPDATE entries SET amount = 101 WHERE id = 2",
        ],
    );
}

#[test]
fn taking_a_donation_back() {
    all_fail(
        "solvent",
        &[
            "DELETE FROM entries WHERE id = 1",
            "UPDATE entries SET amount = 59 WHERE id = 1",
            "UPDATE entries SET amount = -amount WHERE id = 1",
            "UPDATE entries SET amount = -amount WHERE fund = 7",
            &give(4, -41),
            &[&give(4, 1000), &pay(5, 1000), "DELETE FROM entries WHERE id = 4"].join(";"),
            &[&pay(4, -1000), &pay(5, 1000), "DELETE FROM entries WHERE id = 4"].join(";"),
        ],
    );
}

#[test]
fn changing_what_a_row_is_or_where() {
    all_fail(
        "solvent",
        &[
            "UPDATE entries SET kind = 'payment' WHERE id = 1",
            "UPDATE entries SET fund = 8 WHERE id = 1",
            "UPDATE entries SET fund = 8 WHERE id = 2",
            "UPDATE entries SET fund = 8 WHERE fund = 7; UPDATE entries SET fund = 7, id = 4 WHERE id = 1",
            "UPDATE entries SET id = 3 - id, amount = 160 - amount WHERE fund = 7",
        ],
    );
}

#[test]
fn wrapping_a_sum_around() {
    all_fail(
        "solvent",
        &[
            &pay(4, MOST),
            &[pay(4, MOST), pay(5, MOST), pay(6, 2)].join(";"),
            &[give(4, -MOST), give(5, -MOST), give(6, -2)].join(";"),
        ],
    );
    all_fail("overflows", &["UPDATE entries SET amount = amount * 4611686018427387904 WHERE id = 2"]);
    tell(&format!(
        "
        we: BEGIN; {}; {}; {}; COMMIT => committed
        -- In a later block, the sum comes from the trie.
        we: SELECT sum(amount) FROM entries WHERE fund = 7 AND kind = 'donation' => (27670116110564327521)
        we: BEGIN; {}; {}; {}; COMMIT => committed
        we: {} => rejected: solvent",
        give(4, MOST),
        give(5, MOST),
        give(6, MOST),
        pay(7, MOST),
        pay(8, MOST),
        pay(9, MOST),
        pay(10, 41)
    ));
}

#[test]
fn spending_from_the_fund_of_another_or_from_none() {
    all_fail(
        "only its own rows",
        &[&entry(4, 2, 9, "payment", 1), "UPDATE entries SET fund = 7, charity = 1 WHERE id = 3"],
    );
    all_fail(
        "no row of funds",
        &[
            &entry(4, 1, 9, "payment", 1),
            &entry(4, 1, 9, "donation", -1),
            &entry(4, 1, 10, "donation", 1),
            "UPDATE entries SET fund = 9 WHERE id = 2",
        ],
    );
}

#[test]
fn taking_a_fund_or_giving_one_away() {
    all_fail(
        "only its own rows",
        &[
            "UPDATE funds SET charity = 2 WHERE id = 8",
            "UPDATE funds SET charity = 1 WHERE id = 9",
            "UPDATE funds SET id = 17 - id WHERE id > 7",
            "DELETE FROM funds WHERE id = 9; INSERT INTO funds (id, charity) VALUES (9, 1)",
            "DELETE FROM funds WHERE id = 8; INSERT INTO funds (id, charity) VALUES (8, 2)",
            "UPDATE entries SET charity = 2, fund = 9 WHERE id = 2",
            "DELETE FROM entries",
        ],
    );
    all_fail(
        "another row has id = 9",
        &["INSERT INTO funds (id, charity) VALUES (9, 1)", "UPDATE funds SET id = 9 WHERE id = 8"],
    );
}

#[test]
fn walking_away_from_a_fund() {
    all_fail(
        "still refer",
        &[
            "DELETE FROM funds WHERE id = 7",
            "DELETE FROM funds WHERE id = 7; INSERT INTO funds (id, charity) VALUES (7, 1)",
            "UPDATE funds SET id = 10 WHERE id = 7",
        ],
    );
}

#[test]
fn a_fund_that_is_made_again_starts_empty() {
    tell(&format!(
        "
        we: BEGIN; DELETE FROM entries WHERE fund = 7; DELETE FROM funds WHERE id = 7; COMMIT => committed
        rival: INSERT INTO funds (id, charity) VALUES (7, 2) => committed
        rival: {} => rejected: solvent
        we: {} => rejected: no row of funds",
        entry(4, 2, 7, "payment", 1),
        give(4, 1)
    ));
}

#[test]
fn splitting_a_payment_between_transactions() {
    tell(&format!(
        "
        we: {} => committed
        we: {} => rejected: solvent
        we: {} => committed
        we: UPDATE entries SET amount = 99 WHERE id = 1 => rejected: solvent",
        pay(4, 30),
        pay(5, 30),
        pay(6, 10)
    ));
}

#[test]
fn spending_a_donation_that_did_not_commit() {
    tell(&format!(
        "
        we: BEGIN; {gift}; INSERT INTO funds (id, charity) VALUES (7, 1); COMMIT => rejected: another row
        we: {spend} => rejected: solvent
        -- Fund 7 is found to be in order before fund 8 is found not to be.
        we: BEGIN; {gift}; {}; COMMIT => rejected: solvent
        we: {spend} => rejected: solvent
        we: BEGIN; {gift}; ASSERT (SELECT count(*) FROM funds) = 0; COMMIT => rejected: a guard failed
        we: {spend} => rejected: solvent

        slow: BEGIN; {gift}; SELECT budget FROM funds WHERE id = 8 => (0)
        we: UPDATE funds SET budget = 1 WHERE id = 8 => committed
        slow: DELETE FROM funds WHERE id = 8; COMMIT => aborted by we
        we: {spend} => rejected: solvent
        we: {gift} => committed
        we: {spend} => committed",
        entry(6, 1, 8, "payment", 1),
        gift = give(4, 1000),
        spend = pay(5, 1040)
    ));
}

#[test]
fn a_fund_may_be_overdrawn_only_on_the_way() {
    tell(&format!("we: BEGIN; {}; {}; COMMIT => committed", pay(4, 1000), give(5, 960)));
}

#[test]
fn a_guard_sees_the_block_so_far_and_its_own_transaction() {
    let keeps_15 = "ASSERT (SELECT sum(amount) FILTER (WHERE kind = 'donation') \
                    - sum(amount) FILTER (WHERE kind = 'payment') FROM entries WHERE fund = 7) >= 15";
    tell(&format!(
        "
        we: BEGIN; {}; {keeps_15}; COMMIT => committed
        we: BEGIN; {}; {keeps_15}; COMMIT => rejected: a guard failed
        we: BEGIN; {keeps_15}; {}; COMMIT => committed",
        pay(4, 20),
        pay(5, 6),
        pay(6, 6)
    ));
}

#[test]
fn a_group_may_go_whole_but_not_in_part() {
    let schema = "CREATE TABLE shares (id BIGINT PRIMARY KEY, grant_id BIGINT, percent BIGINT,
                                       CONSTRAINT whole FOR EACH (grant_id) CHECK (sum(percent) = 100));";
    story::tell(
        schema,
        "
        we: INSERT INTO shares VALUES (1, 1, 100), (2, 1, 0), (3, NULL, 100) => committed
        we: DELETE FROM shares WHERE id = 1        => rejected: whole
        we: DELETE FROM shares WHERE grant_id = 1  => committed
        we: INSERT INTO shares VALUES (4, 1, NULL) => rejected: whole
        we: SELECT id FROM shares                  => (3)
        we: UPDATE shares SET percent = 0          => rejected: whole
        we: DELETE FROM shares                     => committed",
    );
}
