//! A disk fault that strikes every server, and then passes, costs no more than time.

use crate::{
    faulty_machine::Fault,
    harness::{Site, payment, until},
    mirrors::{said, status},
    restores::until_ready,
};
use serde_json::json;
use std::fs;

/// No save ends until this is dropped, which a test that fails must do too, or its servers could not stop.
struct Hang<'a>(&'a Site);

impl<'a> Hang<'a> {
    fn begin(site: &'a Site) -> Self {
        (0..4).for_each(|server| site.set_fault(server, Fault::SavesHang, 1));
        Self(site)
    }
}

impl Drop for Hang<'_> {
    fn drop(&mut self) {
        (0..4).for_each(|server| self.0.set_fault(server, Fault::SavesHang, 0));
    }
}

/// The round of the last vote that server 0 has recorded.
fn round(site: &Site) -> u64 {
    let names = fs::read_dir(site.path("net/server-0/voted")).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter_map(|name| name.to_str()?.split('-').next()?.parse().ok()).max().unwrap_or(0)
}

/// The logs' disks are sound, so empty blocks go on, and every executor falls behind its own log.
#[test]
fn a_slow_save_is_not_taken_for_blocks_that_peers_lack() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "block_interval_ms", 20);
        site.set(server, "catch_up_timeout_ms", 5000);
        site.serve_on_faulty_machine(server);
    }
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    let hang = Hang::begin(&site);
    // A server is far behind after 64 + 256 blocks, and 250 more outlast its patience.
    let first = round(&site);
    for rounds in (0..700).step_by(20) {
        until("the chain goes on", || round(&site) > first + rounds);
    }
    drop(hang);
    (0..4).for_each(|server| until_ready(&site, server));
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
}

#[test]
fn servers_that_all_wait_for_a_state_try_their_own_again() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill(0..4);
    for server in 0..4 {
        site.set_fault(server, Fault::StateIsUnreadable, 1);
        site.serve_on_faulty_machine(server);
    }
    for server in 0..4 {
        until("it waits for its peers", || said(&site, server).contains("needs a state from its peers"));
    }
    (0..4).for_each(|server| site.set_fault(server, Fault::StateIsUnreadable, 0));
    until("a server is back", || (0..4).any(|server| !status(&site, server).is_null()));
    (0..4).for_each(|server| until_ready(&site, server));
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[1]]));
}
