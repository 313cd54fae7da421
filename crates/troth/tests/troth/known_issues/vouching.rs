//! What follows if an operator's word is wrong.

use crate::{
    harness::{Site, payment},
    restores::{shell, until_ready},
};
use serde_json::json;

/// The one validator runs from a copy that lacks a confirmed payment.
fn with_an_old_copy_vouched_for() -> Site {
    let mut site = Site::openhand(1);
    site.kill([0]);
    shell(&site, "cp -a net/server-0 old");
    site.serve(0);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    site.power_off([0]);

    shell(&site, "rm -rf net/server-0 operator home; mv old net/server-0");
    assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
    site.serve(0);
    until_ready(&site, 0);
    site
}

#[test]
#[should_panic(expected = "O1:")]
fn the_status_does_not_take_a_copy_of_the_network_for_the_original() {
    let status = with_an_old_copy_vouched_for().run(&["status", "--network", "net/network.json"]);
    let said = status.stdout + &status.stderr;
    assert!(said.contains("127.0.0.1"), "{said}");
    assert!(said.contains("another network") || said.contains("another history"), "O1: it notices nothing");
}

#[test]
#[should_panic(expected = "G3:")]
fn a_mistaken_vouching_for_an_old_copy_loses_no_write() {
    let site = with_an_old_copy_vouched_for();
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[1]]), "G3: a second history has begun");
}
