//! Clients, saved answers, mirrors and recovering servers, across a change of the schema.

use crate::{
    governance::{pass, proposal, propose, rows_from, site},
    harness::{Site, until},
    mirrors::url,
    relay::relay,
};
use serde_json::json;
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use troth_model::{Moment, Request};

const GRANTS: &str = "CREATE TABLE grants (id BIGINT PRIMARY KEY, fund BIGINT REFERENCES funds, amount BIGINT);
    CREATE INDEX grants_by_fund ON grants (fund) INCLUDE (amount); ALTER TABLE funds ADD COLUMN goal BIGINT;";

#[test]
fn clients_with_old_homes_follow_and_answers_from_before_and_after_verify() {
    let site = Site::openhand(4);
    let from = |home: &str, sql: &str| site.sql_with(&["--home", home], sql);
    let save = |file: &str| site.sql_with(&["--home", "saver", "--save", file], "SELECT * FROM funds WHERE id = 7");
    assert_eq!(save("before").expect("verified")["rows"], json!([[7, 1, "Wells", 0]]));

    let id = propose(&site, GRANTS);
    proposal(&site, &format!("show {id} --save proposal.json"));
    let shown = proposal(&site, &format!("sign {id} --key net/keys/charity-2.key --from proposal.json")).stderr;
    for words in [
        "1. Create the table grants",
        "REFERENCES funds (id)",
        "Index grants_by_fund (fund)",
        "Any member can",
        "2. Add to funds the column goal",
    ] {
        assert!(shown.contains(words), "{words} is not in {shown}");
    }
    pass(&site, GRANTS);
    assert!(proposal(&site, &format!("show {id}")).stdout.contains("the schema has changed"));

    // Each of these homes knows only the first catalogue.
    from("a", "UPDATE funds SET goal = 50 WHERE id = 7").expect("committed");
    from("b", "INSERT INTO funds VALUES (9, 1, 'Short')").expect("committed");
    from("c", "INSERT INTO funds VALUES (10, 1, 'Long', 0, 3)").expect("committed");
    from("d", "INSERT INTO grants VALUES (1, 7, 20)").expect("committed");
    from("e", "PROPOSE 'More' AS $$ ALTER TABLE funds ADD more INT $$").expect("committed");
    let lines = from(
        "f",
        "BEGIN; INSERT INTO funds VALUES (11, 1, 'Own'); SELECT * FROM funds WHERE id > 9 ORDER BY id;
        UPDATE funds SET goal = 4 WHERE id = 11; SELECT goal FROM funds WHERE id = 11; COMMIT;",
    )
    .lines();
    assert_eq!(lines[2]["rows"], json!([[10, 1, "Long", 0, 3], [11, 1, "Own", 0, null]]));
    assert_eq!([&lines[4]["rows"], &lines[5]["status"]], [&json!([[4]]), &json!("committed")]);
    let joined = from("g", "SELECT * FROM funds a JOIN funds b ON b.id = a.id WHERE a.id = 7").expect("verified");
    assert_eq!(joined["rows"], json!([[7, 1, "Wells", 0, 50, 7, 1, "Wells", 0, 50]]));
    // The new column takes the place of the alias, which makes other scans.
    let grouped = from("h", "SELECT 1 + 1 AS goal, count(*) FROM funds GROUP BY goal").expect("verified");
    assert_eq!(grouped["rows"].as_array().unwrap().len(), 4);
    site.write("grants.csv", "id,fund,amount\n2,7,5\n");
    let import =
        "import grants grants.csv --network net/network.json --home i --key net/keys/charity-1.key --timeout 55";
    assert_eq!(site.run(&Vec::from_iter(import.split(' '))).code, 0);
    assert_eq!(site.rows("SELECT sum(amount) FROM grants WHERE fund = 7"), json!([[25]]));

    assert_eq!(save("after").expect("verified")["columns"], json!(["id", "charity", "name", "budget", "goal"]));
    for (file, rows) in [("before", json!([[7, 1, "Wells", 0]])), ("after", json!([[7, 1, "Wells", 0, 50]]))] {
        let verified = site.run(&["verify", file, "--network", "net/network.json", "--format", "json"]);
        assert_eq!(verified.expect("verified")["rows"], rows);
    }
}

#[test]
fn restarts_mirrors_a_state_sync_and_a_rebuild_all_reach_the_new_schema() {
    let mut site = site();
    pass(&site, GRANTS);
    site.sql("BEGIN; INSERT INTO grants VALUES (1, 7, 20), (2, 7, 5); UPDATE funds SET goal = 50; COMMIT;");
    pass(&site, "DROP INDEX grants_by_fund; ALTER TABLE grants ADD memo TEXT");
    site.kill(0..4);
    fs::rename(site.path("net/server-3/data"), site.path("backup")).unwrap();
    (0..4).for_each(|server| site.serve(server));
    site.mirror(5, &[]);
    site.sql("UPDATE grants SET memo = 'paid' WHERE id = 1").expect("committed");
    let sql = "SELECT g.id, memo, goal FROM grants g JOIN funds f ON f.id = g.fund WHERE fund = 7 ORDER BY 1";
    for server in 0..6 {
        assert_eq!(rows_from(&site, server, sql), json!([[1, "paid", 50], [2, null, 50]]), "server {server}");
    }

    site.kill([3]);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    let rebuilt = site.run(&["disk", "rebuild", "net/server-3", "--from", "backup"]);
    assert_eq!(rebuilt.code, 0, "{}", rebuilt.stderr);
}

#[test]
fn a_state_sync_whose_anchor_lies_between_two_changes_builds_the_state_of_that_height() {
    let mut site = Site::openhand(4);
    pass(&site, GRANTS);
    site.sql("INSERT INTO grants VALUES (1, 7, 20)").expect("committed");
    site.kill([3]);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();

    let has_anchor = Arc::new(AtomicBool::new(false));
    let has_changed = Arc::new(AtomicBool::new(false));
    let holding_back_rows = |server: u16| {
        let peer = url(&site, server);
        let [has_anchor, has_changed] = [&has_anchor, &has_changed].map(Arc::clone);
        relay(move |exchange| {
            if Request::decode(&exchange.body).is_ok_and(|request| matches!(request.query.as_of, Moment::Height(_))) {
                has_anchor.store(true, Relaxed);
                until("the schema has changed again", || has_changed.load(Relaxed));
            }
            exchange.pass_to(&peer)
        })
    };
    site.redirect_state_sync(3, (0..4).map(holding_back_rows));
    site.serve_aloud(3);
    until("server 3 has chosen its anchor", || has_anchor.load(Relaxed));
    pass(&site, "DROP INDEX grants_by_fund; ALTER TABLE grants ADD memo TEXT; CREATE TABLE more (id INT PRIMARY KEY)");
    site.sql("UPDATE grants SET memo = 'paid'").expect("committed");
    has_changed.store(true, Relaxed);

    assert_eq!(rows_from(&site, 3, "SELECT * FROM grants"), json!([[1, 7, 20, "paid"]]));
    let said = site.read("said-3");
    assert_eq!(said.matches("fetching a snapshot").count(), 1, "{said}");
}

#[test]
fn a_proposal_shows_each_column_whose_updates_it_revokes() {
    let site = Site::openhand(1);
    let id =
        propose(&site, "ALTER TABLE funds ADD COLUMN goal BIGINT; REVOKE UPDATE (name, goal) ON funds FROM PUBLIC");
    let shown = proposal(&site, &format!("show {id}")).stdout;
    for column in ["name", "goal"] {
        let words = format!("funds_{column}_no_update: no member may update the column {column}.");
        assert!(shown.contains(&words), "{words} is not in {shown}");
    }
}

#[test]
fn a_proposal_says_that_rows_can_be_changed_only_if_they_can() {
    let site = Site::openhand(1);
    for (revoked, words) in
        [("UPDATE, DELETE", "can add any row"), ("UPDATE", "can delete any"), ("DELETE", "can change any")]
    {
        let id = propose(&site, &format!("CREATE TABLE g (id BIGINT PRIMARY KEY); REVOKE {revoked} ON g FROM PUBLIC"));
        assert!(proposal(&site, &format!("show {id}")).stdout.contains(words), "{revoked}");
    }
}

#[test]
fn alterations_are_shown_by_the_names_of_their_time_and_end_the_subscriptions_that_they_concern() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)");
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    let options = ["--network", "net/network.json"];
    let unconcerned = crate::watch::Watcher::start(&site, "ids", &options, "SELECT id FROM t");
    let _concerned = crate::watch::Watcher::start(&site, "values", &options, "SELECT a FROM t");
    let changes =
        "ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a; ALTER TABLE t ALTER a SET DEFAULT 5, ADD c INT DEFAULT 6";
    let id = propose(&site, changes);
    site.sql(&crate::governance::relay(&site, &id, 27)).expect("committed");
    site.sql(&format!("ENACT '{id}'")).expect("committed");

    // This home knows only the first schema, by which the value would go to the dropped column.
    let written = site.sql_with(&["--home", "new"], "INSERT INTO t (id, a) VALUES (1, 2)").expect("committed");
    assert_eq!(site.rows("SELECT * FROM t"), json!([[1, 2, 6]]));
    assert_eq!(unconcerned.record(&site, &written["height"]).len(), 1);
    until("the subscription has ended", || site.read("values").contains("changed the columns"));

    pass(&site, "ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME TO u; DROP TABLE u");
    let shown = proposal(&site, &format!("show {id}")).stdout;
    for words in [
        "1. Drop the column a of t for good. It takes no more values. Anyone can still read those that it has as a_dropped_3.",
        "2. Rename the column b of t to a.",
        "3. Give the column a of t the default 5.",
        "4. Add to t the column c INTEGER DEFAULT 6.",
    ] {
        assert!(shown.contains(words), "{words} is not in {shown}");
    }
}
