//! Nothing that a validator has kept of a first history halts the second.

use crate::{
    epochs::same_rules,
    forks::{begin_second_history, until_stopped_at_fork, with_a_short_second_history, with_backups},
    governance::pass,
    harness::{Site, payment, until},
    mirrors::{said, status, url, wait_for_blocks},
    missed_epochs::until_it_has_a_proof,
    relay::relay,
    restores::{shell, until_ready},
};

/// Server 3 then starts as it would if its peers were not listening yet.
fn hide_the_peers_urls(site: &Site) {
    site.redirect_state_sync(3, vec![relay(|_| None); 4]);
}

fn assert_commits(site: &Site) {
    site.sql_with(&["--home", "new", "--server", &url(site, 1)], &payment(2, 1, 7, 500)).expect("committed");
}

/// Servers 0 to 2 run a second history. Server 3 is down, and is in a later epoch of the first.
fn with_a_lost_epoch() -> Site {
    let mut site = with_backups();
    pass(&site, &same_rules());
    until_it_has_a_proof(&site, 3);
    wait_for_blocks(&site, 4);
    site.kill(0..4);
    begin_second_history(&mut site, 3);
    (0..3).for_each(|server| until_ready(&site, server));
    site
}

#[test]
fn a_validator_of_the_first_history_that_finds_no_peers_url_stops_and_is_not_heard() {
    let mut site = with_a_short_second_history();
    hide_the_peers_urls(&site);
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    wait_for_blocks(&site, 4);

    site.kill(0..3);
    (0..4).for_each(|server| site.serve_aloud(server));
    until_stopped_at_fork(&site, 3, "net/server-3");
    assert_commits(&site);
}

#[test]
fn validators_whose_second_history_is_only_in_their_logs_forget_the_proofs_of_the_first() {
    let mut site = with_a_lost_epoch();
    site.kill(0..3);
    for server in 0..3 {
        let folder = format!("net/server-{server}");
        shell(&site, &format!("cp backup-{server}/data/state/segments {folder}/data/state"));
        shell(&site, &format!("cp net/server-3/servers.json {folder}"));
    }
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..3).for_each(|server| until_ready(&site, server));
    assert_commits(&site);
}

#[test]
fn a_validator_with_proofs_of_the_first_history_ends_the_wait_of_a_second_that_has_rebooted() {
    let mut site = with_a_lost_epoch();
    site.power_off(0..3);
    shell(&site, "rm -r net/server-3/data");
    (0..4).for_each(|server| site.serve_aloud(server));
    until("it forgets its epoch", || said(&site, 3).contains("a history that was given up"));
    until("it has a state", || said(&site, 3).contains("installed the snapshot"));
    (0..4).for_each(|server| until_ready(&site, server));
    assert_commits(&site);
}

#[test]
fn a_validator_that_keeps_only_its_vote_record_notices_a_second_history() {
    let mut site = with_a_short_second_history();
    shell(&site, "rm -r net/server-3/data net/server-3/executed");
    site.serve_aloud(3);
    until_ready(&site, 3);
    site.kill([0]);
    assert_commits(&site);
}

/// At the height of its last block, which is of epoch 1, the second history is still in epoch 0.
#[test]
fn a_validator_of_the_first_history_stops_although_the_second_has_ended_its_epoch_later() {
    let mut site = with_a_lost_epoch();
    let last = crate::salvage::read(&site, "net/server-3", crate::following::COUNT)["height"].as_u64().unwrap();
    until("the second history is longer", || status(&site, 0)["height"].as_u64() > Some(last + 4));
    shell(&site, "rm -r home");
    pass(&site, &same_rules());
    (0..3).for_each(|server| until_it_has_a_proof(&site, server));
    wait_for_blocks(&site, 4);
    hide_the_peers_urls(&site);
    site.serve_aloud(3);
    until_stopped_at_fork(&site, 3, "net/server-3");
    assert_commits(&site);
}
