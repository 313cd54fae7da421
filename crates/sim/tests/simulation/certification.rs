//! Signatures of headers, and the window that ties ordering to them.

use crate::{SECOND, assert_kept, commit, committed, height};
use std::time::Duration;
use troth_model::{Hash, Header, Height};
use troth_node::{Error, Refusal};
use troth_sim::{Misbehaviour, NetworkFault, Simulation, Speed, Violation};

#[test]
fn a_server_that_has_missed_signatures_is_sent_them_again_though_the_chain_has_stopped_for_it() {
    Simulation::run(40, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        simulation.meddle(Some(NetworkFault::NoHeadersTo(2)));
        // Server 2 cannot vote for a third block with transactions, and the others cannot take back their votes for it.
        let notes = Vec::from_iter((2..12).map(|id| simulation.note(id)));
        for note in &notes {
            simulation.service(0).intake.offer(note.clone()).unwrap();
            simulation.wait(SECOND).await;
        }
        let stuck = height(simulation, 0);
        simulation.wait(5 * SECOND).await;
        assert_eq!(height(simulation, 0), stuck);

        simulation.meddle(None);
        for note in &notes {
            committed(simulation, 2, note).await;
        }
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn a_server_that_computes_another_header_stops_answering_and_recovers_by_state_sync() {
    Simulation::run(41, 4, async |simulation| {
        let before = commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.wait(SECOND).await;
        simulation.take_altered_snapshot(3, 0, |header| Header { next_committee: Hash::default(), ..header });
        simulation.start(3).await;
        let service = simulation.service(3).clone();
        let failure = simulation.failure(3).await;
        assert!(matches!(failure, Error::Diverged { .. }), "{failure}");
        assert!(matches!(service.states.newest(), Err(Refusal::CatchingUp)));
        assert!(
            simulation.violations().iter().all(|one| matches!(one, Violation::SignedAnotherHeader { server: 3, .. }))
        );

        let missed = commit(simulation, 0, 2).await;
        simulation.wait(SECOND).await;
        simulation.take_snapshot(3, 0);
        simulation.start(3).await;
        assert_kept(simulation, 3..4, &[before, missed]).await;
        simulation.kill(0).await;
        commit(simulation, 3, 3).await;
    });
}

#[test]
pub fn a_server_that_diverges_while_it_is_answering_shows_nothing_of_that_state() {
    Simulation::run(67, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.crash(&[0, 1, 2], 0.0).await;
        simulation.wait(SECOND).await;
        let (service, last) = (simulation.service(3).clone(), height(simulation, 3));
        for server in 0..3 {
            simulation.start_as(server, Misbehaviour::FalseRoots).await;
        }
        let failure = loop {
            assert!(service.states.newest().ok().is_none_or(|newest| newest.header.height.0 == last));
            match simulation.take_failure(3) {
                Some(failure) => break failure,
                None => simulation.wait(SECOND / 1000).await,
            }
        };
        assert!(matches!(failure, Error::Diverged { .. }), "{failure}");
        assert!(service.states.newest().is_err() && service.states.anchor().is_err());
    });
}

/// No input is known that divides the executors, so two servers stand in for it by signing other roots.
#[test]
#[should_panic(expected = "G59:")]
fn the_chain_gets_past_a_block_that_divides_its_executors() {
    Simulation::run(68, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.crash(&[2, 3], 0.0).await;
        for server in [2, 3] {
            simulation.start_as(server, Misbehaviour::FalseRoots).await;
        }
        simulation.wait(10 * SECOND).await;
        let before = height(simulation, 0);
        simulation.wait(20 * SECOND).await;
        assert!(height(simulation, 0) > before, "G59: no further header is certified");
    });
}

#[test]
fn a_transaction_that_a_leader_orders_without_allowing_for_it_is_included_by_the_next() {
    Simulation::run_unstarted(42, 4, async |simulation| {
        simulation.start_as(0, Misbehaviour::AllowsNoWork).await;
        for server in 1..4 {
            simulation.start(server).await;
        }
        simulation.service(1).states.reached(Height(8)).await;
        let notes = Vec::from_iter((0..40).map(|id| simulation.note(id)));
        for note in &notes {
            simulation.service(1).intake.offer(note.clone()).unwrap();
            simulation.wait(SECOND / 10).await;
        }
        simulation.wait(2 * SECOND).await;
        assert!(notes.iter().all(|note| simulation.receipt(1, note.id()).unwrap().is_some()));
    });
}

#[test]
fn a_restarted_server_that_cannot_keep_up_still_votes_and_says_that_it_is_behind() {
    Simulation::run(43, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.set_speed(3, Speed { row_time: SECOND, spell_factor: 1.0, spell_phase: Duration::ZERO });
        let last = simulation.last_vote(3);
        for id in 2..100 {
            // By the time that it has executed what it missed, the chain is many rounds further on.
            if id == 5 {
                simulation.start(3).await;
            }
            simulation.service(0).intake.offer(simulation.note(id)).unwrap();
            simulation.wait(SECOND / 10).await;
        }
        assert!(simulation.last_vote(3).view > last.view + 16);
        assert!(simulation.service(3).states.is_behind() && !simulation.service(0).states.is_behind());
        assert_eq!(simulation.violations(), []);
    });
}

/// It gives its first answer from a header that is as old as its start, and the chain has gone on meanwhile.
#[test]
fn a_restarted_server_holds_back_a_crowd_until_it_has_drawn_level() {
    Simulation::run(45, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        let row_time = Duration::from_millis(18);
        simulation.set_speed(3, Speed { row_time, spell_factor: 1.0, spell_phase: Duration::ZERO });
        let (start, mut phases) = (std::time::Instant::now(), Vec::new());
        for (step, write) in (0..).zip(Vec::from_iter(simulation.rows(1, 10).take(200))) {
            if step == 40 {
                simulation.start(3).await;
            }
            simulation.service(0).intake.offer(write).unwrap();
            simulation.wait(SECOND / 2).await;
            if let Some(states) = (step >= 40).then(|| simulation.service(3).states)
                && let Some(lag) = states.lag()
            {
                assert!(!phases.is_empty() || lag > 5 * SECOND, "it began to answer only {lag:?} behind");
                phases.push((states.is_behind(), states.holds_back_crowd(start + step * SECOND / 2)));
                if !states.is_behind() {
                    break;
                }
            }
        }
        phases.dedup();
        assert_eq!(phases, [(true, true), (false, false)]);
    });
}

/// Such a server resets most new connections with no limit on the time, so that must end as soon as it can answer, and never
/// begin without a quorum.
#[test]
fn a_server_is_catching_up_with_a_quorum_only_between_its_return_and_its_first_answer() {
    Simulation::run(45, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        for id in 2..30 {
            commit(simulation, 0, id).await;
        }
        simulation.set_speed(3, Speed { row_time: SECOND / 2, spell_factor: 1.0, spell_phase: Duration::ZERO });
        simulation.start(3).await;
        let mut phases = Vec::new();
        for _ in 0..400 {
            let states = &simulation.service(3).states;
            phases.push((states.is_catching_up_with_quorum(), states.newest().is_ok()));
            assert!(!simulation.service(0).states.is_catching_up_with_quorum());
            simulation.wait(SECOND / 10).await;
        }
        phases.dedup();
        assert_eq!(phases, [(false, false), (true, false), (false, true)]);

        for server in 1..4 {
            simulation.kill(server).await;
        }
        simulation.start(3).await;
        simulation.wait(5 * SECOND).await;
        let states = &simulation.service(3).states;
        assert!(states.newest().is_err() && !states.is_catching_up_with_quorum());
    });
}

#[test]
fn the_chain_resumes_when_the_only_server_with_a_certificate_and_the_newest_finalization_restarts() {
    Simulation::run(44, 4, async |simulation| {
        commit(simulation, 0, 1).await;
        simulation.kill(3).await;
        // Only server 0 gets a certificate for the first of these blocks, and only it learns that the second is final.
        simulation.meddle(Some(NetworkFault::NoHeadersFrom(0)));
        commit(simulation, 0, 2).await;
        simulation.meddle(Some(NetworkFault::NoHeadersOrFinalityFrom(0)));
        for id in 3..8 {
            simulation.service(0).intake.offer(simulation.note(id)).unwrap();
            simulation.wait(2 * SECOND).await;
        }
        // It has voted to finalise a third, for which the others' window is shut, so that round cannot be given up.
        assert!(simulation.service(0).status.executed_view() > simulation.service(1).status.executed_view());
        simulation.kill(0).await;
        simulation.meddle(None);
        let stuck = height(simulation, 1);
        simulation.start(0).await;
        simulation.wait(20 * SECOND).await;
        assert!(height(simulation, 1) > stuck + 20, "the chain stands at {}", height(simulation, 1));
        commit(simulation, 1, 8).await;
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn a_restarted_server_that_is_over_64_blocks_behind_in_execution_still_votes() {
    Simulation::run(43, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.kill(3).await;
        simulation.set_speed(3, Speed { row_time: SECOND / 5, spell_factor: 1.0, spell_phase: Duration::ZERO });
        let last = simulation.last_vote(3);
        for id in 2..900 {
            if id == 150 {
                simulation.start(3).await;
            }
            simulation.service(0).intake.offer(simulation.note(id)).unwrap();
            simulation.wait(SECOND / 10).await;
        }
        assert!(simulation.last_vote(3).view > last.view + 16);
        assert!(simulation.service(3).status.executed_view() + 64 < simulation.service(0).status.executed_view());
        assert_eq!(simulation.violations(), []);
    });
}

#[test]
fn a_certificate_that_one_server_has_reaches_the_others_in_one_hop() {
    Simulation::run(46, 4, async |simulation| {
        commit(simulation, 3, 1).await;
        simulation.meddle(Some(NetworkFault::NoSignaturesTo(3)));
        for _ in 0..20 {
            let next = height(simulation, 0) + 1;
            simulation.service(0).states.reached(Height(next)).await;
            simulation.wait(SECOND / 10).await;
            assert!(height(simulation, 3) >= next);
        }
    });
}

/// It would order them again, and be suspended for that.
#[test]
fn a_server_that_has_executed_far_beyond_its_certificates_takes_no_replays() {
    Simulation::run(47, 4, async |simulation| {
        commit(simulation, 3, 0).await;
        simulation.meddle(Some(NetworkFault::NoHeadersTo(3)));
        let notes = Vec::from_iter((1..20).map(|id| simulation.note(id)));
        for note in &notes {
            simulation.service(0).intake.offer(note.clone()).unwrap();
            committed(simulation, 0, note).await;
        }
        simulation.wait(SECOND).await;
        notes.into_iter().for_each(|note| simulation.service(3).intake.offer(note).unwrap());
        assert_eq!(simulation.service(3).intake.pending(), 0);
    });
}
