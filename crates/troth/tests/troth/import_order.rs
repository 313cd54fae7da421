//! A file that keeps a table's rules as a whole is stored whole, in whatever order its lines are.

use crate::{
    harness::{Site, until},
    import::args,
    import_whole::{BALANCED, bad_lines, count, csv, far_apart, site},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Rng, seq::SliceRandom};
use serde_json::json;

const SOLVENT: &str = ", FOR EACH (entry) CHECK (sum(amount) >= 0)";
const SOLVENT_TAGS: &str = ", FOR EACH (tag) CHECK (sum(amount) >= 0)";
const PARENT: &str = ", FOREIGN KEY (entry) REFERENCES entries (id)";

#[track_caller]
fn expect_whole(site: &Site, file: &str) {
    let before = count(site);
    site.write("a.csv", file);
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [0; 0]);
    assert_eq!(count(site) - before, file.lines().count() as u64 - 1);
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts WHERE ending <> 'committed'"), json!([[0]]));
}

/// The file's own running total never recovers.
#[test]
fn a_payment_may_need_both_stored_money_and_a_later_gift() {
    let site = site(SOLVENT);
    site.sql("INSERT INTO entries VALUES (0, 1, 100, ''), (1, NULL, 100, '')").expect("committed");
    expect_whole(&site, &far_apart(&["1,-150,", ",-150,"], &["1,60,", ",60,"]));
}

#[test]
fn a_balanced_entry_may_spend_what_a_later_one_brings() {
    let site = site(&format!("{BALANCED}, FOR EACH (tag) CHECK (sum(amount) FILTER (WHERE tag = 'cash') >= 0)"));
    expect_whole(&site, &far_apart(&["1,-5,cash", "1,5,rent"], &["2,5,cash", "2,-5,gifts"]));
}

#[test]
fn lines_that_two_inequalities_bind_in_a_circle_go_together() {
    let site = site(&format!("{SOLVENT}{SOLVENT_TAGS}"));
    expect_whole(&site, &far_apart(&["1,-5,a", "2,-5,b"], &["1,5,b", "2,5,a"]));
}

/// Lines 2 and 8004 are each other's parents, and each line between them is the child of the next.
#[test]
fn a_row_may_come_before_its_parent() {
    let site = site(PARENT);
    let chain = (3..8003).map(|line| format!("{},0,", line + 1));
    expect_whole(&site, &csv(["8004,0,".into()].into_iter().chain(chain).chain([",0,".into(), "2,0,".into()])));
}

#[test]
fn a_circle_too_large_for_a_transaction_is_refused_before_anything_is_sent() {
    let site = site(PARENT);
    site.write("a.csv", csv([",0,".into()].into_iter().chain((1..=5001).map(|n| format!("{},0,", 3 + n % 5001)))));
    site.run(&args("a.csv")).expect_complaint(&["line 3", "one transaction", "nothing was imported"]);
    assert_eq!(count(&site), 0);
}

#[test]
fn a_dry_run_tells_of_lines_that_no_order_makes_sound() {
    let site = site(SOLVENT);
    site.write("a.csv", csv(["1,-5,", "2,-5,", "2,-1,", "2,4,", "1,5,"]));
    let output = site.run(&[args("a.csv"), vec!["--dry-run"]].concat());
    assert!(output.code == 1 && output.stderr.contains("reject 1 line, starting with line 3"), "{}", output.stderr);
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [3]);
}

/// Every transfer balances. The accounts end solvent, though the file is shuffled and some start with stored money.
#[test]
fn shuffled_books_are_stored_whole() {
    let rules = [SOLVENT_TAGS, ", FOR EACH (tag) CHECK (count(*) <> 1), FOR EACH (tag) CHECK (sum(amount) <= 1000000)"];
    for (seed, rules) in (0..).zip([rules[0], rules[1], &rules.concat()]) {
        let site = site(&format!(", FOR EACH (entry) CHECK (count(*) >= 2) {rules}"));
        let mut rng = Rng::seed_from_u64(seed);
        let mut balances = [0; 40];
        for first in [0, 10_000] {
            let mut lines = Vec::new();
            for entry in first..first + 2000 {
                let (from, to) = (rng.random_range(0..40), entry % 40);
                let paid = rng.random_range(0..=balances[from]);
                let received = if entry < first + 80 { paid + 100 } else { paid };
                balances[from] -= paid;
                balances[to] += received;
                lines.push(format!("{},{entry},-{paid},t{from}\n", 2 * entry));
                lines.push(format!("{},{entry},{received},t{to}\n", 2 * entry + 1));
            }
            lines.shuffle(&mut rng);
            expect_whole(&site, &format!("id,entry,amount,tag\n{}", lines.concat()));
        }
    }
}

/// A statement with its newest line first. Each run must find the same order, though the earlier ones changed the totals.
#[test]
fn more_payments_than_a_transaction_holds_wait_for_their_gift_across_interruptions() {
    const PAYMENTS: u64 = 150_000;
    let site = site(SOLVENT);
    site.write("a.csv", csv([vec!["1,-1,"; PAYMENTS as usize], vec![&format!("1,{PAYMENTS},")]].concat()));
    let mut seen = 0;
    for _ in 0..2 {
        let mut import = site.troth(&args("a.csv")).spawn().unwrap();
        until("more rows have come", || count(&site) > seen);
        import.kill().unwrap();
        import.wait().unwrap();
        seen = count(&site);
    }
    assert!(seen < PAYMENTS, "it was never interrupted");
    site.run(&[args("a.csv"), vec!["--skip-column", "tag"]].concat()).expect_complaint(&["the same options"]);
    assert_eq!(bad_lines(&site.run(&args("a.csv"))), [0; 0]);
    assert_eq!(site.rows("SELECT count(*), sum(amount) FROM entries"), json!([[PAYMENTS + 1, 0]]));
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts WHERE ending <> 'committed'"), json!([[0]]));
}
