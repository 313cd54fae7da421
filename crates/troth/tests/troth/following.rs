//! Clients, mirrors, newcomers, laggards and leavers keep up with a committee that changes.

use crate::{
    golden,
    governance::{pass, propose, relay, rows_from},
    harness::{Site, is_running, payment, signal, until},
    mirrors::{said, url},
    restores::until_ready,
};
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use troth_model::{Network, SecretKey};

pub const COUNT: &str = "SELECT count(*) FROM entries";

pub fn key_of(site: &Site, server: u16) -> String {
    SecretKey::from_hex(&site.read(&format!("net/server-{server}/key"))).unwrap().public().to_string()
}

/// Makes and starts the folder of a newcomer, and returns its key.
pub fn join(site: &mut Site, server: u16) -> String {
    let key = make_newcomer(site, server);
    site.serve_aloud(server.into());
    key
}

/// The same, but it does not start the folder.
pub fn make_newcomer(site: &Site, server: u16) -> String {
    let (folder, file) = (format!("net/server-{server}"), format!("server-{server}.key"));
    let (key, address) =
        (site.run(&["key", "new", &file]).stdout, format!("127.0.0.1:{}", site.ports.first() + server));
    let options = ["--running", "--network", "net/network.json", "--key", &file, "--address", &address];
    let joined = site.run(&[&["cluster", "join", &folder], &options[..]].concat());
    assert_eq!(joined.code, 0, "{}", joined.stderr);
    key.trim().into()
}

/// `ENACT` is rejected until every newcomer has announced that it is ready.
pub fn enact_when_ready(site: &Site, changes: &str) {
    let id = propose(site, changes);
    site.sql(&relay(site, &id, 27)).expect("committed");
    until("the newcomer is ready", || site.sql(&format!("ENACT '{id}'")).code == 0);
}

pub fn replace(site: &mut Site, old: u16, new: u16) {
    let changes = format!("DROP SERVER '{}'; ADD SERVER '{}'", key_of(site, old), join(site, new));
    enact_when_ready(site, &changes);
}

pub fn pay(site: &Site, id: u64) {
    site.sql(&payment(id, 1, 7, -1)).expect("committed");
}

pub fn until_voting(site: &Site, server: u16) {
    let network = Network { servers: vec![troth_model::ServerAddress { url: url(site, server) }], ..site.network() };
    let (servers, runtime) = (troth_client::Servers::new(&network).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let call = || troth_client::Call::new(0, "/v1/status".into(), Vec::new());
    until("the server votes", || {
        let status = runtime.block_on(servers.send(call())).ok();
        let status = status.and_then(|reply| serde_json::from_slice::<troth_server::Status>(&reply.body).ok());
        status.is_some_and(|status| status.ready && status.server.is_some())
    });
}

#[test]
fn every_validator_is_replaced_and_old_files_still_lead_to_the_network() {
    let mut site = crate::governance::site();
    pay(&site, 1);
    site.sql_with(&["--home", "sleeper", "--save", "before.json"], COUNT).expect("verified");
    for old in 0..4 {
        replace(&mut site, old, 10 + old);
        until_voting(&site, 10 + old);
        until("the leaver deletes its key", || !site.path(format!("net/server-{old}/key")).exists());
        pay(&site, 2 + u64::from(old));
    }

    // Those that have left are mirrors, also after a restart. So is the mirror that knew only them.
    site.kill([0]);
    site.serve_aloud(0);
    for server in [0, 3, 4] {
        assert_eq!(rows_from(&site, server, COUNT), json!([[5]]));
    }
    let status = site.run(&["status", "--network", "net/network.json"]).stdout;
    assert!((10..14).all(|server| status.contains(&url(&site, server))), "{status}");
    let woken = site.sql_with(&["--home", "sleeper", "--save", "after.json"], COUNT).expect("verified");
    assert_eq!(woken["rows"], json!([[5]]));
    site.write("today.json", site.run(&["cluster", "export", "--network", "net/network.json"]).stdout);
    for (saved, network) in
        ["before.json", "after.json"].iter().flat_map(|saved| [(saved, "net/network.json"), (saved, "today.json")])
    {
        site.run(&["verify", saved, "--network", network, "--format", "json"]).expect("verified");
    }

    // With no old address left, a home that has read the table of servers still finds the network, as does a new file.
    site.sql_with(&["--home", "sleeper"], COUNT).expect("verified");
    site.kill(0..4);
    crate::harness::kill(site.read("net/mirror-4/pid").trim().parse().unwrap());
    site.sql_with(&["--home", "sleeper"], &payment(6, 1, 7, -1)).expect("committed");
    let status = site.run(&["status", "--network", "today.json", "--format", "json"]);
    assert_eq!((status.code, &status.lines()[0]["failures_tolerated"]), (0, &json!(1)));
    let fresh = site.sql_with(&["--home", "fresh", "--network", "today.json"], COUNT).expect("verified");
    assert_eq!(fresh["rows"], json!([[6]]));
    site.sql_with(&["--home", "sleeper", "--server", &url(&site, 0), "--timeout", "2"], COUNT).expect("timeout");
}

#[test]
fn a_validator_that_slept_through_two_boundaries_catches_up_by_blocks_and_votes() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    site.kill([3]);
    for server in [10, 11] {
        let key = join(&mut site, server);
        enact_when_ready(&site, &format!("ADD SERVER '{key}'"));
        until_voting(&site, server);
        pay(&site, server.into());
    }
    site.serve_aloud(3);
    until_voting(&site, 3);
    assert!(!said(&site, 3).contains("snapshot"), "{}", said(&site, 3));
    // Five of the six are a quorum.
    site.kill([0]);
    pay(&site, 2);
    assert_eq!(rows_from(&site, 3, COUNT), json!([[4]]));
}

#[test]
fn a_validator_that_was_paused_across_a_boundary_crosses_while_the_chain_waits_for_it() {
    let mut site = Site::openhand(4);
    signal(site.pid(3), Signal::STOP);
    replace(&mut site, 0, 10);
    until_voting(&site, 10);
    pay(&site, 1);
    site.kill([1]);
    signal(site.pid(3), Signal::CONT);
    pay(&site, 2);
    assert_eq!(rows_from(&site, 3, COUNT), json!([[2]]));
}

#[test]
fn a_state_is_fetched_in_a_later_epoch_and_under_a_later_catalogue() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    site.kill([3]);
    pass(&site, "ALTER TABLE entries ADD COLUMN note TEXT");
    replace(&mut site, 0, 10);
    until_voting(&site, 10);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.serve_aloud(3);
    until_voting(&site, 3);
    site.mirror(5, &[]);
    until_ready(&site, 5);
    site.kill([1]);
    pay(&site, 2);
    for server in [3, 5] {
        assert_eq!(rows_from(&site, server, "SELECT count(*), count(note) FROM entries"), json!([[2, 0]]));
    }
}

/// The next epoch has no quorum without the server that has lost its data, so no peer has a later header.
#[test]
fn a_state_is_fetched_at_the_last_header_of_an_epoch() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    let key = join(&mut site, 10);
    let id = propose(&site, &format!("ADD SERVER '{key}'"));
    site.sql(&relay(&site, &id, 27)).expect("committed");
    let announced = "SELECT count(announced_at) FROM troth_servers WHERE NOT is_validator";
    until("the newcomer is ready", || site.rows(announced) == json!([[1]]));
    site.kill([3, 10]);
    site.sql_with(&["--timeout", "10"], &format!("ENACT '{id}'"));
    until("the epoch has ended", || {
        site.run(&["cluster", "export", "--network", "net/network.json"]).stdout.contains("\"epochs\"")
    });
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.serve_aloud(3);
    until("server 3 has a state", || said(&site, 3).contains("installed the snapshot"));
    site.serve_aloud(10);
    until_voting(&site, 3);
    pay(&site, 2);
    assert_eq!(rows_from(&site, 3, COUNT), json!([[2]]));
}

#[test]
fn more_newcomers_than_the_validators_have_room_for_join_at_once() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    let changes = Vec::from_iter((10..15).map(|server| format!("ADD SERVER '{}'", join(&mut site, server))));
    let id = propose(&site, &changes.join("; "));
    site.sql(&relay(&site, &id, 27)).expect("committed");
    let announced = "SELECT count(announced_at) FROM troth_servers WHERE NOT is_validator";
    until("the newcomers are ready", || site.rows(announced) == json!([[5]]));
    site.sql(&format!("ENACT '{id}'")).expect("committed");
    let enacted = std::time::Instant::now();
    pay(&site, 2);
    println!("the next write took {:?}", enacted.elapsed());
    for server in (0..4).chain(10..15) {
        until_voting(&site, server);
        assert_eq!(rows_from(&site, server, COUNT), json!([[2]]));
    }
}

#[test]
fn a_network_of_rules_1_admits_a_newcomer_and_serves_a_state_sync_after_its_upgrade() {
    let (mut site, expected) = golden::unpack("v1/folders/stopped.tar.xz");
    golden::start_validators(&mut site, &expected);
    until("the network has upgraded", || site.sql("SELECT * FROM troth_epochs").code == 0);
    // All four were vouched for, and each counts among the f at a change of validators until the chain has noted that (G4).
    let noted = "SELECT count(takeover) FROM troth_servers WHERE is_validator";
    until("the chain has noted the takeovers", || site.rows(noted) == json!([[4]]));
    let rows = site.rows("SELECT * FROM funds");
    site.kill([3]);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.serve_aloud(3);
    until_voting(&site, 3);
    replace(&mut site, 0, 10);
    until_voting(&site, 10);
    for server in [3, 10] {
        assert_eq!(rows_from(&site, server, "SELECT * FROM funds"), rows);
    }
}

#[test]
fn a_validator_moves_without_a_vote_and_a_used_key_cannot_join() {
    let mut site = Site::openhand(4);
    let (old, new) = (site.ports.first() + 3, site.ports.first() + 20);
    site.kill([3]);
    let settings = site
        .read("net/server-3/settings.toml")
        .replace(&format!("http_listen = \"127.0.0.1:{old}"), &format!("http_listen = \"127.0.0.1:{new}"))
        .replace(
            &format!("peer_listen = \"127.0.0.1:{}", old + 50),
            &format!("peer_listen = \"127.0.0.1:{}", new + 50),
        );
    let advertise = format!("\n[advertise]\nurl = \"http://127.0.0.1:{new}\"\npeer = \"127.0.0.1:{}\"\n", new + 50);
    site.write("net/server-3/settings.toml", settings + &advertise);
    site.serve_aloud(3);
    until_voting(&site, 20);
    until("the peers learn its address", || {
        fs::read_to_string(site.path("net/server-0/servers.json")).is_ok_and(|known| known.contains(&format!(":{new}")))
    });
    site.kill([1]);
    pay(&site, 1);
    let today: Network =
        serde_json::from_str(&site.run(&["cluster", "export", "--network", "net/network.json"]).stdout).unwrap();
    assert_eq!(today.servers[3].url, url(&site, 20));

    let options =
        ["--running", "--network", "net/network.json", "--key", "net/server-1/key", "--address", "127.0.0.1:9"];
    site.run(&[&["cluster", "join", "again"], &options[..]].concat()).expect_complaint(&["needs a new key"]);
}

#[test]
fn a_validator_whose_blocks_are_deleted_fetches_a_state_without_waiting_for_them() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    for id in 1..=3 {
        pass(&site, &crate::epochs::same_rules());
        pay(&site, id);
    }
    site.set(3, "catch_up_timeout_ms", 600_000);
    site.serve_aloud(3);
    assert_eq!(rows_from(&site, 3, COUNT), json!([[3]]));
}

#[test]
fn a_local_cluster_resumes_with_the_servers_that_have_joined() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let up = site.up(&["--servers", "4", "--mirrors", "1", "--load", "funds=funds.csv"]);
    replace(&mut site, 0, 10);
    site.kill([10]);
    signal(up, Signal::TERM);
    until("the cluster has stopped", || !is_running(up));

    site.up(&[]);
    // The newcomer is now needed for a quorum.
    site.kill([1]);
    pay(&site, 1);
    assert_eq!(rows_from(&site, 10, COUNT), json!([[1]]));
}
