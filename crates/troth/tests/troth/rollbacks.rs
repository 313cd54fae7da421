//! Whole disks go back to snapshots, and nobody says so.

use crate::{
    harness::{Site, payment, until},
    mirrors::{status, wait_for_blocks},
    reboots::{assert_goes_on, assert_they_await},
    restores::{shell, until_advised, until_ready},
};
use serde_json::json;
use std::{fs, ops::Range};

/// The servers must be stopped.
pub fn take_snapshots(site: &Site, servers: Range<usize>) {
    servers.for_each(|n| shell(site, &format!("cp -a net/server-{n} snapshot-{n}")));
}

/// A disk that is rolled back keeps its inode numbers and birth times. So does the mark here, which only gets its old name back.
pub fn roll_back(site: &Site, servers: Range<usize>) {
    for n in servers {
        let script = format!(
            "old=$PWD/snapshot-{n}; cd net/server-{n}; rm -r data executed; cp -a $old/data $old/executed .
             mv voted/*-*-*-*-* voted/$(basename $old/voted/[0-9]*)"
        );
        shell(site, &script);
    }
}

/// Four stopped servers with a snapshot each. The `voters` have confirmed a second payment since.
fn stopped_after_snapshots(voters: &[usize]) -> Site {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill(0..4);
    take_snapshots(&site, 0..4);
    voters.iter().for_each(|&server| site.serve(server));
    voters.iter().for_each(|&server| until_ready(&site, server as u16));
    site.sql(&payment(2, 1, 7, 5)).expect("committed");
    wait_for_blocks(&site, 4);
    site.kill(voters.iter().copied());
    site
}

#[test]
fn three_disks_that_go_back_wait_for_the_fourth() {
    let mut site = stopped_after_snapshots(&[0, 1, 2, 3]);
    roll_back(&site, 0..3);
    site.lose_memory(0..3);
    (0..3).for_each(|server| site.serve_aloud(server));
    assert_they_await(&site, 0..3, &[3]);
    site.serve(3);
    // The fourth shows them the votes that they have lost, so they may also wait for their operators.
    let read = site.sql_with(&["--home", "new", "--strict", "--timeout", "15"], "SELECT id FROM entries ORDER BY id");
    assert!(read.code != 0 || read.expect("verified")["rows"] == json!([[1], [2]]), "{}", read.stdout);
}

#[test]
fn so_do_three_that_go_back_under_running_systems() {
    let mut site = stopped_after_snapshots(&[0, 1, 2, 3]);
    roll_back(&site, 0..3);
    (0..3).for_each(|server| site.serve_aloud(server));
    assert_they_await(&site, 0..3, &[3]);
    assert!((0..3).all(|server| status(&site, server)["restore"].is_null()), "the disks gave themselves away");
}

#[test]
fn so_do_two_beside_a_validator_that_has_missed_the_write() {
    let mut site = stopped_after_snapshots(&[0, 1, 3]);
    roll_back(&site, 0..2);
    site.lose_memory(0..2);
    (0..3).for_each(|server| site.serve_aloud(server));
    assert_they_await(&site, 0..2, &[3]);
}

/// Server 1 is the liar: its memory goes back with its disk, so it votes again and claims not to be suspect.
#[test]
fn so_does_one_beside_a_liar_and_a_validator_that_has_missed_the_write() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    take_snapshots(&site, 0..2);
    let memory = site.memory_of(1).remove(0);
    [0, 1, 3].into_iter().for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill([0, 1, 3]);

    roll_back(&site, 0..2);
    fs::rename(site.memory_of(1).remove(0), memory).unwrap();
    (0..3).for_each(|server| site.serve_aloud(server));
    assert_they_await(&site, 0..1, &[3]);
    assert_eq!(status(&site, 1)["suspect"], false);
}

#[test]
fn one_disk_that_goes_back_among_running_peers_catches_up_and_votes() {
    let mut site = stopped_after_snapshots(&[0, 1, 2, 3]);
    roll_back(&site, 0..1);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on(&site, 0..4, 3);
    site.kill([3]);
    assert_goes_on(&site, 0..3, 4);
}

/// Their records are genuine, and name votes that no journal holds.
#[test]
fn old_data_on_all_machines_begins_no_second_history_after_a_reboot() {
    let mut site = stopped_after_snapshots(&[0, 1, 2, 3]);
    shell(&site, "for n in 0 1 2 3; do rm -r net/server-$n/data; cp -a snapshot-$n/data net/server-$n; done");
    site.lose_memory(0..4);
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until_advised(&site, server, "certain", "troth disk vouch --despite-lost-votes"));
    assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");
}

#[test]
fn old_folders_that_are_put_back_under_a_chmod_do_not_pass_for_current() {
    let mut site = Site::openhand(4);
    site.power_off(0..4);
    // Each move is to new containers, with a new home.
    for id in 1..=2 {
        shell(&site, "rm -rf old-operator net/*.old; mkdir -p operator; mv operator old-operator");
        shell(&site, "for n in net/server-?; do mv $n $n.old; cp -a $n.old $n; done");
        for server in 0..4 {
            assert_eq!(site.run(&["disk", "vouch", &format!("net/server-{server}")]).code, 0);
            site.serve(server);
        }
        assert_goes_on(&site, 0..4, id);
        site.power_off(0..4);
    }
    shell(
        &site,
        "for n in net/server-?; do mv $n $n.new; mv $n.old $n; done; rm -r operator; mv old-operator operator",
    );
    shell(&site, "sleep 1; chmod 700 net/server-?");
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until_advised(&site, server, "suspected", "troth disk vouch"));
    assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");
}

/// What a new client's strict read proves once `servers` have started, unless they wait.
fn payments_after_a_start(site: &mut Site, servers: Range<usize>) -> Option<serde_json::Value> {
    servers.for_each(|server| site.serve_aloud(server));
    let is_ready = || status(site, 0)["ready"] == true;
    until("it is ready or waits", || is_ready() || site.read("said-0").matches("troth disk vouch").count() >= 5);
    let count = || site.sql_with(&["--home", "new", "--strict"], "SELECT count(*) FROM entries").expect("verified");
    is_ready().then(|| count()["rows"][0][0].take())
}

/// No validator can tell this from a power cut on all.
#[test]
#[should_panic(expected = "K3:")]
fn a_rollback_of_every_disk_loses_no_confirmed_write() {
    let mut site = stopped_after_snapshots(&[0, 1, 2, 3]);
    roll_back(&site, 0..4);
    site.lose_memory(0..4);
    assert!(payments_after_a_start(&mut site, 0..4).is_none_or(|count| count == 2), "K3: a confirmed row is absent");
}

#[test]
#[should_panic(expected = "K12:")]
fn two_machines_that_go_back_with_their_memory_lose_no_confirmed_write() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    take_snapshots(&site, 0..2);
    let memories = [0, 1].map(|server| site.memory_of(server).remove(0));
    [0, 1, 3].into_iter().for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.kill([0, 1, 3]);

    roll_back(&site, 0..2);
    (0..2).for_each(|server| fs::rename(site.memory_of(server).remove(0), &memories[server]).unwrap());
    assert!(payments_after_a_start(&mut site, 0..3).is_none_or(|count| count == 1), "K12: a confirmed row is absent");
}

/// The old machines have not rebooted, and every peer that knew of the move has moved too.
#[test]
#[should_panic(expected = "G1:")]
fn folders_that_were_left_behind_on_running_machines_lose_no_confirmed_write() {
    let (mut site, mut elsewhere) = (Site::openhand(4), Site::with_own_memory());
    site.kill(0..4);
    shell(&elsewhere, &format!("cp -a '{}' net", site.path("net").display()));
    for server in 0..4 {
        assert_eq!(elsewhere.run(&["disk", "vouch", &format!("net/server-{server}")]).code, 0);
        elsewhere.serve(server);
    }
    (0..4).for_each(|server| until_ready(&site, server));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    elsewhere.kill(0..4);
    assert!(payments_after_a_start(&mut site, 0..4).is_none_or(|count| count == 1), "G1: a confirmed row is absent");
}
