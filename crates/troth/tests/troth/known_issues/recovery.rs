//! Old, copied and lost disks.

use crate::{
    harness::{Site, payment, until},
    mirrors::{said, status, url},
    relay::relay,
    restores::{shell, until_ready},
};
use serde_json::json;
use std::sync::mpsc;

const FOLDERS: [&str; 4] = ["net/server-0", "net/server-1", "net/server-2", "net/server-3"];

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
#[should_panic(expected = "G2:")]
fn a_transaction_for_a_copy_of_a_network_does_not_commit_on_the_original() {
    let mut site = Site::openhand(1);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    let restart_after = |site: &mut Site, script| {
        site.kill([0]);
        shell(site, script);
        assert_eq!(site.run(&["disk", "vouch", FOLDERS[0]]).code, 0);
        site.serve(0);
        until_ready(site, 0);
    };
    restart_after(&mut site, "mv net/server-0 original; cp -a original net/server-0");
    let ((record, recorded), server) = (mpsc::channel(), url(&site, 0));
    let recorder = relay(move |exchange| {
        let response = exchange.pass_to(&server);
        record.send(exchange).ok().and(response)
    });
    let options = ["--home", "staging", "--server", &recorder, "--expire", "600"];
    let deleted = site.sql_with(&options, "DELETE FROM entries WHERE id = 1").expect("committed");

    restart_after(&mut site, "rm -r net/server-0; mv original net/server-0");
    until("the original is as long", || status(&site, 0)["height"].as_u64() >= deleted["height"].as_u64());
    recorded.try_iter().for_each(|exchange| drop(exchange.pass_to(&url(&site, 0))));
    site.sql(&payment(2, 1, 7, 5)).expect("committed");
    let ids = site.rows("SELECT id FROM entries ORDER BY id");
    assert_eq!(ids, json!([[1], [2]]), "G2: the original has executed the copy's DELETE");
}

#[test]
#[should_panic(expected = "G33:")]
fn containers_that_run_chmod_and_keep_no_home_go_on_after_a_power_cut() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill(0..4);
    shell(&site, "rm -rf operator; sleep 1; chmod 700 net/server-?");
    (0..4).for_each(|server| site.serve_aloud(server));
    let is_ready = || status(&site, 0)["ready"] == true;
    until("it is ready or asks for its operator", || is_ready() || said(&site, 0).contains("troth disk vouch"));
    assert!(is_ready(), "G33: it waits to be vouched for");
}
