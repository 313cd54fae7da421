//! The chain resumes by itself when it needs a validator that has missed the end of an epoch.

use crate::{
    epochs::same_rules,
    following::{join, key_of, pay, until_voting},
    governance::{pass, propose, relay, rows_from},
    harness::{Site, until},
    mirrors::{said, status, wait_for_blocks},
    restores::shell,
};
use serde_json::json;

const COUNT: &str = "SELECT count(*) FROM entries";

/// Server 3 is down while `epochs` end, and `harm` is then done in its folder. It must fetch a state to complete a quorum.
fn completes_a_quorum_with_a_fetched_state(epochs: u64, harm: &str) {
    let mut site = Site::openhand(4);
    pay(&site, 100);
    site.kill([3]);
    for id in 1..=epochs {
        pass(&site, &same_rules());
        pay(&site, id);
    }
    // A server saves at least every 32 blocks, so the state on offer is then from within the newest epoch.
    wait_for_blocks(&site, 40);
    // After a restart they have no old blocks in memory.
    site.kill(0..3);
    shell(&site, &format!("cd net/server-3; {harm}"));
    (1..4).for_each(|server| site.serve_aloud(server));
    until("server 3 has a state", || said(&site, 3).contains("installed the snapshot"));
    pay(&site, 101);
    assert_eq!(rows_from(&site, 3, COUNT), json!([[epochs + 2]]));
}

#[test]
fn an_intact_validator_that_has_missed_two_epochs_completes_a_quorum() {
    completes_a_quorum_with_a_fetched_state(2, "true");
}

#[test]
fn a_validator_that_lost_its_data_before_the_epoch_began_completes_a_quorum() {
    completes_a_quorum_with_a_fetched_state(1, "rm -r data");
}

/// Returns the id of a proposal that replaces server 0 by the `newcomers`, and that can be enacted.
fn ready_to_replace(site: &mut Site, newcomers: &[u16]) -> String {
    let added = String::from_iter(newcomers.iter().map(|&server| format!("; ADD SERVER '{}'", join(site, server))));
    let id = propose(site, &format!("DROP SERVER '{}'{added}", key_of(site, 0)));
    site.sql(&relay(site, &id, 27)).expect("committed");
    let announced = "SELECT count(announced_at) FROM troth_servers WHERE NOT is_validator";
    until("the newcomers are ready", || site.rows(announced) == json!([[newcomers.len()]]));
    id
}

pub fn until_it_has_a_proof(site: &Site, server: usize) {
    let roster = site.path(format!("net/server-{server}/servers.json"));
    let has_proof = |text: String| serde_json::from_str::<serde_json::Value>(&text).unwrap()["epochs"] != "";
    until("it has stored the proof", || std::fs::read_to_string(&roster).is_ok_and(has_proof));
}

/// Those that stay are left as by a power cut just before they saved the epoch's last state.
#[test]
fn validators_that_know_of_an_epoch_reach_it_from_their_own_logs() {
    reach_an_epoch_from_their_own_logs(false);
}

#[test]
fn so_do_validators_that_have_rebooted_and_they_then_wait_for_the_absent_one() {
    reach_an_epoch_from_their_own_logs(true);
}

fn reach_an_epoch_from_their_own_logs(have_rebooted: bool) {
    let mut site = Site::openhand(4);
    pay(&site, 1);
    let id = ready_to_replace(&mut site, &[10]);
    site.kill([1, 2, 3, 10]);
    for server in [1, 2] {
        shell(&site, &format!("cp net/server-{server}/data/state/segments state-{server}"));
        site.serve_aloud(server);
    }
    // Only two of the next epoch's four are running, so it has no block.
    let mut enact = site.troth(&Site::sql_args(&["-c", &format!("ENACT '{id}'")])).spawn().unwrap();
    (0..3).for_each(|server| until_it_has_a_proof(&site, server));
    site.kill(0..3);
    drop((enact.kill(), enact.wait()));
    for server in [1, 2] {
        shell(&site, &format!("cp state-{server} net/server-{server}/data/state/segments"));
    }
    site.lose_memory([1, 2].into_iter().filter(|_| have_rebooted));
    [1, 2, 10].into_iter().for_each(|server| site.serve_aloud(server));
    if have_rebooted {
        let awaits_one = |server| status(&site, server)["awaited"].as_array().is_some_and(|absent| absent.len() == 1);
        until("they wait", || awaits_one(1) && awaits_one(2));
        site.serve_aloud(3);
    }
    pay(&site, 2);
    assert_eq!(rows_from(&site, 10, COUNT), json!([[2]]));
}

#[test]
fn a_leaver_that_has_restarted_supplies_the_blocks_that_nobody_else_has() {
    let mut site = Site::openhand(2);
    let id = ready_to_replace(&mut site, &[10, 11, 12]);
    site.kill(10..13);
    pay(&site, 1);
    site.sql(&format!("ENACT '{id}'")).expect("committed");
    until_it_has_a_proof(&site, 0);
    site.kill(0..2);
    [0, 10, 11, 12].into_iter().for_each(|server| site.serve_aloud(server));
    until_voting(&site, 10);
    assert_eq!(rows_from(&site, 10, COUNT), json!([[1]]));
}

#[test]
fn a_newcomer_without_a_state_that_starts_before_its_peers_completes_a_quorum() {
    let mut site = Site::openhand(4);
    let id = ready_to_replace(&mut site, &[10]);
    site.kill([10]);
    shell(&site, "rm -r net/server-10/data");
    site.sql(&format!("ENACT '{id}'")).expect("committed");
    pay(&site, 1);
    site.kill(0..4);
    site.serve_aloud(10);
    until("it runs as a mirror", || !status(&site, 10).is_null());
    (1..3).for_each(|server| site.serve(server));
    until_voting(&site, 10);
    pay(&site, 2);
}

#[test]
fn a_bound_on_liars_resumes_the_chain_though_one_intact_validator_is_two_epochs_behind() {
    let mut site = Site::openhand(4);
    site.kill([1]);
    for id in 1..=2 {
        pass(&site, &same_rules());
        pay(&site, id);
    }
    site.kill([0, 2, 3]);
    shell(&site, "rm -r net/server-[23]/data");
    assert_eq!(site.run(&["disk", "recover", "--liars", "0", "net/server-2", "net/server-3"]).code, 0);
    (0..4).for_each(|server| site.serve_aloud(server));
    for server in [2, 3, 1] {
        until("it has a state", || said(&site, server).contains("installed the snapshot"));
    }
    pay(&site, 3);
    assert_eq!(rows_from(&site, 1, COUNT), json!([[3]]));
}
