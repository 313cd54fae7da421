//! What is left when a network starts again from copies or backups, or a validator from a part of its data.

use crate::{
    following::{COUNT, enact_when_ready, join, pay},
    harness::{Site, until},
    mirrors::{said, status, wait_for_blocks},
    restores::{shell, until_ready},
    salvage::read,
};
use serde_json::json;

#[track_caller]
fn troth(site: &Site, command: &str) {
    let output = site.run(&Vec::from_iter(command.split(' ')));
    assert_eq!(output.code, 0, "{}", output.stderr);
}

/// One validator, which runs again after its folder was copied to `copy`.
fn with_a_copy() -> Site {
    let mut site = Site::openhand(1);
    site.kill([0]);
    shell(&site, "cp -a net/server-0 copy");
    site.serve(0);
    until_ready(&site, 0);
    site
}

fn start_from_the_copy(site: &mut Site) {
    shell(site, "mv net/server-0 original; mv copy net/server-0");
    troth(site, "disk vouch --despite-lost-votes net/server-0");
    site.serve(0);
    until_ready(site, 0);
}

#[test]
#[should_panic(expected = "O16:")]
fn a_restart_from_copies_keeps_the_writes_of_a_newcomer_that_is_down() {
    let mut site = with_a_copy();
    let newcomer = join(&mut site, 10);
    enact_when_ready(&site, &format!("ADD SERVER '{newcomer}'"));
    pay(&site, 1);
    wait_for_blocks(&site, 8);
    site.kill([0, 10]);
    start_from_the_copy(&mut site);
    assert_eq!(read(&site, "net/server-10", COUNT)["rows"], json!([[1]]));
    let found = site.sql_with(&["--home", "new"], COUNT).expect("verified");
    assert_eq!(found["rows"], json!([[1]]), "O16: the network has gone on without an intact disk's row");
}

/// Its incarnation is later than the last vote in its `data`, and `voted`, which knew of it, is lost.
#[test]
#[should_panic(expected = "K20:")]
fn a_vouching_covers_the_validators_own_last_incarnation() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    shell(&site, "cp -a net/server-3/data data");
    wait_for_blocks(&site, 8);
    troth(&site, "disk restored net/server-3");
    site.serve(3);
    until_ready(&site, 3);
    site.kill([3]);
    shell(&site, "cd net/server-3; rm -r data voted; mv ../../data .");
    troth(&site, "disk vouch net/server-3");
    site.serve_aloud(3);
    until_ready(&site, 3);
    assert!(!said(&site, 3).contains("another copy"), "K20: the vouching was overruled");
}

/// The others have logged the blocks of server 0's state, but have no certificate for them, and are no quorum.
#[test]
#[should_panic(expected = "K5:")]
fn a_validator_without_its_log_returns_although_its_state_is_the_newest() {
    let mut site = Site::openhand(5);
    wait_for_blocks(&site, 40);
    site.kill(1..4);
    shell(&site, "for n in 1 2 3; do cp net/server-$n/data/state/segments state-$n; done");
    (1..4).for_each(|server| site.serve(server));
    wait_for_blocks(&site, 40);
    site.kill(0..5);
    shell(&site, "for n in 1 2 3; do cp state-$n net/server-$n/data/state/segments; done; rm -r net/server-0/data/log");
    (0..4).for_each(|server| site.serve_aloud(server));
    // It complains every 15 s, and takes old offers after 20.
    let is_fetching = || said(&site, 0).contains("fetching a snapshot") || status(&site, 0)["ready"] == true;
    until("it has decided", || is_fetching() || said(&site, 0).matches("needs a state from its peers").count() >= 2);
    assert!(is_fetching(), "K5: it waits for a state as new as its own");
}

#[test]
#[should_panic(expected = "O12:")]
fn a_newcomer_whose_folder_is_replaced_just_before_its_admission_votes_at_once() {
    let mut site = Site::openhand(4);
    let (leaver, key) = (crate::following::key_of(&site, 0), join(&mut site, 10));
    let id = crate::governance::propose(&site, &format!("DROP SERVER '{leaver}'; ADD SERVER '{key}'"));
    site.sql(&crate::governance::relay(&site, &id, 27)).expect("committed");
    crate::finding_peers::until_announced(&site, 10);
    site.kill([1, 10]);
    shell(&site, "mv net/server-10 old; cp -a old net/server-10; rm -r old");
    site.sql(&format!("ENACT '{id}'")).expect("committed");
    site.serve(10);
    let votes = || status(&site, 10)["ready"] == true;
    until("it votes or is stuck", || votes() || status(&site, 10)["restore_stuck"] == true);
    assert!(votes(), "O12: it waits for its operator");
}

/// A new label makes the file `executed` incomplete, as a reboot does.
#[test]
#[should_panic(expected = "G58:")]
fn a_damaged_log_leaves_nothing_behind() {
    let mut site = Site::openhand(4);
    wait_for_blocks(&site, 8);
    site.kill([3]);
    shell(&site, "cd net/server-3/data; touch label; mv label network-*");
    crate::forks::damage_all(&site, "net/server-3/data/log");
    site.serve(3);
    until_ready(&site, 3);
    assert!(!site.path("net/server-3/data/kept-1").exists(), "G58: only an operator frees that room");
}
