//! The last known state, from real servers that have started in a halt.

use crate::{
    governance::pass,
    harness::{Site, payment, until},
    histories::{restart, with_a_backup},
    mirrors::{assert_serves, kill, status, url, wait_for_blocks},
    restores::until_ready,
};
use serde_json::{Value, json};
use troth_model::Rules;

const PAYMENTS: &str = "SELECT id FROM entries ORDER BY id";
const MIRROR: u16 = 10;

/// What a new client of only the server on the `n`th port is given.
fn last_known(site: &Site, n: u16, home: &str) -> Value {
    site.sql_with(&["--last-known", "--server", &url(site, n), "--home", home], PAYMENTS).expect("last-known")
}

#[test]
fn rebooted_validators_and_a_mirror_that_was_behind_serve_it_only_to_those_who_ask() {
    let mut site = Site::openhand(4);
    site.mirror(MIRROR, &[]);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    until_ready(&site, MIRROR);
    kill(&site, MIRROR);
    site.sql(&payment(2, 1, 7, 5)).expect("committed");
    wait_for_blocks(&site, 4);
    site.power_off(0..4);
    (0..3).for_each(|server| site.serve(server));
    until("they wait", || (0..3).all(|server| status(&site, server)["awaited"] == json!([3])));
    site.mirror(MIRROR, &[]);
    for n in [0, 1, 2, MIRROR] {
        assert_eq!(last_known(&site, n, &format!("home-{n}"))["rows"], json!([[1], [2]]));
    }

    site.sql_with(&["--timeout", "2"], PAYMENTS).expect("timeout");
    let transaction = site.sql_with(&["--last-known", "--timeout", "2"], &format!("BEGIN; {PAYMENTS}"));
    assert_eq!(transaction.statuses(), ["ok", "timeout"]);
    assert_eq!(site.sql_with(&["--last-known", "--strict"], PAYMENTS).code, 2);

    site.serve(3);
    (0..4).chain([MIRROR]).for_each(|n| until_ready(&site, n));
    site.sql_with(&["--last-known", "--home", "home-0"], PAYMENTS).expect("verified");
    assert_serves(&site, MIRROR, 3);
}

#[test]
fn a_mirror_serves_it_after_a_restart_though_no_validator_is_up() {
    let mut site = Site::openhand(4);
    site.mirror(MIRROR, &[]);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    until_ready(&site, MIRROR);
    wait_for_blocks(&site, 4);
    site.kill(0..4);
    let before = last_known(&site, MIRROR, "home");
    // By then it has saved its last blocks.
    until("the halt has lasted", || status(&site, MIRROR)["stalled_ms"].as_u64() > Some(8000));
    kill(&site, MIRROR);
    site.mirror(MIRROR, &[]);
    let after = last_known(&site, MIRROR, "home");
    assert_eq!((&after["rows"], &after["header"]), (&json!([[1]]), &before["header"]));
}

#[test]
fn it_comes_with_the_vote_for_rules_4() {
    let mut site = Site::openhand_under(Rules::V3, 4);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    let halt = |site: &mut Site| {
        wait_for_blocks(site, 4);
        site.power_off(0..4);
        (0..3).for_each(|server| site.serve(server));
        until("they wait", || (0..3).all(|server| status(site, server)["awaited"] == json!([3])));
    };
    halt(&mut site);
    let refused = site.sql_with(&["--last-known", "--timeout", "5", "--home", "early"], PAYMENTS).expect("timeout");
    assert!(refused["reason"].as_str().unwrap().contains("voted for rules 4"), "{refused}");

    site.serve(3);
    (0..4).for_each(|n| until_ready(&site, n));
    until("all have announced", || site.rows("SELECT count(*) FROM troth_servers WHERE rules >= 4") == json!([[4]]));
    pass(&site, "SET RULES 4");
    until("rules 4 apply", || site.sql("SELECT count(*) FROM troth_erasures").code == 0);
    halt(&mut site);
    assert_eq!(last_known(&site, 0, "late")["rows"], json!([[1]]));
}

/// The header that began the epoch is then the restart's.
#[test]
fn after_a_restart_from_a_backup_it_is_of_the_new_history() {
    let (mut site, from) = with_a_backup(4);
    site.sql(&payment(2, 1, 7, 5)).expect("committed");
    restart(&mut site, 4, from);
    site.sql_with(&["--home", "writer"], &payment(3, 1, 7, 5)).expect("committed");
    wait_for_blocks(&site, 4);
    site.power_off(0..4);
    (0..3).for_each(|server| site.serve(server));
    until("they wait", || (0..3).all(|server| status(&site, server)["awaited"] == json!([3])));
    for home in ["new", "writer"] {
        assert_eq!(last_known(&site, 0, home)["rows"], json!([[1], [3]]));
    }
}
