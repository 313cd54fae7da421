//! What is left when a network starts again from copies or backups, or a validator from a part of its data.

use crate::{
    following::{COUNT, enact_when_ready, join, pay, replace, until_voting},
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

#[test]
#[should_panic(expected = "G6:")]
fn a_backup_restarts_a_network_whose_validators_have_left() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    troth(&site, "backup take backup --network net/network.json");
    for old in 0..2 {
        replace(&mut site, old, 10 + old);
        until_voting(&site, 10 + old);
    }
    site.kill([0, 1, 2, 3, 10, 11]);
    shell(&site, "rm -r net/server-[01] net/server-10/data net/server-10/servers.json");
    assert_eq!(read(&site, "backup", COUNT)["rows"], json!([[1]]));
    let restored = site.run(&["backup", "restore", "--lose-later-writes", "backup", "net/server-10"]);
    assert_eq!(restored.code, 0, "G6: {}", restored.stderr);
}

#[test]
#[should_panic(expected = "O1:")]
fn the_status_tells_a_copy_of_a_network_from_the_original() {
    let mut site = with_a_copy();
    pay(&site, 1);
    site.kill([0]);
    start_from_the_copy(&mut site);
    assert_ne!(site.run(&["status", "--network", "net/network.json"]).code, 0, "O1: the copy passes");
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
#[should_panic(expected = "O14:")]
fn a_validator_that_keeps_only_its_vote_record_notices_a_second_history() {
    let mut site = crate::forks::with_a_short_second_history();
    shell(&site, "rm -r net/server-3/data net/server-3/executed");
    site.serve_aloud(3);
    until("it has caught up", || !status(&site, 3)["height"].is_null());
    wait_for_blocks(&site, 40);
    assert_eq!(status(&site, 3)["ready"], true, "O14: it abstains from the views of the first history");
}

#[test]
#[should_panic(expected = "DC1:")]
fn a_validator_of_the_first_history_starts_no_engine_although_no_peers_url_answers() {
    let (mut site, _) = crate::forks::with_an_absent_log();
    let silent = crate::relay::relay(|_| None);
    site.redirect_state_sync(3, vec![silent; 4]);
    site.serve_aloud(3);
    let has_started = || said(&site, 3).contains("started server=3");
    until("it has decided", || has_started() || said(&site, 3).contains("the chain has forked"));
    assert!(!has_started(), "DC1: it shows its peers a finalization of the first history");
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

/// A limit on the size of files stands for a full disk.
#[test]
#[should_panic(expected = "G58:")]
fn a_state_sync_that_lacks_room_waits_for_it() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    shell(&site, "rm -r net/server-3/data");
    let script = "trap '' XFSZ; ulimit -f 32; exec \"$0\" serve net/server-3";
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", script, env!("CARGO_BIN_EXE_troth")]).current_dir(site.path(""));
    limited.env_clear().env("XDG_STATE_HOME", site.path("operator"));
    site.spawn_aloud(3, limited);
    until("its disk is full", || said(&site, 3).contains("too large"));
    assert!(site.path("net/server-3/pid").exists(), "G58: it has exited");
}
