//! So many servers lose their votes that the chain cannot pass the rounds that they sit out without them.

use crate::{SECOND, assert_kept, commit, height, reboots::vouch_after_wait};
use std::ops::Range;
use troth_model::{Height, Receipt};
use troth_node::Error;
use troth_sim::{Disk, NetworkFault, Simulation};

type Loss = fn(&mut Simulation, usize, Disk);

const OLD_DATA: Loss = |simulation, server, copy| simulation.replace_data(server, copy);
const OLD_FOLDER: Loss = |simulation, server, copy| simulation.replace_disk(server, copy.in_doubt());
const EMPTIED: Loss = |simulation, server, _| {
    simulation.replace_disk(server, Disk::default());
    simulation.take_snapshot(server, 0);
};
const ANY: Loss = |simulation, server, copy| [OLD_DATA, OLD_FOLDER, EMPTIED][server % 3](simulation, server, copy);

/// Whether a new note commits through server 0 within a minute.
async fn goes_on(simulation: &Simulation, id: i64) -> bool {
    tokio::select! {
        biased;
        _ = commit(simulation, 0, id) => true,
        () = simulation.wait(60 * SECOND) => false,
    }
}

/// The last servers lose their disks just after a write is confirmed, and all restart.
async fn lose(simulation: &mut Simulation, lost: Range<usize>, loss: Loss) -> Receipt {
    commit(simulation, 0, 1).await;
    let copies = Vec::from_iter(lost.clone().map(|server| (server, simulation.backup(server))));
    simulation.wait(5 * SECOND).await;
    let confirmed = commit(simulation, 0, 2).await;
    simulation.crash(&Vec::from_iter(lost.clone()), 0.0).await;
    copies.into_iter().for_each(|(server, copy)| loss(simulation, server, copy));
    simulation.crash(&Vec::from_iter(0..lost.start), 0.0).await;
    for server in 0..lost.end {
        simulation.start(server).await;
    }
    confirmed
}

async fn give_word(simulation: &mut Simulation, servers: Range<usize>, liars: usize) {
    simulation.crash(&Vec::from_iter(servers.clone()), 0.0).await;
    for server in servers {
        simulation.bound_liars(server, liars);
        simulation.start(server).await;
    }
}

async fn assert_recovers(simulation: &Simulation, servers: Range<usize>, confirmed: Receipt) {
    assert!(goes_on(simulation, 4).await, "the chain has not resumed");
    assert_kept(simulation, servers, &[confirmed]).await;
    assert_eq!((simulation.violations(), simulation.pardon().await), (vec![], vec![]));
}

fn assert_outlives(lost: Range<usize>, loss: Loss) {
    Simulation::run(82, 12, async |simulation| {
        let confirmed = lose(simulation, lost, loss).await;
        assert_recovers(simulation, 0..12, confirmed).await;
    });
}

#[test]
pub fn twelve_servers_go_on_after_four_are_restored_from_old_copies() {
    assert_outlives(8..12, OLD_DATA);
}

#[test]
pub fn twelve_servers_go_on_after_four_disks_are_emptied() {
    assert_outlives(8..12, EMPTIED);
}

#[test]
pub fn twelve_servers_go_on_after_five_disks_are_lost_in_any_way() {
    [OLD_DATA, OLD_FOLDER, EMPTIED, ANY].into_iter().for_each(|loss| assert_outlives(7..12, loss));
}

/// Each case has just enough whole disks for the last word, and one too few for what came before.
#[test]
pub fn beyond_that_the_chain_waits_until_the_operators_rule_out_enough_liars() {
    for (lost, first_word, last_word) in [(6..12, None, 2), (4..12, Some(1), 0), (2..4, None, 0)] {
        Simulation::run(68, lost.end, async |simulation| {
            let confirmed = lose(simulation, lost.clone(), ANY).await;
            vouch_after_wait(simulation, 0..lost.start, 0..0).await;
            if let Some(liars) = first_word {
                give_word(simulation, lost.clone(), liars).await;
            }
            assert_no_round_ends(simulation).await;
            give_word(simulation, lost.clone(), last_word).await;
            assert_recovers(simulation, 0..lost.end, confirmed).await;
        });
    }
}

#[test]
pub fn no_word_starts_the_chain_from_f_whole_disks() {
    for (lost, loss) in [(3..12, ANY), (1..4, OLD_DATA), (1..4, EMPTIED)] {
        Simulation::run(69, lost.end, async |simulation| {
            lose(simulation, lost.clone(), loss).await;
            vouch_after_wait(simulation, 0..lost.start, 0..0).await;
            give_word(simulation, lost, 0).await;
            assert_no_round_ends(simulation).await;
        });
    }
}

async fn assert_no_round_ends(simulation: &Simulation) {
    simulation.wait(10 * SECOND).await;
    let view = simulation.last_vote(0).view;
    simulation.wait(15 * SECOND).await;
    assert_eq!(simulation.last_vote(0).view, view);
    assert!(simulation.service(0).states.newest().is_err(), "a block has been made");
}

/// Among four, the dead one may be only cut off, and one of the other two may lie.
#[test]
pub fn with_one_of_four_dead_a_server_that_has_lost_its_disk_gets_back_at_its_operators_word() {
    Simulation::run(65, 4, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        simulation.crash(&[2, 3], 0.0).await;
        EMPTIED(simulation, 2, Disk::default());
        simulation.start(2).await;
        assert!(!goes_on(simulation, 2).await);
        give_word(simulation, 2..3, 0).await;
        assert_recovers(simulation, 0..3, confirmed).await;
    });
}

/// The first state has no certificate of its own. If empty disks could get no state, the chain would wait for them.
#[test]
pub fn peers_that_lose_power_before_their_first_save_offer_a_state() {
    Simulation::run(63, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        for server in 0..2 {
            assert_eq!(simulation.saved_height(server), Height(0));
            simulation.start(server).await;
        }
        simulation.wait(30 * SECOND).await;
        let offer = |server| simulation.service(server).states.anchor_for_validator();
        assert!(
            (0..2).all(|server| offer(server).is_ok_and(|it| it.header.height > Height(0))),
            "no state is on offer"
        );
    });
}

/// Servers 0 and 1 have recovered from empty disks, so they lack the few blocks that server 3 needs. The chain waits for it.
#[test]
pub fn a_server_that_is_a_little_behind_peers_that_began_from_snapshots_asks_for_one_too() {
    Simulation::run(76, 4, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        let old = simulation.backup(3);
        for (server, peer) in [(1, 0), (0, 1)] {
            simulation.wait(3 * SECOND).await;
            simulation.kill(server).await;
            simulation.replace_disk(server, Disk::default());
            simulation.take_snapshot(server, peer);
            simulation.start(server).await;
            simulation.wait(8 * SECOND).await;
        }
        simulation.crash(&[2, 3], 0.0).await;
        OLD_DATA(simulation, 3, old);
        simulation.bound_liars(3, 0);
        simulation.start(3).await;
        simulation.wait(40 * SECOND).await;
        assert!(matches!(simulation.take_failure(3), Some(Error::FarBehind(_))), "it waits for blocks that nobody has");
        simulation.take_snapshot(3, 0);
        simulation.start(3).await;
        assert_recovers(simulation, 3..4, confirmed).await;
    });
}

/// Server 0 is cut off, and is answering all the while.
#[test]
fn so_does_one_that_has_not_restarted() {
    Simulation::run(77, 7, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        simulation.cut_off(0).await;
        for server in 1..5 {
            simulation.wait(2 * SECOND).await;
            simulation.kill(server).await;
            simulation.replace_disk(server, Disk::default());
            simulation.take_snapshot(server, 5);
            simulation.start(server).await;
            simulation.wait(6 * SECOND).await;
        }
        simulation.crash(&[5, 6], 0.0).await;
        simulation.reconnect(0).await;
        assert!(simulation.service(0).states.newest().is_ok() && height(simulation, 1) < 256);
        assert!(matches!(simulation.failure(0).await, Error::FarBehind(_)));
        simulation.take_snapshot(0, 1);
        simulation.start(0).await;
        assert_recovers(simulation, 0..1, confirmed).await;
    });
}

/// Its log ends a little below the snapshot. Whoever took a state from there would lack the blocks in between.
#[test]
fn a_server_that_has_taken_a_snapshot_offers_no_older_state_from_its_log() {
    Simulation::run(78, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.wait(5 * SECOND).await;
        simulation.take_snapshot(3, 0);
        simulation.crash(&[0, 1, 2], 0.0).await;
        simulation.start(3).await;
        simulation.wait(10 * SECOND).await;
        let offer = simulation.service(3).states.anchor_for_validator().unwrap();
        assert_eq!(offer.header.height, simulation.snapshot_height(3));
    });
}

/// Servers 2 and 3 have lost the first state, and without them no header gets a certificate.
#[test]
fn peers_that_have_never_had_a_certificate_offer_a_state() {
    Simulation::run_unstarted(79, 4, async |simulation| {
        for server in 0..2 {
            simulation.start(server).await;
        }
        simulation.wait(60 * SECOND).await;
        assert!(
            (0..2).all(|server| simulation.service(server).states.anchor_for_validator().is_ok()),
            "no state is on offer"
        );
    });
}

/// Only server 8 has certificates of headers, so it alone votes to finalise a block for which the window is shut. Its
/// peers hold that vote, and would ban it for a vote to give the same round up.
#[test]
fn a_server_is_not_banned_for_seconding_a_round_that_it_had_voted_to_finalise() {
    Simulation::run(73, 12, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        simulation.crash(&[9, 10, 11], 0.0).await;
        simulation.wait(5 * SECOND).await;
        let old = simulation.backup(8);
        simulation.meddle(Some(NetworkFault::NoHeadersFrom(8)));
        for id in 12..52 {
            simulation.service(0).intake.offer(simulation.note(id)).unwrap();
            simulation.wait(SECOND / 2).await;
        }
        let finalised = (0..9).map(|server| simulation.last_vote(server)).min().unwrap().view;
        simulation.kill(8).await;
        simulation.replace_data(8, old);
        simulation.start(8).await;
        simulation.wait(15 * SECOND).await;
        assert!(simulation.last_vote(0).view > finalised, "the round has not been given up");
        simulation.meddle(None);
        assert_recovers(simulation, 0..9, confirmed).await;
    });
}

/// Whatever a seconder has made or been sent may reach nobody else the first time.
#[test]
pub fn the_chain_goes_on_wherever_a_partition_interrupts_the_recovery() {
    for pause_ms in (2000..5000).step_by(250) {
        Simulation::run(71, 4, async |simulation| {
            let confirmed = lose(simulation, 2..4, ANY).await;
            vouch_after_wait(simulation, 0..2, 0..0).await;
            give_word(simulation, 2..4, 0).await;
            simulation.wait(pause_ms * SECOND / 1000).await;
            for server in 0..2 {
                simulation.deafen(server).await;
            }
            simulation.wait(5 * SECOND).await;
            for server in 0..2 {
                simulation.reconnect(server).await;
            }
            assert_recovers(simulation, 0..4, confirmed).await;
        });
    }
}

/// Servers 2 and 3 second several rounds and get their newest data back, which knows nothing of those. Server 1 has voted
/// in the same rounds, loses that, and has only these two to tell it how far the chain had come. Nobody lies.
#[test]
pub fn a_server_that_has_seconded_does_not_pass_for_one_that_has_lost_nothing() {
    Simulation::run(74, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        let old = [2, 3].map(|server| (server, simulation.backup(server)));
        simulation.wait(5 * SECOND).await;
        let confirmed = commit(simulation, 0, 2).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        let before_the_halt = [1, 2, 3].map(|server| (server, simulation.backup(server)));
        old.into_iter().for_each(|(server, copy)| OLD_DATA(simulation, server, copy));
        for server in 0..2 {
            simulation.start(server).await;
        }
        vouch_after_wait(simulation, 0..2, 2..4).await;
        // Each restart makes them sit out one more round, so their engines never vote.
        let (first, sent) = (simulation.last_vote(1).view, [2, 3].map(|server| simulation.votes_sent(server)));
        for view in first + 2..first + 7 {
            give_word(simulation, 2..4, 0).await;
            while simulation.last_vote(1).view < view {
                simulation.wait(SECOND / 100).await;
            }
        }
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        assert_eq!([2, 3].map(|server| simulation.votes_sent(server)), sent);

        let newest = simulation.backup(1);
        for (server, copy) in before_the_halt {
            if server == 1 { OLD_FOLDER(simulation, server, copy) } else { OLD_DATA(simulation, server, copy) }
        }
        simulation.bound_liars(1, 0);
        for server in 1..4 {
            simulation.start(server).await;
        }
        simulation.wait(30 * SECOND).await;
        assert_eq!(simulation.violations(), []);

        // A second has not used up the operators' word.
        simulation.kill(1).await;
        simulation.replace_disk(1, newest);
        for server in 0..2 {
            simulation.start(server).await;
        }
        assert_recovers(simulation, 0..4, confirmed).await;
    });
}

/// Among 3f + 1 servers, 2f + 1 whole disks are a quorum, so one fewer already takes the operators' word.
#[test]
pub fn seven_and_thirteen_servers_have_the_same_thresholds() {
    for (lost, first_word, last_word) in [(4..7, 2, 1), (3..7, 1, 0), (8..13, 4, 3)] {
        Simulation::run(75, lost.end, async |simulation| {
            let confirmed = lose(simulation, lost.clone(), ANY).await;
            vouch_after_wait(simulation, 0..lost.start, 0..0).await;
            give_word(simulation, lost.clone(), first_word).await;
            assert_no_round_ends(simulation).await;
            give_word(simulation, lost.clone(), last_word).await;
            assert_recovers(simulation, 0..lost.end, confirmed).await;
        });
    }
}

/// Server 0 has only followed the chain, so its engine has no journal. Every other disk is as it was before the first start.
#[test]
pub fn new_folders_start_no_second_chain_beside_a_server_that_has_followed_the_first() {
    for restarts in [true, false] {
        Simulation::run_unstarted(76, 4, async |simulation| {
            let mut unused = Vec::from_iter((0..4).map(|server| simulation.backup(server)));
            let mut renew = |simulation: &mut Simulation, server| {
                simulation.replace_disk(server, Disk::default());
                simulation.replace_data(server, unused.remove(0));
            };
            for server in 0..4 {
                simulation.start(server).await;
            }
            let confirmed = commit(simulation, 0, 1).await;
            simulation.wait(5 * SECOND).await;
            simulation.crash(&[0, 1], 0.0).await;
            renew(simulation, 0);
            simulation.start(0).await;
            simulation.wait(10 * SECOND).await;
            assert!(simulation.saved_height(0) >= confirmed.version.height());

            simulation.crash(&[2, 3], 0.0).await;
            if restarts {
                simulation.kill(0).await;
                simulation.start(0).await;
            }
            let sent = [0, 1, 2, 3].map(|server| simulation.votes_sent(server));
            for server in 1..4 {
                renew(simulation, server);
                simulation.start(server).await;
            }
            simulation.wait(20 * SECOND).await;
            assert_eq!([0, 1, 2, 3].map(|server| simulation.votes_sent(server)), sent, "a second chain has begun");
        });
    }
}

/// Server 0 starts before its data is mounted, and so has only its record. Every other disk is as it was before the first start.
#[test]
pub fn new_folders_start_no_second_chain_beside_a_server_that_knows_that_it_has_voted() {
    Simulation::run_unstarted(78, 4, async |simulation| {
        let unused = Vec::from_iter((0..4).map(|server| simulation.backup(server)));
        for server in 0..4 {
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        simulation.wait(5 * SECOND).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        // No certificate is still on its way.
        simulation.wait(5 * SECOND).await;

        let sent = [0, 1, 2, 3].map(|server| simulation.votes_sent(server));
        for (server, data) in unused.into_iter().enumerate() {
            if server > 0 {
                simulation.replace_disk(server, Disk::default());
            }
            simulation.replace_data(server, data);
            simulation.start(server).await;
        }
        simulation.wait(20 * SECOND).await;
        assert_eq!([0, 1, 2, 3].map(|server| simulation.votes_sent(server)), sent, "a second chain has begun");
    });
}

/// All four stop once servers 0 and 1 have voted in `view`, and those two lose their data.
fn recover_from_a_stop_in(view: u64) {
    Simulation::run_unstarted(79, 4, async |simulation| {
        let unused = [0, 1].map(|server| simulation.backup(server));
        for server in 0..4 {
            simulation.start(server).await;
        }
        while (0..2).any(|server| simulation.last_vote(server).view < view) {
            simulation.wait(SECOND / 1000).await;
        }
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        simulation.wait(5 * SECOND).await;
        for (server, data) in unused.into_iter().enumerate() {
            simulation.replace_data(server, data);
            simulation.bound_liars(server, 0);
        }
        for server in 0..4 {
            simulation.start(server).await;
        }
        vouch_after_wait(simulation, 2..4, 0..0).await;
        assert!(crate::known_issues::commits_within(60 * SECOND, simulation, 1).await, "the chain still waits");
    });
}

#[test]
pub fn two_servers_without_data_recover_soon_after_the_first_block() {
    recover_from_a_stop_in(12);
}

/// No peer has a finalization to give those two, so they must answer with another certificate.
#[test]
pub fn two_servers_without_data_recover_before_the_first_block() {
    recover_from_a_stop_in(3);
}

/// The logs of servers 0 and 1 begin at their snapshots, and server 2 is dead.
fn lack_a_few_blocks(restarts: bool, seconds: u32) {
    Simulation::run(77, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        if restarts {
            simulation.kill(3).await
        } else {
            simulation.cut_off(3).await
        }
        let confirmed = commit(simulation, 0, 2).await;
        simulation.wait(5 * SECOND).await;
        for server in 0..2 {
            simulation.kill(server).await;
            simulation.replace_disk(server, Disk::default());
            simulation.take_snapshot(server, 2);
            simulation.bound_liars(server, 0);
            simulation.start(server).await;
            commit(simulation, server, 10 + server as i64).await;
            simulation.wait(4 * SECOND).await;
        }
        simulation.kill(2).await;
        assert!(simulation.saved_height(0) < Height(200));
        if restarts {
            simulation.start(3).await
        } else {
            simulation.reconnect(3).await
        }
        simulation.wait(seconds * SECOND).await;
        assert!(matches!(simulation.take_failure(3), Some(Error::FarBehind(_))), "it still waits for the blocks");

        simulation.kill(3).await;
        simulation.take_snapshot(3, 0);
        simulation.start(3).await;
        assert_recovers(simulation, 3..4, confirmed).await;
    });
}

#[test]
fn a_server_that_lacks_a_few_blocks_which_no_peer_has_takes_a_snapshot() {
    lack_a_few_blocks(true, 40);
}

#[test]
fn a_running_server_that_lacks_a_few_blocks_takes_a_snapshot() {
    lack_a_few_blocks(false, 40);
}

#[test]
fn a_running_server_takes_that_snapshot_within_three_minutes() {
    lack_a_few_blocks(false, 180);
}
