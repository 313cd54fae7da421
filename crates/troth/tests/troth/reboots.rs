//! A machine that has lost its memory cannot tell that from a rollback of its disk. These tests show when that causes a wait.

use crate::{
    following::{enact_when_ready, join, key_of, make_newcomer, pay, until_voting},
    governance::{propose, relay},
    harness::{Site, payment, until},
    mirrors::{said, status},
    restores::{shell, until_ready},
};
use serde_json::{Value, json};
use std::{
    io::{Write, read_to_string},
    net::TcpStream,
    ops::Range,
};

fn paid(servers: usize) -> Site {
    let site = Site::openhand(servers);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site
}

/// Makes the payment `id`, and checks that a new client is shown that and all before it.
pub fn assert_goes_on(site: &Site, servers: Range<u16>, id: u64) {
    servers.for_each(|server| until_ready(site, server));
    site.sql(&payment(id, 1, 7, 5)).expect("committed");
    let home = format!("home-{id}");
    let found = site.sql_with(&["--home", &home, "--strict"], "SELECT id FROM entries ORDER BY id").expect("verified");
    assert_eq!(found["rows"], json!(Vec::from_iter((1..=id).map(|id| [id]))));
}

/// Returns once each of `servers` has logged its wait twice, which takes over ten seconds.
pub fn assert_they_await(site: &Site, servers: Range<u16>, absent: &[u16]) {
    until("they have waited for long", || {
        assert!(servers.clone().all(|server| status(site, server)["ready"] != true), "they go on without {absent:?}");
        let has_waited = |server| said(site, server).matches("troth disk vouch").count() >= 2;
        servers.clone().all(|server| status(site, server)["awaited"] == json!(absent) && has_waited(server))
    });
}

#[test]
fn crashes_of_all_beside_a_dead_validator_need_no_command() {
    let mut site = paid(4);
    site.power_off([3]);
    for id in 2..4 {
        site.kill(0..3);
        (0..3).for_each(|server| site.serve(server));
        assert_goes_on(&site, 0..3, id);
    }
}

#[test]
fn power_cuts_on_all_need_no_command_once_all_are_back() {
    for servers in [1, 2, 4] {
        let mut site = paid(servers);
        for id in 2..4 {
            site.power_off(0..servers);
            (0..servers).for_each(|server| site.serve(server));
            assert_goes_on(&site, 0..servers as u16, id);
        }
    }
}

#[test]
fn nor_do_they_in_containers_that_run_chmod_and_keep_no_home() {
    let mut site = paid(4);
    site.power_off(0..4);
    shell(&site, "rm -rf operator; sleep 1; chmod 700 net/server-?");
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on(&site, 0..4, 2);
}

#[test]
fn reboots_of_one_machine_at_a_time_need_no_command() {
    let mut site = paid(4);
    for server in 0..4 {
        site.power_off([server]);
        site.serve(server);
        assert_goes_on(&site, 0..4, 2 + server as u64);
    }
}

#[test]
fn after_a_power_cut_on_all_they_name_the_absent_validator_and_go_on_when_it_returns() {
    let mut site = paid(4);
    site.power_off(0..4);
    (0..3).for_each(|server| site.serve_aloud(server));
    assert_they_await(&site, 0..3, &[3]);

    let mut socket = TcpStream::connect(("127.0.0.1", site.ports.first())).unwrap();
    write!(socket, "GET /readyz HTTP/1.1\r\nhost: troth\r\nconnection: close\r\n\r\n").unwrap();
    let table = site.run(&["status", "--network", "net/network.json"]).stdout;
    for text in [read_to_string(socket).unwrap(), table] {
        let words = ["waits for validator 3", "`troth disk vouch FOLDER`", "can fork"];
        assert!(words.iter().all(|words| text.contains(words)), "{text}");
    }
    let listed: Value = site.run(&["status", "--network", "net/network.json", "--format", "json"]).lines().remove(0);
    assert_eq!([&listed["servers"][0]["suspect"], &listed["servers"][0]["awaited"]], [&json!(true), &json!([3])]);

    site.serve(3);
    assert_goes_on(&site, 0..4, 2);
    assert!((0..4).all(|server| status(&site, server)["advice"].is_null()));
}

#[test]
fn a_reboot_beside_a_dead_validator_waits_through_a_restart_until_its_operator_vouches() {
    let mut site = paid(4);
    site.power_off([0, 3]);
    site.serve(0);
    until("it waits", || status(&site, 0)["awaited"] == json!([3]));
    site.kill([0]);
    site.serve_aloud(0);
    assert_they_await(&site, 0..1, &[3]);

    site.kill([0]);
    assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
    site.serve(0);
    assert_goes_on(&site, 0..3, 2);
}

/// This wait is the price of bearing a rollback beside a liar.
#[test]
#[should_panic(expected = "K4:")]
fn one_reboot_beside_a_dead_validator_needs_no_command() {
    let mut site = paid(4);
    site.power_off([0, 3]);
    site.serve_aloud(0);
    let is_ready = || status(&site, 0)["ready"] == true;
    until("it is ready or has waited for long", || {
        is_ready() || said(&site, 0).matches("troth disk vouch").count() >= 2
    });
    assert!(is_ready(), "K4: it waits for the dead one, or for its operator");
}

#[test]
fn vouching_for_a_quorum_ends_the_wait_after_a_power_cut_on_all() {
    let mut site = paid(4);
    site.power_off(0..4);
    assert_eq!(site.run(&["disk", "vouch", "net/server-0", "net/server-1", "net/server-2"]).code, 0);
    (0..3).for_each(|server| site.serve(server));
    assert_goes_on(&site, 0..3, 2);
    site.serve(3);
    assert_goes_on(&site, 0..4, 3);
}

#[test]
fn a_candidate_that_has_rebooted_completes_a_quorum() {
    let mut site = Site::openhand(4);
    let changes = format!("DROP SERVER '{}'; ADD SERVER '{}'", key_of(&site, 0), make_newcomer(&site, 10));
    site.serve(10);
    until_ready(&site, 10);
    site.power_off([10, 1]);
    site.serve_aloud(10);
    enact_when_ready(&site, &changes);
    until_voting(&site, 10);
    pay(&site, 1);
}

/// A candidate may announce itself only every ten seconds, so the `ENACT` usually comes while they are still suspect.
#[test]
fn candidates_that_are_admitted_just_after_a_power_cut_need_no_command() {
    let mut site = paid(1);
    let changes = [10, 11].map(|server| format!("ADD SERVER '{}'", join(&mut site, server)));
    let id = propose(&site, &changes.join("; "));
    site.sql(&relay(&site, &id, 27)).expect("committed");
    let announced = "SELECT count(announced_at) FROM troth_servers WHERE NOT is_validator";
    until("the newcomers are ready", || site.rows(announced) == json!([[2]]));
    site.power_off(10..12);
    (10..12).for_each(|server| site.serve_aloud(server));
    (10..12).for_each(|server| until_ready(&site, server));
    site.sql(&format!("ENACT '{id}'")).expect("committed");
    (10..12).for_each(|server| until_voting(&site, server));
    assert!((10..12).all(|server| !said(&site, server).contains("before the chain had noted")), "they were in doubt");
    pay(&site, 2);
}

#[test]
fn a_validator_without_shared_memory_votes_and_cannot_be_vouched_for() {
    let mut site = paid(4);
    site.power_off([0]);
    let without_memory = |args: &[&str]| {
        let mut command = site.troth(args);
        command.env("TROTH_MEMORY_DIR", site.path("absent"));
        command
    };
    let (mut vouch, serve) =
        (without_memory(&["disk", "vouch", "net/server-0"]), without_memory(&["serve", "net/server-0"]));
    crate::harness::Output::of(&mut vouch).expect_complaint(&["cannot write in", "absent"]);
    site.spawn_aloud(0, serve);
    assert_goes_on(&site, 0..4, 2);
    until("it warns", || said(&site, 0).contains("will count as a reboot"));
}
