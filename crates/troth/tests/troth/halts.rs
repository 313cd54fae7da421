//! The halts in `docs/halts.md`, and the commands that end them.

use crate::{
    harness::{Site, payment, until},
    mirrors::{said, status, wait_for_blocks},
    restores::{shell, until_ready},
};
use serde_json::json;

/// Four servers that have stopped. Each has a copy, `old-N`, from before the payment that was then confirmed.
/// Server 3 has missed that and the `blocks` after it, so all the others have voted for them.
fn stopped_after_a_payment(blocks: u64) -> Site {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    shell(&site, "for n in 0 1 2 3; do cp -a net/server-$n old-$n; done");
    (0..3).for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, blocks);
    site.kill(0..3);
    site
}

fn assert_goes_on_with_the_payment(site: &Site) {
    (0..4).for_each(|server| until_ready(site, server));
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
    assert_eq!(site.rows("SELECT id FROM entries"), json!([[1], [2]]));
}

/// Server 2 has old data, and server 3 a whole old folder.
#[test]
fn the_log_names_the_command_that_ends_a_halt_with_f_plus_1_whole_disks() {
    let mut site = stopped_after_a_payment(4);
    shell(&site, "rm -r net/server-2/data net/server-3; mv old-2/data net/server-2; mv old-3 net/server-3");
    (0..4).for_each(|server| site.serve_aloud(server));
    for server in 2..4 {
        until("it names the command", || said(&site, server).contains("`troth disk recover --liars 0`"));
        assert!(status(&site, server)["advice"].as_str().unwrap().contains("docs/halts.md"));
    }

    site.run(&["disk", "recover", "--liars", "0", "net/server-2"]).expect_complaint(&["stop it first"]);
    site.kill(2..4);
    site.run(&["disk", "recover", "--liars", "2", "net/server-2"]).expect_complaint(&["at most 1"]);
    assert_eq!(site.run(&["disk", "recover", "--liars", "0", "net/server-2", "net/server-3"]).code, 0);
    (2..4).for_each(|server| site.serve(server));
    assert_goes_on_with_the_payment(&site);
}

/// Server 2 has lost its log, and server 3 all but its key and settings.
#[test]
fn servers_whose_data_is_moved_away_or_gone_fetch_a_state_and_go_on() {
    // A server saves at least every 32 blocks.
    let mut site = stopped_after_a_payment(40);
    shell(&site, "cd net; rm -r server-2/data/log server-3/data server-3/voted; mv server-2/data server-2/data.kept");
    assert_eq!(site.run(&["disk", "recover", "--liars", "0", "net/server-2", "net/server-3"]).code, 0);
    (0..4).for_each(|server| site.serve(server));
    assert_goes_on_with_the_payment(&site);
}

#[test]
fn with_fewer_whole_disks_the_servers_refuse_and_say_why_until_newer_data_is_put_back() {
    let mut site = stopped_after_a_payment(0);
    shell(&site, "for n in 1 2 3; do mv net/server-$n new-$n; mv old-$n net/server-$n; done");
    assert_eq!(site.run(&["disk", "recover", "--liars", "0", "net/server-1", "net/server-2", "net/server-3"]).code, 0);
    (0..4).for_each(|server| site.serve_aloud(server));
    until("it says why", || said(&site, 3).contains("with fewer than 2, a confirmed write may be gone"));
    assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");

    site.kill([1]);
    shell(&site, "rm -r net/server-1; mv new-1 net/server-1");
    assert_eq!(site.run(&["disk", "vouch", "net/server-1"]).code, 0);
    site.serve(1);
    assert_goes_on_with_the_payment(&site);
}

/// Servers 2 and 3 lose all before a quorum has run. For all that they know it has, and server 1 hides that.
#[test]
fn a_network_that_has_never_had_a_certificate_serves_its_first_state() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let servers = Vec::from_iter((0..4).map(|n| format!("127.0.0.1:{}", site.ports.first() + n))).join(",");
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &servers, "--load", "funds=funds.csv"]).code, 0);
    shell(&site, "rm -r net/server-[23]/data net/server-[23]/voted");
    (0..4).for_each(|server| site.serve_aloud(server));
    for server in 2..4 {
        until("it has a state", || said(&site, server).contains("installed the snapshot"));
        until("it names the command", || said(&site, server).contains("`troth disk recover --liars 0`"));
    }
    assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");

    site.kill(2..4);
    assert_eq!(site.run(&["disk", "recover", "--liars", "0", "net/server-2", "net/server-3"]).code, 0);
    (2..4).for_each(|server| site.serve(server));
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    assert_goes_on_with_the_payment(&site);
}
