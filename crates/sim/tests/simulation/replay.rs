//! Servers that have missed hundreds of blocks. Executing takes no simulated time, so only fetching is timed here.

use crate::{SECOND, assert_kept, commit, height, reboots::vouch_after_wait};
use troth_model::Height;
use troth_node::{Error, Limits};
use troth_sim::{Misbehaviour, NetworkFault, Simulation};

#[test]
fn missed_blocks_are_fetched_many_at_a_time_though_a_peer_is_dead_and_another_supplies_none() {
    Simulation::run(30, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.crash(&[0, 1], 0.0).await;
        simulation.service(3).states.reached(Height(300)).await;
        simulation.kill(2).await;
        simulation.start_as(2, Misbehaviour::Stalls).await;

        let began = simulation.now();
        simulation.start(0).await;
        simulation.service(0).states.reached(Height(300)).await;
        // One round trip for each block would take 24 s.
        assert!(simulation.now().since(began) < 8 * SECOND, "{:?}", simulation.now().since(began));
    });
}

/// Whether the server, which has just started, offers to skip blocks before it has caught up.
async fn offers_to_skip(simulation: &Simulation, server: usize) -> bool {
    let service = simulation.service(server);
    while service.states.newest().is_err() && service.status.far_behind().is_none() {
        simulation.wait(SECOND / 1000).await;
    }
    service.status.far_behind().is_some()
}

#[test]
fn a_server_that_has_skipped_blocks_votes_at_once_if_the_chain_has_stopped_for_it() {
    Simulation::run(31, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.service(0).states.reached(Height(400)).await;
        let missed = commit(simulation, 0, 2).await;
        simulation.start(3).await;
        assert!(offers_to_skip(simulation, 3).await);

        simulation.kill(3).await;
        simulation.take_snapshot(3, 0);
        simulation.kill(0).await;
        simulation.start(3).await;
        assert_kept(simulation, 3..4, &[missed]).await;
        assert!(simulation.service(3).status.far_behind().is_none());
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn a_running_server_that_was_cut_off_may_skip_blocks_too() {
    Simulation::run(33, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.cut_off(3).await;
        simulation.service(0).states.reached(Height(400)).await;
        simulation.reconnect(3).await;
        while simulation.service(3).status.far_behind().is_none() {
            assert!(height(simulation, 3) < 400, "it has replayed them all");
            simulation.wait(SECOND / 1000).await;
        }
    });
}

#[test]
fn a_server_that_a_snapshot_would_silence_replays() {
    Simulation::run_unstarted(32, 4, async |simulation| {
        for server in 0..3 {
            simulation.start(server).await;
        }
        simulation.service(0).states.reached(Height(400)).await;
        simulation.start(3).await;
        assert!(!offers_to_skip(simulation, 3).await);
    });
}

/// With another server dead the chain needs this one, so there is no new block at which a state sync could begin.
#[test]
fn a_server_that_is_cut_off_while_it_replays_goes_on_replaying() {
    for seed in 61..66 {
        Simulation::run(seed, 4, async |simulation| {
            commit(simulation, 3, 1).await;
            simulation.kill(3).await;
            simulation.service(0).states.reached(Height(400)).await;
            simulation.start(3).await;
            while simulation.service(3).status.executed_view() < 40 {
                simulation.wait(SECOND / 100).await;
            }
            simulation.cut_off(3).await;
            simulation.wait(5 * SECOND).await;
            simulation.kill(3).await;
            simulation.start(3).await;
            simulation.wait(35 * SECOND).await;
            simulation.kill(0).await;
            simulation.reconnect(3).await;
            simulation.wait(20 * SECOND).await;
            let failure = simulation.take_failure(3);
            assert!(failure.is_none(), "seed {seed}: server 3 stopped: {}", failure.unwrap());
            commit(simulation, 1, 2).await;
        });
    }
}

/// Never more than one server is faulty, apart from a power loss on all.
#[test]
pub fn a_server_that_was_away_for_longer_than_the_logs_last_can_make_up_the_quorum_after_a_power_loss() {
    Simulation::run_unstarted(75, 4, async |simulation| {
        let limits = Limits { blocks_kept: Some(64), blocks_per_file: 64.try_into().unwrap(), ..Limits::default() };
        for server in 0..4 {
            simulation.start_with(server, limits).await;
        }
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.service(0).states.reached(Height(400)).await;
        let missed = commit(simulation, 0, 2).await;
        simulation.crash(&[0, 1, 2], 0.0).await;
        for server in 1..4 {
            simulation.start(server).await;
        }
        simulation.wait(40 * SECOND).await;
        assert!(matches!(simulation.take_failure(3), Some(Error::FarBehind(_))));

        simulation.kill(3).await;
        simulation.take_snapshot(3, 1);
        simulation.start(3).await;
        vouch_after_wait(simulation, 1..3, 0..1).await;
        assert_kept(simulation, 1..4, &[missed]).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// The honest peers have trimmed the blocks that server 3 lacks. Server 2 has kept them, and supplies
/// a few every 20 s, which is far below the chain's pace. Server 3 has no recent vote, so it takes no shortcut.
#[test]
fn a_peer_that_doles_out_old_blocks_cannot_keep_a_validator_from_its_snapshot() {
    Simulation::run_unstarted(87, 4, async |simulation| {
        for (server, blocks_kept) in [Some(0), Some(0), None].into_iter().enumerate() {
            let limits = Limits { blocks_kept, blocks_per_file: 64.try_into().unwrap(), ..Limits::default() };
            simulation.start_with(server, limits).await;
        }
        simulation.service(0).states.reached(Height(400)).await;
        simulation.meddle(Some(NetworkFault::NoOldBlocksFrom(2)));
        simulation.start(3).await;
        let (began, service) = (simulation.now(), simulation.service(3).clone());
        let (mut doled_at, mut executed) = (began, service.status.executed_view());
        // That is four times the server's patience.
        while simulation.now().since(began) < 120 * SECOND {
            if service.status.executed_view() > executed {
                (doled_at, executed) = (simulation.now(), service.status.executed_view());
            }
            let is_due = simulation.now().since(doled_at) > 20 * SECOND;
            simulation.meddle((!is_due).then_some(NetworkFault::NoOldBlocksFrom(2)));
            simulation.wait(SECOND / 200).await;
            match simulation.take_failure(3) {
                Some(failure) => return assert!(matches!(failure, Error::FarBehind(_)), "{failure}"),
                None if service.states.newest().is_ok() || service.status.far_behind().is_some() => return,
                None => {}
            }
        }
        panic!("it has neither caught up nor turned to a snapshot, and has got to view {executed}");
    });
}

/// It drops its own requests for blocks too. So the storms must let it stop for lack of them, as no honest server may.
#[test]
fn only_a_validator_that_stalls_gives_up_on_blocks_that_its_peers_have() {
    for stalls in [false, true] {
        Simulation::run_unstarted(1, 4, async |simulation| {
            for server in 0..4 {
                if stalls && server == 3 {
                    simulation.start_as(server, troth_sim::Misbehaviour::Stalls).await;
                } else {
                    simulation.start(server).await;
                }
            }
            commit(simulation, 0, 1).await;
            simulation.cut_off(3).await;
            simulation.wait(5 * SECOND).await;
            simulation.reconnect(3).await;
            simulation.wait(90 * SECOND).await;
            assert_eq!(matches!(simulation.take_failure(3), Some(Error::FarBehind(_))), stalls);
        });
    }
}

/// The state sync took as long as 450 blocks, and so would another. Old blocks then come at a quarter over the chain's pace,
/// as over a slow link. Only server 2 has them.
#[test]
fn a_server_that_gains_on_the_chain_after_a_snapshot_fetches_no_other() {
    (90..95).for_each(gain_on_the_chain_after_a_snapshot);
}

fn gain_on_the_chain_after_a_snapshot(seed: u64) {
    Simulation::run_unstarted(seed, 4, async |simulation| {
        for (server, blocks_kept) in [Some(0), Some(0), None, None].into_iter().enumerate() {
            let limits = Limits { blocks_kept, blocks_per_file: 64.try_into().unwrap(), ..Limits::default() };
            simulation.start_with(server, limits).await;
        }
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.wait(5 * SECOND).await;
        simulation.take_snapshot(3, 0);
        simulation.service(0).states.reached(Height(480)).await;
        simulation.meddle(Some(NetworkFault::NoOldBlocksAbove(Height(48))));
        simulation.start(3).await;
        let began = simulation.now();
        let first_height = crate::height(simulation, 0);
        while simulation.now().since(began) < 120 * SECOND {
            let chain = crate::height(simulation, 0);
            let executed = simulation.service(3).status.executed_view();
            let ration = 48 + (chain - first_height) * 5 / 4;
            // Server 3 has lost every fourth round.
            assert!(executed <= ration * 4 / 3 + 4, "it has got beyond its ration");
            simulation.meddle(Some(NetworkFault::NoOldBlocksAbove(Height(ration))));
            simulation.wait(SECOND / 200).await;
            let failure = simulation.take_failure(3);
            assert!(failure.is_none(), "it has turned to another snapshot: {}", failure.unwrap());
        }
        simulation.meddle(None);
        commit(simulation, 3, 2).await;
    });
}
