//! Confirmed rows that any one disk holds can be read out.

use crate::{
    following::{COUNT, pay},
    harness::{Site, until},
    mirrors::{self, status, wait_for_blocks},
    restores::shell,
};
use serde_json::{Value, json};

pub fn read(site: &Site, from: &str, sql: &str) -> Value {
    let output = site.run(&["disk", "read", from, "--network", "net/network.json", "--format", "json", "-c", sql]);
    assert_eq!(output.code, 0, "{}", output.stderr);
    output.lines().remove(0)
}

#[test]
fn a_mirrors_state_alone_gives_all_its_rows_to_a_new_network() {
    let mut site = crate::rejoining::site();
    site.mirror(4, &[]);
    crate::rejoining::write_some(&site, 1);
    let everything = crate::governance::rows_from(&site, 4, crate::rejoining::EVERYTHING);
    let totals = "SELECT count(*), sum(amount), sum(id), max(at) FROM entries";
    let present = site.rows(totals);
    crate::harness::signal(site.read("net/mirror-4/pid").trim().parse().unwrap(), rustix::process::Signal::TERM);
    until("the mirror has stopped", || !site.path("net/mirror-4/pid").exists());
    site.kill(0..4);

    shell(&site, "cp -a net/mirror-4 unread");
    let found = read(&site, "net/mirror-4", crate::rejoining::EVERYTHING);
    assert_eq!((&found["rows"], &found["proven"]), (&everything, &json!(false)));
    let mut new = Site::new();
    for table in ["funds", "entries"] {
        let command = ["disk", "read", "net/mirror-4", "--network", "net/network.json", "--format", "csv", "-c"];
        let output = site.run(&[&command[..], &[&format!("SELECT * FROM {table}")]].concat());
        assert!(output.stderr.contains("NO CERTIFICATE"), "{}", output.stderr);
        new.write(&format!("{table}.csv"), output.stdout);
        site.run(&[&command[..], &[&format!("DELETE FROM {table} WHERE id = 1")]].concat())
            .expect_complaint(&["only reads"]);
    }
    shell(&site, "diff -r net/mirror-4 unread");
    new.up(&["--servers", "1", "--load", "funds=funds.csv", "--load", "entries=entries.csv"]);
    assert_eq!(new.rows(totals), present);
}

#[test]
fn a_validators_rows_are_read_from_its_log_and_without_it() {
    let mut site = Site::openhand(1);
    site.kill([0]);
    shell(&site, "mkdir old; cp -a net/server-0/data/state old");
    site.serve(0);
    pay(&site, 1);
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    site.kill([0]);
    assert_eq!(read(&site, "old", COUNT)["rows"], json!([[0]]));
    shell(&site, "mv net/server-0/data/log old");
    for from in ["old", "net/server-0", "net/server-0/data"] {
        let found = read(&site, from, COUNT);
        assert_eq!((&found["rows"], &found["whole_log"]), (&json!([[1]]), &json!(true)), "{from}");
    }
    shell(&site, "ln -s unmounted net/server-0/data/log");
    let found = read(&site, "net/server-0", COUNT);
    assert_eq!((&found["rows"], &found["whole_log"]), (&json!([[1]]), &json!(false)));
}

#[test]
fn a_halted_chain_can_be_backed_up_after_its_validators_have_restarted() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    wait_for_blocks(&site, 40);
    site.kill(0..4);
    site.serve(0);
    until("it runs", || !status(&site, 0).is_null());
    let taken = site.run(&["backup", "take", "backup", "--network", "net/network.json", "--allow-stale"]);
    assert!(taken.code == 0 && taken.stderr.contains("may lack confirmed writes"), "{}", taken.stderr);
    let found = read(&site, "backup", COUNT);
    assert_eq!((&found["rows"], &found["proven"]), (&json!([[1]]), &json!(true)));
    let refusal = crate::relay::Exchange::get("/v1/anchor").pass_to(&mirrors::url(&site, 0)).unwrap();
    assert!(refusal.head.contains(" 503 "), "it serves an old state to a caller that has not asked for one");
}

#[test]
fn a_disk_shows_no_other_tables_past_and_counts_erasures() {
    let mut site = Site::new();
    let gifts = "CREATE TABLE gifts (id INT PRIMARY KEY, donor TEXT); ALTER TABLE gifts ALTER donor SET ERASABLE";
    site.write("schema.sql", gifts);
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    let height = site.sql("INSERT INTO gifts VALUES (1, 'Ana'), (2, 'Ben')").expect("committed")["height"].take();
    site.sql("ERASE donor FROM gifts WHERE id = 1").expect("committed");
    crate::governance::pass(&site, &format!("ALTER TABLE gifts RENAME TO older; {gifts}"));
    assert_eq!(site.run(&["backup", "take", "backup", "--network", "net/network.json"]).code, 0);
    let past = |table| format!("SELECT count(*) FROM {table} FOR SYSTEM_TIME AS OF HEIGHT {height} WHERE donor > 'A'");
    site.run(&["disk", "read", "backup", "--network", "net/network.json", "-c", &past("gifts")])
        .expect_complaint(&["another table or view was called `gifts`"]);
    let found = read(&site, "backup", &past("older"));
    assert_eq!((&found["rows"], &found["erasures"]), (&json!([[1]]), &json!(1)));
}

#[test]
fn the_guides_queries_find_just_the_lost_inserts_updates_and_deletions() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE gifts (id BIGSERIAL PRIMARY KEY, amount INT)");
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    let height = site.sql("INSERT INTO gifts (amount) VALUES (10), (20), (30)").expect("committed")["height"].take();
    for write in [
        "INSERT INTO gifts (amount) VALUES (40), (50), (60)",
        "UPDATE gifts SET amount = amount + 1 WHERE id IN (2, 5)",
        "DELETE FROM gifts WHERE id IN (3, 6)",
    ] {
        site.sql(write).expect("committed");
    }
    assert_eq!(site.run(&["backup", "take", "disk", "--network", "net/network.json"]).code, 0);
    let guide = include_str!("../../../../docs/backups.md").lines().filter(|line| line.starts_with("troth disk read"));
    let queries = guide.filter_map(|line| line.split('"').nth(1)).map(|sql| sql.replace("$H", &height.to_string()));
    let found = Vec::from_iter(queries.map(|sql| read(&site, "disk", &format!("{sql} ORDER BY id"))["rows"].take()));
    assert_eq!(found, [json!([[4, 40], [5, 51]]), json!([[2, 21]]), json!([[3]])]);
}
