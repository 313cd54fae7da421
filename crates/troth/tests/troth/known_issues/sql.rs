//! Queries, writes and transactions.

use crate::harness::Site;
use serde_json::json;

/// One validator, with the table `t` and these lines of CSV in it.
fn site_with(columns: &str, csv: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", format!("CREATE TABLE t ({columns});"));
    site.write("t.csv", csv);
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "t=t.csv"]);
    site
}

#[test]
#[should_panic(expected = "W5:")]
fn a_row_can_be_added_although_unique_values_begin_alike() {
    let url = |n| format!("https://receipts.storage.example.org/charities/riverbank-aid/2027/{n}.pdf");
    let rows = String::from_iter((0..2400).map(|n| format!("{n},{},{}.\n", url(n), "text ".repeat(1600))));
    let site = site_with("id BIGINT PRIMARY KEY, url TEXT NOT NULL UNIQUE, body TEXT", &format!("id,url,body\n{rows}"));
    let outcome = site.sql(&format!("INSERT INTO t VALUES (9999, '{}', '')", url(9999))).lines().remove(0);
    assert_ne!(outcome["code"], "too_much_work", "W5: it has read the whole table");
}

#[test]
#[should_panic(expected = "W8:")]
fn a_write_whose_returning_fails_only_for_its_own_uuid_stores_nothing() {
    let site = site_with("id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT", "n\n");
    // The cast fails unless the UUID begins with eight decimal digits.
    let rows = ["(0)"; 20].join(", ");
    assert_ne!(site.sql(&format!("INSERT INTO t (n) VALUES {rows} RETURNING left(id::text, 8)::int")).code, 0);
    assert_eq!(site.rows("SELECT count(*) FROM t"), json!([[0]]), "W8: the rows are stored");
}
