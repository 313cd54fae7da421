//! What each part of the language means, on a ledger small enough to check by eye.

use troth_model::Undefined;
use troth_testkit::TestChain;
use troth_verify::AnswerError;

use crate::{begin, commit, expect};

fn ledger() -> TestChain {
    let mut test_chain = TestChain::new(
        "CREATE TYPE size AS ENUM ('small', 'large');
         CREATE TABLE pots (id BIGINT PRIMARY KEY, name TEXT, parent BIGINT, open BOOLEAN);
         CREATE TABLE gifts (id BIGINT PRIMARY KEY, pot BIGINT, amount BIGINT, at TIMESTAMPTZ, size size, note TEXT);
         CREATE INDEX ON gifts (pot, month(at)) INCLUDE (amount)",
    );
    commit(
        &mut test_chain,
        0,
        "INSERT INTO pots VALUES (1, 'water', NULL, true), (2, 'wells', 1, false), (3, 'école', 1, NULL), (4, 'water', 3, true);
         INSERT INTO gifts VALUES
            (1, 1,    100,  '2026-01-31T23:59:59Z', 'small', '50% now'),
            (2, 1,    300,  '2026-02-01', 'large', 'Thanks'),
            (3, 2,    -40,  '2026-02-14', 'small', NULL),
            (4, 2,    NULL, '2026-04-01', NULL,    'thanks'),
            (5, NULL, 300,  NULL,         'large', ''),
            (6, 4,    7,    '2025-12-29', 'small', 'naïve'),
            (7, 9,    100,  '2026-02-28', 'small', 'lost')",
    );
    test_chain
}

#[test]
fn conditions_treat_null_as_sql_does() {
    let mut test_chain = ledger();
    for (condition, ids) in [
        ("amount <> 300", "1; 3; 6; 7"),
        ("NOT (amount > 50 AND pot = 1)", "3; 4; 6; 7"),
        ("amount > 200 OR pot = 2", "2; 3; 4; 5"),
        ("amount = NULL OR NOT NULL", ""),
        ("amount NOT BETWEEN 7 AND 100", "2; 3; 5"),
        ("amount IN (7, NULL)", "6"),
        ("amount NOT IN (7, NULL)", ""),
        ("1 IN (pot, amount - 6)", "1; 2; 6"),
        ("pot IS NULL OR amount + 1 IS NULL", "4; 5"),
        ("note LIKE '_hanks' AND note NOT LIKE 'T%'", "4"),
        ("note LIKE '%!%%' ESCAPE '!' OR note LIKE 'na_ve'", "1; 6"),
        ("size > 'small'", "2; 5"),
        ("size NOT LIKE 's%'", "2; 5"),
        ("amount / nullif(pot - 1, 0) < 100", "3; 6; 7"),
        ("amount < 99999999999999999999 AND amount NOT IN (-99999999999999999999, 100)", "2; 3; 5; 6"),
        ("month(at) = '2026-02-01'", "2; 3; 7"),
        ("month(at) = '2026-02-02'", ""),
        ("month(at) <= '2026-01-15'", "1; 6"),
        ("'2026-01-01' < date_trunc('quarter', at) OR week(at) IN ('2025-12-29')", "4; 6"),
        ("at::date = '2026-01-31'", "1"),
        ("coalesce(amount, 0) <= 0", "3; 4"),
    ] {
        expect(&mut test_chain, &format!("SELECT id FROM gifts WHERE {condition} ORDER BY id"), ids);
        // No scan can take a CASE, so this is the same condition judged on the phone.
        expect(
            &mut test_chain,
            &format!("SELECT id FROM gifts WHERE CASE WHEN {condition} THEN true END ORDER BY id"),
            ids,
        );
    }
    expect(&mut test_chain, "SELECT id FROM pots WHERE NOT open", "2");
}

#[test]
fn an_update_may_flip_a_boolean_or_round_a_time_down() {
    let mut test_chain = ledger();
    commit(&mut test_chain, 0, "UPDATE pots SET open = NOT open; UPDATE gifts SET at = month(at) WHERE id < 3");
    expect(&mut test_chain, "SELECT open FROM pots ORDER BY id", "false; true; -; false");
    expect(&mut test_chain, "SELECT at FROM gifts ORDER BY id LIMIT 3", "2026-01-01; 2026-02-01; 2026-02-14");
}

#[test]
fn columns_are_chosen_named_and_computed() {
    let mut test_chain = ledger();
    let sql = "SELECT *, -amount / 3 AS third, abs(g.amount), at + 86400 FROM gifts g WHERE id = 3";
    expect(&mut test_chain, sql, "3 2 -40 2026-02-14 small - 13 40 2026-02-15");
    let names: Vec<String> = begin(&test_chain, sql).columns().iter().map(|heading| heading.name.clone()).collect();
    assert_eq!(names, ["id", "pot", "amount", "at", "size", "note", "third", "abs", "?column?"]);
    expect(
        &mut test_chain,
        "SELECT DISTINCT amount, size FROM gifts ORDER BY amount DESC LIMIT 3",
        "- -; 300 large; 100 small",
    );
    expect(&mut test_chain, "SELECT DISTINCT count(*) FROM gifts GROUP BY pot ORDER BY 1", "1; 2");
}

#[test]
fn rows_are_ordered_and_paged() {
    let mut test_chain = ledger();
    expect(&mut test_chain, "SELECT id FROM gifts ORDER BY amount", "3; 6; 1; 7; 2; 5; 4");
    expect(
        &mut test_chain,
        "SELECT id FROM gifts ORDER BY amount DESC NULLS LAST, pot DESC LIMIT 3 OFFSET 1",
        "2; 7; 1",
    );
    expect(&mut test_chain, "SELECT id, abs(amount) a FROM gifts ORDER BY a NULLS FIRST LIMIT 3", "4 -; 6 7; 3 40");
    expect(&mut test_chain, "SELECT name FROM pots ORDER BY 1 DESC LIMIT 2", "école; wells");
    expect(&mut test_chain, "SELECT id FROM gifts OFFSET 5", "6; 7");
    expect(&mut test_chain, "SELECT id FROM gifts LIMIT 0", "");
    expect(&mut test_chain, "SELECT id FROM gifts WHERE abs(amount) / 1.0 < 50 LIMIT 1 OFFSET 1", "6");
}

#[test]
fn aggregates_pass_over_null_and_are_exact() {
    let mut test_chain = ledger();
    let all = "SELECT count(*), count(amount), count(DISTINCT amount), sum(amount), sum(DISTINCT amount), min(note), max(at), max(size), avg(amount) FROM gifts";
    expect(&mut test_chain, all, "7 6 4 767 367  2026-04-01 large 127.8333333333333333");
    expect(&mut test_chain, &format!("{all} WHERE id > 7"), "0 0 0 - - - - - -");
    expect(&mut test_chain, "SELECT round(avg(amount)), round(avg(amount) / 100, 2) FROM gifts", "128 1.28");
    expect(&mut test_chain, "SELECT sum(CASE WHEN size = 'small' THEN amount ELSE -amount END) FROM gifts", "-433");
    commit(&mut test_chain, 0, "UPDATE gifts SET amount = 9223372036854775807");
    expect(&mut test_chain, "SELECT sum(amount), avg(amount) FROM gifts", "64563604257983430649 9223372036854775807");
}

#[test]
fn groups_are_by_columns_or_periods() {
    let mut test_chain = ledger();
    expect(
        &mut test_chain,
        "SELECT pot, sum(amount) FROM gifts GROUP BY pot ORDER BY 2 DESC, pot LIMIT 3",
        "1 400; - 300; 9 100",
    );
    expect(
        &mut test_chain,
        "SELECT pot FROM gifts GROUP BY pot HAVING avg(amount) < 100 ORDER BY count(*), pot",
        "4; 2",
    );
    expect(&mut test_chain, "SELECT pot FROM gifts WHERE id > 7 GROUP BY pot", "");
    expect(
        &mut test_chain,
        "SELECT date_trunc('month', at) AS month, count(*) FROM gifts GROUP BY month ORDER BY month",
        "2025-12-01 1; 2026-01-01 1; 2026-02-01 3; 2026-04-01 1; - 1",
    );
    // A week that spans two months must not be taken for one group.
    expect(
        &mut test_chain,
        "SELECT week(at), month(at), count(*) FROM gifts WHERE pot = 1 GROUP BY 1, 2 ORDER BY 2",
        "2026-01-26 2026-01-01 1; 2026-01-26 2026-02-01 1",
    );
}

#[test]
fn a_page_carries_the_totals_of_all_that_match() {
    let mut test_chain = ledger();
    let page = "SELECT id, count(*) OVER (), sum(amount) OVER () FROM gifts WHERE amount > 0";
    expect(&mut test_chain, &format!("{page} ORDER BY amount DESC LIMIT 2"), "2 5 807; 5 5 807");
    expect(&mut test_chain, &format!("{page} ORDER BY -amount LIMIT 1 OFFSET 2"), "1 5 807");
    expect(&mut test_chain, &format!("{page} AND abs(amount) / 1.0 < 200 LIMIT 1"), "1 3 207");
    expect(&mut test_chain, &format!("{page} AND pot = 1"), "1 2 400; 2 2 400");
    expect(
        &mut test_chain,
        "SELECT pot, count(*) OVER (), sum(count(*)) OVER () FROM gifts GROUP BY pot ORDER BY pot LIMIT 1",
        "1 5 7",
    );
}

#[test]
fn tables_are_joined_on_equal_columns() {
    let mut test_chain = ledger();
    let gifts = |join| format!("SELECT g.id, p.name FROM gifts g {join} ORDER BY g.id DESC LIMIT 4");
    expect(&mut test_chain, &gifts("JOIN pots p ON p.id = g.pot"), "6 water; 4 wells; 3 wells; 2 water");
    expect(&mut test_chain, &gifts("LEFT JOIN pots p ON p.id = g.pot"), "7 -; 6 water; 5 -; 4 wells");
    expect(&mut test_chain, &gifts("LEFT JOIN pots p ON p.id = g.pot AND p.open"), "7 -; 6 water; 5 -; 4 -");
    expect(&mut test_chain, &gifts("LEFT JOIN pots p ON p.id = g.pot AND g.amount IS NULL"), "7 -; 6 -; 5 -; 4 wells");
    expect(&mut test_chain, &gifts("LEFT JOIN pots p ON p.id = g.pot WHERE p.open"), "6 water; 2 water; 1 water");
    expect(&mut test_chain, &gifts("LEFT JOIN pots p ON p.id = g.pot WHERE p.id IS NULL"), "7 -; 5 -");
    expect(&mut test_chain, &gifts("LEFT JOIN pots p ON p.id = g.pot WHERE g.amount = 100"), "7 -; 1 water");
    expect(&mut test_chain, &gifts("JOIN pots p ON p.id = g.pot WHERE p.name = 'water'"), "6 water; 2 water; 1 water");
    expect(
        &mut test_chain,
        "SELECT a.id, b.id FROM gifts a JOIN gifts b ON a.amount = b.amount AND a.size = b.size AND a.id < b.id ORDER BY 2",
        "2 5; 1 7",
    );
    expect(
        &mut test_chain,
        "SELECT p.id, up.name, g.id FROM pots p LEFT JOIN pots up ON up.id = p.parent LEFT JOIN gifts g ON g.pot = up.id ORDER BY 1, 3",
        "1 - -; 2 water 1; 2 water 2; 3 water 1; 3 water 2; 4 école -",
    );
}

#[test]
fn a_group_in_a_join_counts_for_all_its_rows() {
    let mut test_chain = ledger();
    let by_name = "SELECT name, count(*), count(g.id), sum(amount), sum(p.id) FROM";
    let totals = "water 3 3 407 6; wells 2 2 -40 4";
    expect(&mut test_chain, &format!("{by_name} pots p JOIN gifts g ON g.pot = p.id GROUP BY name"), totals);
    expect(&mut test_chain, &format!("{by_name} gifts g JOIN pots p ON g.pot = p.id GROUP BY name"), totals);
    expect(
        &mut test_chain,
        &format!("{by_name} pots p LEFT JOIN gifts g ON g.pot = p.id GROUP BY name"),
        &format!("{totals}; école 1 0 - 3"),
    );
    expect(
        &mut test_chain,
        "SELECT name, max(amount) FROM pots p JOIN gifts ON pot = p.id GROUP BY p.id",
        "water 300; wells -40; water 7",
    );
    expect(
        &mut test_chain,
        "SELECT name, min(note) FROM gifts, pots WHERE pot = pots.id GROUP BY 1",
        "water 50% now; wells thanks",
    );
    expect(&mut test_chain, "SELECT count(*), sum(a.amount) FROM gifts a JOIN gifts b ON a.size = b.size", "20 1868");
}

#[test]
fn an_answer_that_cannot_be_computed_is_never_complete() {
    let test_chain = ledger();
    let mut answer = begin(&test_chain, "SELECT amount / (pot - 1) FROM gifts");
    for _ in 0..2 {
        let findings = test_chain.ask(answer.next_query().expect("it is not complete"));
        assert_eq!(answer.accept(findings), Err(AnswerError::Undefined(Undefined::DivisionByZero)));
        assert_eq!(answer.take_rows(), Vec::<Vec<_>>::new());
    }
}
