//! Damage, a full disk, a failed sync and a failed read, in each of the engine's journals. Each has an error of its own.

use crate::*;
use troth_node::DiskError;
use troth_sim::LogFault;

/// Words from the names of the journals that a running server writes to.
const WRITTEN: [&str; 4] = ["votes", "0-blocks-", "0-certificates-", "marshal-cache"];
/// These are written only after a start, and while a round drags on.
const SELDOM_WRITTEN: [&str; 2] = ["gate", "seen"];

fn assert_is_reported_as(fault: LogFault, failure: &Error) {
    let Error::Disk { cause, .. } = failure else { panic!("{fault:?} was reported as: {failure}") };
    let is_right = match fault {
        LogFault::Full => matches!(cause, DiskError::Full(_)),
        LogFault::Sync => matches!(cause, DiskError::Sync(_)),
        LogFault::Read => matches!(cause, DiskError::Io(_)),
        LogFault::Hang | LogFault::HangAll => false,
    };
    assert!(is_right, "{fault:?} was reported as: {failure}");
}

/// Restarts server 0 on its own log, after a power loss. The quorum then needs its vote.
async fn assert_resumes(simulation: &mut Simulation, receipts: &[Receipt]) {
    simulation.kill(0).await;
    simulation.start(0).await;
    assert_kept(simulation, 0..1, receipts).await;
    simulation.kill(1).await;
    commit(simulation, 0, -1).await;
    assert_eq!(simulation.violations(), []);
}

/// The fault strikes once, so a server that tried again would carry on.
#[test]
fn a_failed_write_or_sync_stops_a_running_server_which_then_resumes_from_its_log() {
    for (seed, journal) in (0..).zip(WRITTEN) {
        for fault in [LogFault::Full, LogFault::Sync] {
            Simulation::run(seed, 4, async |simulation| {
                let receipt = commit(simulation, 0, 1).await;
                simulation.fail_log(0, journal, fault);
                assert_is_reported_as(fault, &simulation.failure(0).await);
                assert_resumes(simulation, &[receipt]).await;
            });
        }
    }
}

#[test]
fn a_disk_that_fails_during_a_start_is_not_taken_for_damage() {
    let reads = WRITTEN.into_iter().chain(SELDOM_WRITTEN).map(|journal| (journal, LogFault::Read));
    let writes = SELDOM_WRITTEN.into_iter().flat_map(|journal| [(journal, LogFault::Full), (journal, LogFault::Sync)]);
    for (seed, (journal, fault)) in (0..).zip(reads.chain(writes)) {
        Simulation::run(seed, 4, async |simulation| {
            let receipt = commit(simulation, 0, 1).await;
            stall_a_round(simulation).await;
            simulation.kill(0).await;
            simulation.start(0).await;
            simulation.fail_log(0, journal, fault);
            simulation.wait(5 * SECOND).await;
            stall_a_round(simulation).await;
            assert_is_reported_as(fault, &simulation.failure(0).await);
            assert_resumes(simulation, &[receipt]).await;
        });
    }
}

/// Makes server 0 save the votes that it has seen, and its state.
async fn stall_a_round(simulation: &Simulation) {
    for server in [2, 3] {
        simulation.cut_off(server).await;
    }
    simulation.wait(4 * SECOND).await;
    for server in [2, 3] {
        simulation.reconnect(server).await;
    }
    simulation.wait(2 * SECOND).await;
}

#[test]
fn a_damaged_block_is_reported_as_damage_when_a_peer_asks_for_it() {
    Simulation::run(1, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        simulation.wait(20 * SECOND).await;
        simulation.damage_log(0, "0-blocks-values");
        simulation.kill(1).await;
        simulation.kill(2).await;
        simulation.start(3).await;
        let failure = simulation.failure(0).await;
        assert!(matches!(failure, Error::DamagedLog(_)), "{failure}");
    });
}

/// After a crash the log would go back to a cursor before its first block, and wait for blocks that its peers may lack too.
#[test]
fn no_old_block_is_removed_before_the_cursor_that_has_passed_it_is_durable() {
    for hangs in [false, true] {
        Simulation::run_unstarted(2, 4, async |simulation| {
            for server in 0..3 {
                simulation.start(server).await;
            }
            simulation.service(0).states.reached(Height(400)).await;
            let limits = Limits { blocks_kept: Some(64), blocks_per_file: 64.try_into().unwrap(), ..Limits::default() };
            simulation.start_with(3, limits).await;
            if hangs {
                simulation.fail_log(3, "votes-wal", LogFault::Hang);
            }
            simulation.wait(20 * SECOND).await;
            let (saved, files) = (simulation.saved_height(3).0, simulation.log_files(3, "3-blocks-values").len());
            assert!(saved >= 128, "it has saved only block {saved}");
            assert_eq!(64 * files as u64 > saved, hangs, "it has {files} files at height {saved}");
        });
    }
}
