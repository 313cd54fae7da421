//! A server that is far behind takes a snapshot if that is quicker than replaying, and only while the chain moves.

use crate::{
    harness::{Site, signal, until},
    mirrors::{status, wait_for_blocks},
    rejoining::{DATA, EVERYTHING, assert_server_0_is_whole_and_votes, from_server_0, site, write_some},
    restores::shell,
};
use rustix::process::Signal;
use std::{thread, time::Duration};
use troth_cli::cluster::local;

fn restart_the_others(site: &mut Site, block_interval_ms: u64) {
    site.kill(1..4);
    for server in 1..4 {
        site.set(server, "block_interval_ms", block_interval_ms);
        site.serve(server);
    }
}

/// Server 0 is down, has missed 1,000 blocks, and will replay them slowly.
fn long_absence() -> Site {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    site.set(0, "shortcut_gain_ms", 0);
    site.set(0, "unsaved_bytes", 1);
    restart_the_others(&mut site, 1);
    let height = |site: &Site| site.sql("SELECT 1 FROM funds").expect("verified")["height"].as_u64().unwrap();
    let first = height(&site);
    for blocks in [250, 500, 750, 1000] {
        until("the blocks are made", || height(&site) > first + blocks);
    }
    restart_the_others(&mut site, 250);
    write_some(&site, 2);
    site
}

#[test]
fn a_long_replay_gives_way_to_a_snapshot() {
    let mut site = long_absence();
    site.serve_aloud(0);
    assert_server_0_is_whole_and_votes(&site);
    assert_eq!(site.read("said-0").matches("installed the snapshot").count(), 1, "{}", site.read("said-0"));
}

#[test]
fn the_snapshot_is_given_up_if_the_chain_stops_for_want_of_this_server() {
    let mut site = long_absence();
    site.serve_aloud(0);
    until("a snapshot is chosen", || site.path(DATA).join("shortcut/plan").exists());
    signal(site.pid(0), Signal::STOP);
    site.kill([1]);
    // No header is fresh after this.
    thread::sleep(Duration::from_secs(11));
    signal(site.pid(0), Signal::CONT);

    until("it runs again", || site.read("said-0").matches("started").count() == 2);
    assert!(site.read("said-0").contains("replaying after all"), "{}", site.read("said-0"));

    // The rest of the replay need not be slow.
    site.kill([0]);
    site.set(0, "unsaved_bytes", 1 << 27);
    site.serve_aloud(0);
    assert_eq!(from_server_0(&site, EVERYTHING), site.rows(EVERYTHING));
    write_some(&site, 3);
    assert!(!site.read("said-0").contains("installed the snapshot") && !site.path(DATA).join("shortcut").exists());
}

/// It would otherwise take its place back, and silence the copy.
#[test]
fn a_replaced_server_stays_silent_after_a_snapshot() {
    let mut site = long_absence();
    let addresses = local::loopback(site.ports.first() + 4, 1).unwrap().remove(0);
    let (http, peer) = (addresses.http, addresses.peer);
    let listen = format!(r#"s/^http_listen.*/http_listen = "{http}"/; s/^peer_listen.*/peer_listen = "{peer}"/"#);
    shell(&site, &format!("cp -a net/server-0 net/server-4; sed -i '{listen}' net/server-4/settings.toml"));
    site.kill(1..4);
    for server in [0, 4] {
        site.serve_aloud(server);
        until("it has started", || site.read(&format!("said-{server}")).contains("started"));
    }
    site.kill([4]);
    (1..4).for_each(|server| site.serve(server));

    until("it has a snapshot", || site.read("said-0").contains("installed the snapshot"));
    until("it has caught up", || status(&site, 0)["height"].as_u64() > Some(1000));
    wait_for_blocks(&site, 24);
    assert_eq!(status(&site, 0)["restore"], "suspected", "it has taken over again: {}", site.read("said-0"));
}
