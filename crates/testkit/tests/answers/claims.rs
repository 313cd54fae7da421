//! ASSERT and rules over sums, from text to receipts.

use troth_model::Ending;
use troth_testkit::{TestChain, openhand};

use crate::{commit, expect};

/// Fund 7 has received 1,000 and paid 300. Fund 9 has no entries.
fn ledger() -> TestChain {
    let mut test_chain = TestChain::new(&[openhand::SCHEMA, openhand::SOLVENCY].concat());
    commit(&mut test_chain, 1, "INSERT INTO funds VALUES (7, 1, 'Wells', 50), (9, 1, 'Seeds', 0)");
    commit(&mut test_chain, 2, "INSERT INTO funds VALUES (8, 2, 'Schools', 0)");
    let entries =
        "(1, 1, 7, 'donation', 600, 0), (2, 1, 7, 'donation', 400, 0), (3, 1, 7, 'payment', 300, '2026-03-14')";
    commit(&mut test_chain, 1, &format!("INSERT INTO entries VALUES {entries}"));
    test_chain
}

const BALANCE: &str = "sum(amount) FILTER (WHERE kind = 'donation') - sum(amount) FILTER (WHERE kind = 'payment')";

#[test]
fn a_guard_passes_only_if_it_is_true() {
    let mut test_chain = ledger();
    let sum = |kind| format!("(SELECT sum(amount) FROM entries WHERE fund = 7 AND kind = '{kind}')");
    let (two_subqueries, one) = (
        format!("{} - {}", sum("donation"), sum("payment")),
        format!("(SELECT {BALANCE} FROM entries WHERE fund = 7)"),
    );
    for (start, if_true, if_false) in [
        (two_subqueries.as_str(), ">= 700", ">= 701"),
        (one.as_str(), "BETWEEN 1 AND 700", "BETWEEN 1 AND 699"),
        ("(SELECT count(*) FROM entries e WHERE e.amount > 300)", "= 2", "<> 2"),
        ("(SELECT max(amount) - min(amount) FROM entries)", "= 300", "= 0"),
        ("(SELECT max(at) FROM entries)", "< '2026-03-15'", "< '2026-03-14'"),
        ("(SELECT name FROM funds WHERE id = 7)", "= 'Wells'", "= 'Seeds'"),
        ("(SELECT kind FROM entries WHERE id = 3)", "= 'payment'", "= 'donation'"),
        ("(SELECT budget >= 50 FROM funds WHERE id = ", "7)", "9)"),
        ("NOT (SELECT budget FROM funds WHERE id = ", "9) >= 50", "404) >= 50"),
        ("(SELECT sum(amount) FROM entries WHERE fund = 9)", "= 0", "> 0"),
        ("coalesce((SELECT coalesce(sum(amount), 0) FROM entries WHERE fund = 9), 0)", "= 0", "> 0"),
        ("EXISTS (SELECT 1 FROM entries WHERE fund = ", "7)", "9)"),
        ("EXISTS (SELECT * FROM funds) AND NOT EXISTS (SELECT id FROM entries WHERE fund = ", "9)", "7)"),
        ("NOT (1 > 2 OR (SELECT count(*) FROM funds)", "< 3)", "< 4)"),
        ("1 =", "1", "2"),
    ] {
        commit(&mut test_chain, 3, &format!("ASSERT {start} {if_true}"));
        let ending = test_chain.write(3, &format!("ASSERT {start} {if_false}"));
        assert!(
            matches!(&ending, Ending::Rejected(why) if why.to_string().contains("guard")),
            "{start} {if_false}: {ending:?}"
        );
    }
}

#[test]
fn no_statement_gets_around_the_solvency_rule() {
    let mut test_chain = ledger();
    for sql in [
        "INSERT INTO entries VALUES (4, 1, 7, 'payment', 701, 0)",
        "INSERT INTO entries VALUES (4, 1, 7, 'donation', -701, 0)",
        "INSERT INTO entries VALUES (4, 1, 9, 'payment', 1, 0)",
        "UPDATE entries SET amount = 1001 WHERE id = 3",
        "UPDATE entries SET kind = 'payment' WHERE id = 2",
        "UPDATE entries SET fund = 9 WHERE kind = 'donation'",
        "DELETE FROM entries WHERE id = 1; DELETE FROM entries WHERE id = 2",
    ] {
        let ending = test_chain.write(1, sql);
        assert!(
            matches!(&ending, Ending::Rejected(why) if why.to_string().starts_with("solvent")),
            "{sql}: {ending:?}"
        );
    }
    // The rule holds between transactions, so within one the payment may come first.
    commit(
        &mut test_chain,
        1,
        "INSERT INTO entries VALUES (4, 1, 7, 'payment', 800, 0); UPDATE entries SET amount = 700 WHERE id = 1",
    );
    expect(&mut test_chain, &format!("SELECT fund, {BALANCE} FROM entries GROUP BY fund"), "7 0");
}

#[test]
fn a_charity_writes_only_into_its_own_funds() {
    let mut test_chain = ledger();
    for sql in [
        "INSERT INTO entries VALUES (4, 1, 8, 'donation', 5, 0)",
        "INSERT INTO entries VALUES (4, 1, 404, 'donation', 5, 0)",
        "UPDATE entries SET fund = 8",
        "DELETE FROM funds WHERE id = 7",
    ] {
        let ending = test_chain.write(1, sql);
        assert!(
            matches!(&ending, Ending::Rejected(why) if why.to_string().contains("fund_charity_fkey")),
            "{sql}: {ending:?}"
        );
    }
}

#[test]
fn filter_chooses_the_rows_of_an_aggregate_in_a_query_too() {
    let mut test_chain = ledger();
    let counts = "count(*) FILTER (WHERE amount > 300), max(amount) FILTER (WHERE false), count(*)";
    expect(&mut test_chain, &format!("SELECT {BALANCE}, {counts} FROM entries"), "700 2 - 3");
    let page = "SELECT id, sum(amount) FILTER (WHERE kind = 'donation') OVER () FROM entries ORDER BY id DESC LIMIT 1";
    expect(&mut test_chain, page, "3 1000");
    let groups = "SELECT kind, sum(count(*)) FILTER (WHERE kind = 'donation') OVER () FROM entries GROUP BY kind";
    expect(&mut test_chain, groups, "donation 2; payment 2");
    let join = "SELECT count(*) FILTER (WHERE f.budget > 0), sum(amount) FILTER (WHERE f.name = 'Wells')
                FROM funds f LEFT JOIN entries e ON e.fund = f.id";
    expect(&mut test_chain, join, "3 1300");
}
