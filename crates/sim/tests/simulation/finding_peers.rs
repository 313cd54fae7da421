//! Whole processes find each other after validators have changed or moved.

use super::{
    SECOND, commit,
    epochs::{await_epoch, enact, start_hosts},
    known_issues::commits_within,
};
use std::time::Duration;
use troth_model::Rules;
use troth_sim::Simulation;

/// Server 0 stays in each story.
async fn end_epoch(simulation: &mut Simulation, added: &[usize], dropped: &[usize]) {
    let epoch = simulation.newest_epoch();
    let proposal = simulation.agree_on(0, added, dropped, Some(Rules::NEWEST.version)).await;
    added.iter().for_each(|&newcomer| simulation.start_host(newcomer));
    enact(simulation, 0, proposal).await;
    await_epoch(simulation, added.iter().copied().chain([0]), epoch + 1).await;
    commit(simulation, 0, epoch as i64).await;
    simulation.wait(5 * SECOND).await;
}

async fn assert_resumes_within(limit: Duration, simulation: &Simulation) {
    let began = simulation.now();
    await_epoch(simulation, [0], 0).await;
    simulation.service(0).states.reached(troth_model::Height(0)).await;
    commit(simulation, 0, 100).await;
    let wait = simulation.now().since(began);
    println!("the chain resumed after {wait:?}");
    assert!(wait <= limit);
    assert_eq!(simulation.violations(), []);
}

/// While it was alone, it took their silence for a slow link of its own, and grew more patient.
#[test]
fn a_laggard_does_not_wait_long_for_the_silent_addresses_of_leavers() {
    Simulation::run_governed(1, (4, 2), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..3).await;
        end_epoch(simulation, &[4], &[1]).await;
        end_epoch(simulation, &[5], &[2]).await;
        simulation.crash(&[0, 1, 2, 4, 5], 1.0).await;
        for server in [1, 2, 5] {
            simulation.cut_off(server).await;
        }
        simulation.start_host(3);
        simulation.wait(40 * SECOND).await;
        [0, 4].into_iter().for_each(|server| simulation.start_host(server));
        assert_resumes_within(50 * SECOND, simulation).await;
    });
}

#[test]
fn a_laggard_that_is_pulling_blocks_also_asks_a_newcomer_that_starts_later() {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..3).await;
        end_epoch(simulation, &[4], &[1]).await;
        end_epoch(simulation, &[], &[]).await;
        simulation.crash(&[0, 1, 2, 4], 1.0).await;
        [0, 3].into_iter().for_each(|server| simulation.start_host(server));
        simulation.wait(10 * SECOND).await;
        simulation.start_host(4);
        assert_resumes_within(48 * SECOND, simulation).await;
    });
}

/// Server 3 has missed two epochs, and the disks of servers 0 and 2 go back as far. Only the newcomer is in the newest.
fn assert_three_laggards_rejoin_within(limit: Duration) {
    Simulation::run_governed(1, (4, 1), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        commit(simulation, 0, 50).await;
        simulation.kill(3).await;
        let old_disks = [0, 2].map(|server| (server, simulation.backup(server)));
        end_epoch(simulation, &[4], &[1]).await;
        end_epoch(simulation, &[], &[]).await;
        let confirmed = commit(simulation, 0, 51).await;
        simulation.wait(SECOND).await;
        simulation.cut_power(&[0, 1, 2], 1.0).await;
        old_disks.into_iter().for_each(|(server, disk)| simulation.replace_disk(server, disk));
        [0, 2, 3].into_iter().for_each(|server| simulation.start_host(server));
        let began = simulation.now();
        tokio::select! {
            biased;
            () = await_epoch(simulation, [0, 2, 3], 2) => {}
            () = simulation.wait(limit) => panic!("they stay in their epoch"),
        }
        let wait = simulation.now().since(began);
        println!("they reached the newest epoch after {wait:?}");
        assert_resumes_within(limit.saturating_sub(wait), simulation).await;
        crate::assert_kept(simulation, [0, 2, 3, 4].into_iter(), &[confirmed]).await;
    });
}

#[test]
fn validators_that_are_two_epochs_back_take_the_only_state_that_is_offered() {
    assert_three_laggards_rejoin_within(120 * SECOND);
}

/// They wait 30 s for blocks. A further 20 s for a new block, which needs them, would take them past the storms' minute.
#[test]
fn validators_that_have_missed_an_epoch_do_not_wait_long_for_a_new_block() {
    assert_three_laggards_rejoin_within(50 * SECOND);
}

fn announced_url(simulation: &Simulation, server: usize) -> Option<String> {
    let newest = simulation.running(0)?.states.newest().ok()?;
    newest.state.server(&simulation.key(server).public()).unwrap()?.announcement.url
}

#[test]
fn validators_that_get_their_first_settings_back_announce_where_they_are() {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        start_hosts(simulation, 0..4).await;
        for server in 0..4 {
            simulation.kill(server).await;
            simulation.relocate(server);
            simulation.start_host(server);
            simulation.wait(5 * SECOND).await;
        }
        let urls = |simulation: &Simulation| [0, 1, 2, 3].map(|server| announced_url(simulation, server));
        let at = |addresses: [usize; 4]| addresses.map(|address| Some(format!("http://server-{address}")));
        assert_eq!(urls(simulation), at([4, 5, 6, 7]));

        simulation.crash(&[0, 1, 2, 3], 1.0).await;
        (0..4).for_each(|server| simulation.restore_first_settings(server));
        (0..3).for_each(|server| simulation.move_back(server));
        start_hosts(simulation, 0..4).await;
        simulation.wait(60 * SECOND).await;
        assert!(commits_within(5 * SECOND, simulation, 1).await);
        assert_eq!(urls(simulation), at([0, 1, 2, 7]));
    });
}

#[test]
#[should_panic(expected = "FC6:")]
fn a_validator_that_cannot_reach_itself_announces_that_it_has_moved_back() {
    Simulation::run_governed(1, (4, 0), Rules::NEWEST, async |simulation| {
        simulation.relocate(3);
        start_hosts(simulation, 0..4).await;
        simulation.wait(10 * SECOND).await;
        assert_eq!(announced_url(simulation, 3).unwrap(), "http://server-4");

        simulation.kill(3).await;
        simulation.restore_first_settings(3);
        simulation.move_back(3);
        simulation.disable_hairpin(3);
        simulation.start_host(3);
        simulation.wait(60 * SECOND).await;
        assert!(commits_within(5 * SECOND, simulation, 1).await);
        assert_eq!(announced_url(simulation, 3).unwrap(), "http://server-3", "FC6: the chain has its dead address");
    });
}
