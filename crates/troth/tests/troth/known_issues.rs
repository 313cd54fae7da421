//! Open bugs of `docs/known-issues.md`. Each test asserts what should hold, and is expected to fail with its bug's id.
//! Once a bug is fixed, its test fails the check until the mark is removed.

use crate::{
    governance::{pass, proposal, propose},
    harness::{Site, payment, until},
    mirrors::status,
    restores::{shell, until_ready},
};
use serde_json::json;

const FOLDERS: [&str; 4] = ["net/server-0", "net/server-1", "net/server-2", "net/server-3"];

/// One validator, with the table `t` and these lines of CSV in it.
fn site_with(columns: &str, csv: &str) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", format!("CREATE TABLE t ({columns});"));
    site.write("t.csv", csv);
    site.up(&["--servers", "1", "--schema", "schema.sql", "--load", "t=t.csv"]);
    site
}

/// Starts all four, and returns how many entries a new client is shown.
fn entries_after_a_start(site: &mut Site) -> serde_json::Value {
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(site, server));
    shell(site, "rm -rf new");
    site.sql_with(&["--home", "new", "--strict"], "SELECT count(*) FROM entries").expect("verified")["rows"][0][0]
        .take()
}

#[test]
#[should_panic(expected = "K33:")]
fn validators_that_are_deployed_again_without_their_volumes_begin_no_second_chain() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let addresses = Vec::from_iter((0..4).map(|n| format!("127.0.0.1:{}", site.ports.first() + n))).join(",");
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &addresses, "--load", "funds=funds.csv"]).code, 0);
    shell(&site, "cp -a net image");
    assert_eq!(entries_after_a_start(&mut site), 0);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill(0..4);
    shell(&site, "mv net detached; cp -a image net; rm -rf operator");
    assert_eq!(entries_after_a_start(&mut site), 1, "K33: a confirmed row is proven absent");
}

#[test]
#[should_panic(expected = "G51:")]
fn old_folders_that_are_put_back_under_a_chmod_do_not_pass_for_current() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    // Each move is to new containers, with a new home.
    for id in 1..=2 {
        shell(&site, "rm -rf old-operator net/*.old; mkdir -p operator; mv operator old-operator");
        shell(&site, "for n in net/server-?; do mv $n $n.old; cp -a $n.old $n; done");
        assert_eq!(site.run(&[&["disk", "vouch"], &FOLDERS[..]].concat()).code, 0);
        assert_eq!(entries_after_a_start(&mut site), id - 1);
        site.sql(&payment(id, 1, 7, 5)).expect("committed");
        site.kill(0..4);
    }
    shell(
        &site,
        "for n in net/server-?; do mv $n $n.new; mv $n.old $n; done; rm -r operator; mv old-operator operator",
    );
    shell(&site, "sleep 1; chmod 700 net/server-?");
    assert_eq!(entries_after_a_start(&mut site), 2, "G51: a confirmed row is proven absent");
}

#[test]
#[should_panic(expected = "O10:")]
fn a_halted_chain_can_be_backed_up_after_its_validators_have_restarted() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill(0..4);
    (0..2).for_each(|server| site.serve(server));
    (0..2).for_each(|server| until("it runs", || !status(&site, server).is_null()));
    let taken = site.run(&["backup", "take", "backup", "--network", "net/network.json", "--allow-stale"]);
    assert_eq!(taken.code, 0, "O10: {}", taken.stderr);
}

#[test]
#[should_panic(expected = "N5:")]
fn an_outdated_proposal_is_shown_with_its_own_columns() {
    let site = Site::openhand(1);
    let id = propose(&site, "ALTER TABLE funds ADD fee NUMERIC(10, 2); ALTER TABLE funds ADD CHECK (fee < 1.50)");
    pass(&site, "ALTER TABLE funds ADD due DATE");
    let shown = proposal(&site, &format!("show {id}")).stdout;
    assert!(!shown.contains("due <"), "N5: {shown}");
}

#[test]
#[should_panic(expected = "CC7:")]
fn a_superseded_proposal_is_not_listed_as_open() {
    let site = Site::openhand(1);
    propose(&site, "ALTER MEMBER 2 QUOTA 2 GB PLUS 1 MB PER DAY");
    pass(&site, "ALTER MEMBER 2 QUOTA 3 GB PLUS 1 MB PER DAY");
    let listed = proposal(&site, "list --format json").expect("verified");
    assert_ne!(listed["rows"][0][1], "open", "CC7: it can never be enacted");
}

#[test]
#[should_panic(expected = "N4:")]
fn a_validators_key_cannot_be_proposed_as_a_members() {
    let site = Site::openhand(1);
    let key = site.run(&["key", "show", "net/server-0/key"]).stdout;
    let sql = format!("PROPOSE 'Plan' AS $$ ADD MEMBER 40 KEY '{}' QUOTA 1 GB PLUS 1 MB PER DAY $$", key.trim());
    assert_ne!(site.sql(&sql).statuses(), ["committed"], "N4: the key would have two roles");
}

#[test]
#[should_panic(expected = "W3:")]
fn a_key_that_one_transaction_has_granted_and_revoked_cannot_come_back() {
    let site = Site::openhand(1);
    let key = site.run(&["key", "new", "ana.key"]).stdout;
    let proof = site.run(&["key", "prove", "ana.key", "--network", "net/network.json", "--member", "1"]).stdout;
    let grant = format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{}'", key.trim(), proof.trim());
    assert_eq!(site.sql(&format!("BEGIN; {grant}; REVOKE KEY '{}'; COMMIT", key.trim())).code, 0);
    assert_ne!(site.sql(&grant).statuses(), ["committed"], "W3: a revoked key has been granted again");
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
fn a_write_whose_returning_fails_stores_nothing() {
    let site = site_with("id BIGSERIAL PRIMARY KEY, n BIGINT NOT NULL", "n\n1\n");
    assert_ne!(site.sql("INSERT INTO t (n) VALUES (0) RETURNING id / n").code, 0);
    assert_eq!(site.rows("SELECT count(*) FROM t"), json!([[1]]), "W8: the row is stored");
}
