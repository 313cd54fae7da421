//! What a server waits for before its first vote, and the edges of what that covers.
//!
//! A rollback here includes the machine's memory, unless a test says otherwise, so the restart rule does not notice it.

use crate::{SECOND, commit};
use std::time::Duration;
use troth_sim::{LastVote, NetworkFault, Simulation, Violation, with_reboots};

async fn until_vote(simulation: &Simulation, server: usize, is_awaited: impl Fn(LastVote) -> bool) {
    while !is_awaited(simulation.last_vote(server)) {
        simulation.wait(Duration::from_millis(1)).await;
    }
}

fn voted_twice(violations: &[Violation]) -> bool {
    matches!(violations, [Violation::VotedTwice { server: 3, .. }, ..])
}

#[test]
fn a_server_catches_up_before_any_vote_even_if_the_chain_waits_for_it() {
    for is_needed in [false, true] {
        Simulation::run(30, 4, async |simulation| {
            commit(simulation, 3, 1).await;
            simulation.kill(3).await;
            simulation.wait(60 * SECOND).await;
            let (last, missed) = (simulation.last_vote(3), simulation.service(1).status.executed_view());
            if is_needed {
                simulation.kill(0).await;
            }
            simulation.start(3).await;
            until_vote(simulation, 3, |vote| vote > last).await;
            assert!(simulation.service(3).status.executed_view() >= missed);
            simulation.kill(0).await;
            commit(simulation, 3, 2).await;
            assert_eq!(simulation.violations(), []);
        });
    }
}

/// Server 3 votes to finalise a block, unheard, and forgets it. Once it is back, the chain stands still for `stall`.
fn misdeeds_after_an_unseen_vote(stall: Duration) -> Vec<Violation> {
    Simulation::run(31, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        until_vote(simulation, 3, |vote| vote.view % 4 == 1 && vote.is_final).await;
        until_vote(simulation, 3, |vote| !vote.is_final).await;
        let old = simulation.backup(3);
        simulation.wait(Duration::from_millis(20)).await;
        simulation.meddle(Some(NetworkFault::InquiriesOnly));
        until_vote(simulation, 3, |vote| vote.is_final).await;
        simulation.kill(3).await;
        simulation.roll_back(3, old);
        simulation.start(3).await;
        simulation.wait(stall).await;
        simulation.meddle(None);
        commit(simulation, 3, 2).await;
        simulation.violations()
    })
}

#[test]
fn a_lost_vote_needs_no_witness_unless_the_chain_stands_still() {
    assert_eq!(misdeeds_after_an_unseen_vote(Duration::from_millis(1800)), []);
    assert!(voted_twice(&misdeeds_after_an_unseen_vote(5 * SECOND)));
}

#[test]
fn after_a_reboot_it_needs_none_however_long_the_chain_stands_still() {
    for stall in [Duration::from_millis(1800), 5 * SECOND, 60 * SECOND] {
        assert_eq!(with_reboots(|| misdeeds_after_an_unseen_vote(stall)), []);
    }
}

/// Server 3 gives up a round that the others could finalise with its help. No certificate holds that vote. All lose power
/// `delay` after it, and server 3 comes back without it.
fn misdeeds_after_a_lone_vote(delay: Duration, notebooks_are_lost: bool) -> Vec<Violation> {
    Simulation::run(32, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        until_vote(simulation, 3, |vote| vote.view % 4 == 3).await;
        until_vote(simulation, 3, |vote| vote.view % 4 == 0 && vote.is_final).await;
        simulation.wait(SECOND / 10).await;
        simulation.deafen(3).await;
        let (old, round) = (simulation.backup(3), simulation.last_vote(3).view + 1);
        until_vote(simulation, 0, |vote| vote.view == round).await;
        simulation.kill(0).await;
        until_vote(simulation, 3, |vote| vote.view == round).await;
        simulation.wait(delay).await;

        simulation.crash(&[1, 2, 3], 0.0).await;
        simulation.roll_back(3, old);
        if notebooks_are_lost {
            (1..3).for_each(|peer| simulation.lose_notebook(peer));
        }
        simulation.reconnect(3).await;
        for server in 1..4 {
            simulation.start(server).await;
        }
        // Its peers begin first, so that it finds their certificate for the round waiting.
        simulation.wait(3 * SECOND / 2).await;
        simulation.kill(3).await;
        simulation.wait(SECOND).await;
        simulation.start(3).await;
        simulation.wait(10 * SECOND).await;
        simulation.start(0).await;
        commit(simulation, 3, 2).await;
        simulation.violations()
    })
}

#[test]
fn peers_remember_a_lone_vote_across_their_restarts_unless_it_came_at_the_last_moment() {
    let after = |ms, notebooks_are_lost| misdeeds_after_a_lone_vote(Duration::from_millis(ms), notebooks_are_lost);
    let in_time = || (500..=750).step_by(25);
    in_time().for_each(|ms| assert_eq!(after(ms, false), [], "{ms} ms"));
    // A vote that nobody remembers is contradicted only if messages then come in an unlucky order.
    assert!(in_time().any(|ms| voted_twice(&after(ms, true))), "those moments no longer need the notebooks");
    assert!((10..=200).step_by(10).any(|ms| voted_twice(&after(ms, false))));
}

#[test]
fn after_a_reboot_a_lone_vote_is_not_contradicted_even_if_nobody_remembers_it() {
    let moments = (500..=750).step_by(25).flat_map(|ms| [(ms, false), (ms, true)]);
    for (ms, notebooks_are_lost) in moments.chain((10..=200).step_by(10).map(|ms| (ms, false))) {
        assert_eq!(
            with_reboots(|| misdeeds_after_a_lone_vote(Duration::from_millis(ms), notebooks_are_lost)),
            [],
            "{ms} ms"
        );
    }
}

#[test]
pub fn a_silence_outlasts_a_restart_after_which_nobody_shows_its_grounds() {
    Simulation::run(34, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        let old = simulation.backup(3);
        simulation.wait(2 * SECOND).await;
        simulation.crash(&[0, 3], 0.0).await;
        simulation.roll_back(3, old);
        let last = simulation.last_vote(3);
        for network_fault in [None, Some(NetworkFault::BlankInquiriesOnly)] {
            simulation.kill(3).await;
            simulation.meddle(network_fault);
            simulation.start(3).await;
            // It decides only once it has caught up. Each time that it asks the dead server for a block costs it 2 s.
            while simulation.service(3).status.executed_view() < simulation.service(1).status.executed_view() {
                simulation.wait(SECOND / 10).await;
            }
            simulation.wait(5 * SECOND).await;
        }
        simulation.meddle(None);
        simulation.wait(5 * SECOND).await;
        assert_eq!(simulation.last_vote(3), last);
        simulation.start(0).await;
        commit(simulation, 3, 2).await;
    });
}

/// A second block for one round would be an equivocation, even with no vote beside it. The chain stops in each leader's turn.
#[test]
pub fn a_server_proposes_no_block_in_a_round_that_it_sits_out() {
    for turn in 0..4 {
        Simulation::run(35, 4, async |simulation| {
            commit(simulation, 3, 1).await;
            let old = simulation.backup(3);
            simulation.wait(2 * SECOND).await;
            until_vote(simulation, 3, |vote| vote.view % 4 != turn).await;
            until_vote(simulation, 3, |vote| vote.view % 4 == turn && vote.is_final).await;
            simulation.wait(SECOND / 10).await;
            simulation.crash(&[0, 3], 0.0).await;
            simulation.roll_back(3, old);
            simulation.wait(3 * SECOND).await;
            let proposals = simulation.proposals();
            simulation.start(3).await;
            simulation.wait(10 * SECOND).await;
            assert_eq!(simulation.proposals(), proposals, "after round {turn}");
            simulation.start(0).await;
            commit(simulation, 3, 2).await;
        });
    }
}

#[test]
pub fn a_restart_of_all_does_not_wait_for_the_chain_to_move() {
    Simulation::run(33, 12, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.crash(&Vec::from_iter(0..12), 0.0).await;
        let (last, restarted) = (simulation.last_vote(0), simulation.now());
        for server in 0..12 {
            simulation.start(server).await;
        }
        until_vote(simulation, 0, |vote| vote > last).await;
        let listening = if troth_sim::crashes_reboot() { troth_node::veto::LISTENING_TIME } else { Duration::ZERO };
        let waited = simulation.now().since(restarted).checked_sub(listening).expect("suspects listen for witnesses");
        assert!(waited < 2 * SECOND, "it waited until its patience ran out");
    });
}
