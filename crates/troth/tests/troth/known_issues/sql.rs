//! Queries, writes and transactions.

use crate::{harness::Site, mirrors::url, relay::relay, restores::until_ready};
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
#[should_panic(expected = "G83:")]
fn a_new_client_sees_a_column_that_was_just_added_although_its_server_lags() {
    let mut site = site_with("id BIGINT PRIMARY KEY", "id\n1\n");
    let (upstream, lag) = (url(&site, 0), site.path("lag"));
    let feed = relay(move |exchange| {
        exchange.pass_to(&upstream).filter(|_| !lag.exists() || exchange.target.starts_with("/v1/time"))
    });
    site.mirror(4, &[feed]);
    until_ready(&site, 4);
    site.write("lag", "");
    crate::governance::pass(&site, "ALTER TABLE t ADD goal BIGINT");
    let new = ["--home", "new", "--server", &url(&site, 4), "--max-age", "600"];
    let answer = site.sql_with(&new, "SELECT * FROM t").expect("verified");
    assert_eq!(answer["rows"], json!([[1, null]]), "G83: it is shown an earlier height");
}

/// 8 MiB is the default budget in browsers and on phones.
#[test]
#[should_panic(expected = "G50:")]
fn a_phone_gets_a_short_answer_that_no_index_serves() {
    let rows = String::from_iter((0..2400).map(|n| format!("{n},{}{n}\n", "text ".repeat(1600))));
    let site = site_with("id BIGINT PRIMARY KEY, body TEXT", &format!("id,body\n{rows}"));
    let query = "SELECT count(*) FROM t WHERE body LIKE '%2399%'";
    assert_eq!(site.rows(query), json!([[1]]));
    assert_ne!(site.sql_with(&["--max-proof", "8"], query).statuses(), ["refused"], "G50: its proof has every row");
}
