//! Restored servers beside liars. A liar here is a server that goes back to an old disk together with its machine's memory,
//! so it votes again and claims to be trusted.

use crate::{SECOND, assert_kept, commit, reboots::vouch_after_wait};
use std::{ops::Range, time::Duration};
use troth_client::Restore;
use troth_sim::{Disk, NetworkFault, Simulation, Violation};

#[derive(Clone, Copy, Debug)]
enum Way {
    /// Its folder `data` is replaced by an old copy.
    DataCopied,
    /// Its whole folder is, or its whole disk is rolled back and its operator says so.
    CopiedOrDeclared,
    /// Its disk is emptied, and it takes a snapshot from a server that is behind.
    Emptied,
    /// Its log is set aside, with the same snapshot.
    LogLost,
    /// Its whole disk is rolled back, and nobody says so.
    Undeclared,
    /// The same, and its machine's memory goes back too.
    UndeclaredWithMemory,
    /// It has moved to another machine with a copy of its folder, and the old folder is started again.
    LeftBehind,
    /// The same, after the old folder has been given a backup of the copy's `data`.
    LeftBehindWithNewerData,
    /// The same without that backup, but the copy was vouched for, and truly.
    LeftBehindByAVouchedCopy,
    /// The same, but the old folder had been vouched for too, as truly, and had not voted since.
    LeftBehindWithAWord,
}

const NOTICED: [Way; 4] = [Way::DataCopied, Way::CopiedOrDeclared, Way::Emptied, Way::LogLost];

/// The servers before `liars` commit a note with the liars and the `restored`, and stop. Those return to old disks, and meet
/// the rest, who were cut off meanwhile. Panics if these then prove, under a certificate, that the note is not there.
fn stage_a_fork(servers: usize, liars: Range<usize>, restored: Range<usize>, way: Way) {
    let (ahead, going_back, behind) = (0..liars.start, liars.start..restored.end, restored.end..servers);
    Simulation::run(66, servers, async |simulation| {
        commit(simulation, 0, 1).await;
        let mut left_behind = Vec::new();
        for server in restored.clone() {
            match way {
                Way::LeftBehind | Way::LeftBehindWithNewerData => {
                    left_behind.push(move_away(simulation, server, false).await)
                }
                Way::LeftBehindByAVouchedCopy => left_behind.push(move_away(simulation, server, true).await),
                Way::LeftBehindWithAWord => {
                    simulation.kill(server).await;
                    let copy = simulation.backup(server);
                    simulation.vouch(server);
                    left_behind.push(simulation.backup(server));
                    simulation.replace_disk_and_memory(server, copy);
                    simulation.start(server).await;
                    move_away(simulation, server, true).await;
                }
                _ => {}
            }
        }
        for server in behind.clone() {
            simulation.cut_off(server).await;
        }
        let copies = Vec::from_iter(going_back.clone().map(|server| simulation.backup(server)));
        simulation.wait(10 * SECOND).await;
        let later_copies = Vec::from_iter(liars.clone().map(|server| simulation.backup(server)));
        simulation.wait(SECOND).await;
        let confirmed = commit(simulation, 0, 2).await;

        simulation.crash(&Vec::from_iter(0..restored.end), 0.0).await;
        // A certificate that was still on its way would give the first history away, and so prevent any fork.
        simulation.wait(SECOND).await;
        for server in behind.clone() {
            simulation.reconnect(server).await;
        }
        let lies = |simulation: &Simulation| Vec::from_iter(liars.clone().map(|liar| simulation.votes_sent(liar)));
        let sent = lies(simulation);
        for (server, copy) in going_back.zip(copies) {
            if liars.contains(&server) {
                simulation.replace_disk_and_memory(server, copy);
                simulation.start(server).await;
                continue;
            }
            match way {
                Way::DataCopied => simulation.replace_data(server, copy),
                Way::CopiedOrDeclared => simulation.replace_disk(server, copy.in_doubt()),
                Way::Emptied => simulation.replace_disk(server, Disk::default()),
                Way::LogLost => simulation.replace_log(server, Disk::default()),
                Way::Undeclared => simulation.replace_disk(server, copy),
                Way::UndeclaredWithMemory => simulation.replace_disk_and_memory(server, copy),
                Way::LeftBehind | Way::LeftBehindByAVouchedCopy | Way::LeftBehindWithAWord => {
                    simulation.roll_back(server, left_behind.remove(0))
                }
                Way::LeftBehindWithNewerData => {
                    simulation.roll_back(server, left_behind.remove(0));
                    simulation.replace_data(server, copy);
                }
            }
            if let Way::Emptied | Way::LogLost = way {
                simulation.take_snapshot(server, behind.start);
            }
            simulation.start(server).await;
        }
        // What a restored server has found out outlasts its next restart.
        simulation.wait(10 * SECOND).await;
        simulation.crash(&Vec::from_iter(restored.clone()), 0.0).await;
        for server in restored.clone() {
            simulation.start(server).await;
        }
        // Once it has heard them, the liars show true certificates for more rounds than it would sit out on their word.
        simulation.wait(5 * SECOND).await;
        if !matches!(way, Way::Undeclared | Way::UndeclaredWithMemory) {
            for (server, copy) in liars.clone().zip(later_copies) {
                simulation.kill(server).await;
                simulation.replace_disk_and_memory(server, copy);
                simulation.start(server).await;
            }
        }
        simulation.wait(20 * SECOND).await;
        assert!(lies(simulation).iter().zip(&sent).all(|(now, before)| now > before), "a liar has not voted");
        let shown = simulation.receipt(behind.start, confirmed.id).unwrap();
        let is_forked = shown.header().header().height >= confirmed.version.height() && shown.is_none();
        assert!(!is_forked, "the chain has forked: {way:?}");
        for status in restored.clone().map(|server| simulation.service(server).status) {
            assert!(
                if let Way::Undeclared = way { status.is_suspect() } else { status.restore().is_some() },
                "{way:?}"
            );
        }

        for server in ahead {
            simulation.start(server).await;
        }
        simulation.wait(10 * SECOND).await;
        let is_restored = |violation: &Violation| matches!(violation, Violation::VotedTwice { server, .. } if restored.contains(server));
        assert!(!simulation.violations().iter().any(is_restored), "{way:?}: {:?}", simulation.violations());
    });
}

#[test]
pub fn a_restored_server_of_4_joins_no_liar_in_a_fork() {
    NOTICED.into_iter().for_each(|way| stage_a_fork(4, 1..2, 2..3, way));
}

#[test]
pub fn three_restored_servers_of_12_join_no_three_liars_in_a_fork() {
    NOTICED.into_iter().for_each(|way| stage_a_fork(12, 3..6, 6..9, way));
}

/// Returns the view that server 3 leads, between its vote to finalize the view before and its proposal.
async fn until_just_before_its_proposal(simulation: &Simulation) -> u64 {
    commit(simulation, 0, 1).await;
    until(simulation, || simulation.last_vote(3).is_final && simulation.last_vote(3).view % 4 == 2).await;
    simulation.last_vote(3).view + 1
}

/// The record is the same before and after that vote, so only its caution keeps it from proposing a second block.
#[test]
pub fn a_vote_to_notarize_that_no_peer_heard_is_not_contradicted_after_a_restore() {
    Simulation::run(75, 4, async |simulation| {
        let view = until_just_before_its_proposal(simulation).await;
        let copy = simulation.backup(3);
        simulation.meddle(Some(NetworkFault::NoVotes));
        until(simulation, || simulation.last_vote(3).view == view).await;
        simulation.crash(&[3], 0.0).await;
        simulation.replace_data(3, copy);
        let sent = simulation.votes_sent(3);
        simulation.start(3).await;
        vouch_after_wait(simulation, [3], 0..3).await;
        simulation.wait(10 * SECOND).await;
        assert!(simulation.votes_sent(3) > sent, "it must still help to end that view");
        assert_eq!((simulation.last_vote(3).view, simulation.violations()), (view, vec![]));
    });
}

#[test]
pub fn records_that_are_a_vote_ahead_of_all_journals_do_not_pass_for_restores() {
    Simulation::run(76, 4, async |simulation| {
        let view = until_just_before_its_proposal(simulation).await;
        simulation.meddle(Some(NetworkFault::NoVotes));
        until(simulation, || (0..4).all(|server| simulation.recorded_view(server) == Some(view))).await;
        assert!((0..3).all(|server| simulation.last_vote(server).view < view));
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        simulation.meddle(None);
        for server in 0..3 {
            simulation.start(server).await;
            simulation.wait(SECOND / 10).await;
            assert_eq!(simulation.service(server).status.restore(), None);
        }
        vouch_after_wait(simulation, 0..3, 3..4).await;
        commit(simulation, 0, 2).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// Stops a server, and runs a copy of its folder until that has voted. Returns the folder that is left behind.
pub async fn move_away(simulation: &mut Simulation, server: usize, is_vouched_for: bool) -> Disk {
    simulation.kill(server).await;
    let (old, sent) = (simulation.backup(server), simulation.votes_sent(server));
    simulation.replace_disk(server, simulation.backup(server).in_doubt());
    if is_vouched_for {
        simulation.vouch(server);
    }
    simulation.start(server).await;
    until(simulation, || simulation.votes_sent(server) > sent).await;
    old
}

#[test]
pub fn a_folder_that_was_left_behind_on_another_machine_joins_no_liar_of_4_in_a_fork() {
    stage_a_fork(4, 1..2, 2..3, Way::LeftBehind);
}

#[test]
pub fn nor_do_three_of_12_join_three_liars() {
    stage_a_fork(12, 3..6, 6..9, Way::LeftBehind);
}

/// The copy knew of its own incarnation, and the old folder must not take that knowledge for its own.
#[test]
pub fn nor_does_one_that_is_given_a_backup_of_its_copys_data() {
    stage_a_fork(4, 1..2, 2..3, Way::LeftBehindWithNewerData);
}

#[test]
pub fn a_folder_whose_copy_was_vouched_for_joins_no_liar_in_a_fork() {
    stage_a_fork(4, 1..2, 2..3, Way::LeftBehindByAVouchedCopy);
}

#[test]
pub fn nor_do_three_of_12_whose_copies_were_vouched_for() {
    stage_a_fork(12, 3..6, 6..9, Way::LeftBehindByAVouchedCopy);
}

/// The two words must not lead to the same incarnation, or the old folder would take the copy's for its own.
#[test]
pub fn a_folder_that_was_vouched_for_before_its_copy_joins_no_liar_in_a_fork() {
    stage_a_fork(4, 1..2, 2..3, Way::LeftBehindWithAWord);
}

#[test]
pub fn nor_do_three_of_12_that_were_vouched_for_before_their_copies() {
    stage_a_fork(12, 3..6, 6..9, Way::LeftBehindWithAWord);
}

/// A copy is vouched for and votes while the `absent` are cut off. The old folder is then started, and meets only those and
/// the liars, who have forgotten the copy. Returns whether it takes itself for the last one.
fn old_folder_misses_a_vouched_copy(servers: usize, liars: Range<usize>, absent: Range<usize>) -> bool {
    Simulation::run(69, servers, async |simulation| {
        commit(simulation, 0, 1).await;
        for server in absent.clone() {
            simulation.cut_off(server).await;
        }
        let copies = Vec::from_iter(liars.clone().map(|liar| simulation.backup(liar)));
        simulation.kill(0).await;
        let (old, sent) = (simulation.backup(0), simulation.votes_sent(0));
        simulation.vouch(0);
        // It crashes before it has told anyone.
        simulation.start(0).await;
        simulation.kill(0).await;
        simulation.start(0).await;
        simulation.wait(10 * SECOND).await;
        let has_copy_voted = simulation.votes_sent(0) > sent;

        simulation.crash(&Vec::from_iter(0..liars.end), 0.0).await;
        for (server, disk) in liars.zip(copies).chain([(0, old)]) {
            if server == 0 {
                simulation.roll_back(server, disk)
            } else {
                simulation.replace_disk_and_memory(server, disk)
            }
            simulation.start(server).await;
        }
        for server in absent {
            simulation.reconnect(server).await;
        }
        let sent = simulation.votes_sent(0);
        simulation.wait(10 * SECOND).await;
        has_copy_voted && simulation.votes_sent(0) > sent
    })
}

/// With three absent the old folder hears too few, and with four the copy is not let vote.
#[test]
pub fn among_12_no_vouched_copy_votes_unknown_to_its_old_folder() {
    assert!(!old_folder_misses_a_vouched_copy(12, 6..9, 9..12));
    assert!(!old_folder_misses_a_vouched_copy(12, 5..8, 8..12));
}

/// A known issue. Each folder must go on while one peer is down, so the only peer that both hear can be the liar.
#[test]
#[should_panic(expected = "both folders have voted")]
fn among_4_no_vouched_copy_votes_unknown_to_its_old_folder() {
    assert!(!old_folder_misses_a_vouched_copy(4, 2..3, 3..4), "both folders have voted");
}

#[test]
fn among_4_an_old_folder_whose_machine_has_rebooted_does_not_vote_beside_a_vouched_copy() {
    assert!(!troth_sim::with_reboots(|| old_folder_misses_a_vouched_copy(4, 2..3, 3..4)));
}

/// An operator goes by `ready` before taking the next server down. A server whose journal is still empty would sit rounds
/// out again after a crash, and the chain cannot pass those without it.
fn crash_once_ready(has_voted_before: bool) {
    Simulation::run_unstarted(72, 4, async |simulation| {
        for server in 0..3 + usize::from(has_voted_before) {
            simulation.start(server).await;
        }
        commit(simulation, 0, 1).await;
        for id in 2..if has_voted_before { 10 } else { 3 } {
            if has_voted_before {
                simulation.kill(3).await;
                simulation.replace_data(3, Disk::default());
            }
            simulation.take_snapshot(3, 0);
            let recorded = simulation.recorded_view(3);
            simulation.start(3).await;
            until(simulation, || !simulation.service(3).status.is_sitting_out()).await;
            assert!(simulation.recorded_view(3) > recorded, "it is ready before its first vote");

            simulation.crash(&[1, 3], 0.0).await;
            simulation.start(3).await;
            vouch_after_wait(simulation, [3], 1..2).await;
            commit(simulation, 0, id).await;
            simulation.start(1).await;
            until(simulation, || !simulation.service(1).status.is_sitting_out()).await;
        }
    });
}

#[test]
pub fn a_server_whose_data_was_replaced_is_ready_only_once_it_has_voted() {
    crash_once_ready(true);
}

#[test]
pub fn a_server_that_joins_late_is_ready_only_once_it_has_voted() {
    crash_once_ready(false);
}

/// Server 3 runs on while all its peers' messages go to a copy on another machine, until that has voted.
async fn replace_a_running_server(simulation: &mut Simulation) {
    for server in 0..3 {
        simulation.start(server).await;
    }
    let start_copy = simulation.start_before_a_copy(3).await;
    commit(simulation, 0, 1).await;
    simulation.route(|_, _| false);
    let copy = start_copy(simulation, Disk::in_doubt);
    simulation.wait(SECOND).await;
    until(simulation, || copy.status.restore().is_none()).await;
}

#[test]
fn a_running_server_stops_voting_once_one_peer_shows_it_a_incarnation() {
    Simulation::run_unstarted(71, 4, async |simulation| {
        replace_a_running_server(simulation).await;
        assert!(simulation.recorded_view(3).is_some());
        simulation.route(|peer, _| peer == 0);
        simulation.wait(SECOND).await;
        assert_eq!(simulation.service(3).status.restore(), Some(Restore::Suspected), "it votes on as if no copy had");

        simulation.route(|_, _| true);
        let confirmed = commit(simulation, 0, 2).await;
        simulation.wait(5 * SECOND).await;
        assert_kept(simulation, 0..4, &[confirmed]).await;
        assert_eq!((simulation.recorded_view(3), simulation.service(3).status.is_sitting_out()), (None, true));
        // The copy hears nobody now, so it repeats its vote in an old round.
        let last = simulation.last_vote(3);
        simulation.wait(5 * SECOND).await;
        assert_eq!(simulation.last_vote(3).view, last.view);
    });
}

/// Server 2 passes the chain on to the original, and keeps the incarnation from it.
#[test]
fn a_running_server_that_hears_only_a_liar_stops_voting_too() {
    Simulation::run_unstarted(71, 4, async |simulation| {
        replace_a_running_server(simulation).await;
        let copys_view = simulation.last_vote(3).view;
        simulation.route(|peer, is_inquiry| peer == 2 && !is_inquiry);
        simulation.wait(10 * SECOND).await;
        assert!(simulation.recorded_view(3) < Some(copys_view), "the original votes beside its copy");
    });
}

#[test]
fn a_liars_false_grants_do_not_extend_the_originals_lease() {
    Simulation::run_unstarted(72, 4, async |simulation| {
        simulation.meddle(Some(NetworkFault::FalseGrantsFrom(2)));
        replace_a_running_server(simulation).await;
        let copys_view = simulation.last_vote(3).view;
        simulation.route(|peer, _| peer == 2);
        simulation.wait(10 * SECOND).await;
        let originals_view = simulation.recorded_view(3).expect("the liar shows it no takeover");
        assert!(originals_view < copys_view, "the original votes beside its copy");
    });
}

/// The copy hears its peers once, and its incarnation is then delayed while the original votes on.
#[test]
fn a_copy_sits_out_the_rounds_that_its_original_entered_while_it_announced() {
    Simulation::run_unstarted(73, 4, async |simulation| {
        for server in 0..3 {
            simulation.start(server).await;
        }
        let start_copy = simulation.start_before_a_copy(3).await;
        commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::NoIncarnations));
        simulation.route(|_, is_inquiry| !is_inquiry);
        let copy = start_copy(simulation, Disk::in_doubt);
        simulation.wait(SECOND).await;
        let first_view = simulation.last_vote(0).view;
        simulation.route(|_, _| true);
        until(simulation, || simulation.last_vote(3).view > first_view + 10).await;
        simulation.wait(SECOND / 6).await;

        // No peer sees the original's vote in the next round.
        let seen_view = simulation.last_vote(3).view;
        simulation.route(|_, _| false);
        simulation.meddle(Some(NetworkFault::NoVotes));
        simulation.wait(10 * SECOND).await;
        assert!(simulation.last_vote(3).view > seen_view);
        assert!(copy.status.restore().is_some(), "the copy has voted in a round of its original");
        simulation.meddle(None);
        until(simulation, || copy.status.restore().is_none()).await;
    });
}

/// A known issue. The original hears nothing while the copy starts, and has cast no vote that the copy lacks. Server 0 is
/// dead, so the copy must vote at once, in a round that the original's lease still covers.
#[test]
#[should_panic(expected = "both folders have voted")]
fn a_paused_original_enters_no_round_of_a_copy_that_was_vouched_for() {
    Simulation::run_unstarted(74, 4, async |simulation| {
        for server in 0..3 {
            simulation.start(server).await;
        }
        let start_copy = simulation.start_before_a_copy(3).await;
        commit(simulation, 0, 1).await;
        simulation.kill(0).await;
        simulation.cut_off(1).await;
        simulation.wait(5 * SECOND).await;
        let paused_in = simulation.recorded_view(3).unwrap();
        simulation.route(|_, _| false);
        simulation.reconnect(1).await;
        until(simulation, || (1..3).any(|peer| simulation.last_vote(peer).view > paused_in)).await;
        simulation.meddle(Some(NetworkFault::NoVotes));

        start_copy(simulation, Disk::vouched_for);
        until(simulation, || simulation.last_vote(3).view > paused_in).await;
        assert_eq!(simulation.recorded_view(3), Some(paused_in));
        simulation.route(|peer, is_inquiry| peer == 2 && !is_inquiry);
        simulation.wait(10 * SECOND).await;
        assert!(simulation.recorded_view(3) <= Some(paused_in), "both folders have voted");
    });
}

/// With a server dead it cannot hear enough peers that vote. The incarnation that put it in doubt must not do so again.
#[test]
pub fn a_folder_that_was_left_behind_waits_after_a_power_loss_on_all_until_it_is_vouched_for() {
    Simulation::run(68, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        let old = move_away(simulation, 3, false).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        simulation.replace_disk(3, old);
        let sent = simulation.votes_sent(3);
        for server in 1..4 {
            simulation.start(server).await;
        }
        for _ in 0..2 {
            simulation.wait(10 * SECOND).await;
            assert_eq!(
                (simulation.service(3).status.restore(), simulation.votes_sent(3)),
                (Some(Restore::Suspected), sent)
            );
            simulation.kill(3).await;
            simulation.start(3).await;
        }
        simulation.kill(3).await;
        simulation.vouch(3);
        simulation.start(3).await;
        simulation.wait(10 * SECOND).await;
        assert_eq!(simulation.service(3).status.restore(), None);
    });
}

/// Those that are in doubt must not take each other's word for how far the chain has come.
#[test]
pub fn nor_do_six_without_any_liar() {
    stage_a_fork(12, 3..3, 3..9, Way::CopiedOrDeclared);
}

#[test]
pub fn twelve_servers_bear_two_undeclared_rollbacks_beside_three_liars() {
    stage_a_fork(12, 4..7, 7..9, Way::Undeclared);
}

#[test]
pub fn twelve_servers_bear_three_undeclared_rollbacks_beside_three_liars() {
    stage_a_fork(12, 3..6, 6..9, Way::Undeclared);
}

#[test]
pub fn four_servers_bear_one_undeclared_rollback_beside_a_liar() {
    stage_a_fork(4, 1..2, 2..3, Way::Undeclared);
}

#[test]
fn undeclared_rollbacks_and_liars_that_are_one_short_of_a_quorum_fork_nothing() {
    for (servers, liars, restored) in [(4, 1..1, 1..3), (12, 1..1, 1..9), (12, 1..4, 4..9)] {
        stage_a_fork(servers, liars, restored, Way::Undeclared);
    }
}

/// A known issue. The others see what they would see after a power cut, and after that they must go on by themselves.
#[test]
#[should_panic(expected = "the chain has forked")]
fn undeclared_rollbacks_and_liars_that_make_a_quorum_fork_nothing() {
    stage_a_fork(4, 0..1, 1..3, Way::Undeclared);
}

/// A known issue. Nothing on that machine differs from what it would hold if no time had passed.
#[test]
#[should_panic(expected = "the chain has forked")]
fn a_machine_that_goes_back_with_its_memory_joins_no_liar_in_a_fork() {
    stage_a_fork(4, 1..2, 2..3, Way::UndeclaredWithMemory);
}

/// Four servers that were rolled back and three that are behind must not pass for 2f + 1 trusted peers.
#[test]
pub fn four_undeclared_rollbacks_of_twelve_mislead_no_declared_restore() {
    Simulation::run(66, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.crash(&[9, 10, 11], 0.0).await;
        let copies = Vec::from_iter((3..9).map(|server| (server, simulation.backup(server))));
        simulation.wait(5 * SECOND).await;
        let confirmed = commit(simulation, 0, 2).await;

        simulation.crash(&Vec::from_iter(0..9), 0.0).await;
        simulation.wait(SECOND).await;
        for (server, copy) in copies {
            simulation.replace_disk(server, if server < 7 { copy } else { copy.in_doubt() });
        }
        for server in 3..12 {
            simulation.start(server).await;
        }
        simulation.wait(40 * SECOND).await;
        let shown = simulation.receipt(9, confirmed.id);
        let is_forked =
            shown.is_ok_and(|shown| shown.header().header().height >= confirmed.version.height() && shown.is_none());
        assert!(!is_forked, "F1: the chain has forked");
    });
}

/// While no round has ended, nothing tells a server that has lost its record from one that is new.
#[test]
pub fn a_server_that_loses_its_record_in_the_first_round_does_not_vote_in_it_again() {
    Simulation::run_unstarted(78, 4, async |simulation| {
        let unused = simulation.backup(1);
        for server in 0..4 {
            simulation.start(server).await;
        }
        until(simulation, || simulation.votes_sent(1) > 0).await;
        simulation.crash(&[0, 1, 2, 3], 0.0).await;
        simulation.replace_disk(1, Disk::default());
        simulation.replace_data(1, unused);
        for server in 0..4 {
            simulation.start(server).await;
        }
        simulation.wait(10 * SECOND).await;
        assert!(!simulation.violations().contains(&Violation::VotedTwice { server: 1, view: 1 }), "it has voted twice");
    });
}

/// Server 3 votes to finalise a block, unheard, and loses that vote. Once it is back, the chain stands still.
#[test]
fn a_vote_that_nobody_heard_is_not_contradicted() {
    type Loss = fn(&mut Simulation, Disk);
    let losses: [Loss; 5] = [
        |simulation, old| simulation.replace_data(3, old),
        |simulation, old| simulation.replace_log(3, old),
        |simulation, old| simulation.replace_disk(3, old.in_doubt()),
        // The engine takes this for a torn write, and drops the vote without a word.
        |simulation, _| simulation.damage_log(3, "votes"),
        // What is left then has every vote that a peer can show.
        |simulation, _| simulation.damage_last_vote(3),
    ];
    for (number, lose) in losses.into_iter().enumerate() {
        Simulation::run(31, 4, async |simulation| {
            commit(simulation, 3, 1).await;
            until(simulation, || simulation.last_vote(3).view % 4 == 1 && simulation.last_vote(3).is_final).await;
            until(simulation, || !simulation.last_vote(3).is_final).await;
            let old = simulation.backup(3);
            simulation.wait(Duration::from_millis(20)).await;
            simulation.meddle(Some(NetworkFault::InquiriesOnly));
            until(simulation, || simulation.last_vote(3).is_final).await;
            simulation.kill(3).await;
            lose(simulation, old);
            simulation.start(3).await;
            simulation.wait(5 * SECOND).await;
            assert_eq!(simulation.violations(), [], "loss {number}");
            assert!(simulation.service(3).status.restore().is_some(), "loss {number}");

            simulation.meddle(None);
            until(simulation, || simulation.service(3).status.restore().is_none()).await;
            simulation.kill(0).await;
            commit(simulation, 3, 2).await;
            assert_eq!(simulation.violations(), [], "loss {number}");
        });
    }
}

/// Four are too many for the chain to move on without them, so they have begun to sit rounds out. With two more servers
/// dead, too few are left for anyone to second them.
#[test]
pub fn a_word_for_disks_that_were_only_moved_ends_their_silence() {
    Simulation::run(67, 12, async |simulation| {
        let before = commit(simulation, 0, 1).await;
        simulation.meddle(Some(NetworkFault::InquiriesOnly));
        simulation.wait(SECOND).await;
        simulation.crash(&[8, 9, 10, 11], 0.0).await;
        for server in 8..12 {
            simulation.replace_disk(server, simulation.backup(server).in_doubt());
            simulation.start(server).await;
        }
        simulation.wait(10 * SECOND).await;
        assert!((8..12).all(|server| simulation.service(server).status.restore() == Some(Restore::Suspected)));

        let (open, sent) = ((0..6).map(|server| simulation.last_vote(server).view).max(), simulation.votes_sent(8));
        simulation.crash(&[6, 7, 8], 0.0).await;
        simulation.meddle(None);
        simulation.vouch(8);
        simulation.start(8).await;
        until(simulation, || simulation.votes_sent(8) > sent).await;
        assert!(Some(simulation.last_vote(8).view) <= open);
        for server in 6..8 {
            simulation.start(server).await;
        }
        assert_kept(simulation, 0..12, &[before]).await;
        until(simulation, || (8..12).all(|server| simulation.service(server).status.restore().is_none())).await;
        assert_eq!(simulation.violations(), []);
    });
}

/// The first f servers are out of reach, and the next f are behind. No honest server has an old disk.
fn empty_disks_fork(servers: usize, liars: Range<usize>, emptied: Range<usize>) -> bool {
    let (ahead, behind) = (0..liars.len(), liars.len()..liars.start);
    Simulation::run(70, servers, async |simulation| {
        commit(simulation, behind.start, 1).await;
        for server in behind.clone() {
            simulation.cut_off(server).await;
        }
        let early = Vec::from_iter(liars.clone().map(|liar| simulation.backup(liar)));
        simulation.wait(5 * SECOND).await;
        let late = Vec::from_iter(liars.clone().map(|liar| simulation.backup(liar)));
        simulation.wait(5 * SECOND).await;
        let confirmed = commit(simulation, 0, 2).await;

        simulation.crash(&Vec::from_iter(ahead.chain(liars.clone()).chain(emptied.clone())), 0.0).await;
        for server in behind.clone() {
            simulation.reconnect(server).await;
        }
        // No new block comes, so these take the highest anchor that is on offer.
        for server in emptied.clone() {
            simulation.replace_disk(server, Disk::default());
            simulation.take_snapshot(server, behind.start);
            simulation.start(server).await;
        }
        // The liars first show an early round, which fixes M. Then they show true certificates of the rounds after M + 2.
        for copies in [early, late] {
            simulation.crash(&Vec::from_iter(liars.clone()), 0.0).await;
            for (liar, copy) in liars.clone().zip(copies) {
                simulation.replace_disk_and_memory(liar, copy);
                simulation.start(liar).await;
            }
            simulation.wait(8 * SECOND).await;
        }
        simulation.wait(40 * SECOND).await;
        let shown = simulation.receipt(behind.start, confirmed.id);
        shown.is_ok_and(|shown| shown.header().header().height >= confirmed.version.height() && shown.is_none())
    })
}

#[test]
pub fn an_empty_disk_that_takes_an_old_snapshot_joins_no_fork() {
    assert_eq!([empty_disks_fork(4, 2..3, 3..4), empty_disks_fork(12, 6..9, 9..12)], [false; 2]);
}

/// It gets a state, and must sit out rounds that cannot end without it.
#[test]
pub fn twelve_servers_go_on_when_three_are_dead_and_a_fourth_has_lost_its_disk() {
    Simulation::run(64, 12, async |simulation| {
        let confirmed = commit(simulation, 0, 1).await;
        simulation.crash(&[8, 9, 10, 11], 0.0).await;
        simulation.wait(5 * SECOND).await;
        simulation.replace_disk(8, Disk::default());
        simulation.take_snapshot(8, 0);
        simulation.start(8).await;
        tokio::select! {
            biased;
            _ = commit(simulation, 0, 2) => {}
            () = simulation.wait(60 * SECOND) => panic!("no write has committed for a minute"),
        }
        assert_kept(simulation, 0..9, &[confirmed]).await;
        assert_eq!(simulation.violations(), []);
    });
}

async fn until(simulation: &Simulation, is_so: impl Fn() -> bool) {
    while !is_so() {
        simulation.wait(Duration::from_millis(1)).await;
    }
}
