//! Validators and clients find validators that have joined or moved, whether or not the chain runs.

use crate::{
    following::{COUNT, enact_when_ready, join, pay, replace, until_voting},
    governance::{pass, rows_from},
    harness::{Site, until},
    mirrors::{said, url, wait_for_blocks},
    restores::{shell, until_ready},
};
use serde_json::json;
use std::{fs, net::TcpListener};

/// Gives a stopped server the ports that server number `to` would have.
pub fn relocate(site: &Site, server: u16, to: u16) {
    let (file, port) = (format!("net/server-{server}/settings.toml"), site.ports.first() + to);
    let (http, peer) = (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 50));
    let old = site.read(&file);
    let is_replaced = |line: &&str| {
        ["http_listen", "peer_listen", "[advertise]", "url =", "peer ="].iter().any(|start| line.starts_with(start))
    };
    let kept = Vec::from_iter(old.lines().filter(|line| !is_replaced(line))).join("\n");
    let advertise = format!("[advertise]\nurl = \"http://{http}\"\npeer = \"{peer}\"");
    site.write(&file, format!("http_listen = \"{http}\"\npeer_listen = \"{peer}\"\n{kept}\n{advertise}\n"));
}

pub fn until_announced(site: &Site, server: u16) {
    until("the move is announced", || {
        rows_from(site, server, "SELECT url FROM troth_servers").to_string().contains(&url(site, server))
    });
}

#[test]
fn a_restart_from_old_copies_goes_on_from_an_intact_newcomer() {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    site.kill(0..4);
    shell(&site, "mkdir copies; cp -a net/server-[0-3] copies");
    (0..4).for_each(|server| site.serve(server));
    (0..4).for_each(|server| until_ready(&site, server));
    let newcomer = join(&mut site, 10);
    enact_when_ready(&site, &format!("ADD SERVER '{newcomer}'"));
    until_voting(&site, 10);
    pay(&site, 2);
    wait_for_blocks(&site, 20);
    assert_eq!(rows_from(&site, 10, COUNT), json!([[2]]));
    site.kill([0, 1, 2, 3, 10]);

    shell(&site, "rm -r net/server-[0-3] home; cp -a copies/* net");
    for server in 0..4 {
        site.set(server, "catch_up_timeout_ms", 2000);
        assert_eq!(site.run(&["disk", "vouch", "--despite-lost-votes", &format!("net/server-{server}")]).code, 0);
    }
    [10, 0, 1, 2, 3].into_iter().for_each(|server| site.serve_aloud(server));
    until("the founders have decided on a state", || {
        said(&site, 0).contains("installed the snapshot") || said(&site, 0).contains("caught up")
    });
    assert_eq!(site.rows(COUNT), json!([[2]]));
    pay(&site, 3);
}

#[test]
fn a_newcomer_that_moves_finds_the_founders() {
    let mut site = Site::openhand(4);
    replace(&mut site, 0, 10);
    until_voting(&site, 10);
    site.kill([10]);
    relocate(&site, 10, 20);
    site.serve_aloud(10);
    until_voting(&site, 20);
    until_announced(&site, 20);

    // The chain now needs it, and so cannot tell it anything.
    site.kill([1, 10]);
    relocate(&site, 10, 21);
    site.serve_aloud(10);
    pay(&site, 1);
}

#[test]
fn validators_that_all_move_at_once_find_each_other_despite_the_addresses_on_the_chain() {
    let mut site = Site::openhand(4);
    for server in 0..3 {
        site.kill([server.into()]);
        relocate(&site, server, 10 + server);
        site.serve(server.into());
        until_voting(&site, 10 + server);
        until_announced(&site, 10 + server);
    }
    wait_for_blocks_at(&site, 3);
    site.kill(0..4);
    for server in 0..4 {
        relocate(&site, server, 20 + server);
        site.redirect_state_sync(server.into(), (20..24).map(|to| url(&site, to)));
        site.serve_aloud(server.into());
    }
    (20..24).for_each(|server| until_voting(&site, server));
}

/// Waits for blocks that span a few seconds, in which `server` looks at its table of servers.
fn wait_for_blocks_at(site: &Site, server: u16) {
    let height = || {
        let answer = site.sql_with(&["--server", &url(site, server)], COUNT).expect("verified");
        answer["height"].as_u64().unwrap()
    };
    let first = height();
    until("blocks have passed", || height() > first + 12);
}

#[test]
fn a_state_sync_learns_of_a_newcomer_from_peers_that_restart_after_it_began() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    replace(&mut site, 0, 10);
    until_voting(&site, 10);
    pay(&site, 1);
    wait_for_blocks_at(&site, 10);
    site.kill([0, 1, 2, 10]);
    shell(&site, "rm -r net/server-3/data/state");
    site.serve_aloud(3);
    until("it waits for a state", || said(&site, 3).contains("needs a state from its peers"));
    [2, 10].into_iter().for_each(|server| site.serve_aloud(server));
    until("it has a state", || said(&site, 3).contains("installed the snapshot"));
}

#[test]
fn a_client_that_never_saw_a_failure_follows_every_validator_that_moves() {
    let mut site = Site::openhand(4);
    let ask = |site: &Site| site.sql_with(&["--home", "donor", "--timeout", "15"], COUNT).expect("verified");
    ask(&site);
    // The server that it stays with moves last. The home's record of that follows a line of URLs and one byte.
    let experience = fs::read(site.path(format!("donor/{}.servers", site.network().id))).unwrap();
    let favourite = u16::from(experience[experience.iter().position(|&byte| byte == b'\n').unwrap() + 2]);
    for server in (1..=4).map(|later| (favourite + later) % 4) {
        site.kill([server.into()]);
        relocate(&site, server, 10 + server);
        site.serve(server.into());
        until_voting(&site, 10 + server);
        until_announced(&site, 10 + server);
        wait_for_blocks_at(&site, 10 + server);
        ask(&site);
    }
    let _silent_ports =
        Vec::from_iter((0..4).map(|server| TcpListener::bind(("127.0.0.1", site.ports.first() + server)).unwrap()));
    ask(&site);
}

#[test]
fn an_export_fails_rather_than_write_a_committee_that_may_have_retired() {
    let mut site = Site::openhand(4);
    site.mirror(5, &[url(&site, 1)]);
    pass(&site, &crate::epochs::same_rules());
    pay(&site, 1);
    assert_eq!(rows_from(&site, 5, COUNT), json!([[1]]));
    site.kill([1]);
    replace(&mut site, 1, 10);
    until_voting(&site, 10);
    pay(&site, 2);

    let mut listed = site.network();
    listed.servers.push(troth_model::ServerAddress { url: url(&site, 5) });
    site.write("listed.json", serde_json::to_string(&listed).unwrap());
    let export = ["cluster", "export", "--network", "listed.json"];
    assert!((0..10).all(|_| site.run(&export).stdout.contains(&url(&site, 10))));

    site.kill([0, 2, 3, 10]);
    site.run(&export).expect_complaint(&["cannot tell who the validators are today"]);
    assert!(site.run(&[&export[..], &["--allow-outdated"]].concat()).stdout.contains("\"epochs\""));
}

#[test]
fn the_status_finds_a_validator_that_has_moved_and_counts_no_server_of_another_network() {
    let mut site = Site::openhand(4);
    site.kill([3]);
    relocate(&site, 3, 13);
    site.serve(3);
    until_voting(&site, 13);
    let status = |file| site.run(&["status", "--network", file]);
    until("the status has the new URL", || status("net/network.json").stdout.contains(&url(&site, 13)));

    let other = troth_model::Network { servers: site.network().servers, ..Site::openhand(4).network() };
    site.write("other.json", serde_json::to_string(&other).unwrap());
    let shown = status("other.json");
    assert!(shown.code != 0 && shown.stdout.contains("belongs to network"), "{}", shown.stdout);
}

#[test]
fn a_founder_that_loses_its_disk_returns_although_the_other_founders_have_left() {
    let mut site = Site::openhand(2);
    let leaver = site.run(&["key", "show", "net/server-1/key"]).stdout;
    let newcomers = [10, 11, 12].map(|server| format!("ADD SERVER '{}'", crate::following::join(&mut site, server)));
    crate::following::enact_when_ready(&site, &newcomers.join("; "));
    crate::following::enact_when_ready(&site, &format!("DROP SERVER '{}'", leaver.trim()));
    until("the leaver deletes its key", || !site.path("net/server-1/key").exists());
    site.kill(0..2);
    crate::restores::shell(
        &site,
        "mv net/server-0 lost; mkdir net/server-0; cd lost; cp key settings.toml network.json ../net/server-0",
    );
    site.serve_aloud(0);
    crate::following::until_voting(&site, 0);
}

/// Its `servers.json` has an announced address that is out of date, and its `network.json` has today's.
#[test]
fn a_mirror_that_starts_before_its_moved_validators_finds_them() {
    let mut site = Site::openhand(1);
    for port in [20, 21] {
        site.kill([0]);
        shell(&site, "mkdir -p net/mirror-4; cp net/server-0/servers.json net/mirror-4 || true");
        relocate(&site, 0, port);
        site.serve(0);
        until_announced(&site, port);
        let has_stored = |text: String| text.contains(&url(&site, port));
        until("it has stored that", || {
            fs::read_to_string(site.path("net/server-0/servers.json")).is_ok_and(has_stored)
        });
    }
    site.write("net/network.json", site.read("net/network.json").replace(&url(&site, 0), &url(&site, 21)));
    site.kill([0]);
    site.mirror(4, &[]);
    until("it has looked in vain", || said(&site, 4).contains("waits for"));
    site.serve(0);
    until_ready(&site, 4);
}
