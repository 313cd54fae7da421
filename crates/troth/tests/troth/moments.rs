//! A time that Troth shows, and a query `AS OF` that time, name the same moment.

use crate::harness::*;
use serde_json::json;
use std::time::SystemTime;

fn verify(site: &Site, network: &str, saved: &str) -> Output {
    site.write("checked", saved);
    site.run(&["verify", "checked", "--network", network, "--format", "json"])
}

#[test]
fn a_query_as_of_the_time_of_a_write_holds_that_write() {
    let site = Site::openhand(4);
    for id in 1..=5 {
        let height = site.sql(&payment(id, 1, 7, 10)).expect("committed")["height"].to_string();
        let at = site.rows(&format!("SELECT at FROM troth_receipts WHERE height(_since) = {height}"))[0][0].take();
        let sql = format!("SELECT id FROM entries AS OF {at} WHERE id = {id}");
        assert_eq!(site.sql_with(&["--save", "saved"], &sql).expect("verified")["rows"], json!([[id]]));

        let header =
            site.run(&["header", &height, "--network", "net/network.json", "--home", "home", "--format", "json"]);
        assert_eq!(header.expect("verified")["rows"][0][2], at);
        let saved = verify(&site, "net/network.json", &site.read("saved")).expect("verified");
        assert_eq!((&saved["rows"], &saved["as_of_time"]), (&json!([[id]]), &at));
    }
}

#[test]
fn a_query_as_of_a_second_that_is_not_over_waits_for_its_end() {
    let site = Site::openhand(4);
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for id in 1..=3 {
        let second = now();
        let sql = format!("SELECT count(*) FROM entries AS OF {second}");
        let first = site.sql(&sql).expect("verified");
        assert!(now() > second);
        site.sql(&payment(id, 1, 7, 10)).expect("committed");
        assert_eq!(site.sql(&sql).expect("verified")["as_of"], first["as_of"]);
    }
    let future = site.sql_with(&["--timeout", "2"], &format!("SELECT count(*) FROM entries AS OF {}", now() + 3600));
    assert!(future.code != 0 && future.statuses() != ["verified"], "{}", future.stdout);
}

/// The table's only row was written during the second that the query names.
#[test]
fn an_answer_that_the_first_release_saved_keeps_its_names_and_its_moment() {
    let site = Site::new();
    site.write("network.json", include_str!("moments/network.json"));
    let saved = include_str!("moments/saved-by-0.1.0.jsonl");
    let output = verify(&site, "network.json", saved);
    let line = output.expect("verified");
    assert_eq!(line["sql"], "SELECT count(begin) FROM terms AS OF 1799402371");
    assert_eq!((&line["rows"], &line["as_of"]), (&json!([[0]]), &json!(6)));
    assert!(output.stderr.contains("leaves out the writes during the second"), "{}", output.stderr);

    let quoted = saved.replace("(begin)", r#"(\"begin\")"#);
    verify(&site, "network.json", &quoted).expect("verified");
    verify(&site, "network.json", &quoted.replace(r#""sql":"#, r#""planner":2,"sql":"#)).expect("refused");
}

#[test]
fn a_file_cannot_choose_the_moment_that_its_reader_expects() {
    let site = Site::new();
    site.write("network.json", include_str!("moments/network.json"));
    site.write("saved", include_str!("moments/saved-by-0.1.0.jsonl"));
    let expecting = |time: &str| {
        let sql = format!(r#"SELECT count("begin") FROM terms AS OF {time}"#);
        site.run(&["verify", "saved", "--network", "network.json", "--format", "json", "--expect", &sql])
    };
    let start_of_second = "'2027-01-08T09:59:31.0001Z'";
    let refusal = expecting("1799402371").expect("refused");
    assert!(refusal["reason"].as_str().unwrap().contains(start_of_second), "{refusal}");
    assert_eq!(expecting(start_of_second).expect("verified")["rows"], json!([[0]]));
}
