//! A saved answer verifies from what its file records, and has the rows that were shown.

use crate::harness::{Output, Site};
use serde_json::json;

fn verify(site: &Site) -> Output {
    site.run(&["verify", "saved", "--network", "net/network.json", "--format", "json"])
}

#[test]
fn an_answer_that_was_saved_under_a_small_budget_verifies_also_if_its_file_does_not_say_so() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY, k BIGINT, memo TEXT); CREATE INDEX ON t (k);");
    site.write(
        "t.csv",
        format!("id,k,memo\n{}", String::from_iter((0..100).map(|id| format!("{id},1,{id:x<1000}\n")))),
    );
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "t=t.csv"]);
    let sql = "SELECT count(*) FROM (SELECT a.id + b.id FROM t a JOIN t b ON a.k = b.k UNION SELECT 0) s";
    site.sql_with(&["--save", "saved", "--max-proof", "8"], sql).expect("verified");
    assert_eq!(verify(&site).expect("verified")["rows"], json!([[199]]));
    let (recorded, saved) = (format!(",\"max_proof_bytes\":{}", 8 << 20), site.read("saved"));
    assert!(saved.contains(&recorded));
    site.write("saved", saved.replace(&recorded, ""));
    assert_eq!(verify(&site).expect("verified")["rows"], json!([[199]]));
}

#[test]
fn a_compound_answer_that_shows_own_writes_only_in_a_later_plan_is_not_saved() {
    let site = Site::openhand(1);
    let sql = "SELECT count(*) FROM entries UNION ALL SELECT budget FROM funds WHERE id = 7;";
    let script = format!("BEGIN; UPDATE funds SET budget = 5 WHERE id = 7; {sql} ROLLBACK; {sql}");
    assert!(site.sql_with(&["--save", "saved"], &script).stderr.contains("This answer is not saved"));
    assert_eq!(verify(&site).expect("verified")["rows"], json!([[0], [0]]));
}
