//! Honest servers whose disks or links are too slow for the usual timeouts.

use crate::{SECOND, commit, height};
use std::time::Duration;
use troth_lab::simulation::{Meddling, Simulation};

async fn commits_within(limit: Duration, simulation: &Simulation, id: i64) -> bool {
    tokio::select! {
        biased;
        _ = commit(simulation, 0, id) => true,
        () = simulation.wait(limit) => false,
    }
}

/// All four servers are honest and idle.
#[test]
fn the_chain_moves_on_slow_disks() {
    for sync_time in [20, 500].map(Duration::from_millis) {
        Simulation::run_unstarted(80, 4, async |simulation| {
            for server in 0..4 {
                simulation.set_sync_time(server, sync_time);
                simulation.start(server).await;
            }
            assert!(commits_within(200 * SECOND, simulation, 1).await, "syncs of {sync_time:?} have stopped the chain");
        });
    }
}

/// Its peers finalise blocks more quickly than it can sync their certificates.
#[test]
fn a_server_with_a_slow_disk_stores_new_blocks_after_a_restart() {
    for sync_time in [300, 600].map(Duration::from_millis) {
        Simulation::run(83, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.kill(3).await;
            simulation.wait(2 * SECOND).await;
            simulation.set_sync_time(3, sync_time);
            simulation.start(3).await;
            simulation.wait(30 * SECOND).await;
            let view = simulation.service(0).executed_view();
            simulation.wait(120 * SECOND).await;
            assert!(simulation.service(3).executed_view() > view, "with syncs of {sync_time:?} it stores no block");
        });
    }
}

#[test]
fn twelve_servers_go_on_when_three_are_dead_and_four_have_slow_disks() {
    Simulation::run_unstarted(81, 12, async |simulation| {
        (0..12).step_by(3).for_each(|server| simulation.set_sync_time(server, Duration::from_millis(600)));
        for server in 0..12 {
            simulation.start(server).await;
        }
        assert!(commits_within(100 * SECOND, simulation, 1).await);
        simulation.crash(&[1, 2, 7], 0.0).await;
        for id in 2..6 {
            assert!(commits_within(45 * SECOND, simulation, id).await, "write {id}");
        }
    });
}

/// The leader that is dead costs what it cost before, once the links are quick again.
#[test]
fn the_chain_moves_on_slow_links_and_regains_its_pace() {
    for servers in [4, 12] {
        Simulation::run(82, servers, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.crash(&[1], 0.0).await;
            simulation.delay_links(2 * SECOND).await;
            for id in 2..5 {
                assert!(commits_within(60 * SECOND, simulation, id).await, "write {id} among {servers}");
            }
            simulation.delay_links(Duration::from_millis(40)).await;
            simulation.wait(20 * SECOND).await;
            let before = height(simulation, 0);
            simulation.wait(10 * SECOND).await;
            assert!(height(simulation, 0) >= before + 35);
        });
    }
}

/// At first only the faulty servers supply withheld blocks, so the timeouts grow, and block logs learn to ask those servers.
fn assert_timeouts_shrink_although_blocks_are_withheld(servers: usize, by: &'static [usize]) {
    Simulation::run(83, servers, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(Meddling::BlocksWithheld { by, others_supply: false }));
        simulation.wait(15 * SECOND).await;
        simulation.meddle(Some(Meddling::BlocksWithheld { by, others_supply: true }));
        simulation.wait(100 * SECOND).await;
        let before = height(simulation, 0);
        simulation.wait(20 * SECOND).await;
        let blocks = height(simulation, 0) - before;
        // With the shortest timeouts a faulty leader's round takes about a second, and an honest one's under half of that.
        assert!(blocks >= 25, "{blocks} blocks were made in 20 s");
        assert_eq!(simulation.misdeeds(), []);
    });
}

#[test]
fn three_leaders_of_ten_that_withhold_their_blocks_cannot_keep_the_timeouts_long() {
    assert_timeouts_shrink_although_blocks_are_withheld(10, &[1, 4, 7]);
}

#[test]
fn three_leaders_of_twelve_that_withhold_their_blocks_cannot_keep_the_timeouts_long() {
    assert_timeouts_shrink_although_blocks_are_withheld(12, &[1, 5, 9]);
}
