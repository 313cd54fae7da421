//! A real validator that has been away fetches headers from its peers, and replays its blocks in batches.

use crate::{
    harness::{Site, payment, until},
    mirrors::{said, status, url},
    restores::until_ready,
};
use serde_json::json;

#[test]
fn a_validator_that_is_far_behind_replays_in_batches() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "block_interval_ms", 20);
        site.set(server, "shortcut_gain_ms", u32::MAX.into());
    }
    (1..4).for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    let number = |name| status(&site, 1)[name].as_u64().unwrap();
    let (first_height, first_time) = (number("height"), number("time_ms"));
    // The replay must outlast the first query for headers.
    for step in 1..=30 {
        until("the chain goes on", || number("height") > first_height + 20 * step);
    }
    until("server 0 is far behind", || number("time_ms") > first_time + 15_000);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");

    let serve = site.troth(&["serve", "net/server-0", "--log", "troth_node::execution=debug"]);
    site.spawn_aloud(0, serve);
    until_ready(&site, 0);
    let log = said(&site, 0);
    assert!(
        log.lines().any(|line| line.contains(" blocks=") && line.contains("executed") && !line.contains("blocks=1 "))
    );
    assert!(!log.contains("another state"), "{log}");
    let answer = site.sql_with(&["--server", &url(&site, 0)], "SELECT id FROM entries ORDER BY id").expect("verified");
    assert_eq!(answer["rows"], json!([[1], [2]]));
}
