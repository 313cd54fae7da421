//! Whatever was done to a newcomer's folder before its admission, it votes at once, and no copy of it does.

use crate::{
    following::{enact_when_ready, key_of, make_newcomer, pay, until_voting},
    harness::{Site, until},
    mirrors::{said, status},
    restores::{shell, take_every_start_for_a_restore},
};

/// Server 10 replaces server 0 while server 1 is down, after `before` was done to its folder.
fn admitted_with_a_bare_quorum(before: impl FnOnce(&Site)) -> Site {
    let mut site = Site::openhand(4);
    let changes = format!("DROP SERVER '{}'; ADD SERVER '{}'", key_of(&site, 0), make_newcomer(&site, 10));
    pay(&site, 1);
    before(&site);
    site.serve_aloud(10);
    site.kill([1]);
    enact_when_ready(&site, &changes);
    until_voting(&site, 10);
    pay(&site, 2);
    site
}

#[test]
fn a_newcomer_whose_folder_was_moved_completes_a_quorum() {
    admitted_with_a_bare_quorum(|site| shell(site, "mv net/server-10 elsewhere; mv elsewhere net/server-10"));
}

#[test]
fn so_does_one_that_got_its_state_from_a_backup() {
    admitted_with_a_bare_quorum(|site| {
        assert_eq!(site.run(&["backup", "take", "backup", "--network", "net/network.json"]).code, 0);
        assert_eq!(site.run(&["backup", "restore", "backup", "net/server-10"]).code, 0);
    });
}

#[test]
fn so_does_one_that_takes_every_start_for_a_restore() {
    admitted_with_a_bare_quorum(|site| take_every_start_for_a_restore(site, 10));
}

#[test]
fn so_does_one_that_has_lost_its_data_and_it_fetches_no_second_state() {
    let site = admitted_with_a_bare_quorum(|site| shell(site, "rm -r net/server-10/data"));
    assert_eq!(said(&site, 10).matches("installed the snapshot").count(), 1);
}

#[test]
fn so_does_a_copy_and_the_original_then_doubts_its_genuine_record() {
    // The original stays where it was made, and runs with another home, as on another machine.
    let mut site = Site::openhand(4);
    let changes = format!("DROP SERVER '{}'; ADD SERVER '{}'", key_of(&site, 0), make_newcomer(&site, 10));
    shell(&site, "cp -a net/server-10 net/server-11");
    site.serve_aloud(11);
    site.kill([1]);
    enact_when_ready(&site, &changes);
    pay(&site, 1);
    site.kill([11]);

    let mut original = site.troth(&["serve", "net/server-10"]);
    original.env("XDG_STATE_HOME", site.path("other-machine"));
    site.spawn_aloud(10, original);
    until("the original waits", || said(&site, 10).contains("may have lost votes"));
    assert!(said(&site, 10).contains("another copy"));
    assert_eq!(status(&site, 10)["ready"], false);
}

#[test]
fn a_candidate_that_could_not_vote_does_not_announce_itself() {
    let mut site = Site::openhand(1);
    let key = make_newcomer(&site, 10);
    let taken = take_port_for_peers(&site);
    site.set(10, "clock_ahead_s", 600);
    site.serve_aloud(10);
    let id = crate::governance::propose(&site, &format!("ADD SERVER '{key}'"));
    site.sql(&crate::governance::relay(&site, &id, 27)).expect("committed");
    let is_enacted = |site: &Site| site.sql(&format!("ENACT '{id}'")).code == 0;
    until("it names the port", || said(&site, 10).contains("`peer_listen`"));
    drop(taken);
    until("it names the clock", || said(&site, 10).contains("ahead of its newest block"));
    assert!(!is_enacted(&site));
    site.kill([10]);
    site.set(10, "clock_ahead_s", 0);
    site.serve(10);
    until("it is admitted", || is_enacted(&site));
    pay(&site, 1);
}

fn take_port_for_peers(site: &Site) -> std::net::TcpListener {
    let settings = site.read("net/server-10/settings.toml");
    let address = settings.lines().find_map(|line| line.strip_prefix("peer_listen = ")).unwrap().trim_matches('"');
    std::net::TcpListener::bind(address).unwrap()
}

#[test]
fn a_rebooted_candidate_says_that_it_is_suspect_before_its_checks_have_passed() {
    let mut site = Site::openhand(1);
    let key = make_newcomer(&site, 10);
    site.serve(10);
    crate::governance::propose(&site, &format!("ADD SERVER '{key}'"));
    crate::finding_peers::until_announced(&site, 10);
    site.power_off([10]);
    let taken = take_port_for_peers(&site);
    site.serve(10);
    until("it answers", || !status(&site, 10).is_null());
    assert_eq!(status(&site, 10)["suspect"], true);
    drop(taken);
    until("it has announced itself again", || status(&site, 10)["suspect"] == false);
}
