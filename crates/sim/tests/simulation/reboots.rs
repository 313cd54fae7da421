//! Machines that lose their memory: when their servers go on by themselves, and when they wait.

use crate::{SECOND, assert_kept, commit, epochs::start_hosts, known_issues::commits_within};
use std::{collections::BTreeSet, ops::Range, time::Duration};
use troth_model::{Height, Rules};
use troth_node::veto::LISTENING_TIME;
use troth_sim::{Disk, LastVote, LogFault, NetworkFault, Simulation};

const MOMENT: Duration = Duration::from_millis(1);

/// Checks that `servers` cast no vote, and say that they await just the `absent`. If none is absent, they await operators.
async fn assert_wait(simulation: &Simulation, servers: &[usize], absent: Range<usize>) {
    let votes = || Vec::from_iter(servers.iter().map(|&server| simulation.votes_sent(server)));
    let sent = votes();
    simulation.wait(10 * SECOND).await;
    assert_eq!(votes(), sent, "a suspect has voted");
    for &server in servers {
        let wait = simulation.service(server).status.wait().expect("the server reports its wait");
        assert_eq!(Vec::from_iter(wait.absent.into_iter().map(usize::from)), Vec::from_iter(absent.clone()));
        assert_eq!(wait.needs_operators, absent.is_empty());
    }
}

async fn vouch(simulation: &mut Simulation, servers: &[usize]) {
    for &server in servers {
        simulation.kill(server).await;
        simulation.vouch_for_record(server);
        simulation.start(server).await;
    }
}

/// In a [twin](crate::twins), checks that the rebooted `servers` wait, and then vouches for them. Otherwise it does nothing.
pub async fn vouch_after_wait(
    simulation: &mut Simulation,
    servers: impl IntoIterator<Item = usize>,
    absent: Range<usize>,
) {
    let servers = Vec::from_iter(servers);
    if troth_sim::crashes_reboot() && !servers.is_empty() {
        assert_wait(simulation, &servers, absent).await;
        vouch(simulation, &servers).await;
    }
}

async fn reboot(simulation: &mut Simulation, servers: Range<usize>) {
    simulation.cut_power(&Vec::from_iter(servers.clone()), 0.0).await;
    // No message is still on its way.
    simulation.wait(SECOND / 5).await;
    for server in servers {
        simulation.start(server).await;
    }
}

#[test]
fn machines_reboot_one_at_a_time_with_no_command() {
    for servers in [1, 2, 3, 4, 7] {
        Simulation::run(40, servers, async |simulation| {
            commit(simulation, 0, 100).await;
            for server in 0..servers {
                reboot(simulation, server..server + 1).await;
                assert!(commits_within(10 * SECOND, simulation, server as i64).await, "server {server} of {servers}");
                while simulation.service(server).status.is_sitting_out() {
                    simulation.wait(MOMENT).await;
                }
                assert!(!simulation.service(server).status.is_suspect());
            }
            // A lone server sends nobody its blocks, so the watch takes all its headers for premature.
            assert!(servers == 1 || simulation.violations().is_empty(), "{:?}", simulation.violations());
        });
    }
}

#[test]
fn the_chain_resumes_after_a_power_cut_on_all_at_any_moment_of_a_view() {
    for (sync_ms, moments) in [(2, (0..260).step_by(20)), (100, (0..900).step_by(30))] {
        for ms in moments {
            Simulation::run(41, 4, async |simulation| {
                let confirmed = commit(simulation, 0, 1).await;
                (0..4).for_each(|server| simulation.change_sync_time(server, sync_ms * MOMENT));
                simulation.wait(SECOND + ms * MOMENT).await;
                reboot(simulation, 0..4).await;
                (0..4).for_each(|server| simulation.change_sync_time(server, 2 * MOMENT));
                assert!(commits_within(20 * SECOND, simulation, 2).await, "{ms} ms, with syncs of {sync_ms} ms");
                assert_kept(simulation, 0..4, &[confirmed]).await;
                assert_eq!((simulation.violations(), simulation.pardon().await), (vec![], vec![]));
            });
        }
    }
}

/// The servers first ask each other, and then, once they have listened for witnesses, end the views from which they abstain.
fn moments_of_a_recovery() -> impl Iterator<Item = u32> {
    (0..1200).step_by(60).flat_map(|ms| [ms, LISTENING_TIME.as_millis() as u32 + ms])
}

#[test]
fn so_it_does_after_another_at_any_moment_of_that_recovery() {
    for ms in moments_of_a_recovery() {
        Simulation::run(42, 4, async |simulation| {
            let confirmed = commit(simulation, 0, 1).await;
            reboot(simulation, 0..4).await;
            simulation.wait(ms * MOMENT).await;
            reboot(simulation, 0..4).await;
            assert!(commits_within(20 * SECOND, simulation, 2).await, "{ms} ms");
            assert_kept(simulation, 0..4, &[confirmed]).await;
            assert_eq!(simulation.violations(), []);
        });
    }
}

/// The rebooted others wait for server 3, so it can get nothing but the genesis state.
#[test]
fn a_state_that_is_lost_before_the_first_block_is_fetched() {
    for seed in 0..5 {
        Simulation::run_governed(seed, (4, 0), Rules::NEWEST, async |simulation| {
            simulation.meddle(Some(NetworkFault::NoVotes));
            start_hosts(simulation, 0..4).await;
            simulation.wait(seed as u32 * SECOND).await;
            simulation.cut_power(&[0, 1, 2, 3], 0.0).await;
            assert_eq!(simulation.saved_height(0), Height(0));
            simulation.replace_data(3, Disk::default());
            simulation.meddle(None);
            let began = simulation.now();
            start_hosts(simulation, 0..4).await;
            for server in 0..4 {
                commit(simulation, server, server as i64).await;
            }
            assert!(simulation.now().since(began) < 60 * SECOND);
            assert_eq!(simulation.violations(), []);
        });
    }
}

/// No disk finishes the sync of one block, so no engine gets past that block's notarization.
#[test]
fn the_chain_resumes_after_a_power_cut_that_leaves_a_notarized_block_on_no_disk() {
    Simulation::run(49, 4, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        until_all_have_voted_to_finalize(simulation).await;
        (0..4).for_each(|server| simulation.fail_log(server, "marshal-cache", LogFault::HangAll));
        simulation.wait(4 * SECOND / 5).await;
        assert!((0..4).all(|server| !simulation.last_vote(server).is_final));
        reboot(simulation, 0..4).await;
        assert!(commits_within(20 * SECOND, simulation, 2).await);
        assert_kept(simulation, 0..4, &[confirmed]).await;
    });
}

async fn until_all_have_voted_to_finalize(simulation: &Simulation) {
    let next = LastVote { view: simulation.last_vote(0).view + 1, is_final: true };
    while (0..4).any(|server| simulation.last_vote(server) < next) {
        simulation.wait(MOMENT).await;
    }
}

/// Servers 0 to 2 vote to finalize a block, and those votes are still on their way. Server 3 has missed the view.
/// All lose power, and its clock is then this far ahead.
fn cut_power_before_a_finalization(ahead_ms: i64) {
    Simulation::run(50, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.cut_off(3).await;
        while simulation.last_vote(0).view % 4 != 1 || simulation.last_vote(0).is_final {
            simulation.wait(MOMENT).await;
        }
        let view = simulation.last_vote(0).view;
        while (0..3).any(|server| simulation.last_vote(server).view < view) {
            simulation.wait(MOMENT).await;
        }
        simulation.meddle(Some(NetworkFault::NoVotes));
        simulation.wait(SECOND / 8).await;
        assert!((0..3).all(|server| simulation.last_vote(server) == LastVote { view, is_final: true }));
        simulation.set_clock(3, ahead_ms);
        reboot(simulation, 0..4).await;
        simulation.reconnect(3).await;
        simulation.meddle(None);
        assert!(commits_within(20 * SECOND, simulation, 2).await);
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn nobody_seconds_a_view_that_a_quorum_has_voted_to_finalize() {
    cut_power_before_a_finalization(0);
}

/// To server 3 the block is from the future, so its engine never enters the next view.
#[test]
fn one_slow_clock_does_not_hold_up_the_recovery_from_a_power_cut_on_all() {
    cut_power_before_a_finalization(-3_600_000);
}

/// Server 3 alone sees a view end, and votes in the next. So its peers' newest certificate is two views before that vote.
#[test]
fn a_suspect_abstains_from_the_second_view_after_its_peers_newest_certificate() {
    Simulation::run(51, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::NoVotes));
        simulation.wait(3 * SECOND).await;
        let (old, open) = (simulation.backup(3), simulation.last_vote(3).view);
        for server in 0..3 {
            simulation.deafen(server).await;
        }
        simulation.meddle(None);
        while simulation.last_vote(3).view == open {
            simulation.wait(MOMENT).await;
        }
        simulation.kill(3).await;
        simulation.replace_disk(3, old);
        simulation.meddle(Some(NetworkFault::NoVotes));
        for server in 0..3 {
            simulation.reconnect(server).await;
        }
        let sent = simulation.votes_sent(3);
        simulation.start(3).await;
        simulation.wait(5 * SECOND).await;
        simulation.meddle(None);
        while simulation.votes_sent(3) == sent {
            simulation.wait(MOMENT).await;
        }
        assert_eq!(simulation.last_vote(3).view, open + 2);
    });
}

/// Neither their promises nor the seconds that their peers show them may keep the three silent.
#[test]
fn vouching_ends_the_wait_for_a_server_that_dies_at_any_moment_of_that_recovery() {
    for ms in moments_of_a_recovery() {
        Simulation::run(43, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            reboot(simulation, 0..4).await;
            simulation.wait(ms * MOMENT).await;
            simulation.kill(3).await;
            simulation.wait(3 * SECOND).await;
            vouch(simulation, &[0, 1, 2]).await;
            assert!(commits_within(20 * SECOND, simulation, 2).await, "{ms} ms");
            assert_eq!(simulation.violations(), []);
        });
    }
}

/// No engine can sign its journalled vote to nullify again, and no peer has heard it.
#[test]
fn the_chain_resumes_after_a_power_cut_that_loses_everyones_vote_to_nullify() {
    Simulation::run(44, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::NoVotes));
        simulation.wait(5 * SECOND).await;
        reboot(simulation, 0..4).await;
        simulation.meddle(None);
        assert!(commits_within(10 * SECOND, simulation, 2).await);
    });
}

#[test]
fn reboots_beside_dead_servers_wait_only_if_they_leave_fewer_than_2f_plus_1_trusted() {
    for (servers, dead, borne) in [(4, 1, 0), (12, 1, 4), (12, 3, 2)] {
        Simulation::run(45, servers, async |simulation| {
            let (confirmed, absent) = (commit(simulation, 0, 1).await, servers - dead..servers);
            simulation.cut_power(&Vec::from_iter(absent.clone()), 0.0).await;
            reboot(simulation, 0..borne).await;
            assert!(commits_within(20 * SECOND, simulation, 2).await);

            reboot(simulation, 0..borne + 1).await;
            assert_wait(simulation, &Vec::from_iter(0..=borne), absent.clone()).await;
            // Another start ends no suspicion.
            simulation.kill(0).await;
            simulation.start(0).await;
            assert_wait(simulation, &[0], absent.clone()).await;
            for server in absent {
                simulation.start(server).await;
            }
            assert!(commits_within(20 * SECOND, simulation, 3).await);
            assert_kept(simulation, 0..servers, &[confirmed]).await;
            assert_eq!((simulation.service(0).status.wait(), simulation.violations()), (None, vec![]));
        });
    }
}

/// Every record is genuine, and every server answers.
#[test]
fn old_data_on_all_starts_no_second_history() {
    for has_rebooted in [true, false] {
        Simulation::run(46, 4, async |simulation| {
            commit(simulation, 0, 1).await;
            let backups = [0, 1, 2, 3].map(|server| simulation.backup(server));
            commit(simulation, 0, 2).await;
            if has_rebooted {
                simulation.cut_power(&[0, 1, 2, 3], 0.0).await
            } else {
                simulation.crash(&[0, 1, 2, 3], 0.0).await
            }
            simulation.wait(SECOND).await;
            for (server, backup) in backups.into_iter().enumerate() {
                simulation.replace_data(server, backup);
                simulation.start(server).await;
            }
            assert_wait(simulation, &[0, 1, 2, 3], 0..0).await;
        });
    }
}

/// Three disks go back to before a write that only the fourth server, which is restarting, still has.
#[test]
fn rolled_back_servers_wait_for_the_intact_one_and_then_keep_its_writes() {
    Simulation::run(47, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        let backups = [0, 1, 2].map(|server| simulation.backup(server));
        simulation.wait(3 * SECOND).await;
        let confirmed = commit(simulation, 3, 2).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        simulation.wait(SECOND).await;
        for (server, backup) in backups.into_iter().enumerate() {
            simulation.replace_disk(server, backup);
            simulation.start(server).await;
        }
        assert_wait(simulation, &[0, 1, 2], 3..4).await;
        simulation.start(3).await;
        assert!(commits_within(20 * SECOND, simulation, 3).await);
        assert_kept(simulation, 0..4, &[confirmed]).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// A real promise is for a view that is open, and seldom becomes final. This one is far ahead, so that its view does.
#[test]
fn a_vouching_lifts_no_promise() {
    Simulation::run(48, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.cut_power(&[3], 0.0).await;
        let promised = simulation.last_vote(3).view / 4 * 4 + 21;
        simulation.record_promise(3, promised);
        vouch(simulation, &[3]).await;
        let mut votes = [0, 3].map(|server| (server, BTreeSet::new()));
        while simulation.last_vote(3).view <= promised {
            votes.iter_mut().for_each(|(server, seen)| _ = seen.insert(simulation.last_vote(*server)));
            simulation.wait(MOMENT).await;
        }
        let has_cast =
            |is_final| votes.each_ref().map(|(_, seen)| seen.contains(&LastVote { view: promised, is_final }));
        assert_eq!((has_cast(false), has_cast(true)), ([true, true], [true, false]));
    });
}
