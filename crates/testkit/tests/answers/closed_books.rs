//! Openhand's closed books: no entry is changed, dated outside the open months, or reversed in part or twice.

use troth_model::{Timestamp, time};
use troth_testkit::{
    TestChain,
    openhand::{CLOSED_BOOKS, SAFEGUARDS, SCHEMA},
};

use crate::{commit, expect};

/// Fund 7 has paid 99,000.00 in its entry 107.
fn books() -> TestChain {
    let mut chain = TestChain::new(&[SCHEMA, SAFEGUARDS, CLOSED_BOOKS].concat());
    set_time(&mut chain, "2030-06-15");
    commit(&mut chain, 7, "INSERT INTO funds (id, charity) VALUES (7, 7), (107, 7)");
    commit(&mut chain, 7, "INSERT INTO entries VALUES (107, 7, 7, 'payment', 9900000, '2030-06-01')");
    chain
}

fn set_time(chain: &mut TestChain, text: &str) {
    chain.commit_at(Timestamp(1000 * time::parse(text).unwrap() as u64), &[]);
}

/// The constraint that rejected the write, if one did.
fn broken(chain: &mut TestChain, sql: &str) -> Option<String> {
    chain.write(7, sql).reason().map(|reason| reason.constraint().expect("a constraint").name.as_str().into())
}

#[test]
fn the_past_cannot_be_rewritten() {
    let mut chain = books();
    for (sql, rule) in [
        ("DELETE FROM entries WHERE id = 107", "entries_no_delete"),
        ("UPDATE entries SET amount = amount / 100 WHERE id = 107", "entries_no_update"),
        ("INSERT INTO entries VALUES (207, 7, 7, 'payment', 5, '2029-08-15')", "period_is_open"),
        ("DELETE FROM funds WHERE id = 7", "entries_fund_charity_fkey"),
    ] {
        assert_eq!(broken(&mut chain, sql).as_deref(), Some(rule));
    }
    expect(&mut chain, "SELECT id, amount FROM entries FOR SYSTEM_TIME ALL", "107 9900000");
}

#[test]
fn a_fund_keeps_its_name_and_its_budget_can_change() {
    let mut chain = books();
    commit(&mut chain, 7, "INSERT INTO funds VALUES (207, 7, 'Wells', 1), (307, 7, 'Gala', 2), (407, 7, 'Typo', 3)");
    commit(&mut chain, 7, "INSERT INTO entries VALUES (207, 7, 207, 'payment', 5, '2030-06-01')");
    for (sql, rule) in [
        ("UPDATE funds SET id = 514 - id WHERE id IN (207, 307)", Some("funds_id_no_update")),
        ("UPDATE funds SET budget = 5, name = 'Gala' WHERE id = 207", Some("funds_name_no_update")),
        ("UPDATE funds SET charity = 8 WHERE id = 207", Some("funds_charity_no_update")),
        (
            "DELETE FROM funds WHERE id = 207; INSERT INTO funds VALUES (207, 7, 'Gala', 1)",
            Some("entries_fund_charity_fkey"),
        ),
        ("UPDATE funds SET budget = budget + 10 WHERE id = 207", None),
        ("DELETE FROM funds WHERE id = 407", None),
    ] {
        assert_eq!(broken(&mut chain, sql).as_deref(), rule, "{sql}");
    }
    expect(&mut chain, "SELECT name, budget FROM funds WHERE id = 207", "Wells 11");
}

#[test]
fn a_month_closes_90_days_after_its_end_and_the_future_is_a_day_away() {
    let mut chain = books();
    let cases = [
        ("2030-06-16T00:00:00Z", "2030-06-17T00:00:00Z", None),
        ("2030-06-17T00:00:00Z", "2030-06-18T00:00:01Z", Some("not_in_future")),
        ("2030-06-29T23:59:58Z", "2030-02-28T23:59:59Z", Some("period_is_open")),
        ("2030-06-29T23:59:59Z", "2030-03-01T00:00:00Z", None),
        ("2030-06-30T00:00:00Z", "2030-03-31T23:59:59Z", Some("period_is_open")),
        ("2030-06-30T00:00:01Z", "2030-04-01T00:00:00Z", None),
    ];
    for (n, (now, at, rule)) in (2..).zip(cases) {
        set_time(&mut chain, now);
        let sql = format!("INSERT INTO entries VALUES ({n}07, 7, 7, 'donation', 5, '{at}')");
        assert_eq!(broken(&mut chain, &sql).as_deref(), rule, "{at} at {now}");
    }
}

#[test]
fn a_reversal_cancels_the_entry_that_it_names_exactly_and_once() {
    let mut chain = books();
    set_time(&mut chain, "2031-06-15");
    for (values, rule) in [
        ("207, 7, 'payment', -9900000, NULL, NULL", Some("reversal_names_entry")),
        ("207, 7, 'payment', -9900000, 107, NULL", Some("reversal_names_entry")),
        ("207, 7, 'payment', -9900000, NULL, 9900000", Some("reversal_names_entry")),
        ("207, 7, 'payment', -5, 107, 9900000", Some("reversal_names_entry")),
        ("207, 7, 'payment', -5, 107, 5", Some("reversal_matches_entry")),
        ("207, 7, 'payment', -9900000, 907, 9900000", Some("reversal_matches_entry")),
        ("207, 7, 'donation', -9900000, 107, 9900000", Some("reversal_matches_entry")),
        ("207, 107, 'payment', -9900000, 107, 9900000", Some("reversal_matches_entry")),
        ("207, 7, 'payment', -9900000, 107, 9900000", None),
        ("307, 7, 'payment', -9900000, 107, 9900000", Some("reversed_once")),
        ("307, 7, 'payment', 9900000, 207, -9900000", Some("reversal_names_entry")),
    ] {
        let columns = "charity, at, reversed_at, id, fund, kind, amount, reverses, reversed_amount";
        let sql = format!("INSERT INTO entries ({columns}) VALUES (7, now(), '2030-06-01', {values})");
        assert_eq!(broken(&mut chain, &sql).as_deref(), rule, "{values}");
    }
    expect(&mut chain, "SELECT count(*), sum(amount) FROM entries", "2 0");
}

#[test]
fn a_reversal_is_not_dated_before_its_entry() {
    let mut chain = books();
    for (dates, rule) in [
        ("'2030-05-31', '2030-06-01'", Some("reversal_follows_entry")),
        ("'2030-05-31', '2030-05-31'", Some("reversal_matches_entry")),
        ("'2030-05-31', NULL", Some("reversal_names_entry")),
        ("'2030-06-01', '2030-06-01'", None),
    ] {
        let columns = "id, charity, fund, kind, amount, reverses, reversed_amount, at, reversed_at";
        let sql =
            format!("INSERT INTO entries ({columns}) VALUES (207, 7, 7, 'payment', -9900000, 107, 9900000, {dates})");
        assert_eq!(broken(&mut chain, &sql).as_deref(), rule, "{dates}");
    }
}
