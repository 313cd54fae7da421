//! Which states a server saves, and how it goes on from them.

use crate::{SECOND, assert_kept, commit, committed, height, reboots::vouch_after_wait};
use troth_model::Height;
use troth_node::{Error, Limits, Refusal};
use troth_sim::{NetworkFault, Simulation};
use troth_trie::StoreError;

/// If a block divides the executors, operators start a mended binary, which must meet that block again.
#[test]
pub fn a_block_that_has_no_certificate_is_executed_again_after_a_restart() {
    for blocks_kept in [None, Some(64)] {
        Simulation::run_unstarted(60, 4, async |simulation| {
            let limits = Limits { blocks_kept, blocks_per_file: 64.try_into().unwrap(), ..Limits::default() };
            for server in 0..4 {
                simulation.start_with(server, limits).await;
            }
            let before = commit(simulation, 0, 1).await;
            simulation.meddle(Some(NetworkFault::NoHeaders));
            simulation.wait(SECOND).await;
            let (certified, note) = ([0, 1, 2, 3].map(|server| height(simulation, server)), simulation.note(2));
            simulation.service(0).intake.offer(note.clone()).unwrap();
            simulation.wait(100 * SECOND).await;
            assert!(simulation.service(0).status.executed_view() > certified[0] + 256, "empty blocks go on");

            simulation.crash(&[0, 1, 2, 3], 0.0).await;
            assert_eq!([0, 1, 2, 3].map(|server| simulation.saved_height(server).0), certified);
            simulation.meddle(None);
            for server in 0..3 {
                simulation.start(server).await;
            }
            vouch_after_wait(simulation, 0..3, 3..4).await;
            let after = committed(simulation, 0, &note).await;
            assert_kept(simulation, 0..3, &[before, after]).await;
            assert_eq!(simulation.violations(), []);
        });
    }
}

/// The log holds every block that the state lacks, and all of this server's votes.
#[test]
pub fn a_state_that_is_older_than_its_log_is_brought_up_from_that_log() {
    Simulation::run(65, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        let old = simulation.backup(2);
        simulation.wait(10 * SECOND).await;
        let confirmed = commit(simulation, 0, 2).await;
        simulation.crash(&[2, 3], 0.0).await;
        let log = simulation.backup(2);
        simulation.roll_back(2, old);
        simulation.replace_log(2, log);
        simulation.start(2).await;
        vouch_after_wait(simulation, [2], 3..4).await;
        commit(simulation, 0, 3).await;
        assert_kept(simulation, 0..3, &[confirmed]).await;
    });
}

/// The save of a network's first certificate leaves its failure for the next save to report, even if there is room by then.
#[test]
fn a_disk_that_was_full_for_the_first_certificate_stops_its_server_at_the_next_save() {
    Simulation::run(8, 4, async |simulation| {
        simulation.set_disk_full(2, true);
        let before = commit(simulation, 2, 1).await;
        simulation.set_disk_full(2, false);
        let after = commit(simulation, 2, 2).await;
        let failure = simulation.failure(2).await;
        assert!(matches!(failure, Error::Store(StoreError::Full(_))), "{failure}");

        simulation.start(2).await;
        assert_kept(simulation, 2..3, &[before, after.clone()]).await;
        commit(simulation, 2, 3).await;
        simulation.wait(5 * SECOND).await;
        assert!(simulation.saved_height(2) >= after.version.height());
    });
}

/// It hears certificates only for the newest heights, and must not hold all that it replays unsaved.
#[test]
fn a_server_saves_as_it_replays() {
    Simulation::run(68, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.service(0).states.reached(Height(600)).await;
        simulation.start(3).await;
        while simulation.service(3).status.executed_view() < 300 {
            simulation.wait(SECOND / 1000).await;
        }
        assert!((100..500).contains(&simulation.saved_height(3).0), "{}", simulation.saved_height(3));
    });
}

/// Server 3 has more unsaved than it may, and its certificates come at another moment in each run.
#[test]
fn a_late_certificate_leaves_no_executor_paused() {
    for step in 0..12 {
        Simulation::run_unstarted(10 + u64::from(step), 4, async |simulation| {
            for server in 0..4 {
                simulation.start_with(server, Limits { unsaved_bytes: 20_000, ..Limits::default() }).await;
            }
            commit(simulation, 0, 1).await;
            simulation.meddle(Some(NetworkFault::NoHeadersTo(3)));
            simulation.wait(3 * SECOND / 2).await;
            (2..400).for_each(|id| simulation.service(0).intake.offer(simulation.note(id)).unwrap());
            simulation.wait(SECOND + SECOND / 7 * step).await;
            // So there is no moment at which it could wait for a save that waits for it.
            assert!(simulation.service(3).status.executed_view() + 1 >= simulation.service(0).status.executed_view());
            simulation.meddle(None);
            simulation.wait(4 * SECOND).await;
            assert!(height(simulation, 3) + 2 >= height(simulation, 0));
            assert!(simulation.saved_height(3).0 + 16 >= height(simulation, 0));
        });
    }
}

#[test]
pub fn a_restarted_server_with_no_quorum_serves_a_state_sync_but_no_client() {
    Simulation::run(69, 4, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        simulation.wait(5 * SECOND).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        simulation.start(0).await;
        simulation.wait(5 * SECOND).await;
        assert!(matches!(simulation.receipt(0, confirmed.id), Err(Refusal::CatchingUp)));
        assert!(simulation.service(0).states.anchor().is_err());

        simulation.take_snapshot(1, 0);
        assert!(simulation.saved_height(1) >= confirmed.version.height());
        for server in 1..3 {
            simulation.start(server).await;
        }
        vouch_after_wait(simulation, 0..3, 3..4).await;
        assert_kept(simulation, 0..3, &[confirmed]).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// All servers stop before the next save after a state sync.
#[test]
fn a_server_that_restarts_from_a_snapshot_serves_a_state_sync_with_no_quorum() {
    Simulation::run(89, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        simulation.wait(5 * SECOND).await;
        simulation.take_snapshot(3, 0);
        simulation.crash(&[0, 1, 2], 0.0).await;
        simulation.start(3).await;
        simulation.wait(10 * SECOND).await;
        assert!(simulation.service(3).states.anchor_for_validator().is_ok(), "it offers no state");
    });
}

/// Server 3 stops in the middle of a replay. Afterwards its one peer gives it blocks, but no certificate.
#[test]
pub fn a_server_that_restarts_during_a_replay_serves_a_state_sync_with_no_quorum() {
    Simulation::run(90, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.service(0).states.reached(Height(400)).await;
        simulation.start(3).await;
        while simulation.service(3).status.executed_view() < 200 {
            simulation.wait(SECOND / 1000).await;
        }
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        let saved = simulation.saved_height(3);
        assert!((50..400).contains(&saved.0), "{saved}");
        simulation.meddle(Some(NetworkFault::NoHeaders));
        simulation.start(0).await;
        simulation.start(3).await;
        simulation.wait(30 * SECOND).await;
        let offer = simulation.service(3).states.anchor_for_validator().expect("it offers no state");
        assert!(offer.header.height >= saved);

        simulation.meddle(None);
        simulation.take_snapshot(1, 3);
        simulation.start(1).await;
        vouch_after_wait(simulation, [0, 1, 3], 2..3).await;
        commit(simulation, 1, 2).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// The limits are the default ones, but each block here stands for 4,096, so 256 of them stand for twelve days.
/// The log keeps every file open, and an index of every block in memory.
#[test]
fn the_block_log_stops_growing_with_the_default_limits() {
    const SCALE: u64 = 4096;
    let usual = Limits::default();
    let blocks_per_file = (usual.blocks_per_file.get() / SCALE).try_into().unwrap();
    let limits = Limits { blocks_kept: usual.blocks_kept.map(|kept| kept / SCALE), blocks_per_file, ..usual };
    Simulation::run_unstarted(81, 4, async |simulation| {
        for server in 0..4 {
            simulation.start_with(server, limits).await;
        }
        let files_at = async |height| {
            simulation.service(0).states.reached(Height(height)).await;
            simulation.log_files(0, "").len()
        };
        let (early, late) = (files_at(288).await, files_at(288 + 256).await);
        assert!(late <= early + early / 10, "the log's files grow with the chain, from {early} to {late}");
    });
}

/// No state is saved without a certificate, and the log keeps every block after the saved state.
#[test]
fn the_block_log_stops_growing_while_no_certificate_comes() {
    Simulation::run_unstarted(88, 4, async |simulation| {
        let limits = Limits { blocks_kept: Some(64), blocks_per_file: 16.try_into().unwrap(), ..Limits::default() };
        for server in 0..4 {
            simulation.start_with(server, limits).await;
        }
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::NoHeaders));
        let files_after = async |wait| {
            simulation.wait(wait).await;
            simulation.log_files(0, "-blocks-").len()
        };
        let (early, late) = (files_after(40 * SECOND).await, files_after(64 * SECOND).await);
        assert!(late <= early + early / 2, "the log grows while no certificate comes, from {early} files to {late}");
    });
}

/// The engine's own files must not grow in place of the blocks. The quorum that goes on has a server that missed them all.
#[test]
pub fn a_chain_that_has_paused_for_a_certificate_goes_on_when_one_can_be_made() {
    for restarted in [&[][..], &[1], &[0, 1]] {
        Simulation::run_unstarted(91, 4, async |simulation| {
            for server in 0..4 {
                let limits = Limits { blocks_per_file: 8.try_into().unwrap(), ..Limits::default() };
                simulation.start_with(server, limits).await;
            }
            let before = commit(simulation, 0, 1).await;
            simulation.meddle(Some(NetworkFault::NoHeaders));
            simulation.kill(2).await;
            let note = simulation.note(2);
            simulation.service(0).intake.offer(note.clone()).unwrap();
            let footprint_after = async |wait| {
                simulation.wait(wait).await;
                (simulation.last_vote(0), simulation.log_files(0, "").len())
            };
            assert_eq!(footprint_after(35 * SECOND).await, footprint_after(20 * SECOND).await);

            simulation.kill(3).await;
            simulation.crash(restarted, 0.0).await;
            simulation.meddle(None);
            for &server in restarted.iter().chain(&[2]) {
                simulation.start(server).await;
            }
            vouch_after_wait(simulation, restarted.iter().copied(), 3..4).await;
            let during = committed(simulation, 0, &note).await;
            let after = commit(simulation, 2, 3).await;
            assert_kept(simulation, 2..3, &[before, during, after]).await;
            assert_eq!(simulation.violations(), []);
        });
    }
}

/// A state that is held keeps the memory and the disk of all that later blocks replace.
#[test]
fn a_server_lets_go_of_the_state_that_it_started_from() {
    Simulation::run_unstarted(66, 4, async |simulation| {
        simulation.start(0).await;
        simulation.wait(SECOND).await;
        let first = simulation.service(0).states.executed().unwrap().1.clone();
        assert!(first.height() == Height(0) && first.is_shared());
        for server in 1..4 {
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        simulation.wait(10 * SECOND).await;
        assert!(!first.is_shared());
    });
}
