//! A witness's certificate stops validators whose disks have all gone back, and no others.

use crate::{SECOND, assert_kept, commit, known_issues::commits_within};
use std::{ops::Range, time::Duration};
use troth_model::Receipt;
use troth_node::veto::LISTENING_TIME;
use troth_sim::{Disk, NetworkFault, Simulation, Witness};

const ALL: [usize; 4] = [0, 1, 2, 3];

/// Four validators that have just started from old disks.
struct Rollback {
    witness: Witness,
    lost: Receipt,
    newest_disks: Vec<Disk>,
}

async fn roll_back_all(simulation: &mut Simulation) -> Rollback {
    commit(simulation, 0, 1).await;
    let old_disks = ALL.map(|server| simulation.backup(server));
    simulation.wait(5 * SECOND).await;
    let (lost, mut witness) = (commit(simulation, 0, 2).await, Witness::default());
    witness.look(simulation);
    simulation.wait(2 * SECOND).await;
    simulation.cut_power(&ALL, 0.0).await;
    simulation.wait(SECOND).await;
    let newest_disks = ALL.map(|server| simulation.backup(server)).into();
    old_disks.into_iter().enumerate().for_each(|(server, disk)| simulation.replace_disk(server, disk));
    start(simulation, 0..4).await;
    Rollback { witness, lost, newest_disks }
}

async fn start(simulation: &mut Simulation, servers: Range<usize>) {
    for server in servers {
        simulation.start(server).await;
    }
}

async fn assert_all_are_vetoed(simulation: &Simulation, witness: &Witness) {
    let votes = || ALL.map(|server| simulation.votes_sent(server));
    let sent = votes();
    simulation.wait(20 * SECOND).await;
    assert_eq!(votes(), sent, "a validator has voted");
    let heights = ALL.map(|server| simulation.service(server).status.vetoed_at());
    assert_eq!(heights, [witness.newest().map(|header| header.height); 4]);
}

#[test]
fn one_late_call_to_one_validator_stops_all_even_if_they_restart_or_are_vouched_for() {
    Simulation::run(1, 4, async |simulation| {
        let Rollback { witness, .. } = roll_back_all(simulation).await;
        simulation.wait(LISTENING_TIME - SECOND).await;
        witness.show(simulation, 2);
        assert_all_are_vetoed(simulation, &witness).await;
        simulation.cut_power(&ALL, 0.0).await;
        ALL.into_iter().for_each(|server| simulation.vouch_for_record(server));
        start(simulation, 0..4).await;
        assert_all_are_vetoed(simulation, &witness).await;
    });
}

#[test]
fn the_veto_ends_by_itself_once_one_validator_has_its_newest_disk_back() {
    for seed in 0..8 {
        Simulation::run(seed, 4, async |simulation| {
            let Rollback { witness, lost, mut newest_disks } = roll_back_all(simulation).await;
            simulation.wait(SECOND).await;
            witness.show(simulation, 0);
            assert_all_are_vetoed(simulation, &witness).await;
            simulation.kill(3).await;
            simulation.replace_disk(3, newest_disks.remove(3));
            simulation.start(3).await;
            assert!(commits_within(30 * SECOND, simulation, 3).await);
            assert_kept(simulation, 0..4, &[lost]).await;
            assert_eq!(ALL.map(|server| simulation.service(server).status.vetoed_at()), [None; 4]);
            assert_eq!(simulation.violations(), []);
        });
    }
}

#[test]
fn a_certificate_of_a_history_that_was_left_behind_stops_nothing() {
    Simulation::run(2, 4, async |simulation| {
        let Rollback { witness, .. } = roll_back_all(simulation).await;
        let height = commit(simulation, 0, 3).await.version.height();
        assert!(height < witness.newest().unwrap().height, "the second history is still the shorter");
        simulation.cut_power(&ALL, 0.0).await;
        start(simulation, 0..4).await;
        simulation.wait(SECOND).await;
        ALL.into_iter().for_each(|server| witness.show(simulation, server));
        assert!(commits_within(15 * SECOND, simulation, 4).await);
    });
}

/// The witness has seen every certificate, some of which the power cut leaves in no journal.
#[test]
fn a_power_cut_at_any_moment_of_a_view_is_not_vetoed() {
    for (sync_ms, moments) in [(2, (0..260).step_by(20)), (100, (0..900).step_by(30))] {
        for ms in moments {
            Simulation::run(3, 4, async |simulation| {
                commit(simulation, 0, 1).await;
                simulation.cut_off(3).await;
                (0..4).for_each(|server| simulation.change_sync_time(server, Duration::from_millis(sync_ms)));
                simulation.wait(2 * SECOND + Duration::from_millis(ms)).await;
                let mut witness = Witness::default();
                witness.look(simulation);
                simulation.cut_power(&ALL, 0.0).await;
                simulation.reconnect(3).await;
                (0..4).for_each(|server| simulation.set_sync_time(server, Duration::from_millis(2)));
                start(simulation, 0..4).await;
                for _ in 0..LISTENING_TIME.as_secs() {
                    simulation.wait(SECOND).await;
                    ALL.into_iter().for_each(|server| witness.show(simulation, server));
                    assert_eq!(ALL.map(|server| simulation.service(server).status.vetoed_at()), [None; 4]);
                }
                assert!(commits_within(15 * SECOND, simulation, 2).await, "{ms} ms, with syncs of {sync_ms} ms");
            });
        }
    }
}

#[test]
fn a_validator_that_reboots_behind_a_running_chain_neither_listens_nor_is_vetoed() {
    Simulation::run(4, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.cut_power(&[3], 0.0).await;
        simulation.wait(5 * SECOND).await;
        simulation.start(3).await;
        let (began, mut witness) = (simulation.now(), Witness::default());
        while simulation.service(3).status.is_sitting_out() {
            simulation.wait(Duration::from_millis(5)).await;
            witness.look(simulation);
            witness.show(simulation, 3);
            witness.lie(simulation, 3, None);
            assert_eq!(simulation.service(3).status.vetoed_at(), None);
            assert!(simulation.now().since(began) < LISTENING_TIME);
        }
    });
}

/// The quorum needs server 2, which lies. It shows server 3 each certificate before an honest peer's answer can.
#[test]
fn fresh_certificates_do_not_keep_a_restarted_validator_from_voting() {
    for seed in 0..4 {
        Simulation::run(seed, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            simulation.kill(3).await;
            simulation.meddle(Some(NetworkFault::NoAnswersFrom(2)));
            simulation.start(3).await;
            let (began, mut liar) = (simulation.now(), Witness::default());
            while simulation.service(3).status.is_sitting_out() {
                simulation.wait(Duration::from_millis(2)).await;
                liar.look(simulation);
                liar.show(simulation, 3);
                assert!(simulation.now().since(began) < 3 * SECOND, "it is kept out");
            }
        });
    }
}
